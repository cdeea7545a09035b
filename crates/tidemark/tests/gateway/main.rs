//! The gateway, and the security of every port.

mod admission;
mod batches;
mod cheap_moves;
mod conversations;
mod cores;
mod draining;
mod early;
mod epochs;
mod far;
mod following;
mod generated;
mod holding;
mod misplaced;
mod moving;
mod pooling;
mod raw;
mod readings;
mod savepoints;
mod security;
mod several;
mod signals;
mod silence;
mod stage;
mod starving;
mod together;
mod vanishing;
mod waiting;

use futures::future::join_all;
use node::{Member, NodeConfig};
use testkit::Cluster;
use tokio::process::{Child, Command};
use tokio_postgres::Client;

use crate::raw::Raw;

/// Every session is pooled, and one transaction runs at a time, so that they all meet in few backends.
const TIGHT: [&str; 4] = ["--own-backends", "0", "--pool-size", "1"];

fn sqlstate(error: &tokio_postgres::Error) -> &str {
    error.code().unwrap_or_else(|| panic!("{error:?} is not from the server")).code()
}

async fn gauge(cluster: &Cluster, name: &str) -> usize {
    cluster.metric("gateway-1", &format!("tidemark_gateway_{name}")).await as usize
}

async fn connect_many(cluster: &Cluster, count: usize) -> Vec<Client> {
    let url = cluster.url();
    join_all((0..count).map(|_| testkit::connect(&url))).await
}

async fn log_in(cluster: &Cluster, node: &str) -> Raw {
    let config = cluster.config();
    let (address, password) = (&config.member(node).unwrap().address, &config.postgres.password);
    Raw::log_in_with(&config.tls, address, password.reveal(), &["user", "postgres"]).await.0
}

/// The process id of the backend that `run` has its statement run in. Only the log tells a pooled session's.
async fn backend_id<T>(cluster: &Cluster, run: impl AsyncFnOnce(&str) -> T) -> i32 {
    let (primary, mark) =
        (cluster.leader().await.name, format!("mark {:x}", rand::random::<u64>()));
    run(&format!("DO $$BEGIN RAISE LOG '{mark}'; END$$")).await;
    let find = async || {
        let log = cluster.log(&primary);
        log.split_once(&format!("] LOG:  {mark}"))?.0.rsplit_once('[')?.1.parse().ok()
    };
    testkit::wait_for("the line in the log", find).await
}

/// With an idea of `primary-1` that only the gateway has, such as a proxy's address.
async fn restart_gateway_with(cluster: &Cluster, change: impl FnOnce(&mut Member)) -> Child {
    let file = cluster.config_file("gateway-1");
    let mut config = NodeConfig::load(&file).unwrap();
    change(config.cluster.members.iter_mut().find(|it| it.name == "primary-1").unwrap());
    cluster.stop_node("gateway-1").await;
    std::fs::write(&file, toml::to_string(&config).unwrap()).unwrap();
    let mut gateway = Command::new(Cluster::binary());
    gateway.args(["gateway", "--config"]).arg(file).kill_on_drop(true).spawn().unwrap()
}
