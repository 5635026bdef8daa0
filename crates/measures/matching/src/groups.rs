//! Claims that are granted all or none.
//!
//! Every cell hears which of a job's *members* belong together, so all give them the same numbers. The cell of a member's edge *vouches*
//! for it if it may be granted. The claims are then judged as if there were no groups, and a group with a member that has failed gives
//! back what its others have won. Nobody else gets those places in this batch. So a group is granted exactly if the result has all of
//! its pairs with their owners, which is all that a gateway needs to read. See journal/ticks.md.

use roundhouse_model::{Op, Update};

use crate::claims::Reason;
use crate::lists::push;
use crate::messages::{Claim, ClaimedPair, Refusal, Voucher};
use crate::word::packed;

/// The bases of a [`Voucher`]: the owner holds the pair, the member is the first claim on its edge, or that one has the same owner.
const HELD: u8 = 0;
const FIRST: u8 = 1;
const LATER: u8 = 2;
const UNVOUCHED: u8 = 3;

packed! {
    /// A member on one of the cell's own edges. One that `asks` is no renewal, and has that `rank` among its row's claims.
    Member { ends: [u64; 2], owner: u64, tag: u64, number: u32, rank: u16, asks: u8 }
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
    own: Vec<Member>,
    /// By the numbers of their first members, once they are judged.
    are_refused: Vec<bool>,
}

impl Groups {
    /// Takes an [`Op::Group`].
    pub fn announce(&mut self, update: &Update) {
        let first = (self.firsts.len() as u32).saturating_sub(update.weight);
        push(&mut self.firsts, first);
        if update.weight == 0 {
            push(&mut self.first_tags, update.src);
        }
        self.tag = update.src;
    }

    /// Takes the member that was announced last, if its edge is this cell's.
    pub fn keep(&mut self, &Update { op, src, dst, owner, .. }: &Update, rank: u16) {
        let (number, asks) = ((self.firsts.len() as u32).saturating_sub(1), (op == Op::Claim).into());
        push(&mut self.own, Member { ends: [src, dst], owner, tag: self.tag, number, rank, asks });
    }

    /// What this cell knows of its own members. `claims` has the first on each of its edges, in order of those.
    ///
    /// A member that comes after another claim on its edge has no refusal under that edge, so it gets one under its tag.
    pub fn evidence<'a>(
        &'a self,
        claims: &'a [Claim],
        holder: impl Fn([u64; 2]) -> Option<u64> + 'a,
    ) -> impl Iterator<Item = (Option<Voucher>, Option<Refusal>)> + 'a {
        self.own.iter().map(move |&Member { ends: ends @ [left, right], owner, tag, number, rank, asks }| {
            let first =
                claims.binary_search_by_key(&ends, |it| [it.pair.left, it.pair.right]).ok().map(|at| claims[at]);
            let is_held = holder(ends) == Some(owner);
            let may_be_granted = is_held || first.is_some_and(|it| { it.pair.owner } == owner);
            let is_later = asks == 1 && first.is_some_and(|it| { it.ranks }[0] != rank);
            let basis = match () {
                () if is_held => HELD,
                () if asks == 1 && !is_later => FIRST,
                () => LATER,
            };
            (
                may_be_granted.then_some(Voucher { left, number, right, basis }),
                is_later.then_some(Refusal { left, right: tag, reason: Reason::Contended as u8 }),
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

    /// Ends the job, and takes the members of refused groups out of `claims`, which are those on the cell's edges in their order.
    ///
    /// Returns the job's [`refused_groups`](roundhouse_rounds::Outcome::refused_groups).
    #[must_use]
    pub fn finish(&mut self, claims: &mut Vec<Update>) -> Vec<u64> {
        let Self { firsts, mut first_tags, own, are_refused, .. } = std::mem::take(self);
        let is_refused =
            |it: &Member| firsts.get(it.number as usize).and_then(|&first| are_refused.get(first as usize));
        let mut verdicts = own.iter().map(|member| is_refused(member) == Some(&false));
        claims.retain(|claim| !claim.is_member() || verdicts.next() == Some(true));
        let mut groups = (0..firsts.len()).filter(|&number| firsts[number] as usize == number);
        first_tags.retain(|_| groups.next().and_then(|first| are_refused.get(first)) != Some(&false));
        first_tags.shrink_to_fit();
        first_tags
    }
}
