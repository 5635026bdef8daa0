//! A measure's cell, with the names of its row and its column around it.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::Arc;

use bytes::Bytes;
use roundhouse_model::{CellId, FormatVersion, NamePiece, NameReader, Naming, Op, Purpose, Round, Update};
use serde::{Deserialize, Serialize};

use super::claims::{End, HeldClaims};
use super::digests::{Errors, HOMES_ARE_SILENT, PairChanges, WatchedView};
use super::meanings::Meanings;
use super::opening::{self, Figures, Heard, Opening, Sweep};
use super::table::{self, NameTables, SHARDS, Table};
use super::{Named, SIDES, most_bytes, side_of, view};
use crate::{
    Cell, EdgeChange, Format, Incremental, Loader, Measure, Moment, Neighbour, Outcome, Proof, Saver, Scratch, Side,
    Step, Tally, View,
};

const FORMAT: Format = *b"textids1";
/// Updates are handed on so many at a time.
const UPDATES_PER_PIECE: usize = 1024;
/// What the layer takes without any names.
pub(super) const FIXED_BYTES: u64 = 2 * table::FIXED_BYTES + (UPDATES_PER_PIECE * size_of::<Update>()) as u64;

pub(super) struct NamedCell {
    measure: Named,
    here: CellId,
    peers: Vec<CellId>,
    inner: Box<dyn Cell>,
    tables: NameTables,
    carried: Carried,
    intake: Intake,
    job: Option<Job>,
}

/// What it has from one job to the next, beside its tables.
#[derive(Default, Serialize, Deserialize)]
struct Carried {
    sweeps: [Sweep; 2],
    /// Of the whole graph.
    edge_count: u64,
    deadline_ms: Option<u64>,
    /// This cell's part of what must be added to the digest of the pairs.
    pairs_error: u64,
}

/// What the coming job's updates have said so far.
#[derive(Default)]
struct Intake {
    reader: NameReader,
    meanings: [Meanings; 2],
    /// The last name of each side that was mentioned, if it was unknown.
    unknown: [Option<Box<[u8]>>; 2],
    heard: [Heard; 2],
    has_imports: bool,
    claims: HeldClaims,
}

#[derive(Default)]
struct Job {
    /// The shards that it sweeps, and which of their names are used.
    swept: [(Vec<usize>, Vec<u8>); 2],
    /// What the opening has said of all tables together.
    all: Figures,
    pair_changes: PairChanges,
    /// The measure's own, if it came before the openings.
    untold: Option<Outcome>,
    /// The measure's own, and the round in which it came.
    outcome: Option<(Outcome, Round)>,
}

impl Intake {
    #[inline]
    fn hear(&mut self, tables: &mut [Table; 2], update: &Update) {
        let Some(Naming { is_right, purpose, id, text }) = self.reader.take(update) else { return };
        let side = usize::from(is_right);
        let (table, meanings, heard) = (&mut tables[side], &mut self.meanings[side], &mut self.heard[side]);
        let mut found = table.find(text, id);
        if purpose == Purpose::Mention {
            self.unknown[side] = found.is_none().then(|| text.into());
            heard.mentions += 1;
        } else if found.is_none() {
            let is_given = purpose == Purpose::Import && table.get(id).is_none();
            let own = if is_given { id } else { table.vacancy_for(text) };
            table.insert(own, text);
            (found, heard.admitted) = (Some(own), heard.admitted + 1);
            self.has_imports |= is_given;
            if own != id {
                meanings.hide(table, own);
            }
        }
        heard.all += 1;
        meanings.learn(table, is_right, id, found);
    }

    #[inline]
    fn meaning(&self, tables: &[Table; 2], side: Side, id: u64) -> Option<u64> {
        self.meanings[side as usize].of(&tables[side as usize], side == Side::Right, id)
    }

    /// `update` with the true ids of its vertices, unless it surely does nothing.
    #[inline]
    fn translate(&self, tables: &[Table; 2], measure: &Named, mut update: Update) -> Option<Update> {
        update.src = self.meaning(tables, side_of(update.op.is_on_right()), update.src)?;
        if update.op.is_on_edge() {
            update.dst = self.meaning(tables, measure.side(Side::Right), update.dst)?;
        }
        Some(update)
    }

    /// Holds a claim, of which each end `is_in_line` or not.
    fn hold(&mut self, tables: &[Table; 2], claim: Update, is_in_line: [bool; 2]) {
        let mut end = |side: Side, id| match self.unknown[side as usize].take_if(|_| is_in_line[side as usize]) {
            Some(text) => End::Unknown(text),
            None if is_in_line[side as usize] => End::Known(self.meaning(tables, side, id).unwrap_or(id)),
            None => End::Known(id),
        };
        let ends = [end(Side::Left, claim.src), end(Side::Right, claim.dst)];
        self.claims.hold(claim, ends);
    }
}

impl NamedCell {
    pub fn new(measure: Named, here: CellId) -> Self {
        let (mut inner, tables) = (measure.inner.new_cell(here), NameTables::new(measure.setup.seed));
        inner.use_names(tables.clone());
        let (carried, intake) = Default::default();
        Self { peers: measure.peers(here), measure, here, inner, tables, carried, intake, job: None }
    }

    pub fn load(measure: Named, here: CellId, saved: &mut dyn Read) -> io::Result<Self> {
        let (mut cell, mut loader) = (Self::new(measure, here), Loader::new(saved, FORMAT)?);
        cell.carried = loader.small()?;
        cell.tables.write().iter_mut().try_for_each(|table| table.load(&mut loader))?;
        loader.finish()?;
        cell.inner = cell.measure.inner.load_cell(here, saved)?;
        cell.inner.use_names(cell.tables.clone());
        Ok(cell)
    }

    fn take(&mut self, updates: &[Update], mut hand_on: impl FnMut(&mut dyn Cell, &[Update])) {
        let mut plain = Vec::with_capacity(updates.len().min(UPDATES_PER_PIECE));
        for piece in updates.chunks(UPDATES_PER_PIECE) {
            let mut tables = self.tables.write();
            for (table, is_right) in tables.iter().zip([false, true]) {
                let begins_name =
                    |it: &&Update| NamePiece::of(it).is_some_and(|it| it.is_first() && it.is_right() == is_right);
                table.fetch(piece.iter().filter(begins_name).map(|update| update.src));
            }
            for update in piece {
                match update.op {
                    Op::Name => self.intake.hear(&mut tables, update),
                    Op::Time => plain.push(*update),
                    Op::Group => self.intake.hold(&tables, *update, [false; 2]),
                    op if op.is_claim() => {
                        let edges_cell = self.measure.cell_of(update.src, update.dst);
                        self.intake.hold(&tables, *update, SIDES.map(|side| self.shares_line(side, edges_cell)));
                    }
                    _ => plain.extend(self.intake.translate(&tables, &self.measure, *update)),
                }
            }
            drop(tables);
            hand_on(&mut *self.inner, &plain);
            plain.clear();
        }
    }

    fn bytes_of(&self, table: &Table) -> u64 {
        let (count, text_bytes) = table.size();
        self.measure.names_bytes(count, text_bytes)
    }

    fn shares_line(&self, side: Side, peer: CellId) -> bool {
        self.measure.line(side, self.here).any(|cell| cell == peer)
    }

    /// The shards of one table that the job sweeps, and which of their names this cell uses.
    fn survey(&mut self, side: Side, table: &mut Table) -> (Vec<usize>, Vec<u8>) {
        let (heard, is_bipartite) = (self.intake.heard[side as usize], self.measure.is_bipartite);
        let mut shards = Vec::new();
        if is_bipartite {
            shards = self.carried.sweeps[side as usize].next_shards(table, heard);
        } else if heard.mentions > 0 || heard.admitted > 0 {
            // A request that deletes what it has inserted does not mention the names again.
            // Such a cell has no index by vertex, and its job goes through all edges anyway. This ends its deletions.
            self.inner.changed_edges(&mut |_, _, _| {});
            self.inner.edges().flat_map(|edge| [edge.src, edge.dst]).for_each(|id| table.mark(id));
            shards.extend(0..SHARDS);
        }
        let mut used = Vec::new();
        for &number in &shards {
            let start = used.len();
            used.resize(start + table.shards[number].count().div_ceil(8), 0);
            for (place, entry) in table.shards[number].entries().enumerate() {
                let is_used = if is_bipartite { self.inner.has_vertex(side, entry.id()) } else { entry.is_marked() };
                used[start + place / 8] |= u8::from(is_used) << (place % 8);
            }
        }
        (shards, used)
    }

    fn open(&mut self, job: &mut Job) -> Vec<Bytes> {
        let shared = self.tables.clone();
        let mut tables = shared.write();
        let mut opening = Opening::default();
        for (side, table) in SIDES.into_iter().zip(tables.iter_mut()) {
            if self.intake.has_imports {
                table.sort_new();
                // The old cells may not have got round to some.
                self.intake.heard[side as usize].mentions += u64::from(table.size().0 > 0);
            }
            opening.tables[side as usize] = Figures {
                bytes: self.bytes_of(table),
                has_aliases: table.has_aliases(),
                has_mentions: self.intake.heard[side as usize].mentions > 0,
                is_sweeping: self.carried.sweeps[side as usize].is_owed(),
            };
            job.swept[side as usize] = self.survey(side, table);
        }
        let claims = std::mem::take(&mut self.intake).claims.release(&tables);
        drop(tables);
        self.inner.apply(&claims);
        let mut messages = BTreeMap::new();
        let message = |&peer: &CellId| {
            let is_shared = SIDES.map(|side| peer != self.here && self.shares_line(side, peer));
            let encode = || {
                let used = [0, 1].map(|at| if is_shared[at] { job.swept[at].1.clone().into() } else { Bytes::new() });
                Bytes::from(postcard::to_stdvec(&Opening { used, ..opening.clone() }).expect("it is plain data"))
            };
            messages.entry(is_shared).or_insert_with(encode).clone()
        };
        self.peers.iter().map(message).collect()
    }

    /// The first exchange. That of a bipartite measure carries the openings, so that names cost its jobs no round.
    fn begin(&mut self, job: &mut Job, at: Moment, view: &mut dyn View) -> Vec<Bytes> {
        let (openings, mut own) = (self.open(job), vec![Bytes::new(); self.peers.len()]);
        match self.measure.is_bipartite.then(|| self.step_inner(job, at, Vec::new(), view)) {
            Some(Step::Send(messages)) => own = messages,
            Some(Step::Done(outcome)) => job.untold = Some(outcome),
            None => {}
        }
        opening::append(&own, &openings)
    }

    /// Takes the openings off the messages of the first exchange.
    fn hear_openings(&mut self, job: &mut Job, inbox: &mut Vec<Bytes>) {
        let openings = Vec::from_iter(inbox.iter_mut().map(opening::take));
        if !self.measure.is_bipartite {
            inbox.clear();
        }
        job.all.bytes = most_bytes(openings.iter().map(|opening| opening.tables.map(|table| table.bytes)));
        for Opening { tables, used, .. } in &openings {
            for ((figures, theirs), (_, own)) in tables.iter().zip(used).zip(&mut job.swept) {
                job.all.has_aliases |= figures.has_aliases;
                job.all.has_mentions |= figures.has_mentions;
                job.all.is_sweeping |= figures.is_sweeping;
                own.iter_mut().zip(theirs).for_each(|(own, theirs)| *own |= theirs);
            }
        }
    }

    fn step_inner(&mut self, job: &mut Job, at: Moment, inbox: Vec<Bytes>, view: &mut dyn View) -> Step {
        if let Some(outcome) = job.untold.take() {
            return Step::Done(outcome);
        }
        // Before the openings have come, there may be aliases.
        let is_watched = FormatVersion::in_use() < HOMES_ARE_SILENT && (job.all.has_aliases || at.round == Round(0));
        let at = Moment { round: Round(at.round.0 - u32::from(!self.measure.is_bipartite)), ..at };
        if !is_watched {
            return self.inner.step(at, inbox, view);
        }
        let tables = self.tables.read();
        let errors = Errors { measure: &self.measure, tables: &tables.0 };
        self.inner.step(at, inbox, &mut WatchedView { view, here: self.here, errors, changes: &mut job.pair_changes })
    }

    /// This cell's own errors. The `inbox` has what the homes have said of their pairs, if they do.
    fn errors(&mut self, inbox: &[Bytes]) -> [u64; 2] {
        let tables = self.tables.read();
        let errors = Errors { measure: &self.measure, tables: &tables.0 };
        let pairs_errors = inbox.iter().map(|message| errors.of_pairs(message));
        self.carried.pairs_error = match FormatVersion::in_use() >= HOMES_ARE_SILENT {
            true => errors.of_matching(&*self.inner),
            false => pairs_errors.fold(self.carried.pairs_error, u64::wrapping_add),
        };
        [errors.of_graph(self.here, &*self.inner), self.carried.pairs_error]
    }

    /// The sum of what the cells of this one's row have sent, or those of its column.
    fn sum_along(&self, side: Side, inbox: &[Bytes]) -> [u64; 2] {
        let grid = self.measure.setup.grid;
        let line = |cell| if side == Side::Left { grid.row(cell) } else { grid.column(cell) };
        let sent = self.peers.iter().zip(inbox).filter(|&(&peer, _)| line(peer) == line(self.here));
        let sent = sent.map(|(_, message)| bytemuck::pod_read_unaligned::<[u64; 2]>(message));
        sent.fold([0; 2], |sum, more| [0, 1].map(|at| sum[at].wrapping_add(more[at])))
    }

    /// Frees the unused names, and enters the new ones in the view.
    fn close(&mut self, job: Job, outcome: Outcome, at: Moment, view: &mut dyn View) -> Outcome {
        for ((side, table), (shards, used)) in SIDES.into_iter().zip(self.tables.write().iter_mut()).zip(job.swept) {
            let mut record = |entry: table::Entry, is_present| {
                if self.measure.home(side, entry.id()) == self.here {
                    view::record(view, side, entry, is_present);
                }
            };
            let mut used = &used[..];
            for number in shards {
                let own = used.split_off(..table.shards[number].count().div_ceil(8)).expect("each name has a bit");
                let mut bits = own.iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1));
                table.sweep(number, || bits.next() == Some(true), |entry| record(entry, false));
            }
            table.settle(at.batch, |entry| record(entry, true));
        }
        // Edges also go when their time runs out.
        let edge_count = self.measure.inner.edge_count(&outcome.summary);
        let may_free = std::mem::replace(&mut self.carried.edge_count, edge_count) > edge_count || job.all.has_mentions;
        // A vertex that was retired, or an end of a blocked edge, is kept until that runs out.
        let deadline_ms = std::mem::replace(&mut self.carried.deadline_ms, outcome.deadline_ms);
        let may_free = may_free || deadline_ms.is_some_and(|old_ms| outcome.deadline_ms.is_none_or(|ms| ms > old_ms));
        if may_free && self.measure.is_bipartite {
            self.carried.sweeps.iter_mut().for_each(Sweep::owe_a_round);
        }
        let unfinished = outcome.unfinished || may_free || job.all.is_sweeping;
        Named::outcome_with(Outcome { unfinished, ..outcome }, job.all.bytes)
    }
}

#[deny(clippy::missing_trait_methods)]
impl Cell for NamedCell {
    fn apply(&mut self, updates: &[Update]) {
        self.take(updates, |inner, plain| inner.apply(plain));
    }

    fn apply_and_report(&mut self, updates: &[Update], report: &mut dyn FnMut(EdgeChange)) {
        self.take(updates, |inner, plain| inner.apply_and_report(plain, report));
    }

    fn neighbours(&self, side: Side, vertex: u64, visit: &mut dyn FnMut(Neighbour)) {
        self.inner.neighbours(side, vertex, visit);
    }

    fn has_vertex(&self, side: Side, vertex: u64) -> bool {
        self.inner.has_vertex(side, vertex)
    }

    fn names(&self) -> Option<NameTables> {
        Some(self.tables.clone())
    }

    fn price(&self, side: Side, vertex: u64) -> Option<f64> {
        self.inner.price(side, vertex)
    }

    fn loss(&self, side: Side, vertex: u64) -> Option<crate::Loss> {
        self.inner.loss(side, vertex)
    }

    fn proof(&self) -> Proof {
        self.inner.proof()
    }

    fn prices(&self, visit: &mut dyn FnMut(u64, u64)) {
        self.inner.prices(visit);
    }

    fn mate(&self, left: u64) -> Option<u64> {
        self.inner.mate(left)
    }

    fn capacity(&self, right: u64) -> Option<u32> {
        self.inner.capacity(right)
    }

    fn tally(&self, tally: Tally, vertex: u64) -> i64 {
        self.inner.tally(tally, vertex)
    }

    fn changed_edges(&mut self, visit: &mut dyn FnMut([u64; 2], bool, u32)) {
        self.inner.changed_edges(visit);
    }

    fn weigh(&self) -> Bytes {
        let own = self.tables.read().0.each_ref().map(|table| self.bytes_of(table));
        [bytemuck::bytes_of(&own), &self.inner.weigh()].concat().into()
    }

    fn latent_view_bytes(&self) -> u64 {
        self.inner.latent_view_bytes()
    }

    /// It has its own.
    fn use_names(&mut self, _: NameTables) {}

    fn use_scratch(&mut self, scratch: Arc<dyn Scratch>) {
        self.inner.use_scratch(scratch);
    }

    fn step(&mut self, at: Moment, mut inbox: Vec<Bytes>, view: &mut dyn View) -> Step {
        let mut job = self.job.take().unwrap_or_default();
        let to_all = |errors: [u64; 2], count| vec![Bytes::copy_from_slice(bytemuck::bytes_of(&errors)); count];
        if at.round == Round(1) {
            self.hear_openings(&mut job, &mut inbox);
        }
        let messages = match job.outcome.clone().map(|(outcome, round)| (outcome, at.round.0 - round.0)) {
            None if at.round == Round(0) => self.begin(&mut job, at, view),
            None => match self.step_inner(&mut job, at, inbox, view) {
                Step::Send(messages) => messages,
                Step::Done(outcome) if !job.all.has_aliases => return Step::Done(self.close(job, outcome, at, view)),
                Step::Done(outcome) if FormatVersion::in_use() >= HOMES_ARE_SILENT => {
                    // It goes on as if they had spoken in the round before.
                    job.outcome = Some((outcome, Round(at.round.0 - 1)));
                    to_all(self.errors(&[]), self.peers.len())
                }
                Step::Done(outcome) => {
                    job.outcome = Some((outcome, at.round));
                    self.carried.pairs_error = self.carried.pairs_error.wrapping_add(job.pair_changes.own_error);
                    std::mem::take(&mut job.pair_changes).messages(&self.peers)
                }
            },
            Some((_, 1)) => to_all(self.errors(&inbox), inbox.len()),
            Some((_, 2)) => to_all(self.sum_along(Side::Left, &inbox), inbox.len()),
            Some((outcome, _)) => {
                let summary = self.measure.inner.amend(&outcome.summary, self.sum_along(Side::Right, &inbox));
                return Step::Done(self.close(job, Outcome { summary, ..outcome }, at, view));
            }
        };
        self.job = Some(job);
        Step::Send(messages)
    }

    fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        self.save_layer(out).and_then(|()| self.inner.save(out))
    }

    fn wrapped(&mut self) -> Option<&mut dyn Cell> {
        Some(&mut *self.inner)
    }

    fn save_layer(&self, out: &mut dyn Write) -> io::Result<()> {
        let mut saver = Saver::new(out, FORMAT)?;
        saver.small(&self.carried)?;
        self.tables.read().0.iter().try_for_each(|table| table.save(&mut saver))?;
        saver.finish()
    }

    /// The tables do not know their changes.
    fn incremental(&mut self) -> Option<&mut dyn Incremental> {
        None
    }

    /// It begins with the names whose home it is, a shard at a time.
    fn edges(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        let shards = SIDES.into_iter().flat_map(|side| (0..SHARDS).map(move |number| (side, number)));
        let names = shards.flat_map(|(side, number)| {
            let tables = self.tables.read();
            let own = tables.0[side as usize].shards[number].entries();
            let own = own.filter(|entry| self.measure.home(side, entry.id()) == self.here);
            let (is_right, purpose) = (side == Side::Right, Purpose::Import);
            Vec::from_iter(own.flat_map(|it| Naming { is_right, purpose, id: it.id(), text: it.text() }.updates()))
        });
        Box::new(names.chain(self.inner.edges()))
    }

    fn results(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        self.inner.results()
    }

    fn forecast(&self, successor: &dyn Measure) -> Vec<u64> {
        let successor = Named::of(successor).expect("a graph keeps its definition");
        let cells = successor.setup.grid.cells();
        let mut homes_bytes = vec![[0; 2]; successor.setup.grid.cell_count()];
        for (side, table) in SIDES.into_iter().zip(self.tables.read().0.iter()) {
            for entry in table.entries().filter(|entry| self.measure.home(side, entry.id()) == self.here) {
                let bytes = successor.names_bytes(1, entry.text().len() as u64);
                homes_bytes[successor.home(side, entry.id()).index()][side as usize] += bytes;
            }
        }
        let own = |cell, side| successor.line(side, cell).map(|it| homes_bytes[it.index()][side as usize]).sum::<u64>();
        let inner = self.inner.forecast(&*successor.inner);
        let each = inner.chunks(inner.len() / homes_bytes.len()).zip(cells);
        each.flat_map(|(inner, cell)| inner.iter().copied().chain(SIDES.map(|side| own(cell, side)))).collect()
    }
}
