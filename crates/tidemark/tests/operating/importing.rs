//! `tidemark import` from a stock PostgreSQL, and `pg_dump` out again.

use node::genesis::{self, InitOptions};
use testkit::stock::StockServer;
use testkit::{Cluster, Ports, connect, postgres_program, psql, run};

const PASSWORD: &str = "the-sources-password";

async fn stock_source(ports: &Ports) -> (StockServer, String) {
    let genesis = genesis::create("postgres", PASSWORD, &InitOptions::default()).unwrap();
    let mut server = StockServer::new("postgres").unwrap().listening_on(ports.base);
    genesis::unpack(&genesis, &server.data()).unwrap();
    server.start("", "SELECT true").await.unwrap();
    (server, format!("postgresql://postgres:{PASSWORD}@127.0.0.1:{}/postgres", ports.base))
}

fn with_database(url: &str, name: &str) -> String {
    format!("{}/{name}", url.strip_suffix("/postgres").unwrap())
}

/// In no order, since rows move.
async fn dump(url: &str) -> Vec<String> {
    let mut dump = postgres_program("pg_dump");
    let dump = run(dump.args(["--create", "--exclude-table-data=(debit|credit)", url])).await;
    let is_stable = |line: &&str| !line.contains("restrict ") && !line.starts_with("-- Dumped");
    let mut lines: Vec<_> = dump.lines().filter(is_stable).map(str::to_owned).collect();
    lines.sort();
    lines
}

#[tokio::test]
async fn a_database_comes_in_whole_while_it_is_written_and_goes_out_again() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    psql(&source, include_str!("source.sql")).await;
    let (source, copy) =
        (with_database(&source, "my%20shop"), with_database(&cluster.url(), "my%20shop"));

    let writer = connect(&source).await;
    let write = async {
        loop {
            writer
                .batch_execute("INSERT INTO debit VALUES (1); SELECT pg_sleep(0.001)")
                .await
                .unwrap();
        }
    };
    let import = ["import", &source];
    let said = tokio::select! {
        said = cluster.tidemark(&import) => said,
        () = write => unreachable!(),
    };
    assert!(said.contains("my shop equals its source") && said.contains("views agree"), "{said}");

    assert!(dump(&source).await == dump(&copy).await, "the dumps differ");
    let balanced = "SELECT count(*) > 0 AND count(*) = (SELECT count(*) FROM credit) FROM debit";
    assert_eq!(psql(&copy, balanced).await, "t");
    let as_ann = format!("postgresql://ann:of%20ann@{}", copy.split_once('@').unwrap().1);
    assert_eq!(psql(&as_ann, "SELECT count(name) FROM customer").await, "1000");

    let again = cluster.try_tidemark(&import).await.unwrap_err();
    assert!(again.contains("my shop is not empty"), "{again}");
}

#[tokio::test]
async fn an_import_that_fails_says_why_and_leaves_no_database() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    let fails = async |url: &str, expected: &str| {
        let said = cluster.try_tidemark(&["import", url]).await.unwrap_err();
        let last = said.lines().last().unwrap();
        assert!(last.starts_with("error: ") && last.contains(expected), "{said}");
        assert!(!said.contains(PASSWORD));
    };
    fails("shop", "must be a URL").await;
    fails(&source.replace(PASSWORD, "wrong"), "password authentication failed").await;

    // The row is valid only where it is now.
    let script = format!(
        "CREATE DATABASE shop; \\connect shop \n\
         CREATE TABLE t (n int CHECK (inet_server_port() = {})); INSERT INTO t VALUES (1)",
        ports.base
    );
    psql(&source, &script).await;
    fails(&with_database(&source, "shop"), "cannot copy public.t: ERROR: new row").await;
    assert_eq!(cluster.psql("SELECT count(*) FROM pg_database WHERE datname = 'shop'").await, "0");
}
