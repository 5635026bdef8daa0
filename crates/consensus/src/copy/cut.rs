//! The saved states: the one at the cut, and those at later cut points. They are large, so they stay on the disk.

use std::io;
use std::sync::Arc;

use roundhouse_host::Disk;

use super::{LocalCopy, Point, Saved, files};
use crate::types::{ORIGIN, damaged};

impl LocalCopy {
    /// Where the log is cut.
    pub fn cut(&self) -> Point {
        self.memory.lock().cut.clone()
    }

    /// The index of the last entry that the cut replaces.
    pub fn cut_index(&self) -> u64 {
        self.memory.lock().cut.id.index
    }

    /// The state at the cut.
    pub async fn read_cut(self: &Arc<Self>) -> io::Result<Saved> {
        let _alone = self.saving_cut.lock().await;
        let cut = self.cut();
        if cut.id == ORIGIN {
            return Ok(self.origin.clone());
        }
        self.read_saved(files::CUT.to_owned(), move |point| *point == cut).await
    }

    /// Fails unless the next start would find the cut where it is.
    pub(super) async fn check_cut(self: &Arc<Self>) -> io::Result<()> {
        let is_there = |disk: &dyn Disk, _: &_| Ok(files::read::<Point>(disk, files::CUT).is_ok());
        if self.read_cut().await?.point.id == ORIGIN && self.try_on_disk(is_there).await? && self.cut().id == ORIGIN {
            return Err(damaged("the log's cut"));
        }
        Ok(())
    }

    /// Moves the cut to `saved`, unless it is further already.
    pub async fn save_cut(self: &Arc<Self>, saved: Saved) -> io::Result<()> {
        let _alone = self.saving_cut.lock().await;
        let point = saved.point.clone();
        if point.id.index > self.cut_index() {
            self.on_disk(move |disk, _| {
                files::replace(disk, files::CUT, &saved.point, &saved.state)?;
                files::remove_before(disk, files::CUT_POINT, saved.point.id.index + 1)
            })
            .await?;
            self.synced.send_modify(|synced| *synced = point.id.max(*synced));
            self.memory.lock().cut = point;
        }
        Ok(())
    }

    /// Keeps the state at a cut point. It needs no sync, because a restart computes it again.
    pub async fn keep_cut_point(self: &Arc<Self>, saved: Saved) -> io::Result<()> {
        let name = cut_point_name(saved.point.id.index);
        self.on_disk(move |disk, _| files::draft(disk, &name, &saved.point, &saved.state).map(drop)).await
    }

    /// Drops a state that was kept.
    pub async fn forget_cut_point(self: &Arc<Self>, index: u64) -> io::Result<()> {
        self.on_disk(move |disk, _| disk.remove(&cut_point_name(index))).await
    }

    /// Moves the cut to a cut point that was kept.
    pub async fn cut_at(self: &Arc<Self>, index: u64) -> io::Result<()> {
        let saved = {
            let _alone = self.saving_cut.lock().await;
            if index <= self.cut_index() {
                return Ok(());
            }
            self.read_saved(cut_point_name(index), |point| point.id.index == index).await?
        };
        self.save_cut(saved).await
    }

    /// An older copy of the file has a good checksum too, so its point must be the one that is expected.
    async fn read_saved(self: &Arc<Self>, name: String, is_expected: impl Fn(&Point) -> bool) -> io::Result<Saved> {
        let other = damaged(format_args!("the file {name}"));
        let (point, state) = self.on_disk(move |disk, _| files::read(disk, &name)).await?;
        if is_expected(&point) { Ok(Saved { point, state }) } else { Err(self.spoil(other)) }
    }
}

fn cut_point_name(index: u64) -> String {
    format!("{}{index}", files::CUT_POINT)
}
