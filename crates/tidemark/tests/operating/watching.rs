//! Status, health checks, metrics and logs, on a cluster that is well and on one that is not.

use std::collections::BTreeSet;

use reqwest::StatusCode;
use serde_json::Value;
use testkit::{Cluster, run, wait_for, wait_until};

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");
const RUNBOOK: &str = include_str!("../../../../docs/runbook.md");

async fn get(url: &str) -> (StatusCode, String) {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let response = client.get(url).send().await.unwrap();
    (response.status(), response.text().await.unwrap())
}

#[tokio::test]
async fn status_says_how_far_behind_a_node_is_and_what_to_do() {
    let cluster = Cluster::start().await;
    // Once beforehand, so that it will need no page.
    let (client, write) =
        (cluster.connect().await, "SELECT pg_logical_emit_message(true, '', repeat('x', 100000))");
    client.batch_execute(write).await.unwrap();
    wait_until("all to be well", async || {
        cluster.tidemark(&["status"]).await.ends_with("All is well.")
    })
    .await;

    // The query node is left with no pageserver to follow.
    for name in ["safekeeper-2", "pageserver-1", "pageserver-2"] {
        cluster.kill(name).await;
    }
    client.batch_execute(write).await.unwrap();
    wait_until("the lag to be seen", async || {
        let status = cluster.tidemark(&["status", "--json"]).await;
        let status: Value = serde_json::from_str(&status).unwrap();
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        let lag = &nodes.find(|node| node["name"] == "query-1").unwrap()["lag"];
        lag["bytes"].as_u64() >= Some(100_000) && lag["seconds"].as_f64() >= Some(1.0)
    })
    .await;
    for expected in [
        "OUTAGE   pageserver-1 and pageserver-2 are down, so",
        "warning  safekeeper-2 is down. After one more failure, nothing can be committed.",
        "\"tidemark node start safekeeper-2\"",
    ] {
        wait_until(expected, async || cluster.tidemark(&["status"]).await.contains(expected)).await;
    }

    let health = cluster.status().await.node("query-1").metrics_url.replace("metrics", "health");
    let is = async |code| get(&health).await.0 == code;
    wait_until("bad health", async || is(StatusCode::SERVICE_UNAVAILABLE).await).await;
    cluster.start_node("pageserver-2").await;
    wait_until("good health", async || is(StatusCode::OK).await).await;
}

#[tokio::test]
async fn every_role_has_what_the_alerts_need() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t AS SELECT 1").await;
    cluster.olap("TABLE t").await;
    cluster.checkpoint().await;

    let mut all = String::new();
    for node in cluster.status().await.nodes {
        let health = node.metrics_url.replace("metrics", "health");
        wait_until("good health", async || get(&health).await.0 == StatusCode::OK).await;
        let metrics = get(&node.metrics_url).await.1;
        for name in ["tidemark_state", "tidemark_disk_bytes", "process_resident_memory_bytes"] {
            assert!(metrics.contains(name), "{} lacks {name}", node.name);
        }
        all += &metrics;
    }
    let words = ALERTS.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    for name in words.filter(|word| word.starts_with("tidemark_")).collect::<BTreeSet<_>>() {
        assert!(all.contains(&format!("\n{name}")), "no node has {name}");
    }
    for (_, heading) in ALERTS.lines().filter_map(|line| line.split_once("runbook: ")) {
        assert!(RUNBOOK.contains(&format!("## {}\n", heading.trim_end_matches('}'))), "{heading}");
    }
}

#[tokio::test]
async fn the_dashboard_gives_its_state_only_for_its_token() {
    let cluster = Cluster::start().await;
    let url = cluster.status().await.dashboard_url;
    let (page, token) = url.split_once('#').unwrap();
    assert!(get(page).await.1.contains("<title>Tidemark</title>"));
    assert_eq!(get(&format!("{page}/state")).await.0, StatusCode::UNAUTHORIZED);
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let answer = client.get(format!("{page}/state")).bearer_auth(token).send().await.unwrap();
    assert_eq!(answer.status(), StatusCode::OK);
}

#[tokio::test]
async fn logs_can_be_json_with_postgres_lines_among_them() {
    let cluster = Cluster::prepare().await;
    let mut up = cluster.command(&["up", "--detach", "--port", &cluster.port().to_string()]);
    run(up.env("TIDEMARK_LOG_FORMAT", "json")).await;
    cluster.psql("DO $$ BEGIN RAISE LOG 'a \"quoted\" word'; END $$").await;

    let leader = cluster.leader().await.name;
    let event = wait_for("PostgreSQL's line", async || {
        let log = cluster.log(&leader);
        let whole_lines = log.rsplit_once('\n')?.0.lines();
        let mut events = whole_lines.map(|line| serde_json::from_str::<Value>(line).expect(line));
        events.find(|event| event["message"].as_str().unwrap().ends_with("a \"quoted\" word"))
    });
    assert_eq!(event.await["target"], "postgres");
}

#[tokio::test]
async fn the_command_explains_itself() {
    let cluster = Cluster::prepare().await;
    assert!(cluster.tidemark(&["--help"]).await.contains("Examples:"));
    assert!(cluster.tidemark(&["completions", "bash"]).await.contains("rows-at"));
    let said = cluster.try_tidemark(&["up", "--detatch"]).await.unwrap_err();
    assert!(said.trim().lines().count() == 1 && said.contains("'--detach'"), "{said}");
}
