//! The list of decoders.

mod clients;
mod disk;
mod measures;
mod messages;
mod operators;
mod sockets;

use self::measures::Method;

use crate::Target;

macro_rules! targets {
    ($($name:ident => $make:expr,)*) => {
        /// The names of all targets.
        pub const NAMES: &[&str] = &[$(stringify!($name)),*];

        pub(crate) fn make(name: &str) -> Option<Target> {
            match name {
                $(stringify!($name) => Some($make),)*
                _ => None,
            }
        }
    };
}

targets! {
    // From clients, and to them.
    tls => sockets::tls(),
    http => sockets::http(),
    text_bodies => clients::text_bodies(),
    arrow_bodies => clients::arrow_bodies(),
    answers => clients::answers().of_any_length(),
    // From other nodes.
    peers => sockets::peers(),
    messages => messages::all(),
    summaries => measures::summaries([Method::Auction, Method::Betweenness]),
    steady_summaries => measures::summaries([Method::Filter, Method::Exact]),
    matching_letters => measures::messages(Method::Auction),
    filter_letters => measures::messages(Method::Filter),
    lagging_filter_letters => measures::messages(Method::LaggingFilter),
    betweenness_letters => measures::messages(Method::Betweenness),
    // From a node's own disk.
    identity => disk::identity(),
    log_files => disk::log_files(),
    matching_checkpoints => measures::checkpoints(Method::Auction),
    filter_checkpoints => measures::checkpoints(Method::Filter),
    lagging_filter_checkpoints => measures::checkpoints(Method::LaggingFilter),
    exact_checkpoints => measures::checkpoints(Method::Exact),
    betweenness_checkpoints => measures::checkpoints(Method::Betweenness),
    // From an operator.
    configuration => operators::configuration().of_any_length(),
    keys => operators::keys().of_any_length(),
    files => operators::files().of_any_length(),
    backups => operators::backups(),
}

/// Splits off the first byte of `input`, which picks one of `choices`.
fn choose<'a, 'b, T>(choices: &'a [T], input: &'b [u8]) -> Option<(&'a T, &'b [u8])> {
    input.split_first().and_then(|(&choice, rest)| Some((choices.get(usize::from(choice))?, rest)))
}

/// The input for which [`choose`] gives the choice at `place`, and `bytes`.
fn chosen(place: usize, bytes: &[u8]) -> Vec<u8> {
    [&[u8::try_from(place).expect("there are few choices")], bytes].concat()
}

fn runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime starts")
}

/// In memory if it can be, as some targets write a file for each input.
fn folder() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).expect("there is a temporary folder")
}
