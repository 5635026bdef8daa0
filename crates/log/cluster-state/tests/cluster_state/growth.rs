//! The layouts that the leader chooses for a graph whose insert has found no room.

use roundhouse_cluster_state::leader::{Candidate, Layouts, Survey};
use roundhouse_cluster_state::{Answer, Command};
use roundhouse_degree::DegreeKind;
use roundhouse_model::{Grid, LayoutId};
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{Cluster, MATCHING};
use roundhouse_protocol::{RESTORE_PREFIX, Request};
use roundhouse_rounds::{Definition, Kinds};

use crate::bench::{empty_graph, from, insert};
use crate::crew::Crew;

const QUOTA_BYTES: u64 = 16 * MIB;
const FULL: LayoutId = LayoutId(2);

fn survey(crew: &Crew) -> Survey<'_> {
    Survey::new(&crew.bench.cluster_state, &crew.roll, crew.bench.now_ms)
}

/// Three nodes, of which the matching takes so many `thousandths` each, and an empty graph on one cell.
fn beside_a_neighbour(thousandths: u64) -> Crew {
    let cluster = Cluster { quota_bytes_max: Some(QUOTA_BYTES), ..Cluster::of_size(3) };
    let mut crew = Crew::new(cluster, QUOTA_BYTES * thousandths / 1_000);
    let ((layout, policy), definition) =
        (crew.bench.plan.shape(false, Grid::new(1, 1)), Definition::new("degree", true));
    let new = empty_graph("g", definition, (layout, policy));
    let placement = survey(&crew).place(&new).unwrap();
    assert!(matches!(crew.bench.commit(Command::Create(Box::new(new), placement)), Answer::Created(Ok(_))));
    crew
}

fn candidate(crew: &Crew, refused: &Request) -> Option<Candidate> {
    let kinds = Kinds::default().with(DegreeKind);
    let prospects = Layouts::new(&survey(crew), &crew.bench.plan, &kinds, 1).prospects(Some(refused.into()));
    prospects.iter().find_map(|prospect| prospect.without_count(&crew.bench.cluster_state))
}

/// Makes the move if it finds nodes, and returns the status of a `small` insert after that.
fn status_after_move(crew: &mut Crew, candidate: Option<Candidate>, small: Request) -> Option<u16> {
    let plan = survey(crew).place_candidate(candidate?)?;
    assert_eq!(crew.bench.commit(Command::MigrationPlan(Box::new(plan))), Answer::Noted);
    crew.run_ms(2_000);
    Some(crew.bench.status(Request { measure: FULL.next(), ..small }))
}

/// The most thousandths that the neighbour can take for the graph to move. It must take the `request` after every move.
fn fullest_move(request: &Request) -> Option<u64> {
    let moves = |&thousandths: &u64| {
        let mut crew = beside_a_neighbour(thousandths);
        let candidate = candidate(&crew, request);
        let status = status_after_move(&mut crew, candidate, request.clone());
        status.inspect(|&status| assert_eq!(status, 200, "beside {thousandths} thousandths")).is_some()
    };
    (850..1_000).step_by(5).filter(moves).max()
}

#[test]
fn only_a_restore_moves_a_full_graph_into_the_room_that_other_inserts_never_get() {
    let plain = fullest_move(&insert(FULL, 100)).unwrap();
    let restore = fullest_move(&from(RESTORE_PREFIX, 1, 0, insert(FULL, 100))).unwrap();
    assert!((30..=35).contains(&(restore - plain)), "{plain} and {restore}");
}

#[test]
fn a_full_graph_is_not_placed_on_nodes_that_a_neighbour_has_filled_while_it_was_counted() {
    let statuses = (850..1_000).step_by(5).map(|thousandths| {
        let mut crew = beside_a_neighbour(500);
        let (candidate, cell_bytes) = (candidate(&crew, &insert(FULL, 100)), QUOTA_BYTES * thousandths / 1_000);
        crew.bench.save(from(RESTORE_PREFIX, 1, 0, insert(MATCHING, cell_bytes - QUOTA_BYTES / 2))).unwrap();
        crew.bench.run(false, [cell_bytes, 0]);
        status_after_move(&mut crew, candidate, insert(FULL, 100))
    });
    let mut statuses = Vec::from_iter(statuses);
    statuses.dedup();
    assert_eq!(statuses, [Some(200), None]);
}
