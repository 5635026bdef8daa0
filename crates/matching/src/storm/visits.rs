//! Taking the choosers that a cell has won to their hosts, with as many of their best edges as the hosts can hold.

use super::{Venue, Worth, hosting};
use crate::mail::{Inbox, Outbox};
use crate::records::{Expected, Hosts, Visited, Visitor};
use crate::store::{Slot, Store};
use crate::word::Word;

/// More edges than this from one guest give a host nothing but work.
const EDGES_MAX: usize = 12;
/// Edges compete for room by *grade*. Every guest's first edge comes before any second, and those before all the rest.
const GRADES_PER_RANK: usize = 32;
const GRADES: usize = 3 * GRADES_PER_RANK;
/// Within those, a grade is half an octave of worth, counted down from this.
const WORTH_MAX: f32 = 4.0;
const BITS_PER_GRADE: u32 = 1 << 22;

/// How many more edges of each grade one host is to get from this cell.
type Allowance = [u32; GRADES];

/// Sends the choosers that this cell has `won` to their hosts, and returns how many there was no room for.
pub fn visit(
    store: &Store,
    venue: &Venue,
    won: &[Slot],
    spare_bytes: usize,
    inbox: &Inbox,
    outbox: &mut Outbox,
) -> u64 {
    let line = venue.chooser.other();
    let expected = inbox.records(line).map(|Expected { guests }| guests as usize).sum();
    let hosts = hosting::hosts_for(expected, venue.line_bytes).clamp(1, venue.hosts_max);
    outbox.broadcast(line, Hosts { count: hosts as u8 });
    let mut picker = Picker {
        store,
        venue,
        worth: Worth::new(store, venue.chooser),
        sums: vec![0.0; hosts],
        best: Vec::with_capacity(EDGES_MAX + 1),
    };

    let mut allowances = vec![[0; GRADES]; hosts];
    for &slot in won {
        let host = picker.pick(slot);
        picker.graded().for_each(|(grade, _)| allowances[host][grade] += 1);
    }
    // Beside the messages there is a copy of one of them, and a note on each chooser.
    let channel_bytes = spare_bytes.saturating_sub(won.len() * size_of::<(Slot, [u8; 2])>()) / (hosts + 1);
    for (host, allowance) in allowances.iter_mut().enumerate() {
        let bytes = ration(allowance, venue.line_bytes / venue.hosts_max, channel_bytes);
        outbox.reserve(line, venue.position(host), bytes);
    }

    let mut sent = Vec::with_capacity(won.len());
    for &slot in won {
        let (host, mut edges) = (picker.pick(slot), 0);
        for (grade, other) in picker.graded() {
            let Some(left) = allowances[host][grade].checked_sub(1) else { break };
            (allowances[host][grade], edges) = (left, edges + 1);
            outbox.send(line, venue.position(host), Visited { vertex: store.sides[line].table.id(other) });
        }
        sent.extend((edges > 0).then_some((slot, [venue.position(host), edges])));
    }
    for &(slot, [to, edges]) in &sent {
        outbox.send(line, to, Visitor { vertex: store.sides[venue.chooser].table.id(slot), edges });
    }
    (won.len() - sent.len()) as u64
}

/// Cuts the edges that are `wanted` down to what a host takes from a cell with this share of a line, and to what fits
/// in `channel_bytes`. Returns the bytes that they need there.
fn ration(wanted: &mut Allowance, share_bytes: usize, channel_bytes: usize) -> usize {
    let (mut guests, mut host_bytes, mut sent_bytes) =
        (hosting::guests_max(share_bytes), hosting::room(share_bytes), 0);
    for (grade, count) in wanted.iter_mut().enumerate() {
        let brings = usize::from(grade < GRADES_PER_RANK);
        let (to_host, to_send) = (hosting::cost(brings, 1), brings * Visitor::BYTES + Visited::BYTES);
        let fitting = (host_bytes / to_host).min((channel_bytes - sent_bytes) / to_send);
        let taken = (*count as usize).min(fitting).min(if brings > 0 { guests } else { usize::MAX });
        guests -= taken * brings;
        host_bytes -= taken * to_host;
        sent_bytes += taken * to_send;
        *count = taken as u32;
    }
    sent_bytes
}

/// Finds one chooser's host, and its best edges there.
struct Picker<'a> {
    store: &'a Store,
    venue: &'a Venue,
    worth: Worth<'a>,
    /// What its edges to each host are worth.
    sums: Vec<f32>,
    /// The worth and the far end of each, best first.
    best: Vec<(f32, Slot)>,
}

impl Picker<'_> {
    /// Returns the host.
    fn pick(&mut self, slot: Slot) -> usize {
        let (store, venue, hosts) = (self.store, self.venue, self.sums.len());
        let far = &store.sides[venue.chooser.other()].table;
        let host_of = |other| if hosts > 1 { venue.host_of(far.id(other), hosts) } else { 0 };
        // Choosers with the same neighbours must not all bring the same few.
        let lucky = |(worth, other): (f32, Slot)| {
            (worth * (0.5 + venue.luck((u64::from(slot) << Slot::BITS) | u64::from(other))), other)
        };
        let chances = || self.worth.chances(slot).map(lucky);
        self.sums.fill(0.0);
        if hosts > 1 {
            chances().for_each(|(worth, other)| self.sums[host_of(other)] += worth);
        }
        let host = (0..hosts).max_by(|&a, &b| self.sums[a].total_cmp(&self.sums[b])).unwrap_or(0);
        self.best.clear();
        for (worth, other) in chances().filter(|&(_, other)| host_of(other) == host) {
            let rank = self.best.partition_point(|&(better, _)| better >= worth);
            self.best.insert(rank, (worth, other));
            self.best.truncate(EDGES_MAX);
        }
        host
    }

    /// The grades and far ends of the edges that were picked. The grades never fall.
    fn graded(&self) -> impl Iterator<Item = (usize, Slot)> {
        self.best.iter().enumerate().map(|(rank, &(worth, other))| {
            let by_worth = (WORTH_MAX.to_bits().saturating_sub(worth.to_bits()) / BITS_PER_GRADE) as usize;
            let within = (by_worth + rank.saturating_sub(2)).min(GRADES_PER_RANK - 1);
            (rank.min(2) * GRADES_PER_RANK + within, other)
        })
    }
}
