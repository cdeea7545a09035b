//! What a later version has written is refused by name, and left as it is.

use std::fs;
use std::path::{Path, PathBuf};

use testkit::{Cluster, patiently, wait_until};

const LATER: u8 = 99;

/// For a record that begins with its format and ends with its checksum.
fn of_later_format(record: &[u8]) -> Vec<u8> {
    let mut body = record[..record.len() - size_of::<u32>()].to_vec();
    body[0] = LATER;
    let checksum = crc32c::crc32c(&body).to_le_bytes();
    [&body[..], &checksum].concat()
}

fn find(dir: &Path, is_wanted: &dyn Fn(&Path) -> bool) -> Option<PathBuf> {
    let mut paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.find_map(|path| {
        if path.is_dir() { find(&path, is_wanted) } else { is_wanted(&path).then_some(path) }
    })
}

fn names_it(text: &str, name: &str) -> bool {
    let says_why = |line: &str| line.contains("format") && line.contains(&LATER.to_string());
    text.lines().any(|line| line.contains(name) && says_why(line))
}

#[tokio::test]
async fn a_later_format_is_refused_by_name() {
    let cluster = Cluster::start_with(&["--replicas", "1"]).await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    cluster.compact().await;
    let bucket = cluster.status().await.store.dir.unwrap();
    let object = |key: &str| find(&bucket, &|path| path.ends_with(key)).unwrap();

    cluster.stop_node("pageserver-1").await;
    for (key, node) in [("lake/head", "query-1"), ("pages/0/manifest", "pageserver-1")] {
        let (path, original) = (object(key), fs::read(object(key)).unwrap());
        let later = of_later_format(&original);
        cluster.wipe(node).await;
        fs::write(&path, &later).unwrap();
        let _ = cluster.try_tidemark(&["node", "start", node]).await;
        wait_until(&format!("{key} to be refused"), async || names_it(&cluster.log(node), key))
            .await;
        cluster.stop_node(node).await;
        assert_eq!(fs::read(&path).unwrap(), later);
        fs::write(&path, original).unwrap();
    }

    cluster.stop_node("safekeeper-1").await;
    let control = cluster.node_dir("safekeeper-1").join("control");
    let copies = fs::read(&control).unwrap();
    fs::write(&control, of_later_format(&copies[..copies.len() / 2]).repeat(2)).unwrap();
    let refusal = cluster.try_tidemark(&["node", "start", "safekeeper-1"]).await.unwrap_err();
    assert!(names_it(&refusal, "control"), "{refusal}");

    let run = find(&bucket, &|path| path.to_string_lossy().ends_with(".v1.zst")).unwrap();
    fs::rename(&run, run.to_string_lossy().replace(".v1.", &format!(".v{LATER}."))).unwrap();
    let store = node::bucket::open(&cluster.config().store).unwrap();
    let refusal = pageserver::archive::list(&*store).await.unwrap_err().to_string();
    assert!(names_it(&refusal, "log/"), "{refusal}");
}

#[tokio::test]
async fn an_upgrade_that_could_not_read_the_lake_replaces_no_node() {
    let cluster = Cluster::start().await;
    cluster.checkpoint().await;
    cluster.stop_node("store-1").await;
    let head = cluster.dir().join("bucket/lake/head");
    fs::write(&head, of_later_format(&fs::read(&head).unwrap())).unwrap();
    cluster.start_node("store-1").await;
    let backup = tempfile::tempdir().unwrap();
    for command in
        [&["restart"][..], &["up", "--detach"], &["backup", backup.path().to_str().unwrap()]]
    {
        let refusal = cluster.try_tidemark(command).await.unwrap_err();
        assert!(names_it(&refusal, "lake/head") && !refusal.contains("Stopped"), "{refusal}");
    }
}

#[tokio::test]
async fn a_node_that_its_service_starts_refuses_a_lake_that_it_cannot_read() {
    let cluster = Cluster::start().await;
    cluster.checkpoint().await;
    let nodes = ["gateway-1", "primary-1", "pageserver-1", "safekeeper-1"];
    for node in nodes.iter().chain(&["pageserver-2", "store-1"]) {
        cluster.stop_node(node).await;
    }
    let head = cluster.dir().join("bucket/lake/head");
    fs::write(&head, of_later_format(&fs::read(&head).unwrap())).unwrap();
    cluster.start_node("store-1").await;
    let control = || fs::read(cluster.node_dir("safekeeper-1").join("control")).unwrap();
    let before = control();
    for (node, is_beside_store) in nodes.iter().flat_map(|node| [(node, true), (node, false)]) {
        let mut config = node::NodeConfig::load(&cluster.config_file(node)).unwrap();
        if !is_beside_store {
            config.cluster.store.local.as_mut().unwrap().dir = cluster.dir().join("elsewhere");
        }
        let file = cluster.dir().join("service.toml");
        fs::write(&file, toml::to_string(&config).unwrap()).unwrap();
        let mut service = tokio::process::Command::new(Cluster::binary());
        service.args([node.split_once('-').unwrap().0, "--config"]).arg(file).kill_on_drop(true);
        let refusal = patiently(node, testkit::try_run(&mut service)).await.unwrap_err();
        assert!(names_it(&refusal, "lake/head"), "{refusal}");
    }
    assert_eq!(control(), before);
}
