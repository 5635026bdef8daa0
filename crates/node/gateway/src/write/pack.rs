//! From a body to the log's form of it. The gateway does all that needs the measure, so the log only moves bytes.
//!
//! Each update is tagged with its *lane*, which says which cells need it. The request also gets the most memory that it can cost each
//! cell, which the log reserves before it gives a receipt.

use std::any::Any;
use std::convert::Infallible;
use std::sync::Arc;

use roundhouse_betweenness::Betweenness;
use roundhouse_model::{CellId, LayoutId, NameReader, Op, RecordsBuilder, Rules, Update};
use roundhouse_protocol::{Durations, GraphEntry, Life, Producer, Request, SourceStep};
use roundhouse_rounds::{Measure, Named, Namer};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::{Format, parse_updates};

/// Room is reserved for this many updates at a time, as if they were a request of their own, because a whole body of
/// unpacked updates would be twice its size.
const SLICE_UPDATES: usize = 4096;

/// A request must fit one entry of the log, of 3 MiB. No CSV or JSON comes to this much, but Arrow with text ids can.
const RECORDS_BYTES_MAX: usize = 11 << 18;

/// Tells a retry of `body` from any other request. It goes by the graph's name, which outlasts a drop.
pub(super) fn fingerprint(name: &str, body: &[u8]) -> u128 {
    xxh3_128_with_seed(body, xxh3_64(name.as_bytes()))
}

/// What stands for a body of `claims` in a fingerprint. No write has such lines, so neither is taken for the other's repeat.
pub(crate) fn claim_lines(claims: &[Update]) -> String {
    let mut names = NameReader::default();
    let line = |update: &Update| match names.take(update) {
        Some(naming) => format!("name,{}\n", String::from_utf8_lossy(naming.text)),
        // A renewal that was saved before it needed a tag may be repeated.
        None if update.op == Op::Name || update.is_lone_tag() => String::new(),
        None if update.is_if_unclaimed() => format!("{update},if_unclaimed\n"),
        None => format!("{update}\n"),
    };
    claims.iter().map(line).collect()
}

fn durations_of(update: &Update) -> Durations {
    match update.op {
        Op::DeleteOnRelease | Op::Withdraw => Durations::Claims,
        _ if update.term().is_none() => Durations::None,
        Op::Claim | Op::Renew => Durations::Claims,
        Op::RetireLeft | Op::RetireRight => Durations::Retirements,
        _ => Durations::Others,
    }
}

/// Packs one graph's updates.
#[derive(Clone)]
pub(crate) struct Packer {
    pub(super) id: LayoutId,
    name: Arc<str>,
    life: Life,
    rules: Rules,
    takes_closures: bool,
    takes_demand: bool,
    measure: Arc<dyn Measure>,
    /// For each lane, the diagonals that are handed its updates, as a set of bits.
    diagonals: Arc<[u32]>,
}

impl Packer {
    pub fn new(rules: Rules, id: LayoutId, graph: &GraphEntry, measure: Arc<dyn Measure>) -> Self {
        let grid = measure.setup().grid;
        let mut diagonals = Vec::new();
        for cell in grid.cells() {
            for lane in measure.lanes_of(cell).into_iter().map(|lane| usize::from(lane.0)) {
                diagonals.resize(diagonals.len().max(lane + 1), 0);
                diagonals[lane] |= 1 << grid.diagonal(cell);
            }
        }
        let takes_closures = (Named::unwrapped(&*measure) as &dyn Any).is::<Betweenness>();
        let (name, life, takes_demand) = (graph.name.as_str().into(), graph.life, graph.definition.has_demand);
        Self { id, name, life, rules, takes_closures, takes_demand, measure, diagonals: diagonals.into() }
    }

    /// The memory that a request needs whatever its size.
    pub fn overhead_bytes(&self) -> usize {
        self.measure.setup().grid.cell_count() * size_of::<(CellId, u64)>()
    }

    /// The most that packing a body takes beside that.
    pub fn packing_bytes(&self, body_bytes: usize) -> usize {
        if self.rules.has_text_ids { 4 * body_bytes + Namer::BYTES_MAX.min(body_bytes + 1024) } else { 2 * body_bytes }
    }

    /// Tells a retry of `body` from any other request.
    pub fn fingerprint(&self, body: &[u8]) -> u128 {
        fingerprint(&self.name, body)
    }

    /// Hands `sink` the updates in `body`, or says what is wrong with it.
    pub fn parse(&self, format: Format, body: &[u8], mut sink: impl FnMut(Update)) -> Result<(), String> {
        let mut fault = None;
        parse_updates(format, self.rules, body, |update: Update| match update.op {
            Op::Close | Op::Open if !self.takes_closures => fault = Some("only a graph of betweenness has closures"),
            Op::InsertVertex if !self.takes_closures => {
                fault = Some("only a graph of betweenness has vertices without edges")
            }
            Op::Demand if !self.takes_demand => {
                fault = Some(r#"only a graph that is defined with "demand": true takes demand"#)
            }
            _ => sink(update),
        })?;
        fault.map_or(Ok(()), |fault| Err(fault.into()))
    }

    /// The request that `body` makes, or what is wrong with it.
    pub fn pack(&self, format: Format, body: &[u8]) -> Result<Request, String> {
        let request = self.pack_each(None, |sink| self.parse(format, body, sink))?;
        let too_many = "its rows have far more ids than its size allows for: send fewer at once";
        if request.records.as_bytes().len() > RECORDS_BYTES_MAX { Err(too_many.into()) } else { Ok(request) }
    }

    /// The request that makes `claims`, of which a job takes `claims_per_job_max`.
    pub fn pack_claims(&self, claims: &[Update], claims_per_job_max: u32, sender: Option<(String, u64)>) -> Request {
        let fingerprint = self.fingerprint(claim_lines(claims).as_bytes());
        let producer = sender.map(|(name, seq)| Producer { name, seq, fingerprint });
        let Ok(request) = self.pack_each(producer, |sink| {
            claims.iter().copied().for_each(sink);
            Ok::<_, Infallible>(())
        });
        let job_share = (Request::WHOLE_JOB.div_ceil(claims_per_job_max)).saturating_mul(request.update_count);
        Request { job_share, ..request }
    }

    /// The request that only moves a source on.
    pub fn pack_step(&self, step: SourceStep) -> Request {
        Request { life: self.life, ..Request::of_source(self.id, step) }
    }

    /// The same request for this layout, when it was packed for an earlier one.
    pub fn repack(&self, request: &Request) -> Request {
        let Ok(Request { records, reserve_bytes, diagonal_updates, .. }) = self.pack_each(None, |sink| {
            request.records.updates().for_each(sink);
            Ok::<_, Infallible>(())
        });
        Request { measure: self.id, records, reserve_bytes, diagonal_updates, ..request.clone() }
    }

    /// The request of the updates that `fill` hands to its sink.
    fn pack_each<E>(
        &self,
        producer: Option<Producer>,
        fill: impl FnOnce(&mut dyn FnMut(Update)) -> Result<(), E>,
    ) -> Result<Request, E> {
        let grid = self.measure.setup().grid;
        let mut records = RecordsBuilder::default();
        let mut lane_updates = vec![0u32; self.diagonals.len()];
        let mut cell_bytes = vec![0u64; grid.cell_count()];
        let mut slice: Vec<Update> = Vec::new();
        let (mut has_deletes, mut has_inserts, mut durations) = (false, false, Durations::None);
        fill(&mut |update| {
            let lane = self.measure.lane(&update);
            if records.len_bytes() <= RECORDS_BYTES_MAX {
                records.push(lane, update);
            }
            if update.op == Op::Group {
                return;
            }
            lane_updates[usize::from(lane.0)] += u32::from(update.op != Op::Name);
            if update.op == Op::Insert {
                has_inserts = true;
            } else if update.op != Op::Name {
                has_deletes = true;
                has_inserts |= update.op == Op::Capacity && update.weight != 1;
                durations = durations.max(durations_of(&update));
            }
            slice.push(update);
            if slice.len() == SLICE_UPDATES {
                self.measure.reserve(&slice, &mut cell_bytes);
                slice.clear();
            }
        })?;
        self.measure.reserve(&slice, &mut cell_bytes);

        let handed_to = |diagonal: u16| {
            let lanes = self.diagonals.iter().zip(&lane_updates);
            lanes.filter(|&(set, _)| (set >> diagonal) & 1 == 1).map(|(_, count)| count).sum()
        };
        Ok(Request {
            measure: self.id,
            life: self.life,
            is_restricted: true,
            producer,
            source: None,
            ticket: None,
            records: records.finish(),
            update_count: lane_updates.iter().sum(),
            has_deletes,
            job_share: 0,
            durations: if has_inserts && durations != Durations::None { Durations::Others } else { durations },
            reserve_bytes: grid.cells().zip(cell_bytes).filter(|&(_, bytes)| bytes > 0).collect(),
            diagonal_updates: (0..grid.diagonal_count()).map(handed_to).collect(),
        })
    }
}
