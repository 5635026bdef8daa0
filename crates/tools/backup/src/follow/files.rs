//! Where an archive's files are, and which segment is the newest.
//!
//! A name has its follower's run in it, so two followers make two branches of the chain, each of which is sound. That needs nothing of
//! the store but a list. The one that began later stops when it sees the other.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{Error, ObjectStoreExt, PutPayload};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::catalogue::{Catalogue, Name};
use super::segment::Segment;
use crate::Archive;

/// It names the newest segment, whose loss nothing else would show.
const POINTER: &str = "archive.json";
const FORMAT: u32 = 1;
const LOG: &str = "log";
const BASES: &str = "bases";
const SEGMENTS_PER_FOLDER: u64 = 100;
const SEGMENTS_AT_ONCE: usize = 8;
/// How long the first try to move a segment may take, and a second more for so many bytes.
const TRANSFER_TIME: Duration = Duration::from_secs(30);
const TRANSFER_BYTES_PER_SECOND: u64 = 100_000;
/// A follower that has fallen further behind another has lost its place to that.
pub(super) const LEAD_MAX: u64 = 2;

#[derive(Serialize, Deserialize)]
struct Pointer {
    format: u32,
    newest: Name,
}

/// The newest catalogue that can be read.
pub(super) struct Head {
    pub catalogue: Option<Catalogue>,
    /// The number after those of all segments.
    pub next_number: u64,
    /// Why a newer one cannot be read, if there is any.
    pub fault: Option<anyhow::Error>,
}

fn text_of(Name { number, run }: Name) -> String {
    format!("{number:012}-{run:016x}")
}

fn name_of(path: &Path) -> Option<Name> {
    let (number, run) = path.filename()?.trim_end_matches(".segment").split_once('-')?;
    Some(Name { number: number.parse().ok()?, run: u64::from_str_radix(run, 16).ok()? })
}

/// A segment may be of any size, and the link of any speed. So a request that takes too long is made again with four times as long.
async fn transfer<T>(known_bytes: usize, request: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    let mut time_max = TRANSFER_TIME + Duration::from_secs(known_bytes as u64 / TRANSFER_BYTES_PER_SECOND);
    loop {
        match timeout(time_max, request()).await {
            Ok(outcome) => return outcome,
            Err(_) => time_max = time_max.saturating_mul(4),
        }
    }
}

impl Archive {
    /// Whether this is the place of a `backup --follow`.
    pub async fn is_followed(&self) -> bool {
        self.store.head(&self.path(POINTER)).await.is_ok() || self.folders(LOG).await.is_ok_and(|it| !it.is_empty())
    }

    pub(super) fn base(&self, name: Name) -> Self {
        self.within(&format!("{BASES}/{}", text_of(name)))
    }

    fn folder_of(&self, number: u64) -> Path {
        self.path(&format!("{LOG}/{:010}", number / SEGMENTS_PER_FOLDER))
    }

    fn segment_path(&self, name: Name) -> Path {
        self.folder_of(name.number).join(format!("{}.segment", text_of(name)))
    }

    async fn folders(&self, parent: &str) -> Result<Vec<Path>> {
        let mut folders = self.store.list_with_delimiter(Some(&self.path(parent))).await?.common_prefixes;
        folders.sort();
        Ok(folders)
    }

    async fn files_in(&self, folder: &Path) -> Result<Vec<Path>> {
        let mut files: Vec<Path> = self.store.list(Some(folder)).map_ok(|it| it.location).try_collect().await?;
        files.sort();
        Ok(files)
    }

    async fn pointed(&self) -> Result<Option<Name>> {
        let bytes = match self.store.get(&self.path(POINTER)).await {
            Err(Error::NotFound { .. }) => return Ok(None),
            found => found?.bytes().await?,
        };
        // A damaged one is as good as none.
        let Ok(Pointer { format, newest }) = serde_json::from_slice(&bytes) else { return Ok(None) };
        ensure!(format == FORMAT, "{POINTER} has format {format}, and this program reads {FORMAT}");
        Ok(Some(newest))
    }

    pub(super) async fn head(&self) -> Result<Head> {
        let mut pointed = self.pointed().await?;
        let mut head = Head { catalogue: None, next_number: pointed.map_or(0, |it| it.number + 1), fault: None };
        for folder in self.folders(LOG).await?.iter().rev() {
            for listed in self.files_in(folder).await?.iter().rev().filter_map(name_of) {
                head.next_number = head.next_number.max(listed.number + 1);
                for name in pointed.take().filter(|it| it.number > listed.number).into_iter().chain([listed]) {
                    match self.segment(name, |segment| segment.catalogue).await {
                        Ok(catalogue) => return Ok(Head { catalogue: Some(catalogue), ..head }),
                        Err(error) if error.is::<Error>() => return Err(error),
                        Err(error) => _ = head.fault.get_or_insert(error),
                    }
                }
            }
        }
        if let Some(name) = pointed {
            head.fault = self.segment(name, drop).await.err();
        }
        Ok(head)
    }

    /// What `take` makes of a segment, on another thread.
    async fn segment<T: Send + 'static>(
        &self,
        name: Name,
        take: impl FnOnce(Segment) -> T + Send + 'static,
    ) -> Result<T> {
        let path = self.segment_path(name);
        let bytes = match transfer(0, async || self.patient_store.get(&path).await?.bytes().await).await {
            Err(Error::NotFound { .. }) => bail!("{path} is missing"),
            found => found?,
        };
        let unpack = move || {
            let segment = Segment::unpack(&bytes)?;
            ensure!(segment.catalogue.head() == Some(name), "it is another file of an archive");
            Ok(take(segment))
        };
        spawn_blocking(unpack).await?.with_context(|| format!("{path} is damaged"))
    }

    /// The same for several, in order.
    pub(super) fn segments<T: Send + 'static>(
        &self,
        names: Vec<Name>,
        take: impl Fn(Segment) -> T + Clone + Send + 'static,
    ) -> impl Stream<Item = Result<T>> {
        stream::iter(names).map(move |name| self.segment(name, take.clone())).buffered(SEGMENTS_AT_ONCE)
    }

    /// Stores a segment, and says whether its follower, whose `first` had that number, may go on. It is safe to repeat.
    pub(super) async fn append(&self, name: Name, packed: &[u8], first: u64) -> Result<bool> {
        let (path, payload) = (self.segment_path(name), PutPayload::from(packed.to_vec()));
        transfer(packed.len(), async || self.patient_store.put(&path, payload.clone()).await).await?;
        let mut folders =
            [name.number.saturating_sub(LEAD_MAX), name.number + LEAD_MAX + 1].map(|it| self.folder_of(it)).to_vec();
        folders.dedup();
        let has_precedence = |other: Name| match other.run < name.run {
            true => other.number >= first && other.number + LEAD_MAX >= name.number,
            false => other.number > name.number + LEAD_MAX,
        };
        for folder in folders {
            if self.files_in(&folder).await?.iter().filter_map(name_of).any(has_precedence) {
                return Ok(false);
            }
        }
        // The other may have deleted its segments around here already.
        if self.pointed().await?.is_some_and(has_precedence) {
            return Ok(false);
        }
        let pointer = serde_json::to_vec(&Pointer { format: FORMAT, newest: name })?;
        self.store.put(&self.path(POINTER), pointer.into()).await?;
        Ok(true)
    }

    /// Deletes the segments and the bases that have lower numbers than `first`.
    pub(super) async fn delete_before(&self, first: u64) -> Result<()> {
        let is_old = |path: &Path| name_of(path).is_some_and(|name| name.number < first);
        for folder in self.folders(BASES).await?.into_iter().filter(is_old) {
            self.delete(self.files_in(&folder).await?).await?;
        }
        for folder in self.folders(LOG).await?.into_iter().take_while(|it| *it <= self.folder_of(first)) {
            self.delete(self.files_in(&folder).await?.into_iter().filter(is_old).collect()).await?;
        }
        Ok(())
    }

    /// Deletes a base that no catalogue will have.
    pub(super) async fn delete_base(&self, name: Name) -> Result<()> {
        self.delete(self.files_in(&self.path(&format!("{BASES}/{}", text_of(name)))).await?).await
    }

    async fn delete(&self, files: Vec<Path>) -> Result<()> {
        let delete = async |file: Path| match self.store.delete(&file).await {
            Err(Error::NotFound { .. }) => Ok(()),
            deleted => deleted,
        };
        Ok(stream::iter(files).map(delete).buffer_unordered(SEGMENTS_AT_ONCE).try_collect().await?)
    }
}

#[tokio::test(start_paused = true)]
async fn a_transfer_outlasts_a_request_that_hangs_and_a_link_that_is_slow() {
    let (began, count) = (tokio::time::Instant::now(), std::cell::Cell::new(0));
    let request = async || {
        let seconds = if count.replace(count.get() + 1) == 0 { 1_000_000 } else { 400 };
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        Ok(())
    };
    transfer(0, request).await.unwrap();
    assert!(began.elapsed() < Duration::from_secs(800));
}
