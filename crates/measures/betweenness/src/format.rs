//! A job of an earlier format must come to just what its release published, with the faults of that.

use roundhouse_model::FormatVersion;

/// Whether the running job is of that format.
#[inline]
pub(crate) fn is_format_15() -> bool {
    FormatVersion::in_use() < FormatVersion(16)
}

/// Whether the running job publishes the score of every edge, as those of format 17 do.
#[inline]
pub(crate) fn lists_all_edges() -> bool {
    FormatVersion::in_use() >= FormatVersion(17)
}

/// Whether the running job's graph may have vertices that were inserted by themselves.
#[inline]
pub(crate) fn has_lone_vertices() -> bool {
    FormatVersion::in_use() >= FormatVersion(17)
}

/// Whether the running job may search a core by a hierarchy, which adds the same flows up in another order.
#[inline]
pub(crate) fn has_hierarchies() -> bool {
    FormatVersion::in_use() >= FormatVersion(17)
}

/// Whether the running job gives each ranked score a margin of its own.
#[inline]
pub(crate) fn has_margins() -> bool {
    FormatVersion::in_use() >= FormatVersion(17)
}
