//! Writes a second on Kestrel's mix, closed loop, against the peer.

use anyhow::Result;

use crate::workload::Database;
use crate::{Options, median, spread, start_cluster, start_peer, verdict};

const CLIENTS: [usize; 2] = [16, 128];

pub async fn measure(options: &Options) -> Result<Vec<String>> {
    let cluster = start_cluster(&[]).await;
    let peer = start_peer().await?;
    let (gateway_url, peer_url) = (cluster.url(), peer.url());
    let direct_url = cluster.url_of(&cluster.leader().await.name);
    let mut databases = [
        Database::create(options, &peer_url, options.bookings).await?,
        Database::create(options, &gateway_url, options.bookings).await?,
    ];
    peer.age().await?;
    // Unmeasured: it fills caches, and takes the peer's full-page writes.
    for (database, url) in databases.iter_mut().zip([&peer_url, &gateway_url]) {
        let outcome = database.mix(CLIENTS[1], None, options.run_time() / 2).run(url).await?;
        database.record(&outcome, 0);
    }
    let ways = [
        ("PostgreSQL, ANY 1", &peer_url, 0),
        ("Tidemark, direct", &direct_url, 1),
        ("Tidemark, gateway", &gateway_url, 1),
    ];

    let mut table = vec![format!(
        "{:<29}{:<24}{:<8}{:<9}goal: above 1",
        "Kestrel's mix", "writes/s", "p99 ms", "ratio"
    )];
    for clients in CLIENTS {
        let mut samples = ways.map(|_| (Vec::new(), Vec::new()));
        for _ in 0..options.runs {
            for ((name, url, database), (rates, tails)) in ways.iter().zip(&mut samples) {
                // Neither system's run pays for the other's arrears.
                cluster.checkpoint().await;
                peer.catch_up().await;
                let database = &mut databases[*database];
                let outcome = database.mix(clients, None, options.run_time()).run(url).await?;
                database.record(&outcome, 0);
                eprintln!("{name}, {clients} clients: {:.0} writes/s.", outcome.writes_per_second);
                rates.push(outcome.writes_per_second);
                tails.push(outcome.latency_ms(0.99));
            }
        }
        for ((name, _, database), (rates, tails)) in ways.iter().zip(&samples) {
            let ratio = median(rates) / median(&samples[0].0);
            let against_peer = if *database == 0 {
                String::new()
            } else {
                format!("{ratio:<9.2}{}", verdict(ratio > 1.0))
            };
            table.push(format!(
                "  {clients:>3} x {name:<21}{:<24}{:<8.1}{against_peer}",
                spread(rates, 0),
                median(tails)
            ));
        }
    }
    databases[0].audit(&peer_url).await?;
    databases[1].audit(&gateway_url).await?;
    Ok(table)
}
