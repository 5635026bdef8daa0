//! The clients that read.

use super::{Client, Load, Shared};
use crate::{Answer, Ask, Vertex, What, When};

/// Reads any part of a result, in any of the three ways.
pub(crate) struct Reader {
    pub(crate) load: Load,
    pub(crate) seen_batch: u64,
}

impl Client for Reader {
    fn next(&mut self, shared: &mut Shared) -> Option<Ask> {
        let Shared { rng, shown_batch, .. } = shared;
        let what = match rng.u8(..8) {
            0 if self.load.has_fleets => What::Claims,
            0..3 => What::Summary,
            3 => What::Pairs,
            4 => What::Changes(self.seen_batch.saturating_sub(rng.u64(..40))),
            5 => What::Right(self.load.vertex(rng)),
            _ => What::Left(self.load.vertex(rng)),
        };
        let when = match rng.u8(..4) {
            0 | 1 => When::Newest,
            2 => When::AtLeast(self.seen_batch + rng.u64(..2)),
            _ if matches!(what, What::Changes(_)) => When::Exactly(self.seen_batch),
            _ => When::Exactly(rng.u64(..*shown_batch + 3)),
        };
        Some(Ask::Read(what, when))
    }

    fn hear(&mut self, answer: &Answer, shared: &mut Shared) -> u64 {
        if let Answer::Result(batch, _) = answer {
            self.seen_batch = self.seen_batch.max(*batch);
        }
        shared.rng.u64(5..300)
    }
}

/// Reads the most central vertices, in any of the three ways.
#[derive(Default)]
pub(crate) struct Planner {
    seen_batch: u64,
}

impl Client for Planner {
    fn next(&mut self, shared: &mut Shared) -> Option<Ask> {
        Some(Ask::Top(match shared.rng.u8(..4) {
            0 | 1 => When::Newest,
            2 => When::AtLeast(self.seen_batch + shared.rng.u64(..2)),
            _ => When::Exactly(self.seen_batch.saturating_sub(shared.rng.u64(..3))),
        }))
    }

    fn hear(&mut self, answer: &Answer, shared: &mut Shared) -> u64 {
        if let Answer::Top(top) = answer {
            self.seen_batch = self.seen_batch.max(top.batch);
        }
        shared.rng.u64(20..600)
    }
}

/// Reads the edges of vertices that the latest requests name, since those are changing just then.
pub(crate) struct Surveyor;

impl Client for Surveyor {
    fn next(&mut self, shared: &mut Shared) -> Option<Ask> {
        let Shared { rng, record, .. } = shared;
        let request = rng.choice(&record.requests[record.requests.len().saturating_sub(4)..])?;
        let update = rng.choice(&request.updates)?;
        let vertex = match (request.is_routes, rng.bool()) {
            (true, is_first) => Vertex::Depot(if is_first { update.src } else { update.dst }),
            (false, true) => Vertex::Left(update.src),
            (false, false) => Vertex::Right(if update.op.is_on_edge() { update.dst } else { update.src }),
        };
        Some(Ask::Edges(
            vertex,
            if rng.bool() { 3 } else { 100 },
            if rng.bool() { When::Newest } else { When::AtLeast(0) },
        ))
    }

    fn hear(&mut self, _: &Answer, shared: &mut Shared) -> u64 {
        shared.rng.u64(5..400)
    }
}

/// Reads every batch's figures in turn, so that an update which is in the wrong batch cannot go unseen.
pub(crate) struct Auditor;

impl Client for Auditor {
    fn next(&mut self, shared: &mut Shared) -> Option<Ask> {
        (!shared.is_audited()).then_some(Ask::Read(What::Summary, When::Exactly(shared.audited_batch)))
    }

    fn hear(&mut self, answer: &Answer, shared: &mut Shared) -> u64 {
        let is_settled = matches!(answer, Answer::Result(..) | Answer::Error(404 | 410, _));
        shared.audited_batch += u64::from(is_settled);
        if is_settled { 0 } else { 20 }
    }
}

/// Keeps asking how the cluster is doing.
pub(crate) struct Watcher;

impl Client for Watcher {
    fn next(&mut self, _: &mut Shared) -> Option<Ask> {
        Some(Ask::Status)
    }

    fn hear(&mut self, _: &Answer, _: &mut Shared) -> u64 {
        250
    }
}
