//! One query on several nodes, and the one address that leads to them.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use rand::SeedableRng;
use rand::rngs::StdRng;
use testkit::differential::generate::{Grammar, seeds};
use testkit::{Cluster, connect, wait_until};
use tokio_postgres::{Client, NoTls};

use crate::totals::sorted;
use crate::{ONE_POSITION, answer, attempt, refusal};

const NODES: [&str; 3] = ["query-1", "query-2", "query-3"];
const ACCOUNTS: &str =
    "CREATE TABLE account AS SELECT id, 100 balance FROM generate_series(1, 50000) id;
     CREATE INDEX ON account (id)";
const AUDIT: &str = "SELECT count(*), sum(id), sum(balance) FROM account";
const BALANCED: &str = "50000|1250025000|5000000";
const ENDLESS: &str =
    "SELECT count(*) FROM account a, account b, account c WHERE a.id + b.id + c.id < 0";

/// A session that scatters whatever it can, once so many nodes take part.
pub async fn scattering(url: &str, table: &str, nodes: usize) -> Client {
    let client = connect(url).await;
    answer(&client, "SET tidemark.max_wait = '2min'; SET tidemark.scatter = always").await;
    await_nodes(&client, table, nodes).await;
    client
}

async fn await_nodes(client: &Client, table: &str, nodes: usize) {
    wait_until(&format!("{nodes} nodes take part"), async || {
        let plan = answer(client, &format!("EXPLAIN SELECT count(*) FROM {table}")).await;
        plan.contains(&format!("nodes={nodes}")) || nodes == 1 && !plan.contains("Gather")
    })
    .await
}

async fn shares(cluster: &Cluster, node: &str, outcome: &str) -> f64 {
    let name = format!("tidemark_query_shares_total{{outcome=\"{outcome}\"}}");
    cluster.reported_metric(node, &name).await.unwrap_or_default()
}

async fn await_running_shares(cluster: &Cluster, node: &str, count: f64) {
    let running = || cluster.reported_metric(node, "tidemark_query_running{lane=\"shares\"}");
    wait_until(&format!("{node} runs {count} shares"), async || running().await == Some(count))
        .await
}

/// Asks until both other nodes have given their shares in time. Each answer must be the expected one.
async fn assert_shared(cluster: &Cluster, client: &Client, sql: &str, expected: &str) {
    let count = async || {
        [shares(cluster, NODES[0], "received").await, shares(cluster, NODES[0], "taken_back").await]
    };
    wait_until(&format!("the others help with {sql}"), async || {
        let [received, taken_back] = count().await;
        assert_eq!(answer(client, sql).await, expected, "{sql}");
        count().await == [received + 2.0, taken_back]
    })
    .await
}

async fn accounts() -> (Cluster, Client) {
    let cluster =
        Cluster::start_engine_alone(&["--query-nodes", "3", "--cut-interval", "1s"]).await;
    cluster.psql(ACCOUNTS).await;
    let reader = scattering(&cluster.url_of(NODES[0]), "account", 3).await;
    (cluster, reader)
}

#[tokio::test]
async fn generated_queries_get_the_row_stores_answers_from_three_nodes() {
    let cluster = Cluster::start_engine_alone(&["--query-nodes", "3"]).await;
    let oracle = crate::plans::load(&cluster).await;
    let reader = scattering(&cluster.url_of(NODES[1]), "fact", 3).await;
    for client in [&oracle, &reader] {
        answer(client, "SET TimeZone = 'Asia/Kathmandu'; SET DateStyle = German").await;
    }
    let grammar = Grammar::new(concat!(include_str!("plans.txt"), include_str!("scatter.txt")));
    let mut count = 0.0;
    for seed in seeds(80) {
        let sql = grammar.draw("query", 9, &mut StdRng::seed_from_u64(seed));
        let (expected, ours) = tokio::join!(sorted(&oracle, &sql), sorted(&reader, &sql));
        assert!(expected.is_ok(), "{sql}: {expected:?}");
        assert!(ours == expected, "seed {seed}: {sql}: {:?}", ours.err());
        count += 1.0;
    }
    let [received, failed] = ["received", "failed"].map(|it| shares(&cluster, NODES[1], it));
    let (received, failed) = (received.await, failed.await);
    assert!(received > count && failed <= received / 20.0, "{received} received, {failed} failed");
}

#[tokio::test]
async fn a_large_scan_is_dealt_by_stripes_and_a_short_query_stays_on_its_node() {
    let mut cluster = Cluster::prepare().await;
    // What is worth scattering depends on how many threads a node has.
    cluster.set_environment(&[("TOKIO_WORKER_THREADS", "4")]);
    cluster.up(&["--query-nodes", "3", "--replicas", "1"]).await;
    cluster.psql("CREATE TABLE t AS SELECT n, n % 7 k FROM generate_series(1, 4500000) n").await;
    cluster.checkpoint().await;
    cluster.psql("UPDATE t SET k = 9 WHERE n % 10007 = 0").await;
    let reader = scattering(&cluster.url_of(NODES[0]), "t", 3).await;
    answer(&reader, "RESET tidemark.scatter").await;
    for node in NODES {
        let client = connect(&cluster.url_of(node)).await;
        wait_until("the node reads the cut's files", async || {
            let plan = attempt(&client, "SET tidemark.scatter = off; EXPLAIN TABLE t").await;
            plan.is_ok_and(|plan| !plan.contains("Files: 0 read"))
        })
        .await;
    }
    let large = "SELECT k, count(*), min(n), max(n), sum(n) FROM t GROUP BY k ORDER BY k";
    assert_shared(&cluster, &reader, large, &answer(&cluster.connect().await, large).await).await;
    let decoded =
        join_all(NODES.map(|it| cluster.metric(it, "tidemark_query_columns_decoded_total"))).await;
    assert!(
        (10.0..80.0).contains(&(decoded[1] + decoded[2])),
        "each has 70 to choose from: {decoded:?}"
    );
    for short in [
        "SELECT max(k) FROM t WHERE n < 100000",
        "SELECT * FROM t WHERE k = 9 AND n % 2 = 0 LIMIT 1",
        "SELECT n, max(k) FROM t GROUP BY n",
    ] {
        let plan = answer(&reader, &format!("EXPLAIN {short}")).await;
        assert!(!plan.contains("Gather"), "{short}: {plan}");
    }
}

#[tokio::test]
async fn each_row_counts_once_while_rows_move_and_nodes_die_freeze_and_lose_their_disks() {
    let (cluster, reader) = accounts().await;
    let (writer, old) =
        (cluster.connect().await, scattering(&cluster.url_of(NODES[0]), "account", 3).await);
    let weighted = "SELECT sum(id * balance::int8) FROM account";
    let then = answer(&old, &format!("{ONE_POSITION}; {weighted}")).await;
    let (is_over, audits) = (AtomicBool::new(false), AtomicUsize::new(0));
    let write = async {
        for round in (0u64..).take_while(|_| !is_over.load(Relaxed)) {
            let from = round * 7919 % 49_000 + 1;
            let transfer = format!(
                "UPDATE account SET balance = balance + 1 - 2 * (id % 2) WHERE id BETWEEN {from} AND {from} + 19"
            );
            answer(&writer, if round % 200 == 199 { "VACUUM account" } else { &transfer }).await;
        }
    };
    let audit = async {
        while !is_over.load(Relaxed) {
            let keeps = audits.fetch_add(1, Relaxed) % 2;
            let sql = format!("SET tidemark.keep_totals = {keeps}; {AUDIT}");
            assert_eq!(answer(&reader, &sql).await, BALANCED);
        }
    };
    let go_on = async || {
        let before = audits.load(Relaxed);
        wait_until("audits go on", async || audits.load(Relaxed) > before + 10).await
    };
    let is_back = async |node| {
        let before = shares(&cluster, node, "given").await;
        wait_until("it helps again", async || shares(&cluster, node, "given").await > before + 10.0)
            .await
    };
    let faults = async {
        cluster.pause(NODES[1]).await;
        go_on().await;
        cluster.checkpoint().await;
        cluster.resume(NODES[1]).await;
        is_back(NODES[1]).await;
        cluster.kill(NODES[2]).await;
        go_on().await;
        cluster.psql("VACUUM FULL account").await;
        cluster.wipe(NODES[2]).await;
        cluster.start_node(NODES[2]).await;
        is_back(NODES[2]).await;
        is_over.store(true, Relaxed);
    };
    tokio::join!(write, audit, faults);
    assert!(shares(&cluster, NODES[0], "taken_back").await > 0.0);
    // This node still has those rows in its tail. The others have only later cuts.
    assert_shared(&cluster, &old, weighted, &then).await;
    assert_ne!(answer(&reader, weighted).await, then);
}

#[tokio::test]
async fn a_node_that_dies_or_freezes_in_the_middle_of_its_rows_costs_only_time() {
    let (cluster, reader) = accounts().await;
    let slow = "SELECT count(*), sum(id) FROM (SELECT id, rank() OVER (ORDER BY id) FROM account
                WHERE md5(repeat(id::text, 4000)) <> '') _ WHERE rank > 0";
    let faults = async {
        await_running_shares(&cluster, NODES[1], 1.0).await;
        tokio::join!(cluster.pause(NODES[1]), cluster.kill(NODES[2]));
    };
    let queries = async {
        while shares(&cluster, NODES[0], "taken_back").await < 2.0 {
            assert_eq!(answer(&reader, slow).await, "50000|1250025000");
        }
    };
    tokio::join!(testkit::patiently("shares are taken back", queries), faults);
    await_nodes(&reader, "account", 1).await;
}

#[tokio::test]
async fn a_cancel_a_timeout_and_a_frozen_asker_stop_the_other_nodes() {
    let (cluster, reader) = accounts().await;
    let others_run = async |count| {
        join_all([1, 2].map(|it| await_running_shares(&cluster, NODES[it], count))).await
    };
    let cancel = async {
        others_run(1.0).await;
        reader.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    assert_eq!(tokio::join!(refusal(&reader, ENDLESS), cancel).0, "57014");
    others_run(0.0).await;
    answer(&reader, "SET statement_timeout = 500").await;
    assert_eq!(refusal(&reader, ENDLESS).await, "57014");
    others_run(0.0).await;

    let reader = scattering(&cluster.url_of(NODES[0]), "account", 3).await;
    let freeze = async {
        others_run(1.0).await;
        cluster.pause(NODES[0]).await;
        others_run(0.0).await;
    };
    tokio::select! {
        outcome = reader.simple_query(ENDLESS) => panic!("{outcome:?}"),
        () = freeze => {}
    }
}

#[tokio::test]
async fn the_sessions_role_and_settings_hold_on_every_node_and_strangers_get_no_share() {
    let (cluster, reader) = accounts().await;
    cluster.psql("CREATE ROLE ann LOGIN PASSWORD 'p'; GRANT SELECT (id) ON account TO ann").await;
    let ann =
        scattering(&format!("postgresql://ann:p@{}/postgres", address(&cluster)), "account", 3)
            .await;
    assert_eq!(refusal(&ann, AUDIT).await, "42501");
    answer(&ann, "SET TimeZone = 'Asia/Tokyo'; SET app.least = 49999").await;
    let own = "SELECT min(current_user || to_timestamp(id)) FROM account
               WHERE id >= current_setting('app.least')::int AND to_timestamp(id) < now()";
    assert_shared(&cluster, &ann, own, "ann1970-01-01 22:53:19+09").await;
    cluster.psql("REVOKE ALL ON account FROM ann").await;
    assert_eq!(refusal(&ann, own).await, "42501");

    let counted = reader.query_one("SELECT count(*) FROM account WHERE id <= $1", &[&777]).await;
    assert_eq!(counted.unwrap().get::<_, i64>(0), 777);
    for id in [1, 300, 600] {
        assert_eq!(
            refusal(&reader, &format!("SELECT max(1 / (id - {id})) FROM account")).await,
            "22012"
        );
    }
    // A kernel that looks at the session while it runs, as this cast does, is trusted only on the session's node.
    let now = "SELECT bool_and(left('now', 3 + id)::timestamptz = now()) FROM account";
    let taken_back = shares(&cluster, NODES[0], "taken_back").await;
    assert_eq!(answer(&reader, now).await, "t");
    assert_eq!(shares(&cluster, NODES[0], "taken_back").await, taken_back + 2.0);

    let protocol = wire::Protocol { name: "shares", version: 2, frame_bytes_max: 1 << 20 };
    let ask = async |credentials| {
        wire::connect_after(b"\0\0\0\x08TMSH", &address(&cluster), &credentials, protocol).await
    };
    let own = cluster.config().credentials_at(cluster.config().member(NODES[0]).unwrap());
    let monitors =
        wire::Credentials { secret: node::admin::token(&cluster.config()), ..own.clone() };
    assert!(ask(own).await.is_ok() && ask(monitors).await.is_err());
}

fn address(cluster: &Cluster) -> String {
    cluster.config().member(NODES[0]).unwrap().address.clone()
}

#[tokio::test]
async fn the_one_address_leads_to_no_query_node_of_another_cluster() {
    let (cluster, options) = (Cluster::prepare().await, ["--primaries=1", "--replicas=1"]);
    let other = cluster.prepare_another();
    tokio::join!(cluster.up(&options), other.up(&options));
    let (url, file) =
        (cluster.status().await.analysts_url.unwrap(), cluster.config_file("gateway-1"));
    let mut config = node::NodeConfig::load(&file).unwrap();
    config.cluster.members.retain(|it| it.name != NODES[0]);
    config.cluster.members.push(other.config().member(NODES[0]).unwrap().clone());
    std::fs::write(file, toml::to_string(&config).unwrap()).unwrap();
    wait_until("the gateway to find no query node", async || {
        let refusal = testkit::try_connect(&url).await.err();
        refusal.is_some_and(|it| format!("{it:?}").contains("no query node answers"))
    })
    .await;
}

#[tokio::test]
async fn one_address_serves_while_query_nodes_are_added_fail_and_are_removed() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    cluster.psql(ACCOUNTS).await;
    let url = cluster.status().await.analysts_url.unwrap();
    let (application, first) = (cluster.connect().await, scattering(&url, "account", 1).await);
    cluster.up(&["--query-nodes", "3"]).await;
    await_nodes(&first, "account", 3).await;
    assert_shared(&cluster, &first, AUDIT, BALANCED).await;

    let mut sessions = vec![];
    let count = |node| cluster.metric(node, "tidemark_query_sessions");
    wait_until("the last node has a session", async || {
        sessions.push(connect(&url).await);
        count(NODES[2]).await > 0.0
    })
    .await;
    let last = sessions.pop().unwrap();
    let cancel = async {
        loop {
            last.cancel_token().cancel_query(NoTls).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        code = refusal(&last, ENDLESS) => assert_eq!(code, "57014"),
        () = cancel => {}
    }

    // A primary that did not know of the new node would not wait for it.
    cluster.psql("CREATE ROLE ann; GRANT SELECT ON account TO ann").await;
    cluster.pause(NODES[2]).await;
    let leader = cluster.leader().await.name;
    let remove = async {
        wait_until("the primary waits", async || {
            cluster.log(&leader).contains("waits for query-3")
        })
        .await;
        let lost = testkit::patiently("its session ends", last.simple_query("SELECT")).await;
        assert!(lost.is_err());
        for _ in 0..3 {
            sessions.push(connect(&url).await);
        }
        cluster.up(&["--query-nodes", "2"]).await;
    };
    let (revoked, ()) =
        tokio::join!(attempt(&application, "REVOKE ALL ON account FROM ann"), remove);
    assert!(revoked.is_ok() && cluster.config().member(NODES[2]).is_err());
    await_nodes(&first, "account", 2).await;
    assert_eq!(answer(&first, AUDIT).await, BALANCED);
    cluster.kill(NODES[0]).await;
    assert_eq!(answer(&scattering(&url, "account", 1).await, AUDIT).await, BALANCED);
    assert!(testkit::try_connect(&format!("{url}?password=wrong")).await.is_err());
}
