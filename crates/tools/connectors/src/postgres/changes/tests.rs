//! Streams of `pgoutput`'s messages, cut into requests, and begun again after each of those.

use roundhouse_client::Definition;

use roundhouse_client::Update;

use super::*;
use crate::Metrics;
use crate::graphs::Graph;
use crate::inward::RejectFlags;

const OID: u32 = 7;
/// How many rows each transaction inserts. The nth commits at 100 n.
const SIZES: [u64; 6] = [3, Body::UPDATES_MAX as u64 - 5, 9, 5 * Body::UPDATES_MAX as u64 / 2, 0, 4];

fn data(parts: &[&[u8]]) -> ReplicationEvent {
    ReplicationEvent::XLogData {
        wal_start: Lsn(0),
        wal_end: Lsn(0),
        server_time_micros: 0,
        data: parts.concat().into(),
    }
}

fn insert(src: u64, dst: u64) -> ReplicationEvent {
    let text = |id: u64| [b"t", &(id.to_string().len() as u32).to_be_bytes()[..], id.to_string().as_bytes()].concat();
    data(&[b"I", &OID.to_be_bytes(), b"N\0\x02", &text(src), &text(dst)])
}

/// What the server sends from `start`, with a keepalive wherever one may come.
fn stream(start: u64) -> Vec<ReplicationEvent> {
    let keepalive =
        |lsn| ReplicationEvent::KeepAlive { wal_end: Lsn(lsn), reply_requested: false, server_time_micros: 0 };
    let mut events = vec![data(&[
        b"R",
        &OID.to_be_bytes(),
        b"public\0edges\0d\0\x02",
        b"\x01src\0",
        &[0; 8],
        b"\x01dst\0",
        &[0; 8],
    ])];
    for (lsn, size) in (1..).map(|number| 100 * number).zip(SIZES).filter(|&(lsn, _)| lsn >= start) {
        events.extend([keepalive(lsn), ReplicationEvent::Begin { final_lsn: Lsn(lsn), xid: 0, commit_time_micros: 0 }]);
        events.extend((0..size).map(|row| insert(lsn, row)).chain([keepalive(lsn + 50)]));
        events.push(ReplicationEvent::Commit { lsn: Lsn(lsn), end_lsn: Lsn(lsn + 10), commit_time_micros: 0 });
    }
    events
}

/// The requests after `position`, if the connector also sends what it has after every so many events.
fn requests(position: &Position, flush_every: usize) -> Vec<Request> {
    let graph = Graph { id: roundhouse_client::Graph::Compat, definition: Definition::matching(false) };
    let forms = serde_json::from_str(r#"[[1, "integer"], [2, "integer"]]"#).unwrap();
    let table = Table {
        oid: OID,
        ancestors: Vec::new(),
        name: "edges".into(),
        columns: vec!["src".into(), "dst".into()],
        forms,
        graph,
    };
    let mut rejects = RejectFlags::default().open(&Metrics::default()).unwrap();
    let tally = Tally::default();
    let mut changes = Changes::new(&table, &tally, position.clone(), position.lsn);
    for (count, event) in (1..).zip(stream(position.lsn)) {
        changes.take(event, &mut rejects).unwrap();
        if count % flush_every == 0 {
            changes.flush();
        }
    }
    changes.flush();
    changes.ready.into()
}

fn first() -> Position {
    Position {
        origin: Origin::default(),
        snapshot: Snapshot::Done,
        lsn: 0,
        part: None,
        signs: Signs::default(),
        sum: None,
        stamp: Stamp::default(),
        audited_lsn: 0,
        history: History::default(),
    }
}

fn updates(requests: &[Request]) -> Vec<Update> {
    requests.iter().flat_map(|(updates, _)| updates.iter().map(|it| it.update)).collect()
}

#[test]
fn after_any_request_a_new_session_gives_just_the_rest() {
    for flush_every in [usize::MAX, 4_001] {
        let all = requests(&first(), flush_every);
        assert_eq!(updates(&all).len() as u64, SIZES.iter().sum::<u64>());
        assert!(all.iter().any(|(_, position)| position.part.is_some()));
        for (index, (_, position)) in all.iter().enumerate() {
            assert!(updates(&requests(position, 997)) == updates(&all[index + 1..]), "after {position:?}");
        }
    }
}

#[test]
fn only_a_transaction_that_fits_no_request_is_split() {
    for flush_every in [usize::MAX, 1] {
        let all = requests(&first(), flush_every);
        assert!(all.iter().all(|(updates, _)| updates.len() <= Body::UPDATES_MAX));
        let holders =
            |lsn| all.iter().filter(|(updates, _)| updates.iter().any(|update| update.update.src == lsn)).count();
        assert_eq!([100, 200, 300, 400, 500, 600].map(holders), [1, 1, 1, 3, 0, 1]);
    }
}
