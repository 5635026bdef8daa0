//! Running a node's `command` as a careless or an unusual caller would.

use std::io::Write;
use std::process::Command;
use std::sync::LazyLock;

use crate::record::Surroundings;

static MAY_UNSHARE: LazyLock<bool> = LazyLock::new(|| {
    let works = shell(Surroundings::OwnProcessIds).arg("true").output().is_ok_and(|it| it.status.success());
    if !works {
        writeln!(std::io::stderr(), "WARNING: NEW NAMESPACES ARE NOT TESTED. They need unshare and root").ok();
    }
    works
});

impl Surroundings {
    pub(super) const ALL: [Surroundings; 7] = [
        Surroundings::NoFolder,
        Surroundings::NoEnvironment,
        Surroundings::FewFiles,
        Surroundings::ClosedStreams,
        Surroundings::BrokenStreams,
        Surroundings::Detached,
        Surroundings::OwnProcessIds,
    ];

    /// Whether this machine can provide them.
    pub(super) fn are_possible(self) -> bool {
        self != Surroundings::OwnProcessIds || *MAY_UNSHARE
    }
}

/// A shell that becomes the program that its arguments name. In a new namespace, that program is its child.
pub fn shell(surroundings: Surroundings) -> Command {
    let script = match surroundings {
        Surroundings::NoFolder => r#"cd "$(mktemp -d)" && rmdir "$PWD" && exec "$@""#,
        Surroundings::NoEnvironment => r#"exec env -i "$@""#,
        Surroundings::FewFiles => r#"ulimit -n 256 && exec "$@""#,
        Surroundings::ClosedStreams => r#"exec "$@" <&- >&- 2>&-"#,
        Surroundings::BrokenStreams => r#"exec "$@" >/dev/full 2>&1"#,
        Surroundings::Detached => r#"trap '' HUP INT TERM && exec setsid "$@""#,
        Surroundings::OwnProcessIds => r#"exec unshare --pid --mount-proc --kill-child "$@""#,
        Surroundings::FailedReads(first) => &format!(
            r#"exec strace -Dfqq -o/dev/null -etrace=pread64 -einject=pread64:error=EIO:when={first}..{} "$@""#,
            first + 1
        ),
    };
    let mut shell = Command::new("sh");
    shell.args(["-c", script, "sh"]);
    shell
}
