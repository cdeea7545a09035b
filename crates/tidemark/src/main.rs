//! The `tidemark` command: its arguments, and which module answers each.

mod access;
mod arguments;
mod backup;
mod bench;
mod branch;
mod cluster_dir;
mod create;
mod deploy;
mod import;
mod maintenance;
mod meter;
mod nodes;
mod operator;
mod options;
mod password;
mod positions;
mod preflight;
mod readers;
#[cfg(test)]
mod reference;
mod reshard;
mod restore;
mod role;
mod safekeepers;
mod status;
mod unlogged;
mod up;
mod usage;
mod verify;

use std::io::{IsTerminal, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use base::Lsn;
use clap::error::ErrorKind;
use clap::{Args, CommandFactory, Parser, Subcommand};
use nix::sys::signal::{SigSet, Signal};
use node::Role;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::cluster_dir::ClusterDir;
use crate::options::{Latency, UpOptions};
use crate::role::RoleOptions;

#[global_allocator]
static ALLOCATOR: node::memory::Allocator = node::memory::Allocator;

const EXAMPLES: &str = "\
Examples:
  tidemark up --detach                         a whole cluster on this machine
  tidemark status                              its URLs, and anything that is wrong
  tidemark import postgresql://me@host/shop    copy a database in
  tidemark rows-at 0/5A3C1D8                   PostgreSQL as it was at a position
  tidemark bench --rate 5000 --seconds 30      load, with every answer checked
  source <(tidemark completions bash)          complete these with Tab";

/// PostgreSQL whose commits are saved by a quorum, and whose tables are live Iceberg tables.
#[derive(Parser)]
#[command(name = "tidemark", version, after_help = EXAMPLES)]
struct Arguments {
    /// Where the cluster on this machine keeps everything
    #[arg(long, global = true, default_value = ".tidemark")]
    dir: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Create or resume a cluster on this machine
    Up(Box<UpOptions>),
    /// Stop every process of the cluster
    Down {
        /// Do not first put the last of the log in the object store, and discard unlogged tables' rows
        #[arg(long)]
        now: bool,
        #[command(flatten)]
        unlogged: unlogged::Unlogged,
    },
    /// Show the cluster's address and each node's state
    Status {
        /// Print one JSON object, which has the password, the tokens and the bucket's keys
        #[arg(long)]
        json: bool,
        /// Show the password and the dashboard's token in the URLs
        #[arg(long)]
        secrets: bool,
    },
    /// Start or stop one node
    #[command(subcommand)]
    Node(NodeCommand),
    /// Let a waiting primary take over. Sessions on the old one end
    Handover {
        #[command(flatten)]
        options: maintenance::ClusterOptions,
        #[command(flatten)]
        unlogged: unlogged::Unlogged,
    },
    /// Give the superuser the password in the cluster's configuration again
    ResetPassword(maintenance::ClusterOptions),
    /// Restart every node, one at a time, while the cluster runs
    Restart {
        #[command(flatten)]
        unlogged: unlogged::Unlogged,
    },
    /// List, replace, add or remove safekeepers, while the cluster runs
    Safekeepers(safekeepers::Options),
    /// Split the shards into more, while the cluster runs
    Reshard(reshard::Options),
    /// Wait until all that is committed is in the object store and published
    Checkpoint {
        /// Also image every changed stripe, and delete what retention no longer needs
        #[arg(long)]
        compact: bool,
    },
    /// Copy the cluster to a directory or a bucket, or bring an earlier copy up to date
    Backup(backup::BackupOptions),
    /// Go on from the object store when most safekeepers' disks are lost, or make a cluster from a backup
    Restore(restore::RestoreOptions),
    /// Make, list, delete or detach writable clusters that share this one's objects
    Branch(branch::Options),
    /// Run a read-only PostgreSQL at a position in the log, until interrupted
    RowsAt {
        /// A position, such as 0/5A3C1D8
        lsn: Lsn,
    },
    /// Compare every table in the row store with its columnar form
    Verify {
        /// The position to compare at [default: all that is committed]
        #[arg(long, value_name = "LSN")]
        at: Option<Lsn>,
    },
    /// Set up a cluster on real machines
    #[command(subcommand)]
    Deploy(deploy::Step),
    /// Show what the object store holds, by kind, against PostgreSQL's own size
    Usage {
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Copy a PostgreSQL database into the cluster, and check the copy
    Import {
        #[command(flatten)]
        options: import::ImportOptions,
        /// Then apply the source's changes, until interrupted. It goes on where an earlier one stopped
        #[arg(long)]
        follow: bool,
        /// Remove what --follow keeps at the source, with no cutover
        #[arg(long, conflicts_with = "follow")]
        abandon: bool,
    },
    /// End an `import --follow`, once the source's writers have stopped, and check the copy
    Cutover(import::ImportOptions),
    /// Run Kestrel Freight's job, and check every answer
    Bench(bench::BenchOptions),
    /// Change how the local object store misbehaves
    StoreFaults(FaultOptions),
    /// Print a script by which a shell completes this command
    Completions { shell: clap_complete::Shell },
    /// Run a safekeeper in the foreground
    Safekeeper(RoleOptions),
    /// Run a pageserver in the foreground
    Pageserver(RoleOptions),
    /// Run a primary in the foreground
    Primary(RoleOptions),
    /// Run a query node in the foreground
    Query(RoleOptions),
    /// Run a read replica in the foreground
    ReadReplica(RoleOptions),
    /// Run a gateway in the foreground
    Gateway(RoleOptions),
    /// Run the local object store in the foreground
    Store(RoleOptions),
    /// Do the jobs of the node that has started this process
    #[command(hide = true, name = node::worker::SUBCOMMAND)]
    Worker,
    /// What a pageserver starts to write the lake
    #[command(name = publisher::COMMAND, hide = true)]
    Publisher,
}

#[derive(Subcommand)]
enum NodeCommand {
    /// Start a node. A missing or empty directory is rebuilt from the others
    Start { name: String },
    /// Stop a node, even a paused one
    Stop {
        name: String,
        #[command(flatten)]
        unlogged: unlogged::Unlogged,
    },
}

#[derive(Args)]
#[group(required = true, multiple = true)]
struct FaultOptions {
    /// How long each request takes, such as 2s..5s
    #[arg(long, value_name = "RANGE")]
    latency: Option<Latency>,
    /// The share of requests that fail, such as 5%. Half of them take effect first
    #[arg(long, value_name = "PERCENT", value_parser = options::parse_percent)]
    errors: Option<f64>,
    // It shows what a thin link costs, and gains no speed. Unlimited, since it only slows the store.
    // Set it for tests and benchmarks at size. See journal/bugs/C41 for what such a link did.
    /// How many bytes cross in a second, each way, such as 100MB
    #[arg(long, value_name = "SIZE")]
    bandwidth: Option<bytesize::ByteSize>,
    /// Answer nothing until cleared
    #[arg(long)]
    stall: bool,
    /// End all faults, and the latency that `up` set
    #[arg(long)]
    clear: bool,
}

fn main() -> ExitCode {
    abort_on_panic();
    let outcome = parse_arguments().and_then(|arguments| {
        if let Err(error) = arguments::hide_passwords() {
            progress(format_args!("The password stays in this process's arguments: {error:#}."));
        }
        // A write past the limit on a file's size then fails, as on a full disk. Threads inherit this.
        SigSet::from(Signal::SIGXFSZ).thread_block().context("cannot block SIGXFSZ")?;
        if let Command::Worker = arguments.command {
            return node::worker::serve(&Vec::from_iter(pageserver::jobs()));
        }
        let runtime = tokio::runtime::Runtime::new().context("cannot start threads")?;
        runtime.spawn(node::threads::keep_one(runtime.handle().clone()));
        let outcome = runtime.block_on(run(arguments));
        let mut runtime = Some(runtime);
        gateway::linger(&mut runtime);
        // A role that has failed must not linger for a thread that is stuck on its disk. Nor is the
        // runtime shut down in the background: glibc can crash in detaching a thread that is just ending.
        std::mem::forget(runtime);
        outcome
    });
    let Err(error) = outcome else { return ExitCode::SUCCESS };
    let sentence = format!("{error:#}").split_whitespace().collect::<Vec<_>>().join(" ");
    progress(format_args!("{ERROR_PREFIX}{sentence}"));
    ExitCode::FAILURE
}

/// Starts the last line of a process that failed, which is how `up` finds the reason in a node's log.
const ERROR_PREFIX: &str = "error: ";

fn parse_arguments() -> Result<Arguments> {
    Arguments::try_parse().map_err(|error| {
        if !error.use_stderr()
            || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand
        {
            error.exit();
        }
        one_sentence(error)
    })
}

/// Without the summary of usage that would follow it.
fn one_sentence(error: clap::Error) -> anyhow::Error {
    let text = error.to_string();
    let paragraphs = text.trim_start_matches(ERROR_PREFIX).split("\n\n").map(str::trim);
    let is_news = |text: &&str| !text.starts_with("Usage:") && !text.starts_with("For more");
    anyhow::anyhow!("{}", paragraphs.filter(is_news).collect::<Vec<_>>().join("; "))
}

async fn run(arguments: Arguments) -> Result<()> {
    let dir = || ClusterDir::at(&arguments.dir);
    match arguments.command {
        Command::Up(options) => up::up(&dir()?, &options).await,
        Command::Down { now, unlogged } => {
            let _bars = if now { None } else { Some(unlogged.check_stop(&dir()?, None).await?) };
            nodes::down(&dir()?, now).await
        }
        Command::Status { json, secrets } => status::print(&dir()?, json, secrets).await,
        Command::Node(NodeCommand::Start { name }) => nodes::start(&dir()?, &name).await,
        Command::Node(NodeCommand::Stop { name, unlogged }) => {
            let _bars = unlogged.check_stop(&dir()?, Some(&name)).await?;
            nodes::stop(&dir()?, &name).await
        }
        Command::Handover { options, unlogged } => {
            maintenance::handover(&dir()?, options, unlogged).await
        }
        Command::ResetPassword(options) => password::reset(&dir()?, options).await,
        Command::Restart { unlogged } => maintenance::restart(&dir()?, unlogged).await,
        Command::Safekeepers(options) => safekeepers::run(&dir()?, options).await,
        Command::Reshard(options) => reshard::run(&dir()?, options).await,
        Command::Checkpoint { compact } => positions::checkpoint(&dir()?, compact).await,
        Command::Backup(options) => backup::backup(&dir()?, options).await,
        Command::Restore(options) => restore::restore(&dir()?, options).await,
        Command::Branch(options) => Box::pin(branch::run(&dir()?, options)).await,
        Command::RowsAt { lsn } => positions::rows_at(&dir()?, lsn).await,
        Command::Verify { at } => verify::verify(&dir()?, at, None).await,
        Command::Deploy(step) => deploy::run(&dir()?, step).await,
        Command::Usage { json } => usage::usage(&dir()?, json).await,
        Command::Import { options, follow, abandon } => {
            let step = match (follow, abandon) {
                (true, _) => import::Step::Follow,
                (_, true) => import::Step::Abandon,
                _ => import::Step::Copy,
            };
            import::import(&dir()?, options, step).await
        }
        Command::Cutover(options) => import::import(&dir()?, options, import::Step::CutOver).await,
        Command::Completions { shell } => completions(shell),
        Command::Bench(options) => bench::bench(&dir()?, options).await,
        Command::StoreFaults(options) => store_faults(&dir()?, options).await,
        Command::Safekeeper(options) => role::run(Role::Safekeeper, options).await,
        Command::Pageserver(options) => role::run(Role::Pageserver, options).await,
        Command::Primary(options) => role::run(Role::Primary, options).await,
        Command::Query(options) => role::run(Role::Query, options).await,
        Command::ReadReplica(options) => role::run(Role::ReadReplica, options).await,
        Command::Gateway(options) => role::run(Role::Gateway, options).await,
        Command::Publisher => {
            start_logging("info");
            publisher::run().await
        }
        Command::Store(options) => role::run(Role::Store, options).await,
        Command::Worker => unreachable!("a worker starts no runtime"),
    }
}

fn completions(shell: clap_complete::Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "tidemark", &mut script);
    output(String::from_utf8(script)?)
}

async fn store_faults(dir: &ClusterDir, options: FaultOptions) -> Result<()> {
    let cluster = dir.load()?;
    let member = cluster.with_role(Role::Store).next();
    let member = member.context("this cluster does not use the local object store")?;
    anyhow::ensure!(
        status::ask(&cluster, member).await.is_some(),
        "{0} is down; \"tidemark node start {0}\" starts it",
        member.name
    );
    let bandwidth = options.bandwidth.map(|it| it.as_u64().try_into());
    let change = store::FaultChange {
        clear: options.clear,
        latency: options.latency.map(|latency| (latency.min, latency.max)),
        error_share: options.errors,
        stall: options.stall,
        bytes_per_second: bandwidth.transpose().context("--bandwidth must be more than 0")?,
    };
    store::change_faults(&cluster.store, &change).await
}

/// A node that has broken an invariant in one thread must not carry on in the others. The
/// exceptions are an analyst's statement, the writing of one table and a reading of the catalogs, which
/// must not take others with them.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !matches!(std::thread::current().name(), Some(query::SQL_THREAD | publisher::THREAD))
            && !rows::catalog::is_panic_contained()
        {
            std::process::abort();
        }
    }));
}

/// Prints a result. Unlike `println!`, it does not panic when the reader has gone.
fn output(text: impl std::fmt::Display) -> Result<()> {
    writeln!(std::io::stdout(), "{text}").context("cannot write the result")
}

fn progress(text: impl std::fmt::Display) {
    let _ = writeln!(std::io::stderr(), "{text}");
}

/// Sends the libraries' events to stderr. `RUST_LOG` overrides `filter`.
fn start_logging(filter: &str) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| filter.into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    // It would report a line that it cannot write to the same place, and panic when that fails too.
    let log = log.log_internal_errors(false);
    match node::logs::are_json() {
        true => log.json().flatten_event(true).init(),
        false => log.with_ansi(std::io::stderr().is_terminal()).init(),
    }
}

/// From this call on, a request to end no longer kills the process but completes the future.
fn interruption() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
