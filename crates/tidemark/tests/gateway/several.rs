//! Two gateways before one primary, as behind a load balancer.

use std::fs;
use std::time::{Duration, Instant};

use futures::future::join_all;
use node::{ClusterConfig, NodeConfig};
use testkit::{Cluster, connect, patiently, psql, try_connect, wait_for, wait_until};
use tokio::net::TcpStream;
use tokio::process::Command;
use tokio_postgres::{Client, NoTls};

use crate::raw::Raw;
use crate::signals::{assert_error, begin_sleeping, ids, signal};
use crate::{TIGHT, sqlstate};

const GATEWAYS: [&str; 2] = ["gateway-1", "gateway-2"];

/// With a connection to the primary itself, which has made the user `ann` and her table `t`.
async fn start() -> (Cluster, Client) {
    let cluster = Cluster::start_with(&[&TIGHT[..], &["--query-nodes", "0"]].concat()).await;
    cluster.down().await;
    let file = cluster.dir().join("cluster.toml");
    let mut config: ClusterConfig = toml::from_str(&fs::read_to_string(&file).unwrap()).unwrap();
    let mut second = config.member(GATEWAYS[0]).unwrap().clone();
    second.name = GATEWAYS[1].to_owned();
    [second.address, second.admin_address] =
        [98, 99].map(|offset| format!("127.0.0.1:{}", cluster.port() + offset));
    config.members.push(second);
    fs::write(&file, toml::to_string(&config).unwrap()).unwrap();
    cluster.up(&[]).await;

    let admin = connect(&cluster.url_of(&cluster.leader().await.name)).await;
    let create = format!("CREATE USER ann PASSWORD '{}'", config.postgres.password.reveal());
    let table = "CREATE TABLE t (writer int, n int); GRANT ALL ON t TO ann";
    admin.batch_execute(&format!("{create}; {table}")).await.unwrap();
    (cluster, admin)
}

fn anns_url(cluster: &Cluster, node: &str) -> String {
    cluster.url_of(node).replacen("postgres:", "ann:", 1)
}

/// Returns once the primary can ask the gateway about the session.
async fn log_in(cluster: &Cluster, admin: &Client, gateway: &str) -> Raw {
    let config = cluster.config();
    let (address, password) = (&config.member(gateway).unwrap().address, &config.postgres.password);
    let parameters = ["user", "ann", "database", "postgres"];
    let session = Raw::log_in(address, password.reveal(), &parameters).await.0;
    let is_known = async || signal(admin, "cancel", session.process_id).await.unwrap();
    wait_until("the gateway to be known", is_known).await;
    session
}

#[tokio::test]
async fn what_either_has_acknowledged_is_seen_at_the_other_and_survives_a_failover() {
    const WRITERS: usize = 8;
    const ROWS_EACH: i32 = 10;
    let (cluster, _) = start().await;
    let urls = GATEWAYS.map(|it| cluster.url_of(it));
    let idle = join_all(urls.iter().map(|it| connect(it))).await;
    for (session, name) in idle.iter().zip(GATEWAYS) {
        session.batch_execute(&format!("SET app.who = '{name}'")).await.unwrap();
    }

    // Each writes until it has had some rows acknowledged after the failover. A row in doubt is not sent again.
    let has_failed_over = std::cell::Cell::new(false);
    let write = async |writer: usize| {
        let (mut acknowledged, mut n, mut left) = (Vec::new(), 0, ROWS_EACH);
        while left > 0 {
            let log_in = async |at: usize| {
                wait_for("a login", async || try_connect(&urls[at % 2]).await.ok()).await
            };
            let (near, far) = (log_in(writer).await, log_in(writer + 1).await);
            while left > 0 {
                n += 1;
                let insert = format!("INSERT INTO t VALUES ({writer}, {n})");
                let Ok(()) = near.batch_execute(&insert).await else { break };
                acknowledged.push(n);
                left -= i32::from(has_failed_over.get());
                let find = format!("SELECT FROM t WHERE writer = {writer} AND n = {n}");
                let Ok(found) = far.execute(&find, &[]).await else { break };
                assert_eq!(found, 1, "{find}");
            }
        }
        acknowledged
    };
    let fail_over = async {
        let all_write = "SELECT count(DISTINCT writer) FROM t WHERE n > 3";
        wait_until("the writers", async || cluster.psql(all_write).await == WRITERS.to_string())
            .await;
        // The second hears of the new term late.
        cluster.pause(GATEWAYS[1]).await;
        cluster.failover().await;
        cluster.psql("INSERT INTO t VALUES (-1, 0)").await;
        cluster.resume(GATEWAYS[1]).await;
        has_failed_over.set(true);
    };
    let (acknowledged, ()) = tokio::join!(join_all((0..WRITERS).map(write)), fail_over);

    for (session, name) in idle.iter().zip(GATEWAYS) {
        let who = session.query_one("SHOW app.who", &[]).await.unwrap();
        assert_eq!(who.get::<_, &str>(0), name);
        for (writer, rows) in acknowledged.iter().enumerate() {
            let found =
                format!("SELECT n FROM t WHERE writer = {writer} AND n = ANY (ARRAY{rows:?})");
            assert_eq!(&ids(session, &format!("{found} ORDER BY n")).await, rows);
        }
    }
}

#[tokio::test]
async fn a_cancel_request_or_a_signal_through_one_reaches_a_session_of_the_other() {
    let (cluster, admin) = start().await;
    let config = cluster.config();
    for (near, far) in [(GATEWAYS[0], GATEWAYS[1]), (GATEWAYS[1], GATEWAYS[0])] {
        let mut bystander = log_in(&cluster, &admin, near).await;
        let mut victim = log_in(&cluster, &admin, far).await;
        let operator = connect(&cluster.url_of(near)).await;
        bystander.query("BEGIN").await;
        let sleepers = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        for (verb, expected) in [("cancel", "57014"), ("terminate", "57P01")] {
            begin_sleeping(&cluster, &mut victim).await;
            assert_eq!(ids(&operator, sleepers).await, [victim.process_id]);
            assert!(signal(&operator, verb, victim.process_id).await.unwrap());
            assert_error(victim.until(b'Z', 1).await, expected);
        }
        wait_until("no sleeper", async || ids(&admin, sleepers).await.is_empty()).await;

        // It is pooled at first, and then keeps its backend.
        let client = connect(&cluster.url_of(far)).await;
        for sleep in ["SELECT pg_sleep(1000)", "SELECT pg_backend_pid(), pg_sleep(1000)"] {
            let cancel = async {
                wait_until("a sleeper", async || !ids(&admin, sleepers).await.is_empty()).await;
                let socket = TcpStream::connect(&config.member(near).unwrap().address).await;
                client.cancel_token().cancel_query_raw(socket.unwrap(), NoTls).await.unwrap();
            };
            let (outcome, ()) =
                tokio::join!(patiently("the cancel", client.batch_execute(sleep)), cancel);
            assert_eq!(sqlstate(&outcome.unwrap_err()), "57014");
        }
        assert_eq!(bystander.query("COMMIT").await, ["C COMMIT\\x00", "Z I"]);
    }
}

#[tokio::test]
async fn they_give_out_different_ids_though_one_is_being_removed() {
    let (cluster, admin) = start().await;
    let file = cluster.config_file(GATEWAYS[1]);
    let mut config = NodeConfig::load(&file).unwrap();
    config.cluster.members.retain(|it| it.name != GATEWAYS[0]);
    cluster.stop_node(GATEWAYS[1]).await;
    fs::write(&file, toml::to_string(&config).unwrap()).unwrap();
    let mut second = Command::new(Cluster::binary());
    let _second = second.args(["gateway", "--config"]).arg(file).kill_on_drop(true).spawn();
    wait_for("it to start", async || try_connect(&cluster.url_of(GATEWAYS[1])).await.ok()).await;

    // Each draws from 2²³ of its own.
    let range_of = async |gateway| log_in(&cluster, &admin, gateway).await.process_id >> 23;
    assert_ne!(range_of(GATEWAYS[0]).await, range_of(GATEWAYS[1]).await);
}

#[tokio::test]
async fn a_limit_counts_the_sessions_of_both_through_a_failover_and_not_those_of_one_that_died() {
    const EACH: usize = 6;
    let (cluster, admin) = start().await;
    let mut sessions = Vec::new();
    for gateway in GATEWAYS.repeat(EACH) {
        sessions.push(log_in(&cluster, &admin, gateway).await);
    }
    let limit = format!("ALTER USER ann CONNECTION LIMIT {}", 2 * EACH);
    admin.batch_execute(&limit).await.unwrap();
    let assert_refused = async |nodes: &[&str]| {
        for node in nodes {
            let refusal = try_connect(&anns_url(&cluster, node)).await.expect_err(node);
            assert_eq!(sqlstate(&refusal), "53300");
        }
    };
    assert_refused(&GATEWAYS).await;

    let admin = connect(&cluster.url_of(&cluster.failover().await.name)).await;
    for session in &sessions[..2] {
        let is_known = async || signal(&admin, "cancel", session.process_id).await.unwrap();
        wait_until("the gateway to be known", is_known).await;
    }
    assert_refused(&GATEWAYS).await;

    cluster.kill(GATEWAYS[1]).await;
    let (url, mut newcomers) = (anns_url(&cluster, GATEWAYS[0]), Vec::new());
    for _ in 0..EACH {
        newcomers.push(wait_for("room", async || try_connect(&url).await.ok()).await);
    }
    assert_refused(&GATEWAYS[..1]).await;
}

#[tokio::test]
async fn one_that_is_frozen_soon_delays_nobody_and_shelters_no_user_who_is_thrown_out() {
    /// The primary waits so long for a gateway's answer.
    const PATIENCE: Duration = Duration::from_secs(3);
    let (cluster, admin) = start().await;
    let mut thieves = Vec::new();
    for gateway in GATEWAYS.repeat(6) {
        thieves.push(log_in(&cluster, &admin, gateway).await);
    }
    cluster.pause(GATEWAYS[1]).await;
    let is_quick = async || {
        let began = Instant::now();
        !signal(&admin, "cancel", i32::MAX).await.unwrap() && began.elapsed() < PATIENCE
    };
    wait_until("the primary to give it up", is_quick).await;

    let round = "ALTER USER ann PASSWORD 'new';
        SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'ann'";
    psql(&cluster.url(), round).await;
    let hers = "SELECT pid FROM pg_stat_activity WHERE usename = 'ann'";
    wait_until("her backends to end", async || ids(&admin, hers).await.is_empty()).await;
    cluster.resume(GATEWAYS[1]).await;
    for mut thief in thieves {
        assert_error(thief.query("SELECT 1").await, "FATAL");
    }
}
