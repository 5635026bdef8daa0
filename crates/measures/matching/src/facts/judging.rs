//! Judging a batch's claims, after all its other updates. No verdict depends on the unclaimed pairs.

use roundhouse_rounds::{Change, Key, View};

use super::apply::Changing;
use super::{Booking, Facts, Method, Timed};
use crate::Table;
use crate::claims::Reason;
use crate::groups::Groups;
use crate::layout::{Layout, Side};
use crate::lists::push;
use crate::messages::{Claim, ClaimedPair, Refusal, Voucher};
use crate::store::Slot;
use crate::weight::Weight;

/// Keeps those `requests` that are granted, in order of their carriers. Each is the first claim on an edge that exists.
///
/// `room` says how many more claims a vertex may have.
#[cfg_attr(not(feature = "planted-bugs"), expect(unused_variables, reason = "a planted bug needs the layout"))]
pub fn judge<T>(
    layout: &Layout,
    requests: &mut Vec<T>,
    claim: impl Fn(&T) -> Claim,
    (groups, vouchers): (&mut Groups, impl Iterator<Item = Voucher>),
    room: impl Fn(Side, u64) -> i32,
    mut refuse: impl FnMut(Refusal),
) {
    let mut unless = |reason: Option<Reason>, pair| reason.map(|reason| refuse(reason.to(pair))).is_none();

    let mut last_load = None;
    requests.sort_unstable_by_key(|it| (claim(it).pair.left, claim(it).ranks[0]));
    requests.retain(|request| {
        let pair = claim(request).pair;
        match (room(Side::Left, pair.left), room(Side::Right, pair.right)) {
            (..1, _) => unless(Some(Reason::LeftTaken), pair),
            (_, ..1) => unless(Some(Reason::RightFull), pair),
            _ => unless((last_load.replace(pair.left) == Some(pair.left)).then_some(Reason::Contended), pair),
        }
    });

    let (mut carrier, mut count) = (None, 0);
    requests.sort_unstable_by_key(|it| (claim(it).pair.right, claim(it).ranks[1]));
    let verdict = |request| {
        let pair = claim(request).pair;
        let counted = pair.right;
        #[cfg(feature = "planted-bugs")]
        let counted = (
            counted,
            crate::planted::is_planted(crate::planted::Bug::DoubleGrant).then(|| layout.line(Side::Left, pair.left)),
        );
        count = if carrier.replace(counted) == Some(counted) { count + 1 } else { 1 };
        (count > room(Side::Right, pair.right)).then_some(Reason::RightFull)
    };
    let mut verdicts = Vec::from_iter(requests.iter().map(verdict));
    groups.judge(vouchers, |at| claim(&requests[at]).pair, &mut verdicts);

    // A carrier is not full after all if a group has given one of its places back.
    let (mut verdicts, mut freed) = (verdicts.into_iter(), None);
    requests.retain(|request| match (claim(request).pair, verdicts.next().flatten()) {
        (pair, Some(Reason::RightFull)) if freed == Some(pair.right) => unless(Some(Reason::Contended), pair),
        (pair, verdict) => {
            freed = if verdict == Some(Reason::Group) { Some(pair.right) } else { freed };
            unless(verdict, pair)
        }
    });
}

impl<W: Weight> Facts<W> {
    /// Judges the batch's claims, and shows readers the refusals and every claim that has begun or ended.
    ///
    /// Returns the job's [`refused_groups`](roundhouse_rounds::Outcome::refused_groups).
    pub fn end_batch(&mut self, method: &mut impl Method, view: &mut dyn View) -> Vec<u64> {
        let granted = self.judge_claims(view);
        let refused_groups = self.grant(granted.iter().map(|claim| claim.pair), method);
        self.show_deadlines(view);
        while let Some((load, old)) = self.pop_shown() {
            for (booking, has_begun) in [(old, false), (self.bookings[load], true)] {
                let Some(carrier) = booking.carrier() else { continue };
                let (id, second) = (self.id(Side::Left, load), self.id(Side::Right, carrier));
                let [old, new] = [!has_begun, has_begun].map(|has_it| has_it.then_some(booking.owner));
                view.record(Change { key: Key { table: Table::Claims as u8, id, second }, old, new });
            }
        }
        refused_groups
    }

    /// Books the batch's claims on this cell's edges that are `granted`, once all are judged. Returns the refused groups.
    pub fn grant(&mut self, granted: impl Iterator<Item = ClaimedPair>, method: &mut impl Method) -> Vec<u64> {
        let refused_groups = self.claims.groups.finish(&mut self.expiry.claims);
        let mut changing = Changing { facts: self, method };
        for pair in granted {
            let [load, carrier] = changing.facts.claimed_edge(pair).expect("a granted claim has an edge");
            changing.book(load, Booking::of(carrier, pair.owner));
        }
        changing.settle_claim_terms();
        refused_groups
    }

    /// Shows readers the deadlines of the claims on this cell's edges, once those have been [granted](Self::grant).
    pub fn show_deadlines(&mut self, view: &mut dyn View) {
        self.expiry.deadlines.show(view);
    }

    /// A load whose claim has changed, with the claim that readers were last shown. The caller shows them the new one.
    pub fn pop_shown(&mut self) -> Option<(Slot, Booking)> {
        self.shown.pop_first()
    }

    /// The owner of the claim on an edge.
    pub fn holder(&self, [left, right]: [u64; 2]) -> Option<u64> {
        let booking = self.bookings[self.slot(Side::Left, left)?];
        (self.id(Side::Right, booking.carrier()?) == right).then_some(booking.owner)
    }

    /// Returns those that are granted.
    fn judge_claims(&mut self, view: &mut dyn View) -> Vec<Claim> {
        let mut claims = std::mem::take(&mut self.claims);
        claims.erase_refusals(view);
        let (_, mut requests) = claims.take();
        let (mut groups, mut vouchers) = (std::mem::take(&mut claims.groups), Vec::new());
        for (voucher, refusal) in groups.evidence(&requests, |ids| self.holder(ids)) {
            voucher.into_iter().for_each(|voucher| push(&mut vouchers, voucher));
            refusal.into_iter().for_each(|refusal| claims.note_refusal(refusal));
        }
        let edgeless = requests.extract_if(.., |&mut claim| self.claimed_edge(claim.pair).is_none());
        edgeless.for_each(|claim| claims.note_refusal(Reason::NoEdge.to(claim.pair)));
        let room = |side, id| match (side, self.slot(side, id).expect("it has an edge")) {
            (Side::Left, load) => self.bookings[load].carrier().is_none().into(),
            (Side::Right, carrier) => self.rooms[carrier].capacity as i32 - self.rooms[carrier].claims as i32,
        };
        let refuse = |refusal| claims.note_refusal(refusal);
        judge(&self.layout, &mut requests, |&claim| claim, (&mut groups, vouchers.into_iter()), room, refuse);
        claims.groups = groups;
        claims.show_refusals(view);
        self.claims = claims;
        requests
    }

    pub fn claimed_edge(&self, pair: ClaimedPair) -> Option<[Slot; 2]> {
        let slots = [self.slot(Side::Left, pair.left)?, self.slot(Side::Right, pair.right)?];
        self.weight_of(slots).map(|_| slots)
    }
}
