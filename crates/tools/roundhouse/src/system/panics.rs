//! A bug must stop the process, which is a fault we survive, and not just one of its tasks.

use std::panic::{set_hook, take_hook};

/// Has a panic end the process once it has been reported, unless it is in a cell's work, which stops only that graph.
pub fn abort_on_panic() {
    let report = take_hook();
    set_hook(Box::new(move |panic| {
        report(panic);
        if !roundhouse_environment::is_panic_contained() {
            std::process::abort();
        }
    }));
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    const IS_CHILD: &str = "ROUNDHOUSE_TEST_PANICS";

    /// The hook is the whole process's, so this runs itself again in a process of its own.
    #[test]
    fn only_a_contained_panic_leaves_the_process_running() {
        if std::env::var_os(IS_CHILD).is_some() {
            abort_on_panic();
            eprintln!("survived {:?}", roundhouse_environment::contain_panic::<()>(|| panic!("in a {}", "cell")));
            let _ = std::thread::spawn(|| panic!("elsewhere")).join();
            return;
        }
        let mut child = Command::new("sh");
        child.args(["-c", r#"ulimit -c 0; exec "$0" --nocapture only_a_contained_panic"#]);
        let output = child.arg(std::env::current_exe().unwrap()).env(IS_CHILD, "1").output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains(r#"survived Err("in a cell")"#), "{output:?}");
        assert_eq!(output.status.signal(), Some(libc::SIGABRT));
    }
}
