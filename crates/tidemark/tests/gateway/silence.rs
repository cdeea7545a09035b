//! Connections between the gateway and the primary that die without a word, while new ones work.

use futures::TryStreamExt;
use socket2::{SockFilter, SockRef};
use testkit::{Cluster, patiently};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Child;
use tokio::sync::watch;
use tokio_postgres::{Client, Config, NoTls};

use crate::raw::Raw;
use crate::{restart_gateway_with, sqlstate};

/// Passes connections on until `deaths` changes. Those that are open then stay open, and carry nothing.
async fn carry(listener: TcpListener, to: String, deaths: watch::Sender<()>) {
    while let Ok((mut dialler, _)) = listener.accept().await {
        let (to, mut death) = (to.clone(), deaths.subscribe());
        tokio::spawn(async move {
            let Ok(mut server) = TcpStream::connect(to).await else { return };
            tokio::select! {
                biased;
                _ = death.changed() => std::future::pending().await,
                _ = tokio::io::copy_bidirectional(&mut dialler, &mut server) => {}
            }
        });
    }
}

/// Each change of the sender kills the connections that the gateway has to the primary.
async fn start() -> (Cluster, Child, watch::Sender<()>, Client) {
    let options =
        ["--own-backends", "1", "--pool-size", "1", "--primaries", "1", "--query-nodes", "0"];
    let cluster = Cluster::start_with(&options).await;
    let deaths = watch::Sender::new(());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let gateway = restart_gateway_with(&cluster, |primary| {
        let proxy = listener.local_addr().unwrap().to_string();
        tokio::spawn(carry(
            listener,
            std::mem::replace(&mut primary.address, proxy),
            deaths.clone(),
        ));
    })
    .await;

    let own =
        testkit::wait_for("the gateway", async || testkit::try_connect(&cluster.url()).await.ok())
            .await;
    (cluster, gateway, deaths, own)
}

/// Only then does it learn of a reset that went to its peer alone. These settings are read from the socket.
#[tokio::test]
async fn a_backend_probes_its_peer_soon_and_gives_it_up_within_a_minute() {
    let cluster = Cluster::start_with(&["--own-backends", "0", "--query-nodes", "0"]).await;
    let within = "SELECT current_setting('tcp_keepalives_idle')::int
        + current_setting('tcp_keepalives_interval')::int * current_setting('tcp_keepalives_count')::int";
    for url in [cluster.url(), cluster.url_of(&cluster.leader().await.name)] {
        assert_eq!(testkit::psql(&url, within).await, "60");
    }
}

/// Keepalives do not find such a peer, since TCP sends none while the reply is unacknowledged.
#[tokio::test]
async fn a_peer_that_vanishes_before_a_reply_loses_its_locks_and_a_slow_reader_does_not() {
    const SOON: &str = "SET tcp_keepalives_idle = 2; SET tcp_keepalives_interval = 1; SET tcp_keepalives_count = 5";
    let cluster = Cluster::start_with(&["--primaries", "1", "--query-nodes", "0"]).await;
    let leader = cluster.leader().await;
    let url = cluster.url_of(&leader.name);
    let (waiter, reader) = (testkit::connect(&url).await, testkit::connect(&url).await);
    reader.batch_execute(SOON).await.unwrap();
    let long = "COPY (SELECT repeat('x', 1000) FROM generate_series(1, 50000)) TO STDOUT";
    let rows = reader.copy_out(long).await.unwrap();

    let socket = TcpStream::connect(&leader.address).await.unwrap();
    let twin = SockRef::from(&socket).try_clone().unwrap();
    let mut config: Config = url.parse().unwrap();
    let config = config.ssl_mode(tokio_postgres::config::SslMode::Disable);
    let (holder, connection) = config.connect_raw(socket, NoTls).await.unwrap();
    tokio::spawn(connection);
    holder.batch_execute(SOON).await.unwrap();
    waiter.batch_execute("SELECT pg_advisory_lock(1)").await.unwrap();
    tokio::spawn(async move { holder.batch_execute("SELECT pg_advisory_lock(1)").await });
    let waits = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
    testkit::wait_for("the holder's request", async || waiter.query_opt(waits, &[]).await.unwrap())
        .await;
    let drop_every_packet = SockFilter::new(nix::libc::BPF_RET as u16, 0, 0, 0);
    twin.attach_filter(&[drop_every_packet]).unwrap();
    let again = waiter.batch_execute("SELECT pg_advisory_unlock(1); SELECT pg_advisory_lock(1)");
    patiently("the lock", again).await.unwrap();

    let bytes = rows.try_fold(0, async |bytes, row| Ok(bytes + row.len()));
    assert_eq!(bytes.await.unwrap(), 50000 * 1001);
}

#[tokio::test]
async fn a_login_whose_connection_dies_is_answered() {
    let (cluster, _gateway, deaths, _) = start().await;
    let config = cluster.config();
    let (address, password) = (&config.members[0].address, config.postgres.password.reveal());
    for fatal in 0..2 {
        let die = async |answer| {
            if answer == fatal {
                deaths.send_replace(());
            }
        };
        let login = Raw::log_in_pausing(&config.tls, address, password, &["user", "postgres"], die);
        assert_eq!(login.await.1.last().unwrap(), "Z I");
    }
}

#[tokio::test]
async fn a_dead_connection_ends_its_session_and_frees_its_locks_and_a_slow_one_does_not() {
    let (cluster, _gateway, deaths, own) = start().await;
    let pooled = cluster.connect().await;
    own.batch_execute("CREATE TABLE a (); CREATE TABLE b ()").await.unwrap();
    own.batch_execute("BEGIN; LOCK a").await.unwrap();
    pooled.batch_execute("BEGIN; LOCK b").await.unwrap();
    deaths.send_replace(());

    let newcomer = cluster.connect().await;
    let sessions = async {
        tokio::join!(
            own.batch_execute("COMMIT"),
            pooled.batch_execute("COMMIT"),
            // It is silent for longer than they are.
            newcomer.batch_execute("BEGIN; LOCK a, b; SELECT pg_sleep(2); COMMIT")
        )
    };
    let (own, pooled, newcomer) = patiently("the dead connections to be found", sessions).await;
    assert_eq!([sqlstate(&own.unwrap_err()), sqlstate(&pooled.unwrap_err())], ["08006"; 2]);
    newcomer.unwrap();
}
