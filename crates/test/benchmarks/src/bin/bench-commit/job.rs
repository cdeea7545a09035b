//! Kestrel's whole job, as `tidemark bench` runs it, on Tidemark and on the peer in turn.

use anyhow::{Context, Result};
use serde_json::Value;

use crate::{Options, start_cluster, start_peer};

/// Neither side pools, so both get the count at which the peer does best.
const CONNECTIONS: &str = "128";

/// A heading, and where the figure is in the report.
const COLUMNS: [(&str, &str); 12] = [
    ("writes/s", "/writes_per_second"),
    ("p99", "/writes/p99_ms"),
    ("wait p50", "/freshness_wait/p50_ms"),
    ("wait p99", "/freshness_wait/p99_ms"),
    ("seen p99", "/commit_to_answer/p99_ms"),
    ("stale", "/checks/stale_reads"),
    ("demand", "/queries/demand_now/p95_ms"),
    ("board", "/queries/price_board/p95_ms"),
    ("lanes", "/queries/busiest_lanes_now/p95_ms"),
    ("weeks", "/queries/revenue_by_week/p95_ms"),
    ("segments", "/queries/cancellations_by_segment/p95_ms"),
    ("errors", "/checks/errors/count"),
];

const END_QUERIES: &str = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
                           WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()";

pub async fn measure(options: &Options) -> Result<Vec<String>> {
    let cluster = start_cluster(&["--store-latency", "2s..5s"]).await;
    let peer = start_peer().await?;
    let (oltp, olap) = (peer.url(), peer.standby_url());
    let (bookings, rate) = (options.bookings.to_string(), options.rate().to_string());
    let bench = async |target: &[&str], seconds: u64| -> Result<Value> {
        let mut command = cluster.command(&["bench", "--json", "--connections", CONNECTIONS]);
        command.args(["--bookings", &bookings, "--rate", &rate, "--time", &seconds.to_string()]);
        let printed = testkit::run(command.args(target)).await;
        let (summary, json) = printed.rsplit_once('\n').context("there is no report")?;
        eprintln!("{summary}");
        Ok(serde_json::from_str(json)?)
    };
    let peer_target = ["--oltp", &oltp, "--olap", &olap];
    tokio::try_join!(bench(&[], 0), bench(&peer_target, 0))?;

    let headings: String = COLUMNS.iter().map(|(heading, _)| format!("{heading:>9}")).collect();
    let mut table = vec![
        format!(
            "Kestrel's job at {rate}/s, {bookings} bookings. Times in ms; those of queries are p95."
        ),
        format!("{:<10}{headings}", ""),
    ];
    let mut roles = Value::Null;
    for _ in 0..options.runs {
        for (name, target) in [("Tidemark", &[][..]), ("PostgreSQL", &peer_target)] {
            // Neither system's run pays for the other's arrears.
            testkit::psql(&olap, END_QUERIES).await;
            tokio::join!(cluster.checkpoint(), peer.catch_up());
            let report = bench(target, options.seconds).await?;
            let figure = |(_, at): &(_, &str)| {
                format!("{:>9.0}", report.pointer(at).and_then(Value::as_f64).unwrap_or(f64::NAN))
            };
            table.push(format!("{name:<10}{}", COLUMNS.iter().map(figure).collect::<String>()));
            if target.is_empty() {
                roles = report["roles"].clone();
            }
        }
    }
    for (role, usage) in roles.as_object().into_iter().flatten() {
        table.push(format!(
            "  {role:<11}{:>5.1} cores{:>7} MB",
            usage["cores"].as_f64().unwrap_or(0.0),
            usage["memory_mb"].as_u64().unwrap_or(0)
        ));
    }
    Ok(table)
}
