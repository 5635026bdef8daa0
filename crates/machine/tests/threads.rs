//! A machine's spare threads.

use std::sync::mpsc::channel;
use std::time::Duration;

use roundhouse_machine::{Folder, Identity, Port, start};
use roundhouse_model::NodeId;

#[test]
fn the_log_works_while_computations_hold_every_other_thread() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(1).build().unwrap();
    runtime.block_on(async {
        let (identity, root) = (Identity { cluster: 1, node: NodeId(0) }, tempfile::tempdir().unwrap());
        let (folder, port) = (Folder::open(root.path(), identity).unwrap(), Port::bind("127.0.0.1:0").await.unwrap());
        let host = start(identity, folder, port, 1 << 20);
        let (synced, wait) = channel();
        let computation = host.blocking(move || wait.recv_timeout(Duration::from_secs(60)));
        let sync = host.blocking_for_log(move || synced.send(()));
        assert_eq!(tokio::join!(biased; computation, sync), (Ok(()), Ok(())));
    });
}
