//! A machine's spare threads.

use std::process::Command;
use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::Duration;

use roundhouse_environment::{Call, Crew, Hushed, send_from};
use roundhouse_linux::{EventLoop, Folder, Identity, Port, start};
use roundhouse_model::NodeId;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[test]
fn the_log_works_while_computations_hold_every_other_thread() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(1).build().unwrap();
    runtime.block_on(async {
        let (identity, root) = (Identity { cluster: 1, node: NodeId(0) }, tempfile::tempdir().unwrap());
        let (folder, port) = (Folder::open(root.path(), identity).unwrap(), Port::bind("127.0.0.1:0").await.unwrap());
        let host = start(identity, folder, port, 1 << 20, None);
        let (synced, wait) = channel();
        let computation = host.blocking(move || wait.recv_timeout(Duration::from_secs(60)));
        let sync = host.blocking_on(Crew::Log, move || synced.send(()));
        assert_eq!(tokio::join!(biased; computation, sync), (Ok(()), Ok(())));
    });
}

#[test]
fn a_step_is_done_in_place_and_the_node_goes_on_however_long_it_takes() {
    let event_loop = EventLoop::thrifty().unwrap();
    let (thrift, own_thread) = (event_loop.thrift(), thread::current().id());
    event_loop.run(async {
        let (identity, root) = (Identity { cluster: 1, node: NodeId(0) }, tempfile::tempdir().unwrap());
        let (folder, port) = (Folder::open(root.path(), identity).unwrap(), Port::bind("127.0.0.1:0").await.unwrap());
        let host = start(identity, folder, port, 1 << 20, thrift);
        host.net().hush(&[Hushed { node: NodeId(1), awaited: None }]);
        assert_eq!(host.blocking_on(Crew::Step, || thread::current().id()).await, own_thread);
        for _ in 0..50 {
            // The first step ends only when a task has run, and a second step too.
            let ((began, beginning), (ended, end), other) = (tokio::sync::oneshot::channel(), channel(), host.clone());
            tokio::spawn(async move {
                beginning.await.unwrap();
                other.blocking_on(Crew::Step, move || ended.send(())).await
            });
            let long_step = move || began.send(()).map(|()| end.recv_timeout(Duration::from_secs(60)));
            assert_eq!(host.blocking_on(Crew::Step, long_step).await, Ok(Ok(())));
        }
    });
}

#[test]
fn a_node_with_other_roles_does_only_brief_work_in_place_and_only_while_it_has_time_to_spare() {
    let event_loop = EventLoop::prompt(2).unwrap();
    let (thrift, own_thread) = (event_loop.thrift(), thread::current().id());
    event_loop.run(async {
        let (identity, root) = (Identity { cluster: 1, node: NodeId(0) }, tempfile::tempdir().unwrap());
        let (folder, port) = (Folder::open(root.path(), identity).unwrap(), Port::bind("127.0.0.1:0").await.unwrap());
        let host = start(identity, folder, port, 1 << 20, thrift);
        let is_in_place = async |crew| host.blocking_on(crew, || thread::current().id()).await == own_thread;
        for crew in [Crew::BriefStep, Crew::BriefLog] {
            while !is_in_place(crew).await {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        }
        assert!(!is_in_place(Crew::Step).await && !is_in_place(Crew::Log).await);
        thread::sleep(Duration::from_secs(1));
        assert!(!is_in_place(Crew::BriefStep).await);
    });
}

#[test]
fn long_steps_in_the_background_hold_up_no_other() {
    let event_loop = EventLoop::thrifty().unwrap();
    let thrift = event_loop.thrift();
    event_loop.run(async {
        let (identity, root) = (Identity { cluster: 1, node: NodeId(0) }, tempfile::tempdir().unwrap());
        let (folder, port) = (Folder::open(root.path(), identity).unwrap(), Port::bind("127.0.0.1:0").await.unwrap());
        let host = start(identity, folder, port, 1 << 20, thrift);
        // Each of five steps ends only after one that was begun later.
        let (ends, waits): (Vec<_>, Vec<_>) = (0..5).map(|_| channel()).unzip();
        let begin = |wait: Receiver<()>| {
            let host = host.clone();
            tokio::spawn(async move {
                host.blocking_on(Crew::Background, move || wait.recv_timeout(Duration::from_secs(60))).await
            })
        };
        let long_steps: Vec<_> = waits.into_iter().map(begin).collect();
        let short_step = move || ends.iter().all(|end| end.send(()).is_ok());
        assert!(tokio::spawn(async move { host.blocking_on(Crew::Background, short_step).await }).await.unwrap());
        for step in long_steps {
            assert_eq!(step.await.unwrap(), Ok(()));
        }
    });
}

/// The limit is on a whole process, so the test runs itself again in one of its own.
#[test]
fn work_waits_while_the_system_has_no_thread_to_give() {
    if std::env::var_os("IS_ALONE").is_none() {
        let mut alone = Command::new(std::env::current_exe().unwrap());
        alone.args(["--exact", "threads::work_waits_while_the_system_has_no_thread_to_give"]).env("IS_ALONE", "");
        let output = alone.output().unwrap();
        let words = String::from_utf8_lossy(&output.stdout);
        return assert!(output.status.success() && words.contains("1 passed"), "{words}");
    }
    EventLoop::prompt(1).unwrap().run(async {
        let (identity, root) = (Identity { cluster: 1, node: NodeId(0) }, tempfile::tempdir().unwrap());
        let (folder, port) = (Folder::open(root.path(), identity).unwrap(), Port::bind("127.0.0.1:0").await.unwrap());
        let (host, limit) = (start(identity, folder, port, 1 << 20, None), getrlimit(Resource::Nproc));
        root.close().unwrap();
        give_up_root();
        setrlimit(Resource::Nproc, Rlimit { current: Some(0), ..limit }).unwrap();
        let crews = [Crew::Usual, Crew::Log, Crew::Syncs, Crew::Step, Crew::Background].map(|crew| {
            let host = host.clone();
            (crew, tokio::spawn(async move { host.blocking_on(crew, move || crew).await }))
        });
        tokio::time::sleep(Duration::from_millis(600)).await;
        setrlimit(Resource::Nproc, limit).unwrap();
        for (crew, work) in crews {
            assert_eq!(tokio::time::timeout(Duration::from_secs(60), work).await.unwrap().unwrap(), crew);
        }
    });
}

/// No limit on threads holds for root. Any other user is refused this, and needs no change.
#[expect(unsafe_code, reason = "the standard library lacks this call")]
fn give_up_root() {
    const NOBODY: libc::uid_t = 65_534;
    // SAFETY: it takes only a number.
    unsafe { libc::setuid(NOBODY) };
}

/// Asks for the name of the thread that serves it.
#[derive(serde::Serialize, serde::Deserialize)]
struct Where<const KIND: u8>;

impl<const KIND: u8> Call for Where<KIND> {
    const KIND: u8 = KIND;
    type Reply = Option<String>;
}

#[tokio::test]
async fn a_further_thread_serves_its_own_calls_only_if_their_handler_suits_any_thread() {
    let (identity, root) = (Identity { cluster: 1, node: NodeId(0) }, tempfile::tempdir().unwrap());
    let (folder, port) = (Folder::open(root.path(), identity).unwrap(), Port::bind("127.0.0.1:0").await.unwrap());
    let (host, name) = (start(identity, folder, port, 1 << 20, None), || thread::current().name().map(String::from));
    host.serve(move |_, Where::<1>| async move { name() });
    host.serve_on_any_thread(move |_, Where::<2>| async move { name() });
    let (home, (answers, answered)) = (tokio::runtime::Handle::current(), tokio::sync::oneshot::channel());
    let lane = thread::Builder::new().name("lane".into()).spawn(move || {
        send_from(home);
        let (id, wait) = (host.id(), Duration::from_secs(60));
        let asking = async { (host.call(id, &Where::<1>, wait).await, host.call(id, &Where::<2>, wait).await) };
        answers.send(tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(asking))
    });
    assert_eq!(answered.await.unwrap(), (Ok(name()), Ok(Some("lane".into()))));
    lane.unwrap().join().unwrap().unwrap();
}
