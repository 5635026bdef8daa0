//! The same for what is promised beyond the contract: subscriptions, tokens, backups and forced recovery.

use super::*;
use crate::record::Backup as Taken;

fn piece(from: Option<u64>, is_first: bool, events: &[String]) -> Event {
    at(20, Request::Follow(Follow { from, is_first }), ok(None, events.concat()))
}

fn event(name: &str, data: impl ToString) -> String {
    format!("event: {name}\n{}\n", String::from_iter(data.to_string().lines().map(|line| format!("data: {line}\n"))))
}

fn batch(summary: Value) -> String {
    format!("id: {}\n{}", summary["batch"], event("batch", &summary))
}

fn first() -> Value {
    summary(1, &FIRST_EDGES, &FIRST_PAIRS)
}

fn second() -> Value {
    summary(2, &SECOND_EDGES, &SECOND_EDGES)
}

#[test]
fn a_subscriber_has_to_get_every_batch_once_and_in_order() {
    let step = || [":still here\n\n".to_owned(), event("changes", "-,1,2\n+,3,3"), batch(second())];
    let whole = || [event("changes", "+,2,1"), event("changes", "+,3,3"), batch(second())];
    let snapshot = |head| [&[event("snapshot", head)], &whole()[..]].concat();
    assert_breaks(&[], &[piece(Some(1), true, &[batch(first())]), piece(Some(1), false, &step())]);
    assert_breaks(&[], &[piece(None, true, &snapshot(second()))]);
    assert_breaks(&[Subscription], &[piece(Some(0), true, &whole())]);
    assert_breaks(&[Subscription], &[piece(Some(1), false, &[batch(first())])]);
    assert_breaks(&[Subscription], &[piece(Some(2), true, &[event("changes", "+,1,2\n-,3,3"), batch(first())])]);
    assert_breaks(&[Subscription], &[piece(Some(1), true, &snapshot(second()))]);
    assert_breaks(&[Subscription], &[piece(None, true, &whole())]);
    assert_breaks(&[Subscription], &[piece(None, true, &snapshot(first()))]);
    assert_breaks(&[Subscription], &[waited_in_vain(Goal::Followed(2))]);
}

#[test]
fn a_resumed_stream_may_begin_with_a_snapshot_only_of_its_own_batch_and_if_that_has_no_edges() {
    let empty = [event("snapshot", summary(0, &[], &[])), batch(summary(0, &[], &[]))];
    let full = [event("snapshot", first()), event("changes", "+,1,2\n+,2,1"), batch(first())];
    assert_breaks(&[], &[piece(Some(0), true, &empty)]);
    assert_breaks(&[Subscription], &[piece(Some(0), false, &empty)]);
    assert_breaks(&[Subscription], &[piece(Some(1), true, &full)]);
}

#[test]
fn what_a_subscriber_is_sent_is_judged_like_a_read() {
    let old = [event("snapshot", first()), event("changes", "+,1,2\n+,2,1"), batch(first())];
    let third = |edges, pairs, changes| [event("changes", changes), batch(summary(3, edges, pairs))];
    assert_breaks(&[P3Forward], &[piece(None, true, &old)]);
    assert_breaks(&[P2Labelled], &[piece(Some(1), false, &[event("changes", "+,3,3"), batch(second())])]);
    assert_breaks(&[P2Labelled], &[piece(None, true, &[event("snapshot", second()), batch(second())])]);
    assert_breaks(&[P1Saved], &[piece(Some(2), false, &third(&[(2, 1)], &[(2, 1)], "-,3,3"))]);
    assert_breaks(&[P4Good], &[piece(Some(2), false, &third(&SECOND_EDGES, &[(2, 1), (3, 4)], "-,3,3\n+,3,4"))]);
    assert_breaks(&[Form], &[piece(Some(2), true, &[event("batch", second())])]);
}

#[test]
fn a_subscriber_may_be_dropped_but_not_told_too_soon_that_its_batch_is_gone() {
    let dropped = |code| piece(Some(1), false, &[event("dropped", json!({"error": {"code": code, "message": ""}}))]);
    let refused = |status| at(20, Request::Follow(Follow { from: Some(1), is_first: true }), error(status));
    assert_breaks(&[], &[dropped("unavailable"), refused(503)]);
    for early in [dropped("gone"), refused(410), refused(404)] {
        assert_breaks(&[Retention], &[early]);
    }
}

#[test]
fn an_intruder_has_to_be_refused() {
    let intrude =
        |outcome| at(20, Request::Intrude(Probe { name: "no".to_owned(), status: 401, mention: None }), outcome);
    let trespass = |got_in| Event::Trespass(Trespass { what: "climbing in".to_owned(), at_us: 0, got_in });
    assert_breaks(&[], &[intrude(error(401)), intrude(Err("cut off".to_owned())), trespass(false)]);
    for event in [intrude(receipt(3, 30)), intrude(error(403)), intrude(error(503)), trespass(true)] {
        assert_breaks(&[Access], &[event]);
    }
}

#[test]
fn a_backup_has_to_be_whole_new_and_of_one_batch() {
    let mut path = Routes::default();
    [Insert(1, 2, 5), Insert(2, 3, 5)].into_iter().for_each(|update| path.apply(update));
    let graphs = |edges: &[Pair]| [(pairs_digest(edges), edges.len() as u64), (path.digest(), 2)];
    let backup = |succeeded, archive| {
        Event::Backup(Taken { began_us: 20 * SECOND_US, done_us: 21 * SECOND_US, succeeded, archive })
    };
    let of = |batch, stated, held| backup(true, Some(Ok(Archive { batch, stated, held })));
    let (old, new) = (graphs(&FIRST_EDGES), graphs(&SECOND_EDGES));
    let (doubt, landed) = (at(10, write(None, &[Insert(9, 9, 1)]), error(503)), graphs(&[(2, 1), (3, 3), (9, 9)]));
    assert_breaks(&[], &[of(2, new, new), backup(false, None), doubt, of(3, landed, landed)]);
    for event in [
        of(1, old, old),
        of(2, old, old),
        of(2, old, new),
        of(2, [new[0], (0, 0)], [new[0], (0, 0)]),
        backup(true, None),
        backup(false, Some(Err("a file is cut short".to_owned()))),
        waited_in_vain(Goal::Restored),
    ] {
        assert_breaks(&[Rule::Backup], &[event]);
    }
}

#[test]
fn what_a_forced_recovery_gives_up_has_to_stay_lost() {
    const NEW: u64 = 1_000_000_000_000;
    let doomed = [(2, 1), (3, 3), (4, 4)];
    let read = |second, batch, edges| shows(second, Route::Summary, ANY, summary(batch, edges, &SECOND_EDGES));
    let force = fault(80, Step::Force { lost: vec![0, 1], since_us: 71 * SECOND_US });
    let before = |edges| [at(72, write(None, &[Insert(4, 4, 1)]), receipt(3, 30)), read(73, 3, edges), force.clone()];
    let then = |events: &[Event]| [&before(&doomed), events].concat();
    let ask = |status| at(90, Request::Read(Route::Summary, At::Exact(3)), error(status));
    let save = |batch| at(81, write(None, &[Delete(8, 8)]), receipt(batch, 1));
    assert_breaks(&[], &then(&[ask(404), ask(503), save(NEW), read(90, NEW, &SECOND_EDGES)]));
    assert_breaks(&[P2Labelled], &before(&SECOND_EDGES));
    assert_breaks(&[P1Saved], &then(&[read(90, NEW, &doomed)]));
    assert_breaks(&[Forced], &then(&[read(90, 3, &SECOND_EDGES)]));
    assert_breaks(&[Forced], &then(&[ask(410)]));
    assert_breaks(&[Forced], &then(&[save(4), read(90, NEW, &SECOND_EDGES)]));
}
