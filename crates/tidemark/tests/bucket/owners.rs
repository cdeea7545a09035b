//! A cluster uses no bucket but its own, and leaves every other as it is.

use std::fs;

use node::{NodeConfig, Role};
use testkit::{Cluster, patiently, try_run, wait_until};
use tokio::process::Command;

use crate::support::*;

const COUNT: &str = "SELECT count(*) FROM t";

async fn start() -> Cluster {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.checkpoint().await;
    cluster
}

/// Starts the store on whatever is in its directory's place, and gives the uploader work for it.
async fn assert_untouched(cluster: &Cluster, complaint: &str) {
    let before = files(&bucket(cluster));
    assert_fails(cluster.try_up(&[]).await, complaint);
    cluster.start_node("store-1").await;
    cluster.psql("INSERT INTO t VALUES (1)").await;
    let _checkpoint = cluster.command(&["checkpoint"]).spawn().unwrap();
    for name in names(cluster, Role::Pageserver).iter().chain([&"store-1".to_owned()]) {
        let complains =
            async || cluster.status_of(name).await.problem.is_some_and(|it| it.contains(complaint));
        wait_until(&format!("{name} to say: {complaint}"), complains).await;
    }
    cluster.stop_node("store-1").await;
    assert_eq!(files(&bucket(cluster)), before);
}

#[tokio::test]
async fn a_store_on_an_empty_directory_takes_nothing() {
    let cluster = start().await;
    let volume = cluster.dir().join("volume");
    cluster.stop_node("store-1").await;
    fs::rename(bucket(&cluster), &volume).unwrap();
    assert_untouched(&cluster, "holds no database").await;

    fs::rename(&volume, bucket(&cluster)).unwrap();
    cluster.start_node("store-1").await;
    cluster.checkpoint().await;
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(COUNT).await, "2");
}

#[tokio::test]
async fn the_bucket_of_a_copy_or_of_a_stranger_is_left_alone() {
    let cluster = start().await;
    let (copy, stranger) = (cluster.prepare_another(), cluster.prepare_another());
    let (at, port) = (cluster.tidemark(&["checkpoint"]).await, copy.port().to_string());
    let into = copy.dir().to_str().unwrap();
    cluster.tidemark(&["restore", "--to", &at, "--into", into, "--port", &port]).await;
    stranger.up(&[]).await;
    stranger.down().await;
    // A bucket without a deed is known by its genesis.
    let _ = fs::remove_file(bucket(&stranger).join("owner"));

    cluster.stop_node("store-1").await;
    for (other, complaint) in [(&copy, "belongs to a copy"), (&stranger, "belongs to cluster")] {
        copy_dir(&bucket(other), &bucket(&cluster)).await;
        assert_untouched(&cluster, complaint).await;
    }
}

#[tokio::test]
async fn a_lost_deed_is_written_again_and_outlasts_a_change_of_the_secret() {
    let cluster = start().await;
    let (deed, file) = (bucket(&cluster).join("owner"), cluster.dir().join("cluster.toml"));
    cluster.down().await;
    fs::remove_file(&deed).unwrap();
    let secret = cluster.config().secret.reveal().to_owned();
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(&secret, "another")).unwrap();
    cluster.up(&[]).await;
    wait_until("the deed", async || deed.exists()).await;
    assert_eq!(cluster.olap(COUNT).await, "1");
}

/// So that the command takes `host`'s local store for a cloud's.
fn in_cloud(host: &Cluster, mut command: Command) -> Command {
    let store = host.config().store;
    command.env("AWS_ENDPOINT", store.url().unwrap()).env("AWS_ALLOW_HTTP", "true");
    command.env("AWS_REGION", "us-east-1").env("AWS_ACCESS_KEY_ID", store.access_key.unwrap());
    command.env("AWS_SECRET_ACCESS_KEY", store.secret_key.unwrap().reveal());
    command
}

#[tokio::test]
async fn a_prefix_among_another_clusters_objects_is_refused() {
    let host = Cluster::start().await;
    fs::create_dir_all(bucket(&host).join("above/lake")).unwrap();
    fs::write(bucket(&host).join("above/lake/genesis"), "a neighbour's").unwrap();
    let second = host.prepare_another();
    for prefix in ["", "lake", "log/deeper", "pages/0", "above"] {
        let (port, store) = (second.port().to_string(), format!("s3://tidemark/{prefix}"));
        let up = second.command(&["up", "--detach", "--port", &port, "--store", &store]);
        let outcome = patiently("up", try_run(&mut in_cloud(&host, up))).await;
        assert_fails(outcome, "already holds a cluster");
    }
}

#[tokio::test]
async fn a_sweep_spares_a_neighbour_that_is_below_its_prefix() {
    let options = ["--retention", "2s", "--cut-interval", "1s", "--lake-grace", "1s"];
    let cluster = Cluster::start_with(&options).await;
    let (zero, root) = ("0".repeat(16), bucket(&cluster));
    let (cut, run) =
        (format!("lake/cuts/{zero}-{zero}-1.cut"), format!("log/{zero}-{zero}-0.v1.zst"));
    let plant = |key: String| {
        let path = root.join(key);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, "old").unwrap();
        path
    };
    let neighbours =
        [format!("lake/{cut}"), format!("log/{run}"), "pages/0/lists/0/genesis".to_owned()];
    let (neighbours, own) = (neighbours.map(plant), [cut, run].map(plant));
    let is_swept = async || {
        cluster.compact().await;
        own.iter().all(|path| !path.exists())
    };
    wait_until("a sweep", is_swept).await;
    cluster.compact().await;
    assert_eq!(neighbours.each_ref().map(|path| path.exists()), [true; 3], "{neighbours:?}");
}

#[tokio::test]
async fn a_second_deployment_on_the_same_bucket_only_waits() {
    let host = Cluster::start().await;
    let second = host.prepare_another();
    let (layout, data) = (second.dir().join("layout.toml"), second.dir().join("nodes"));
    let options = ["--store", "s3://tidemark", "--port", &second.port().to_string()];
    let machines = "'127.0.0.2' = ['gateway-1', 'primary-1', 'safekeeper-1', 'query-1']
                    '127.0.0.3' = ['safekeeper-2', 'pageserver-1']
                    '127.0.0.4' = ['safekeeper-3', 'pageserver-2']";
    let text = format!("options = {options:?}\ndata = {data:?}\n[machines]\n{machines}");
    fs::write(&layout, text).unwrap();
    second.tidemark(&["deploy", "prepare", layout.to_str().unwrap()]).await;

    for (role, name) in [("safekeeper", "safekeeper-2"), ("pageserver", "pageserver-1")] {
        let config = second.dir().join(format!("machines/127.0.0.3/{name}.toml"));
        fs::create_dir_all(NodeConfig::load(&config).unwrap().dir).unwrap();
        let log = second.dir().join(format!("{name}.log"));
        let mut node = in_cloud(&host, Command::new(Cluster::binary()));
        node.args([role, "--config"]).arg(config).stderr(fs::File::create(&log).unwrap());
        let _node = node.kill_on_drop(true).spawn().unwrap();
        let waits = async || {
            assert!(!bucket(&host).join("epochs").exists(), "{name} has taken a founder's ticket");
            fs::read_to_string(&log).unwrap().contains("belongs to cluster")
        };
        wait_until(&format!("{name} to refuse the bucket"), waits).await;
    }
    let mut found = in_cloud(&host, second.command(&["deploy", "found"]));
    assert_fails(patiently("found", try_run(&mut found)).await, "already holds a cluster");
}

#[tokio::test]
async fn a_copy_that_was_interrupted_can_be_made_again_and_is_then_nobody_elses() {
    let host = start().await;
    let at = host.tidemark(&["checkpoint"]).await;
    let restore = |into: &Cluster| {
        let (dir, port) = (into.dir().to_str().unwrap(), into.port().to_string());
        let store = "s3://tidemark/copy";
        in_cloud(
            &host,
            host.command(&[
                "restore", "--to", &at, "--into", dir, "--port", &port, "--store", store,
            ]),
        )
    };
    let (copy, rival) = (host.prepare_another(), host.prepare_another());
    // The last step in the bucket fails, since a file is where a directory must be.
    let blocker = bucket(&host).join("copy/epochs");
    fs::create_dir_all(blocker.parent().unwrap()).unwrap();
    fs::write(&blocker, "").unwrap();
    assert_fails(patiently("restore", try_run(&mut restore(&copy))).await, "epochs/restores");
    fs::remove_file(blocker).unwrap();

    assert_fails(
        patiently("restore", try_run(&mut restore(&rival))).await,
        "already holds a cluster",
    );
    patiently("restore", try_run(&mut restore(&copy))).await.unwrap();
    patiently("up", try_run(&mut in_cloud(&host, copy.command(&["up", "--detach"]))))
        .await
        .unwrap();
    copy.checkpoint().await;
    assert_eq!(copy.olap(COUNT).await, "1");
}
