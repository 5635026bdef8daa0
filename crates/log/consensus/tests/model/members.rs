//! Who is in the group, which depends on how many changes a log holds. Sets of nodes are bits.

/// The group's nodes, of which one may be taking the place of another.
#[derive(Clone, Copy, Debug)]
pub struct Members {
    pub size: u8,
    pub replacement: Option<Replacement>,
    /// In place of a replacement: the group at first, and after each change.
    pub stages: &'static [Stage],
}

/// Two sets of voters, which differ while they are being changed, and the members.
#[derive(Clone, Copy, Debug)]
pub struct Stage(pub [u8; 2], pub u8);

/// A replacement whose joint configuration has committed. The first change takes the leaver's vote.
#[derive(Clone, Copy, Debug)]
pub struct Replacement {
    pub leaver: u8,
    pub joiner: u8,
    /// How many changes there are. The last takes the leaver out of the group.
    pub changes: u8,
    /// Whether the vote then goes back: the leaver becomes a learner, there is a joint configuration, and the joiner leaves likewise.
    pub is_loan: bool,
}

impl Replacement {
    /// The one that is under way after so many `changes`, and how many of its own have been made.
    fn current(self, changes: u8) -> (Self, u8) {
        let back = Self { leaver: self.joiner, joiner: self.leaver, is_loan: false, ..self };
        changes.checked_sub(self.changes + 2).map_or((self, changes), |changes| (back, changes))
    }
}

impl Members {
    pub const fn fixed(size: u8) -> Self {
        Self { size, replacement: None, stages: &[] }
    }

    pub fn each(self, nodes: u8) -> impl Iterator<Item = u8> {
        (0..self.size).filter(move |node| nodes & 1 << node != 0)
    }

    /// Whether `nodes` can elect or commit after so many `changes`.
    pub fn is_quorum(self, nodes: u8, changes: u8) -> bool {
        self.voters(changes).iter().all(|voters| 2 * (nodes & voters).count_ones() > voters.count_ones())
    }

    /// The two sets of voters after so many `changes`.
    pub fn voters(self, changes: u8) -> [u8; 2] {
        match self.current(changes) {
            Some((Replacement { leaver, joiner, .. }, made)) => {
                [leaver, if made > 0 { leaver } else { joiner }].map(|node| self.all() ^ 1 << node)
            }
            None => self.stages.get(usize::from(changes)).map_or([self.all(); 2], |stage| stage.0),
        }
    }

    pub fn is_fixed(self) -> bool {
        self.replacement.is_none() && self.stages.is_empty()
    }

    /// The members after so many `changes`.
    pub fn after(self, changes: u8) -> u8 {
        if let Some(stage) = self.stages.get(usize::from(changes)) {
            return stage.1;
        }
        self.all() ^ self.current(changes).filter(|&(it, made)| it.changes == made).map_or(0, |(it, _)| 1 << it.leaver)
    }

    pub fn has_vote(self, node: u8, changes: u8) -> bool {
        self.voters(changes).iter().any(|voters| voters & 1 << node != 0)
    }

    /// Whether `node` votes, or did until the last change, which may not be committed.
    pub fn can_lead(self, node: u8, changes: u8) -> bool {
        self.has_vote(node, changes.saturating_sub(1)) || (!self.stages.is_empty() && self.has_vote(node, changes))
    }

    pub fn is_settled(self, changes: u8) -> bool {
        usize::from(changes) + 1 >= self.stages.len()
            && self.current(changes).is_none_or(|(it, made)| it.changes == made && !it.is_loan)
    }

    fn current(self, changes: u8) -> Option<(Replacement, u8)> {
        self.replacement.map(|it| it.current(changes))
    }

    fn all(self) -> u8 {
        (1 << self.size) - 1
    }
}
