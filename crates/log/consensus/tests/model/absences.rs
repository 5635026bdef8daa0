//! Sweeps that do without some members: among four, five and six voters, with damage, and while the voters change.

use super::members::{Members, Stage};
use super::state::Budget;
use super::steps::{Group, Outcome, Rule};
use super::{LITTLE, THREE, can_lose, is_safe};
use crate::cases::side_by_side;

const TWO_RESTARTS: Budget = Budget { restarts: 2, ..LITTLE };

/// Node 0 leads, and it or a candidate may be absent.
const FOUR: Group = Group {
    members: Members::fixed(4),
    restarting: &[0, 1],
    campaigning: &[1, 2],
    asked: &[0b1111],
    absent: &[0b0001, 0b0100, 0b1000],
    ..THREE
};

/// The nodes 1 and 2 may lose their disks, and node 3 campaigns.
const fn large(size: u8, absent: &'static [u8]) -> Group {
    let members = Members::fixed(size);
    Group { members, budget: TWO_RESTARTS, restarting: &[1, 2], campaigning: &[3], asked: &[!0], absent, ..THREE }
}

/// The same, but no restart keeps a disk. That makes for a third of the states.
const fn six(absent: &'static [u8]) -> Group {
    Group { outcomes: &[Outcome::Wiped], ..large(6, absent) }
}

/// Node 3 has just become a learner, and gets a vote.
const GROWING: &[Stage] = &[Stage([0b0111; 2], 0b1111), Stage([0b0111, 0b1111], 0b1111), Stage([0b1111; 2], 0b1111)];

/// Node 3 loses its vote.
const SHRINKING: &[Stage] = &[
    Stage([0b1111; 2], 0b1111),
    Stage([0b1111, 0b0111], 0b1111),
    Stage([0b0111; 2], 0b1111),
    Stage([0b0111; 2], 0b1111),
    Stage([0b0111; 2], 0b0111),
];

/// Three learners get their votes at once.
const DOUBLING: &[Stage] =
    &[Stage([0b111; 2], 0b111111), Stage([0b111, 0b111111], 0b111111), Stage([0b111111; 2], 0b111111)];

/// A zone loses its two votes.
const HALVING: &[Stage] =
    &[Stage([0b111111; 2], 0b111111), Stage([0b111111, 0b1111], 0b111111), Stage([0b1111; 2], 0b111111)];

/// Node 1 may lose its disk while the members go through `stages`. Those are entries enough.
fn changing(stages: &'static [Stage], campaigning: &'static [u8], absent: &'static [u8]) -> Group {
    let (members, budget) =
        (Members { stages, ..Members::fixed(stages[0].1.count_ones() as u8) }, Budget { appends: 0, ..LITTLE });
    Group { members, budget, restarting: &[1], campaigning, asked: &[!0], absent, ..THREE }
}

#[test]
fn three_voters_do_without_nobody() {
    let group = |rule| Group { rule, absent: &[0b001, 0b010, 0b100], ..THREE };
    assert_eq!(side_by_side([Rule::Whole, Rule::NoSuspects].map(group), can_lose), [false, true]);
}

#[test]
fn four_voters_do_without_any_one() {
    assert!(!can_lose(Group { budget: Budget { backups: 1, late_entries: 1, ..LITTLE }, ..FOUR }));
}

#[test]
fn four_voters_wait_for_the_absent_one_if_two_are_damaged() {
    let budget = Budget { damages: 2, ..TWO_RESTARTS };
    let group = |rule| Group { rule, budget, absent: &[0b0001], ..large(4, &[]) };
    assert_eq!(side_by_side([Rule::Whole, Rule::NoDamage].map(group), can_lose), [false, true]);
}

#[test]
fn five_voters_need_the_fence() {
    assert!(can_lose(Group { rule: Rule::NoFence, ..large(5, &[0b00001]) }));
}

/// One node sweeps without the leader, and then another restarts and hears from all.
#[test]
#[ignore = "takes minutes of CPU; CI runs it"]
fn a_node_that_starts_must_take_over_the_fences() {
    let group = |rule| Group { rule, outcomes: &[Outcome::Wiped], ..large(5, &[0, 0b00001]) };
    assert_eq!([Rule::NoInheritance, Rule::Whole].map(group).map(is_safe), [false, true]);
}

#[test]
#[ignore = "takes minutes of CPU; CI runs it"]
fn six_voters_need_the_fence_and_do_without_a_zone_only_while_all_but_one_have_recovered() {
    assert!(!is_safe(Group { rule: Rule::NoFence, ..six(&[0b000001]) }));
    assert!(!is_safe(Group { rule: Rule::NoSuspects, ..six(&[0b100001]) }));
}

#[test]
fn a_sweep_must_meet_the_majorities_of_the_new_voters_too() {
    let group = |rule| Group { rule, ..changing(&SHRINKING[..3], &[2], &[0b0001]) };
    assert_eq!(side_by_side([Rule::Whole, Rule::OnlyOldVoters].map(group), can_lose), [false, true]);
}

#[test]
#[ignore = "takes minutes of CPU; CI runs it"]
fn four_voters_lose_nothing_with_more_faults() {
    let one_by_one = &[0b0001, 0b0010, 0b0100, 0b1000];
    assert!(is_safe(Group { asked: one_by_one, absent: &[0, 0b0001, 0b0100], ..FOUR }));
    assert!(is_safe(Group { budget: Budget { damages: 1, later_floors: 1, ..TWO_RESTARTS }, ..FOUR }));
    assert!(is_safe(Group { budget: Budget { campaigns: 2, ..LITTLE }, ..FOUR }));
}

#[test]
#[ignore = "takes minutes of CPU; CI runs it"]
fn five_voters_do_without_a_leader_or_a_candidate() {
    assert!(is_safe(Group { outcomes: &[Outcome::Wiped], ..large(5, &[0b00001, 0b01000]) }));
}

#[test]
#[ignore = "takes minutes of CPU; CI runs it"]
fn six_voters_do_without_a_leader() {
    assert!(is_safe(six(&[0b000001])));
}

#[test]
#[ignore = "takes minutes of CPU; CI runs it"]
fn six_voters_do_without_the_zone_of_a_leader_and_a_candidate() {
    assert!(is_safe(six(&[0b001001])));
}

#[test]
#[ignore = "takes minutes of CPU; CI runs it"]
fn a_fourth_vote_can_be_given_and_taken_while_a_member_is_absent() {
    assert!(is_safe(changing(GROWING, &[2, 3], &[0, 0b0001, 0b0100, 0b1000])));
    assert!(is_safe(changing(SHRINKING, &[2, 3], &[0b0001, 0b1000])));
}

#[test]
#[ignore = "takes minutes of CPU; CI runs it"]
fn three_votes_can_be_given_and_two_taken_at_once_while_members_are_absent() {
    for (stages, absent) in [(DOUBLING, &[0b000001, 0b100000]), (HALVING, &[0b000001, 0b110000])] {
        assert!(is_safe(Group { outcomes: &[Outcome::Wiped], ..changing(stages, &[2], absent) }));
    }
}
