//! What the one durable copy costs under Kestrel's mix: files and bytes that go to the bucket, what
//! stays there, and the wait for a page that must be rebuilt from it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use pageclient::{PageClient, ReadAt};
use pgformat::relation::{Fork, RelFile};
use testkit::{Cluster, run};

use crate::{Options, spread, start_cluster, verdict};

const UPLOADER: &str = "pageserver-1";
const FILES_PER_MINUTE_MAX: f64 = 100.0;
const LINES: usize = 12;

/// A step through `booking` by which no two reads need the same part of an image.
const COLD_STEP_BLOCKS: usize = 4096;
const COLD_READS_MAX: usize = 10;

/// The uploader's counters at one moment.
#[derive(Clone, Copy)]
struct Sample {
    at: Instant,
    log_bytes: f64,
    layer_bytes: f64,
    lake_bytes: f64,
    iceberg_files: f64,
    metadata_bytes: f64,
    live_files: f64,
    deleted_rows: f64,
}

pub async fn measure(options: &Options) -> Result<Vec<String>> {
    let cluster = start_cluster(&["--retention", &options.retention]).await;
    let (bookings, rate) = (options.bookings.to_string(), options.rate().to_string());
    let bench = |seconds: u64| {
        let mut command = cluster.command(&["bench", "--connections", "64", "--analysts", "10"]);
        command.args(["--bookings", &bookings, "--rate", &rate, "--time", &seconds.to_string()]);
        command
    };
    run(&mut bench(0)).await;
    run(&mut cluster.command(&["checkpoint", "--compact"])).await;
    cluster.tidemark(&["store-faults", "--latency", "2s..5s"]).await;

    let (mut samples, mut job) = (Vec::new(), bench(options.seconds));
    let watch = async {
        loop {
            samples.push(sample(&cluster).await);
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        report = run(&mut job) => eprintln!("{report}"),
        () = watch => {}
    }
    let mut table = vec![format!(
        "Kestrel's mix at {rate}/s, {bookings} bookings, retention {}, the store at 2 to 5 s:",
        options.retention
    )];
    table.extend(course(&samples)?);

    cluster.tidemark(&["store-faults", "--clear"]).await;
    run(&mut cluster.command(&["checkpoint", "--compact"])).await;
    cluster.assert_no_image_was_refused();
    table.push(format!("\nAfter checkpoint --compact:\n{}\n", cluster.tidemark(&["usage"]).await));
    for latency in ["0s..0s", "2s..5s"] {
        let waits = cold_reads(&cluster, latency).await?;
        table.push(format!("  a cold page, the store at {latency}: {} ms", spread(&waits, 0)));
    }
    Ok(table)
}

async fn sample(cluster: &Cluster) -> Sample {
    let get = async |name: &str| cluster.metric(UPLOADER, &format!("tidemark_{name}")).await;
    let of_kinds = async |what: &str, kinds: &[&str]| {
        let mut sum = 0.0;
        for kind in kinds {
            sum += get(&format!("lake_{what}_written_total{{kind=\"{kind}\"}}")).await;
        }
        sum
    };
    Sample {
        at: Instant::now(),
        log_bytes: get("pageserver_ingested_bytes_total").await,
        layer_bytes: get("pageserver_uploaded_bytes_total").await,
        lake_bytes: get("lake_bytes_written_total").await,
        iceberg_files: of_kinds("files", &["parquet", "puffin", "avro", "json"]).await,
        metadata_bytes: of_kinds("bytes", &["avro", "json"]).await,
        live_files: get("lake_live_files").await,
        deleted_rows: get("lake_deleted_rows").await,
    }
}

fn course(samples: &[Sample]) -> Result<Vec<String>> {
    let (first, last) = samples.first().zip(samples.last()).context("the job did not run")?;
    let mut lines =
        vec!["  second   live files   deleted rows   Iceberg metadata, KB/min".to_owned()];
    let shown: Vec<_> = samples.iter().step_by(samples.len().div_ceil(LINES)).collect();
    for (before, now) in shown.iter().zip(&shown[1..]) {
        let minutes = (now.at - before.at).as_secs_f64() / 60.0;
        lines.push(format!(
            "  {:>6}{:>13}{:>15}{:>27.0}",
            (now.at - first.at).as_secs(),
            now.live_files,
            now.deleted_rows,
            (now.metadata_bytes - before.metadata_bytes) / minutes / 1000.0
        ));
    }
    let in_a_minute = |start: &Sample| {
        let end = samples.iter().rfind(|it| it.at <= start.at + Duration::from_secs(60));
        end.map_or(0.0, |end| end.iceberg_files - start.iceberg_files)
    };
    let most = samples.iter().map(in_a_minute).fold(0.0, f64::max);
    lines.push(format!(
        "  most new Iceberg files in a minute: {most}; at most {FILES_PER_MINUTE_MAX}: {}",
        verdict(most <= FILES_PER_MINUTE_MAX)
    ));
    let log_bytes = last.log_bytes - first.log_bytes;
    let (layers, lake) = (last.layer_bytes - first.layer_bytes, last.lake_bytes - first.lake_bytes);
    lines.push(format!(
        "  uploaded for each of {:.0} MB of log: {:.2} (the lake {:.2}; layers and the log {:.2})",
        log_bytes / 1e6,
        (layers + lake) / log_bytes,
        lake / log_bytes,
        layers / log_bytes
    ));
    Ok(lines)
}

/// In milliseconds, from a pageserver that has lost its disk, and has no room to warm up.
async fn cold_reads(cluster: &Cluster, latency: &str) -> Result<Vec<f64>> {
    let place = "SELECT oid, pg_relation_filenode('booking'), pg_relation_size('booking') / 8192
                 FROM pg_database WHERE datname = current_database()";
    let numbers: Result<Vec<u32>, _> =
        cluster.psql(place).await.split('|').map(str::parse).collect();
    let [database, number, blocks] = numbers?[..] else { anyhow::bail!("there is no booking") };
    let (fork, at) = (RelFile { database, number }.fork(Fork::Main), cluster.position().await);
    cluster.tidemark(&["store-faults", "--clear"]).await;
    cluster.down().await;
    for name in [UPLOADER, "pageserver-2"] {
        std::fs::remove_dir_all(cluster.node_dir(name))?;
    }
    cluster.up(&["--pageserver-disk", "8MB"]).await;
    cluster.tidemark(&["store-faults", "--latency", latency]).await;

    let mut config = cluster.config();
    config.members.retain(|member| member.name != "pageserver-2");
    let (client, mut waits) = (PageClient::new(&config), Vec::new());
    let rebuilt =
        async || cluster.metric(UPLOADER, "tidemark_pageserver_rebuilt_pages_total").await;
    for block in (0..blocks).step_by(COLD_STEP_BLOCKS).take(COLD_READS_MAX) {
        let (before, started) = (rebuilt().await, Instant::now());
        client.pages(fork, block, 1, ReadAt::exactly(at)).await?;
        let wait = started.elapsed().as_secs_f64() * 1000.0;
        waits.extend((rebuilt().await > before).then_some(wait));
    }
    ensure!(!waits.is_empty(), "no page was cold");
    Ok(waits)
}
