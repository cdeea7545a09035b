//! What the store and the pageservers count, which a busy machine does not change.

use std::ops::RangeInclusive;
use std::time::Instant;

use anyhow::{Result, ensure};
use node::Role;
use pageclient::{PageClient, ReadAt};
use pgformat::page::PageBytes;
use pgformat::relation::{Fork, RelFile};
use testkit::{Cluster, run, wait_until};

use crate::{Options, Report};

pub struct Counters {
    at: Instant,
    requests: f64,
    bytes_in: f64,
    bytes_out: f64,
    log_bytes: f64,
    lake_objects: f64,
    layers: f64,
    fetched_layers: f64,
    fetched_slices: f64,
    memory_bytes: f64,
    imaged_stripes: f64,
    cpu_seconds: f64,
    written_bytes: f64,
    uploaded_bytes: f64,
}

impl Counters {
    pub async fn read(cluster: &Cluster) -> Counters {
        let store = async |metric| sum(cluster, Role::Store, metric).await;
        let shards = async |metric| sum(cluster, Role::Pageserver, metric).await;
        // The first shard reads the whole log as any does, and it publishes the cuts.
        let first = async |metric| cluster.metric("pageserver-1", metric).await;
        Counters {
            at: Instant::now(),
            requests: store("tidemark_store_requests_total").await,
            bytes_in: store(r#"tidemark_store_bytes_total{direction="in"}"#).await,
            bytes_out: store(r#"tidemark_store_bytes_total{direction="out"}"#).await,
            log_bytes: first("tidemark_pageserver_ingested_bytes_total").await,
            lake_objects: first("tidemark_lake_files_written_total").await,
            layers: shards("tidemark_pageserver_layers").await,
            fetched_layers: shards("tidemark_pageserver_fetches_total").await,
            fetched_slices: shards("tidemark_pageserver_slices_total").await,
            memory_bytes: first("process_resident_memory_bytes").await,
            imaged_stripes: shards("tidemark_pageserver_imaged_stripes_total").await,
            cpu_seconds: first("process_cpu_seconds_total").await,
            written_bytes: written_bytes(cluster).await.unwrap_or(f64::NAN),
            uploaded_bytes: first("tidemark_pageserver_uploaded_bytes_total").await,
        }
    }

    /// Of the first pageserver, without its publisher and its workers.
    pub fn report_rounds(&self, before: &Counters, rounds: RangeInclusive<u32>, report: &Report) {
        let (count, (first, last)) = (rounds.clone().count() as f64, rounds.into_inner());
        for (what, figure) in [
            ("seconds each", (self.at - before.at).as_secs_f64() / count),
            ("CPU-seconds each", (self.cpu_seconds - before.cpu_seconds) / count),
            ("MB of log each", (self.log_bytes - before.log_bytes) / 1e6 / count),
            ("MB to the disk each", (self.written_bytes - before.written_bytes) / 1e6 / count),
            ("MB uploaded each", (self.uploaded_bytes - before.uploaded_bytes) / 1e6 / count),
            ("MB of memory at the end", self.memory_bytes / 1e6),
        ] {
            report.add(&format!("a pageserver in rounds {first} to {last}: {what}"), figure);
        }
    }

    pub fn report_since(&self, before: &Counters, report: &Report) {
        let minutes = (self.at - before.at).as_secs_f64() / 60.0;
        for (what, growth) in [
            ("MB of log", (self.log_bytes - before.log_bytes) / 1e6),
            ("stripes imaged", self.imaged_stripes - before.imaged_stripes),
            ("requests to the store", self.requests - before.requests),
            ("MB uploaded", (self.bytes_in - before.bytes_in) / 1e6),
            ("MB fetched", (self.bytes_out - before.bytes_out) / 1e6),
            (
                "objects that the first shard adds to the lake",
                self.lake_objects - before.lake_objects,
            ),
        ] {
            report.add(&format!("{what}, a minute"), growth / minutes);
        }
        report.add("layers of all shards", self.layers);
        report.add("MB of memory of the first pageserver", self.memory_bytes / 1e6);
    }
}

async fn written_bytes(cluster: &Cluster) -> Option<f64> {
    let nodes = cluster.status().await.nodes;
    let pid = nodes.iter().find(|it| it.name == "pageserver-1")?.pids.first()?;
    let counts = std::fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    counts.lines().find_map(|line| line.strip_prefix("write_bytes: "))?.parse().ok()
}

async fn sum(cluster: &Cluster, role: Role, metric: &str) -> f64 {
    let (config, mut sum) = (cluster.config(), 0.0);
    for member in config.with_role(role) {
        sum += cluster.metric(&member.name, metric).await;
    }
    sum
}

/// The table's last page, from pageservers that have lost their disks and have little room to warm up.
/// The store's counts include whatever else the cluster asks for meanwhile.
pub async fn of_a_cold_page(
    cluster: &Cluster,
    table: &str,
    options: &Options,
    report: &Report,
) -> Result<()> {
    let place = format!(
        "SELECT oid, pg_relation_filenode('{table}'), (pg_relation_size('{table}') / 8192 - 1)::oid
         FROM pg_database WHERE datname = current_database()"
    );
    let place = cluster.connect().await.query_one(&place, &[]).await?;
    let fork = RelFile { database: place.get(0), number: place.get(1) }.fork(Fork::Main);
    let at = ReadAt::exactly(cluster.position().await);
    let read = async || -> Result<PageBytes> {
        let pages = PageClient::new(&cluster.config()).pages(fork, place.get(2), 1, at).await?;
        let mut page: PageBytes = pages[0][..].try_into()?;
        pgformat::heap::clear_free_space(&mut page);
        Ok(page)
    };
    let expected = read().await?;

    let nodes = cluster.status().await.nodes;
    run(&mut cluster.command(&["down"])).await;
    for member in nodes.iter().filter(|node| node.role == Role::Pageserver) {
        cluster.wipe(&member.name).await;
    }
    cluster.up(&["--pageserver-disk", "8MB"]).await;
    let warming =
        async || sum(cluster, Role::Pageserver, "tidemark_pageserver_warming_layers").await;
    wait_until("warming to end", async || warming().await == 0.0).await;
    cluster.tidemark(&["store-faults", "--latency", &options.latency]).await;

    let before = Counters::read(cluster).await;
    ensure!(read().await? == expected, "a cold page is not as it was");
    let after = Counters::read(cluster).await;
    report.add("a cold page: seconds", (after.at - before.at).as_secs_f64());
    report.add("a cold page: whole layers", after.fetched_layers - before.fetched_layers);
    report.add("a cold page: slices of layers", after.fetched_slices - before.fetched_slices);
    report.add(
        "a cold page: MB from the store meanwhile",
        (after.bytes_out - before.bytes_out) / 1e6,
    );
    cluster.tidemark(&["store-faults", "--clear"]).await;
    Ok(())
}
