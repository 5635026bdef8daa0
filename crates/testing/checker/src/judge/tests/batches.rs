//! The same for where batches end, and for how long they may stay unpublished.

use super::*;

fn close(second: u64, batch: u64) -> Event {
    at(second, Request::CloseBatch, ok(None, json!({"batch": batch})))
}

#[test]
fn an_open_batch_may_refuse_early_only_if_the_cluster_is_full() {
    let (old, new) = ([Insert(2, 1, 1)], [Insert(3, 3, 1)]);
    // Batch 3 has so many updates when one more is refused. That one is offered again in batch 4.
    let story = |held: &[Update], outcome| {
        let ranked = shows(9, Route::Top(2), At::Plain, ranking(2));
        let (fill, refusal) = (at(10, write(None, held), receipt(3, 30)), at(11, write(None, &new), error(507)));
        let last = shows(30, Route::Summary, At::Plain, summary(4, &SECOND_EDGES, &SECOND_EDGES));
        [close(6, 2), ranked, fill, refusal, close(12, 3), at(13, write(None, &new), outcome), close(14, 4), last]
    };
    assert_breaks(&[Batches], &story(&old.repeat(199_999), receipt(4, 40)));
    assert_breaks(&[], &story(&old.repeat(200_000), receipt(4, 40)));
    assert_breaks(&[], &story(&old, error(507)));
    assert_breaks(&[], &story(&[Delete(8, 8)], receipt(4, 40)));
}

#[test]
fn batches_have_to_keep_their_pause() {
    // Batch 2 took a write sent at 4 s, so batch 3 closed after that, and batch 4 a pause later.
    let story = |pause_s| {
        let last = shows(30, Route::Summary, At::Plain, summary(5, &SECOND_EDGES, &SECOND_EDGES));
        let setting = Event::Settings(Settings { batch_pause_us: Some(pause_s * SECOND_US), ..Settings::default() });
        [setting, at(10, write(None, &[Delete(8, 8)]), receipt(5, 50)), last]
    };
    assert_breaks(&[], &story(4));
    assert_breaks(&[Batches], &story(7));
}

#[test]
fn a_cluster_that_publishes_nothing_is_not_healthy() {
    let story = |status_second, closes: &[Event]| {
        let events = [
            at(10, write(None, &[Delete(8, 8)]), receipt(3, 30)),
            at(status_second, Request::Status, ok(None, json!({"healthy": true}))),
            shows(50, Route::Summary, At::Plain, summary(2, &SECOND_EDGES, &SECOND_EDGES)),
            shows(60, Route::Summary, At::Plain, summary(3, &SECOND_EDGES, &SECOND_EDGES)),
        ];
        [&events, closes].concat()
    };
    assert_breaks(&[], &story(39, &[]));
    assert_breaks(&[Status], &story(41, &[]));
    assert_breaks(&[], &story(51, &[]));
    assert_breaks(&[], &story(41, &[close(55, 3)]));
    assert_breaks(&[Status], &story(45, &[close(11, 3)]));
}

#[test]
fn a_manual_batch_that_ends_without_a_close_is_caught() {
    let story = |close_second| {
        let last = shows(30, Route::Summary, At::Plain, summary(4, &SECOND_EDGES, &SECOND_EDGES));
        let [one, other] =
            [(10, 3), (13, 4)].map(|(s, batch)| at(s, write(None, &[Delete(8, 8)]), receipt(batch, 10 * batch)));
        [close(6, 2), one, other, close(close_second, 3), close(15, 4), last]
    };
    assert_breaks(&[], &story(12));
    assert_breaks(&[Batches], &story(14));
}
