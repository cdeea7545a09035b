//! Runs one node in the foreground: what a service manager starts, and what `up` starts too.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use node::bucket::retry::persist;
use node::{NodeConfig, Role};
use pageserver::restore::Receipts;

use crate::deploy::{founding, place, standing_by};
use crate::restore::{check_bucket, clean_stop, epoch};

#[derive(Args)]
pub struct RoleOptions {
    /// The node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Leave the terminal's session, and with it the terminal's signals
    #[arg(long, hide = true)]
    own_session: bool,
    /// Take the port and the sessions of the gateway that runs with this configuration
    #[arg(long, hide = true)]
    take_over: bool,
}

pub async fn run(role: Role, options: RoleOptions) -> Result<()> {
    if options.own_session {
        nix::unistd::setsid().context("cannot start a session")?;
        node::logs::keep_bounded()?;
    }
    raise_file_limit()?;
    // s3s reports every "no such key" as an error.
    crate::start_logging("info,s3s=off");

    let config = NodeConfig::load(&options.config)?;
    let (name, configured) = (config.name.clone(), config.me()?.role);
    anyhow::ensure!(configured == role, "{name} is a {configured}, not a {role}");
    tracing::info!("{name} starts, version {}", env!("CARGO_PKG_VERSION"));
    let file = std::path::absolute(options.config)?;
    node::roster::follow(file.clone(), &config.cluster);
    node::access::follow(file.clone(), config.cluster.clone())?;
    place::take(&config, &file).await?;
    node::cores::follow_claims(&config)?;
    if matches!(role, Role::Primary | Role::Pageserver | Role::Query | Role::ReadReplica) {
        node::disk::write_behind(config.dir.clone())?;
    }
    // Each caller's frame would hold copies of so large a future, and together they overflow the stack.
    let serving = Box::pin(serve(role, config.clone(), options.take_over));
    let guarded = async {
        if role == Role::Store {
            return serving.await;
        }
        tokio::select! {
            outcome = crate::preflight::guard(&config, serving) => outcome,
            superseded = epoch::until_superseded(&config.cluster, role) => Err(superseded),
        }
    };
    tokio::select! {
        outcome = guarded => outcome,
        replaced = node::pinned::until_replaced(config.dir.clone()) => Err(replaced),
        stray = place::until_lost(&config) => Err(stray),
    }
}

async fn serve(role: Role, config: NodeConfig, takes_over: bool) -> Result<()> {
    match role {
        Role::Store => store::run(config).await,
        Role::Safekeeper => {
            clean_stop::withdraw_for(&config)?;
            founding::enter(&config).await?;
            epoch::enter(&config).await?;
            safekeeper::run(config).await
        }
        Role::Pageserver => {
            let config = standing_by::await_shard(config).await?;
            founding::await_database(&config).await?;
            let cluster = config.cluster.clone();
            if config.me()?.shard == 0 {
                tokio::spawn(Receipts::export_time(node::bucket::open(&cluster.store)?));
            }
            tokio::spawn(async move {
                persist(|| Receipts::strike_out_unreached(&cluster), |_| {}).await
            });
            pageserver::run(config).await
        }
        Role::Primary => {
            clean_stop::withdraw_for(&config)?;
            primary::run(config, check_bucket, pageserver::archive::tail).await
        }
        Role::Gateway => {
            let dashboard = monitor::dashboard::start(&config.cluster);
            let predecessor = takes_over.then(|| gateway::Predecessor::find(&config)).flatten();
            gateway::run(config, dashboard, predecessor, crate::interruption()?).await
        }
        Role::ReadReplica => {
            replica::run(config, pageserver::archive::tail, crate::interruption()?).await
        }
        Role::Query => query::run(config, crate::interruption).await,
    }
}

pub fn raise_file_limit() -> Result<()> {
    let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max)
        .context("cannot raise the limit on open files")
}
