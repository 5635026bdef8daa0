//! A host: it matches the guests that visit it, and grants each pair to the cell that has its edge.
//!
//! It can hold several times a solver's vertices, since it keeps no ids. Those stay in the messages.

use super::Venue;
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::records::{Granted, Hosts, Visited, Visitor};
use crate::solver::{Mates, NONE, Part, Subgraph, augment};
use crate::store::Digested;
use crate::word::Word;

/// How many lines of its working memory the guests may fill.
const LINES: usize = 7;
/// What it needs for a chooser, for an edge, and for an entry in the table of chosen vertices.
const CHOOSER_BYTES: usize = 21;
const EDGE_BYTES: usize = 4;
const ENTRY_BYTES: usize = 8;
/// A guest needs an entry, and a quarter more to keep the table from filling.
const GUEST_BYTES: usize = CHOOSER_BYTES + ENTRY_BYTES * 5 / 4;
/// A line has another host for a guest in so many of its bytes. With more, a guest could bring under three edges.
const LINE_BYTES_PER_WELCOME: usize = 11;
/// With a guest in fewer than this, the grants would not fit.
const LINE_BYTES_PER_GUEST: usize = 9;
/// Everybody waits for it, so it stops after about this many looks at an edge. The first few phases find nearly all.
const LOOKS_MAX: usize = 5 << 19;
const PHASES_MIN: usize = 4;

/// How many hosts a line should have for so many `guests`.
pub fn hosts_for(guests: usize, line_bytes: usize) -> usize {
    guests.div_ceil(line_bytes / LINE_BYTES_PER_WELCOME)
}

/// The most guests that a cell with this share of a line may send to one host.
pub fn guests_max(share_bytes: usize) -> usize {
    share_bytes / LINE_BYTES_PER_GUEST
}

/// The most that they may [`cost`].
pub fn room(share_bytes: usize) -> usize {
    LINES * share_bytes
}

/// What so many guests and edges take of a host's memory, with the messages that bring them.
pub fn cost(guests: usize, edges: usize) -> usize {
    guests * (Visitor::BYTES + GUEST_BYTES) + edges * (Visited::BYTES + EDGE_BYTES)
}

/// What one host has done.
#[derive(Default)]
pub struct Hosted {
    pub gain: Digested,
    /// The most grants that one cell can have got from all the hosts, unless another host says more.
    pub grants_max: usize,
}

/// Matches the guests in `inbox`, if there are any.
pub fn host(venue: &Venue, spare_bytes: usize, inbox: &Inbox, outbox: &mut Outbox) -> Hosted {
    let line = venue.chooser.other();
    let picks = picks(&subgraph(venue, line, spare_bytes, inbox));
    let (mut hosted, mut granted) = (Hosted::default(), vec![0; venue.hosts_max]);
    let (mut visited, mut picks) = (inbox.records::<Visited>(line), picks.into_iter());
    for (owner, Visitor { vertex: chooser, edges }) in inbox.with_senders(line) {
        let (pick, mut mate) = (picks.next().unwrap_or(edges), None);
        for (rank, Visited { vertex }) in (0..edges).zip(&mut visited) {
            mate = mate.or((rank == pick).then_some(vertex));
        }
        let Some(chosen) = mate else { continue };
        let [left, right] = venue.chooser.arrange(chooser, chosen);
        outbox.send(line, owner, Granted { left, right });
        hosted.gain.note([left, right], true);
        granted[usize::from(owner)] += 1;
    }
    // An owner gets no more from all hosts together than the one that gave it most makes it out to be.
    let hosts = inbox.records(line).map(|Hosts { count }| usize::from(count)).max().unwrap_or(1);
    hosted.grants_max = hosts * granted.into_iter().max().unwrap_or(0);
    hosted
}

/// For each chooser, the rank among its edges of the one that it gets, or a higher number.
fn picks(graph: &Subgraph) -> Vec<u8> {
    let mates = augment(graph, Mates::of(graph), (LOOKS_MAX / graph.edge_count().max(1)).max(PHASES_MIN)).mates;
    let rank = |(chooser, &mate)| graph.neighbours(chooser).iter().position(|&end| end == mate);
    (0..).zip(&mates).map(|found| rank(found).map_or(u8::MAX, |rank| rank as u8)).collect()
}

/// The first guests, as many as there is room for, each with all its edges in their order.
fn subgraph(venue: &Venue, line: Side, spare_bytes: usize, inbox: &Inbox) -> Subgraph {
    let bytes = |guests: usize, edges: u32| guests * GUEST_BYTES + edges as usize * EDGE_BYTES;
    let mut starts = Vec::with_capacity(1 + inbox.count::<Visitor>(line).min(spare_bytes / GUEST_BYTES));
    let mut count = 0;
    starts.push(count);
    for Visitor { edges, .. } in inbox.records(line) {
        if bytes(starts.len(), count + u32::from(edges)) > spare_bytes {
            break;
        }
        count += u32::from(edges);
        starts.push(count);
    }
    let guests = starts.len() - 1;
    let mut ends = Vec::with_capacity(count as usize);
    ends.extend(inbox.records(line).take(count as usize).map(|Visited { vertex }| venue.print(vertex)));
    let entries = (spare_bytes - guests * CHOOSER_BYTES - ends.len() * EDGE_BYTES) / ENTRY_BYTES;
    let mut table = Prints::new(entries.min(2 * ends.len()));
    // Every first edge finds room. Another that does not becomes a copy of the first.
    for &start in &starts[..guests] {
        ends[start as usize] = table.number(ends[start as usize]).expect("a guest has paid for an entry");
    }
    for span in starts.windows(2) {
        let (first, rest) = ends[span[0] as usize..span[1] as usize].split_first_mut().expect("a guest has an edge");
        rest.iter_mut().for_each(|end| *end = table.number(*end).unwrap_or(*first));
    }
    table.entries.fill(NONE);
    let plenty = starts.windows(2).map(|span| (span[1] - span[0]) as u8).collect();
    let choosers = Part { ids: Vec::new(), mates: vec![NONE; guests], plenty };
    Subgraph { choosers, chosen: Part { ids: Vec::new(), mates: table.entries, plenty: Vec::new() }, starts, ends }
}

/// Numbers the chosen vertices by their places in a hash table of their prints.
struct Prints {
    entries: Vec<u32>,
    /// How many more it takes before looking one up gets slow.
    room: usize,
}

impl Prints {
    fn new(entries: usize) -> Self {
        Self { entries: vec![NONE; entries + 1], room: entries - entries / 8 }
    }

    #[inline]
    fn number(&mut self, print: u32) -> Option<u32> {
        let print = print.min(NONE - 1);
        let mut at = ((u64::from(print) * self.entries.len() as u64) >> u32::BITS) as usize;
        while self.entries[at] != print {
            if self.entries[at] == NONE {
                self.room = self.room.checked_sub(1)?;
                self.entries[at] = print;
            } else {
                at = if at + 1 < self.entries.len() { at + 1 } else { 0 };
            }
        }
        Some(at as u32)
    }
}
