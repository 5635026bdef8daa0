//! Changes that share their place in the log, as those of a transaction that MySQL has compressed do.

use proptest::prelude::*;
use serde_json::{Value, json};

use super::Lack;
use super::tests::{BY_ID, Edges, Fed, LACKS, Record, Row, TRUSTED, edges_of, incremental, record};

/// A change that is the row `number` of the event at `pos`. MySQL's times are whole seconds.
fn binlogged(before: Option<Row>, after: Option<Row>, pos: u64, number: usize) -> Record {
    begun_at(1 + pos / 4, before, after, pos, number)
}

/// The same, of a statement that began in this `second`.
fn begun_at(second: u64, before: Option<Row>, after: Option<Row>, pos: u64, number: usize) -> Record {
    let (key, value) = record(before.map_or("c", |_| after.map_or("d", |_| "u")), before, after, 0, 0);
    let mut value: Value = value.parse().unwrap();
    value["source"] = json!({ "file": "binlog.000002", "pos": pos, "row": number, "ts_ms": 1000 * second });
    (key, value.to_string())
}

#[test]
fn a_later_statement_of_a_compressed_transaction_is_no_repeat() {
    let [first, second, third] = [1, 2, 3].map(|id| Some([id, id, 40, 5]));
    for flags in [TRUSTED, BY_ID] {
        let mut fed = Fed::new(flags);
        let changes =
            [(None, first, 0), (None, second, 1), (None, third, 2), (second, None, 0), (third, Some([3, 3, 40, 9]), 0)];
        for (before, after, number) in changes {
            assert_eq!(fed.take(&binlogged(before, after, 7, number)), None);
        }
        assert_eq!(fed.edges, Edges::from([((1, 40), 5), ((3, 40), 9)]));
    }
}

#[test]
fn a_delete_that_comes_twice_at_one_place_is_a_repeat_once_a_later_place_has_come() {
    let row = Some([1, 12, 40, 5]);
    let (delete, insert) = (binlogged(row, None, 7, 0), binlogged(None, row, 7, 0));
    for (flags, is_passed) in [(TRUSTED, false), (TRUSTED, true), (BY_ID, false), (BY_ID, true)] {
        let mut fed = Fed::new(flags);
        let later = is_passed.then(|| binlogged(None, Some([2, 13, 41, 5]), 8, 0));
        for each in [&binlogged(None, row, 1, 0), &delete, &insert].into_iter().chain(&later) {
            assert_eq!(fed.take(each), None);
        }
        assert_eq!(fed.take(&delete), (!is_passed).then_some(LACKS));
        assert_eq!((fed.table.lack, fed.ended_claims.len()), ((!is_passed).then_some(Lack::Order), 1));
    }
}

#[test]
fn an_incremental_snapshot_leaves_no_doubt_of_a_place_that_was_passed() {
    let row = Some([1, 12, 40, 5]);
    let changes = [binlogged(row, None, 7, 0), binlogged(None, row, 7, 0), binlogged(None, Some([2, 13, 41, 5]), 8, 0)];
    for flags in [TRUSTED, BY_ID] {
        let (mut fed, listed) = (Fed::new(flags), incremental(binlogged(None, row, 9, 0)));
        for each in [&binlogged(None, row, 1, 0)].into_iter().chain(&changes).chain([&listed]).chain(&changes) {
            assert_eq!(fed.take(each), None);
        }
        assert_eq!((fed.edges.len(), fed.ended_claims.len()), (2, 1));
    }
}

#[test]
fn a_repeat_is_known_although_a_statement_that_waited_for_a_lock_has_an_earlier_time() {
    let (row, changed) = (Some([1, 12, 40, 5]), Some([1, 12, 40, 6]));
    let late_delete = [(10, None, row), (11, row, changed), (10, changed, None)];
    let late_insert = [(9, None, row), (11, row, None), (10, None, changed)];
    for (changes, edges) in [(late_delete, Edges::new()), (late_insert, Edges::from([((12, 40), 6)]))] {
        for flags in [TRUSTED, BY_ID] {
            let mut fed = Fed::new(flags);
            for (pos, (second, before, after)) in (1..).zip(changes).chain((1..).zip(changes)) {
                assert_eq!(fed.take(&begun_at(second, before, after, pos, 0)), None);
            }
            assert_eq!((&fed.edges, fed.ended_claims.len()), (&edges, 1));
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(8000))]
    /// The feed may stop only while no later place has followed the change in doubt.
    #[test]
    fn no_change_is_lost_and_no_claim_ends_whatever_is_repeated(
        steps in prop::collection::vec(([1..4_u64, 1..3, 1..3, 1..4], any::<[bool; 3]>(), prop::option::weighted(0.3, 1..12_usize)), 0..40),
        flags in prop::sample::select(vec![TRUSTED, BY_ID]),
        waits_s in prop_oneof![Just(vec![0; 42]), prop::collection::vec(0..3_u64, 42)],
    ) {
        let (mut fed, mut rows, mut log, mut pos, mut number) = (Fed::new(flags), Vec::<Row>::new(), Vec::new(), 1, 0);
        for (new, [deletes, commits, ends_statement], repeat_count) in steps {
            if flags == TRUSTED && rows.iter().any(|row| row[0] != new[0] && row[1..3] == new[1..3]) {
                continue;
            }
            let old = rows.extract_if(.., |row| row[0] == new[0]).next();
            let after = Some(new).filter(|_| old.is_none() || !deletes);
            rows.extend(after);
            (pos, number) = (pos + u64::from(commits), if commits || ends_statement { 0 } else { number + 1 });
            log.push((pos, begun_at(3 + pos / 4 - waits_s[pos as usize], old, after, pos, number)));
            let sent = [log.last().unwrap()].into_iter().chain(&log[log.len().saturating_sub(repeat_count.unwrap_or(0))..]);
            for (index, (place, each)) in sent.enumerate() {
                if let Some(doubt) = fed.take(each) {
                    prop_assert_eq!((doubt, fed.table.lack, *place), (LACKS, Some(Lack::Order), pos));
                    return Ok(());
                }
                let ended = std::mem::take(&mut fed.ended_claims);
                prop_assert!(index == 0 || ended.iter().all(|edge| !edges_of(&rows).contains_key(edge)));
            }
            prop_assert_eq!(&fed.edges, &edges_of(&rows));
        }
    }
}
