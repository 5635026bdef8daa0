//! P1: a request that comes late is not applied a second time, nor behind those that were meant to follow it.

use roundhouse_cluster_state::Command;
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::{Refusal, Request, Ticket};

use crate::bench::{Bench, delete, from};

const MINUTE_MS: u64 = 60_000;

fn showing(ticket: u64, request: Request) -> Request {
    Request { ticket: Some(Ticket::Held(ticket)), ..request }
}

/// The ticket in the refusal of `request`.
fn next_ticket(bench: &mut Bench, request: Request) -> u64 {
    match bench.save(request) {
        Err(Refusal::Void { ticket }) => ticket,
        fate => panic!("{fate:?}"),
    }
}

#[test]
fn a_first_request_is_never_applied_again_however_late_its_copy_comes() {
    for pause_minutes in [0, 59, 69, 71, 72, 100_000] {
        let mut bench = Bench::new(Cluster::of_size(1));
        let ticket = next_ticket(&mut bench, showing(0, delete(MATCHING)));
        let request = showing(ticket, from("p", 1, 7, delete(MATCHING)));
        let receipt = bench.save(request.clone()).unwrap();
        bench.pass_ms(pause_minutes * MINUTE_MS);
        let late = bench.save(request);
        assert!(late == Ok(receipt) || (pause_minutes > 60 && matches!(late, Err(Refusal::Void { .. }))), "{late:?}");
    }
}

#[test]
fn a_renewal_voids_the_tickets_for_its_own_graph_and_spares_a_repeat() {
    let mut bench = Bench::new(Cluster::of_size(1));
    let old = next_ticket(&mut bench, showing(0, delete(MATCHING)));
    let applied = showing(old, from("p", 1, 7, delete(MATCHING)));
    let receipt = bench.save(applied.clone());
    let new = next_ticket(&mut bench, Request { ticket: Some(Ticket::Renewal), ..delete(MATCHING) });
    assert_eq!(bench.save(applied.clone()), receipt);
    assert_eq!(bench.save(Request { ticket: Some(Ticket::Renewal), ..applied }), receipt);
    let cases = [(old, MATCHING, 412), (new, MATCHING, 200), (old, BETWEENNESS, 200), (new + 1, MATCHING, 412)];
    for (ticket, measure, status) in cases {
        assert_eq!(bench.status(showing(ticket, delete(measure))), status, "ticket {ticket}");
    }
}

#[test]
fn a_forced_recovery_hands_out_no_ticket_that_the_lost_history_may_have() {
    let mut bench = Bench::new(Cluster::of_size(1));
    bench.commit(Command::Begin(1));
    assert!((0..10).all(|ticket| bench.status(showing(ticket, delete(MATCHING))) == 412));
}
