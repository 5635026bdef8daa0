//! Letting only one of two backups write its manifest, on a store that cannot create a file only if it is missing.
//!
//! This is a splitter, as in Lamport's fast mutual exclusion. Each signs one file, passes a door if that is open, shuts it, and
//! reads the signature. Of two that have found the door open, the first to sign reads the other's.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt};
use tokio::time::sleep;

const SIGNATURE: &str = "backup.turn";
const DOOR: &str = "backup.ending";
/// Time for an earlier signer to open the door again, so that not both fail. Safety does not rest on it.
const COURTESY: Duration = Duration::from_secs(1);

/// Another backup has the place, and this one has surely written no manifest.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Lost(pub String);

/// Does `work`, unless another backup has the turn in `place`. `run` is a random number.
pub(crate) async fn in_turn(
    store: &dyn ObjectStore,
    place: &Path,
    run: u64,
    work: impl Future<Output = Result<()>>,
) -> Result<()> {
    let ([signature, door], own) = ([SIGNATURE, DOOR].map(|name| place.clone().join(name)), run.to_string());
    let read = async |path| match store.get(path).await {
        // To keys that may not list the bucket, S3 answers 403 for a file that is missing.
        Err(Error::NotFound { .. } | Error::PermissionDenied { .. }) => Ok(None),
        found => found?.bytes().await.map(Some),
    };
    let is_own = async || anyhow::Ok(read(&signature).await?.is_some_and(|found| found == own));
    let overtaken = "another backup is ending there at the same time";

    store.put(&signature, own.clone().into()).await?;
    sleep(COURTESY).await;
    ensure!(is_own().await?, Lost(overtaken.into()));
    if read(&door).await?.is_some() {
        bail!(Lost(format!("{overtaken}, or was killed as it ended. In that case remove {DOOR}")));
    }
    let outcome = async {
        store.put(&door, own.clone().into()).await?;
        ensure!(is_own().await?, Lost(overtaken.into()));
        work.await?;
        let _harmless = store.delete(&signature).await;
        Ok(())
    };
    let outcome = outcome.await;
    let _or_the_next_says_so = store.delete(&door).await;
    outcome
}
