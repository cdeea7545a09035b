//! `docs/deploying.md`, with loopback addresses for machines and this test for systemd.

use std::fs::{self, File};

use testkit::{Cluster, psql, wait_until};
use tokio::process::{Child, Command};

const SAFEKEEPERS: [(&str, &str); 3] =
    [("127.0.0.2", "safekeeper-1"), ("127.0.0.3", "safekeeper-2"), ("127.0.0.4", "safekeeper-3")];

/// Runs the command of a node's unit, on the configuration beside it.
fn start(cluster: &Cluster, host: &str, name: &str) -> Child {
    let bundle = cluster.dir().join("machines").join(host);
    let unit = fs::read_to_string(bundle.join(format!("tidemark-{name}.service"))).unwrap();
    let command = unit.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
    let command = command.replace("/etc/tidemark", bundle.to_str().unwrap());
    fs::create_dir_all(cluster.node_dir(name)).unwrap();
    let log = cluster.dir().join(format!("logs/{name}.log"));
    let log = File::options().create(true).append(true).open(log).unwrap();
    let mut node = Command::new(Cluster::binary());
    node.args(command.split(' ').skip(1)).stderr(log).kill_on_drop(true).spawn().unwrap()
}

#[tokio::test]
async fn a_deployment_is_founded_once() {
    let cluster = Cluster::prepare().await;
    let (file, port) = (cluster.dir().join("layout.toml"), cluster.port());
    let machines = [
        ("127.0.0.2", ["gateway-1", "primary-1", "safekeeper-1"]),
        ("127.0.0.3", ["pageserver-1", "query-1", "safekeeper-2"]),
        ("127.0.0.4", ["pageserver-3", "safekeeper-3", "store-1"]),
    ];
    let lines = machines.map(|(host, names)| format!("'{host}' = {names:?}")).join("\n");
    let (options, data) = (["--port", &port.to_string()], cluster.dir().join("nodes"));
    fs::create_dir_all(cluster.dir().join("logs")).unwrap();
    fs::write(&file, format!("options = {options:?}\ndata = {data:?}\n[machines]\n{lines}"))
        .unwrap();
    let prepare = ["deploy", "prepare", file.to_str().unwrap()];
    assert_eq!(cluster.tidemark(&prepare).await.lines().count(), machines.len());
    let layout = fs::read_to_string(&file).unwrap();
    fs::write(&file, layout.replace("safekeeper-3", "safekeeper-4")).unwrap();
    assert!(cluster.try_tidemark(&prepare).await.unwrap_err().contains("is not founded yet"));
    fs::write(&file, layout).unwrap();
    // Where the test kit looks for the cluster's addresses.
    fs::create_dir(cluster.dir().join("config")).unwrap();
    let gateways = cluster.dir().join("machines/127.0.0.2/gateway-1.toml");
    fs::copy(gateways, cluster.config_file("gateway-1")).unwrap();

    let nodes = machines.iter().flat_map(|(host, names)| names.map(|name| (*host, name)));
    let others = nodes.filter(|node| !SAFEKEEPERS.contains(node));
    let mut others: Vec<_> = others.map(|(host, name)| start(&cluster, host, name)).collect();
    let safekeepers = SAFEKEEPERS.map(|(host, name)| start(&cluster, host, name));
    cluster.wait_for_state("store-1", node::State::Up).await;
    let url = cluster.tidemark(&["deploy", "found"]).await;
    psql(&url, "CREATE TABLE t AS SELECT generate_series(1, 100) n").await;
    assert_eq!(cluster.olap("SELECT sum(n) FROM t").await, "5050");
    cluster.verify().await;
    assert!(cluster.try_up(&[]).await.unwrap_err().contains("on other machines"));

    // A new pageserver waits for the genesis only until the cluster has run.
    cluster.checkpoint().await;
    let genesis = cluster.config().store.local.unwrap().dir.join("genesis");
    let aside = cluster.dir().join("aside");
    fs::rename(&genesis, &aside).unwrap();
    others[4].kill().await.unwrap();
    // Its children may still be writing.
    fs::rename(cluster.node_dir("pageserver-3"), cluster.dir().join("lost")).unwrap();
    others[4] = start(&cluster, "127.0.0.4", "pageserver-3");
    cluster.wait_for_state("pageserver-3", node::State::Up).await;
    fs::rename(&aside, &genesis).unwrap();

    // The nodes that run keep their files, and hear of the new pageservers from the old.
    assert!(cluster.try_tidemark(&["reshard", "4"]).await.unwrap_err().contains("deploy prepare"));
    let (host, added) = ("127.0.0.5", ["pageserver-5", "pageserver-7"]);
    fs::write(&file, format!("{}\n'{host}' = {added:?}", fs::read_to_string(&file).unwrap()))
        .unwrap();
    cluster.tidemark(&prepare).await;
    others.extend(added.map(|name| start(&cluster, host, name)));
    assert_eq!(cluster.tidemark(&["reshard", "4"]).await, "4");
    assert_eq!(cluster.olap("SELECT sum(n) FROM t").await, "5050");
    cluster.verify().await;

    // Installed afresh, they must not take themselves for founders of an empty database.
    cluster.tidemark(&prepare).await;
    for (mut process, (_, name)) in safekeepers.into_iter().zip(SAFEKEEPERS) {
        cluster.wait_for_state(name, node::State::Up).await;
        process.start_kill().unwrap();
        process.wait().await.unwrap();
        fs::remove_dir_all(cluster.node_dir(name)).unwrap();
    }
    let _safekeepers = SAFEKEEPERS.map(|(host, name)| start(&cluster, host, name));
    for (_, name) in SAFEKEEPERS {
        let is_wiped = |problem: String| problem.contains("its disk was empty");
        wait_until(name, async || cluster.status_of(name).await.problem.is_some_and(is_wiped))
            .await;
    }
}

#[tokio::test]
async fn a_new_layout_that_the_loss_of_a_zone_would_stop_is_refused() {
    let cluster = Cluster::prepare().await;
    let file = cluster.dir().join("layout.toml");
    let machines = "[machines]
        '127.0.0.2' = ['gateway-1', 'primary-1', 'safekeeper-1', 'pageserver-1']
        '127.0.0.3' = ['gateway-2', 'primary-2', 'safekeeper-2', 'store-1']
        '127.0.0.4' = ['safekeeper-3']
        '127.0.0.5' = ['pageserver-2']";
    let prepare = async |rest: &str| {
        fs::write(&file, format!("{machines}\n{}", rest.replace('@', "127.0.0."))).unwrap();
        cluster.try_tidemark(&["deploy", "prepare", file.to_str().unwrap()]).await
    };
    for (rest, refusal) in [
        (
            "[zones]\na = ['@2', '@4']\nb = ['@3', '@5']",
            "zone a would stop the cluster, since it has 2 of the 3",
        ),
        ("[zones]\na = ['@2', '@5']\nb = ['@3']\nc = ['@4']", "it has every pageserver of shard 0"),
        ("[zones]\na = ['@2']\nb = ['@3']\nc = ['@4']", "127.0.0.5 is in no zone"),
        ("[zones]\na = ['@2', '@9']", "which is not in [machines]"),
        ("[spares]\n'@6' = ['primary-3']", "primary-3 cannot be a spare"),
        ("[spares]\n'@6' = ['safekeeper-3']", "safekeeper-3 is there twice"),
    ] {
        let said = prepare(rest).await.unwrap_err();
        assert!(said.contains(refusal), "{said}");
    }
    prepare("[zones]\na = ['@2']\nb = ['@3']\nc = ['@4', '@5']").await.unwrap();
}

#[tokio::test]
async fn an_option_that_is_deleted_from_the_layout_takes_its_default() {
    let cluster = Cluster::prepare().await;
    let file = cluster.dir().join("layout.toml");
    let prepare = async |options: &str| {
        let nodes = ["gateway-1", "primary-1", "safekeeper-1", "pageserver-1", "store-1"];
        fs::write(&file, format!("options = [{options}]\n[machines]\n'127.0.0.2' = {nodes:?}"))
            .unwrap();
        cluster.tidemark(&["deploy", "prepare", file.to_str().unwrap()]).await;
        fs::read_to_string(cluster.dir().join("machines/127.0.0.2/primary-1.toml")).unwrap()
    };
    let plain = prepare("").await;
    assert!(
        prepare("'--retention=1m', '--set=work_mem=1GB', '--pool-size=3', '--tls-on-loopback'")
            .await
            != plain
    );
    assert!(prepare("").await == plain);
}
