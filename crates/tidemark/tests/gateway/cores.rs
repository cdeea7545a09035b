//! The machine's cores are divided while transactions keep them busy, and freed afterwards.
//! Only one cluster can have them, so the faults in that mode are here too.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs;

use futures::future::{join_all, try_join_all};
use node::cores;
use testkit::{Cluster, wait_until};

use crate::{connect_many, gauge, sqlstate};

/// Where any thread of the node may run whose name begins so.
fn cores_of(cluster: &Cluster, node: &str, name: &str) -> BTreeSet<usize> {
    let tasks = cluster.processes(node).into_iter().map(|it| format!("/proc/{}/task", it.pid));
    let threads = tasks.flat_map(fs::read_dir).flatten().flatten().filter(|thread| {
        fs::read_to_string(thread.path().join("comm")).is_ok_and(|it| it.starts_with(name))
    });
    let ids = threads.map(|thread| thread.file_name().to_string_lossy().parse().unwrap());
    ids.flat_map(cores::allowed_for).collect()
}

/// Each fault begins while the cores are divided, beside a writer whose every commit must last.
async fn strike_while_divided(cluster: &Cluster) {
    let writer = cluster.connect().await;
    writer.batch_execute("CREATE TABLE t (n int PRIMARY KEY, note text)").await.unwrap();
    let written = Cell::new(0);
    let write = async || {
        let n = written.get() + 1;
        let sql = format!(
            "INSERT INTO t VALUES ({n}, repeat('x', 1000)); UPDATE t SET note = '{n}' WHERE n = {n} / 2"
        );
        writer.batch_execute(&sql).await.unwrap();
        written.set(n);
    };
    for name in ["pageserver-1", "safekeeper-2", "query-1"] {
        let is_over = Cell::new(false);
        let strike = async {
            wait_until("the claim", async || gauge(cluster, "cores_divided").await == 1).await;
            cluster.kill(name).await;
            cluster.start_node(name).await;
            cluster.tidemark(&["checkpoint", "--compact"]).await;
            is_over.set(true);
        };
        tokio::join!(strike, async {
            while !is_over.get() {
                write().await;
            }
        });
    }
    let digest = "SELECT count(*), md5(string_agg(note, ',' ORDER BY n)) FROM t";
    let rows = cluster.psql(digest).await;
    assert!(rows.starts_with(&format!("{}|", written.get())), "{rows}");
    assert_eq!(cluster.olap(digest).await, rows);
    cluster.tidemark(&["verify"]).await;
}

/// Logins are dealt to the workers in turn. So some of these sessions are at a busy one, whose backends change to Unix sockets.
async fn converse_by_shortcuts(cluster: &Cluster, workers_max: usize) {
    let _with_own_backends = connect_many(cluster, 32).await;
    let pooled = connect_many(cluster, workers_max).await;
    wait_until("a shortcut", async || {
        try_join_all(pooled.iter().map(|it| it.batch_execute("SELECT"))).await.unwrap();
        gauge(cluster, "shortcuts_total").await > 0
    })
    .await;

    let long = &"more than a socket holds ".repeat(20_000);
    join_all(pooled.iter().map(async |client| {
        let echo = client.query_one("SELECT $1::text", &[long]).await.unwrap();
        assert!(echo.get::<_, &str>(0) == long);
        let end = "SELECT pg_terminate_backend(pg_backend_pid()), pg_sleep(1000)";
        assert_eq!(sqlstate(&client.batch_execute(end).await.unwrap_err()), "57P01");
    }))
    .await;
}

#[tokio::test]
async fn a_load_divides_the_cores_and_its_end_frees_them() {
    let all = BTreeSet::from_iter(cores::allowed());
    if all.len() < 16 || std::thread::available_parallelism().unwrap().get() != all.len() {
        return eprintln!("The cores of this machine are never divided.");
    }
    let cluster = Cluster::start_with(&["--primaries", "1", "--replicas", "1"]).await;
    let shares = || {
        [
            ("pageserver-1", ""),
            ("query-1", ""),
            ("safekeeper-1", "engine"),
            ("primary-1", "postgres"),
            ("primary-1", "write-behind"),
            ("primary-1", "huge-pages"),
        ]
        .map(|(node, name)| cores_of(&cluster, node, name))
    };
    wait_until("every thread to start", async || shares().iter().all(|it| !it.is_empty())).await;
    let clients = connect_many(&cluster, 8).await;
    let load = join_all(clients.iter().map(async |client| {
        while try_join_all((0..1000).map(|_| client.batch_execute(""))).await.is_ok() {}
    }));
    let are_divided = async || {
        let [pages, queries, commits, backends, others @ ..] = shares();
        others.iter().chain([&queries]).all(|it| *it == pages)
            && commits.is_disjoint(&pages)
            && commits.is_disjoint(&backends)
    };
    tokio::select! {
        _ = load => panic!("the load has failed"),
        () = async {
            wait_until("the cores to be divided", are_divided).await;
            strike_while_divided(&cluster).await;
            converse_by_shortcuts(&cluster, all.len()).await;
        } => {}
    }

    drop(clients);
    wait_until("the claim to end", async || gauge(&cluster, "cores_divided").await == 0).await;
    wait_until("the cores to be freed", async || shares().iter().all(|it| *it == all)).await;
}
