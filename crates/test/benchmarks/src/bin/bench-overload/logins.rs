//! Connections that all arrive at once, as after a failover. Each logs in and asks one question.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::Server;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub async fn measure(server: &Server, connections: usize) -> Result<()> {
    let (start, mut tasks) = (Instant::now(), JoinSet::new());
    for _ in 0..connections {
        let server = server.clone();
        tasks.spawn(async move {
            let mut refusals = Vec::new();
            loop {
                let attempt = async {
                    let client = server.connect().await?;
                    client.simple_query("SELECT 1").await?;
                    anyhow::Ok(client)
                };
                match attempt.await {
                    // Each stays connected until the last has been served.
                    Ok(client) => return (start.elapsed().as_secs_f64(), refusals, client),
                    Err(error) => refusals.push(error),
                }
                sleep(RETRY_INTERVAL).await;
            }
        });
    }
    let served = timeout(testkit::PATIENCE, tasks.join_all()).await;
    let mut served = served.context("some connections were never served")?;
    served.sort_by(|a, b| a.0.total_cmp(&b.0));
    let (half, all) = (served[connections / 2].0, served[connections - 1].0);
    println!(
        "\nlogins: {connections} at once were all served in {all:.2} s, and half in {half:.2} s"
    );
    let mut refusals = served.iter().flat_map(|(_, refusals, _)| refusals);
    if let Some(first) = refusals.next() {
        println!(
            "    {} attempts FAILED and were repeated, one with: {first:#}",
            refusals.count() + 1
        );
    }
    Ok(())
}
