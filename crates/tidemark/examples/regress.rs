//! `make test-regress`: the queries of PostgreSQL's regression suite on both endpoints of a cluster.

use std::path::PathBuf;

use testkit::Cluster;
use testkit::differential::suite;

#[tokio::main]
async fn main() {
    let source_tree =
        PathBuf::from(std::env::args_os().nth(1).expect("usage: regress SOURCE_TREE"));
    let source_tree = source_tree.canonicalize().expect("the source tree exists");
    let cluster = Cluster::start_engine_alone(&[]).await;
    suite::run(&cluster, &source_tree).await.conclude();
}
