//! What a store leaves to the method that runs on it.

use roundhouse_model::Update;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Link, Queues, Record, Slot, Store, Usage};
use crate::weight::Weight;

/// A method's own queues and sums, and how it learns what updates have done.
pub trait Method: Default {
    type Queues: Queues;
    /// A sum over one side's records, which every change of a record keeps current.
    type Account: Default + Serialize + DeserializeOwned;
    /// Whether a new record is put in a group.
    const HAS_GROUPS: bool;

    /// Adds a record to the `account` (1), or takes it off (−1).
    fn count<W: Weight>(account: &mut Self::Account, record: Record<W>, usage: Usage, sign: i64);

    /// An edge has come, or has another weight than its `old` link. For each end, whether its record `is_new`.
    fn inserted<W: Weight>(
        store: &mut Store<W, Self>,
        slots: [Slot; 2],
        is_new: [bool; 2],
        old: Option<Link<W>>,
        weight: u32,
    );

    /// The edge of a pair has gone. One end's links may be out of reach meanwhile.
    fn pair_deleted<W: Weight>(store: &mut Store<W, Self>, slots: [Slot; 2], weight: u32);

    /// Whether a load has a claim with its mate, as the updates so far have left it.
    fn holds_claim<W: Weight>(store: &Store<W, Self>, load: Slot) -> bool;

    /// The owner of a load's claim has released it.
    fn released<W: Weight>(store: &mut Store<W, Self>, load: Slot);

    fn capacity_set<W: Weight>(store: &mut Store<W, Self>, carrier: Slot, old: Usage);

    /// A pair of another grid has come. Its edge may come later in the job.
    fn imported<W: Weight>(store: &mut Store<W, Self>, slots: [Slot; 2], is_new: [bool; 2], update: &Update);
}
