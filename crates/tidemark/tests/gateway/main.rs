//! The gateway, and the security of every port.

mod conversations;
mod following;
mod generated;
mod pooling;
mod raw;
mod security;
mod signals;
mod silence;
mod stage;

use testkit::Cluster;

/// Every session is pooled, and one transaction runs at a time, so that they all meet in few backends.
const TIGHT: [&str; 4] = ["--own-backends", "0", "--pool-size", "1"];

fn sqlstate(error: &tokio_postgres::Error) -> &str {
    error.code().unwrap_or_else(|| panic!("{error:?} is not from the server")).code()
}

async fn gauge(cluster: &Cluster, name: &str) -> usize {
    cluster.metric("gateway-1", &format!("tidemark_gateway_{name}")).await as usize
}
