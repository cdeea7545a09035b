//! Real schemas with any number of connections, and twice the load that they bear.
//! `make bench-overload` runs it.
//!
//! A wrong answer fails the run. Rates and failed transactions are only reported.

mod expression;
mod load;
mod logins;
mod overload;
mod record;
mod script;
mod workloads;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use benchmarks::peer::Peer;
use clap::{Parser, ValueEnum, value_parser};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use node::{NodeConfig, Tls};
use testkit::Cluster;
use tokio_postgres::{Client, Config};

/// Beyond the load's, for the benchmark's own connections and for those that are closing.
const PEER_SPARE_CONNECTIONS: usize = 200;

#[derive(Parser)]
#[command(about = "Real schemas with any number of connections, and twice the load that they bear")]
struct Options {
    /// Which parts to run [default: all]
    parts: Vec<Part>,
    /// A closed-loop run for each. The open loop and the logins use the most
    #[arg(long, value_delimiter = ',', default_value = "16,64,256,2000", value_parser = positive)]
    connections: Vec<usize>,
    /// The length of each closed-loop run, of the overload, and of the time to recover
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u64).range(1..))]
    seconds: u64,
    /// For how many seconds more Kestrel's runs last, with a snapshot held
    #[arg(long, default_value_t = 20)]
    hold: u64,
    /// Leave out the open loop
    #[arg(long)]
    closed_only: bool,
    /// Take the open loop's shares of this rate [default: the best closed-loop run's]
    #[arg(long)]
    best: Option<f64>,
    #[arg(long, default_value_t = 2_000_000, value_parser = value_parser!(u32).range(1..))]
    bookings: u32,
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u32).range(1..))]
    warehouses: u32,
    /// Use this server instead of a new cluster. Its databases overload_* are replaced and dropped
    #[arg(long, conflicts_with = "up")]
    url: Option<String>,
    /// A node's configuration, for the certificates of a cluster on other machines
    #[arg(long, value_name = "FILE", requires = "url")]
    config: Option<PathBuf>,
    /// Use PostgreSQL with two standbys instead of a new cluster
    #[arg(long, conflicts_with_all = ["url", "up"])]
    peer: bool,
    /// Options for `tidemark up`
    #[arg(last = true)]
    up: Vec<String>,
}

fn positive(text: &str) -> Result<usize> {
    Ok(text.parse::<NonZeroUsize>()?.get())
}

#[derive(Clone, Copy, ValueEnum)]
enum Part {
    /// Kestrel's mix with two foreign keys, while one snapshot is held and afterwards
    Kestrel,
    /// The same with no snapshot held, and one long statement in about 500
    Long,
    /// Hot parent rows, with foreign keys and savepoints
    Parents,
    /// TPC-C's shape
    Tpcc,
    HotRow,
    /// All the connections arrive at once
    Logins,
}

#[derive(Clone)]
struct Server {
    config: Config,
    tls: Tls,
}

impl Server {
    async fn connect(&self) -> Result<Client> {
        node::sql::connect(&self.config, &self.tls).await.context("cannot connect")
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let mut options = Options::parse();
    options.connections.sort_unstable();
    let most = *options.connections.last().context("no count of connections is given")?;
    let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max)?;

    let (peer, cluster);
    let url = if let Some(url) = &options.url {
        url.clone()
    } else if options.peer {
        peer = Peer::start(most + PEER_SPARE_CONNECTIONS, Duration::ZERO).await?;
        peer.age().await?;
        peer.url()
    } else {
        cluster = Cluster::start_with(&Vec::from_iter(options.up.iter().map(String::as_str))).await;
        cluster.url()
    };
    let node = options.config.as_deref().map(NodeConfig::load).transpose()?;
    let server = Server {
        config: url.parse().context("the URL is not valid")?,
        tls: node.map(|node| node.cluster.tls).unwrap_or_default(),
    };

    let parts = if options.parts.is_empty() { Part::value_variants() } else { &options.parts };
    for part in parts {
        let workload = match part {
            Part::Kestrel => workloads::kestrel()?,
            Part::Long => workloads::long()?,
            Part::Parents => workloads::parents()?,
            Part::Tpcc => workloads::tpcc()?,
            Part::HotRow => workloads::hot_row()?,
            Part::Logins => {
                logins::measure(&server, most).await?;
                continue;
            }
        };
        overload::measure(&server, workload, &options).await?;
    }
    Ok(())
}
