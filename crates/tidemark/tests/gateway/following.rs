//! The gateway: one address through failovers, and a proper error when there is nothing behind it.

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use testkit::{Cluster, patiently, wait_until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::{Client, NoTls};

use crate::raw::SSL_REQUEST;
use crate::sqlstate;

const GSS_REQUEST: &[u8] = b"\0\0\0\x08\x04\xd2\x16\x30";
const STARTUP: &[u8] = b"\0\0\0\x17\0\x03\0\0user\0postgres\0\0";

async fn send(cluster: &Cluster, bytes: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(("127.0.0.1", cluster.port())).await.unwrap();
    stream.write_all(bytes).await.unwrap();
    stream
}

async fn last_words(mut stream: TcpStream) -> String {
    let mut words = Vec::new();
    // A reset may follow them, if the gateway left some of our bytes unread.
    let _ = patiently("the gateway to close", stream.read_to_end(&mut words)).await;
    String::from_utf8_lossy(&words).into_owned()
}

async fn port_behind(client: &Client) -> String {
    client.query_one("SELECT '127.0.0.1:' || inet_server_port()", &[]).await.unwrap().get(0)
}

#[tokio::test]
async fn large_messages_and_cancel_requests_pass() {
    let cluster = Cluster::start().await;
    let client = cluster.connect().await;
    let large: Vec<u8> = (0..20_000_000u32).map(|index| (index % 251) as u8).collect();
    let echo = client.query_one("SELECT $1::bytea", &[&large]).await.unwrap();
    assert!(echo.get::<_, &[u8]>(0) == large);

    let cancel = async {
        let sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        wait_until("the query to run", async || cluster.psql(sleepers).await == "1").await;
        client.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    let (outcome, ()) = tokio::join!(
        patiently("the cancel", client.batch_execute("SELECT pg_sleep(1000)")),
        cancel
    );
    assert_eq!(sqlstate(&outcome.unwrap_err()), "57014");

    let farewell = client.batch_execute("SELECT pg_terminate_backend(pg_backend_pid())").await;
    assert_eq!(sqlstate(&farewell.unwrap_err()), "57P01");
}

#[tokio::test]
async fn a_frozen_primary_loses_its_sessions_and_new_ones_wait_for_its_successor() {
    let cluster = Cluster::start().await;
    let (old, url) = (cluster.leader().await, cluster.url());
    let stranded = cluster.connect().await;
    cluster.pause(&old.name).await;

    let (stuck, newcomer) = tokio::join!(
        patiently("an error", stranded.batch_execute("SELECT 1")),
        testkit::connect(&url)
    );
    assert_eq!(sqlstate(&stuck.unwrap_err()), "08006");
    let new = cluster.leader_after(&old).await;
    assert_eq!(port_behind(&newcomer).await, new.address);

    // What the old one says on waking moves nobody.
    cluster.resume(&old.name).await;
    cluster.wait_for_state(&old.name, node::State::Waiting).await;
    assert_eq!(port_behind(&newcomer).await, new.address);
    assert_eq!(port_behind(&cluster.connect().await).await, new.address);
}

#[tokio::test]
async fn with_no_primary_to_take_over_everyone_gets_an_error() {
    let cluster = Cluster::start_with(&["--primaries", "1"]).await;
    let (stranded, url) = (cluster.connect().await, cluster.url());
    cluster.pause("primary-1").await;

    let (stuck, refused) = tokio::join!(
        patiently("an error", stranded.batch_execute("SELECT 1")),
        testkit::try_connect(&url)
    );
    assert_eq!(sqlstate(&stuck.unwrap_err()), "08006");
    assert_eq!(sqlstate(&refused.unwrap_err()), "57P03");

    cluster.resume("primary-1").await;
    let answers = async || {
        let Ok(client) = testkit::try_connect(&url).await else { return false };
        client.batch_execute("SELECT 1").await.is_ok()
    };
    wait_until("the primary to be followed again", answers).await;
}

#[tokio::test]
async fn nonsense_is_answered_in_postgresqls_own_terms() {
    let cluster = Cluster::start().await;
    let _silent = send(&cluster, &STARTUP[..6]).await;
    for nonsense in [&b"GET "[..], b"\0\0\0\0", b"\xff\xff\xff\xff", &GSS_REQUEST.repeat(3)] {
        let words = last_words(send(&cluster, nonsense).await).await;
        assert!(words.contains("C08P01"), "{words:?}");
    }
    // Plain bytes behind a request for TLS end the handshake, and are never taken for a login.
    for smuggled in [SSL_REQUEST, STARTUP] {
        let words = last_words(send(&cluster, &[SSL_REQUEST, smuggled].concat()).await).await;
        assert!(words == "S" || words.starts_with("S\x15"), "no TLS alert: {words:?}");
    }
    let mut polite = send(&cluster, &[GSS_REQUEST, STARTUP].concat()).await;
    let mut reply = [0; 2];
    polite.read_exact(&mut reply).await.unwrap();
    assert_eq!(&reply, b"NR");
    assert_eq!(cluster.psql("SELECT 1").await, "1");
}

#[tokio::test]
async fn it_takes_more_sessions_than_a_shells_limit_on_files_and_refuses_those_past_its_own() {
    const SESSIONS: usize = 1500;
    let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max).unwrap();
    let cluster = Cluster::start_with(&["--primaries", "1"]).await;
    cluster.stop_node("gateway-1").await;
    cluster.stop_node("primary-1").await;
    let mut start = tokio::process::Command::new("sh");
    start.args([
        "-c",
        r#"ulimit -Sn 1024 && ulimit -Hn 3384 && exec "$0" node start gateway-1 --dir "$1""#,
    ]);
    testkit::run(start.arg(Cluster::binary()).arg(cluster.dir())).await;
    assert_eq!(cluster.metric("gateway-1", "tidemark_gateway_sessions_max").await, SESSIONS as f64);

    let mut sessions = Vec::new();
    for _ in 0..SESSIONS + 10 {
        sessions.push(last_words(send(&cluster, STARTUP).await));
    }
    let words = futures::future::join_all(sessions).await;
    let count = |sqlstate| words.iter().filter(|words| words.contains(sqlstate)).count();
    assert_eq!((count("C57P03"), count("C53300")), (SESSIONS, 10));
}
