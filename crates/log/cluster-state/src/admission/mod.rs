//! Whether a request is applied, answered as a repeat, or refused.
//!
//! Every log node runs `save` on the same committed entry, and so comes to the same verdict. An accepted request joins the open
//! batch, and the memory that it may need is reserved. Its updates stay in the log, from where the relays read them.
//!
//! The producer's history is asked first, so that a repeat gets its receipt however full or far behind the cluster is.

pub(crate) mod lineage;
pub(crate) mod newcomers;
pub(crate) mod precedence;
pub(crate) mod producers;
pub(crate) mod sources;
mod takers;
pub(crate) mod tickets;
pub(crate) mod writers;

use roundhouse_model::{FormatVersion, LayoutId};
use roundhouse_protocol::{Receipt, Refusal, Request, Ticket};

use crate::admission::precedence::key;
use crate::graphs::graph_state::GraphState;
use crate::leader::pace::is_filling;
use crate::limits::{ENTRIES_MAX, MANUAL_UPDATES_MIN};
use crate::{ClusterState, DIAGONAL_UPDATES_MAX, REQUESTS_PER_ENTRY_MAX};

/// What the cluster state would do with a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Apply it.
    Accept,
    /// Apply nothing, as it is the producer's latest request again.
    Repeat(Receipt),
    /// Apply nothing.
    Refuse(Obstacle),
}

/// Why a request is refused, or a batch not closed. Those that pass sooner come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message says what it is")]
pub enum Obstacle {
    #[error("the open batch is full")]
    OpenBatch,
    #[error("the graph is offered more updates than its cells can take")]
    Queue,
    #[error("too many batches are waiting for their results")]
    Jobs,
    #[error("the remaining room is reserved for inserts that are not published yet")]
    Reservations,
    #[error("the remaining room is held for a replay until the next checkpoint")]
    Past,
    #[error("the room that the last deletes free has not been given back yet")]
    Freeing,
    #[error("a graph is moving to other nodes, or is waiting up to a minute for a node before it does")]
    Moving,
    #[error("a graph has yet to say how much room it takes since the forced recovery")]
    Unweighed,
    #[error("the graph's job takes long, and the updates that wait for it have filled their part of the log")]
    LogShare,
    #[error("the graph's updates have filled their part of the log, and wait for its checkpoint")]
    OwnLog,
    #[error("the log is waiting for a checkpoint")]
    Log,
    #[error("the disks have space for more only after a checkpoint")]
    Disks,
    #[error("a node is short of room while it stands in for another")]
    Crowded,
    #[error("too many batches were published in the last minute")]
    Results,
    #[error("the open manual batch has updates: close it first, with POST /v1/batches")]
    Unclosed,
    #[error("the open manual batch has updates of other graphs, and waits for their client's close")]
    Shared,
    #[error("too many producers were seen in the last hour: use an existing name")]
    Producers,
    #[error("a forced recovery has found no checkpoint of the graph, so it could publish no update: see the status")]
    Stranded,
    #[error("the graph has been dropped")]
    NoGraph,
    #[error("there is no room")]
    Full,
    #[error("the disks are nearly full")]
    DiskFull,
    #[error("the graph may take only {max_bytes} bytes")]
    Quota { max_bytes: u64 },
    #[error("the producer's latest seq is {latest}")]
    Conflict { latest: u64 },
    #[error("there are too many sources")]
    Sources,
    #[error("the source is at version {version}")]
    SourceMoved { version: u64 },
    #[error("its ticket is void")]
    Void { ticket: u64 },
}

impl From<Obstacle> for Refusal {
    fn from(obstacle: Obstacle) -> Self {
        match obstacle {
            Obstacle::Conflict { latest } => Self::Conflict { latest },
            Obstacle::SourceMoved { version } => Self::SourceMoved { version },
            Obstacle::Void { ticket } => Self::Void { ticket },
            Obstacle::Sources => Self::TooManySources,
            Obstacle::Full => Self::Full,
            Obstacle::DiskFull => Self::DiskFull,
            Obstacle::Quota { max_bytes } => Self::Quota { max_bytes },
            Obstacle::NoGraph => Self::NoGraph,
            passing => Self::Behind(passing.to_string()),
        }
    }
}

impl ClusterState {
    /// What would become of `request` if it were the next to be applied. It does not look at the records.
    pub fn judge(&self, request: &Request, now_ms: u64) -> Verdict {
        let by_history = match (&request.source, &request.producer) {
            (Some(_), _) if !self.has_graph_of(request) => Verdict::Refuse(Obstacle::NoGraph),
            (Some(step), _) => self.judge_source(request.measure, step),
            (None, Some(producer)) => self.judge_producer(request.measure, producer, now_ms),
            (None, None) => Verdict::Accept,
        };
        match by_history {
            #[cfg(feature = "planted-bugs")]
            Verdict::Repeat(_) if self.applies_retries_twice => Verdict::Accept,
            Verdict::Accept => self.obstacle(request, now_ms).map_or(Verdict::Accept, Verdict::Refuse),
            // A late copy of this request could be accepted once there is a place for its producer or source. So a
            // renewal of the ticket, which rules that out, must get through.
            Verdict::Refuse(obstacle @ (Obstacle::Sources | Obstacle::Producers)) if self.has_graph_of(request) => {
                Verdict::Refuse(self.ticket_obstacle(request).unwrap_or(obstacle))
            }
            verdict => verdict,
        }
    }

    /// Whether the graph that `request` was packed for still has that layout, and the name that its gateway knew it by.
    fn has_graph_of(&self, request: &Request) -> bool {
        self.is_graph(request.measure) && self.placement().measures[&request.measure].graph.life == request.life
    }

    /// What a client is told of `obstacle`. One that should pass may not while a graph has halted, so that is named.
    /// So is a graph whose long job keeps the log from being cut.
    pub fn refusal(&self, obstacle: Obstacle) -> Refusal {
        let halted =
            self.states.layouts.iter().find(|&(&id, layout_state)| layout_state.is_halted && !self.is_dropped(id));
        match (obstacle.into(), halted.filter(|_| obstacle != Obstacle::Stranded)) {
            (Refusal::Behind(why), Some((&measure, _))) if self.lacks_nodes(measure) => {
                Refusal::Behind(format!("{why}, and graph {} waits for room: see the status", self.name(measure)))
            }
            (Refusal::Behind(why), Some((&measure, _))) => Refusal::Behind(format!(
                "{why}, and the job of graph {} keeps failing: see the status",
                self.name(measure)
            )),
            (Refusal::Behind(why), None) if obstacle == Obstacle::Log => Refusal::Behind(match self.slow_graph() {
                Some(measure) => format!("{why}, and graph {} has jobs that take long", self.name(measure)),
                None => why,
            }),
            (refusal, _) => refusal,
        }
    }

    /// The graph that needs the oldest entry of the log, if its jobs are long.
    fn slow_graph(&self) -> Option<LayoutId> {
        let (_, measure) = self
            .states
            .layouts
            .iter()
            .filter_map(|(&id, layout_state)| Some((layout_state.trail.first_needed()?, id)))
            .min()?;
        self.has_long_job(measure).then_some(measure)
    }

    /// Whether `request` must go through the log whatever its verdict, to keep its producer remembered.
    pub fn needs_refresh(&self, request: &Request, now_ms: u64) -> bool {
        request.producer.as_ref().is_some_and(|producer| self.producers.needs_refresh(producer, now_ms))
    }

    /// Judges the requests of the entry `index`, and applies those that pass.
    pub(crate) fn save(&mut self, requests: &[Request], index: u64) -> Vec<Result<Receipt, Refusal>> {
        assert!(requests.len() <= REQUESTS_PER_ENTRY_MAX, "the leader packed too many requests");
        let (mut skipped, mut changed) = (0_u64, Vec::new());
        let save = |(slot, request): (usize, &Request)| {
            let verdict = self.judge(request, self.now_ms);
            if let Some(producer) = &request.producer {
                self.producers.refresh(producer, self.now_ms);
            }
            // A request that only moves its source has no records, so it means nothing to a relay either way.
            match verdict {
                _ if request.only_moves_source() => {}
                Verdict::Accept => changed.push(request.measure),
                Verdict::Repeat(_) | Verdict::Refuse(_) => skipped |= 1 << slot,
            }
            match verdict {
                Verdict::Repeat(receipt) => Ok(receipt),
                Verdict::Refuse(Obstacle::Void { .. }) if request.ticket == Some(Ticket::Renewal) => {
                    Err(self.renew(request).into())
                }
                Verdict::Refuse(obstacle) => Err(self.refusal(obstacle)),
                Verdict::Accept => Ok(self.accept(request, index)),
            }
        };
        let fates = requests.iter().enumerate().map(save).collect();
        self.mark_saved(index, changed, skipped);
        fates
    }

    /// Notes for the relays that the entry `index` has `changed` some measures, and that its requests `skipped` have not.
    fn mark_saved(&mut self, index: u64, mut changed: Vec<LayoutId>, skipped: u64) {
        if skipped != 0 && changed.is_empty() && self.skips.is_full() {
            // There is no room to note that this entry's requests were refused. A relay would apply them if a run of
            // its trail spanned the entry, so all runs end here.
            self.states.layouts.values_mut().for_each(|layout_state| layout_state.trail.end_run());
            self.memo.totals.take();
        } else if skipped != 0 {
            self.skips.note(index, skipped);
        }
        let excess_bytes = self.totals().trail_bytes.saturating_sub(self.exact_trails_bytes_max());
        changed.dedup();
        for measure in changed {
            let trail = &mut self.layout_state_mut(measure).trail;
            let before_bytes = trail.len_bytes();
            trail.save(index, excess_bytes);
            let more_bytes = trail.len_bytes() - before_bytes;
            self.edit_totals(|totals| totals.trail_bytes += more_bytes);
        }
    }

    fn accept(&mut self, request: &Request, index: u64) -> Receipt {
        (self.position, self.is_job_owed) = (self.position + 1, false);
        self.end_promises(request);
        self.spend_headroom(request);
        self.fix_reserve(request);
        self.precedence.take_if(|first| first.key == key(request));
        let receipt = Receipt { batch: self.open_batch, position: self.position };
        let has_format_16 = self.has_format_16();
        // A saved state of 0.1.0's format has no such count, and all log nodes must agree on it.
        let counted_bytes = if self.format() > FormatVersion::FIRST { request.weight_bytes() } else { 0 };
        let state_bytes = self.layout_state(request.measure).state_bytes();
        let wishes = |graph: &GraphState| (graph.has_updates, graph.has_claims(), is_filling(graph));
        let old_wishes = wishes(self.graph(request.measure));
        let deletes = has_format_16 && request.has_deletes && request.job_share == 0;
        let (end, now_ms, (graph, layout_state)) = (self.end, self.now_ms, self.states_mut(request.measure));
        if !request.only_moves_source() {
            graph.take(request, receipt.batch, end, now_ms);
            graph.has_deleted |= deletes;
            graph.saved.log_bytes += counted_bytes;
            graph.restore_mark = request.restore_mark().filter(|_| has_format_16);
            layout_state.needs.reserve(request);
            layout_state.wear.first_update.get_or_insert(end);
            if graph.has_deadlines() {
                layout_state.batch_times.hold_from(index);
                if has_format_16 {
                    layout_state.batch_times.format_16_from.get_or_insert(index);
                }
            }
        }
        if let Some(step) = &request.source {
            graph.sources.take(step, receipt);
            // A restore only creates sources. Taken up again, it would put this one back.
            graph.restore_mark.take_if(|_| step.version != 0);
        }
        if request.has_deletes || request.is_restore() {
            // That may have ended the floor under what its cells need.
            let less_bytes = state_bytes.saturating_sub(self.layout_state(request.measure).state_bytes());
            self.edit_totals(|totals| totals.state_bytes -= less_bytes);
        }
        if !request.only_moves_source() {
            self.edit_totals(|totals| totals.saved_log_bytes += counted_bytes);
        }
        if wishes(self.graph(request.measure)) != old_wishes {
            self.edit_totals(|totals| totals.stirred_index = index);
        }
        if request.is_restore() {
            self.yield_spare_room();
        }
        if let Some(producer) = &request.producer {
            let (count, now_ms) = (self.producers.count(), self.now_ms);
            self.producers.remember(producer, receipt, self.taker_to_keep(request), now_ms);
            if self.producers.count() > count && self.has_format_17() {
                self.graph_mut(request.measure).newcomers.note(now_ms);
            }
            self.note_writer(request, producer, receipt);
        }
        receipt
    }

    pub(crate) fn log_bytes_max(&self) -> u64 {
        if self.states.graphs.keys().any(|&id| self.is_slow(id)) {
            self.limits.log_bytes_max_for_long_jobs(self.state_bytes())
        } else {
            self.limits.log_bytes_max(self.state_bytes())
        }
    }

    /// How many entries of the log `request` must leave free. A manual batch is promised 200,000 updates, and a
    /// connector that only moves its position could otherwise use up the entries that they need.
    fn entries_kept_from(&self, request: &Request) -> u64 {
        if !self.is_manual || !request.only_moves_source() {
            return 0;
        }
        let unclosed = self.states.graphs.iter().map(|(&id, graph)| self.layout_state(id).unclosed_updates(graph));
        let owed = MANUAL_UPDATES_MIN.saturating_sub(unclosed.sum());
        // The leader makes entries of its own between them.
        owed + owed / 16
    }

    /// What keeps `request` out, if its graph's measure can count only so many edges. Every update is taken for a new edge until
    /// its result is published.
    fn edge_count_obstacle(&self, request: &Request) -> Option<Obstacle> {
        let graph = self.graph(request.measure);
        let edges_left = graph.edges_left.filter(|_| !request.reserve_bytes.is_empty())?;
        let fits_after = |updates: u64| updates + u64::from(request.update_count) <= edges_left;
        // Waiting does not publish an open manual batch.
        let lasting = if self.is_manual { self.layout_state(request.measure).unclosed_updates(graph) } else { 0 };
        (!fits_after(graph.unpublished_updates()))
            .then(|| if fits_after(lasting) { Obstacle::Reservations } else { Obstacle::Full })
    }

    fn obstacle(&self, request: &Request, now_ms: u64) -> Option<Obstacle> {
        let Some(layout_state) = self.states.layouts.get(&request.measure).filter(|_| self.has_graph_of(request))
        else {
            return Some(Obstacle::NoGraph);
        };
        if let Some(void) = self.ticket_obstacle(request) {
            return Some(void);
        }
        if layout_state.is_stranded {
            return Some(Obstacle::Stranded);
        }
        let ahead = self.precedence(now_ms).filter(|first| first.key != key(request));
        let kept_updates = ahead.filter(|first| first.measure == request.measure).map_or(0, |it| it.diagonal_updates);
        let updates_max = DIAGONAL_UPDATES_MAX.saturating_sub(kept_updates);
        let graph = self.graph(request.measure);
        let mut diagonals = graph.open_updates.iter().zip(&request.diagonal_updates);
        let overfills = diagonals.any(|(open, more)| open.saturating_add(*more) > updates_max)
            || (request.job_share > 0 && graph.open_share.saturating_add(request.job_share) > Request::WHOLE_JOB);
        // Under manual batches only a client can start a checkpoint, and it is promised a whole batch first.
        let can_wait = !self.is_manual || self.is_checkpointing();
        let awaits_checkpoint = !self.is_manual || self.pending(request.measure).is_some();
        let is_long = self.passes_log_limit(|bytes_max| self.loose_log_bytes() >= bytes_max)
            || self.has_too_many_jobs(layout_state);
        let is_out_of_memory =
            self.log_entries() + self.entries_kept_from(request) >= ENTRIES_MAX || self.skips.is_full();
        [
            (!request.reserve_bytes.is_empty() && self.is_room_unknown(request.measure)).then_some(Obstacle::Unweighed),
            self.room_obstacle(request, || self.is_freeing_for(request.measure), now_ms),
            self.quota_obstacle(request, self.is_freeing(request.measure)),
            self.edge_count_obstacle(request),
            ahead.is_some_and(|first| self.is_in_the_way(request, first)).then_some(Obstacle::Reservations),
            (overfills && graph.has_updates).then_some(Obstacle::OpenBatch),
            (request.job_share > 0 && !self.has_place_for_claims(request.measure)).then_some(Obstacle::Jobs),
            (can_wait && self.has_filled_its_log(request.measure)).then_some(Obstacle::LogShare),
            (awaits_checkpoint && self.has_taken_of_its_share(request.measure, 1)).then_some(Obstacle::OwnLog),
            (awaits_checkpoint && self.is_among_too_many_stuck(request.measure)).then_some(Obstacle::OwnLog),
            ((is_long && can_wait) || is_out_of_memory).then_some(Obstacle::Log),
        ]
        .into_iter()
        .max()
        .flatten()
    }
}
