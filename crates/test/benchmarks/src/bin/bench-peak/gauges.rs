//! What must level off, or stay bounded, while the job runs.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use node::{ClusterConfig, Role};
use serde_json::Value;
use testkit::{Cluster, try_connect};
use tokio::process::Command;
use tokio::time::{Instant, interval, timeout};

const INTERVAL: Duration = Duration::from_secs(5);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// A gauge's name here, and the metric whose greatest value among a role's nodes it is.
const METRICS: [(&str, Role, &str); 13] = [
    ("data_files", Role::Pageserver, "tidemark_lake_live_files"),
    ("delete_markers", Role::Pageserver, "tidemark_lake_deleted_rows"),
    ("lake_objects_written", Role::Pageserver, "tidemark_lake_files_written_total"),
    ("pageserver_lag_bytes", Role::Pageserver, "tidemark_pageserver_lag_bytes"),
    ("pageserver_memory_bytes", Role::Pageserver, "process_resident_memory_bytes"),
    ("query_memory_bytes", Role::Query, "process_resident_memory_bytes"),
    ("tail_rows", Role::Query, "tidemark_query_tail_rows"),
    ("tail_disk_bytes", Role::Query, "tidemark_query_tail_disk_bytes"),
    ("foreseen_rows", Role::Query, "tidemark_query_foreseen_rows"),
    ("pinned_bytes", Role::Primary, "tidemark_primary_cache_pinned_bytes"),
    ("safekeeper_bytes", Role::Safekeeper, "tidemark_safekeeper_retained_bytes"),
    ("held_pages", Role::Primary, "tidemark_primary_held_pages"),
    ("fetched_pages", Role::Primary, "tidemark_primary_fetched_pages_total"),
];

/// Likewise the greatest among a role's nodes.
const DISKS: [(&str, Role); 4] = [
    ("disk_pageserver_bytes", Role::Pageserver),
    ("disk_primary_bytes", Role::Primary),
    ("disk_query_bytes", Role::Query),
    ("disk_safekeeper_bytes", Role::Safekeeper),
];

/// Never ends. A gauge whose node is down is left out of its sample.
pub async fn watch(cluster: &Cluster, samples: &mut Vec<Value>) {
    let (config, start, mut ticks) = (cluster.config(), Instant::now(), interval(INTERVAL));
    let safekeepers = logclient::Directory::of(&config);
    loop {
        ticks.tick().await;
        let mut sample = BTreeMap::from([("second", start.elapsed().as_secs_f64())]);
        for member in &config.members {
            let metrics = metrics_of(&config, member).await.unwrap_or_default();
            for (name, _, metric) in METRICS.iter().filter(|(_, role, _)| *role == member.role) {
                let series = metrics.lines().filter(|line| line.starts_with(metric));
                let sum = series.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok());
                if let Some(sum) = sum.reduce(|sum, value| sum + value) {
                    sample.entry(name).and_modify(|most| *most = most.max(sum)).or_insert(sum);
                }
            }
        }
        for (name, role) in DISKS {
            let sizes = config
                .with_role(role)
                .map(async |member| disk_bytes(&cluster.node_dir(&member.name)).await);
            sample.extend(
                join_all(sizes)
                    .await
                    .into_iter()
                    .flatten()
                    .reduce(f64::max)
                    .map(|most| (name, most)),
            );
        }
        sample.extend(
            disk_bytes(&cluster.dir().join("bucket"))
                .await
                .map(|bytes| ("disk_bucket_bytes", bytes)),
        );
        let survey = monitor::Survey::take(&config, &safekeepers, ANSWER_WITHIN).await;
        sample.extend(survey.columnar_lag.map(|lag| ("cut_age_seconds", lag.seconds)));
        let heap = timeout(ANSWER_WITHIN, hot_heap_bytes(cluster)).await.ok().flatten();
        sample.extend(heap.map(|bytes| ("hot_heap_bytes", bytes as f64)));
        samples.push(serde_json::to_value(sample).expect("they are numbers"));
    }
}

async fn metrics_of(config: &ClusterConfig, member: &node::Member) -> Option<String> {
    let request = node::admin::request(config, member, Default::default(), "/metrics");
    request.timeout(ANSWER_WITHIN).send().await.ok()?.text().await.ok()
}

/// `du` fails if a file goes while it looks, and still gives the sum of the others.
async fn disk_bytes(dir: &Path) -> Option<f64> {
    let du = Command::new("du").args(["--summarize", "--block-size=1"]).arg(dir).output().await;
    String::from_utf8_lossy(&du.ok()?.stdout).split('\t').next()?.parse().ok()
}

async fn hot_heap_bytes(cluster: &Cluster) -> Option<i64> {
    let client = try_connect(&cluster.url()).await.ok()?;
    Some(client.query_one("SELECT pg_relation_size('price')", &[]).await.ok()?.get(0))
}

/// Each gauge at the start, at its greatest, and at the end.
pub fn summary(samples: &Value) -> String {
    let mut series = BTreeMap::<&str, Vec<f64>>::new();
    for (name, value) in
        samples.as_array().into_iter().flatten().filter_map(Value::as_object).flatten()
    {
        series.entry(name).or_default().extend(value.as_f64());
    }
    series.remove("second");
    let line = |(name, values): (&&str, &Vec<f64>)| {
        let most = values.iter().copied().fold(0.0, f64::max);
        format!("\n{name:<26}{:>13.0}{most:>13.0}{:>13.0}", values[0], values[values.len() - 1])
    };
    format!(
        "\n{:<26}{:>13}{:>13}{:>13}{}",
        "",
        "first",
        "most",
        "last",
        String::from_iter(series.iter().map(line))
    )
}
