//! Judging the old jobs' claims again, by the rule of 0.1.0.
//!
//! The log says only what was asked for. But who got it followed from the edges, the capacities and the earlier claims, and
//! never from the matching. A job's claims were judged after its other updates, in three steps:
//!
//! 1. A claim fails if it has no edge, if its left vertex has any claim, or if its right vertex is full.
//! 2. Of the others, only the first for each left vertex goes on.
//! 3. Of those, each right vertex grants the first ones, as far as it has room.
//!
//! A cell holds the claims on its own edges, and hears of all that are asked for in its row and its column. So each step
//! takes one exchange, in which a cell tells all its peers the same.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::{io, vec};

use bytes::Bytes;
use roundhouse_model::{Op, Update};
use roundhouse_store::{Runs, RunsBuilder};

use crate::OVERBOOKED_CAPACITY;
use crate::edge_map::EdgeMap;

/// Some vertices of each side, each with a count or a rank.
type Message = [Vec<(u64, u32)>; 2];
const LEFT: usize = 0;
const RIGHT: usize = 1;

/// One cell's part in judging the claims of all old jobs.
pub struct Judge {
    updates: Runs,
    jobs: Vec<Range<usize>>,
    applied_count: usize,
    /// For each claim that is still to come, whether this cell had its edge.
    has_edge: vec::IntoIter<bool>,
    /// The jobs still to come in which any cell has claims.
    due_jobs: BTreeSet<usize>,
    owners: EdgeMap<u64>,
    fleets: BTreeMap<u64, Fleet>,
    candidates: Vec<Candidate>,
    awaited: Awaited,
    outcome: RunsBuilder,
}

/// A right vertex whose capacity is not 1, or that may have more than one claim.
struct Fleet {
    capacity: u32,
    may_have_claims: bool,
}

/// A claim on one of this cell's edges that has not failed so far.
struct Candidate {
    claim: Update,
    /// How many earlier claims of the job name its left vertex, and its right one.
    ranks: [u32; 2],
    /// How many more claims its right vertex takes.
    room: u32,
}

/// What the next inbox says.
enum Awaited {
    Nothing,
    DueJobs,
    HeldCounts,
    LeftRanks,
    RightRanks,
}

impl Judge {
    pub(crate) fn new(updates: Runs, jobs: Vec<Range<usize>>, has_edge: Vec<bool>, outcome: RunsBuilder) -> Self {
        let (due_jobs, owners, fleets, candidates) = Default::default();
        let (has_edge, awaited) = (has_edge.into_iter(), Awaited::Nothing);
        Self { updates, jobs, applied_count: 0, has_edge, due_jobs, owners, fleets, candidates, awaited, outcome }
    }

    /// Takes the last messages of the cell's row and column, its own included, and returns its next one for all of them.
    ///
    /// The first inbox is empty. All cells return `None` in the same round.
    pub fn step(&mut self, inbox: &[Bytes]) -> io::Result<Option<Bytes>> {
        let mut heard = Message::default();
        for bytes in inbox {
            let message: Message = postcard::from_bytes(bytes).map_err(io::Error::other)?;
            heard.iter_mut().zip(message).for_each(|(all, more)| all.extend(more));
        }
        heard.iter_mut().for_each(|all| all.sort_unstable());
        let below = |side: usize, vertex, end| {
            let place = |number| heard[side].partition_point(|&it| it < (vertex, number));
            &heard[side][place(0)..place(end)]
        };
        let next = match self.awaited {
            Awaited::Nothing => Some((Awaited::DueJobs, [self.jobs_with_claims()?, Vec::new()])),
            Awaited::DueJobs => {
                // A claim's column crosses every row, so all cells now know the same.
                self.due_jobs = heard[LEFT].iter().map(|&(job, _)| job as usize).collect();
                self.begin_job()?
            }
            Awaited::HeldCounts => {
                let held = |side, vertex| below(side, vertex, u32::MAX).iter().map(|&(_, count)| count).sum::<u32>();
                self.candidates.retain_mut(|Candidate { claim, room, .. }| {
                    let capacity = self.fleets.get(&claim.dst).map_or(1, |fleet| fleet.capacity);
                    *room = capacity.saturating_sub(held(RIGHT, claim.dst));
                    *room > 0 && held(LEFT, claim.src) == 0
                });
                Some((Awaited::LeftRanks, self.ranks()))
            }
            Awaited::LeftRanks => {
                self.candidates.retain(|it| below(LEFT, it.claim.src, it.ranks[LEFT]).is_empty());
                Some((Awaited::RightRanks, self.ranks()))
            }
            Awaited::RightRanks => {
                self.candidates.retain(|it| below(RIGHT, it.claim.dst, it.ranks[RIGHT]).len() < it.room as usize);
                self.candidates.drain(..).for_each(|it| self.owners.insert(&it.claim, it.claim.owner));
                self.begin_job()?
            }
        };
        let Some((awaited, message)) = next else { return Ok(None) };
        self.awaited = awaited;
        Ok(Some(postcard::to_stdvec(&message).map_err(io::Error::other)?.into()))
    }

    /// All the updates that a fresh cell needs, once [`Judge::step`] has returned `None`.
    pub fn finish(mut self) -> io::Result<Runs> {
        self.apply_through(self.jobs.len() - 1)?;
        for (&right, &Fleet { capacity, .. }) in &self.fleets {
            self.outcome.push(Update::capacity(right, if capacity == 1 { OVERBOOKED_CAPACITY } else { capacity }))?;
        }
        for (left, right, owner) in self.owners.iter() {
            self.outcome.push(Update::claimed_pair(left, right, owner))?;
        }
        self.outcome.finish()
    }

    fn jobs_with_claims(&self) -> io::Result<Vec<(u64, u32)>> {
        let mut found = Vec::new();
        for (number, job) in (0..).zip(&self.jobs) {
            let mut count = 0;
            self.updates.for_each(job.clone(), |update| {
                count += u32::from(update.op == Op::Claim);
                Ok(())
            })?;
            found.extend((count > 0).then_some((number, count)));
        }
        Ok(found)
    }

    /// Goes on to the next job with claims, and says how many claims this cell holds on the vertices that those name.
    fn begin_job(&mut self) -> io::Result<Option<(Awaited, Message)>> {
        let Some(job) = self.due_jobs.pop_first() else { return Ok(None) };
        let mut named: [BTreeMap<u64, u32>; 2] = Default::default();
        for (claim, has_edge) in self.apply_through(job)?.into_iter().zip(&mut self.has_edge) {
            let ranks = [(LEFT, claim.src), (RIGHT, claim.dst)].map(|(side, vertex)| {
                let count = named[side].entry(vertex).or_default();
                std::mem::replace(count, *count + 1)
            });
            self.candidates.extend(has_edge.then_some(Candidate { claim, ranks, room: 0 }));
        }
        let counts =
            [(LEFT, EdgeMap::src_degree as fn(&_, _) -> _), (RIGHT, EdgeMap::dst_degree)].map(|(side, held)| {
                named[side].keys().map(|&vertex| (vertex, held(&self.owners, vertex))).filter(|it| it.1 > 0).collect()
            });
        Ok(Some((Awaited::HeldCounts, counts)))
    }

    /// Ends claims and sets capacities as the jobs through `last` did. Returns the claims that were asked for.
    fn apply_through(&mut self, last: usize) -> io::Result<Vec<Update>> {
        let mut claims = Vec::new();
        for number in std::mem::replace(&mut self.applied_count, last + 1)..=last {
            self.updates.for_each(self.jobs[number].clone(), |update| {
                match update.op {
                    Op::Claim => claims.push(update),
                    Op::ClaimedPair => self.owners.insert(&update, update.owner),
                    Op::Release if self.owners.get(&update) == Some(update.owner) => self.owners.remove(&update),
                    Op::Capacity => {
                        let capacity = if update.weight == OVERBOOKED_CAPACITY { 1 } else { update.weight };
                        let old = self.fleets.remove(&update.src);
                        let may_have_claims = number == 0 || old.is_some_and(|fleet| fleet.may_have_claims);
                        if capacity != 1 || may_have_claims {
                            self.fleets.insert(update.src, Fleet { capacity, may_have_claims });
                        }
                    }
                    _ => self.owners.remove_deleted(&update),
                }
                Ok(())
            })?;
        }
        for claim in &claims {
            self.fleets.entry(claim.dst).and_modify(|fleet| fleet.may_have_claims = true);
        }
        Ok(claims)
    }

    fn ranks(&self) -> Message {
        let rank = |it: &Candidate, side: usize| ([it.claim.src, it.claim.dst][side], it.ranks[side]);
        [LEFT, RIGHT].map(|side| self.candidates.iter().map(|it| rank(it, side)).collect())
    }
}
