//! What may happen in the model: Raft, restarts, and the recovery rule or a weakened form of it.

use std::collections::{BTreeMap, BTreeSet};

use roundhouse_consensus::rule::{Absence, Floor, Report, Sweep};
use roundhouse_model::NodeId;
use stateright::{Model, Property};

use super::members::Members;
use super::state::{Ballot, Bound, Budget, Disk, Inquiry, NODES_MAX, Node, Role, Standing, State};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Whole,
    /// Plain Raft.
    TrustTheDisk,
    /// The floor's term is not honoured.
    NoTerm,
    /// The floor's entry is not waited for.
    NoEntry,
    /// Any majority will do, suspects and the asker included.
    AnyMajority,
    /// A majority of recovered nodes is asked, and there is no barrier.
    RecoveredMajority,
    /// The same, and the leader must be among them, as in Viewstamped Replication.
    RecoveredMajorityWithLeader,
    OneSweep,
    /// Both sweeps do without any one member, as they would have to if a group were to start without a dead node.
    AllButOne,
    /// The same, but nodes only ever restart all at once, and at most so many lose their disks then.
    AllButOneAfterBlackout(u32),
    /// The leader answers as soon as it has appended the barrier.
    UncommittedBarrier,
    /// A sweep leaves out the log of a node that may not campaign, even if it leads.
    OnlyCampaigners,
    /// Nobody fences off the members that a sweep does without.
    NoFence,
    /// A node that starts takes over no fences.
    NoInheritance,
    /// A sweep that does without members takes all others for recovered.
    NoSuspects,
    /// It takes no notice of damage.
    NoDamage,
    /// While the voters change, it looks only at the old ones.
    OnlyOldVoters,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Campaign(u8),
    Vote {
        voter: u8,
        candidate: u8,
    },
    Win(u8),
    Append(u8),
    ChangeMembers(u8),
    /// A leader's first `len` entries reach a node's disk, which may be its own.
    Replicate {
        leader: u8,
        to: u8,
        len: u8,
    },
    ReplicateFromDeadLeader(u8),
    BackUp(u8),
    Restart(u8, Outcome),
    /// All nodes restart, and these, as bits, are wiped.
    Blackout(u8),
    /// Some nodes, as bits, answer a sweep that does without the `absent`.
    Ask {
        asker: u8,
        asked: u8,
        absent: u8,
    },
    AskBarrier {
        asker: u8,
        leader: u8,
    },
    TakeBarrier(u8),
}

/// What a restart does to a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Kept,
    Wiped,
    RolledBack,
    Damaged,
}

/// A group in which node 0 leads at first.
#[derive(Clone)]
pub struct Group {
    pub rule: Rule,
    pub members: Members,
    pub budget: Budget,
    /// Which nodes may restart. The others differ only in their numbers, so leaving them out loses little.
    pub restarting: &'static [u8],
    /// What a restart may do to their disks.
    pub outcomes: &'static [Outcome],
    pub campaigning: &'static [u8],
    /// The sets of nodes, as bits, that may answer a sweep at one moment.
    pub asked: &'static [u8],
    /// The sets of nodes, as bits, that a sweep may try to do without.
    pub absent: &'static [u8],
}

impl Model for Group {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { budget: self.budget, ..State::default() };
        state.nodes.iter_mut().for_each(|node| node.disk.term = Ballot(1, 0));
        state.nodes[0].role = Role::Leader([0; NODES_MAX]);
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(self.campaigning.iter().map(|&node| Step::Campaign(node)));
        if let Rule::AllButOneAfterBlackout(lost_max) = self.rule {
            let subsets = 0..1_u8 << self.members.size;
            steps.extend(subsets.filter(|wiped| wiped.count_ones() <= lost_max).map(Step::Blackout));
        }
        for &node in self.restarting {
            if !matches!(self.rule, Rule::AllButOneAfterBlackout(_)) {
                steps.extend(self.outcomes.iter().map(|&how| Step::Restart(node, how)));
            }
            steps.extend([Step::BackUp(node), Step::TakeBarrier(node)]);
            for &absent in self.absent {
                steps.extend(self.asked.iter().map(|&asked| Step::Ask { asker: node, asked, absent }));
            }
        }
        for (own, node) in (0..self.members.size).zip(&state.nodes) {
            steps.push(Step::ReplicateFromDeadLeader(own));
            match node.role {
                Role::Follower => {}
                Role::Candidate(_) => {
                    steps.push(Step::Win(own));
                    steps.extend((0..self.members.size).map(|voter| Step::Vote { voter, candidate: own }));
                }
                Role::Leader(_) => {
                    steps.extend([Step::Append(own), Step::ChangeMembers(own)]);
                    for other in 0..self.members.size {
                        steps.push(Step::AskBarrier { asker: other, leader: own });
                        steps.extend((1..=node.disk.log.len).map(|len| Step::Replicate {
                            leader: own,
                            to: other,
                            len,
                        }));
                    }
                }
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step)?;
        for (own, node) in next.nodes.iter_mut().enumerate() {
            // Who has acknowledged a committed entry changes nothing, and to forget it makes for far fewer states.
            if let Role::Leader(synced) = &mut node.role
                && node.disk.log.starts_with(next.committed)
            {
                let others =
                    synced.iter_mut().enumerate().filter(|(other, len)| *other != own && **len <= next.committed.len);
                others.for_each(|(_, len)| *len = 0);
            }
            if matches!(node.standing, Standing::Short(floor) if self.is_reached(floor, node)) {
                (node.standing, node.inquiry, node.held_before_damage) = Default::default();
            }
        }
        // A fence holds only against the lead or the campaign that its member had when it was raised.
        let ambitious = self.members.each(!0).filter(|&node| next.nodes[node as usize].role != Role::Follower);
        let began = if let Step::Campaign(own) = step { 1 << own } else { 0 };
        let lasting = ambitious.map(|node| 1 << node).sum::<u8>() & !began;
        next.nodes.iter_mut().for_each(|node| node.fenced &= lasting);
        // Many steps repeat an earlier one, and comparing is far cheaper than looking the state up.
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("every leader has what was committed in earlier terms", |_, state: &State| {
            let leaders = state.nodes.iter().filter(|node| matches!(node.role, Role::Leader(_)));
            let mut later = leaders.filter(|leader| leader.disk.term >= state.committed.last().0);
            !state.has_two_histories && later.all(|leader| leader.disk.log.starts_with(state.committed))
        })]
    }
}

impl Group {
    /// Gives `None` if the step is not possible.
    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Campaign(own) => {
                spend(&mut state.budget.campaigns)?;
                let node = &mut state.nodes[own as usize];
                require(node.standing == Standing::Recovered && !matches!(node.role, Role::Leader(_)))?;
                require(self.members.can_lead(own, node.disk.log.change_count()))?;
                (node.disk.term, node.role) = (Ballot(node.disk.term.0 + 1, own), Role::Candidate(1 << own));
            }
            Step::Vote { voter, candidate } => self.vote(state, voter, candidate)?,
            Step::Win(own) => {
                let node = &mut state.nodes[own as usize];
                let Role::Candidate(votes) = node.role else { return None };
                require(self.members.is_quorum(votes, node.disk.log.change_count()))?;
                node.role = Role::Leader([0; NODES_MAX]);
                node.disk.log.push(node.disk.term);
            }
            Step::Append(leader) => self.append(state, leader)?,
            Step::ChangeMembers(leader) => {
                let Disk { term, log } = &mut state.nodes[leader as usize].disk;
                require(!self.members.is_settled(log.change_count()))?;
                require(state.committed.starts_with(log.through_changes()))?;
                log.push_change(*term);
            }
            Step::Replicate { leader, to, len } => self.replicate(state, leader, to, len)?,
            Step::ReplicateFromDeadLeader(to) => {
                spend(&mut state.budget.late_entries)?;
                follow(&mut state.nodes[to as usize], state.dead_leader.take()?)?;
            }
            Step::BackUp(own) => {
                spend(&mut state.budget.backups)?;
                state.backup = Some((own, state.nodes[own as usize].disk));
            }
            Step::Restart(own, outcome) => self.restart(state, own, outcome)?,
            Step::Blackout(wiped) => {
                let outcome = |own: u8| if wiped >> own & 1 == 1 { Outcome::Wiped } else { Outcome::Kept };
                (0..self.members.size).try_for_each(|own| self.restart(state, own, outcome(own)))?;
            }
            Step::Ask { asker, asked, absent } => self.ask(state, asker, asked, absent)?,
            Step::AskBarrier { asker, leader } => {
                let Node { standing, inquiry, .. } = state.nodes[asker as usize];
                require(standing == Standing::Suspect && inquiry == Inquiry::default())?;
                self.append(state, leader)?;
                state.nodes[asker as usize].inquiry.barrier = Some(state.nodes[leader as usize].disk.log.last());
            }
            Step::TakeBarrier(own) => {
                let node = &mut state.nodes[own as usize];
                let entry = node.inquiry.barrier?;
                require(state.committed.prefix(entry.1).last() == entry || self.rule == Rule::UncommittedBarrier)?;
                self.learn(node, Floor::of_barrier(entry.into()));
            }
        }
        Some(())
    }

    fn append(&self, state: &mut State, leader: u8) -> Option<()> {
        spend(&mut state.budget.appends)?;
        let Disk { term, log } = &mut state.nodes[leader as usize].disk;
        log.push(*term);
        require(self.members.has_vote(leader, log.change_count()))
    }

    fn vote(&self, state: &mut State, voter: u8, candidate: u8) -> Option<()> {
        let (asking, node) = (state.nodes[candidate as usize], &mut state.nodes[voter as usize]);
        require(match node.standing {
            Standing::Suspect => false,
            Standing::Short(floor) => self.is_reached(floor, &asking),
            Standing::Recovered => voter != candidate,
        })?;
        require(node.fenced & 1 << candidate == 0)?;
        require(asking.disk.term >= node.disk.term && asking.disk.log.last() >= node.disk.log.last())?;
        (node.disk.term, node.role) = (asking.disk.term, Role::Follower);
        let Role::Candidate(votes) = &mut state.nodes[candidate as usize].role else { return None };
        *votes |= 1 << voter;
        Some(())
    }

    fn replicate(&self, state: &mut State, leader: u8, to: u8, len: u8) -> Option<()> {
        let Disk { term, log } = state.nodes[leader as usize].disk;
        let (changes, log) = (log.change_count(), log.prefix(len));
        if to != leader {
            require(self.members.stages.is_empty() || self.members.after(changes) & 1 << to != 0)?;
            require(state.nodes[to as usize].fenced & 1 << leader == 0)?;
            follow(&mut state.nodes[to as usize], Disk { term, log })?;
        }
        // The leader never hears that a follower has lost what it acknowledged, which is the worst case.
        let Role::Leader(synced) = &mut state.nodes[leader as usize].role else { return None };
        synced[to as usize] = len.max(synced[to as usize]);
        let holders = (0..self.members.size).filter(|&node| synced[node as usize] >= len).map(|node| 1 << node).sum();
        if log.last().0 == term && self.members.is_quorum(holders, changes) && !state.committed.starts_with(log) {
            state.has_two_histories |= !log.starts_with(state.committed);
            state.committed = log;
        }
        Some(())
    }

    fn restart(&self, state: &mut State, own: u8, outcome: Outcome) -> Option<()> {
        spend(&mut state.budget.restarts)?;
        let Node { mut disk, role, mut held_before_damage, .. } = state.nodes[own as usize];
        if let Role::Leader(synced) = role {
            state.dead_leader = Some(disk).filter(|_| state.budget.late_entries > 0);
            // Only its own entries can be unsynced.
            while disk.log.len > synced[own as usize] && disk.log.last().0 == disk.term {
                disk.log = disk.log.prefix(disk.log.len - 1);
            }
        }
        let disk = match outcome {
            Outcome::Kept => disk,
            Outcome::Wiped => Disk::default(),
            Outcome::RolledBack => state.backup.take().filter(|&(owner, _)| owner == own)?.1,
            Outcome::Damaged => {
                spend(&mut state.budget.damages)?;
                held_before_damage = held_before_damage.max(Some(disk.log.last()));
                Disk { log: disk.log.prefix(disk.log.len.checked_sub(1)?), ..disk }
            }
        };
        let is_lost = matches!(outcome, Outcome::Wiped | Outcome::RolledBack);
        state.losers |= u8::from(is_lost) << own;
        state.damaged |= u8::from(outcome == Outcome::Damaged) << own;
        let standing = if self.rule == Rule::TrustTheDisk { Standing::Recovered } else { Standing::Suspect };
        let held_before_damage = held_before_damage.filter(|_| !is_lost);
        state.nodes[own as usize] = Node { disk, standing, held_before_damage, ..Node::default() };
        // Damage shows, so by itself it must do no harm even to most disks.
        require(state.losers == 0 || 2 * (state.losers | state.damaged).count_ones() < self.members.size.into())
    }

    fn ask(&self, state: &mut State, asker: u8, asked: u8, absent: u8) -> Option<()> {
        let Node { standing, mut inquiry, .. } = state.nodes[asker as usize];
        require(standing != Standing::Recovered && inquiry.barrier.is_none())?;
        if standing != Standing::Suspect && inquiry == Inquiry::default() {
            spend(&mut state.budget.later_floors)?;
        }
        require(absent & 1 << asker == 0 && (inquiry.answered == 0 || inquiry.absent == absent))?;
        inquiry.absent = absent;
        let asked = asked & !inquiry.answered & !(1 << asker) & !absent;
        let others: Vec<_> = self.members.each(asked).map(|other| state.nodes[other as usize]).collect();
        require(!others.is_empty())?;
        let (mut floor, mut longest) = (Floor::from(inquiry.seen), inquiry.longest);
        for id in self.members.each(asked | 1 << asker) {
            let node = state.nodes[id as usize];
            state.nodes[id as usize].fenced |= if self.rule == Rule::NoFence { 0 } else { absent };
            if standing == Standing::Suspect && self.rule != Rule::NoInheritance {
                state.nodes[asker as usize].fenced |= node.fenced & !(1 << asker);
            }
            inquiry.suspects |= u8::from(absent != 0 && node.standing != Standing::Recovered) << id;
            inquiry.damaged |= u8::from(node.held_before_damage.is_some()) << id;
            inquiry.feared = inquiry.feared.max(node.held_before_damage.unwrap_or_default());
            let changes = node.disk.log.change_count();
            let leads = matches!(node.role, Role::Leader(_)) && self.rule != Rule::OnlyCampaigners;
            let report =
                Report { can_lead: leads || self.members.can_lead(id, changes), ..self.report(node.holds(), changes) };
            floor = Floor::of_whoever_answered([&report, &self.report(floor.into(), changes)]);
            if !self.members.is_fixed() {
                longest = longest.max((node.disk.log.last(), changes));
            }
        }
        let (node, answered, seen) = (&mut state.nodes[asker as usize], inquiry.answered | asked, floor.into());
        let is_enough = match self.rule {
            Rule::AnyMajority => self.members.is_quorum(answered | 1 << asker, 0),
            Rule::RecoveredMajority | Rule::RecoveredMajorityWithLeader => {
                let leads =
                    |other: &Node| matches!(other.role, Role::Leader(_)) && floor.term == other.disk.term.into();
                self.members.is_quorum(asked, 0)
                    && others.iter().all(|other| other.standing == Standing::Recovered)
                    && (self.rule == Rule::RecoveredMajority || others.iter().any(leads))
            }
            _ => false,
        };
        let (heard, all) = (answered | 1 << asker, self.members.after(longest.1));
        let is_excused =
            matches!(self.rule, Rule::AllButOne | Rule::AllButOneAfterBlackout(_)) && (all & !heard).count_ones() == 1;
        let inquiry = Inquiry { answered, seen, longest, ..inquiry };
        match self.sweep(asker, if is_excused { all } else { heard }, inquiry) {
            _ if is_enough => self.learn(node, floor),
            None => node.inquiry = inquiry,
            Some(both) if inquiry.is_second_sweep || self.rule == Rule::OneSweep => {
                self.learn(node, Floor::of_sweeps(both, both));
            }
            Some(first) => {
                let seen = Floor::of_sweeps(first, first).into();
                node.inquiry = Inquiry { seen, is_second_sweep: true, ..Inquiry::default() };
            }
        }
        Some(())
    }

    fn learn(&self, node: &mut Node, floor: Floor) {
        if let Standing::Short(earlier) = node.standing {
            node.standing = Standing::Short(Floor::from(earlier).relax(floor).into());
        } else {
            node.standing = Standing::Short(floor.into());
            if self.rule != Rule::NoTerm {
                node.disk.term = node.disk.term.max(Bound::from(floor).0);
            }
        }
        node.inquiry = Inquiry::default();
    }

    fn sweep(&self, asker: u8, answered: u8, inquiry: Inquiry) -> Option<Sweep> {
        let (Inquiry { absent, suspects, damaged, feared, .. }, changes) = (inquiry, inquiry.longest.1);
        require(self.members.after(changes) & !answered & !absent == 0)?;
        let mut summed = Report { has_beginning: true, ..self.report(inquiry.seen, changes) };
        let sets = self.members.voters(changes).into_iter().take(if self.rule == Rule::OnlyOldVoters { 1 } else { 2 });
        summed.voters = sets.map(|voters| self.ids(voters)).collect();
        let report = |node: u8| {
            let is_damaged = damaged & 1 << node != 0 && (self.rule != Rule::NoDamage || absent == 0);
            (NodeId(node.into()), Report { held_before_damage: is_damaged.then(|| feared.into()), ..summed.clone() })
        };
        let mut reports = BTreeMap::from_iter(self.members.each(answered).map(report));
        let recovered = self.ids(if self.rule == Rule::NoSuspects { !0 } else { !suspects });
        Absence { fenced: self.ids(absent), recovered, ..Absence::default() }
            .excuse(NodeId(asker.into()), &mut reports);
        Sweep::of(&reports).ok()
    }

    fn report(&self, holds: Bound, changes: u8) -> Report {
        Report {
            holds: holds.into(),
            can_lead: true,
            members: self.ids(self.members.after(changes)),
            ..Report::default()
        }
    }

    fn ids(&self, nodes: u8) -> BTreeSet<NodeId> {
        self.members.each(nodes).map(|node| NodeId(node.into())).collect()
    }

    fn is_reached(&self, floor: Bound, by: &Node) -> bool {
        self.rule == Rule::NoEntry || Floor::from(floor).is_reached_by(by.disk.log.last().into())
    }
}

fn follow(node: &mut Node, sent: Disk) -> Option<()> {
    require(node.standing != Standing::Suspect && sent.term >= node.disk.term)?;
    let log = if node.disk.log.starts_with(sent.log) { node.disk.log } else { sent.log };
    (node.disk, node.role) = (Disk { term: sent.term, log }, Role::Follower);
    Some(())
}

fn spend(budget: &mut u8) -> Option<()> {
    budget.checked_sub(1).map(|left| *budget = left)
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
