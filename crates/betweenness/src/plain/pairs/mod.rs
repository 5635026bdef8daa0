//! Random pairs of a small world that no cell can gather.
//!
//! Each cell searches its own pairs on the lists that it has fetched, and asks the homes for those that it missed. That
//! is a *turn*, of two rounds. Searches keep no state: each turn runs them again, as far as the lists go and a guess
//! further, so that they cross many hops at once wherever others have been. New pairs join in every turn.
//!
//! Long searches are the ones that get abandoned, and leaving them out would bias the scores. So they count as drawn, and
//! their share widens the bound.

mod atlas;
mod leads;

use bytemuck::{Pod, Zeroable};

use self::atlas::Atlas;
use self::leads::{Lead, Leads, PartId};
use super::Plain;
use super::lists::{Lists, Piece};
use super::meet::{Finding, Meeting};
use super::moments::{self, Drawn, Moments};
use crate::allowance::Allowance;
use crate::effort::{Effort, VISITS_PER_STEP};
use crate::estimate::Estimate;
use crate::layout::Layout;
use crate::link::Link;

/// Pairs join for this part of the most rounds, but within these numbers of turns.
const ROUNDS_PER_DRAWING_TURN: u32 = 16;
const DRAWING_TURNS_MIN: u32 = 32;
const DRAWING_TURNS_MAX: u32 = 80;
/// This many turns later the stragglers are abandoned.
const STRAGGLING_TURNS: u32 = 20;
/// And after this many, all that are left.
const CLOSING_TURNS_MAX: u32 = 96;
/// Stragglers are at most one pair in this many.
const PAIRS_PER_STRAGGLER: u64 = 4_000;
/// If hardly any search has met after this many turns, the graph is too deep for them.
const TRIAL_TURNS: u32 = 48;
/// If more than one pair in this many is abandoned, the graph is no small world.
const PAIRS_PER_FAILURE: u64 = 8;
/// A search needs more as it goes on, so pairs join only while the atlas has some slack.
const JOINING_PRESSURE_MAX: f64 = 0.95;
/// Pairs that are under way when the effort is spent may take this many visits more, and are then abandoned.
const CLOSING_VISITS: u64 = 150_000_000;
const FIRST_GUESSED_STEPS: usize = 16;
const WAITING_MAX: usize = 8_192;
const ATLAS_BYTES_MIN: usize = 128 << 10;

/// A share for the vertex of a part, or, with a share of zero, a request for the part.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Errand {
    part: PartId,
    share: f32,
}

/// What has become of the pairs of one cell, or of all.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct Progress {
    drawn: u64,
    met: u64,
    waiting: u64,
    /// How many cells would still draw more.
    drawing: u64,
}

/// A pair that needs more lists, and how far its next search goes on past a missing one.
struct Waiting {
    ends: [u32; 2],
    guessed_steps: usize,
}

/// One cell's searches.
struct Searches<'a> {
    plain: &'a Plain<'a>,
    leads: Leads<'a>,
    atlas: Atlas,
    meeting: Meeting,
    /// The oldest first. They go first in a turn, so that some finish however tight the room is.
    waiting: Vec<Waiting>,
    credits: Vec<Errand>,
    progress: Progress,
    visits: u64,
    /// How many pairs may join in a turn.
    pace: usize,
}

/// Returns `None` if there is no room to try, or too many searches do not meet.
pub(super) async fn search(
    plain: &Plain<'_>,
    lists: &Lists,
    link: &mut Link,
    allowance: Allowance,
) -> Option<Estimate> {
    let mut searches = Searches::new(plain, lists, link, allowance).await?;
    let mut own = vec![Moments::default(); plain.numbering.of(link.me).len()];
    let mut credit = |errand: Errand| own[(errand.part.vertex() - lists.first) as usize].note(errand.share.into());
    let Effort { rounds_max, sent_bytes_per_cell, .. } = plain.layout.effort;
    let drawing_turns = (rounds_max / ROUNDS_PER_DRAWING_TURN).clamp(DRAWING_TURNS_MIN, DRAWING_TURNS_MAX);
    let sent_bytes_max = link.sent_bytes() + sent_bytes_per_cell;
    let (mut total, mut closing_turns) = (Progress::default(), 0);
    for turn in 0.. {
        searches.advance(turn < drawing_turns && link.sent_bytes() < sent_bytes_max);
        total = searches.fetch(link, &mut credit).await;
        closing_turns += u32::from(total.drawing == 0);
        let stragglers_max = if closing_turns > STRAGGLING_TURNS { total.drawn / PAIRS_PER_STRAGGLER } else { 0 };
        let is_done = total.drawing == 0 && total.waiting <= stragglers_max;
        if is_done || closing_turns > CLOSING_TURNS_MAX || (turn == TRIAL_TURNS && total.met < total.drawn / 4) {
            break;
        }
    }
    let abandoned = total.drawn - total.met;
    if abandoned * PAIRS_PER_FAILURE >= total.drawn {
        return None;
    }
    // The braces free the atlas first.
    let credits = { searches }.credits.into_iter().map(|errand| (plain.numbering.home(errand.part.vertex()), errand));
    link.shuffle(credits, |_, errand| credit(errand)).await;
    Some(moments::conclude(plain, link, allowance, own, Drawn::of_pairs(total.drawn, abandoned)).await)
}

impl<'a> Searches<'a> {
    /// Divides the room, and fetches the giants if they fit.
    async fn new(plain: &'a Plain<'a>, lists: &'a Lists, link: &mut Link, allowance: Allowance) -> Option<Self> {
        let free_bytes = allowance.less(plain.residents_max() * size_of::<Moments>() + lists.hops_max).free_bytes();
        let window_bytes = (free_bytes / 7).max(allowance.narrowest_window_bytes());
        let meeting_bytes = Meeting::bytes(free_bytes / 6);
        // The credits of two pairs take less than an eighth of what their search does.
        let waiting_max = (free_bytes / 512).min(WAITING_MAX);
        let others_bytes = 2 * window_bytes + meeting_bytes + meeting_bytes / 8 + waiting_max * size_of::<Waiting>();
        let atlas_bytes = free_bytes.checked_sub(others_bytes).filter(|&bytes| bytes >= ATLAS_BYTES_MIN)?;
        let giants_bytes = lists.giant_hops * size_of::<Piece>();
        if giants_bytes > window_bytes.min(atlas_bytes / 4) || plain.vertices > PartId::VERTICES_MAX {
            return None;
        }

        // A search asks for the neighbours of others, which have more hops than the average vertex.
        let list_bytes = (1 + 3 * plain.edges / plain.vertices).min(lists.degree_max) * size_of::<Lead>();
        let mut pieces = Vec::with_capacity(lists.giant_hops);
        link.set_window(window_bytes);
        let leads = Leads::new(plain, lists, link).await;
        if lists.giant_hops > 0 {
            link.broadcast(lists.pieces.iter().copied(), |_, piece| pieces.push(piece)).await;
        }
        let mut atlas = Atlas::new(atlas_bytes, window_bytes / list_bytes);
        atlas.keep(pieces);
        let meeting = Meeting::new(meeting_bytes, plain.lightest);
        Some(Self {
            plain,
            leads,
            atlas,
            waiting: Vec::with_capacity(waiting_max),
            credits: Vec::with_capacity(2 * meeting.credits_max()),
            meeting,
            progress: Progress::default(),
            visits: 0,
            // In a small world, a search needs a number of lists that is about the root of the edges.
            pace: (atlas_bytes / (list_bytes + 16) / plain.edges.isqrt()).max(1),
        })
    }

    /// Lets new pairs join if `may_draw`, and runs as many searches as there is room for.
    fn advance(&mut self, may_draw: bool) {
        let Layout { me, cells, effort, .. } = self.plain.layout;
        let pairs_max = effort.pairs_max.div_ceil(cells as u64);
        let is_drawing = may_draw && self.visits < effort.visits_per_cell && self.progress.drawn < pairs_max;
        let mut waiting = std::mem::take(&mut self.waiting);
        let visits_max = effort.visits_per_cell + CLOSING_VISITS;
        waiting.retain_mut(|pair| self.visits < visits_max && (!self.has_room() || self.run(pair)));
        let may_join = is_drawing && self.atlas.pressure() < JOINING_PRESSURE_MAX;
        let joining = if may_join { self.pace.min(waiting.capacity() - waiting.len()) } else { 0 };
        for _ in 0..joining {
            let mut pair =
                Waiting { ends: self.plain.pair(me, self.progress.drawn), guessed_steps: FIRST_GUESSED_STEPS };
            self.progress.drawn += 1;
            waiting.extend((!self.has_room() || self.run(&mut pair)).then_some(pair));
        }
        (self.progress.waiting, self.progress.drawing) = (waiting.len() as u64, is_drawing.into());
        self.waiting = waiting;
    }

    fn has_room(&self) -> bool {
        self.atlas.pressure() < 1.0 && self.credits.len() <= self.meeting.credits_max()
    }

    /// Returns whether the pair must wait for more lists.
    fn run(&mut self, pair: &mut Waiting) -> bool {
        let finding = self.meeting.run(&mut self.atlas, pair.ends, pair.guessed_steps);
        self.visits += self.meeting.steps() * VISITS_PER_STEP;
        // A guess beyond the usual size of a search would fetch mostly what is not needed.
        pair.guessed_steps = (2 * pair.guessed_steps).min(self.plain.edges.isqrt() / 4);
        if finding == Finding::Met {
            self.progress.met += 1;
            let errand = |vertex, share: f64| {
                Some(Errand { part: PartId::new(vertex, 0), share: share as f32 }).filter(|it| it.share > 0.0)
            };
            self.meeting.credit(|vertex, share| self.credits.extend(errand(vertex, share)));
        }
        finding == Finding::Missing
    }

    /// Two rounds: errands out, and lists back. What does not fit is left for the next turn. Returns all cells' progress.
    async fn fetch(&mut self, link: &mut Link, credit: &mut impl FnMut(Errand)) -> Progress {
        let (mut outbox, mut replies, numbering) = (link.outbox(), link.outbox(), &self.plain.numbering);
        self.atlas.wanted.sort_unstable();
        self.atlas.wanted.dedup();
        let mut offer = |errand: Errand| outbox.offer(numbering.home(errand.part.vertex()), &errand);
        self.credits.retain(|&errand| !offer(errand));
        self.atlas.wanted.iter().for_each(|&part| _ = offer(Errand { part, share: 0.0 }));
        link.post(self.progress);
        for (asker, errand) in link.exchange(outbox).await.records::<Errand>() {
            if errand.share > 0.0 {
                credit(errand);
            } else if let (heading, leads) = self.leads.part(errand.part)
                && replies.has_room::<Lead>(asker, 1 + leads.len())
            {
                std::iter::once(heading).chain(leads).for_each(|lead| replies.push(asker, &lead));
            }
        }
        let inbox = link.exchange(replies).await;
        self.atlas.receive(inbox.records().map(|(_, lead)| lead), inbox.count::<Lead>());
        link.notices().into_iter().fold(Progress::default(), |sum, cell: Progress| Progress {
            drawn: sum.drawn + cell.drawn,
            met: sum.met + cell.met,
            waiting: sum.waiting + cell.waiting,
            drawing: sum.drawing + cell.drawing,
        })
    }
}
