//! Kestrel's writers as `tidemark bench` runs them, flat out, on Tidemark and on the peer in turn.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use benchmarks::{MEMORY, peer::Peer};
use serde_json::Value;
use testkit::Cluster;
use tokio::process::Command;

use crate::{Options, median, spread};

/// Beyond the load's, for its checks and for the last run's connections that are closing.
const PEER_SPARE_CONNECTIONS: usize = 100;

#[derive(clap::Args)]
#[command(next_help_heading = "For closed-loop")]
pub struct Choices {
    /// Tidemark's counts of connections
    #[arg(long, value_delimiter = ',', default_value = "16,2000")]
    connections: Vec<usize>,
    /// The peer's
    #[arg(long, value_delimiter = ',', default_value = "16,64,128,256")]
    peer_connections: Vec<usize>,
    /// Also run the peer on these cores, such as 0-19/20-23/24-31. May be repeated
    #[arg(long, value_name = "PRIMARY/STANDBYS/LOAD", value_parser = parse_cores)]
    peer_cores: Vec<Cores>,
    /// One comparison for each, with the safekeepers' and the standbys' acknowledgements that late
    #[arg(long, value_delimiter = ',', default_value = "0")]
    delay_ms: Vec<u64>,
    /// Only these scripts, as for `tidemark bench`
    #[arg(long, value_name = "SCRIPTS")]
    only: Option<String>,
    /// More options for `tidemark up`
    #[arg(last = true)]
    up: Vec<String>,
}

/// Lists as `taskset` takes them.
#[derive(Clone)]
struct Cores {
    primary: String,
    standbys: String,
    load: String,
}

fn parse_cores(text: &str) -> Result<Cores> {
    let Ok([primary, standbys, load]) =
        <[_; 3]>::try_from(Vec::from_iter(text.split('/').map(str::to_owned)))
    else {
        bail!("three lists of cores are needed")
    };
    Ok(Cores { primary, standbys, load })
}

/// One row of the comparison.
struct Way<'a> {
    name: String,
    connections: usize,
    /// Tidemark places itself, and has none.
    peer_cores: Option<&'a Cores>,
    rates: Vec<f64>,
    tails_ms: Vec<f64>,
}

pub async fn measure(options: &Options) -> Result<Vec<String>> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let allowed = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    let anywhere = parse_cores(&[allowed.context("no cores are listed")?.trim(); 3].join("/"))?;
    let mut table = Vec::new();
    for &delay_ms in &options.closed_loop.delay_ms {
        table.extend(compare(options, delay_ms, &anywhere).await?);
    }
    Ok(table)
}

async fn compare(options: &Options, delay_ms: u64, anywhere: &Cores) -> Result<Vec<String>> {
    let choices = &options.closed_loop;
    let delay = format!("--ack-delay={delay_ms}ms");
    let up = MEMORY.into_iter().flat_map(|setting| ["--set", setting]).chain([&*delay]);
    let cluster =
        Cluster::start_with(&Vec::from_iter(up.chain(choices.up.iter().map(String::as_str)))).await;
    let most = choices.peer_connections.iter().copied().max().unwrap_or(0);
    let peer = Peer::start(most + PEER_SPARE_CONNECTIONS, Duration::from_millis(delay_ms)).await?;

    let way = |name: String, peer_cores| {
        move |&connections| Way {
            name: name.clone(),
            connections,
            peer_cores,
            rates: Vec::new(),
            tails_ms: Vec::new(),
        }
    };
    let mut ways = Vec::from_iter(choices.connections.iter().map(way("Tidemark".into(), None)));
    ways.extend(choices.peer_connections.iter().map(way("PostgreSQL".into(), Some(anywhere))));
    for cores in &choices.peer_cores {
        let name = format!("PostgreSQL on {}/{}/{}", cores.primary, cores.standbys, cores.load);
        ways.extend(choices.peer_connections.iter().map(way(name, Some(cores))));
    }

    let bench = async |peer_cores: Option<&Cores>,
                       connections: usize,
                       seconds: u64|
           -> Result<Value> {
        let mut command = Command::new("taskset");
        command.args(["--cpu-list", &peer_cores.unwrap_or(anywhere).load]).arg(Cluster::binary());
        command.args(["bench", "--json", "--rate=0", "--analysts=0", "--dir"]).arg(cluster.dir());
        command.args([format!("--connections={connections}"), format!("--time={seconds}")]);
        command.arg(format!("--bookings={}", options.bookings));
        command.args(choices.only.iter().map(|only| format!("--only={only}")));
        if let Some(cores) = peer_cores {
            peer.place(&cores.primary, &cores.standbys).await?;
            command.args(["--oltp", &peer.url()]);
        }
        let printed = testkit::try_run(&mut command).await.map_err(anyhow::Error::msg)?;
        let report: Value = serde_json::from_str(printed.lines().last().unwrap_or_default())?;
        anyhow::ensure!(
            report["checks"]["errors"]["count"] == 0,
            "there were errors: {}",
            report["checks"]["errors"]
        );
        Ok(report)
    };
    eprintln!("Loading {} bookings.", options.bookings);
    tokio::try_join!(bench(None, 1, 0), bench(Some(anywhere), 1, 0))?;
    peer.age().await?;
    // Unmeasured: it fills caches, and takes the peer's full-page writes.
    for peer_cores in [None, Some(anywhere)] {
        bench(peer_cores, most, options.seconds.div_ceil(2)).await?;
    }

    let counted = if choices.only.as_deref() == Some("lookup") { "lookups" } else { "writes" };
    for _ in 0..options.runs {
        for way in &mut ways {
            // Neither system's run pays for the other's arrears.
            tokio::join!(cluster.checkpoint(), peer.catch_up());
            let report = bench(way.peer_cores, way.connections, options.seconds).await?;
            let figure = |value: &Value| value.as_f64().context("the report lacks a figure");
            let rate = figure(&report[counted]["count"])? / options.seconds as f64;
            eprintln!("{} x {}, +{delay_ms} ms: {rate:.0} {counted}/s.", way.connections, way.name);
            way.rates.push(rate);
            way.tails_ms.push(figure(&report[counted]["p99_ms"])?);
        }
    }
    let mix =
        choices.only.as_ref().map_or("Kestrel's mix".to_owned(), |only| format!("Only {only}"));
    let heading = format!(
        "{:<46}{:<24}{:<8}over the peer's best, and its best with as many",
        format!("{mix}, acks +{delay_ms} ms"),
        format!("{counted}/s"),
        "p99 ms"
    );
    Ok([heading].into_iter().chain(ways.iter().map(|way| way.row(&ways))).collect())
}

impl Way<'_> {
    fn row(&self, all: &[Way]) -> String {
        let over_best = |is_rival: &dyn Fn(&Way) -> bool| {
            let rivals = all.iter().filter(|way| way.peer_cores.is_some() && is_rival(way));
            let best = rivals.map(|way| median(&way.rates)).reduce(f64::max);
            best.map_or(String::new(), |best| format!("{:<6.2}", median(&self.rates) / best))
        };
        format!(
            "  {:>4} x {:<37}{:<24}{:<8.1}{}{}",
            self.connections,
            self.name,
            spread(&self.rates, 0),
            median(&self.tails_ms),
            over_best(&|_| true),
            over_best(&|way| self.peer_cores.is_none() && way.connections == self.connections)
        )
    }
}
