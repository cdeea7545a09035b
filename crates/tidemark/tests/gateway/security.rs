//! Encryption and authentication on every port, and what strangers can do to them.

use std::fs;

use futures::{StreamExt, stream};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use node::tls::TlsConfig;
use node::{NodeConfig, Role};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use testkit::{Cluster, patiently, psql, wait_until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::raw::{Raw, message, startup};
use crate::{TIGHT, gauge, sqlstate};

async fn send(address: &str, bytes: &[u8]) -> TcpStream {
    let mut stream = patiently(address, TcpStream::connect(address)).await.unwrap();
    let _ = stream.write_all(bytes).await;
    stream
}

async fn answer(address: &str, bytes: &[u8]) -> String {
    let mut words = Vec::new();
    let _ = patiently(address, send(address, bytes).await.read_to_end(&mut words)).await;
    String::from_utf8_lossy(&words).into_owned()
}

fn get(path: &str) -> Vec<u8> {
    format!("GET {path} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n").into_bytes()
}

#[tokio::test]
async fn a_cluster_works_with_everything_encrypted_and_with_the_users_own_certificate() {
    let cluster = Cluster::prepare().await;
    let own = TlsConfig::generate(&["127.0.0.1"]).unwrap();
    let files = tempfile::tempdir().unwrap();
    let file = |name: &str, text: &str| {
        fs::write(files.path().join(name), text).unwrap();
        files.path().join(name).display().to_string()
    };
    let (authority, certificate) = (file("ca", &own.authority), file("crt", &own.node.certificate));
    let supplied = ["--tls-certificate", &certificate, "--tls-key"];
    let mismatched = file("other", TlsConfig::generate(&[]).unwrap().node.key.reveal());
    let complaint = cluster.try_up(&[&supplied[..], &[&mismatched]].concat()).await.unwrap_err();
    assert!(complaint.contains("the certificates cannot be used"), "{complaint}");
    let rest = [&file("key", own.node.key.reveal()), "--tls-on-loopback", "--own-backends", "0"];
    cluster.up(&[&supplied[..], &rest].concat()).await;

    let verified = |node: &str| {
        let url = cluster.url_of(node);
        format!("{url}?sslmode=verify-full&sslrootcert={authority}&channel_binding=require")
    };
    let script = "CREATE TABLE t AS SELECT repeat('x', 100000) FROM generate_series(1, 100);
                  PREPARE s AS SELECT count(*) FROM t; EXECUTE s;";
    assert_eq!(psql(&verified("gateway-1"), script).await, "100");
    let mut pgbench = testkit::postgres_program("pgbench");
    let each = file("each", "SELECT length(repeat) FROM t LIMIT 1");
    pgbench.args(["-n", "-c", "8", "-t", "50", "-M", "prepared", "-f", &each]);
    testkit::run(pgbench.arg(verified("gateway-1"))).await;
    cluster.checkpoint().await;
    cluster.failover().await;
    let leader = cluster.leader().await.name;
    for url in [verified("gateway-1"), verified(&leader), verified("query-1")] {
        assert_eq!(psql(&url, "SELECT count(*) FROM t").await, "100");
    }

    let root = env!("CARGO_MANIFEST_DIR");
    for node in ["gateway-1", "query-1"] {
        let mut python = tokio::process::Command::new(format!("{root}/../../scripts/python"));
        python.arg(format!("{root}/tests/gateway/cancel_safe.py"));
        testkit::run(python.arg(format!("{}?sslmode=require", cluster.url_of(node)))).await;
    }

    for node in ["gateway-1", &leader, "query-1"] {
        let plain = testkit::try_connect(&cluster.url_of(node)).await.unwrap_err();
        assert_eq!(sqlstate(&plain), "28000", "{node}");
    }
    let config = cluster.config();
    let query = config.member("query-1").unwrap();
    for address in [&query.admin_address, &config.member("store-1").unwrap().address] {
        assert_eq!(answer(address, &get("/metrics")).await, "");
    }
    let roots = reqwest::Certificate::from_pem(own.authority.as_bytes()).unwrap();
    let outsider = reqwest::Client::builder().no_proxy().add_root_certificate(roots);
    let url = format!("{}/v1/config", query::catalog_url(&config, query));
    let request = outsider.build().unwrap().get(&url).bearer_auth(query::catalog_token(&config));
    assert!(url.starts_with("https:") && request.send().await.unwrap().status().is_success());
}

#[tokio::test]
async fn strangers_are_let_in_nowhere() {
    let cluster = Cluster::start().await;
    let (config, leader) = (cluster.config(), cluster.leader().await);
    for member in &config.members {
        let words = answer(&member.admin_address, &get("/status")).await;
        assert!(words.starts_with("HTTP/1.1 401"), "{}: {words}", member.name);
    }
    let trusted = cluster.dir().join("authority.pem");
    let url = format!("{}?sslmode=verify-full&sslrootcert={}", cluster.url(), trusted.display());
    assert_eq!(
        psql(&url, "SELECT count(*) FROM pg_ls_dir('.') it WHERE it = 'tidemark.key'").await,
        "0"
    );

    // Posing as the gateway, to the primary and to the gateway itself.
    let pose =
        [startup(&["tidemark.gateway", "pool", "user", "postgres"]), message(b'p', &[0; 32])];
    for address in [&leader.address, &config.member("gateway-1").unwrap().address] {
        let words = answer(address, &pose.concat()).await;
        assert!(words.contains("SFATAL") && !words.contains("server_version"), "{words:?}");
    }
    let guess = cluster.url_of(&leader.name).replace(config.postgres.password.reveal(), "guess");
    assert_eq!(sqlstate(&testkit::try_connect(&guess).await.unwrap_err()), "28P01");

    let mut exposed = NodeConfig::load(&cluster.config_file("gateway-1")).unwrap();
    exposed.cluster.use_tls(node::Tls::default());
    exposed.cluster.members[0].address = format!("0.0.0.0:{}", cluster.port());
    let file = cluster.dir().join("exposed.toml");
    fs::write(&file, toml::to_string(&exposed).unwrap()).unwrap();
    let mut gateway = tokio::process::Command::new(Cluster::binary());
    let complaint = testkit::try_run(gateway.args(["gateway", "--config"]).arg(file)).await;
    assert!(complaint.unwrap_err().contains("beyond loopback"));
}

#[tokio::test]
async fn noise_and_floods_on_each_port_harm_no_other_client() {
    /// More than a node's lobby holds.
    const FLOOD: usize = 1100;
    /// PostgreSQL gives each a process. The next test has more than it has room for.
    const FLOOD_ON_POSTGRESQL: usize = 30;
    let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max).unwrap();
    let cluster = Cluster::start_with(&["--primaries", "1", "--replicas", "1"]).await;
    let (config, client) = (cluster.config(), cluster.connect().await);
    client.batch_execute("CREATE TABLE t (n int)").await.unwrap();

    let half_said: [&[u8]; 4] = [b"", b"\x16\x03\x01\x02", b"GET /", b"\0\0\0\x08\x04\xd2\x16\x2f"];
    let (mut rng, mut noise, mut writes) = (StdRng::seed_from_u64(1), vec![0; 5000], 0);
    let first_of_role = |it: &&node::Member| it.name.ends_with("-1");
    for member in config.members.iter().filter(first_of_role) {
        for address in [&member.address, &member.admin_address] {
            let is_postgresql = member.role == Role::Primary && *address == member.address;
            let mut flood = Vec::new();
            for number in 0..if is_postgresql { FLOOD_ON_POSTGRESQL } else { FLOOD } {
                flood.push(send(address, half_said[number % half_said.len()]).await);
            }
            for length in [1, 4, 8, 100, noise.len()] {
                rng.fill_bytes(&mut noise);
                flood.push(send(address, &noise[..length]).await);
            }
            writes += client.execute("INSERT INTO t VALUES (1)", &[]).await.unwrap();
            assert_eq!(cluster.psql("SELECT count(*) FROM t").await, writes.to_string());
            let answers = async || cluster.status_of(&member.name).await.state != node::State::Down;
            wait_until("the node to take a new connection", answers).await;
            if *address == member.address && matches!(member.role, Role::Query | Role::Store) {
                cluster.checkpoint().await;
                let count = psql(&cluster.url_of("query-1"), "SELECT count(*) FROM t").await;
                assert_eq!(count, writes.to_string());
            }
        }
    }

    // Logins that are begun and never finished, more than the gateway lets PostgreSQL see.
    let mut stalled = Vec::new();
    for _ in 0..300 {
        stalled.push(send(&config.members[0].address, &startup(&["user", "postgres"])).await);
    }
    assert_eq!(cluster.psql("SELECT count(*) FROM t").await, writes.to_string());
}

#[tokio::test]
async fn a_flood_of_more_than_max_connections_on_a_primarys_port_keeps_nobody_out() {
    const CONNECTIONS_MAX: usize = 40;
    let limit = format!("max_connections={CONNECTIONS_MAX}");
    // So that it is not PostgreSQL's own timer that makes room.
    let settings = ["--set", &limit, "--set", "authentication_timeout=10min"];
    let cluster =
        Cluster::start_with(&[&TIGHT[..], &settings, &["--query-nodes", "0"]].concat()).await;
    let leader = cluster.leader().await;
    let (busy, idle) = (cluster.connect().await, cluster.connect().await);
    let direct = testkit::connect(&cluster.url_of(&leader.name)).await;
    direct.batch_execute("CREATE TABLE t (n int)").await.unwrap();
    busy.batch_execute("BEGIN; INSERT INTO t VALUES (1)").await.unwrap();

    let (mut rng, mut noise) = (StdRng::seed_from_u64(1), [0; 100]);
    let mut flood = Vec::new();
    for _ in 0..CONNECTIONS_MAX + 5 {
        flood.push(send(&leader.address, &startup(&["user", "postgres"])).await);
    }
    for half_said in [&b""[..], b"\0\0", b"\0\0\0\x08\x04\xd2\x16\x2f", b"\0\0\x01\0"].repeat(3) {
        rng.fill_bytes(&mut noise);
        flood.extend([send(&leader.address, half_said).await, send(&leader.address, &noise).await]);
    }

    // Each of these is behind the whole flood. The first needs the pool to grow.
    let url = cluster.url_of(&leader.name);
    let (grown, _, _) = tokio::join!(
        patiently("a backend", idle.batch_execute("INSERT INTO t VALUES (2)")),
        testkit::connect(&url),
        cluster.psql("INSERT INTO t VALUES (3)")
    );
    grown.unwrap();
    busy.batch_execute("COMMIT").await.unwrap();
    assert_eq!(direct.execute("TABLE t", &[]).await.unwrap(), 3);
    assert_eq!(cluster.leader().await.pids, leader.pids);
}

/// There are more of them than the gateway shows PostgreSQL at once, so none can keep a backend.
#[tokio::test]
async fn logins_that_go_silent_keep_nobody_out_and_can_still_be_finished() {
    const STRANGERS: usize = 6 * 256;
    let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max).unwrap();
    let cluster = Cluster::start_with(&["--query-nodes", "0"]).await;
    let config = cluster.config();
    let (address, password) = (&config.members[0].address, config.postgres.password.reveal());
    let packet = startup(&["user", "nobody"]);
    let first_answer = message(b'p', b"SCRAM-SHA-256\0\0\0\0\x0bn,,n=,r=abc");

    // Half of them say one thing more. Each gets as far as it wants to, and so does an honest client.
    let flood = async |_| {
        let strangers = stream::iter(0..STRANGERS / 2).map(async |number| {
            let answers = number % 2;
            let words = [packet.clone(), first_answer.repeat(answers)].concat();
            let mut stranger = send(address, &words).await;
            for _ in 0..=answers {
                assert_eq!(patiently("a question", stranger.read_u8()).await.unwrap(), b'R');
                let mut question = vec![0; stranger.read_u32().await.unwrap() as usize - 4];
                stranger.read_exact(&mut question).await.unwrap();
            }
            stranger
        });
        let strangers: Vec<_> = strangers.buffer_unordered(16).collect().await;
        assert_eq!(cluster.psql("SELECT 1").await, "1");
        let ended = strangers.iter().filter(|it| it.try_read(&mut [0]).is_ok()).count();
        assert_eq!(ended, 0, "room was made by ending logins");
        wait_until("their backends to end", async || gauge(&cluster, "backends").await == 0).await;
    };
    // This one is itself silent for as long as each flood lasts.
    let slow = Raw::log_in_pausing(&config.tls, address, password, &["user", "postgres"], flood);
    assert_eq!(slow.await.1.last().unwrap(), "Z I");
}
