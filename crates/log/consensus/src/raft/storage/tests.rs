//! openraft's own suite for a log store.
//!
//! The suite begins with a store that has no entry 0, and ours has always purged that one. So [`WithEntryZero`] keeps it.
//! The cases for a state machine are left out: they apply entries that are in no log, and ours reads them from the log.

use bytes::Bytes;
use futures::Stream;
use openraft::StorageError;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf, VoteOf};
use parking_lot::Mutex;
use roundhouse_model::NodeId;
use roundhouse_sim_machine::World;

use super::*;
use crate::Settings;
use crate::copy::{Point, Saved};
use crate::types::{Command, ORIGIN, Payload};

openraft::declare_raft_types!(
    /// Our types, with the node ids of 64 bits that the suite asks for.
    Wide: D = Command, R = (), NodeId = u64, Node = ()
);

type WideEntry = <Wide as openraft::RaftTypeConfig>::Entry;

/// The same value with node ids of the other width, which are encoded alike.
fn recast<T: serde::de::DeserializeOwned>(value: impl serde::Serialize) -> T {
    postcard::from_bytes(&crate::types::encode(&value)).unwrap()
}

#[derive(Clone, Copy, PartialEq)]
enum Zero {
    Absent,
    Held,
    Purged,
}

#[derive(Clone)]
struct WithEntryZero(LogStore, Arc<Mutex<Zero>>);

impl RaftLogReader<Wide> for WithEntryZero {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<WideEntry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let has_zero = range.contains(&0) && *self.1.lock() == Zero::Held;
        let zero = has_zero.then_some(Entry { log_id: ORIGIN, payload: Payload::Blank });
        Ok(zero.into_iter().chain(self.0.try_get_log_entries(range).await?).map(recast).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<WideEntry>> {
        self.0.limited_get_log_entries(start, end).await.map(recast)
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Wide>>> {
        self.0.read_vote().await.map(recast)
    }
}

impl RaftLogStorage<Wide> for WithEntryZero {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Wide>> {
        let (state, zero) = (self.0.get_log_state().await?, *self.1.lock());
        Ok(LogState {
            last_purged_log_id: state.last_purged_log_id.filter(|&id| id != ORIGIN || zero == Zero::Purged).map(recast),
            last_log_id: state.last_log_id.filter(|&id| id != ORIGIN || zero != Zero::Absent).map(recast),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<Wide>) -> io::Result<()> {
        self.0.save_vote(&recast(vote)).await
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Wide>) -> io::Result<()>
    where
        I: IntoIterator<Item = WideEntry> + Send,
    {
        let (zero, others): (Vec<_>, Vec<_>) =
            entries.into_iter().map(recast::<Entry>).partition(|entry| entry.log_id == ORIGIN);
        if !zero.is_empty() {
            *self.1.lock() = Zero::Held;
        }
        self.0.0.append(others, Box::new(|| flushed.io_completed(Ok(()))));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogIdOf<Wide>>) -> io::Result<()> {
        if last.is_none() {
            *self.1.lock() = Zero::Absent;
        }
        self.0.truncate_after(recast(last)).await
    }

    async fn purge(&mut self, through: LogIdOf<Wide>) -> io::Result<()> {
        *self.1.lock() = Zero::Purged;
        // openraft purges only what a snapshot has replaced. The suite leaves that step out.
        self.0.0.assume_cut(point(recast(through)));
        self.0.purge(recast(through)).await
    }
}

/// The state machine and the builder that the suite's types ask for.
struct Unused;

impl RaftStateMachine<Wide> for Unused {
    type SnapshotData = ();
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogIdOf<Wide>>, StoredMembershipOf<Wide>)> {
        unreachable!()
    }

    async fn apply<S: Stream<Item = io::Result<EntryResponder<Wide>>> + Send>(&mut self, _: S) -> io::Result<()> {
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        unreachable!()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<Wide>, _: ()) -> io::Result<()> {
        unreachable!()
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Wide, ()>>> {
        unreachable!()
    }
}

impl openraft::RaftSnapshotBuilder<Wide> for Unused {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Wide, ()>> {
        unreachable!()
    }
}

impl StoreBuilder<Wide, WithEntryZero, Self> for Unused {
    async fn build(&self) -> Result<((), WithEntryZero, Self), StorageError<Wide>> {
        unreachable!()
    }
}

fn point(id: EntryId) -> Point {
    Point { id, members: Default::default() }
}

/// Runs `case` on a new store that keeps its entries in memory, and on one that has no room for that.
fn run<F: Future<Output = io::Result<()>> + Send + 'static>(case: fn(LogStore) -> F) {
    for buffer_bytes in [1 << 20, 0] {
        let (mut world, node) = (World::new(1), NodeId(0));
        world.start(node, drop);
        world.run(node, |host| async move {
            let (first_voters, later_nodes, listing, generation) = Default::default();
            let settings = Settings { first_voters, later_nodes, listing, generation, buffer_bytes };
            let origin = Saved { point: point(ORIGIN), state: Bytes::new() };
            let copy = LocalCopy::open(&host, &origin, &settings).await.unwrap();
            copy.settle(ORIGIN.leader_id).await.unwrap();
            case(LogStore(copy)).await.unwrap();
        });
    }
}

macro_rules! suite {
    ($($case:ident)*) => {
        $(run(|store| {
            let store = WithEntryZero(store, Arc::new(Mutex::new(Zero::Absent)));
            Suite::<Wide, WithEntryZero, Unused, Unused, ()>::$case(store, Unused)
        });)*
    };
}

#[test]
fn the_log_store_passes_the_log_cases_of_openrafts_suite() {
    suite! {
        save_vote get_log_entries limited_get_log_entries leader_bounded_stream entries_stream try_get_log_entry
        log_reader_reads_new_entries initial_logs get_log_state get_log_id last_id_in_log
        purge_logs_upto_0 purge_logs_upto_5 purge_logs_upto_20
        delete_logs_after_11 delete_logs_after_5 delete_logs_after_0 delete_logs_after_none append_to_log
        last_membership_in_log_initial last_membership_in_log last_membership_in_log_multi_step
    }
}

#[test]
fn the_reader_that_replication_calls_gives_the_commands() {
    run(|mut store| async move {
        let log_id = EntryId { index: 1, ..ORIGIN };
        store.0.append([Entry { log_id, payload: Payload::Normal(Command("insert".into(), None)) }], Box::new(|| ()));
        let entries = store.limited_get_log_entries(1, 2).await?;
        assert!(matches!(&entries[0].payload, Payload::Normal(command) if command.0 == "insert"));
        Ok(())
    });
}
