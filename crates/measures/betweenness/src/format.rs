//! A job of format 15 must come to just what release 0.2.0 published, with the faults of that.

use roundhouse_model::FormatVersion;

/// Whether the running job is of that format.
#[inline]
pub(crate) fn is_format_15() -> bool {
    FormatVersion::in_use() < FormatVersion(16)
}
