//! Finding out what a graph would need in another layout.
//!
//! That does not follow from what it needs now. A new layout has another hash, so two hubs may meet in it, and its own
//! prices. A cell that overflowed would do so again in every replay. So the present cells count what each new cell would
//! get, and a layout can be placed only once they have.
//!
//! The cells count as they are, somewhere between the newest result and the newest update. The new cells may have to hold
//! every edge of that result, and one for each update since. All of those that were not counted are charged to every cell.

use std::ops::RangeInclusive;
use std::sync::Arc;

use roundhouse_model::{Batch, CellId, Coin, LayoutId, NAME_BYTES_MAX, NodeId, Update};
use roundhouse_plan::Policy;
use roundhouse_plan::budget::Budget;
use roundhouse_protocol::{CountFor, Holding};
use roundhouse_rounds::{Definition, Forecast, Kind, Layout, Measure, Named, Namer, Need, Setup, Side, charges};

use super::growth::{Candidate, Reason};
use crate::memory::needs::Depth;
use crate::{ClusterState, MigrationPlan};

/// A hash is good enough if the fullest cell needs no more than this, in hundredths of what an even spread would.
const EVEN_PERCENT_MAX: u64 = 115;

/// How long a count waits for the job that is under way: at least, and at most for a move that is needed.
const JOB_WAIT_MS: RangeInclusive<u64> = 2_000..=60_000;

/// A layout that a graph could move to, if it fits.
#[derive(Clone)]
pub struct Prospect {
    /// The graph's present layout.
    pub from: LayoutId,
    /// Why it would move.
    pub reason: Reason,
    pub(super) is_for_restore: bool,
    pub(super) is_refused: bool,
    pub(super) kind: Arc<dyn Kind>,
    pub(super) definition: Definition,
    /// The seeds that are tried follow from this one's.
    pub(super) layout: Layout,
    pub(super) policy: Policy,
    /// The memory that each of its cells could come to have.
    pub(super) allowance_bytes: u64,
    /// What workers are about to have in place of their present memory.
    pub(super) budgets: Vec<(NodeId, Budget)>,
    /// Figures of the graph that change whenever a count of it could.
    pub(super) marks: [u64; 3],
}

/// What the cells are asked about one hash of a [`Prospect`], and how the graph stood just then.
pub struct Question {
    /// The call to the first cell.
    pub call: CountFor,
    /// Who runs each cell.
    pub replica_nodes: Vec<Vec<NodeId>>,
    /// About how much each of them has to go through.
    pub cell_bytes: u64,
    published_edges: u64,
    unpublished_updates: u64,
    saved_updates: u64,
    is_flowing: bool,
}

/// What the cells' answers show.
pub enum Finding {
    /// The graph fits, and no other hash would do much better.
    Fits(Box<Candidate>),
    /// It fits, and might fit better with another hash.
    FitsUnevenly(Box<Candidate>),
    /// It might fit with another hash.
    Uneven,
    /// It would not fit with any.
    TooLarge,
    /// It may fit once fewer updates are on their way.
    Outrun,
}

impl Prospect {
    /// What it has in common with the same choice at another time, which may have another seed.
    pub(super) fn outline(&self) -> (LayoutId, Layout) {
        (self.from, self.with_seed(0))
    }

    /// The prospect as a candidate, if the graph is known to fit it without a count.
    pub fn without_count(&self, cluster_state: &ClusterState) -> Option<Candidate> {
        let (layout_state, successor) = (cluster_state.states.layouts.get(&self.from)?, self.measure(&self.layout));
        let graph = cluster_state.graph(self.from);
        let need = match graph.saved.updates {
            0 => successor.empty().need(),
            // A bound by chance needs a hash that no client could foresee. Under manual batches the next seed follows
            // from the last.
            _ if cluster_state.is_manual => return None,
            // A bound by chance is loose, and could have a lower memory cap refused although the graphs fit it.
            _ if !self.budgets.is_empty() => return None,
            _ => {
                let present = self.measure(&cluster_state.placement().measures[&self.from].graph.layout);
                let edges = self.published_edges(cluster_state) + graph.unpublished_updates();
                successor.need_by_chance(&*present, layout_state.needs.need(Depth::Reserved), edges)?
            }
        };
        self.fits(need).then(|| self.candidate(self.layout, need, graph.saved.updates))
    }

    /// What to ask about the hash of number `attempt`, unless the graph has gone.
    pub fn question(&self, cluster_state: &ClusterState, attempt: u64) -> Option<Question> {
        let layout_state = cluster_state.states.layouts.get(&self.from)?;
        let graph = cluster_state.graph(self.from);
        let after = Holding { measure: self.from, cell: CellId(0), batch: cluster_state.newest(self.from) };
        let layout = self.with_seed(Coin::new(self.layout.setup.seed).toss(attempt));
        // Jobs may follow each other without a pause. No other graph moves meanwhile, so only a need is worth the wait.
        let wait_ms = if self.reason.is_pressing() { JOB_WAIT_MS.end() } else { JOB_WAIT_MS.start() };
        Some(Question {
            call: CountFor { after, layout, wait_ms: *wait_ms as u32 },
            replica_nodes: cluster_state.placement().measures[&self.from].replica_nodes.clone(),
            cell_bytes: layout_state.needs.need(Depth::Reserved).reservation_bytes(0),
            published_edges: self.published_edges(cluster_state),
            unpublished_updates: graph.unpublished_updates(),
            saved_updates: graph.saved.updates,
            is_flowing: self.waiting_since_ms(cluster_state).is_some(),
        })
    }

    /// Since when the oldest of the graph's updates has waited that will be published without a client's help.
    pub fn waiting_since_ms(&self, cluster_state: &ClusterState) -> Option<u64> {
        cluster_state.has(self.from).then(|| cluster_state.waiting_since_ms(self.from))?
    }

    /// Judges the `forecast` of all cells, which counted after jobs among `jobs`.
    pub fn judge(&self, question: &Question, forecast: &Forecast, jobs: RangeInclusive<Batch>) -> Finding {
        let successor = self.measure(&question.call.layout);
        let (Some(counted), Some(even)) = (forecast.need(&*successor), forecast.even_need(&*successor)) else {
            return Finding::TooLarge;
        };
        // If cells counted after different jobs, their counts do not add up to one graph, and an update in between may
        // be in neither. So every unpublished update is charged once more.
        let doubtful = if jobs.start() == jobs.end() { 0 } else { question.unpublished_updates };
        let uncounted = (question.published_edges + question.unpublished_updates).saturating_sub(forecast.edges);
        let uncounted_bytes = (uncounted + doubtful).saturating_mul(update_bytes(&*successor));
        let need = counted.after(uncounted_bytes);
        let is_even = 100 * counted.reservation_bytes(0) <= EVEN_PERCENT_MAX * even.reservation_bytes(0);
        let candidate = || Box::new(self.candidate(question.call.layout, need, question.saved_updates));
        match self.fits(need) {
            true if is_even => Finding::Fits(candidate()),
            true => Finding::FitsUnevenly(candidate()),
            false if self.fits(counted) && question.is_flowing => Finding::Outrun,
            false if self.fits(even.after(if question.is_flowing { 0 } else { uncounted_bytes })) => Finding::Uneven,
            false => Finding::TooLarge,
        }
    }

    /// Whether a `candidate` of its also has room for the updates that were saved while the cells counted.
    pub fn still_fits(&self, cluster_state: &ClusterState, candidate: &Candidate) -> bool {
        cluster_state.has(self.from) && self.fits(cluster_state.need_by_now(&candidate.migration_plan))
    }

    /// A measure sizes its caps, such as how many vertices a cell can number, from the most that its layout allows a cell.
    fn fits(&self, need: Need) -> bool {
        need.reservation_bytes(0) <= self.allowance_bytes.min(self.layout.setup.cell_bytes_max)
    }

    fn candidate(&self, layout: Layout, need: Need, saved_updates: u64) -> Candidate {
        let (from, policy, update_bytes) = (self.from, self.policy, update_bytes(&*self.measure(&layout)));
        let migration_plan =
            MigrationPlan { from, layout, policy, placement: Vec::new(), need, saved_updates, update_bytes };
        // Nodes that are about to shrink have nothing to spare.
        let allowance_bytes = if self.budgets.is_empty() { self.allowance_bytes } else { 0 };
        Candidate {
            migration_plan,
            reason: self.reason,
            is_for_restore: self.is_for_restore,
            is_refused: self.is_refused,
            allowance_bytes,
            budgets: self.budgets.clone(),
        }
    }

    fn published_edges(&self, cluster_state: &ClusterState) -> u64 {
        self.kind.stored_edges(cluster_state.graph(self.from).results.newest_summary())
    }

    fn with_seed(&self, seed: u64) -> Layout {
        Layout { setup: Setup { seed, ..self.layout.setup }, ..self.layout }
    }

    fn measure(&self, layout: &Layout) -> Arc<dyn Measure> {
        self.kind.build(&self.definition, layout)
    }
}

/// The most that one update can add to a cell of `measure`.
fn update_bytes(measure: &dyn Measure) -> u64 {
    let dearest = [Update::insert(0, 1), Update::capacity(0, 2), Update::claim(0, 1, 0).lasting(1)];
    dearest.into_iter().flat_map(|update| charges(measure, with_names(measure, update).into_iter())).max().unwrap_or(0)
}

/// `update`, after the longest names for its ends if the graph has text ids.
fn with_names(measure: &dyn Measure, update: Update) -> Vec<Update> {
    let Some(named) = Named::of(measure) else { return vec![update] };
    let (mut namer, mut updates) = (Namer::new(named.side(Side::Right) == Side::Right, 0), Vec::new());
    let ends: [&[u8]; 2] = [&[b'l'; NAME_BYTES_MAX], &[b'r'; NAME_BYTES_MAX]];
    namer.push(update, ends, &mut |it| updates.push(it)).expect("those are names");
    updates
}

/// The layouts that were counted in vain, so that the cells are not asked about them again and again.
#[derive(Default)]
pub struct Setbacks(Vec<Setback>);

/// Why a graph has not moved to a layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hindrance {
    /// It does not fit its cells.
    TooLarge,
    /// No nodes were found for them, or to count.
    NoNodes,
    /// Its present cells could not tell yet.
    NotYet,
}

struct Setback {
    outline: (LayoutId, Layout),
    reason: Reason,
    hindrance: Hindrance,
    allowance_bytes: u64,
    marks: [u64; 3],
    until_ms: u64,
}

impl Setback {
    /// Nodes that do not help one graph may help another.
    fn bears_on(&self, prospect: &Prospect) -> bool {
        self.outline == prospect.outline()
            && (self.hindrance != Hindrance::NoNodes || self.reason.beneficiary() == prospect.reason.beneficiary())
    }
}

impl Setbacks {
    /// Counting holds up the cells, so they rest for this many times as long as it took.
    const REST_PER_MS: u64 = 20;
    const REST_MS_MIN: u64 = 2_000;

    /// Notes what has just been found, in `took_ms`.
    pub fn note(
        &mut self,
        prospect: &Prospect,
        hindrance: Hindrance,
        cluster_state: &ClusterState,
        [took_ms, now_ms]: [u64; 2],
    ) {
        let is_of_use = |it: &Setback| it.hindrance != Hindrance::NoNodes || now_ms < it.until_ms;
        self.0.retain(|it| !it.bears_on(prospect) && is_of_use(it) && cluster_state.has(it.outline.0));
        let rest_ms = match hindrance {
            Hindrance::NotYet => (Self::REST_PER_MS * took_ms).min(Self::REST_MS_MIN),
            _ => (Self::REST_PER_MS * took_ms).max(Self::REST_MS_MIN),
        };
        let (outline, &Prospect { reason, allowance_bytes, marks, .. }) = (prospect.outline(), prospect);
        self.0.push(Setback { outline, reason, hindrance, allowance_bytes, marks, until_ms: now_ms + rest_ms });
    }

    /// What has hindered `prospect`, if it is too soon to try again.
    pub fn of(&self, prospect: &Prospect, now_ms: u64) -> Option<Hindrance> {
        let setback = self.0.iter().find(|it| it.bears_on(prospect))?;
        // A graph that is full may have nodes that it was denied while it was not.
        let asks_less = setback.hindrance == Hindrance::NoNodes
            && matches!(setback.reason, Reason::Large | Reason::Busy | Reason::Light)
            && prospect.reason == Reason::Full;
        let has_more_room =
            asks_less || prospect.allowance_bytes > setback.allowance_bytes + setback.allowance_bytes / 64;
        let is_unchanged = setback.hindrance == Hindrance::TooLarge && setback.marks == prospect.marks;
        (!has_more_room && (is_unchanged || now_ms < setback.until_ms)).then_some(setback.hindrance)
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_matching::Matching;
    use roundhouse_model::{Grid, NAME_BYTES_MAX};
    use roundhouse_rounds::Setup;

    use super::update_bytes;

    #[test]
    fn an_update_that_a_count_has_missed_may_bring_two_of_the_longest_names() {
        let setup = Setup { seed: 1, grid: Grid::new(1, 1), cell_bytes_max: 40 << 20, epsilon_thousandths: 100 };
        let with_numbers = update_bytes(&Matching::new(setup));
        assert!(update_bytes(&Matching::new(setup).named()) > with_numbers + 2 * NAME_BYTES_MAX as u64);
    }
}
