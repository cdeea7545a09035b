//! What Kestrel would otherwise run: stock PostgreSQL that commits on itself and one of two standbys.
//!
//! Like Tidemark it is reached over TCP, on the same disk and with the same memory. It is given room
//! for so much log that no checkpoint, and so no burst of full-page writes, falls into a run.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use node::Secret;
use node::genesis::{self, InitOptions};
use node::processes::Processes;
use testkit::Ports;
use testkit::stock::StockServer;
use tokio::process::Command;

use crate::{MEMORY, delay};

const USER: &str = "postgres";
const DURABLE: &str = "
    fsync = on
    synchronous_commit = on
    max_wal_size = 32GB
    checkpoint_timeout = 1h
    min_wal_size = 2GB
    wal_keep_size = 8GB
    hot_standby_feedback = on
";

pub struct Peer {
    url: String,
    standby_url: String,
    servers: Vec<StockServer>,
    _ports: Ports,
}

impl Peer {
    /// The standbys' acknowledgements reach the primary `ack_delay` late.
    pub async fn start(max_connections: usize, ack_delay: Duration) -> Result<Peer> {
        let (ports, password) = (Ports::reserve(), Secret::generate());
        let url_at =
            |port| format!("postgresql://{USER}:{}@127.0.0.1:{port}/postgres", password.reveal());
        let url = url_at(ports.base);
        let common =
            format!("{DURABLE}\n{}\nmax_connections = {max_connections}", MEMORY.join("\n"));
        let source = url_at(if ack_delay.is_zero() {
            ports.base
        } else {
            delay::relay(ports.base, ack_delay)?
        });

        let genesis = genesis::create(USER, password.reveal(), &InitOptions::default())?;
        let mut primary = StockServer::new(USER)?.listening_on(ports.base);
        genesis::unpack(&genesis, &primary.data())?;
        primary
            .start(
                &format!("{common}\nsynchronous_standby_names = 'ANY 1 (s1, s2)'"),
                "SELECT true",
            )
            .await?;

        let mut servers = vec![primary];
        for (name, port) in ["s1", "s2"].into_iter().zip(ports.base + 1..) {
            let mut standby = StockServer::new(USER)?.listening_on(port);
            genesis::unpack(&genesis, &standby.data())?;
            fs::write(standby.data().join("standby.signal"), "")?;
            let follow = format!("primary_conninfo = '{source}?application_name={name}'");
            standby.start(&format!("{common}\n{follow}"), "SELECT true").await?;
            servers.push(standby);
        }
        let peer = Peer { url, standby_url: url_at(ports.base + 1), servers, _ports: ports };
        peer.catch_up().await;
        let durable = testkit::psql(&peer.url, "SHOW fsync; SHOW full_page_writes").await;
        ensure!(durable == "on\non", "the peer is not durable");
        Ok(peer)
    }

    pub fn url(&self) -> String {
        self.url.clone()
    }

    /// The standby that analysts use.
    pub fn standby_url(&self) -> String {
        self.standby_url.clone()
    }

    /// Binds the servers, and every process that they start, to cores as `taskset` lists them.
    pub async fn place(&self, primary_cores: &str, standby_cores: &str) -> Result<()> {
        for (server, cores) in
            self.servers.iter().zip([primary_cores, standby_cores, standby_cores])
        {
            for process in Processes::scan().belonging_to(&[server.data().canonicalize()?]) {
                let mut taskset = Command::new("taskset");
                taskset.args(["--cpu-list", "--pid", cores, &process.pid.to_string()]);
                if let Err(stderr) = testkit::try_run(&mut taskset).await {
                    ensure!(!process.is_alive(), "cannot place the peer: {stderr}");
                }
            }
        }
        Ok(())
    }

    /// A server that has run for a while reuses its log files. A new one has to fill each with zeros
    /// first, while commits wait.
    pub async fn age(&self) -> Result<()> {
        let fill_a_file = "SELECT pg_logical_emit_message(false, '', ''); SELECT pg_switch_wal();";
        testkit::psql(&self.url, &fill_a_file.repeat(80)).await;
        for server in &self.servers {
            self.catch_up().await;
            server.connect("postgres").await?.batch_execute("CHECKPOINT").await?;
        }
        Ok(())
    }

    /// Waits until both standbys are in the quorum and have replayed what has been written so far.
    pub async fn catch_up(&self) {
        let end = testkit::psql(&self.url, "SELECT pg_current_wal_flush_lsn()").await;
        let query = format!(
            "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum' AND replay_lsn >= '{end}'"
        );
        testkit::wait_until("the standbys to catch up", async || {
            testkit::psql(&self.url, &query).await == "2"
        })
        .await
    }
}
