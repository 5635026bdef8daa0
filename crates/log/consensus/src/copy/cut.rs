//! The saved states: the one at the cut, and those at later cut points. They are large, so they stay on the disk.
//!
//! They are written, checked, copied, sent and loaded a piece at a time, as a small node has no memory for a second state.

use std::io;
use std::sync::Arc;

use roundhouse_environment::Disk;

use super::files::{self, Body, PIECE_BYTES};
use super::{LocalCopy, Point, Saved};
use crate::pieces::{Piece, Whole};
use crate::state_machine::AnyStateMachine;
use crate::types::{ORIGIN, damaged};

/// The state at what was the cut. It stays readable when the cut moves on.
pub(crate) struct OpenCut {
    pub whole: Whole,
    /// The state before any entry has no file.
    pub body: Option<Body>,
}

impl LocalCopy {
    /// Where the log is cut.
    pub fn cut(&self) -> Point {
        self.memory.lock().cut.clone()
    }

    /// Moves the cut in memory only.
    #[cfg(test)]
    pub fn assume_cut(&self, cut: Point) {
        self.memory.lock().cut = cut;
    }

    /// The index of the last entry that the cut replaces.
    pub fn cut_index(&self) -> u64 {
        self.memory.lock().cut.id.index
    }

    /// Checks the state at the cut, and leaves it on the disk.
    pub async fn open_cut(self: &Arc<Self>) -> io::Result<OpenCut> {
        let _alone = self.saving_cut.lock().await;
        let cut = self.cut();
        if cut.id == ORIGIN {
            let Saved { point, state } = self.origin.clone();
            let whole = Whole { point, len_bytes: state.len(), checksum: crc32fast::hash(&state) };
            return Ok(OpenCut { whole, body: None });
        }
        let (point, body) = self.read_saved(files::CUT.to_owned(), move |point| *point == cut).await?;
        Ok(OpenCut { whole: Whole { point, len_bytes: body.len_bytes(), checksum: body.checksum }, body: Some(body) })
    }

    /// The piece of `cut` that begins at `offset`. Whoever puts them together checks them.
    pub async fn read_piece(self: &Arc<Self>, cut: &OpenCut, offset: usize) -> io::Result<Piece> {
        let (whole, offset) = (cut.whole.clone(), offset.min(cut.whole.len_bytes));
        let part = offset..whole.len_bytes.min(offset + PIECE_BYTES);
        let bytes = match cut.body.clone() {
            Some(body) => self.on_disk(move |_, _| body.read(part)).await?,
            None => self.origin.state.slice(part),
        };
        Ok(Piece { whole, offset, bytes })
    }

    /// Fails unless the next start would find the cut where it is.
    pub(super) async fn check_cut(self: &Arc<Self>) -> io::Result<()> {
        let is_there = |disk: &dyn Disk, _: &_| Ok(files::read::<Point>(disk, files::CUT).is_ok());
        if self.open_cut().await?.whole.point.id == ORIGIN
            && self.try_on_disk(is_there).await?
            && self.cut().id == ORIGIN
        {
            return Err(damaged("the log's cut"));
        }
        Ok(())
    }

    /// Moves the cut to the `state` at `point`, unless it is further already.
    pub async fn save_cut(self: &Arc<Self>, point: Point, state: Body) -> io::Result<()> {
        let _alone = self.saving_cut.lock().await;
        if point.id.index > self.cut_index() {
            let head = point.clone();
            self.on_disk(move |disk, _| {
                files::replace_by_copy(disk, files::CUT, &head, &state)?;
                files::remove_before(disk, files::CUT_POINT, head.id.index + 1)
            })
            .await?;
            self.synced.send_modify(|synced| *synced = point.id.max(*synced));
            self.memory.lock().cut = point;
        }
        Ok(())
    }

    /// Keeps the state at a cut point. It needs no sync, because a restart computes it again.
    ///
    /// Nothing may be applied to `state` meanwhile. Nor can a next life load another: it waits for this copy's work on the disk.
    pub async fn keep_cut_point(self: &Arc<Self>, point: Point, state: Arc<dyn AnyStateMachine>) -> io::Result<()> {
        let name = cut_point_name(point.id.index);
        self.on_disk(move |disk, _| files::draft_by(disk, &name, &point, |out| state.save_to(out)).map(drop)).await
    }

    /// Drops a state that was kept.
    pub async fn forget_cut_point(self: &Arc<Self>, index: u64) -> io::Result<()> {
        self.on_disk(move |disk, _| disk.remove(&cut_point_name(index))).await
    }

    /// Moves the cut to a cut point that was kept.
    pub async fn cut_at(self: &Arc<Self>, index: u64) -> io::Result<()> {
        let (point, body) = {
            let _alone = self.saving_cut.lock().await;
            if index <= self.cut_index() {
                return Ok(());
            }
            self.read_saved(cut_point_name(index), |point| point.id.index == index).await?
        };
        self.save_cut(point, body).await
    }

    /// An older copy of the file has a good checksum too, so its point must be the one that is expected.
    async fn read_saved(
        self: &Arc<Self>,
        name: String,
        is_expected: impl Fn(&Point) -> bool,
    ) -> io::Result<(Point, Body)> {
        let other = damaged(format_args!("the file {name}"));
        let (point, state) = self.on_disk(move |disk, _| files::open(disk, &name)).await?;
        if is_expected(&point) { Ok((point, state)) } else { Err(self.spoil(other)) }
    }
}

fn cut_point_name(index: u64) -> String {
    format!("{}{index}", files::CUT_POINT)
}
