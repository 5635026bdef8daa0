//! What nodes say to each other, and what the log holds: calls, answers, pages of updates, entries and the cluster state.

use fastrand::Rng;
use roundhouse_cluster_state::{ClusterState, Entry};
use roundhouse_environment::Call;
use roundhouse_model::{Lane, Records, RecordsBuilder, Update};
use roundhouse_node::kinds;
use roundhouse_plan::{Cluster, Plan};
use roundhouse_protocol::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{choose, chosen};
use crate::Target;

type Decoder = fn(&[u8]) -> bool;

const SAMPLES_PER_DECODER: usize = 4;
const GUESSES_MAX: usize = 1_000_000;

/// Says whether `wire` begins with a `T`. If so, that must encode to something that decodes to the same.
fn decodes<T: Serialize + DeserializeOwned>(wire: &[u8]) -> bool {
    let again = |wire: &[u8]| postcard::from_bytes::<T>(wire).and_then(|value| postcard::to_stdvec(&value));
    again(wire).inspect(|encoded| assert_eq!(again(encoded).as_ref(), Ok(encoded))).is_ok()
}

fn both_ways<C: Call>() -> [Decoder; 2] {
    [decodes::<C>, decodes::<C::Reply>]
}

/// The updates in a page must pack to a run with the same updates.
fn updates(wire: &[u8]) -> bool {
    let Ok(records) = postcard::from_bytes::<Records>(wire) else { return false };
    let mut again = RecordsBuilder::default();
    records.iter().for_each(|record| again.push(record.lane, record.update));
    assert!(again.finish().updates().eq(records.updates()));
    true
}

pub(super) fn all() -> Target {
    macro_rules! calls {
        ($($call:ty),*) => { [$(both_ways::<$call>()),*].concat() };
    }
    let plain = [
        calls![Submit, SubmitEach, CloseBatch, Follow, Finished, Heartbeats, Holders, MayStop, Newest, GetStatus],
        calls![GetPublished],
        calls![GetHttpAddress, RenewBookmark, roundhouse_protocol::CompareClocks, roundhouse_protocol::GiveUp],
        calls![roundhouse_protocol::CloseIfAwaited, roundhouse_protocol::IsCloseAwaited],
        calls![roundhouse_protocol::ShowPosition, NoteQuarantine],
        calls![AskWitness, GetLogObstacle, ListCheckpoints, GetStalePlacement, WatchStale, WeighCheckpoint, Recheck],
        calls![WhoLeads, Admin, Lookup, Scan, Resend, FetchPiece, Forward<Resend>, Forward<FetchPiece>],
        calls![CreateGraph, DropGraph, GetGraph, Watch, ReadEdges, Probe, FetchExport, CountFor],
        calls![roundhouse_protocol::MeasureExport],
        calls![roundhouse_protocol::FindPrices, roundhouse_protocol::ReadPrices],
        calls![roundhouse_protocol::ReadNames, roundhouse_protocol::FindNames],
        calls![roundhouse_protocol::GetPlacement, roundhouse_protocol::Lease, roundhouse_protocol::HoldLog],
        calls![roundhouse_protocol::ListBatches, roundhouse_protocol::ListResults, roundhouse_protocol::NoteArchived],
        calls![roundhouse_protocol::WereGranted, roundhouse_protocol::FindTaker],
        vec![decodes::<Post>, decodes::<Posted>, decodes::<PlacementNews>, decodes::<Page>, decodes::<Entry>],
        roundhouse_consensus::decoders(),
    ];
    let (mut decoders, mut samples) = (plain.concat(), Vec::new());
    for (place, &decoder) in decoders.iter().enumerate() {
        samples.extend(guess(decoder, place).iter().map(|wire| chosen(place, wire)));
    }
    for (decoder, wire) in [(decodes::<ClusterState> as Decoder, a_cluster_state()), (updates, some_updates())] {
        samples.push(chosen(decoders.len(), &wire.expect("they are plain data")));
        decoders.push(decoder);
    }
    Target::new(samples, move |input| choose(&decoders, input).is_some_and(|(decoder, wire)| decoder(wire)))
}

/// Finds sound messages by chance: small numbers pass for variants and lengths.
fn guess(decoder: Decoder, place: usize) -> Vec<Vec<u8>> {
    let mut rng = Rng::with_seed(place as u64);
    let wire = |_| Vec::from_iter((0..80).map(|_| if rng.u8(..8) == 0 { rng.u8(..) } else { rng.u8(..3) }));
    let found = Vec::from_iter((0..GUESSES_MAX).map(wire).filter(|wire| decoder(wire)).take(SAMPLES_PER_DECODER));
    assert!(!found.is_empty(), "no bytes got to the end of decoder {place}");
    found
}

fn a_cluster_state() -> postcard::Result<Vec<u8>> {
    let plan = Plan::new(&Cluster::of_size(3)).expect("three nodes are a cluster");
    let empty = plan.first_measures(&kinds(plan.cluster())).map(|measure| measure.empty());
    postcard::to_stdvec(&ClusterState::new(&plan, &empty))
}

fn some_updates() -> postcard::Result<Vec<u8>> {
    let mut records = RecordsBuilder::default();
    records.push(Lane(3), Update { weight: 250, ..Update::insert(3, 9) });
    records.push(Lane(700), Update::delete(u64::MAX, 9));
    postcard::to_stdvec(&records.finish())
}
