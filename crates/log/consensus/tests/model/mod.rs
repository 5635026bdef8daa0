//! Model-checks the recovery rule, and shows that no part of it can be left out.
//!
//! The model calls the rule's own code. Its only damage is that to a log's end, and it mends none: `tests/group` covers the rest.

mod absences;
mod members;
mod state;
mod steps;

use crate::cases::side_by_side;
use members::{Members, Replacement};
use state::Budget;
use stateright::{Checker, Model};
use steps::{Group, Outcome, Rule};

const LITTLE: Budget =
    Budget { campaigns: 1, appends: 1, restarts: 1, backups: 0, later_floors: 0, late_entries: 0, damages: 0 };

const THREE: Group = Group {
    rule: Rule::Whole,
    members: Members::fixed(3),
    budget: LITTLE,
    restarting: &[0, 1, 2],
    outcomes: &[Outcome::Kept, Outcome::Wiped, Outcome::RolledBack, Outcome::Damaged],
    campaigning: &[0, 1, 2],
    asked: &[0b001, 0b010, 0b100],
    absent: &[0],
};

/// All answer at once, or all but one of those that may restart or campaign.
const FIVE: Group = Group {
    members: Members::fixed(5),
    restarting: &[0, 1],
    campaigning: &[2],
    asked: &[0b11111, 0b11110, 0b11101, 0b11011],
    ..THREE
};

/// Node 2 joins three voters, and `leaver` leaves in so many `changes`. Node 1 may lose its disk meanwhile.
fn replacing(leaver: u8, changes: u8, campaigning: &'static [u8]) -> Group {
    let members =
        Members { replacement: Some(Replacement { leaver, joiner: 2, changes, is_loan: false }), ..Members::fixed(4) };
    Group { members, restarting: &[1], campaigning, asked: &[0b0001, 0b0100, 0b1000], ..THREE }
}

/// Whether the group can lose a committed entry. It prints a shortest way, or how many states there are.
fn can_lose(group: Group) -> bool {
    let name = format!("{:?} with {:?} and {:?}", group.rule, group.members, group.budget);
    let checker = group.checker().spawn_bfs().join();
    let way = checker.discoveries().into_values().next();
    println!("{name}: {} states, {:?}", checker.unique_state_count(), way.clone().map(|way| way.into_actions()));
    way.is_some()
}

/// Whether a group with many millions of states loses nothing. Going depth first takes far less memory.
fn is_safe(group: Group) -> bool {
    let name = format!("{:?} with {:?}", group.members, group.budget);
    let checker =
        group.checker().threads(std::thread::available_parallelism().map_or(1, usize::from)).spawn_dfs().join();
    let way = checker.discoveries().into_values().next();
    println!("{name}: {} states, {:?}", checker.unique_state_count(), way.clone().map(|way| way.into_actions()));
    way.is_none()
}

#[test]
fn three_nodes_lose_nothing() {
    let budgets = [
        Budget { restarts: 2, ..LITTLE },
        Budget { campaigns: 2, ..LITTLE },
        Budget { backups: 1, later_floors: 1, late_entries: 1, ..LITTLE },
    ];
    assert_eq!(side_by_side(budgets, |budget| can_lose(Group { budget, ..THREE })), [false; 3]);
}

#[test]
fn five_nodes_lose_nothing() {
    assert!(!can_lose(FIVE));
}

#[test]
fn a_voter_must_leave_in_three_entries() {
    let group = |changes| Group { asked: &[0b0101, 0b1101], ..replacing(3, changes, &[3]) };
    assert_eq!(side_by_side([1, 2, 3].map(group), can_lose), [true, true, false]);
}

/// Node 3 lends its vote to node 2 and gets it back, each time in so many `changes`. Node 1 may lose its disk meanwhile.
fn lending(changes: u8, campaigning: &'static [u8], asked: &'static [u8]) -> Group {
    let replacement = Some(Replacement { leaver: 3, joiner: 2, changes, is_loan: true });
    // The changes are entries enough.
    let budget = Budget { appends: 0, ..LITTLE };
    Group { members: Members { replacement, ..Members::fixed(4) }, asked, budget, ..replacing(3, changes, campaigning) }
}

#[test]
#[ignore = "takes minutes of CPU; CI runs it"]
fn a_vote_can_be_lent_and_returned() {
    let standby_campaigns = |changes| lending(changes, &[2], &[0b1001, 0b1101]);
    assert!(can_lose(standby_campaigns(2)));
    assert!(is_safe(standby_campaigns(3)));
    assert!(is_safe(lending(3, &[3], &[0b0101, 0b1101])));
}

/// Node 2 joins five voters, and node 3 leaves in so many `changes`. Those are entries enough.
fn replacing_one_of_five(changes: u8) -> Group {
    let group = Group { budget: Budget { appends: 0, ..LITTLE }, ..replacing(3, changes, &[3]) };
    Group { members: Members { size: 6, ..group.members }, asked: &[0b110101, 0b111101], ..group }
}

#[test]
#[ignore = "takes minutes of CPU; CI runs it"]
fn one_of_five_voters_can_leave() {
    assert!(is_safe(replacing_one_of_five(3)));
}

#[test]
fn one_of_five_voters_cannot_leave_in_one_entry() {
    assert!(can_lose(replacing_one_of_five(1)));
}

#[test]
fn the_log_of_a_leader_that_is_leaving_must_count() {
    let budget = Budget { appends: 0, ..LITTLE };
    let group = |rule| Group { rule, budget, asked: &[0b1100, 0b1101], ..replacing(0, 3, &[2]) };
    assert_eq!(side_by_side([Rule::OnlyCampaigners, Rule::Whole].map(group), can_lose), [true, false]);
}

#[test]
#[ignore = "takes minutes of CPU; CI runs it"]
fn a_leader_can_leave_whoever_campaigns() {
    assert!(is_safe(replacing(0, 3, &[0, 1, 2, 3])));
}

#[test]
#[ignore = "takes minutes of CPU; CI runs it"]
fn a_follower_can_leave_whoever_campaigns() {
    assert!(is_safe(replacing(3, 3, &[0, 1, 2, 3])));
}

#[test]
#[ignore = "takes minutes of CPU; CI runs it"]
fn groups_of_three_and_five_lose_nothing_with_more_faults() {
    assert!(is_safe(Group { budget: Budget { restarts: 2, ..LITTLE }, ..FIVE }));
    assert!(is_safe(Group { budget: Budget { restarts: 3, ..LITTLE }, ..THREE }));
    assert!(is_safe(Group { budget: Budget { restarts: 2, campaigns: 2, ..LITTLE }, ..THREE }));
    assert!(is_safe(Group { budget: Budget { restarts: 2, later_floors: 1, late_entries: 1, ..LITTLE }, ..THREE }));
}

#[test]
fn weaker_rules_fail_with_three_nodes() {
    for rule in [Rule::TrustTheDisk, Rule::NoTerm, Rule::NoEntry, Rule::AnyMajority, Rule::UncommittedBarrier] {
        assert!(can_lose(Group { rule, ..THREE }));
    }
}

#[test]
fn subtler_recovery_rules_can_lose_data_with_five_members() {
    let groups = [
        Group { rule: Rule::RecoveredMajority, ..FIVE },
        Group { rule: Rule::RecoveredMajorityWithLeader, ..FIVE },
        Group { rule: Rule::OneSweep, budget: Budget { restarts: 2, ..LITTLE }, ..FIVE },
    ];
    assert_eq!(side_by_side(groups, can_lose), [true; 3]);
}

#[test]
fn five_nodes_that_recover_without_one_member_can_lose_a_committed_entry() {
    assert!(can_lose(Group { rule: Rule::AllButOne, ..FIVE }));
}

/// P1 lets two of five lose their disks, and no node can tell how many have.
#[test]
fn four_of_five_nodes_that_start_after_a_blackout_survive_one_lost_disk_but_not_two() {
    let (budget, restarting, asked) = (Budget { restarts: 5, ..LITTLE }, &[1, 2, 3], &[0b11110]);
    let group = |lost_max| Group { rule: Rule::AllButOneAfterBlackout(lost_max), budget, restarting, asked, ..FIVE };
    assert_eq!(side_by_side([1, 2].map(group), can_lose), [false, true]);
}
