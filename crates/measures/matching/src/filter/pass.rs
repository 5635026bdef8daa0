//! A pass after its survey: the lines cross what they have heard, all cells judge that, and each publishes its part.

use roundhouse_rounds::View;

use super::chains::{Chains, Link};
use super::index::{IdSet, Index};
use super::limits::Limits;
use super::lines::{Clearance, Line};
use super::messages::{
    DIFFERENCES, DOUBTFUL_BIDDERS, DOUBTFUL_WINS, Difference, FREE_BIDDERS, HANDOVERS, HELD, INERT, MOVES, PROBED,
    Pair, SEEN, SUMS, Sums, UNDONE, shortcuts,
};
use super::sleep::{Sleepers, hash_of};
use super::survey::Offered;
use crate::auction::{Market, PairChange, Request};
use crate::layout::Side;
use crate::lists::{collect, push};
use crate::mail::{Inbox, Outbox};
use crate::store::{Flag, Sum};
use crate::weight::Weight;

pub struct Pass<W> {
    /// The step of its survey.
    pub cut: u32,
    offered: Offered<W>,
    /// The differences to be judged whose home this is, on each side.
    at_home: [Vec<Difference>; 2],
}

/// What all cells know when a pass ends.
pub struct Findings {
    pub chains: Chains,
    pub sums: Sums,
    /// The further changes that all know of: early wins, and what the grants do. Ends come before the beginnings that need them.
    known: Vec<(Pair, bool)>,
}

impl<W: Weight> Market<W> {
    fn is_in_line(&self, side: Side, id: u64) -> bool {
        self.layout.line(side, id) == self.here[side.other()]
    }
}

impl<W: Weight> Pass<W> {
    pub fn new(cut: u32, offered: Offered<W>) -> Self {
        Self { cut, offered, at_home: Default::default() }
    }

    /// Hears both lines, and tells each what the other has that touches an undone pair. The column has made these `early` changes.
    pub fn cross(
        &mut self,
        market: &Market<W>,
        sleepers: &Sleepers,
        early: &[PairChange<W>],
        limits: &Limits,
        inbox: &Inbox,
        outbox: &mut Outbox,
    ) -> [Clearance; 2] {
        let clearances = Side::BOTH.map(|side| {
            let (line, mut room, mut overflows) = (Line::hear(side, inbox, sleepers), limits.joints(side), false);
            let mut has_room = || {
                room.checked_sub(1)
                    .map(|rest| room = rest)
                    .or_else(|| {
                        overflows = true;
                        None
                    })
                    .is_some()
            };
            let mut sums = Sums::default();
            if side == Side::Left {
                line.moves(|it| _ = has_room().then(|| outbox.broadcast(Side::Right, MOVES, it)));
                let doubted = inbox.read(side, DOUBTFUL_BIDDERS).filter(|&left| !line.is_clear(left));
                doubted.for_each(|left| outbox.broadcast(Side::Right, DOUBTFUL_BIDDERS, left));
                inbox.read(side, HELD).for_each(|pair| outbox.broadcast(Side::Right, HELD, pair));
                sums = line.sums;
            } else {
                line.handovers(|it| _ = has_room().then(|| outbox.broadcast(Side::Left, HANDOVERS, it)));
                self.take_early(market, &line, early, &mut sums, inbox, outbox);
            }
            sums.overflows += u32::from(overflows);
            outbox.broadcast(side.other(), SUMS, sums);
            let is_home =
                |it: &Difference| market.layout.home_position(side, it.pair.ends()[side]) == market.here[side];
            let at_home = inbox.read(side, DIFFERENCES).filter(|it| !it.is(INERT) && is_home(it));
            at_home.for_each(|it| push(&mut self.at_home[side], it));
            line.into_clearance()
        });
        market.tell_homes(shortcuts(), &self.offered.shortcuts, outbox);
        clearances
    }

    /// Takes the early changes that the `column` can judge alone, and tells the row of the wins that it cannot.
    fn take_early(
        &mut self,
        market: &Market<W>,
        column: &Line,
        early: &[PairChange<W>],
        sums: &mut Sums,
        inbox: &Inbox,
        outbox: &mut Outbox,
    ) {
        if early.is_empty() {
            return;
        }
        let [free, doubtful] =
            [FREE_BIDDERS, DOUBTFUL_BIDDERS].map(|topic| IdSet::new(collect(|| inbox.read(Side::Right, topic))));
        let made = || inbox.read(Side::Right, DIFFERENCES).filter(|it| it.is(INERT) && !it.is(UNDONE));
        let unshown = IdSet::new(collect(|| made().map(|it| it.pair.left)));
        for &change in early {
            let pair = Pair { left: change.left, right: change.right, weight: { change.weight }.get() };
            let has_begun = change.has_begun == 1;
            if has_begun && !column.is_clear(pair.right) {
                continue;
            }
            if has_begun && doubtful.has(pair.left) {
                outbox.broadcast(Side::Left, DOUBTFUL_WINS, pair);
            } else if if has_begun { free.has(pair.left) } else { !unshown.has(pair.left) } {
                sums.add(pair, has_begun);
                sums.evicted += u32::from(!has_begun);
                if market.is_in_line(Side::Left, pair.left) {
                    push(&mut self.offered.shortcuts, change);
                }
            }
        }
    }

    /// Puts its loads back into the queue of changes or among the ready ones, as nothing of it is published.
    pub fn give_up(self, market: &mut Market<W>) {
        let changed = self.offered.loads.iter().filter(|&&(_, has_changed)| has_changed);
        for left in changed.map(|it| it.0.left).chain(self.offered.shortcuts.iter().map(|it| it.left)) {
            let Some(load) = market.sides[Side::Left].ids.find(left) else { continue };
            match market.mate(load).is_none() {
                true => market.set_ready(load),
                false => market.sides[Side::Left].queues.changed.set(load),
            }
        }
    }

    /// Shows what is not withheld at its homes, and notes it in the mates.
    pub fn publish(&self, market: &mut Market<W>, findings: &Findings, inbox: &Inbox, view: &mut dyn View) {
        let chains = &findings.chains;
        for side in Side::BOTH {
            inbox.read(side, shortcuts::<W>()).for_each(|change| change.show(side, view));
            let shown = self.at_home[side].iter().filter(|&&it| !chains.withholds(it));
            shown.for_each(|it| it.pair.change::<W>(!it.is(UNDONE)).show(side, view));
        }
        self.offered.shortcuts.iter().for_each(|&change| market.note_change(change));
        for &(own, _) in &self.offered.loads {
            // A load that has lost its last edge has no record, and then no pair in either matching.
            let Some(load) = market.sides[Side::Left].ids.find(own.left) else { continue };
            let mut stands = false;
            let is_withheld = chains.link(own.left).map_or([false; 2], |link| link.is_withheld);
            for half in [0, 1] {
                let pair = own.difference(half).pair;
                if pair.exists() && is_withheld[half] {
                    stands = true;
                } else if pair.exists() {
                    let carrier = || market.sides[Side::Right].ids.find(pair.right).expect("it has an edge here");
                    market.set_published(load, (half == 1).then(|| (carrier(), pair.weight)));
                }
            }
            market.set_standing(load, stands);
        }
        let is_shown =
            |&&(pair, has_begun): &&(Pair, bool)| !(has_begun && chains.withholds(Difference { pair, flags: 0 }));
        findings
            .known
            .iter()
            .filter(is_shown)
            .for_each(|&(pair, has_begun)| market.publish_directly(pair.change(has_begun), view));
    }

    /// Lets the withheld differences sleep or keeps them awake, and wakes what may be in their way or has been `freed`.
    pub fn settle(
        self,
        market: &mut Market<W>,
        sleepers: &mut Sleepers,
        findings: &Findings,
        mut freed: [Vec<u64>; 2],
        limits: &Limits,
    ) {
        let chains = &findings.chains;
        (sleepers.awake, sleepers.crowded, sleepers.sweep) = (Vec::new(), Vec::new(), self.offered.sweep);
        for side in Side::BOTH {
            let asleep = chains.links.iter().filter(|it| it.is_withheld[0] && !it.stays_awake);
            let ends =
                asleep.map(|it| it.load.difference(0).pair.ends()[side]).filter(|&id| market.is_in_line(side, id));
            ends.for_each(|id| sleepers.hold(side, hash_of(id), limits));
        }
        let mut judged = Vec::new();
        for &(own, _) in &self.offered.loads {
            let Some(link) = chains.link(own.left) else { continue };
            let Some(load) = market.sides[Side::Left].ids.find(own.left).filter(|&it| market.stands(it)) else {
                continue;
            };
            push(&mut judged, own.left);
            if link.stays_awake {
                sleepers.wake(market, load, PROBED[0] | PROBED[1], limits);
            } else if market.has_claim(load) {
                sleepers.wake(market, load, 0, limits);
            } else if link.is_put_off && market.mate(load).is_none() {
                market.sides[Side::Left].queues.changed.set(load);
            }
        }
        if market.sides[Side::Left].queues.standing.iter().any(|marks| marks.count() > 0) {
            for link in chains.links.iter().filter(|it| it.is_probed) {
                open_ends(link, market, |side, id| push(&mut freed[side], id));
            }
            for (pair, _) in findings.known.iter().filter(|&&(_, has_begun)| !has_begun) {
                Side::BOTH.into_iter().for_each(|side| push(&mut freed[side], pair.ends()[side]));
            }
            for (side, mut ids) in Side::BOTH.into_iter().zip(freed) {
                ids.sort_unstable();
                ids.dedup();
                for id in ids {
                    market.sides[side].ids.find(id).inspect(|&slot| sleepers.probe(market, side, slot, limits));
                }
            }
        }
        sleepers.sort();
        let judged = IdSet::new(judged);
        sleepers.awake.iter_mut().filter(|it| judged.has(it.left)).for_each(|it| it.flags |= SEEN);
    }
}

/// Visits the vertices of a link, in this cell's lines, at which more may stand than the pass has seen.
fn open_ends<W: Weight>(link: &Link, market: &Market<W>, mut visit: impl FnMut(Side, u64)) {
    let [undone, made] = [0, 1].map(|half| link.load.difference(half).pair);
    let is_waiting = made.exists() && link.is_withheld[1];
    if (!made.exists() || (is_waiting && !undone.exists())) && market.is_in_line(Side::Left, undone.left) {
        visit(Side::Left, undone.left);
    }
    if undone.exists() && !link.has_previous && market.is_in_line(Side::Right, undone.right) {
        visit(Side::Right, undone.right);
    }
    if is_waiting && market.is_in_line(Side::Right, made.right) {
        let carriers = &market.sides[Side::Right];
        if !link.has_next() || carriers.ids.find(made.right).is_some_and(|it| carriers.record(it).is(Flag::Fleet)) {
            visit(Side::Right, made.right);
        }
    }
}

impl Findings {
    /// Hears the second exchange of a pass, whose cut does not have these `grants` yet.
    pub fn hear(inbox: &Inbox, grants: &[Request]) -> Self {
        let all = Side::BOTH.into_iter().flat_map(|side| inbox.read(side, SUMS));
        let mut findings =
            Self { chains: Chains::default(), sums: all.fold(Sums::default(), Sums::plus), known: Vec::new() };
        if findings.is_void() {
            findings.sums.owed += findings.sums.claimed + findings.sums.evicted;
            findings.sums.owed_claims += findings.sums.claimed;
            findings.sums.change = Sum::default();
        } else {
            findings.chains = Chains::hear(inbox);
            let doubted = IdSet::new(collect(|| inbox.read(Side::Right, DOUBTFUL_BIDDERS)));
            for win in inbox.read(Side::Left, DOUBTFUL_WINS) {
                if findings.chains.extend(win) || !doubted.has(win.left) {
                    push(&mut findings.known, (win, true));
                }
            }
        }
        findings.grant(grants, inbox);
        findings.known.iter().for_each(|&(pair, has_begun)| findings.sums.add(pair, has_begun));
        findings
    }

    pub fn is_void(&self) -> bool {
        self.sums.overflows + self.sums.unready > 0
    }

    /// Gives readers the granted pairs that they lack, in the place of those that they hold at either end.
    fn grant(&mut self, grants: &[Request], inbox: &Inbox) {
        if grants.is_empty() {
            return;
        }
        let mut held = collect(|| inbox.read(Side::Right, HELD));
        let indexes = Side::BOTH.map(|side| Index::of(&held, |it| it.ends()[side]));
        let mut begun = Vec::new();
        for request in grants {
            let pair = Pair { left: request.pair.left, right: request.pair.right, weight: request.pair.weight };
            let places = Side::BOTH.map(|side| indexes[side].find(pair.ends()[side], |at| held[at].ends()[side]));
            if places[Side::Left].is_some_and(|at| { held[at].right } == { pair.right }) {
                continue;
            }
            // Only a later pass can tell whether readers leave a fleet a place.
            if request.is_fleet == 1 || self.is_void() {
                self.sums.owed += 1;
                continue;
            }
            for at in places.into_iter().flatten() {
                if held[at].exists() {
                    push(&mut self.known, (held[at], false));
                    held[at].weight = 0;
                }
            }
            push(&mut begun, (pair, true));
        }
        self.known.extend(begun);
    }
}
