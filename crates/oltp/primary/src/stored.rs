//! Which of the settings from ALTER SYSTEM keep PostgreSQL from starting, or everybody from logging in.
//!
//! Their file is in the log, where no operator can edit it. A failed boot proves nothing about them,
//! so they are tried on standbys, which write no log and need no port.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use node::{ClusterConfig, NodeConfig, Tls};
use shim::pooling::GATEWAY_KEY_PURPOSE;
use tokio::time::{sleep, timeout};
use tokio_postgres::Config;

use crate::rows_at::Standby;
use crate::settings::Settings;

/// In the cluster's configuration: the operator's way in, whatever is stored. Off, since it leaves out
/// all that `ALTER SYSTEM` has set. Turn it on only to reset a setting that keeps everybody out. It has no
/// gain to measure. See journal/bugs/C9.
const IGNORE_ALL: &str = "tidemark.ignore_stored_settings";

/// A login that takes longer is not held against the settings: pages may be slow to come.
const LOGIN_WAIT_MAX: Duration = Duration::from_secs(3);

/// A session that is ended as idle sooner than this is of no use to a client across a network.
const FIRST_REQUEST_AFTER: Duration = Duration::from_millis(20);

const TRIAL_CACHE_BYTES: u64 = 64 << 20;

/// PostgreSQL's own settings that bear on what a query answers. Any of an extension's may too.
const CHANGING_ANSWERS: [&str; 22] = [
    "array_nulls",
    "backslash_quote",
    "bytea_output",
    "client_encoding",
    "datestyle",
    "default_text_search_config",
    "extra_float_digits",
    "gin_fuzzy_search_limit",
    "intervalstyle",
    "lc_monetary",
    "lc_numeric",
    "lc_time",
    "quote_all_identifiers",
    "restrict_nonsystem_relation_kind",
    "row_security",
    "search_path",
    "standard_conforming_strings",
    "timezone",
    "timezone_abbreviations",
    "transform_null_equals",
    "xmlbinary",
    "xmloption",
];

/// One for each setting, with its line's end. They need not be UTF-8.
pub fn lines(file: &Bytes) -> Vec<Bytes> {
    let lines = file.split_inclusive(|&byte| byte == b'\n');
    lines.filter(|line| !matches!(line[0], b'#' | b'\n')).map(|line| file.slice_ref(line)).collect()
}

pub fn are_all_ignored(cluster: &ClusterConfig) -> bool {
    let value = cluster.postgres.settings.get(IGNORE_ALL);
    value.is_some_and(|value| matches!(&*value.to_lowercase(), "on" | "true" | "yes" | "1"))
}

/// The lines that a row store at an old position leaves out. It must answer as the primary does, but
/// the others would size it, load it or have it call somebody as if it were the primary.
pub fn not_for_answers(cluster: &ClusterConfig, file: &Bytes) -> Vec<Bytes> {
    let changes_answers = |line: &Bytes| {
        let line = String::from_utf8_lossy(line).to_lowercase();
        let name = line.split(' ').next().unwrap_or_default();
        CHANGING_ANSWERS.contains(&name) || name.contains('.') && !name.starts_with("tidemark.")
    };
    let is_left_out = |line: &Bytes| are_all_ignored(cluster) || !changes_answers(line);
    lines(file).into_iter().filter(is_left_out).collect()
}

/// For the status.
pub fn complaint(cluster: &ClusterConfig, left_out: &[Bytes]) -> Option<String> {
    let name = |line: &Bytes| String::from_utf8_lossy(line).split(' ').take(1).collect::<String>();
    let names = left_out.iter().map(name).collect::<Vec<_>>().join(", ");
    let why = match are_all_ignored(cluster) {
        true => format!("{IGNORE_ALL} is on"),
        false => "it does not work with them; change or reset them".to_owned(),
    };
    (!left_out.is_empty()).then(|| {
        format!("PostgreSQL runs without these settings from ALTER SYSTEM: {names}, because {why}")
    })
}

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
