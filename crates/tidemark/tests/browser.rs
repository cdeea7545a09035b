//! The dashboard in Chromium, through a failover. `make test-browser` runs it.

use nix::unistd::Uid;
use testkit::{Cluster, patiently, run, wait_until};
use tokio::process::Command;

/// The page's document once its script has drawn it.
async fn rendered(url: &str) -> String {
    let profile = tempfile::tempdir().unwrap();
    let mut chromium = Command::new("chromium");
    chromium.args(["--headless", "--disable-gpu", "--disable-quic", "--no-first-run"]);
    chromium.args(["--disable-background-networking", "--disable-component-update"]);
    chromium.args(["--disable-sync", "--no-proxy-server", "--virtual-time-budget=900"]);
    chromium.args(Uid::effective().is_root().then_some("--no-sandbox"));
    chromium.arg(format!("--user-data-dir={}", profile.path().display()));
    patiently("Chromium", run(chromium.args(["--dump-dom", url]).kill_on_drop(true))).await
}

async fn await_page(url: &str, texts: &[&str]) {
    wait_until(&format!("the page to show {texts:?}"), async || {
        let page = rendered(url).await;
        texts.iter().all(|text| page.contains(text))
    })
    .await
}

#[tokio::test]
async fn the_page_follows_a_failover() {
    let cluster = Cluster::start().await;
    cluster.psql(r#"CREATE TABLE "<img src=x>" AS SELECT generate_series(1, 12345)"#).await;
    cluster.checkpoint().await;
    let (url, old) = (cluster.status().await.dashboard_url, cluster.leader().await);

    await_page(url.split_once('#').unwrap().0, &["Open the whole address"]).await;
    let table = "<td>postgres.public.&lt;img src=x&gt;</td><td>12,345</td>";
    await_page(&url, &["All is well.", "3 of 3 safekeepers", table]).await;
    for limit in [7, 8] {
        cluster.olap(&format!(r#"SELECT count(*) FROM "<img src=x>" LIMIT {limit}"#)).await;
    }
    let query =
        r#""&lt;img src=x&gt;" LIMIT $1</code></td><td>postgres</td><td>postgres</td><td>2</td>"#;
    await_page(&url, &[query]).await;

    cluster.kill(&old.name).await;
    let new = cluster.leader_after(&old).await;
    let (leads, is_down) = (format!("{} leads term", new.name), format!("{} is down", old.name));
    await_page(&url, &[&leads, &is_down, r#"class="election""#]).await;
}
