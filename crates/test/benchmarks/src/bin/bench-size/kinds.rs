//! The three kinds of database: how each is loaded, written to and checked.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::ValueEnum;
use pageclient::{PAGE_BYTES, STRIPE_BLOCKS};
use serde_json::Value;
use testkit::{Cluster, run};

use crate::updates::{self, Updated};
use crate::{Options, Report};

/// With its indexes, and its share of the other tables.
const BYTES_PER_BOOKING: u64 = 200;
const ROWS_PER_INSERT: u64 = 1 << 17;
/// In a sparse table, at least so many fit.
const ROWS_PER_PAGE: u64 = 150;
const STRIPE_ROWS_MAX: u64 = 100_000;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Kind {
    /// Tests everything, and costs most of its size in disk.
    Real,
    /// Has real pages, files and deletion vectors, but few rows and bytes.
    Thin,
    /// Has only the stripes, segments and manifests of its size.
    Sparse,
}

impl Kind {
    pub fn name(self) -> String {
        self.to_possible_value().expect("none is hidden").get_name().to_owned()
    }
}

#[derive(Clone, Copy)]
pub struct Database {
    pub kind: Kind,
    bytes: u64,
    /// In a sparse table.
    stripe_rows: u64,
}

impl FromStr for Database {
    type Err = String;

    fn from_str(text: &str) -> Result<Database, String> {
        let (kind, size) = text.split_once('=').ok_or("write KIND=SIZE, such as thin=8GB")?;
        let (size, rows) = size.split_once('x').unwrap_or((size, "1"));
        let rows = rows.parse().ok().filter(|rows| (1..=STRIPE_ROWS_MAX).contains(rows));
        let stripe_rows = rows.ok_or(format!("a stripe takes from 1 to {STRIPE_ROWS_MAX} rows"))?;
        Ok(Database {
            kind: Kind::from_str(kind, false)?,
            bytes: size.parse::<ByteSize>()?.0,
            stripe_rows,
        })
    }
}

impl Database {
    pub fn table(self) -> &'static str {
        if self.kind == Kind::Real { "booking" } else { "t" }
    }

    pub fn rows(self) -> u64 {
        let row_bytes = match self.kind {
            Kind::Real => BYTES_PER_BOOKING,
            Kind::Thin => PAGE_BYTES as u64,
            Kind::Sparse => PAGE_BYTES as u64 * u64::from(STRIPE_BLOCKS),
        };
        (self.bytes / row_bytes).max(1)
            * if self.kind == Kind::Sparse { self.stripe_rows } else { 1 }
    }

    /// Statistics rule out nearly all files, so its time is that of planning.
    pub fn recent_data_query(self) -> String {
        format!(
            "SELECT count(*) FROM {} WHERE id > {}",
            self.table(),
            self.rows().saturating_sub(100)
        )
    }

    pub async fn load(self, cluster: &Cluster) -> Result<()> {
        let client = cluster.connect().await;
        let (_library, values) = match self.kind {
            Kind::Real => {
                let rows = self.rows().to_string();
                run(&mut cluster.command(&["bench", "--time", "0", "--bookings", &rows])).await;
                return Ok(());
            }
            Kind::Thin => {
                let create = "CREATE TABLE t (id bigint PRIMARY KEY, v int, pad text)
                              WITH (fillfactor = 10, autovacuum_enabled = off)";
                client.batch_execute(create).await?;
                (None, "0, repeat('x', 370)".to_owned())
            }
            Kind::Sparse => {
                let (rows, pages) = (self.stripe_rows, self.stripe_rows.div_ceil(ROWS_PER_PAGE));
                let skip = format!("skip_to('t', (n / {rows} + 1) * {STRIPE_BLOCKS} - {pages})");
                let skip = format!("CASE n % {rows} WHEN 0 THEN {skip} ELSE 0 END");
                (Some(cluster.prepare_sparse_table().await), skip)
            }
        };
        for first in (0..self.rows()).step_by(ROWS_PER_INSERT as usize) {
            let last = (first + ROWS_PER_INSERT).min(self.rows()) - 1;
            let series = format!("generate_series({first}::bigint, {last}) n");
            client
                .batch_execute(&format!("INSERT INTO t SELECT n, {values} FROM {series}"))
                .await?;
        }
        Ok(())
    }

    /// Kestrel's job checks its own answers, and names no updates.
    pub async fn write(
        self,
        cluster: &Cluster,
        options: &Options,
        report: &Report,
    ) -> Result<Updated> {
        if self.kind != Kind::Real {
            return updates::scatter(cluster, self.rows(), options, report).await;
        }
        let (rate, seconds) = (options.rate.to_string(), options.seconds.to_string());
        let mut job = cluster.command(&["bench", "--json", "--rate", &rate, "--time", &seconds]);
        let printed = run(job.args(["--connections", "64", "--analysts", "10"])).await;
        let json: Value = serde_json::from_str(printed.lines().last().unwrap_or_default())?;
        for (what, at) in [
            ("commits a second", "/writes_per_second"),
            ("writers' p99, ms", "/writes/p99_ms"),
            ("freshness p99, ms", "/freshness_wait/p99_ms"),
            ("demand_now p95, ms", "/queries/demand_now/p95_ms"),
        ] {
            let figure = json.pointer(at).and_then(Value::as_f64);
            report.add(what, figure.with_context(|| format!("the job's report lacks {at}"))?);
        }
        Ok(Updated::new())
    }

    pub async fn check_analytic(self, cluster: &Cluster, updated: &Updated) -> Result<()> {
        if self.kind == Kind::Real {
            run(&mut cluster.command(&["verify"])).await;
            return Ok(());
        }
        let client = cluster.connect_olap().await;
        client.batch_execute("SET tidemark.max_wait = '1h'").await?;
        let rows: i64 = client.query_one("SELECT count(*) FROM t", &[]).await?.get(0);
        ensure!(rows as u64 == self.rows(), "the analytic view has {rows} rows");
        let found = client.query("SELECT id, v FROM t WHERE v <> 0", &[]).await?;
        updates::check("the analytic view", &found, updated)
    }

    /// By the index, since a sparse table cannot be scanned.
    pub async fn check_primary(self, cluster: &Cluster, updated: &Updated) -> Result<()> {
        if self.kind == Kind::Real {
            return self.check_analytic(cluster, updated).await;
        }
        let (client, ids) = (updates::connect(cluster).await?, Vec::from_iter(updated.keys()));
        let found = client.query("SELECT id, v FROM t WHERE id = ANY ($1)", &[&ids]).await?;
        updates::check("the primary", &found, updated)
    }
}
