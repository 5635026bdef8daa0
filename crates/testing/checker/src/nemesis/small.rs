//! A small disk for each node, which can be filled or lose power. They are in a namespace of mounts, and end with it.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};

use super::command::run_to_end;

/// Each script is given the disk's folder, and then the node's.
const FORMAT: &str = r#"mkdir "$1" && mount -t tmpfs none "$1" && mkdir "$1/root" && mkfs.ext4 -q -b 4096 -m 0 "$1/image" 256M >/dev/null"#;
/// With these options the kernel saves as little as it may of its own accord.
const MOUNT: &str = r#"mount -o loop,data=writeback,noauto_da_alloc,commit=600 "$1/image" "$1/root""#;
const COPY: &str = r#"cp -aT "$2" "$1/root/data" && sync --file-system "$1/root""#;
const SHOW: &str = r#"mount --bind "$1/root/data" "$2""#;
/// The call is `EXT4_IOC_SHUTDOWN`, with the flag that writes neither data nor journal out.
const CUT_POWER: &str =
    r#"perl -e 'open F, "<", shift; ioctl F, 0x8004587d, $_ = pack "I", 2 or die' "$1/root" && umount "$2" "$1/root""#;
const FILL: &str = r#"cat /dev/zero >>"$1/root/filler" 2>/dev/null"#;
const FREE: &str = r#"rm "$1/root/filler" && sync "$1/root""#;

pub struct SmallDisks {
    /// It keeps the namespace, and ends with its input.
    keeper: Child,
    folder: PathBuf,
    data_dirs: Vec<PathBuf>,
}

impl SmallDisks {
    /// Makes one in `folder` for each of the data folders, whose nodes must not be running.
    pub fn new(folder: &Path, data_dirs: Vec<PathBuf>) -> Result<Self> {
        let mut unshare = Command::new("unshare");
        unshare.args(["--mount", "sh", "-c", "echo; read _"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut disks =
            SmallDisks { keeper: unshare.spawn().context("running unshare")?, folder: folder.to_owned(), data_dirs };
        let has_namespace = disks.keeper.stdout.take().is_some_and(|mut output| output.read_exact(&mut [0]).is_ok());
        ensure!(has_namespace, "small disks need unshare and root");
        (0..disks.data_dirs.len()).try_for_each(|node| disks.run(&[FORMAT, MOUNT, COPY, SHOW].join(" && "), node))?;
        Ok(disks)
    }

    /// A command that becomes `program`, and sees these disks.
    pub fn enter(&self, program: &str) -> Command {
        let mut nsenter = Command::new("nsenter");
        nsenter.args(["--mount", "--target", &self.keeper.id().to_string(), "--", program]);
        nsenter
    }

    pub fn fill(&self, node: usize, spare_bytes: u64) -> Result<()> {
        self.run(&format!(r#"{FILL}; truncate -s -{spare_bytes} "$1/root/filler""#), node)
    }

    pub fn free(&self, node: usize) -> Result<()> {
        self.run(FREE, node)
    }

    /// Loses all that a node, which has been killed, had not synced.
    pub fn cut_power(&self, node: usize) -> Result<()> {
        self.run(&[CUT_POWER, MOUNT, SHOW].join(" && "), node)
    }

    fn run(&self, script: &str, node: usize) -> Result<()> {
        let disk = self.folder.join(format!("small-disk-{node}"));
        run_to_end(self.enter("sh").args(["-c", script, "sh"]).args([&disk, &self.data_dirs[node]]))
    }
}

impl Drop for SmallDisks {
    fn drop(&mut self) {
        // Waiting closes the input first.
        self.keeper.wait().ok();
    }
}
