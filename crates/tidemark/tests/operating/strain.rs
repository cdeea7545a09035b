//! Nodes outlive files that cannot be written, and strangers who only claim to have a token.

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use testkit::{Cluster, patiently, psql, run, wait_until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Command;

#[tokio::test]
async fn no_node_ends_because_it_cannot_write_its_log() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    let status = cluster.status().await;
    let limited = |name: &str| ["query-1", "gateway-1", "pageserver-2"].contains(&name);
    let nodes: Vec<_> = status.nodes.iter().filter(|node| limited(&node.name)).collect();
    for node in &nodes {
        run(Command::new("prlimit").args([&format!("--pid={}", node.pids[0]), "--fsize=0:"])).await;
    }
    // Each of them has something to say about a stranger or a failover.
    let config = cluster.config();
    for node in &nodes {
        let mut stream =
            TcpStream::connect(&config.member(&node.name).unwrap().address).await.unwrap();
        stream.write_all(&[0xff; 100]).await.unwrap();
        let _ = patiently("a refusal", stream.read_to_end(&mut Vec::new())).await;
    }
    cluster.failover().await;
    cluster.psql("INSERT INTO t VALUES (2)").await;
    assert_eq!(psql(&cluster.url_of("query-1"), "SELECT sum(n) FROM t").await, "3");
    for node in nodes {
        assert!(node::processes::Process::read(node.pids[0]).is_some(), "{} has ended", node.name);
    }
}

#[tokio::test]
async fn a_pageserver_waits_out_a_limit_on_the_size_of_files() {
    let cluster = Cluster::start_with(&["--replicas", "1", "--memory-table", "4MB"]).await;
    cluster.checkpoint().await;
    let status = cluster.status().await;
    let pid = status.nodes.iter().find(|node| node.name == "pageserver-1").unwrap().pids[0];
    let limit = async |pid: u32, bytes: &str| {
        let options = [format!("--pid={pid}"), format!("--fsize={bytes}:")];
        testkit::try_run(Command::new("prlimit").args(options)).await
    };
    // Its log stays within this, and a layer does not.
    limit(pid, "500000").await.unwrap();
    let is_alive = || node::processes::Process::read(pid).is_some();
    let lift = async {
        let has_met_it = async || cluster.log("pageserver-1").contains("lift the limit");
        wait_until("a layer to fail", async || !is_alive() || has_met_it().await).await;
        assert!(is_alive());
        limit(pid, "unlimited").await.unwrap();
        for child in cluster.processes("pageserver-1") {
            let _ = limit(child.pid, "unlimited").await;
        }
    };
    let fill = "CREATE TABLE t AS SELECT n, md5(n::text) FROM generate_series(1, 100000) n";
    tokio::join!(cluster.psql(fill), lift);
    cluster.checkpoint().await;
    assert_eq!(cluster.olap("SELECT count(*) FROM t").await, "100000");
    assert!(is_alive());
}

#[tokio::test]
async fn only_a_token_that_was_checked_takes_a_connection_out_of_the_lobby() {
    /// More than a node's lobby holds.
    const FLOOD: usize = 1100;
    let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max).unwrap();
    let cluster = Cluster::start().await;
    let config = cluster.config();
    let ask = async |stream: &mut TcpStream, path: &str, token: &str| {
        let request =
            format!("HEAD {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut answer = Vec::new();
        while !answer.ends_with(b"\r\n\r\n") {
            answer.push(patiently(path, stream.read_u8()).await.expect(path));
        }
    };
    let dashboards = config.secret.derive("the dashboard's token").reveal().to_owned();
    for (name, open_path, guarded_path, token) in [
        ("query-1", "/health", "/catalog/v1/config", query::catalog_token(&config)),
        ("gateway-1", "/dashboard", "/dashboard/state", dashboards),
    ] {
        let address = &config.member(name).unwrap().admin_address;
        let mut proven = TcpStream::connect(address).await.unwrap();
        ask(&mut proven, guarded_path, &token).await;
        let mut flood = Vec::new();
        for _ in 0..FLOOD {
            let mut stream = TcpStream::connect(address).await.unwrap();
            ask(&mut stream, open_path, "x").await;
            flood.push(stream);
        }
        let _ = patiently("a stranger to be thrown out", flood[0].read_u8()).await;
        ask(&mut proven, guarded_path, &token).await;
    }
}
