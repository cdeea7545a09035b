//! How the lake keeps up while the writes go on, and what it writes for that.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::Result;
use testkit::Cluster;

use crate::Report;

/// It publishes the cuts.
const NODE: &str = "pageserver-1";
/// By their endings. Only other engines need the last three.
const KINDS: [&str; 6] = ["cut", "parquet", "vectors", "puffin", "avro", "json"];

pub struct Watch {
    began: Instant,
    before: Vec<(String, f64)>,
    held_back: Vec<bool>,
    queries: Vec<Duration>,
}

impl Watch {
    pub async fn begin(cluster: &Cluster) -> Watch {
        let (held_back, queries) = Default::default();
        Watch { before: counts(cluster).await, began: Instant::now(), held_back, queries }
    }

    pub async fn sample(&mut self, cluster: &Cluster, query: String) -> Result<Infallible> {
        let analyst = cluster.connect_olap().await;
        analyst.batch_execute("SET tidemark.read_at = 'available'").await?;
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            self.held_back.push(cluster.metric(NODE, "tidemark_lake_held_back_tables").await > 0.0);
            let began = Instant::now();
            analyst.batch_execute(&query).await?;
            self.queries.push(began.elapsed());
        }
    }

    pub async fn report(mut self, cluster: &Cluster, report: &Report) {
        let minutes = self.began.elapsed().as_secs_f64() / 60.0;
        for ((what, after), (_, before)) in counts(cluster).await.iter().zip(&self.before) {
            report.add(&format!("{what}, a minute"), (after - before) / minutes);
        }
        let held_back = self.held_back.iter().filter(|it| **it).count() as f64;
        let share = held_back / self.held_back.len().max(1) as f64;
        report.add("% of the time that a table was held back", share * 100.0);
        self.queries.sort_unstable();
        if let Some(median) = self.queries.get(self.queries.len() / 2) {
            report.add("a recent-data query, median ms", median.as_secs_f64() * 1000.0);
        }
    }
}

async fn counts(cluster: &Cluster) -> Vec<(String, f64)> {
    let mut counts = vec![("cuts".into(), cluster.metric(NODE, "tidemark_lake_cuts_total").await)];
    for kind in KINDS {
        for (what, unit, scale) in [("files", "objects", 1.0), ("bytes", "MB", 1e6)] {
            let metric = format!(r#"tidemark_lake_{what}_written_total{{kind="{kind}"}}"#);
            let count = cluster.reported_metric(NODE, &metric).await.unwrap_or_default();
            counts.push((format!("the lake's .{kind} {unit}"), count / scale));
        }
    }
    counts
}
