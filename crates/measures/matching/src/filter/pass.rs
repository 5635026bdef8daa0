//! One cell's part in comparing the auction's pairs with the readers', which takes two exchanges.

use roundhouse_rounds::{Change, Key, View};

use super::chains::{Chains, Withheld};
use super::lines;
use super::messages::{
    BIDDERS, DEPARTURES, DIFFERENCES, Difference, EARLY, GONE, HANDOVERS, MADE, Nap, REWEIGHED, SHRUNK, SUMS, Sleep,
    Sums, UNDONE, shortened, sleep_in,
};
use crate::Table;
use crate::auction::AuctionCell;
use crate::layout::{Layout, Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::store::Pair;
use crate::weight::Weight;

/// Which of the auction's pairs a pass compares.
#[derive(Clone, Copy, PartialEq)]
pub enum Subject {
    /// Those of a job's first cut, with the early changes.
    FirstCut,
    /// Those of its result.
    Result,
}

pub struct Pass {
    pub subject: Subject,
    /// The step in which it began.
    pub since: u32,
    /// The differences of this cell's row and of its column.
    lines: [Vec<Difference>; 2],
    /// The loads here that have a difference, or whose mates are not what readers have, in order.
    shown: Vec<Pair>,
}

/// What all cells know when a pass ends.
pub struct Findings {
    pub chains: Chains,
    pub sums: Sums,
    early: Vec<Difference>,
}

impl Pass {
    /// Tells both lines of this cell's differences. If it `is_blank`, readers have none of its pairs.
    ///
    /// `sleep_of` gives that of a difference which the last job withheld.
    pub fn begin<W: Weight>(
        subject: Subject,
        since: u32,
        auction: &mut AuctionCell<W>,
        is_blank: bool,
        sleep_of: impl Fn([u64; 2]) -> Option<Sleep>,
        outbox: &mut Outbox,
    ) -> Self {
        let mut shown = std::mem::take(&mut auction.trail_mut().shown);
        if subject == Subject::FirstCut {
            shown.extend(auction.unsettled_mates());
        }
        shown.sort_by_key(|it| it.left);
        shown.dedup_by_key(|it| it.left);
        let (mut sums, mut sum) = <(Sums, _)>::default();
        shown.retain_mut(|old| {
            old.weight *= u32::from(!is_blank);
            let ([mate, working], weight) = auction.look_up(*old);
            let new = if subject == Subject::FirstCut { working } else { mate };
            let mut tell = |pair: Pair, kind| {
                if pair.weight > 0 {
                    let old = (kind >= UNDONE).then(|| sleep_of([pair.left, pair.right])).flatten();
                    let difference = Difference { pair, kind, sleep: old.unwrap_or(0), is_old: old.is_some().into() };
                    (difference.sleep == 0).then(|| difference.add_to(&mut sum));
                    sums.undone += u64::from(kind == UNDONE);
                    sums.sleeping += u64::from(difference.sleep > 0);
                    Side::BOTH.into_iter().for_each(|side| outbox.broadcast(side, DIFFERENCES, difference));
                }
            };
            let standing = Pair { weight, ..*old };
            if weight != old.weight {
                tell(*old, GONE);
                tell(standing, REWEIGHED);
            }
            if !is_same(standing, new) {
                tell(standing, UNDONE);
                tell(new, MADE);
            }
            !(weight == old.weight && is_same(*old, new) && is_same(*old, mate))
        });
        outbox.broadcast(Side::Left, SUMS, Sums { awake: sum, ..sums });
        auction.trail_mut().bidders.drain(..).for_each(|load| outbox.broadcast(Side::Left, BIDDERS, load));
        auction.trail_mut().shown.clone_from(&shown);
        Self { subject, since, lines: Default::default(), shown }
    }

    /// Hears both lines, and tells each what the other has that touches an undone pair.
    pub fn cross(&mut self, early: &[(Pair, bool)], lowered: &[u64], inbox: &Inbox, outbox: &mut Outbox) {
        self.lines = Side::BOTH.map(|side| Vec::from_iter(inbox.read(side, DIFFERENCES)));
        let [row, column] = &mut self.lines;
        outbox.broadcast(Side::Right, SUMS, inbox.read(Side::Left, SUMS).fold(Sums::default(), Sums::plus));
        let mut bidders = Vec::from_iter(inbox.read(Side::Left, BIDDERS));
        bidders.sort_unstable();
        lines::departures(row, &bidders).into_iter().for_each(|it| outbox.broadcast(Side::Right, DEPARTURES, it));

        let early = early.iter().map(|&(pair, has_begun)| Difference::new(pair, if has_begun { MADE } else { UNDONE }));
        let mut made = Vec::new();
        if early.clone().any(|it| it.kind == UNDONE) {
            made.extend(column.iter().filter(|it| it.kind == MADE).map(|it| Nap { ends: it.ends(), sleep: it.sleep }));
            made.sort_unstable_by_key(|it| it.ends);
        }
        for it in early.clone() {
            // The end of a pair that readers never had is no departure.
            let unseen = sleep_in(&made, it.ends()).map(|sleep| Difference { kind: GONE, sleep, ..it });
            outbox.broadcast(Side::Left, EARLY, unseen.unwrap_or(it));
        }
        lines::amend(column, early);
        let mut shrunk = Vec::from_iter(inbox.read(Side::Right, SHRUNK).chain(lowered.iter().copied()));
        shrunk.sort_unstable();
        lines::handovers(column, &shrunk).into_iter().for_each(|it| outbox.broadcast(Side::Left, HANDOVERS, it));
    }

    /// Hears the second exchange.
    pub fn findings(inbox: &Inbox) -> Findings {
        let early = Vec::from_iter(inbox.read(Side::Left, EARLY));
        let sums = inbox.read(Side::Right, SUMS).fold(Sums::default(), Sums::plus);
        let (departures, mut awake) = (inbox.read(Side::Right, DEPARTURES).collect(), sums.awake);
        let chains = Chains::new(departures, &early, &Vec::from_iter(inbox.read(Side::Left, HANDOVERS)), &mut awake);
        Findings { chains, sums: Sums { awake, ..sums }, early }
    }

    /// Shows the differences that are awake and not `withheld` at their homes.
    ///
    /// Returns what readers then have of the loads that it concerns here, and the differences that are left here.
    pub fn publish(
        mut self,
        findings: &Findings,
        withheld: &Withheld,
        layout: &Layout,
        here: [Position; 2],
        view: &mut dyn View,
    ) -> (Vec<Pair>, Vec<Nap>) {
        let is_in_line = |side: Side, it: &Difference| layout.line(side, end(side, it)) == here[side.other()];
        let early = findings.early.iter().filter(|it| is_in_line(Side::Left, it));
        lines::amend(&mut self.lines[Side::Left], early.map(|&it| Difference { kind: it.kind.max(UNDONE), ..it }));
        let (mut others, mut naps) = (Vec::new(), Vec::new());
        for (side, line) in Side::BOTH.into_iter().zip(&self.lines) {
            let is_home = |it: &Difference| layout.home_position(side, end(side, it)) == here[side];
            let is_own = |it: &Difference| side == Side::Left && is_in_line(Side::Right, it);
            let mut taken = Vec::new();
            for it in line.iter().filter(|it| is_home(it) || is_own(it)) {
                let just_withheld = || (it.kind >= UNDONE).then(|| sleep_in(&withheld.naps, it.ends())).flatten();
                let rest = || if withheld.woken.binary_search(&{ it.sleep }).is_ok() { 0 } else { shortened(it.sleep) };
                match (it.sleep > 0).then(rest).or_else(just_withheld) {
                    Some(sleep) => naps.extend(is_own(it).then(|| Nap { ends: it.ends(), sleep })),
                    None => taken.push(it),
                }
            }
            taken.sort_by_key(|it| it.kind);
            for it in taken {
                is_home(it).then(|| show(side, *it, view));
                if is_own(it) {
                    let pair = Pair { weight: it.pair.weight * u32::from(it.has_begun()), ..it.pair };
                    match self.shown.binary_search_by_key(&{ pair.left }, |it| it.left) {
                        Ok(at) => self.shown[at] = pair,
                        Err(_) => others.push(pair),
                    }
                }
            }
        }
        self.shown.extend(others);
        naps.sort_by_key(|it| it.ends);
        (self.shown, naps)
    }
}

fn end(side: Side, difference: &Difference) -> u64 {
    difference.ends()[side]
}

pub fn is_same(one: Pair, other: Pair) -> bool {
    one.weight == other.weight && (one.weight == 0 || one.right == other.right)
}

/// Writes a difference into the view of the home of its end on `side`.
fn show(side: Side, difference: Difference, view: &mut dyn View) {
    let Pair { left, right, weight } = difference.pair;
    let (table, value) = [(Table::PairsByLeft, weight.into()), (Table::PairsByRight, 0)][side];
    let ([id, second], has_begun) = (side.arrange(left, right), difference.has_begun());
    let (old, new) = ((!has_begun).then_some(value), has_begun.then_some(value));
    view.record(Change { key: Key { table: table as u8, id, second }, old, new });
}
