//! Reading at a position that the client names, or that its transaction has fixed.

use base::Lsn;
use testkit::{Cluster, wait_until};

use crate::{ONE_POSITION, SLOW_STORE, answer, attempt, position, refusal};

#[tokio::test]
async fn every_position_gives_the_table_as_it_was() {
    let cluster = Cluster::start_with(&SLOW_STORE).await;
    let (writer, reader) = (cluster.connect().await, cluster.connect_olap().await);
    let before = cluster.position().await;
    answer(&writer, "CREATE TABLE t AS SELECT id, 0 AS n FROM generate_series(1, 300) id").await;

    let (contents, mut history) = ("SELECT * FROM t ORDER BY id", Vec::new());
    for round in 1..=40 {
        let change = match round {
            12 => "ALTER TABLE t ADD note text DEFAULT 'added'".to_owned(),
            20 => "VACUUM FULL t".to_owned(),
            31 => "ALTER TABLE t RENAME note TO remark".to_owned(),
            _ if round % 7 == 0 => "VACUUM t".to_owned(),
            _ => format!(
                "UPDATE t SET n = n + 1 WHERE id % 5 = {round} % 5; DELETE FROM t WHERE id = {round};
                 INSERT INTO t VALUES (1000 + {round}, 0)"
            ),
        };
        answer(&writer, &change).await;
        history.push((cluster.position().await, answer(&writer, contents).await));
        if round == 10 || round == 25 {
            cluster.wait_for_cut(history[history.len() - 1].0).await;
        }
    }
    for (at, rows) in history.iter().rev() {
        answer(&reader, &format!("SET tidemark.read_at = '{at}'")).await;
        assert_eq!(answer(&reader, contents).await, *rows, "at {at}");
        assert_eq!(position(&reader, "SHOW tidemark.last_position").await, *at);
        let inside_a_record = Lsn(at.0 - 3);
        let named =
            format!("SET tidemark.read_at = '{inside_a_record}'; SELECT tidemark_position()");
        assert_eq!(position(&reader, &named).await, inside_a_record);
    }
    assert_eq!(
        refusal(&reader, &format!("SET tidemark.read_at = '{before}'; TABLE t")).await,
        "42P01"
    );
}

#[tokio::test]
async fn a_position_outside_the_range_is_an_error_that_names_it() {
    let cluster = Cluster::start_with(&["--retention", "1s", "--cut-interval", "200ms"]).await;
    let (writer, reader) = (cluster.connect().await, cluster.connect_olap().await);
    answer(&writer, "CREATE TABLE t AS SELECT 1 AS n").await;
    let old = cluster.position().await;
    assert_eq!(refusal(&reader, "SET tidemark.read_at = 'soon'").await, "22023");

    let at = async |position: &str| {
        attempt(&reader, &format!("SET tidemark.read_at = '{position}'; SELECT count(*) FROM t"))
            .await
    };
    let expired = async || {
        answer(&writer, "INSERT INTO t VALUES (2)").await;
        cluster.tidemark(&["checkpoint", "--compact"]).await;
        match at(&old.to_string()).await {
            Ok(count) => assert_eq!(count, "1"),
            Err((code, message)) => return code == "72000" && message.contains("range is 0/"),
        }
        false
    };
    wait_until("the position to expire", expired).await;
    assert_eq!(at("0/1").await.unwrap_err().0, "72000");

    // One that is still to come is waited for.
    let soon = Lsn(cluster.position().await.0 + 10_000).to_string();
    let filler = "INSERT INTO t SELECT generate_series(1, 1000)";
    let (read, _) = tokio::join!(at(&soon), answer(&writer, filler));
    read.unwrap();
    answer(&reader, "SET tidemark.max_wait = '100ms'").await;
    let (code, message) = at("7/0").await.unwrap_err();
    assert!(code == "57P03" && message.contains("readable range"), "{message}");
}

#[tokio::test]
async fn a_repeatable_block_reads_at_one_position() {
    let cluster = Cluster::start().await;
    let (writer, reader) = (cluster.connect().await, cluster.connect_olap().await);
    answer(&writer, "CREATE TABLE t (n integer)").await;
    assert_eq!(answer(&reader, "SHOW tidemark.last_position").await, "");

    answer(&reader, ONE_POSITION).await;
    answer(&writer, "INSERT INTO t VALUES (1)").await;
    let fixed = position(&reader, "SELECT tidemark_position() FROM t").await;
    assert!(answer(&reader, "SHOW tidemark.last_wait").await.parse::<f64>().unwrap() > 0.0);
    answer(&writer, "TRUNCATE t; INSERT INTO t VALUES (2); CREATE TABLE u ()").await;
    cluster.checkpoint().await;
    assert_eq!(answer(&reader, "SELECT n, tidemark_position() FROM t").await, format!("1|{fixed}"));
    assert_eq!(refusal(&reader, "SAVEPOINT s; TABLE u").await, "42P01");
    assert_eq!(
        refusal(&reader, "ROLLBACK TO s; SET tidemark.read_at = 'available'").await,
        "25001"
    );
    assert_eq!(answer(&reader, "ROLLBACK TO s; TABLE t; COMMIT; TABLE t").await, "1\n2");
}

#[tokio::test]
async fn a_savepoint_does_not_bring_latest_back_at_an_old_position() {
    let cluster = Cluster::start().await;
    let (writer, reader) = (cluster.connect().await, cluster.connect_olap().await);
    answer(&writer, "CREATE TABLE t (n integer)").await;
    let old = cluster.position().await;
    answer(&writer, "INSERT INTO t VALUES (1)").await;
    let count = "SELECT count(*) FROM t";

    for set in ["SET LOCAL", "SET"] {
        let begin = format!("BEGIN; SAVEPOINT s; {set} tidemark.read_at = '{old}'");
        let each_its_own = format!("{begin}; {count}; ROLLBACK TO s; {count}; END");
        assert_eq!(answer(&reader, &each_its_own).await, "0\n1");

        let begin = begin.replace("BEGIN", ONE_POSITION);
        assert_eq!(answer(&reader, &format!("{begin}; ROLLBACK TO s; {count}; END")).await, "1");
        let inner = format!("{begin}; SAVEPOINT later; {count}; ROLLBACK TO later; {count}");
        assert_eq!(answer(&reader, &inner).await, "0\n0");
        assert_eq!(refusal(&reader, &format!("ROLLBACK TO s; {count}")).await, "25001");
        assert_eq!(answer(&reader, &format!("ROLLBACK; {count}")).await, "1");
    }
}

#[tokio::test]
async fn a_dropped_database_is_read_in_its_past_by_its_owner_and_superusers() {
    let cluster = Cluster::start().await;
    let setup = r"
        CREATE ROLE owner LOGIN PASSWORD 'p'; CREATE ROLE guest LOGIN PASSWORD 'p';
        CREATE DATABASE shop OWNER owner;
        \connect shop
        CREATE TABLE others AS SELECT 7 AS n;
        SET ROLE owner;
        CREATE TABLE t AS SELECT generate_series(1, 10) AS n; GRANT SELECT ON t TO guest";
    cluster.psql(setup).await;
    let then = cluster.position().await;
    cluster.checkpoint().await;
    cluster.psql("DROP DATABASE shop WITH (FORCE)").await;
    cluster.checkpoint().await;
    // A login waits only briefly for a node that is behind.
    cluster.olap("SELECT").await;

    let ask = async |user: &str, at: &str, sql: &str| {
        let mut config: tokio_postgres::Config = cluster.url_of("query-1").parse().unwrap();
        if user != "postgres" {
            config.user(user).password("p");
        }
        config.dbname("shop").options(format!("-c tidemark.read_at={at}"));
        let connected = config.connect(tokio_postgres::NoTls).await;
        let (client, connection) = connected.map_err(|it| it.code().unwrap().code().to_owned())?;
        tokio::spawn(connection);
        attempt(&client, sql).await.map_err(|(code, _)| code)
    };
    let (then, sum, missing) = (then.to_string(), "SELECT sum(n) FROM t", Err("3D000".into()));
    assert_eq!(ask("postgres", "latest", sum).await, missing);
    assert_eq!(
        ask("owner", &then, &format!("SET tidemark.read_at = latest; {sum}")).await,
        missing
    );
    // Then again, when another database has the name.
    for _ in 0..2 {
        assert_eq!(ask("owner", &then, sum).await.unwrap(), "55");
        assert_eq!(ask("owner", &then, "TABLE others").await, Err("42501".into()));
        assert_eq!(ask("guest", &then, sum).await, missing);
        assert_eq!(ask("postgres", &then, "TABLE others").await.unwrap(), "7");
        let listed = "SELECT count(*) FROM pg_class WHERE relname = 'others'";
        assert_eq!(ask("postgres", &then, listed).await.unwrap(), "1");
        cluster.psql("DROP DATABASE IF EXISTS shop; CREATE DATABASE shop OWNER guest").await;
        cluster.olap("SELECT").await;
    }
}

#[tokio::test]
async fn a_read_of_the_past_waits_for_its_table_only_as_long_as_it_may() {
    let cluster = Cluster::start_with(&["--replicas", "1"]).await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    cluster.checkpoint().await;
    cluster.psql("INSERT INTO t VALUES (2); SELECT pg_current_xact_id()").await;
    // No step and no cut ends inside a record, so the table is not at hand there.
    let at = Lsn(cluster.position().await.0 - 3);
    let (usual, patient) = (cluster.connect_olap_at(at).await, cluster.connect_olap_at(at).await);
    answer(&patient, "BEGIN; SELECT 1; SET tidemark.max_wait = '10min'").await;
    answer(&usual, "BEGIN; SELECT 1; RESET tidemark.max_wait").await;

    cluster.pause("pageserver-1").await;
    let sum = "SELECT sum(n) FROM t";
    let is_refused = async {
        let (code, message) = attempt(&usual, sum).await.unwrap_err();
        assert!(code == "58030" && message.contains("tidemark.max_wait"), "{code}: {message}");
        cluster.resume("pageserver-1").await;
    };
    let (row, ()) = tokio::join!(patient.query_one(sum, &[]), is_refused);
    assert_eq!(row.unwrap().get::<_, i64>(0), 3);
    assert_eq!(answer(&usual, &format!("ROLLBACK; {sum}")).await, "3");
}
