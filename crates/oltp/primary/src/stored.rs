//! Which of the settings from ALTER SYSTEM keep PostgreSQL from starting, or everybody from logging in.
//!
//! Their file is in the log, where no operator can edit it. A failed boot proves nothing about them,
//! so they are tried on standbys, which write no log and need no port.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use node::{ClusterConfig, NodeConfig, Tls};
use postmaster::stored::lines;
use postmaster::{Settings, Standby};
use shim::pooling::GATEWAY_KEY_PURPOSE;
use tokio::time::{sleep, timeout};
use tokio_postgres::Config;

/// A login that takes longer is not held against the settings: pages may be slow to come.
const LOGIN_WAIT_MAX: Duration = Duration::from_secs(3);

/// A session that is ended as idle sooner than this is of no use to a client across a network.
const FIRST_REQUEST_AFTER: Duration = Duration::from_millis(20);

const TRIAL_CACHE_BYTES: u64 = 64 << 20;

/// Fails if the primary at `address` turns the superuser away for a reason that a setting may be.
pub async fn check_login(cluster: &ClusterConfig, address: &str) -> Result<()> {
    let mut login: Config = cluster.postgres.url(address).parse()?;
    login.password(cluster.secret.derive(GATEWAY_KEY_PURPOSE).reveal());
    log_in(login.application_name(shim::OPERATOR_APPLICATION), &cluster.tls).await
}

async fn log_in(login: &Config, tls: &Tls) -> Result<()> {
    let visit = async {
        let client = node::sql::connect(login, tls).await?;
        sleep(FIRST_REQUEST_AFTER).await;
        client.check_connection().await
    };
    let Ok(Err(error)) = timeout(LOGIN_WAIT_MAX, visit).await else { return Ok(()) };
    match error.as_db_error().map(|error| (error, error.code().code())) {
        // These are about the role, the database, a crowd or the pageservers.
        Some((_, "28000" | "28P01" | "3D000" | "42501" | "55000" | "53300" | "58030")) => Ok(()),
        Some((error, _)) => bail!("nobody can log in: {}", error.message()),
        None => Err(error).context("nobody can log in"),
    }
}

pub struct Trials<'a> {
    pub config: &'a NodeConfig,
    pub standby: Standby,
    pub settings: Settings,
}

impl Trials<'_> {
    /// The lines that PostgreSQL does not work with, though it does with all the others.
    pub async fn find_faulty(&self) -> Vec<Bytes> {
        let mut left_out = lines(self.standby.state.state.auto_conf());
        if self.works_without(&[]).await || !self.works_without(&left_out).await {
            return Vec::new();
        }
        // A line may need a later one, or have failed by chance. So the last pass changes nothing.
        for pass in 0.. {
            let count = left_out.len();
            let mut groups: Vec<_> = halves(&left_out).collect();
            while let Some(group) = groups.pop() {
                let rest: Vec<_> =
                    left_out.iter().filter(|line| !group.contains(line)).cloned().collect();
                if self.works_without(&rest).await {
                    left_out = rest;
                } else if group.len() > 1 {
                    groups.extend(halves(&group));
                }
            }
            if pass > 0 && left_out.len() == count {
                break;
            }
        }
        left_out
    }

    async fn works_without(&self, left_out: &[Bytes]) -> bool {
        let mut settings = self.settings.clone();
        settings.left_out = left_out.to_vec();
        let outcome = self.try_with(&settings).await;
        let count = left_out.len();
        outcome
            .inspect_err(|error| tracing::info!("a trial without {count} settings: {error:#}"))
            .is_ok()
    }

    async fn try_with(&self, settings: &Settings) -> Result<()> {
        let directory = self.standby.directory(&self.config.dir, settings).await?;
        let mut server = self.standby.spawn(directory, settings, TRIAL_CACHE_BYTES)?;
        let visit = async {
            server.ready().await?;
            let (mut login, socket_dir) = (Config::new(), server.socket_dir()?);
            login.host_path(socket_dir.path());
            login.user(&self.config.cluster.postgres.superuser).dbname("postgres");
            log_in(&login, &Tls::default()).await
        };
        let outcome = visit.await;
        server.stop().await;
        outcome
    }
}

fn halves(lines: &[Bytes]) -> impl Iterator<Item = Vec<Bytes>> {
    lines.chunks(lines.len().div_ceil(2).max(1)).rev().map(<[Bytes]>::to_vec)
}
