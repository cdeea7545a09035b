//! `tidemark reshard`, and all that must stay right before, during and after a split.

use std::collections::BTreeSet;
use std::fs;

use base::Lsn;
use feed::{FeedClient, Request};
use node::{Role, Shards, State};
use pageclient::{Holder, PageClient, ReadAt};
use testkit::{Cluster, patiently, run, wait_until};
use tokio::process::Command;

use crate::support::*;

const SUM: &str = "SELECT count(*), sum(abalance) FROM pgbench_accounts";

async fn reshard(cluster: &Cluster, count: u32) {
    assert_eq!(cluster.tidemark(&["reshard", &count.to_string()]).await, count.to_string());
}

/// Gives the position, and what [`SUM`] is there.
async fn change_accounts(cluster: &Cluster) -> (Lsn, String) {
    cluster.psql("UPDATE pgbench_accounts SET abalance = abalance + 1 WHERE aid % 40 = 0").await;
    (cluster.position().await, cluster.psql(SUM).await)
}

async fn assert_sum(cluster: &Cluster, sum: &str) {
    assert_eq!([cluster.psql(SUM).await, cluster.olap(SUM).await], [sum; 2]);
    cluster.verify().await;
}

async fn status(cluster: &Cluster) -> serde_json::Value {
    serde_json::from_str(&cluster.tidemark(&["status", "--json"]).await).unwrap()
}

/// Leaves a split into two shards waiting for `pageserver-4`, with the second shard's manifest made.
async fn begin_split(cluster: &Cluster) {
    let file = cluster.dir().join("cluster.toml");
    let mut config: node::ClusterConfig =
        toml::from_str(&fs::read_to_string(&file).unwrap()).unwrap();
    config.members.retain(|member| member.shard == 0);
    for number in [3, 4] {
        let [address, admin_address] =
            [0, 1].map(|it| format!("127.0.0.1:{}", cluster.port() + 80 + 2 * number + it));
        let (name, role) = (format!("pageserver-{number}"), Role::Pageserver);
        config.members.push(node::Member { name, role, address, admin_address, shard: 1 });
    }
    fs::write(file, toml::to_string(&config).unwrap()).unwrap();
    cluster.start_node("pageserver-3").await;
    let pageservers = config.with_role(Role::Pageserver).cloned().collect();
    PageClient::new(&config).split(Shards { count: 2, pageservers }).await.unwrap();
    wait_for_third(cluster, State::Up).await;
}

/// The test kit goes by a file that does not have it.
async fn wait_for_third(cluster: &Cluster, state: State) {
    let is_there = async || cluster.status().await.node("pageserver-3").state == state;
    wait_until("pageserver-3", is_there).await;
}

async fn new_cluster(old: &Cluster, source: &[&str]) -> Cluster {
    let new = old.prepare_another();
    let (into, port) = (new.dir().to_str().unwrap(), new.port().to_string());
    old.tidemark(&[&["restore", "--into", into, "--port", &port], source].concat()).await;
    new.up(&[]).await;
    new
}

#[tokio::test]
async fn a_split_under_load_keeps_every_page_at_every_held_position() {
    let cluster = start(&["--retention=2s", "--cut-interval=1s", "--lake-grace=1s"]).await;
    let (old_client, holder) =
        (PageClient::new(&cluster.config()), Holder::start(&cluster.config()));
    let mut load = Load::start(&cluster).await;
    cluster.compact().await;
    let hold = holder.lasting(holder.confirm().await.max(cluster.position().await));
    let before = hold.position();
    assert!(holder.confirm().await <= before);
    let pages = Fingerprint::take(&old_client, before).await.unwrap();
    let sum = cluster.olap_at(before, SUM).await;
    let (disk, old_disk) = (cluster.node_dir("pageserver-2"), cluster.dir().join("old-disk"));
    cluster.stop_node("pageserver-2").await;
    run(Command::new("cp").arg("--archive").args([&disk, &old_disk])).await;
    cluster.start_node("pageserver-2").await;

    reshard(&cluster, 3).await;
    load.wait_for_progress(&cluster).await;
    // All that nobody holds expires, and each shard is left with just what its own manifest names.
    cluster.compact().await;
    for number in 1..=6 {
        cluster.wipe(&format!("pageserver-{number}")).await;
    }
    fs::rename(old_disk, disk).unwrap();
    cluster.up(&[]).await;
    assert_eq!(Fingerprint::take(&old_client, before).await.unwrap(), pages);
    assert_eq!(cluster.olap_at(before, SUM).await, sum);
    load.wait_for_progress(&cluster).await;
    drop(load);
    audit(&cluster).await;
    cluster.verify().await;
    cluster.assert_no_image_was_refused();
    cluster.tidemark(&["usage"]).await;
    assert_eq!(status(&cluster).await["shards"], 3);

    reshard(&cluster, 3).await;
    for count in ["1", "4"] {
        let refusal = cluster.try_tidemark(&["reshard", count]).await.unwrap_err();
        assert!(refusal.contains("ask for 6, 9"), "{refusal}");
    }
}

#[tokio::test]
async fn a_difference_that_is_read_across_two_splits_has_each_row_once() {
    let cluster = Cluster::start_with(&["--replicas=1"]).await;
    let _library = cluster.prepare_sparse_table().await;
    let fill =
        "INSERT INTO t SELECT n, skip_to('t', n * 100 + 9) FROM generate_series(0::bigint, 1999) n";
    cluster.psql(fill).await;
    let request = Request::new(Default::default(), ReadAt::exactly(cluster.position().await));
    let config = cluster.config();
    let mut diff = FeedClient::new(&config).diff(request.clone()).await.unwrap();
    let mut read = Vec::new();
    for count in [2, 4] {
        read.extend(diff.next().await.unwrap().unwrap().born.addresses.values().to_vec());
        reshard(&cluster, count).await;
        assert_eq!(PageClient::new(&config).shard_count().await, Ok(count));
    }
    assert!(read.len() < 1000);
    while let Some(changes) = patiently("a piece", diff.next()).await.unwrap() {
        read.extend(changes.born.addresses.values().to_vec());
    }
    let mut missing = BTreeSet::from_iter(read.iter().copied());
    assert_eq!((read.len(), missing.len()), (2000, 2000));

    // A reader whose file is from before both.
    let mut diff = FeedClient::new(&cluster.config()).diff(request).await.unwrap();
    while let Some(changes) = patiently("a piece", diff.next()).await.unwrap() {
        assert!(changes.born.addresses.values().iter().all(|address| missing.remove(address)));
    }
    assert_eq!(missing, BTreeSet::new());
}

#[tokio::test]
async fn a_split_that_waits_keeps_its_log_and_can_be_given_up_and_begun_again() {
    let cluster = start(&["--retention=1s", "--cut-interval=1s", "--lake-grace=1s"]).await;
    cluster.compact().await;
    begin_split(&cluster).await;
    let problems = status(&cluster).await["problems"].to_string();
    assert!(
        problems.contains("waits for pageserver-4") && !problems.contains("outage"),
        "{problems}"
    );
    assert!(cluster.try_tidemark(&["reshard", "4"]).await.unwrap_err().contains("is under way"));
    reshard(&cluster, 1).await;
    assert!(!cluster.node_dir("pageserver-3").exists());
    // What the abandoned manifest names is deleted.
    change_accounts(&cluster).await;
    cluster.compact_until_expired().await;

    begin_split(&cluster).await;
    cluster.wipe("pageserver-3").await;
    write_megabytes(&cluster, 50).await;
    let (_, sum) = change_accounts(&cluster).await;
    cluster.compact().await;
    cluster.compact().await;
    reshard(&cluster, 2).await;
    cluster.cold_failover().await;
    assert_sum(&cluster, &sum).await;
}

#[tokio::test]
async fn restores_and_backups_reach_to_before_during_and_after_a_split() {
    let cluster = start(&[]).await;
    let backup = cluster.dir().join("backup").to_str().unwrap().to_owned();
    let before = change_accounts(&cluster).await;
    begin_split(&cluster).await;
    let during = change_accounts(&cluster).await;
    cluster.tidemark(&["backup", &backup]).await;
    assert_sum(&new_cluster(&cluster, &["--from", &backup]).await, &during.1).await;

    let lose_the_log = async || {
        cluster.checkpoint().await;
        cluster.tidemark(&["down", "--now"]).await;
        for number in 1..=3 {
            cluster.wipe(&format!("safekeeper-{number}")).await;
        }
        cluster.tidemark(&["restore"]).await;
        cluster.up(&[]).await;
    };
    lose_the_log().await;
    wait_for_third(&cluster, State::Waiting).await;
    assert_sum(&cluster, &during.1).await;

    reshard(&cluster, 2).await;
    let after = change_accounts(&cluster).await;
    cluster.tidemark(&["backup", &backup]).await;
    let old_file = cluster.config_file("gateway-1");
    for ((position, sum), source) in
        [(&before, ["--from", &backup]), (&after, ["--config", old_file.to_str().unwrap()])]
    {
        let copy = new_cluster(&cluster, &[source, ["--to", &position.to_string()]].concat()).await;
        assert_eq!(copy.config().shards, 2);
        assert_sum(&copy, sum).await;
    }
    lose_the_log().await;
    assert_sum(&cluster, &after.1).await;
}

/// The rows of every table, and every page, as a node with this file reads them.
async fn read_by(config: &node::ClusterConfig, at: Lsn) -> (Vec<(u32, u64)>, Fingerprint) {
    let request = Request::new(Default::default(), ReadAt::exactly(at));
    let mut diff = patiently("an opening", FeedClient::new(config).diff(request)).await.unwrap();
    let mut rows = Vec::new();
    while let Some(changes) = patiently("a piece", diff.next()).await.unwrap() {
        let addresses = changes.born.addresses.values().iter();
        rows.extend(addresses.map(|address| (changes.table.oid, *address)));
    }
    rows.sort();
    (rows, Fingerprint::take(&PageClient::new(config), at).await.unwrap())
}

#[tokio::test]
async fn a_file_with_other_pageservers_at_its_addresses_gives_the_same_rows_and_pages() {
    let cluster = Cluster::start_with(&["--primaries=1", "--query-nodes=0"]).await;
    for table in 1..=12 {
        cluster.psql(&format!("CREATE TABLE t{table} AS SELECT generate_series(1, 10)")).await;
    }
    reshard(&cluster, 3).await;
    let text = fs::read_to_string(cluster.dir().join("cluster.toml")).unwrap();
    let with_exchanged = |pairs: &[[u32; 2]]| {
        let mut config: node::ClusterConfig = toml::from_str(&text).unwrap();
        for pair in pairs {
            let place =
                |it| config.members.iter().position(|m| m.name == format!("pageserver-{it}"));
            let places = pair.map(|it| place(it).unwrap());
            let [one, other] = config.members.get_disjoint_mut(places).unwrap();
            std::mem::swap(&mut one.address, &mut other.address);
            std::mem::swap(&mut one.admin_address, &mut other.admin_address);
        }
        config
    };
    let at = cluster.position().await;
    let expected = read_by(&with_exchanged(&[]), at).await;
    assert_eq!(expected.0.len(), 120);

    let moved = with_exchanged(&[[1, 3]]);
    assert_eq!(read_by(&moved, at).await, expected);
    let request = node::admin::request(
        &moved,
        moved.member("pageserver-1").unwrap(),
        Default::default(),
        "/metrics",
    );
    assert_eq!(request.send().await.unwrap().status(), 421);

    let of_a_split_given_up =
        node::ClusterConfig { shards: 1, ..with_exchanged(&[[3, 5], [4, 6]]) };
    assert_eq!(read_by(&of_a_split_given_up, at).await, expected);
}

#[tokio::test]
async fn a_split_keeps_the_last_copy_of_a_table_and_compaction_fails_once_there_is_none() {
    let cluster = Cluster::start_with(&[
        "--replicas=1",
        "--retention=1s",
        "--cut-interval=1s",
        "--lake-grace=1s",
    ])
    .await;
    let mut sum = "SELECT 0".to_owned();
    for table in 1..=12 {
        cluster.psql(&format!("CREATE TABLE t{table} AS SELECT generate_series(1, 10)")).await;
        sum += &format!(" + (SELECT count(*) FROM t{table})");
    }
    cluster.compact_until_expired().await;
    let lake = bucket_dir(&cluster).await.join("lake");
    let damage_skeletons = || {
        for (path, bytes) in files(&lake, "") {
            if path.extension().is_some_and(|it| it == "skeleton") {
                fs::write(path, vec![0; bytes as usize]).unwrap();
            }
        }
    };
    // The new shard is left with none of what it has warmed up with, as if it had had no room.
    begin_split(&cluster).await;
    cluster.wipe("pageserver-3").await;
    cluster.stop_node("pageserver-1").await;
    let (disk, old_disk) = (cluster.node_dir("pageserver-1"), cluster.dir().join("old-disk"));
    run(Command::new("cp").arg("--archive").args([&disk, &old_disk])).await;
    cluster.start_node("pageserver-1").await;
    cluster.wait_for_state("pageserver-1", State::Up).await;
    reshard(&cluster, 2).await;
    let pageservers = ["pageserver-1", "pageserver-3", "pageserver-4"];
    for name in pageservers {
        cluster.wipe(name).await;
    }
    damage_skeletons();
    fs::rename(old_disk, disk).unwrap();
    cluster.start_node("pageserver-1").await;
    let has_let_go = async || cluster.status_of("pageserver-1").await.shards == Some(2);
    wait_until("the old disk to learn of the split", has_let_go).await;
    cluster.up(&[]).await;
    cluster.compact().await;
    for name in pageservers {
        cluster.wipe(name).await;
    }
    cluster.up(&[]).await;
    cluster.cold_failover().await;
    assert_eq!(cluster.psql(&sum).await, "120");

    for name in pageservers {
        cluster.wipe(name).await;
    }
    damage_skeletons();
    cluster.up(&[]).await;
    let complaint = cluster.try_tidemark(&["checkpoint", "--compact"]).await.unwrap_err();
    assert!(complaint.contains(".skeleton"), "{complaint}");
}

#[tokio::test]
async fn a_shard_gets_the_layers_that_it_has_lost_from_the_one_that_it_was_split_from_or_into() {
    let cluster = start(&["--replicas=1"]).await;
    cluster.compact().await;
    let (_, sum) = change_accounts(&cluster).await;
    cluster.checkpoint().await;
    reshard(&cluster, 2).await;
    cluster.wipe("pageserver-1").await;
    cluster.wipe("pageserver-2").await;
    let pages = bucket_dir(&cluster).await.join("pages");
    let layers =
        |shard| ["images-", "changes-"].map(|it| files(&pages.join(shard), it).into_keys());
    let [first, second] = ["0", "1"].map(|it| Vec::from_iter(layers(it).into_iter().flatten()));
    let pairs = first.iter().filter_map(|one| {
        Some([one, second.iter().find(|other| other.file_name() == one.file_name())?])
    });
    let lost = Vec::from_iter(pairs.enumerate().map(|(index, pair)| pair[index % 2]));
    assert!(lost.len() > 2);
    lost.into_iter().for_each(|path| fs::remove_file(path).unwrap());
    cluster.up(&[]).await;
    cluster.cold_failover().await;
    cluster.compact().await;
    assert_sum(&cluster, &sum).await;
}
