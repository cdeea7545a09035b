//! Updates a second of one row, with 1 ms added to the safekeepers' acknowledgements.

use anyhow::{Result, ensure};

use crate::pgbench::{Load, Script};
use crate::workload::Database;
use crate::{Options, start_cluster, verdict};

const CLIENTS: [usize; 2] = [16, 32];
const GOAL_PER_SECOND: f64 = 5000.0;
const UPDATE: &str = "
    \\set cents random(50000, 500000)
    UPDATE price SET amount = :cents::integer / 100.0, revision = revision + 1, updated_at = now()
    WHERE sailing_id = 1 AND equipment = 1;
";

pub async fn measure(options: &Options) -> Result<Vec<String>> {
    let cluster = start_cluster(&["--ack-delay", "1ms"]).await;
    let url = cluster.url();
    let database = Database::create(options, &url, options.bookings / 10).await?;
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, UPDATE)?;

    let mut table = vec![format!(
        "{:<29}{:<24}{:<17}goal: {GOAL_PER_SECOND}",
        "One row, acks +1 ms", "updates/s", "p50, p99 ms"
    )];
    let mut acknowledged = 0;
    for clients in CLIENTS {
        let scripts = vec![Script { file: file.path().to_owned(), weight: 1, writes: true }];
        let load =
            Load { scripts, clients, rate: None, variables: Vec::new(), time: options.run_time() };
        let outcome = load.run(&url).await?;
        acknowledged += outcome.acknowledged[0];
        let rate = outcome.writes_per_second;
        let latencies = format!("{:.1}, {:.1}", outcome.latency_ms(0.5), outcome.latency_ms(0.99));
        table.push(format!(
            "  {clients:>3} x {:<21}{rate:<24.0}{latencies:<17}{}",
            "Tidemark, gateway",
            verdict(rate >= GOAL_PER_SECOND)
        ));
    }

    let revision =
        cluster.psql("SELECT revision FROM price WHERE sailing_id = 1 AND equipment = 1").await;
    ensure!(
        revision == acknowledged.to_string(),
        "{acknowledged} updates were acknowledged, and the row has had {revision}"
    );
    database.audit(&url).await?;
    Ok(table)
}
