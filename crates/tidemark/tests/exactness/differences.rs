//! The differences that pageservers send, against the row store.

use std::sync::atomic::{AtomicBool, Ordering};

use base::Lsn;
use feed::{FeedClient, ReadAt};
use futures::{StreamExt, stream};
use rand::seq::IndexedRandom;
use rand::{random_bool, random_range};
use rows::TableKind;
use testkit::Cluster;
use testkit::workload::Workload;
use types::PgType;

use crate::churn::{self, Churn};
use crate::contents::Rows;
use crate::mirror::Mirror;
use crate::scale;

const CHECKS_AT_ONCE: usize = 4;

/// Two shards, so that catalogs and chunks are on other pageservers than their rows. Small memory
/// tables, so that much is read from layers.
pub const SHARDED: [&str; 4] = ["--shards", "2", "--memory-table", "4MB"];

async fn catch_up(mirror: &mut Mirror, cluster: &Cluster) -> usize {
    let feed = FeedClient::new(&cluster.config());
    mirror.advance(&feed, ReadAt::exactly(cluster.position().await)).await
}

/// Follows the log in small steps while `work` runs, and gives a sample of the places on the way.
async fn follow_during(cluster: &Cluster, samples: usize, work: impl Future) -> Vec<Mirror> {
    let (feed, is_done) = (FeedClient::new(&cluster.config()), AtomicBool::new(false));
    let follow = async {
        let (mut mirror, mut sample, mut steps) = (Mirror::default(), Vec::new(), 0);
        while !is_done.load(Ordering::Relaxed) {
            mirror.advance(&feed, ReadAt::at_least(mirror.position())).await;
            steps += 1;
            if sample.len() < samples {
                sample.push(mirror.clone());
            } else if random_bool(samples as f64 / steps as f64) {
                sample[random_range(..samples)] = mirror.clone();
            }
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        catch_up(&mut mirror, cluster).await;
        sample.into_iter().chain([mirror]).collect()
    };
    let work = async {
        work.await;
        is_done.store(true, Ordering::Relaxed);
    };
    tokio::join!(follow, work).0
}

/// Checks each mirror where it is, and then one from nothing or from a mirror to any later byte.
async fn check(cluster: &Cluster, mirrors: &[Mirror]) {
    let feed = &FeedClient::new(&cluster.config());
    let end = mirrors.iter().map(Mirror::position).max().expect("a mirror");
    let check = async |mirror: &Mirror| {
        mirror.assert_same_as_row_store(cluster).await;
        let later = Lsn(random_range(mirror.position().0..=end.0));
        let starts = [mirror, mirror, &Mirror::default()];
        let mut leaper = Mirror::clone(starts.choose(&mut rand::rng()).expect("a start"));
        leaper.advance(feed, ReadAt::exactly(later)).await;
        leaper.assert_same_as_row_store(cluster).await;
    };
    stream::iter(mirrors).for_each_concurrent(CHECKS_AT_ONCE, check).await;
}

async fn churn_with_faults(cluster: &Cluster, churn: Churn) {
    for round in 0..2 * scale() {
        churn.wait_for_rounds(2).await;
        let pageserver = format!("pageserver-{}", 1 + round % 4);
        cluster.kill(&pageserver).await;
        cluster.failover().await;
        churn.wait_for_rounds(1).await;
        cluster.start_node(&pageserver).await;
        cluster.wait_until_whole().await;
    }
    churn.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn random_writes_across_failovers_and_a_lap_of_the_ids() {
    let xid = ((1u64 << 32) - 500).to_string();
    let multixact = (u32::MAX - 20).to_string();
    let laps = ["--first-xid", &xid, "--first-multixact", &multixact];
    let cluster = Cluster::start_with(&[SHARDED, laps].concat()).await;
    let churn = Churn::start(&cluster, churn::ROWS, 8).await;
    let mirrors = follow_during(&cluster, 10 * scale(), churn_with_faults(&cluster, churn)).await;
    check(&cluster, &mirrors).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn random_schema_changes_across_failovers() {
    let cluster = Cluster::start_with(&SHARDED).await;
    let churn = Churn::start(&cluster, churn::SCHEMAS, 3).await;
    let mirrors = follow_during(&cluster, 10 * scale(), churn_with_faults(&cluster, churn)).await;
    check(&cluster, &mirrors).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_value_is_read_as_postgresql_prints_it() {
    let cluster = Cluster::start_with(&SHARDED).await;
    let mut mirror = Mirror::default();
    cluster.psql(include_str!("values.sql")).await;
    catch_up(&mut mirror, &cluster).await;
    mirror.assert_same_as_row_store(&cluster).await;

    for change in ["UPDATE long SET n = n + 1", "VACUUM FULL", "REINDEX TABLE CONCURRENTLY long"] {
        cluster.psql(&format!("{change}; UPDATE long SET n = n + 1")).await;
        catch_up(&mut mirror, &cluster).await;
        mirror.assert_same_as_row_store(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn schema_changes_that_touch_no_page_send_no_rows() {
    let cluster = Cluster::start().await;
    let mut mirror = Mirror::default();
    let setup = "
        CREATE TYPE mood AS ENUM ('sad');
        CREATE TABLE t (gone int, exact numeric(8, 2), word varchar(5), moods mood[], at timestamp);
        INSERT INTO t VALUES (1, 1.5, 'a', '{sad}', now()), (2, 'NaN', NULL, NULL, NULL);";
    cluster.psql(setup).await;
    assert_eq!(catch_up(&mut mirror, &cluster).await, 2);
    for change in [
        "ALTER TABLE t ADD late text DEFAULT 'as before', ADD later int",
        "ALTER TABLE t ALTER late SET DEFAULT 'from now on'",
        "BEGIN; ALTER TABLE t DROP gone; PREPARE TRANSACTION 'p'; COMMIT PREPARED 'p'",
        "ALTER TABLE t RENAME word TO gone",
        "ALTER TABLE t ALTER exact TYPE numeric(12, 2), ALTER gone TYPE text",
        "ALTER TABLE t ALTER exact TYPE numeric, ALTER at TYPE timestamptz",
        "ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'",
        "CREATE SCHEMA other; ALTER TABLE t SET SCHEMA other; VACUUM FREEZE",
    ] {
        cluster.psql(change).await;
        assert_eq!(catch_up(&mut mirror, &cluster).await, 0, "{change}");
        mirror.assert_same_as_row_store(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn databases_come_and_go_and_an_oid_comes_back() {
    let cluster = Cluster::start_with(&SHARDED).await;
    let mut mirror = Mirror::default();
    for change in [
        r"CREATE DATABASE source;
          \c source
          SELECT format('CREATE TABLE t%s AS SELECT %1$s AS n', n) FROM generate_series(1, 300) n \gexec",
        "CREATE DATABASE copy TEMPLATE source OID 50000",
        "\\c copy\nUPDATE t1 SET n = -1; DROP TABLE t2",
        "DROP DATABASE copy; CREATE DATABASE again TEMPLATE source OID 50000",
        "DROP DATABASE source; ALTER DATABASE again RENAME TO source",
    ] {
        cluster.psql(change).await;
        catch_up(&mut mirror, &cluster).await;
        mirror.assert_same_as_row_store(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn all_of_postgresqls_storage_at_once() {
    let cluster = Cluster::start_with(&SHARDED).await;
    let mut workload = Workload::start(&cluster).await;
    let work = async {
        workload.wait_for_rounds(scale() as u64).await;
        workload.stop().await;
    };
    check(&cluster, &follow_during(&cluster, 2 * scale(), work).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_cannot_be_read_stops_nothing_else() {
    let cluster = Cluster::start().await;
    let mut mirror = Mirror::default();
    let setup = "
        CREATE DATABASE latin ENCODING LATIN1 LOCALE 'C' TEMPLATE template0;
        CREATE UNLOGGED TABLE unlogged AS SELECT 1 AS n;
        CREATE TABLE bad AS SELECT * FROM unnest(ARRAY[ROW(1.234)]) AS (amount numeric(5, 2));
        CREATE TABLE rewritten AS TABLE bad;
        CREATE TABLE good AS SELECT 1 AS n, 'a & b'::tsquery AS query";
    cluster.psql(setup).await;
    assert_eq!(catch_up(&mut mirror, &cluster).await, 1);
    cluster.psql("INSERT INTO bad VALUES (1); INSERT INTO good VALUES (2)").await;
    assert_eq!(catch_up(&mut mirror, &cluster).await, 1);

    let catalog = mirror.catalog.clone();
    let table = |name| catalog.database("postgres").unwrap().table("public", name).unwrap();
    assert!(catalog.database("latin").unwrap().failure.as_ref().unwrap().contains("UTF8"));
    assert!(
        matches!(&table("unlogged").kind, TableKind::Unavailable(why) if why.contains("unlogged"))
    );
    assert!(matches!(table("good").columns[1].pg_type, PgType::Opaque(_)));
    let failure =
        "block 0: column amount: a numeric does not have its column's precision and scale"
            .to_owned();
    let lag = rows::Lag { position: None, failure: Some(failure) };
    assert_eq!(
        mirror.cursor.behind(),
        &["bad", "rewritten"].map(|it| (table(it).id, lag.clone())).into()
    );

    cluster.psql("DELETE FROM bad WHERE amount <> 1; DROP TABLE good").await;
    cluster
        .psql("DELETE FROM rewritten; INSERT INTO rewritten VALUES (2); VACUUM FULL rewritten")
        .await;
    catch_up(&mut mirror, &cluster).await;
    mirror.assert_same_as_row_store(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_is_seen_without_its_pages_and_a_lost_transaction_is_forgotten() {
    let cluster = Cluster::start().await;
    let (mut mirror, lost) = (Mirror::default(), cluster.connect().await);
    cluster.psql("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n").await;
    lost.batch_execute("BEGIN; DELETE FROM t WHERE n = 1").await.unwrap();
    cluster
        .psql("BEGIN; SAVEPOINT s; UPDATE t SET n = 0 WHERE n = 2; PREPARE TRANSACTION 'p'")
        .await;
    catch_up(&mut mirror, &cluster).await;
    assert_eq!(mirror.cursor.unsettled_count(), 2);

    cluster.failover().await;
    catch_up(&mut mirror, &cluster).await;
    assert_eq!(mirror.cursor.unsettled_count(), 1);
    cluster.psql("COMMIT PREPARED 'p'").await;
    assert_eq!(catch_up(&mut mirror, &cluster).await, 1);
    assert_eq!(mirror.cursor.unsettled_count(), 0);
    mirror.assert_same_as_row_store(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_goes_on_with_the_other_replica() {
    let cluster = Cluster::start().await;
    // Far more than a pageserver works ahead, in pieces that end in the middle of pages.
    let setup =
        "CREATE TABLE t AS SELECT n, repeat(n::text, 300000) FROM generate_series(100, 599) n";
    cluster.psql(setup).await;
    let (feed, mut mirror) = (FeedClient::new(&cluster.config()), Mirror::default());
    let mut diff = mirror.begin(&feed, ReadAt::exactly(cluster.position().await)).await;
    let mut take = async |pieces| {
        for _ in 0..pieces {
            mirror.taken.push(diff.next().await.unwrap().expect("the stream is longer"));
        }
    };
    take(1).await;
    cluster.pause("pageserver-1").await;
    take(8).await;
    cluster.resume("pageserver-1").await;
    cluster.kill("pageserver-2").await;
    take(8).await;
    mirror.finish(diff).await;
    mirror.assert_same_as_row_store(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn privileges_are_postgresqls() {
    let cluster = Cluster::start().await;
    let setup = "
        CREATE ROLE team; CREATE ROLE member IN ROLE team; CREATE ROLE aloof NOINHERIT IN ROLE team;
        CREATE ROLE reader IN ROLE pg_read_all_data; CREATE ROLE owner; CREATE ROLE stranger;
        CREATE SCHEMA closed; GRANT USAGE ON SCHEMA closed TO team;
        CREATE SCHEMA owned AUTHORIZATION pg_database_owner; ALTER DATABASE postgres OWNER TO owner;
        REVOKE CONNECT ON DATABASE postgres FROM PUBLIC; GRANT CONNECT ON DATABASE postgres TO team;
        CREATE TABLE private (a int, b int); ALTER TABLE private OWNER TO owner;
        CREATE TABLE shared (a int, b int); GRANT SELECT ON shared TO team;
        CREATE TABLE open (a int, b int); GRANT SELECT ON open TO PUBLIC;
        CREATE TABLE partly (a int, b int); GRANT SELECT (b), UPDATE ON partly TO stranger;";
    cluster.psql(setup).await;
    let at = ReadAt::exactly(cluster.position().await);
    let (_, catalog) = FeedClient::new(&cluster.config()).catalog(at).await.unwrap();
    let (roles, database) = (&catalog.roles, catalog.database("postgres").unwrap());
    let client = cluster.connect().await;
    let ask = async |question: String| -> bool {
        client.query_one(&format!("SELECT has_{question}"), &[]).await.unwrap().get(0)
    };
    for role in roles.iter() {
        let (oid, name) = (role.oid, &role.name);
        let expected = ask(format!("database_privilege('{name}', 'postgres', 'CONNECT')")).await;
        assert_eq!(roles.may_connect(oid, database), expected, "{name}");
        for schema in database.schemas.values() {
            let expected = ask(format!("schema_privilege('{name}', '{}', 'USAGE')", schema.name));
            assert_eq!(roles.may_use(oid, database, schema), expected.await, "{name} {schema:?}");
        }
        for table in database.tables.values() {
            for column in [1, 2] {
                let question = format!(
                    "column_privilege('{name}', '{}', {column}::int2, 'SELECT')",
                    table.name
                );
                let found = roles.may_select(oid, database, table, &[column]);
                assert_eq!(found, ask(question).await, "{name} {} {column}", table.name);
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_views_sql_gives_the_views_rows() {
    let cluster = Cluster::start().await;
    cluster.psql(include_str!("views.sql")).await;
    let at = ReadAt::exactly(cluster.position().await);
    let (_, catalog) = FeedClient::new(&cluster.config()).catalog(at).await.unwrap();
    let client = cluster.connect().await;
    client.batch_execute("SET search_path = ''; SET TimeZone = 'Asia/Kolkata'").await.unwrap();
    for table in catalog.database("postgres").unwrap().tables.values() {
        let TableKind::View(view) = &table.kind else { continue };
        assert_eq!(
            view.sql.is_err(),
            table.name.starts_with("refused"),
            "{}: {view:?}",
            table.name
        );
        if let Ok(sql) = &view.sql {
            let found =
                Rows::query(&client, sql).await.unwrap_or_else(|it| panic!("{sql}: {it:?}"));
            let expected = Rows::query(&client, &format!("TABLE public.{}", table.name)).await;
            assert_eq!(found, expected.unwrap(), "{sql}");
        }
    }
}
