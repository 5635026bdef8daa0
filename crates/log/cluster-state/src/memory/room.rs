//! Reserving memory before an insert is acknowledged.
//!
//! An acknowledged overflow would kill a cell, its peer replica and every replay. So each cell has a *reservation*, which is never
//! less than any copy of it can take, and the reservations of a node's cells always fit its room. A copy may be anywhere
//! between the stable checkpoint and the newest update, so the reservation is the larger of the cell's past since that
//! checkpoint and its worst future.
//!
//! Only the settled part of a reservation can make a cluster *full*. The rest comes back without a client's help, so a request
//! that it keeps out is told to wait: reservations end with their job or a usage probe, and the past with a checkpoint.
//!
//! Whether many graphs fit depends on which of them share a node. So a restore may have each put where it was, with a
//! *promise* of the room that it had there. Promises keep out only the restore's own requests: any other ends them.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use roundhouse_model::{FormatVersion, LayoutId, NodeId};
use roundhouse_protocol::{Durations, Request};

use crate::graphs::layout_state::LayoutState;
use crate::memory::needs::{Depth, Needs};
use crate::memory::reservations::{MARGIN_PARTS, Reservations};
use crate::placement::member::Member;
use crate::{ClusterState, Command, NewGraph, Obstacle, Precedence, Task};

/// For this long after a node took in a lost node's cell, its being full is put down to the fault.
const CROWDING_EXCUSE_MS: u64 = 60_000;
/// After a move for the sake of balance, the excuse ends with the moves. This is time enough for the next to begin.
const BALANCE_EXCUSE_MS: u64 = 5_000;
/// The [reserve](ClusterState::reserve_of) is one part in so many.
const RESERVE_PARTS: u64 = 64;
/// From this format on, another graph's inserts may take of the margin and the spare room what a move will give back.
const MOVES_LEND_ROOM: FormatVersion = FormatVersion(18);

/// Once `member` has given out more than this, `request` is refused however small it is.
///
/// A graph's need depends a little on the seed and on the order of its updates. So the last 3% is kept for restores, or
/// a full cluster's backup might not fit its equal. None is kept of the first mebibytes, which empty cells need,
/// but the smallest nodes have little more than those, so they count for half of the room at most.
fn taken_bytes_max(request: &Request, member: &Member) -> u64 {
    let quota_bytes = member.quota_bytes();
    match request.is_restore() || may_use_reserve(request) {
        true => u64::MAX,
        false => quota_bytes - (quota_bytes - (quota_bytes / 2).min(4 << 20)) / MARGIN_PARTS,
    }
}

/// Whether a full cluster should take `request`, although it needs room.
pub(crate) fn may_use_reserve(request: &Request) -> bool {
    matches!(request.durations, Durations::Claims | Durations::Retirements)
}

impl ClusterState {
    /// How much of `bytes` a `request` must leave as the *reserve*, out of which a full cluster takes offers and retires
    /// vertices. Retirements leave a quarter of it to the offers. It lies within the 3% that small inserts never get.
    /// Nothing can run out in a cluster that keeps no time yet, and an older log must replay with its old verdicts.
    pub(crate) fn reserve_of(&self, bytes: u64, request: &Request) -> u64 {
        match request.durations {
            _ if request.is_restore() || !self.knows_time() => 0,
            Durations::Claims => 0,
            Durations::Retirements => bytes / 256,
            Durations::None | Durations::Others => bytes / RESERVE_PARTS,
        }
    }

    /// Whether `member` has as much of its reserve left at `reservations` as `request` must leave.
    pub(crate) fn leaves_reserve(&self, member: &Member, reservations: &Reservations, request: &Request) -> bool {
        reservations.on(member) + self.reserve_of(member.quota_bytes(), request) <= member.quota_bytes()
    }

    /// Whether the cells of `measure` may give back room in their next jobs. Under manual batches there may be none.
    pub(crate) fn is_freeing(&self, measure: LayoutId) -> bool {
        !self.is_manual && self.graph(measure).is_freeing()
    }

    /// Whether any cells may give back room that those of `measure` could use.
    pub(crate) fn is_freeing_for(&self, measure: LayoutId) -> bool {
        self.is_freeing(measure) || (self.has_format_16() && self.graphs().any(|id| self.is_freeing(id)))
    }

    /// What keeps the inserts of `request` out, if anything does. No cluster is full while some cell `is_freeing`.
    pub(crate) fn room_obstacle(
        &self,
        request: &Request,
        is_freeing: impl FnOnce() -> bool,
        now_ms: u64,
    ) -> Option<Obstacle> {
        if request.reserve_bytes.is_empty() || self.is_within_headroom(request) {
            return None;
        }
        let is_freeing = is_freeing();
        // A request that fits is judged at one depth only.
        let known: [OnceCell<_>; 3] = Default::default();
        let reservations =
            |depth: Depth| known[depth as usize].get_or_init(|| self.reservations_around(request, depth));
        let overflows = |member: &Member, depth: Depth| {
            let around @ [after, before] = reservations(depth);
            self.shortage_on(member, request, around) > 0
                || (self.outgrows_layout(request, around) && after.on(member) > before.on(member))
        };
        // An insert waits for the room of dropped graphs only if that would help. If any drop made it wait, a client
        // that keeps creating and dropping small graphs would turn another's 507 into 429 for ever.
        let fits_after_drops = |member: &Member| {
            let mut rid = self.once_wound_down(member);
            let is_releasing_much = rid.is_releasing_much();
            rid.dropped.clear();
            !overflows(&rid, Depth::Settled) || is_releasing_much
        };
        let excused_since_ms =
            |member: &Member| member.crowded_since_ms().filter(|ms| now_ms < ms + CROWDING_EXCUSE_MS);
        let obstacle = |member: &Member| match excused_since_ms(member) {
            Some(_) if !member.is_given_for_balance => Obstacle::Crowded,
            Some(since_ms) if now_ms < since_ms + BALANCE_EXCUSE_MS || self.is_cell_in_transit() => Obstacle::Moving,
            _ if overflows(member, Depth::Settled) && self.is_moving() => Obstacle::Moving,
            _ if overflows(member, Depth::Settled) && (is_freeing || fits_after_drops(member)) => Obstacle::Freeing,
            _ if overflows(member, Depth::Settled) => Obstacle::Full,
            _ if overflows(member, Depth::Reserved) => Obstacle::Reservations,
            _ => Obstacle::Past,
        };
        let takes_spare_room =
            |depth: Depth| self.spare_shortage_for(request, &self.placement_state.members, reservations(depth)) > 0;
        let spare_room_obstacle = takes_spare_room(Depth::Past).then(|| match () {
            () if !takes_spare_room(Depth::Reserved) => Obstacle::Past,
            () if !takes_spare_room(Depth::Settled) => Obstacle::Reservations,
            () if self.is_moving() || self.is_cell_in_transit() => Obstacle::Moving,
            () if is_freeing => Obstacle::Freeing,
            () => Obstacle::Full,
        });
        let crowded = self.placement_state.members.values().filter(|member| overflows(member, Depth::Past));
        crowded.map(obstacle).chain(spare_room_obstacle).max()
    }

    /// The reservations after `request`, and before it.
    pub(crate) fn reservations_around(&self, request: &Request, depth: Depth) -> [Reservations; 2] {
        [Some(request), None].map(|added| self.reservations_bytes(depth, added, request.is_restore()))
    }

    /// Whether `request` fits no node. One may have been given more memory than the graph's layout was made for.
    pub(crate) fn outgrows_layout(&self, request: &Request, [after, before]: &[Reservations; 2]) -> bool {
        let cell_bytes_max = self.placement().measures[&request.measure].graph.layout.setup.cell_bytes_max;
        let allowed_bytes = cell_bytes_max - self.reserve_of(cell_bytes_max, request);
        after.of(request.measure) > allowed_bytes.max(before.of(request.measure))
    }

    /// What `member` lacks for `request` in its own room.
    pub(super) fn shortage_on(&self, member: &Member, request: &Request, around: &[Reservations; 2]) -> u64 {
        let ([after_bytes, before_bytes], quota_bytes) =
            (around.each_ref().map(|it| it.on(member)), member.quota_bytes());
        if after_bytes <= before_bytes {
            return 0;
        }
        let reserve_bytes = self.reserve_of(quota_bytes, request);
        let lent_bytes = self.after_others_move(request, &around[0]).map_or(0, |it| after_bytes - it.on(member));
        // A quarter of the reserve stays for the offers even so.
        let reserve_bytes = reserve_bytes.saturating_sub(lent_bytes).max(reserve_bytes / 4);
        let excess_bytes = after_bytes.saturating_sub(quota_bytes - reserve_bytes);
        excess_bytes.max(before_bytes.saturating_sub(lent_bytes).saturating_sub(taken_bytes_max(request, member)))
    }

    /// Whether other graphs could still insert on `member`, if a move took it to `reservations`. They get most of the reserve.
    pub(crate) fn leaves_room_in_a_move(&self, member: &Member, reservations: &Reservations) -> bool {
        let quota_bytes = member.quota_bytes();
        self.format() < MOVES_LEND_ROOM || reservations.on(member) + quota_bytes / RESERVE_PARTS <= quota_bytes
    }

    /// `reservations` without the layout that another graph than that of `request` is leaving, if one is.
    fn after_others_move(&self, request: &Request, reservations: &Reservations) -> Option<Reservations> {
        let migrations = self.placement().migrations.iter().filter(|_| self.format() >= MOVES_LEND_ROOM);
        let mut others = migrations.filter(|it| it.to != request.measure && !self.layout_state(it.to).is_halted);
        Some(reservations.clone().with(others.next()?.from, 0))
    }

    /// What `members` lack for it in spare room.
    pub(super) fn spare_shortage_for(
        &self,
        request: &Request,
        members: &BTreeMap<NodeId, Member>,
        [after, before]: &[Reservations; 2],
    ) -> u64 {
        if request.is_restore() || after.of(request.measure) <= before.of(request.measure) {
            return 0;
        }
        // Refusing an offer would not bring back spare room that is gone already.
        if may_use_reserve(request) && self.has_format_16() && self.spare_shortage(members, before) > 0 {
            return 0;
        }
        let has_reserve = |id| id == request.measure || self.has_format_16();
        let reserve_bytes = |id, bytes| if has_reserve(id) { self.reserve_of(bytes, request) } else { 0 };
        let lasting = self.after_others_move(request, after).unwrap_or_else(|| after.clone());
        self.spare_shortage(members, &lasting.grown_by(reserve_bytes))
    }

    /// Has inserts get 429 and not 507 for a while, on the nodes that a move has just left with more than their share
    /// of the cells of `measure`.
    ///
    /// The old cells kept the new ones off their nodes. Those are now free, and the leader is about to even out the load.
    pub(crate) fn expect_balance(&mut self, measure: LayoutId) {
        let cell_count = |member: &Member| member.tenants(Task::Run).filter(|it| it.measure == measure).count();
        let workers = self.placement_state.members.iter().filter(|&(&node, _)| self.placement_state.is_worker(node));
        let least_count = workers.map(|(_, member)| cell_count(member)).min().unwrap_or(0);
        for member in self.placement_state.members.values_mut().filter(|member| cell_count(member) > least_count + 1) {
            let is_standing_in = !member.is_given_for_balance
                && member.crowded_since_ms().is_some_and(|ms| self.now_ms < ms + CROWDING_EXCUSE_MS);
            if !is_standing_in {
                (member.given_cell_ms, member.is_given_for_balance) = (Some(self.now_ms), true);
            }
        }
    }

    /// The graphs whose cells are about to say how much room an adopted checkpoint takes. One that cannot go on must
    /// hold up no other.
    pub(crate) fn unweighed(&self) -> impl Iterator<Item = LayoutId> {
        let is_awaited = |layout_state: &LayoutState| {
            layout_state.needs.is_guess && !layout_state.is_halted && !layout_state.is_stranded
        };
        self.states.layouts.iter().filter(move |(_, layout_state)| is_awaited(layout_state)).map(|(&id, _)| id)
    }

    /// Whether it is not known yet how much room the nodes of `measure` have left.
    pub(crate) fn is_room_unknown(&self, measure: LayoutId) -> bool {
        let runs = |member: &Member, id| member.tenants(Task::Run).any(|assignment| assignment.measure == id);
        let is_beside =
            |id| self.placement_state.members.values().any(|member| runs(member, id) && runs(member, measure));
        // Its cells cannot say anything until all have nodes. Those that have one were measured before they got it.
        let can_say = |&id: &LayoutId| self.format() < FormatVersion(18) || !self.lacks_nodes(id);
        self.layout_state(measure).needs.is_guess
            || (self.totals().has_unweighed && self.unweighed().filter(can_say).any(is_beside))
    }

    /// Whether `request` would take room that `first`, the request with [precedence](Precedence), needs once the jobs
    /// in flight have ended.
    ///
    /// The measures on a node get equal shares of what `first` would leave there. So neither waits for the other's jobs,
    /// and both together leave enough.
    pub(crate) fn is_in_the_way(&self, request: &Request, first: Precedence) -> bool {
        if request.reserve_bytes.is_empty() || first.reserve_bytes == 0 {
            return false;
        }
        let reservation = |measure, more_bytes, depth| {
            let kept_bytes = if measure == first.measure { first.reserve_bytes } else { 0 };
            let needs = &self.layout_state(measure).needs;
            needs.reservation_bytes(needs.reserved_bytes(more_bytes, depth).saturating_add(kept_bytes), depth)
        };
        let least = self.reservations_by(|measure| reservation(measure, &[], Depth::Settled));
        let more_bytes = reservation(request.measure, &request.reserve_bytes, Depth::Past) - least.of(request.measure);
        let cells =
            |member: &Member, measure| member.tenants(Task::Run).filter(|it| it.measure == measure).count() as u64;
        let mut is_in_the_way = false;
        for member in self.placement_state.members.values().filter(|member| cells(member, first.measure) > 0) {
            // If `first` does not fit even then, it will get 507, and nobody has to wait for it.
            let Some(left_bytes) = member.quota_bytes().checked_sub(least.on(member)) else { return false };
            let shares = self.measures().filter(|&measure| cells(member, measure) > 0).count() as u64;
            is_in_the_way |= more_bytes.saturating_mul(cells(member, request.measure)) > left_bytes / shares;
        }
        let all_shares_bytes =
            more_bytes.saturating_mul(self.states.layouts.len() as u64).saturating_add(least.of(request.measure));
        !self.takes_spare_room(&least)
            && (is_in_the_way || self.takes_spare_room(&least.with(request.measure, all_shares_bytes)))
    }

    /// Whether room is being kept for graphs that are restored. Work then moves only if it must, as it would take up the slack.
    pub(crate) fn has_promises(&self) -> bool {
        self.states.layouts.values().any(|layout_state| layout_state.needs.promised_bytes > 0)
    }

    /// Ends the promises that an accepted `request` shows to be of no more use.
    ///
    /// A restore's last request to each graph is a delete, which ends that graph's promise. A request from any other
    /// writer ends them all, as the restore is then over or given up.
    pub(crate) fn end_promises(&mut self, request: &Request) {
        if self.totals().has_promises {
            self.end_promises_to(|measure| {
                !request.is_restore() || (request.has_deletes && request.measure == measure)
            });
            self.memo.totals.take();
        }
    }

    pub(crate) fn end_promises_to(&mut self, is_over: impl Fn(LayoutId) -> bool) {
        self.states
            .layouts
            .iter_mut()
            .filter(|(id, _)| is_over(**id))
            .for_each(|(_, layout_state)| layout_state.needs.promised_bytes = 0);
    }

    /// The reservations as they are.
    pub(crate) fn reservations(&self) -> Reservations {
        self.reservations_bytes(Depth::Past, None, true)
    }

    /// The reservations once `new` has been created. One without a placing ends the promises.
    pub(crate) fn reservations_with(&self, new: &NewGraph) -> Reservations {
        self.reservations_bytes(Depth::Past, None, new.placing.is_some())
            .with(self.placement().next_measure, new.reservation_bytes())
    }

    /// Whether a new graph, with which there are `reservations` on `members`, leaves the spare room and the reserves.
    pub(crate) fn leaves_spare_room(&self, members: &BTreeMap<NodeId, Member>, reservations: &Reservations) -> bool {
        self.spare_shortage(members, &self.with_reserves(reservations)) == 0
    }

    /// `reservations`, each with the reserve that an insert must leave.
    pub(super) fn with_reserves(&self, reservations: &Reservations) -> Reservations {
        let insert = Request::empty(self.placement().next_measure);
        let reserve_bytes = |_, bytes| if self.has_format_16() { self.reserve_of(bytes, &insert) } else { 0 };
        reservations.clone().grown_by(reserve_bytes)
    }

    /// The share of its room that the fullest node has given out.
    pub fn fullness(&self) -> f64 {
        self.fullness_at(Depth::Past)
    }

    /// The same without what is kept only for a replay, which stays until an insert wants it, however much was deleted.
    /// It does count if a node has given out more than it has.
    pub fn shown_fullness(&self) -> f64 {
        Some(self.fullness()).filter(|&share| share > 1.0).unwrap_or_else(|| self.fullness_at(Depth::Reserved))
    }

    /// The entry that notes a refusal for want of room, unless it would change nothing.
    pub fn note_of_refusal(&self) -> Option<Command> {
        (self.refused_percent != Some(self.settled_percent()) || self.has_grown_since_full())
            .then_some(Command::NoteFull)
    }

    /// How many hundredths full the cluster is, without the room that comes back by itself.
    pub(crate) fn settled_percent(&self) -> u32 {
        (100. * self.fullness_at(Depth::Settled)) as u32
    }

    pub(crate) fn fullness_at(&self, depth: Depth) -> f64 {
        let reservations = self.reservations_bytes(depth, None, true);
        let share = |member| reservations.on(member) as f64 / member.quota_bytes().max(1) as f64;
        self.placement_state.members.values().map(share).fold(0.0, f64::max)
    }

    /// For each measure, the reservation of one of its cells once `request` is in.
    pub(crate) fn reservations_bytes(
        &self,
        depth: Depth,
        request: Option<&Request>,
        keeps_promises: bool,
    ) -> Reservations {
        let more_bytes = |measure| request.filter(|request| request.measure == measure).map(|it| &it.reserve_bytes[..]);
        let reservation_bytes = if keeps_promises { Needs::reservation_bytes } else { Needs::own_reservation_bytes };
        let reservation = |measure| {
            let needs = &self.layout_state(measure).needs;
            reservation_bytes(needs, needs.reserved_bytes(more_bytes(measure).unwrap_or_default(), depth), depth)
        };
        self.reservations_by(reservation)
    }

    fn reservations_by(&self, reservation: impl Fn(LayoutId) -> u64) -> Reservations {
        let reservations = Reservations::new(self.measures().map(|measure| (measure, reservation(measure))).collect());
        let by_disk = self.placement().migrations.iter().filter(|migration| migration.saved_as.is_some());
        by_disk.copied().fold(reservations, Reservations::in_turns)
    }
}
