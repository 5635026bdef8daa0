//! Which updates each kind of graph takes.

use crate::{Decimal, Op, Term, Update};

/// The operation called `name`.
#[inline]
pub fn op_named(name: &[u8]) -> Result<Op, &'static str> {
    match name {
        b"insert" => Ok(Op::Insert),
        b"delete" => Ok(Op::Delete),
        b"delete_left" => Ok(Op::DeleteLeft),
        b"delete_right" => Ok(Op::DeleteRight),
        b"delete_vertex" => Ok(Op::DeleteVertex),
        b"insert_vertex" => Ok(Op::InsertVertex),
        b"close" => Ok(Op::Close),
        b"open" => Ok(Op::Open),
        b"demand" => Ok(Op::Demand),
        b"capacity" => Ok(Op::Capacity),
        b"release" => Ok(Op::Release),
        b"clear_left" => Ok(Op::ClearLeft),
        b"clear_right" => Ok(Op::ClearRight),
        b"expire_left" => Ok(Op::ExpireLeft),
        b"expire_right" => Ok(Op::ExpireRight),
        b"retire_left" => Ok(Op::RetireLeft),
        b"retire_right" => Ok(Op::RetireRight),
        b"block" => Ok(Op::Block),
        b"decline" => Ok(Op::Decline),
        b"withdraw" => Ok(Op::Withdraw),
        b"expire_claim" => Ok(Op::ExpireClaim),
        b"delete_on_release" => Ok(Op::DeleteOnRelease),
        _ => Err("the op is not insert, delete, delete_left, delete_right, delete_vertex, capacity, release, block, \
                  decline, withdraw, insert_vertex, close, open, demand, or clear, expire or retire with _left or _right"),
    }
}

/// What kind of graph the updates are for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    /// Edges go from a left vertex to a right one, and have no weights.
    Bipartite,
    /// The same, with weights.
    WeightedBipartite,
    /// Edges have weights, and two different ends.
    Undirected,
    /// The same, and they lead from `src` to `dst` only.
    Directed,
}

/// All that decides how a graph's updates are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rules {
    /// Which updates it takes.
    pub shape: Shape,
    /// To how many places its weights are rounded. Without that, they must be whole.
    pub decimals: Option<u8>,
    /// If its edges have costs: what a left vertex without a pair costs. An edge then weighs that less its own cost.
    pub unmatched_cost: Option<u32>,
    /// Whether its vertices are called by texts.
    pub has_text_ids: bool,
}

impl From<Shape> for Rules {
    fn from(shape: Shape) -> Self {
        Self { shape, decimals: None, unmatched_cost: None, has_text_ids: false }
    }
}

impl Rules {
    /// The most places that weights may have.
    pub const DECIMALS_MAX: u8 = 6;

    /// The [`Fields::weight`] of an update whose weight is `written` so. With two decimals, 9.5 is 950, and no weight is 100.
    pub fn weight(self, op: Op, written: Option<Decimal>) -> Result<Option<u64>, &'static str> {
        if let Some(unmatched_cost) = self.unmatched_cost.filter(|_| op == Op::Insert) {
            let cost = self.amount(written.ok_or("the cost is missing")?);
            let weight = cost.and_then(|cost| unmatched_cost.checked_sub(cost)).filter(|&weight| weight > 0);
            let fault =
                "a cost is at least 0 and less than the graph's unmatched_cost, and whole unless it has decimals";
            return Ok(Some(weight.ok_or(fault)?.into()));
        }
        let Some(places) = self.decimals.filter(|_| op == Op::Insert) else {
            let fault = match op {
                Op::Demand => "an amount is a whole number from 0 to 4294967295",
                _ => "a weight is a whole number from 1 to 4294967295, unless the graph is created with decimals",
            };
            return written.map(|weight| weight.whole().ok_or(fault)).transpose();
        };
        match written.unwrap_or(1.into()).scaled(places) {
            Some(0) => Err("the weight rounds to 0 with the graph's decimals"),
            Some(weight) if weight <= u32::MAX.into() => Ok(Some(weight)),
            _ => Err("a weight times 10 to the power of the graph's decimals is from 1 to 4294967295"),
        }
    }

    /// A number that is `written` so, in the graph's smallest unit, if it fits.
    pub fn amount(self, written: Decimal) -> Option<u32> {
        self.decimals.map_or(written.whole(), |places| written.scaled(places))?.try_into().ok()
    }

    /// Whether clients write weights just as they are stored.
    #[inline]
    pub fn is_plain(self) -> bool {
        self.decimals.is_none() && self.unmatched_cost.is_none()
    }

    /// What clients write for an edge of this `weight`, in the smallest unit: its cost, if it has one. It is its own inverse.
    #[inline]
    pub fn written(self, weight: u32) -> u32 {
        self.unmatched_cost.map_or(weight, |unmatched_cost| unmatched_cost.wrapping_sub(weight))
    }

    /// What so many `pairs` of this total `weight` cost, if edges have costs.
    pub fn total_cost(self, pairs: u64, weight: u64) -> Option<u64> {
        self.unmatched_cost.map(|unmatched_cost| pairs.wrapping_mul(unmatched_cost.into()).wrapping_sub(weight))
    }

    /// An amount in the smallest unit, with its point.
    pub fn decimal(self, amount: impl Into<u64>) -> Decimal {
        Decimal::of(amount.into(), self.decimals.unwrap_or(0))
    }
}

/// An update's numbers after `src`, in a format that names them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fields {
    /// The other end of an edge.
    pub dst: Option<u64>,
    /// An inserted edge's weight, in the graph's smallest unit.
    pub weight: Option<u64>,
    /// The capacity that is set.
    pub capacity: Option<u64>,
    /// Whose claim is released or declined.
    pub owner: Option<u64>,
    /// For how many milliseconds it holds.
    pub ttl_ms: Option<u64>,
    /// Or until which batch time.
    pub until_ms: Option<u64>,
}

impl Shape {
    /// The shape of a graph with two sides or one, with weights or none, and with directions or none.
    pub fn of(is_bipartite: bool, is_weighted: bool, is_directed: bool) -> Self {
        match (is_bipartite, is_weighted) {
            (true, false) => Self::Bipartite,
            (true, true) => Self::WeightedBipartite,
            (false, _) if is_directed => Self::Directed,
            (false, _) => Self::Undirected,
        }
    }

    /// Whether left 7 and right 7 are different vertices.
    pub fn has_sides(self) -> bool {
        matches!(self, Self::Bipartite | Self::WeightedBipartite)
    }

    /// An edge's ends in the one order that stands for it.
    pub fn ordered<I: Ord>(self, src: I, dst: I) -> (I, I) {
        if self == Self::Undirected && dst < src { (dst, src) } else { (src, dst) }
    }

    /// The update whose line of CSV has these numbers, if this kind of graph takes it.
    #[inline]
    pub fn update(self, op: Op, src: u64, second: Option<u64>, third: Option<u64>) -> Result<Update, &'static str> {
        let fields = match op {
            Op::Capacity if third.is_some() => return Err("there are too many fields"),
            Op::Capacity => Fields { capacity: second, ..Fields::default() },
            Op::Release | Op::Decline => Fields { dst: second, owner: third, ..Fields::default() },
            Op::Block | Op::ExpireClaim => Fields { dst: second, ttl_ms: third, ..Fields::default() },
            _ if op.needs_term() && third.is_some() => return Err("there are too many fields"),
            _ if op.needs_term() => Fields { ttl_ms: second, ..Fields::default() },
            _ => Fields { dst: second, weight: third, ..Fields::default() },
        };
        self.update_of(op, src, fields)
    }

    /// The update with these fields, if this kind of graph takes it.
    #[inline]
    pub fn update_of(self, op: Op, src: u64, fields: Fields) -> Result<Update, &'static str> {
        let update = self.update_without_term(op, src, fields)?;
        match (op.needs_term(), fields.ttl_ms, fields.until_ms) {
            (false, None, None) => Ok(update),
            (false, ..) => Err("only expire_, retire_, block and decline have a duration"),
            (true, _, Some(_)) if op == Op::Decline => Err("a decline takes ttl_ms, and no until_ms"),
            (true, Some(ttl_ms), None) => Ok(update.lasting(Term::checked_ms(ttl_ms)?)),
            (true, None, Some(until_ms @ ..=Term::UNTIL_MAX)) => Ok(update.until(until_ms)),
            (true, None, Some(_)) => Err("until_ms is in milliseconds since 1970"),
            (true, None, None) => Err("the duration, ttl_ms, is missing"),
            (true, Some(_), Some(_)) => Err("give ttl_ms or until_ms, not both"),
        }
    }

    #[inline]
    fn update_without_term(self, op: Op, src: u64, fields: Fields) -> Result<Update, &'static str> {
        let (Fields { dst, capacity, owner, .. }, weight) = (fields, fields.weight.unwrap_or(1));
        let has_sides = self.has_sides();
        match (op, dst) {
            (Op::Claim | Op::Renew | Op::Group | Op::Pair | Op::ClaimedPair, _) => {
                Err("a pair is claimed by the route matching/claims")
            }
            (Op::Time, _) => Err("only the log says what time it is"),
            (Op::Name, _) => Err("only the engine gives names"),
            (Op::DeleteVertex, _) if has_sides => Err("this graph takes delete_left and delete_right instead"),
            (Op::DeleteLeft | Op::DeleteRight, _) if !has_sides => Err("this graph takes delete_vertex instead"),
            (Op::Capacity | Op::Release, _) if !has_sides => Err("only a matching has capacities and claims"),
            (Op::InsertVertex, _) if has_sides => Err("only a graph of betweenness has vertices without edges"),
            _ if has_sides && op.is_of_freight() => Err("only a graph of betweenness has closures and demand"),
            _ if !has_sides && !op.is_of_freight() && !matches!(op, Op::Insert | Op::Delete | Op::DeleteVertex) => {
                Err("only a matching clears, expires, retires and blocks")
            }
            _ if weight != 1 && self == Self::Bipartite => Err("this graph has no weights other than 1"),
            _ if weight != 1 && !matches!(op, Op::Insert | Op::Demand) => Err("only an insert has a weight"),
            _ if capacity.is_some() && op != Op::Capacity => Err("only the op capacity has a capacity"),
            _ if owner.is_some() && !matches!(op, Op::Release | Op::Decline) => {
                Err("only a release or a decline has an owner")
            }
            (_, None) if op.is_on_edge() => Err("dst is missing"),
            (Op::Demand, Some(dst)) if dst == src => Err("a demand is between two different vertices"),
            (Op::Demand, Some(dst)) => match u32::try_from(fields.weight.ok_or("the amount, weight, is missing")?) {
                Ok(amount) => Ok(Update::demand(src, dst, amount)),
                _ => Err("an amount is from 0 to 4294967295"),
            },
            (_, Some(dst)) if !has_sides && dst == src && op.is_on_edge() => Err("the graph has no self-loops"),
            (Op::Insert | Op::Delete, Some(dst)) => match u32::try_from(weight) {
                Ok(weight @ 1..) => Ok(Update { op, ..Update::weighted(src, dst, weight) }),
                _ => Err("a weight is from 1 to 4294967295"),
            },
            (Op::Release | Op::Decline, Some(dst)) => {
                Ok(Update { op, ..Update::release(src, dst, owner.ok_or("owner is missing")?) })
            }
            (_, Some(dst)) if op.is_on_edge() => Ok(Update::on_edge(op, src, dst)),
            (_, Some(_)) => Err("an op on a vertex has no dst"),
            (Op::Capacity, None) => match u32::try_from(capacity.ok_or("capacity is missing")?) {
                Ok(capacity @ ..=Update::CAPACITY_MAX) => Ok(Update::capacity(src, capacity)),
                _ => Err("a capacity is from 0 to 1000000"),
            },
            (_, None) => Ok(Update::on_vertex(op, src)),
        }
    }
}
