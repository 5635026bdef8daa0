//! One change to a graph.

use std::fmt;

/// What an update does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum Op {
    /// Add an edge, or set its weight.
    Insert,
    /// Remove an edge.
    Delete,
    /// Remove every edge of a left vertex of a bipartite graph.
    DeleteLeft,
    /// Remove every edge of a right vertex of a bipartite graph.
    DeleteRight,
    /// Remove every edge of a vertex of an undirected graph.
    DeleteVertex,
    /// Set how many pairs the right vertex `src` may be in.
    Capacity,
    /// Ask that `owner` hold an edge as a pair. The batch's result says whether that was granted.
    Claim,
    /// End a claim, if `owner` holds it.
    Release,
    /// Say that an edge is in the matching. Only the engine makes these, to move a result to other cells.
    Pair,
    /// The same for a pair that `owner` holds, whatever the capacity.
    ClaimedPair,
    /// As [`Op::Claim`], but granted only if `owner` holds the pair already.
    Renew,
    /// Remove every edge of a left vertex that is not claimed.
    ClearLeft,
    /// The same for a right vertex.
    ClearRight,
    /// Say that a batch of the time `src` starts. Only the log makes these, and only for graphs that have deadlines.
    Time,
    /// Remove an edge, and ignore its inserts for a [`Term`].
    Block,
    /// Clear a left vertex after a [`Term`]. An edge that is claimed then goes when its claim ends.
    ExpireLeft,
    /// The same for a right vertex.
    ExpireRight,
    /// Remove every edge of a left vertex, and ignore its inserts for a [`Term`].
    RetireLeft,
    /// The same for a right vertex.
    RetireRight,
    /// End an edge's claim after a [`Term`], whoever holds it. Moves and backups keep a claim's deadline by this.
    ExpireClaim,
    /// Remove an edge, if it is claimed, when that claim ends. They keep what an expired vertex has left by this.
    DeleteOnRelease,
    /// Part of a [`Naming`](crate::Naming). Only the engine makes these, in a graph with text ids.
    Name,
    /// Say which group the next claim is in, whose members are granted all or none. Only a gateway makes these, from format 17 on.
    Group,
    /// As [`Op::Block`], unless another than `owner` holds the pair. From format 17 on.
    Decline,
    /// Bar paths from an edge, until it is opened or deleted. From format 17 on, as are the next two.
    Close,
    /// Let paths use an edge again.
    Open,
    /// Set the amount that travels from `src` to `dst`. With 0, none does.
    Demand,
    /// Remove an edge at once, or when its claim ends if it has one. From format 17 on.
    Withdraw,
    /// Make `src` count as a vertex of a graph of betweenness, with or without edges, until it is deleted. From format 17 on.
    InsertVertex,
}

/// How long an update holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Term {
    /// For so many milliseconds from the time of its batch.
    For(u32),
    /// Until this batch time, in milliseconds since 1970.
    Until(u64),
}

impl Term {
    /// The longest duration: a week.
    pub const MS_MAX: u32 = 604_800_000;
    /// The latest deadline.
    pub const UNTIL_MAX: u64 = (1 << 48) - 1;

    /// `ms`, if a duration may be so long.
    pub fn checked_ms(ms: u64) -> Result<u32, &'static str> {
        let allowed = u32::try_from(ms).ok().filter(|ms| (1..=Self::MS_MAX).contains(ms));
        allowed.ok_or("a duration is from 1 to 604800000 milliseconds")
    }

    /// When it runs out, if its batch has the time `now_ms`.
    pub fn deadline_ms(self, now_ms: u64) -> u64 {
        match self {
            Self::For(ms) => now_ms.saturating_add(ms.into()),
            Self::Until(at_ms) => at_ms,
        }
        .min(Self::UNTIL_MAX)
    }
}

impl fmt::Display for Term {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::For(ms) => write!(f, "{ms}"),
            Self::Until(at_ms) => write!(f, "@{at_ms}"),
        }
    }
}

impl Op {
    /// Every operation, in the order of their codes.
    pub const ALL: [Op; 29] = [
        Op::Insert,
        Op::Delete,
        Op::DeleteLeft,
        Op::DeleteRight,
        Op::DeleteVertex,
        Op::Capacity,
        Op::Claim,
        Op::Release,
        Op::Pair,
        Op::ClaimedPair,
        Op::Renew,
        Op::ClearLeft,
        Op::ClearRight,
        Op::Time,
        Op::Block,
        Op::ExpireLeft,
        Op::ExpireRight,
        Op::RetireLeft,
        Op::RetireRight,
        Op::ExpireClaim,
        Op::DeleteOnRelease,
        Op::Name,
        Op::Group,
        Op::Decline,
        Op::Close,
        Op::Open,
        Op::Demand,
        Op::Withdraw,
        Op::InsertVertex,
    ];

    /// Whether it names no vertex, and goes to every cell.
    #[inline]
    pub fn is_for_all(self) -> bool {
        matches!(self, Op::Time | Op::Group)
    }

    /// Whether it names an edge, and so has a `dst`.
    #[inline]
    pub fn is_on_edge(self) -> bool {
        !self.is_on_left()
            && !self.is_on_right()
            && !matches!(self, Op::DeleteVertex | Op::InsertVertex)
            && !self.is_for_all()
    }

    /// Whether it is on the left vertex `src`.
    #[inline]
    pub fn is_on_left(self) -> bool {
        matches!(self, Op::DeleteLeft | Op::ClearLeft | Op::ExpireLeft | Op::RetireLeft)
    }

    /// Whether it is on the right vertex `src`.
    #[inline]
    pub fn is_on_right(self) -> bool {
        matches!(self, Op::DeleteRight | Op::Capacity | Op::ClearRight | Op::ExpireRight | Op::RetireRight)
    }

    /// Whether it must have a [`Term`]. A claim may.
    #[inline]
    pub fn needs_term(self) -> bool {
        self.blocks()
            || matches!(self, Op::ExpireLeft | Op::ExpireRight | Op::RetireLeft | Op::RetireRight | Op::ExpireClaim)
    }

    /// Whether it may remove an edge and ignore its inserts.
    #[inline]
    pub fn blocks(self) -> bool {
        matches!(self, Op::Block | Op::Decline)
    }

    /// Whether it says what is to happen later, as a move or a backup keeps it.
    pub fn is_deferred(self) -> bool {
        self.needs_term() || matches!(self, Op::DeleteOnRelease | Op::Withdraw)
    }

    /// Whether it asks for a pair, and so is judged after the other updates of its batch.
    #[inline]
    pub fn is_claim(self) -> bool {
        matches!(self, Op::Claim | Op::Renew)
    }

    /// Whether it is a claim, or says which group one is in.
    #[inline]
    pub fn is_judged(self) -> bool {
        self.is_claim() || self == Op::Group
    }

    /// Whether only a graph of betweenness takes it.
    pub fn is_of_freight(self) -> bool {
        matches!(self, Op::Close | Op::Open | Op::Demand | Op::InsertVertex)
    }

    /// What a request calls it.
    pub fn name(self) -> &'static str {
        match self {
            Op::Insert => "insert",
            Op::Delete => "delete",
            Op::DeleteLeft => "delete_left",
            Op::DeleteRight => "delete_right",
            Op::DeleteVertex => "delete_vertex",
            Op::Capacity => "capacity",
            Op::Claim => "claim",
            Op::Release => "release",
            Op::Pair => "pair",
            Op::ClaimedPair => "claimed_pair",
            Op::Renew => "renew",
            Op::ClearLeft => "clear_left",
            Op::ClearRight => "clear_right",
            Op::Time => "time",
            Op::Block => "block",
            Op::ExpireLeft => "expire_left",
            Op::ExpireRight => "expire_right",
            Op::RetireLeft => "retire_left",
            Op::RetireRight => "retire_right",
            Op::ExpireClaim => "expire_claim",
            Op::DeleteOnRelease => "delete_on_release",
            Op::Name => "name",
            Op::Group => "group",
            Op::Decline => "decline",
            Op::Close => "close",
            Op::Open => "open",
            Op::Demand => "demand",
            Op::Withdraw => "withdraw",
            Op::InsertVertex => "insert_vertex",
        }
    }
}

/// One change to a graph, with the user's own vertex ids. It displays as its line of CSV.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Update {
    /// What it does.
    pub op: Op,
    /// The edge's first (left) end, or the vertex that the operation is on.
    pub src: u64,
    /// The edge's second (right) end; 0 for an operation on a vertex.
    pub dst: u64,
    /// An inserted edge's weight, the capacity or the demand that is set, or one more than a [`Term::For`]; 1 otherwise.
    pub weight: u32,
    /// Whose claim it is, or a [`Term::Until`], or 1 in a [closed insert](Update::closed); 0 otherwise.
    pub owner: u64,
}

/// Set in an [`Op::Time`] from format 16 on. A cell learns a job's format only after it has applied that job's updates.
const LIFTS_PAST_BARS: u64 = 1 << 62;
/// Set in the weight of a claim that is in a group. No duration needs this bit.
const IS_MEMBER: u32 = 1 << 31;
/// The same for a claim that is [only for an unclaimed load](Update::if_unclaimed).
const IF_UNCLAIMED: u32 = 1 << 30;
/// In an [`Op::Group`], in the place of the number of members since its group began: its claim is [alone](Update::alone).
const ALONE: u32 = u32::MAX;

impl Update {
    /// The most claims in a group.
    pub const GROUP_MAX: usize = 8;

    /// The format from which a claim [with a condition](Update::has_condition) is judged at its place among the others.
    pub const CONDITIONS_FORMAT: crate::FormatVersion = crate::FormatVersion(18);

    /// The most pairs that a right vertex can be allowed.
    pub const CAPACITY_MAX: u32 = 1_000_000;
    /// No client can set this capacity. It means 1, for a right vertex that is about to be given more claimed pairs than that.
    pub const COUNTED_CAPACITY: u32 = u32::MAX;

    /// Adds an edge of weight 1.
    pub const fn insert(src: u64, dst: u64) -> Self {
        Self::weighted(src, dst, 1)
    }

    /// Adds an edge, or sets its weight.
    pub const fn weighted(src: u64, dst: u64, weight: u32) -> Self {
        Self { op: Op::Insert, src, dst, weight, owner: 0 }
    }

    /// Removes an edge.
    pub const fn delete(src: u64, dst: u64) -> Self {
        Self { op: Op::Delete, ..Self::insert(src, dst) }
    }

    /// One of the operations on `vertex`.
    pub const fn on_vertex(op: Op, vertex: u64) -> Self {
        Self { op, ..Self::insert(vertex, 0) }
    }

    /// Sets the `amount` that travels from `origin` to `destination`.
    pub const fn demand(origin: u64, destination: u64, amount: u32) -> Self {
        Self { op: Op::Demand, ..Self::weighted(origin, destination, amount) }
    }

    /// The same insert, which also closes its edge. Only the engine makes these, to move a closed edge in one piece.
    #[must_use]
    pub const fn closed(self) -> Self {
        Self { owner: 1, ..self }
    }

    /// Whether it was made by [`Update::closed`].
    #[inline]
    pub fn is_closed_insert(&self) -> bool {
        self.op == Op::Insert && self.owner == 1
    }

    /// Lets `right` be in up to `capacity` pairs.
    pub const fn capacity(right: u64, capacity: u32) -> Self {
        Self { weight: capacity, ..Self::on_vertex(Op::Capacity, right) }
    }

    /// Asks that `owner` hold a pair.
    pub const fn claim(left: u64, right: u64, owner: u64) -> Self {
        Self { op: Op::Claim, owner, ..Self::insert(left, right) }
    }

    /// Ends `owner`'s claim on a pair.
    pub const fn release(left: u64, right: u64, owner: u64) -> Self {
        Self { op: Op::Release, owner, ..Self::insert(left, right) }
    }

    /// Says that an edge is in the matching.
    pub const fn pair(left: u64, right: u64) -> Self {
        Self { op: Op::Pair, ..Self::insert(left, right) }
    }

    /// Says that an edge is in the matching, and that `owner` holds it.
    pub const fn claimed_pair(left: u64, right: u64, owner: u64) -> Self {
        Self { op: Op::ClaimedPair, owner, ..Self::insert(left, right) }
    }

    /// Asks that `owner` go on holding a pair.
    pub const fn renew(left: u64, right: u64, owner: u64) -> Self {
        Self { op: Op::Renew, owner, ..Self::insert(left, right) }
    }

    /// Keeps a pair apart for `ttl_ms`, unless another than `owner` holds it.
    pub const fn decline(left: u64, right: u64, owner: u64, ttl_ms: u32) -> Self {
        Self { op: Op::Decline, owner, ..Self::insert(left, right) }.lasting(ttl_ms)
    }

    /// What puts this claim, with its duration, in a group: an [`Op::Group`], and the claim that must follow it.
    ///
    /// The group began `back` members before this one, counting those of all groups. The member's `tag` decides no
    /// verdict, and is what a refusal that concerns it alone is filed under.
    pub const fn in_group(self, back: u32, tag: u64) -> [Self; 2] {
        [Self { weight: back, ..Self::on_vertex(Op::Group, tag) }, Self { weight: self.weight | IS_MEMBER, ..self }]
    }

    /// The same for a claim that is in no group, and needs a `tag` because it [has a condition](Update::has_condition).
    pub const fn alone(self, tag: u64) -> [Self; 2] {
        self.in_group(ALONE, tag)
    }

    /// Such a claim as it was before.
    #[must_use]
    pub const fn untagged(self) -> Self {
        Self { weight: self.weight & !IS_MEMBER, ..self }
    }

    /// Whether it is the [`Op::Group`] of such a claim.
    pub fn is_lone_tag(&self) -> bool {
        self.op == Op::Group && self.weight == ALONE
    }

    /// The same claim, with its duration, but refused if its left vertex has any claim by then, even its owner's on that pair.
    #[must_use]
    pub const fn if_unclaimed(self) -> Self {
        Self { weight: self.weight | IF_UNCLAIMED, ..self }
    }

    /// Whether it was made by [`Update::if_unclaimed`].
    pub fn is_if_unclaimed(&self) -> bool {
        self.op == Op::Claim && self.weight & IF_UNCLAIMED != 0
    }

    /// Whether it is a claim that may be refused although its owner has the pair in the result.
    pub fn has_condition(&self) -> bool {
        self.op == Op::Renew || self.is_if_unclaimed()
    }

    /// Whether it is a claim that is [in a group](Update::in_group), or [alone](Update::alone).
    #[inline]
    pub fn is_member(&self) -> bool {
        self.op.is_claim() && self.weight & IS_MEMBER != 0
    }

    /// One of the operations on an edge that need no other number.
    pub const fn on_edge(op: Op, src: u64, dst: u64) -> Self {
        Self { op, ..Self::insert(src, dst) }
    }

    /// Says that a batch of this time starts.
    pub const fn time(time_ms: u64) -> Self {
        Self::on_vertex(Op::Time, time_ms | LIFTS_PAST_BARS)
    }

    /// The same under the rule of format 15, by which a block or a retirement whose time has passed lasts to the end of its batch.
    pub const fn time_in_format_15(time_ms: u64) -> Self {
        Self::on_vertex(Op::Time, time_ms)
    }

    /// The time that an [`Op::Time`] tells, and whether it was made by [`Update::time`].
    pub const fn told_time(&self) -> (u64, bool) {
        (self.src & !LIFTS_PAST_BARS, self.src & LIFTS_PAST_BARS != 0)
    }

    /// The same claim, or operation that [needs a term](Op::needs_term), for `ttl_ms` from the time of its batch.
    #[must_use]
    pub const fn lasting(self, ttl_ms: u32) -> Self {
        Self { weight: ttl_ms.saturating_add(1), ..self }
    }

    /// The same operation that [needs a term](Op::needs_term), until a batch time. A claim has no room for one.
    #[must_use]
    pub const fn until(self, deadline_ms: u64) -> Self {
        Self { weight: 1, owner: deadline_ms, ..self }
    }

    /// How long it holds, if it has an end.
    #[inline]
    pub fn term(&self) -> Option<Term> {
        match if self.op.is_claim() { self.weight & !(IS_MEMBER | IF_UNCLAIMED) } else { self.weight } {
            _ if !self.op.needs_term() && !self.op.is_claim() => None,
            ..=1 => self.op.needs_term().then_some(Term::Until(self.owner)),
            more => Some(Term::For(more - 1)),
        }
    }

    /// Whether the graph may have to remember one of its vertices from now on.
    #[inline]
    pub fn may_make_vertex(&self) -> bool {
        match self.op {
            Op::Capacity => self.weight != 1,
            Op::Demand => self.weight > 0,
            Op::InsertVertex => true,
            op => op == Op::Insert || (op.needs_term() && op != Op::ExpireClaim),
        }
    }

    /// The numbers that follow the operation's name in its line of CSV. Its [`Update::term`] comes after them.
    #[inline]
    pub fn fields(&self) -> impl Iterator<Item = u64> + use<> {
        let last = match self.op {
            Op::Insert if self.weight != 1 => Some(self.weight.into()),
            Op::Capacity | Op::Group | Op::Demand => Some(self.weight.into()),
            Op::Claim | Op::Renew | Op::Release | Op::Decline | Op::ClaimedPair => Some(self.owner),
            _ => None,
        };
        [Some(self.src), self.op.is_on_edge().then_some(self.dst), last].into_iter().flatten()
    }
}

impl fmt::Display for Update {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.op.name())?;
        self.fields().try_for_each(|field| write!(f, ",{field}"))?;
        self.term().map_or(Ok(()), |term| write!(f, ",{term}"))
    }
}
