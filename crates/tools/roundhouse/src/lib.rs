//! The commands of the `roundhouse` program.

#[macro_use(remark, say)]
extern crate roundhouse_cli;

mod backup;
mod config;
mod connect;
mod local;
mod members;
mod node;
mod salvage;
mod security;
mod sizing;
mod system;

use std::process::ExitCode;

use clap::Parser;

/// Keeps a matching and betweenness current on a huge graph that never stops changing.
#[derive(Parser)]
#[command(version)]
#[allow(clippy::large_enum_variant, reason = "a process has one")]
enum Command {
    /// Starts a cluster on this machine, or starts it again, and leaves it running.
    Up(local::Up),
    /// Stops a cluster that `up` started. Its data stays.
    Down(local::Down),
    /// Says how many nodes a matching needs, and of what size. It starts nothing.
    Plan(sizing::Sizing),
    #[command(flatten)]
    Client(roundhouse_cli::Command),
    /// Feeds graphs from Kafka or Postgres, or writes their results there.
    Connect(Box<roundhouse_connectors::Connector>),
    /// Runs one node in the foreground, or all the nodes that a configuration places on this machine.
    Node(node::Run),
    /// Makes the certificates and tokens of a cluster on several machines.
    Keys(security::MakeKeys),
    /// Adds workers to a running cluster. Graphs spread onto them as they need to.
    Add(members::Add),
    /// Moves all work off a worker, which can then be switched off.
    Drain(members::Drain),
    /// Has a new node take over from a log node, which is usually lost.
    Replace(members::Replace),
    /// Copies all graphs or some to a folder or an object store, as of one batch or as they change.
    Backup(backup::Backup),
    /// Loads a backup into a cluster of any size where its graphs are empty or missing, and checks their digests.
    Restore(backup::Restore),
    /// Lists the updates, claims and partners of one vertex, from the archive of `backup --follow`.
    History(backup::History),
    /// Turns what is left in the folders of a stopped cluster into a backup. It only reads them.
    Salvage(salvage::Salvage),
    /// Lets a log that waits for lost nodes go on without them. THIS MAY LOSE SAVED UPDATES.
    ForceRecovery(members::ForceRecovery),
    /// Shows a small cluster keeping a freight exchange matched, until Ctrl-C.
    Demo(roundhouse_bench::demo::Args),
    /// Loads a graph, streams updates at a fixed rate, checks every result, and reports freshness and quality.
    Bench(Box<roundhouse_bench::Args>),
}

/// Runs the command that this process was given.
pub fn run() -> ExitCode {
    system::abort_on_panic();
    system::raise_open_file_limit();
    system::avoid_resolver_plugins();
    let outcome = match Command::parse() {
        Command::Up(up) => up.run(),
        Command::Down(down) => down.run().map(|count| say!("stopped {count} nodes")),
        Command::Plan(sizing) => sizing.run(),
        Command::Client(command) => command.run(),
        Command::Connect(connector) => connector.run(),
        Command::Node(node) => node.run(),
        Command::Keys(keys) => keys.run(),
        Command::Add(add) => add.run(),
        Command::Drain(drain) => drain.run(),
        Command::Replace(replace) => replace.run(),
        Command::Backup(backup) => backup.run(),
        Command::Restore(restore) => restore.run(),
        Command::History(history) => history.run(),
        Command::Salvage(salvage) => salvage.run(),
        Command::ForceRecovery(force) => force.run(),
        Command::Demo(args) => roundhouse_bench::demo::run(args),
        Command::Bench(args) => roundhouse_bench::run(*args),
    };
    outcome.inspect_err(|error| remark!("error: {error:#}")).map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}
