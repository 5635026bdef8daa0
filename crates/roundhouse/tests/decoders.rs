//! Decoders of network and disk bytes, against bytes that no node wrote: none may panic, or take much memory.
//!
//! The decoders of frames, hellos, HTTP, bodies, the log's files, checkpoints and outboxes are tested in their own crates.

use bytes::Bytes;
use proptest::prelude::*;
use roundhouse_client::{Change, Pair, Row};
use roundhouse_ledger::{Entry, Ledger};
use roundhouse_model::{Records, RecordsBuilder};
use roundhouse_node::Measures;
use roundhouse_plan::{Cluster, Plan};
use roundhouse_protocol::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// serde believes a length up to 1 MiB before it has seen the items, and lists nest three deep.
const HEAP_BYTES_MAX: u64 = 4 << 20;

/// Mostly small numbers, which pass for variants and lengths, and runs of large ones, which make huge lengths.
fn wire() -> impl Strategy<Value = Vec<u8>> {
    let piece = prop_oneof![
        12 => (0..3_u8).prop_map(|byte| vec![byte]),
        3 => any::<u8>().prop_map(|byte| vec![byte]),
        1 => (1..10_usize).prop_map(|count| [vec![0xff; count], vec![1]].concat()),
    ];
    prop::collection::vec(piece, 0..80).prop_map(|pieces| pieces.concat())
}

/// Says whether `wire` begins with a `T`. If so, that must encode to something that decodes to the same.
fn decodes<T: Serialize + DeserializeOwned>(wire: &[u8]) -> bool {
    let mut decoded = None;
    let heap = allocation_counter::measure(|| decoded = postcard::from_bytes::<T>(wire).ok());
    assert!(heap.bytes_max <= HEAP_BYTES_MAX, "a {} took {} bytes", std::any::type_name::<T>(), heap.bytes_max);
    let Some(encoded) = decoded.map(|value| postcard::to_stdvec(&value).unwrap()) else { return false };
    assert_eq!(postcard::to_stdvec(&postcard::from_bytes::<T>(&encoded).unwrap()).unwrap(), encoded);
    true
}

macro_rules! calls_and_replies {
    ($wire:expr, $($call:ty),*) => {$(
        decodes::<$call>($wire);
        decodes::<<$call as roundhouse_host::Call>::Reply>($wire);
    )*};
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn messages_between_nodes(wire in wire()) {
        calls_and_replies!(&wire, Submit, CloseBatch, Follow, Finished, Heartbeats, Holders, Newest, GetStatus, GetVitals);
        calls_and_replies!(&wire, WhoLeads, Admin, Lookup, Scan, Resend, FetchPiece);
        for decodes in [decodes::<Post>, decodes::<Posted>, decodes::<Page>, decodes::<Entry>] {
            decodes(&wire);
        }
    }

    #[test]
    fn a_saved_ledger(damage: Vec<(prop::sample::Index, u8)>) {
        let plan = Plan::new(&Cluster::of_size(3)).unwrap();
        let empty: Vec<_> = Measures::new(&plan).all().iter().map(|measure| measure.empty()).collect();
        let mut saved = postcard::to_stdvec(&Ledger::new(&plan, &empty)).unwrap();
        prop_assert!(decodes::<Ledger>(&saved));
        for (place, byte) in damage.into_iter().take(4) {
            *place.get_mut(&mut saved) = byte;
            decodes::<Ledger>(&saved);
        }
    }

    #[test]
    fn packed_updates(wire in wire()) {
        let records: Records = postcard::from_bytes(&postcard::to_stdvec(&Bytes::from(wire)).unwrap()).unwrap();
        let mut again = RecordsBuilder::default();
        records.iter().for_each(|record| again.push(record.lane(), record.update()));
        prop_assert!(again.finish().updates().eq(records.updates()));
    }

    #[test]
    fn summaries(wire in prop::collection::vec(any::<u8>(), 0..80)) {
        let matching = roundhouse_matching::Summary::decode(&wire).map(|summary| summary.encode());
        let betweenness = roundhouse_betweenness::Summary::decode(&wire).map(|summary| summary.encode());
        prop_assert!(matching.into_iter().chain(betweenness).all(|encoded| encoded == wire));
    }

    #[test]
    fn lines_of_a_stream(line in "[-+,0-9é]{0,45}") {
        prop_assert_eq!(Change::parse(&format!("+,{line}")), Pair::parse(&line).map(Change::Added));
        Change::parse(&line);
    }
}
