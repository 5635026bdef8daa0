//! Announcing that pairs have ended or begun, and learning of it.
//!
//! A pair changes only by an announcement to its load's row and its carrier's column. Every copy of the two records, the
//! flag on the edge, and the views that readers see all follow from that, so they cannot disagree.

use roundhouse_rounds::{Change, Key, View};

use crate::Table;
use crate::layout::{Layout, Side};
use crate::mail::{Inbox, Outbox};
use crate::messages::{ClaimedPair, Pair, claimed_pairs, pairs};
use crate::store::{Flag, Slot, Store, Usage};
use crate::summary::digest_term;
use crate::weight::Weight;
use crate::word::Word;

/// A pair, claimed or not, that has ended or begun.
#[derive(Clone, Copy)]
pub struct News {
    pub ids: [u64; 2],
    pub weight: u32,
    pub cost: u8,
    pub owner: Option<u64>,
    pub has_begun: bool,
}

/// The kinds of news, as whether they begin a pair and whether it is claimed. Ends come first, to make room.
const KINDS: [(bool, bool); 4] = [(false, false), (false, true), (true, false), (true, true)];

impl News {
    /// Sends it to one cell of a line, or to all.
    fn post<W: Weight>(self, side: Side, to: Option<u8>, outbox: &mut Outbox) {
        let Self { ids: [left, right], weight, cost, has_begun, .. } = self;
        match self.owner {
            None => outbox.post(side, to, pairs(has_begun), Pair { left, right, weight: W::new(weight), cost }),
            Some(owner) => outbox.post(side, to, claimed_pairs(has_begun), ClaimedPair { left, right, weight, owner }),
        }
    }

    fn bytes<W: Weight>(self) -> usize {
        if self.owner.is_some() { ClaimedPair::BYTES } else { Pair::<W>::BYTES }
    }

    /// All the news from one line, ends first.
    fn read<W: Weight>(side: Side, inbox: &Inbox) -> impl Iterator<Item = Self> {
        [false, true].into_iter().flat_map(move |has_begun| {
            let plain =
                inbox.read(side, pairs::<W>(has_begun)).map(|it| ([it.left, it.right], it.weight.get(), it.cost, None));
            let claimed = inbox.read(side, claimed_pairs(has_begun));
            let claimed = claimed.map(|it| ([it.left, it.right], it.weight, 0, Some(it.owner)));
            plain.chain(claimed).map(move |(ids, weight, cost, owner)| Self { ids, weight, cost, owner, has_begun })
        })
    }
}

/// Announces what updates did to this cell's pairs, in up to `most_bytes`. Returns how many those are.
pub fn announce<W: Weight>(store: &mut Store<W>, most_bytes: usize, outbox: &mut Outbox) -> usize {
    let (mut count, mut bytes) = (0, 0);
    for load in store.sides[Side::Left].queues.changed.iter() {
        let more_bytes = changes(store, load).map(News::bytes::<W>).sum::<usize>();
        if bytes + more_bytes > most_bytes {
            break;
        }
        (count, bytes) = (count + 1, bytes + more_bytes);
    }
    for kind in KINDS {
        let loads = store.sides[Side::Left].queues.changed.iter().take(count);
        for news in loads.flat_map(|load| changes(store, load)).filter(|it| (it.has_begun, it.owner.is_some()) == kind)
        {
            Side::BOTH.into_iter().for_each(|side| news.post::<W>(side, None, outbox));
        }
    }
    let mut from = 0;
    for _ in 0..count {
        let queues = &mut store.sides[Side::Left].queues;
        from = queues.changed.first_from(from).expect("it was counted");
        [&mut queues.changed, &mut queues.released].into_iter().for_each(|queue| queue.clear(from));
        store.set_paired([from, store.mate(from).expect("its pair is here")], false);
        // An imported claim that ended before it was announced is in no news.
        let record = store.sides[Side::Left].record(from);
        if record.is(Flag::Booked) && !record.is(Flag::Full) {
            store.unbook(from);
        }
    }
    bytes
}

/// The end of a load's pair as it was announced, if it was, and its beginning as it is now, if its edge is there.
fn changes<W: Weight>(store: &Store<W>, load: Slot) -> impl Iterator<Item = News> {
    let (loads, slots) = (&store.sides[Side::Left], [load, store.mate(load).expect("its pair is here")]);
    let (record, owner, ids) = (loads.record(load), store.owner(load), store.ids(slots));
    let old =
        record.is(Flag::Full).then_some(News { ids, weight: record.weight.get(), cost: 0, owner, has_begun: false });
    let owner = owner.filter(|_| !loads.queues.released.has(load));
    let new = loads.adjacency.link(load, slots[1]).map(|it| News {
        ids,
        weight: it.weight(),
        cost: record.pair_cost,
        owner,
        has_begun: true,
    });
    old.into_iter().chain(new)
}

/// Learns the news of both lines, which `is_solved` if it comes from solvers.
pub fn hear<W: Weight>(store: &mut Store<W>, inbox: &Inbox, is_solved: bool, view: &mut dyn View) {
    for side in Side::BOTH {
        store.for_each(
            side,
            News::read::<W>(side, inbox),
            |news| news.ids[side],
            |store, slot, news| {
                if store.layout.home_position(side, news.ids[side]) == store.here[side] {
                    check(store, side, slot, news, is_solved);
                    show(side, news, view);
                }
                if let Some(slot) = slot {
                    learn(store, side, slot, news);
                }
                if side == Side::Left && store.layout.line(Side::Right, news.ids[1]) == store.here[side] {
                    hold(store, news);
                }
            },
        );
    }
}

/// Stops the job rather than let news make the matching invalid, whatever bug has sent it. A home has the truth about its vertex.
///
/// A fleet may have too many pairs for a while, so those are counted when the job ends.
fn check<W: Weight>(store: &Store<W>, side: Side, slot: Option<Slot>, news: News, is_solved: bool) {
    #[cfg(feature = "planted-bugs")]
    if crate::planted::is_planted(crate::planted::Bug::DoubleGrant) {
        return;
    }
    let (vertices, [left, right]) = (&store.sides[side], news.ids);
    let slot = slot.expect("a home knows the vertex of every pair");
    let (usage, is_claimed) = (vertices.usage(slot), news.owner.is_some());
    let is_valid = match (news.has_begun, vertices.record(slot).is(Flag::Fleet)) {
        (false, _) if is_claimed => usage.claims > 0,
        (false, _) => usage.pairs > usage.claims,
        (true, false) => usage.pairs == 0,
        // Claims that a lower capacity has left are announced again with each new weight.
        (true, true) => !(is_solved && is_claimed) || usage.room() > 0,
    };
    let verb = if news.has_begun { "begin" } else { "end" };
    assert!(is_valid, "the matching would be invalid: the pair of {left} and {right} cannot {verb}");
}

/// Writes news into the view of one end's home.
fn show(side: Side, News { ids, weight, owner, has_begun, .. }: News, view: &mut dyn View) {
    let entries = match side {
        Side::Left => [(Table::PairsByLeft, Some(weight.into())), (Table::Claims, owner)],
        Side::Right => [(Table::PairsByRight, Some(0)), (Table::Claims, None)],
    };
    for (table, value) in entries.into_iter().filter(|(_, value)| value.is_some()) {
        let (old, new) = if has_begun { (None, value) } else { (value, None) };
        view.record(Change { key: Key { table: table as u8, id: ids[side], second: ids[side.other()] }, old, new });
    }
}

/// Changes this cell's copy of one end.
#[inline]
fn learn<W: Weight>(store: &mut Store<W>, side: Side, slot: Slot, news: News) {
    let is_claimed = news.owner.is_some();
    if side == Side::Left {
        if is_claimed && !news.has_begun {
            store.unbook(slot);
        }
        store.sides[side].edit(slot, |record| {
            record.set(Flag::Full, news.has_begun);
            record.set(Flag::Booked, news.has_begun && is_claimed);
            record.weight = W::new(news.weight);
        });
    } else if store.sides[side].record(slot).is(Flag::Sure) {
        let (old, sign) = (store.sides[side].usage(slot), if news.has_begun { 1 } else { -1 });
        let weight =
            old.weight.wrapping_add_signed(if is_claimed { 0 } else { i64::from(sign) * i64::from(news.weight) });
        let claims = old.claims.wrapping_add_signed(sign * i32::from(is_claimed));
        store.sides[side].set_usage(slot, Usage { pairs: old.pairs.wrapping_add_signed(sign), claims, weight, ..old });
    }
    let vertices = &mut store.sides[side];
    vertices.set_pair_cost(slot, news.cost);
    if news.has_begun && vertices.usage(slot).spare() == 0 {
        vertices.queues.dirty.clear(slot);
        vertices.queues.roots.clear(slot);
    } else {
        vertices.queues.dirty.set(slot);
        vertices.queues.roots.set(slot);
    }
    if is_claimed && side == Side::Right {
        vertices.queues.stale.set(slot);
    }
}

/// Changes the pair itself, whose edge is in this cell or was.
fn hold<W: Weight>(store: &mut Store<W>, News { ids, weight, owner, has_begun, .. }: News) {
    store.sums.pairs.note(weight, digest_term(ids[0], ids[1]), has_begun);
    if owner.is_some() {
        store.sums.claims.note(weight, 0, has_begun);
    }
    let slots = store.find(ids);
    let is_edge = || slots.and_then(|slots| store.link(slots)).is_some_and(|link| link.weight() == weight);
    assert!(!has_begun || is_edge(), "the matching would be invalid: {ids:?} is no edge of weight {weight}");
    if let Some(slots) = slots {
        store.set_paired(slots, has_begun);
        if let Some(owner) = owner.filter(|_| has_begun) {
            store.set_owner(slots[Side::Left], owner);
        }
    }
}

/// Sends a solver's news across to the cells where its row and its column meet the lines of the pairs' ends.
pub fn send_across<W: Weight, I: Iterator<Item = News>>(layout: &Layout, all: impl Fn() -> I, outbox: &mut Outbox) {
    let lines = |news: News| Side::BOTH.map(|side| (side.other(), layout.line(side, news.ids[side])));
    // There is no room for a message to grow by copying itself.
    outbox.reserve(all().flat_map(|news| lines(news).map(|(side, line)| (side, line, news.bytes::<W>()))));
    for side in Side::BOTH {
        all().for_each(|news| news.post::<W>(side.other(), Some(lines(news)[side].1), outbox));
    }
}

/// Broadcasts, along each line, the news that solvers have sent here.
pub fn spread<W: Weight>(inbox: &Inbox, outbox: &mut Outbox) {
    for side in Side::BOTH {
        News::read::<W>(side.other(), inbox).for_each(|news| news.post::<W>(side, None, outbox));
    }
}
