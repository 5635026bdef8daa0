//! Adding up the records that are about the same thing, in place.

/// Leaves the first of each run of `records` that have the same `key`, after `add` has added the others to it.
pub(crate) fn fold_runs<T, K: PartialEq>(records: &mut Vec<T>, key: impl Fn(&T) -> K, add: impl Fn(&mut T, &T)) {
    records.dedup_by(|next, kept| {
        let is_same = key(next) == key(kept);
        if is_same {
            add(kept, next);
        }
        is_same
    });
}
