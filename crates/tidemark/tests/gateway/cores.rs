//! The machine's cores are divided while transactions keep them busy, and freed afterwards.

use std::collections::BTreeSet;
use std::fs;

use futures::future::{join_all, try_join_all};
use node::cores;
use testkit::{Cluster, wait_until};

use crate::{connect_many, gauge};

/// Where any thread of the node may run whose name begins so.
fn cores_of(cluster: &Cluster, node: &str, name: &str) -> BTreeSet<usize> {
    let tasks = cluster.processes(node).into_iter().map(|it| format!("/proc/{}/task", it.pid));
    let threads = tasks.flat_map(fs::read_dir).flatten().flatten().filter(|thread| {
        fs::read_to_string(thread.path().join("comm")).is_ok_and(|it| it.starts_with(name))
    });
    let ids = threads.map(|thread| thread.file_name().to_string_lossy().parse().unwrap());
    ids.flat_map(cores::allowed_for).collect()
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
        ]
        .map(|(node, name)| cores_of(&cluster, node, name))
    };
    let clients = connect_many(&cluster, 8).await;
    let load = join_all(clients.iter().map(async |client| {
        while try_join_all((0..1000).map(|_| client.batch_execute(""))).await.is_ok() {}
    }));
    let are_divided = async || {
        let [pages, queries, commits, backends] = shares();
        pages == queries && commits.is_disjoint(&pages) && commits.is_disjoint(&backends)
    };
    tokio::select! {
        _ = load => panic!("the load has failed"),
        () = wait_until("the cores to be divided", are_divided) => {}
    }

    drop(clients);
    wait_until("the claim to end", async || gauge(&cluster, "cores_divided").await == 0).await;
    wait_until("the cores to be freed", async || shares().iter().all(|it| *it == all)).await;
}
