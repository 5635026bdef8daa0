//! Judging claims, on the way that the sample takes anyway.
//!
//! A claim reaches every cell of its edge's row and column, so each line has its claims in the order of the log.
//!
//! 1. The edge's cell refuses those that are bound to fail. It sends the others to the collector, with their places in that order.
//! 2. The collector sees all claims on a load, and lets only the first pass.
//! 3. The first solver sees all that remain on a carrier, and grants as many as there is room for. It is also sent the pairs
//!    that may have to give way, so it ends those in the same announcement.
//!
//! A refusal goes into the view of the load's home, for this result only.

use std::io;

use roundhouse_model::Update;
use roundhouse_rounds::{Change, Key, Loader, Saver, View};

use crate::Table;
use crate::collector::collect;
use crate::layout::{Layout, Position, Side};
use crate::mail::{Inbox, Outbox, push};
use crate::messages::{CLAIMS, Claim, ClaimedPair, REFUSALS, Refusal, contested, short_spare};
#[cfg(feature = "planted-bugs")]
use crate::planted::{Bug, is_planted};
use crate::sample::Sampler;
use crate::store::{Flag, Method, Slot, Store};
use crate::weight::Weight;

/// Why a claim is refused, as [`Table::Refusals`] has it. All but the last are facts about the pair, so they go first.
#[derive(Clone, Copy)]
pub enum Reason {
    NoEdge,
    LeftTaken,
    RightFull,
    Contended,
}

impl Reason {
    pub fn to(self, ClaimedPair { left, right, .. }: ClaimedPair) -> Refusal {
        Refusal { left, right, reason: self as u8 }
    }
}

/// One cell's part in the claims of a job.
#[derive(Default)]
pub struct Claims {
    /// The loads that are claimed in this cell's row, and the carriers in its column, in order.
    named: [Vec<u64>; 2],
    /// The claims on this cell's edges.
    own: Vec<Claim>,
    /// The refusals that this home has heard. They are in its view from the end of their job to the start of the next.
    refusals: Vec<Refusal>,
    #[cfg(feature = "planted-bugs")]
    has_just_loaded: bool,
}

impl Claims {
    pub fn note(&mut self, layout: &Layout, here: [Position; 2], update: &Update) {
        #[cfg(feature = "planted-bugs")]
        if self.has_just_loaded && is_planted(Bug::ClaimLostOnReplay) {
            return;
        }
        let ids = [update.src, update.dst];
        let is_in_line = Side::BOTH.map(|side| layout.line(side, ids[side]) == here[side.other()]);
        if is_in_line == [true; 2] {
            let pair = ClaimedPair { left: ids[0], right: ids[1], weight: 0, owner: update.owner };
            push(
                &mut self.own,
                Claim { pair, ranks: self.named.each_ref().map(|it| it.len() as u16), spare: 0, room: 0 },
            );
        }
        Side::BOTH.into_iter().filter(|&side| is_in_line[side]).for_each(|side| push(&mut self.named[side], ids[side]));
    }

    /// The loads that are claimed in this cell's row, and the carriers in its column.
    pub fn named(&self) -> &[Vec<u64>; 2] {
        &self.named
    }

    /// Hands over the vertices that are claimed in this cell's lines, and the claims on its own edges.
    pub fn take(&mut self) -> ([Vec<u64>; 2], Vec<Claim>) {
        (std::mem::take(&mut self.named), std::mem::take(&mut self.own))
    }

    pub fn note_refusal(&mut self, refusal: Refusal) {
        push(&mut self.refusals, refusal);
    }

    pub fn own_count(&self) -> u64 {
        self.own.len() as u64
    }

    /// Whether this cell knows enough of both ends of its claims to judge them.
    pub fn is_ready<W: Weight, M: Method>(&self, store: &Store<W, M>) -> bool {
        let slots = self.own.iter().filter_map(|claim| store.find([claim.pair.left, claim.pair.right]));
        slots.flat_map(|slots| store.records(slots)).all(|record| record.is(Flag::Sure))
    }

    /// Moves the claimed vertices to the first solver's group, and returns each carrier with its number of claims.
    pub fn regroup<W: Weight>(&self, store: &mut Store<W>) -> Vec<(Slot, usize)> {
        let [_, mut slots] = Side::BOTH.map(|side| {
            let vertices = &mut store.sides[side];
            let slots = Vec::from_iter(self.named[side].iter().filter_map(|&id| vertices.ids.find(id)));
            for &slot in &slots {
                vertices.set_group(slot, 0);
                vertices.queues.invited.set(slot);
            }
            slots
        });
        slots.sort_unstable();
        slots.chunk_by(|a, b| a == b).map(|same| (same[0], same.len())).collect()
    }

    /// The claims on this cell's edges that may be granted.
    pub fn viable<W: Weight, M: Method>(&self, store: &Store<W, M>) -> Vec<Claim> {
        let mut viable = collect(|| self.own.iter().filter_map(|&claim| check(store, claim).ok()));
        // The collector would refuse all but a load's first. Without them, there are no more claims under way than edges.
        viable.sort_unstable_by_key(|claim| (claim.pair.left, claim.ranks[0]));
        viable.dedup_by_key(|claim| claim.pair.left);
        viable
    }

    /// Sends the collector the claims that may be granted, and the pairs of their loads and of the ordinary `carriers`.
    pub fn send<W: Weight>(
        &self,
        store: &Store<W>,
        carriers: &[(Slot, usize)],
        sampler: &Sampler,
        outbox: &mut Outbox,
    ) {
        let (collector, [loads, all_carriers]) = (sampler.partition.columns[0], &store.sides);
        self.viable(store).into_iter().for_each(|claim| outbox.send(Side::Left, collector, CLAIMS, claim));

        let claimed = self.named[Side::Left].iter().filter_map(|&id| loads.ids.find(id));
        let ordinary = carriers.iter().filter(|&&(carrier, _)| all_carriers.usage(carrier).is_ordinary());
        let holders =
            ordinary.filter_map(|&(carrier, _)| all_carriers.adjacency.links(carrier).find(|it| it.is_paired()));
        let mut holders = Vec::from_iter(claimed.chain(holders.map(|link| link.neighbour())));
        holders.sort_unstable();
        holders.dedup();
        for load in holders.into_iter().filter(|&load| !loads.record(load).is(Flag::Booked)) {
            if let Some(carrier) = store.mate(load) {
                outbox.send(Side::Left, collector, contested(), sampler.edge(store, [load, carrier], true));
            }
        }
    }

    /// Refuses the claims that [`Claims::send`] did not send, and forgets all. The sample is being used.
    pub fn refuse_rest<W: Weight, M: Method>(&mut self, store: &Store<W, M>, outbox: &mut Outbox) {
        self.named = Default::default();
        let mut own = std::mem::take(&mut self.own);
        own.sort_unstable_by_key(|claim| (claim.pair.left, claim.ranks[0]));
        let mut last_sent = None;
        for claim in own {
            match check(store, claim) {
                Err(reason) => refuse(&store.layout, reason.to(claim.pair), outbox),
                Ok(_) if last_sent == Some(claim.pair.left) => {
                    refuse(&store.layout, Reason::Contended.to(claim.pair), outbox)
                }
                Ok(_) => last_sent = Some(claim.pair.left),
            }
        }
    }

    /// Notes the refusals for this home.
    pub fn hear(&mut self, layout: &Layout, here: Position, inbox: &Inbox) {
        let is_own = |refusal: &Refusal| layout.home_position(Side::Left, refusal.left) == here;
        inbox.read(Side::Left, REFUSALS).filter(is_own).for_each(|refusal| push(&mut self.refusals, refusal));
    }

    /// Puts this job's refusals in the view.
    pub fn show_refusals(&mut self, view: &mut dyn View) {
        #[cfg(feature = "planted-bugs")]
        {
            self.has_just_loaded = false;
        }
        self.refusals.sort_unstable_by_key(|it| (it.left, it.right, it.reason));
        self.refusals.dedup_by_key(|it| (it.left, it.right));
        self.refusals
            .iter()
            .for_each(|it| view.record(Change { key: key(it), old: None, new: Some(it.reason.into()) }));
    }

    /// Takes the last job's out again.
    pub fn erase_refusals(&mut self, view: &mut dyn View) {
        for refusal in std::mem::take(&mut self.refusals) {
            view.record(Change { key: key(&refusal), old: Some(refusal.reason.into()), new: None });
        }
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        saver.list(&self.refusals)
    }

    pub fn load(loader: &mut Loader) -> io::Result<Self> {
        Ok(Self {
            refusals: loader.list()?,
            #[cfg(feature = "planted-bugs")]
            has_just_loaded: true,
            ..Self::default()
        })
    }
}

/// A claim with what the solver must know of it, unless it is bound to fail.
fn check<W: Weight, M: Method>(store: &Store<W, M>, mut claim: Claim) -> Result<Claim, Reason> {
    let slots = store.find([claim.pair.left, claim.pair.right]).ok_or(Reason::NoEdge)?;
    claim.pair.weight = store.link(slots).ok_or(Reason::NoEdge)?.weight();
    let usage = store.sides[Side::Right].usage(slots[Side::Right]);
    match store.records(slots).map(|record| record.is(Flag::Booked)) {
        [true, _] => Err(Reason::LeftTaken),
        [_, true] => Err(Reason::RightFull),
        _ => Ok(Claim { spare: short_spare(usage), room: usage.room().min(u16::MAX.into()) as u16, ..claim }),
    }
}

/// The collector's part: returns the first claim on each load, in order of loads, and refuses the others.
pub fn first_of_each_load(layout: &Layout, inbox: &Inbox, outbox: &mut Outbox) -> Vec<Claim> {
    let mut claims = collect(|| inbox.read(Side::Left, CLAIMS));
    claims.sort_unstable_by_key(|claim| (claim.pair.left, claim.ranks[0]));
    claims.dedup_by(|later, first| {
        let is_contended = later.pair.left == first.pair.left;
        if is_contended {
            refuse(layout, Reason::Contended.to(later.pair), outbox);
        }
        is_contended
    });
    claims
}

/// The solver's part: keeps, in order of loads, the claims that their carriers have room for, and refuses the others.
pub fn grant(claims: &mut Vec<Claim>, layout: &Layout, outbox: &mut Outbox) {
    claims.sort_unstable_by_key(|claim| (claim.pair.right, claim.ranks[1]));
    let (mut carrier, mut count) = (Default::default(), 0);
    claims.retain(|&Claim { pair, room, .. }| {
        let counted = Some(pair.right);
        #[cfg(feature = "planted-bugs")]
        let counted = (counted, is_planted(Bug::DoubleGrant).then(|| layout.line(Side::Left, pair.left)));
        (carrier, count) = (counted, if carrier == counted { count + 1 } else { 1 });
        if count > room {
            outbox.send(Side::Right, layout.line(Side::Left, pair.left), REFUSALS, Reason::RightFull.to(pair));
        }
        count <= room
    });
    claims.sort_unstable_by_key(|claim| claim.pair.left);
}

/// Broadcasts along the row the refusals that the solver has sent here.
pub fn spread(inbox: &Inbox, outbox: &mut Outbox) {
    inbox.read(Side::Right, REFUSALS).for_each(|refusal| outbox.broadcast(Side::Left, REFUSALS, refusal));
}

pub fn refuse(layout: &Layout, refusal: Refusal, outbox: &mut Outbox) {
    outbox.send(Side::Left, layout.home_position(Side::Left, refusal.left), REFUSALS, refusal);
}

fn key(refusal: &Refusal) -> Key {
    Key { table: Table::Refusals as u8, id: refusal.left, second: refusal.right }
}
