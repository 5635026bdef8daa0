//! A known bug that a test can switch on, to prove that the checkers notice it.

use std::cell::Cell;

use roundhouse_cluster_state::ClusterState;

thread_local! {
    static RETRY_APPLIED_TWICE: Cell<bool> = const { Cell::new(false) };
}

/// Sets whether the log nodes that this thread starts from now on apply a producer's retry a second time.
pub fn retry_applied_twice(is_planted: bool) {
    RETRY_APPLIED_TWICE.set(is_planted);
}

pub(crate) fn plant(mut cluster_state: ClusterState) -> ClusterState {
    if RETRY_APPLIED_TWICE.get() {
        cluster_state.apply_retries_twice();
    }
    cluster_state
}
