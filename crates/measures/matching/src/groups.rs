//! Claims that are granted all or none.
//!
//! Every cell hears which of a job's *members* belong together, so all give them the same numbers. The cell of a member's edge *vouches*
//! for it if it may be granted. The claims are then judged as if there were no groups, and a group with a member that has failed gives
//! back what its others have won. Nobody else gets those places in this batch. So a group is granted exactly if the result has all of
//! its pairs with their owners, and none of its members is *barred*. See journal/ticks.md.
//!
//! A member is barred if its condition fails at its place in the log: a renewal before its owner holds the pair, or a claim for an
//! unclaimed load after another on its edge. The result cannot show that, so the member gets a refusal under its tag. A claim with a
//! condition that is in no group is a *lone* member, which concerns only the cell of its edge.

use roundhouse_model::{FormatVersion, Op, Update};

use crate::claims::Reason;
use crate::lists::push;
use crate::messages::{Claim, ClaimedPair, Refusal, Voucher};
#[cfg(feature = "planted-bugs")]
use crate::planted::{Bug, is_planted};
use crate::word::packed;

/// The bases of a [`Voucher`]: the owner holds the pair, the member is the first claim on its edge, or that one has the same owner.
const HELD: u8 = 0;
const FIRST: u8 = 1;
const LATER: u8 = 2;
const UNVOUCHED: u8 = 3;

/// The kinds of a [`Member`]. One that is found to be barred gets the last.
const RENEWAL: u8 = 0;
const CLAIM: u8 = 1;
const IF_UNCLAIMED: u8 = 2;
const BARRED: u8 = 3;

/// The number of a lone member.
const LONE: u32 = u32::MAX;

packed! {
    /// A member on one of the cell's own edges. Its `rank` counts its row's earlier claims, except for renewals.
    Member { ends: [u64; 2], owner: u64, tag: u64, number: u32, rank: u16, kind: u8 }
}

/// One cell's part in the groups of a job.
#[derive(Default)]
pub struct Groups {
    /// For each member, the number of its group's first.
    firsts: Vec<u32>,
    /// That of each group's first member.
    first_tags: Vec<u64>,
    /// That of the last member.
    tag: u64,
    is_lone: bool,
    own: Vec<Member>,
    /// By the numbers of their first members, once they are judged.
    are_refused: Vec<bool>,
}

impl Groups {
    /// Takes an [`Op::Group`].
    pub fn announce(&mut self, update: &Update) {
        (self.tag, self.is_lone) = (update.src, update.is_lone_tag());
        if self.is_lone {
            return;
        }
        let first = (self.firsts.len() as u32).saturating_sub(update.weight);
        push(&mut self.firsts, first);
        if update.weight == 0 {
            push(&mut self.first_tags, update.src);
        }
    }

    /// Takes the member that was announced last, if its edge is this cell's.
    pub fn keep(&mut self, member @ &Update { op, src, dst, owner, .. }: &Update, rank: u16) {
        let number = if self.is_lone { LONE } else { (self.firsts.len() as u32).saturating_sub(1) };
        let kind = match op {
            Op::Renew => RENEWAL,
            _ if member.is_if_unclaimed() => IF_UNCLAIMED,
            _ => CLAIM,
        };
        push(&mut self.own, Member { ends: [src, dst], owner, tag: self.tag, number, rank, kind });
    }

    /// What this cell knows of its own members. `claims` has the first on each of its edges, in order of those.
    ///
    /// A member that comes after another claim on its edge has no refusal under that edge, so it gets one under its tag too.
    pub fn evidence<'a>(
        &'a mut self,
        claims: &'a [Claim],
        holder: impl Fn([u64; 2]) -> Option<u64> + 'a,
    ) -> impl Iterator<Item = (Option<Voucher>, Option<Refusal>)> + 'a {
        self.own.iter_mut().map(move |member| {
            let Member { ends: ends @ [left, right], owner, tag, number, rank, kind } = *member;
            let first =
                claims.binary_search_by_key(&ends, |it| [it.pair.left, it.pair.right]).ok().map(|at| claims[at]);
            let is_held = holder(ends) == Some(owner);
            let is_later = first.is_some_and(|it| { it.ranks }[0] < rank);
            let is_barred = match kind {
                #[cfg(feature = "planted-bugs")]
                RENEWAL if is_planted(Bug::RenewalJudgedLast) => false,
                RENEWAL => !is_held && !is_later && FormatVersion::in_use() >= Update::CONDITIONS_FORMAT,
                IF_UNCLAIMED => is_held || is_later,
                _ => false,
            };
            member.kind = if is_barred { BARRED } else { kind };
            let may_be_granted = !is_barred && (is_held || first.is_some_and(|it| { it.pair.owner } == owner));
            let basis = match () {
                () if is_held => HELD,
                () if kind != RENEWAL && !is_later => FIRST,
                () => LATER,
            };
            // Without a claim on its edge, the result itself shows that a renewal is refused.
            let needs_refusal = if kind == RENEWAL { is_barred && first.is_some() } else { is_barred || is_later };
            (
                (may_be_granted && number != LONE).then_some(Voucher { left, number, right, basis }),
                needs_refusal.then_some(Refusal { left, right: tag, reason: Reason::Contended as u8 }),
            )
        })
    }

    /// Refuses each group with a member that is refused. `verdicts` has those of the `pairs`, of which no two share a load.
    pub fn judge(
        &mut self,
        vouchers: impl Iterator<Item = Voucher>,
        pairs: impl Fn(usize) -> ClaimedPair,
        verdicts: &mut [Option<Reason>],
    ) {
        if self.firsts.is_empty() {
            return;
        }
        let mut by_load = Vec::from_iter(0..verdicts.len() as u32);
        let ends = |&at: &u32| (pairs(at as usize).left, pairs(at as usize).right);
        by_load.sort_unstable_by_key(ends);
        // Each member's basis, and the verdict on its edge.
        let mut bases = vec![(UNVOUCHED, None); self.firsts.len()];
        for Voucher { left, number, right, basis } in vouchers {
            let verdict = by_load.binary_search_by_key(&(left, right), ends).ok().map(|at| by_load[at]);
            bases.get_mut(number as usize).into_iter().for_each(|it| *it = (basis, verdict));
        }
        self.are_refused = vec![false; self.firsts.len()];
        // What one group gives back may be what another has counted on.
        let mut has_changed = true;
        while std::mem::take(&mut has_changed) {
            for (&first, &(basis, verdict)) in self.firsts.iter().zip(&bases) {
                let granted = verdict.map(|at| &mut verdicts[at as usize]).filter(|it| it.is_none());
                match (&mut self.are_refused[first as usize], granted) {
                    (is_refused @ false, None) if basis != HELD => (*is_refused, has_changed) = (true, true),
                    (true, Some(verdict)) if basis == FIRST => (*verdict, has_changed) = (Some(Reason::Group), true),
                    _ => {}
                }
            }
        }
    }

    /// Ends the job, and takes barred members and those of refused groups out of `claims`, which are those on the cell's edges in their order.
    ///
    /// Returns the job's [`refused_groups`](roundhouse_rounds::Outcome::refused_groups).
    #[must_use]
    pub fn finish(&mut self, claims: &mut Vec<Update>) -> Vec<u64> {
        let Self { firsts, mut first_tags, own, are_refused, .. } = std::mem::take(self);
        let is_refused =
            |it: &Member| firsts.get(it.number as usize).and_then(|&first| are_refused.get(first as usize));
        let mut verdicts = own.iter().map(|member| match member.number {
            LONE => member.kind != BARRED,
            _ => is_refused(member) == Some(&false),
        });
        claims.retain(|claim| !claim.is_member() || verdicts.next() == Some(true));
        let mut groups = (0..firsts.len()).filter(|&number| firsts[number] as usize == number);
        first_tags.retain(|_| groups.next().and_then(|first| are_refused.get(first)) != Some(&false));
        first_tags.shrink_to_fit();
        first_tags
    }
}
