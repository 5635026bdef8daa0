//! The saved states: the one at the cut, and those at later cut points. They are large, so they stay on the disk.

use std::io;
use std::sync::Arc;

use super::{LocalCopy, Point, Saved, files};
use crate::types::ORIGIN;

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
        if self.cut().id == ORIGIN {
            return Ok(self.origin.clone());
        }
        self.read_saved(files::CUT.to_owned()).await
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
            self.read_saved(cut_point_name(index)).await?
        };
        self.save_cut(saved).await
    }

    async fn read_saved(self: &Arc<Self>, name: String) -> io::Result<Saved> {
        self.on_disk(move |disk, _| files::read(disk, &name).map(|(point, state)| Saved { point, state })).await
    }
}

fn cut_point_name(index: u64) -> String {
    format!("{}{index}", files::CUT_POINT)
}
