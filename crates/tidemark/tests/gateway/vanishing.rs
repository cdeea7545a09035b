//! Peers whose machines vanish lose their locks. Those that are only idle, slow, paused or briefly away lose nothing.

use std::time::Duration;

use futures::future::join_all;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use socket2::{SockFilter, SockRef, Socket};
use testkit::Cluster;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_postgres::Client;

use crate::raw::{Raw, encode};
use crate::{log_in, restart_gateway_with};

/// Longer than any peer that holds a lock may be silent.
const LONG: Duration = Duration::from_secs(12);
/// Longer than TCP puts an acknowledgement off.
const ACKNOWLEDGED_AFTER: Duration = Duration::from_millis(300);
const MUCH: &str = "SELECT repeat('x', 1000) FROM generate_series(1, 30000)";

/// Its kernel answers nothing from now on.
fn cut_off(socket: SockRef) {
    socket.attach_filter(&[SockFilter::new(nix::libc::BPF_RET as u16, 0, 0, 0)]).unwrap();
}

async fn start(options: &[&str]) -> Cluster {
    let cluster =
        Cluster::start_with(&[options, &["--primaries", "1", "--query-nodes", "0"]].concat()).await;
    let rows = "CREATE TABLE t AS SELECT generate_series(0, 99) AS id";
    testkit::psql(&cluster.url(), rows).await;
    cluster
}

async fn holder(cluster: &Cluster, node: &str, row: usize) -> Raw {
    let mut client = log_in(cluster, node).await;
    let said = client.query(&format!("BEGIN; UPDATE t SET id = id WHERE id = {row}")).await;
    assert_eq!(said.last().unwrap(), "Z T");
    client
}

async fn assert_comes_free(waiter: &mut Raw, statement: &str, case: &str) {
    let said = waiter.query(&format!("SET lock_timeout = '10s'; {statement}")).await;
    assert!(!said.iter().any(|it| it.starts_with('E')) && said.len() > 2, "{case}: {said:?}");
}

/// Each of these is the last request of a client that has locked a row.
async fn vanish_in_every_state(options: &[&str], node: &str) {
    let cluster = &start(options).await;
    let mut blocker = holder(cluster, "primary-1", 0).await;
    let mut requests = vec![
        "SELECT 'it has its reply'",
        "SELECT pg_sleep(1), 'its reply is yet to come'",
        "SELECT pg_sleep(4), 'its reply comes between two probes'",
        "SELECT pg_sleep(600)",
        "DO $$BEGIN LOOP END LOOP; END$$",
        "UPDATE t SET id = id WHERE id = 0",
        "COPY t FROM STDIN",
        "SAVEPOINT s; SELECT 1 / 0",
    ];
    if std::fs::exists("/proc/sys/net/ipv4/tcp_rto_max_ms").unwrap() {
        requests.push(MUCH);
    }
    let cases = requests.iter().zip(1..).map(async |(request, row)| {
        let mut waiter = log_in(cluster, "primary-1").await;
        let mut client = holder(cluster, node, row).await;
        client.send(&encode(&format!("Q {request}"))).await;
        sleep(if *request == MUCH { LONG } else { ACKNOWLEDGED_AFTER }).await;
        cut_off(client.socket());
        let update = format!("UPDATE t SET id = id WHERE id = {row}");
        assert_comes_free(&mut waiter, &update, request).await;
    });
    let between_transactions = async {
        let mut waiter = log_in(cluster, "primary-1").await;
        let mut client = log_in(cluster, node).await;
        client.query("SELECT pg_advisory_lock(1)").await;
        cut_off(client.socket());
        assert_comes_free(&mut waiter, "SELECT pg_advisory_lock(1)", "an advisory lock").await;
    };
    tokio::join!(join_all(cases), between_transactions);
    assert_eq!(blocker.query("COMMIT").await, ["C COMMIT\\x00", "Z I"]);
}

#[tokio::test]
async fn a_pooled_client_that_vanishes_loses_its_locks() {
    vanish_in_every_state(&["--own-backends", "0"], "gateway-1").await
}

#[tokio::test]
async fn an_encrypted_client_with_its_own_backend_that_vanishes_loses_its_locks() {
    vanish_in_every_state(&["--tls-on-loopback"], "gateway-1").await
}

#[tokio::test]
async fn a_direct_client_that_vanishes_loses_its_locks() {
    vanish_in_every_state(&[], "primary-1").await
}

#[tokio::test]
async fn clients_that_are_idle_slow_to_read_or_briefly_away_keep_their_sessions() {
    let cluster = &start(&["--own-backends", "0"]).await;
    let cases = [("gateway-1", 1), ("primary-1", 11)].map(async |(node, row)| {
        let mut idle = holder(cluster, node, row).await;
        let mut slow = holder(cluster, node, row + 1).await;
        slow.send(&encode(&format!("Q {MUCH}"))).await;

        let mut away = Vec::new();
        for request in ["SELECT", "SELECT pg_sleep(1)", "BEGIN", "LISTEN news"] {
            let mut client = log_in(cluster, node).await;
            client.send(&encode(&format!("Q {request}"))).await;
            sleep(ACKNOWLEDGED_AFTER).await;
            cut_off(client.socket());
            away.push((client, request));
        }
        sleep(LONG).await;
        for (client, _) in &away {
            client.socket().detach_filter().unwrap();
        }
        for (client, request) in &mut away {
            client.until(b'Z', 1).await;
            assert_eq!(client.query("SELECT").await.len(), 4, "{node}: {request}");
        }
        assert_eq!(slow.until(b'Z', 1).await.len(), 30003, "{node}");
        for client in [&mut idle, &mut slow] {
            assert_eq!(client.query("COMMIT").await, ["C COMMIT\\x00", "Z I"], "{node}");
        }
    });
    join_all(cases).await;
}

/// Stands for a gateway's machine, and hands out its ends of the connections to the primary.
async fn carry(listener: TcpListener, to: String, ends: mpsc::UnboundedSender<Socket>) {
    while let Ok((mut gateway, _)) = listener.accept().await {
        let Ok(mut primary) = TcpStream::connect(&to).await else { continue };
        ends.send(SockRef::from(&primary).try_clone().unwrap()).ok();
        tokio::spawn(
            async move { tokio::io::copy_bidirectional(&mut gateway, &mut primary).await },
        );
    }
}

#[tokio::test]
async fn a_gateway_keeps_its_locks_while_it_is_paused_and_loses_them_when_it_vanishes() {
    let cluster = &start(&["--own-backends", "0"]).await;
    let mut waiter = log_in(cluster, "primary-1").await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (sender, mut ends) = mpsc::unbounded_channel();
    let gateway = restart_gateway_with(cluster, |primary| {
        let proxy = listener.local_addr().unwrap().to_string();
        tokio::spawn(carry(listener, std::mem::replace(&mut primary.address, proxy), sender));
    })
    .await;
    let connect = async || testkit::try_connect(&cluster.url()).await.ok();
    let _: Client = testkit::wait_for("the gateway", connect).await;
    let _client = holder(cluster, "gateway-1", 1).await;

    kill(Pid::from_raw(gateway.id().unwrap() as i32), Signal::SIGSTOP).unwrap();
    sleep(LONG).await;
    let said = waiter.query("SELECT FROM t WHERE id = 1 FOR UPDATE NOWAIT").await;
    assert!(said.iter().any(|it| it.contains("55P03")), "{said:?}");

    let ends = Vec::from_iter(std::iter::from_fn(|| ends.try_recv().ok()));
    ends.iter().for_each(|end| cut_off(end.into()));
    assert_comes_free(&mut waiter, "UPDATE t SET id = id WHERE id = 1", "the gateway").await;
}
