//! A long transaction pins only what it needs, and finds all that it needs.

use std::pin::pin;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use testkit::{Cluster, patiently, wait_until};
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::{FILL, SUM, TINY, TOTAL, compile, wait_until_within_bound};

async fn first_value(client: &Client, sql: &str) -> String {
    let messages =
        client.simple_query(sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    let value = messages.iter().find_map(|message| match message {
        SimpleQueryMessage::Row(row) => row.get(0),
        _ => None,
    });
    value.unwrap_or_default().to_owned()
}

/// Until `pg_advisory_unlock(1)`, an index on `pause(n)` stops at the table's last row.
const PAUSE: &str = "
    CREATE FUNCTION pause(n int) RETURNS int[] IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
        IF n = 30000 THEN PERFORM pg_advisory_xact_lock_shared(1); END IF;
        RETURN ARRAY[n];
    END $$;
    SELECT pg_advisory_lock(1)";

#[tokio::test]
async fn long_readers_writers_and_builds_pin_nothing_that_others_write() {
    let cluster = Cluster::start_with(TINY).await;
    let admin = cluster.connect().await;
    let tables = "CREATE TABLE a AS SELECT generate_series(1, 30000) n; CREATE TABLE b AS TABLE a; CREATE TABLE c AS TABLE a";
    admin.batch_execute(&format!("{tables}; {PAUSE}")).await.unwrap();
    let (reader, writer) = (cluster.connect().await, cluster.connect().await);
    reader.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE a").await.unwrap();
    let subtransactions = "BEGIN; DO $$ BEGIN FOR i IN 1..100 LOOP
        BEGIN UPDATE c SET n = -n WHERE n = i; EXCEPTION WHEN others THEN END; END LOOP; END $$";
    writer.batch_execute(subtransactions).await.unwrap();
    let builds = ["ON a USING gin", "CONCURRENTLY ON b USING gin"].map(async |how| {
        let builder = cluster.connect().await;
        builder.batch_execute("SET maintenance_work_mem = '1MB'").await.unwrap();
        builder.batch_execute(&format!("CREATE INDEX {how} (pause(n))")).await.unwrap();
    });
    let mut builds = pin!(join_all(builds));

    let others = async {
        let waiting = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
        wait_until("both builds to pause", async || first_value(&admin, waiting).await == "2")
            .await;
        cluster.psql(&format!("{FILL}; CREATE INDEX ON big (n)")).await;
        // These two fetch the hash index's pages one by one, and take most of the test's time.
        cluster.psql("CREATE INDEX ON big USING hash (n)").await;
        cluster.psql("UPDATE big SET padding = padding || 'y' WHERE n % 3 = 0").await;
        cluster.psql("VACUUM big; CHECKPOINT").await;
        wait_until_within_bound(&cluster).await;
        // Its scan writes the pages again, for their hints.
        let scanner = cluster.connect().await;
        assert_eq!(first_value(&scanner, &format!("BEGIN READ ONLY; {SUM}")).await, TOTAL);
        wait_until_within_bound(&cluster).await;
        for client in [&scanner, &reader, &writer] {
            client.batch_execute("COMMIT").await.unwrap();
        }
    };
    let all = async {
        tokio::select! {
            _ = &mut builds => panic!("the builds did not pause"),
            () = others => {}
        }
        admin.batch_execute("SELECT pg_advisory_unlock(1)").await.unwrap();
        builds.await;
    };
    patiently("all steps and both builds to end", all).await;
    for table in ["a", "b"] {
        let all = "ARRAY(SELECT generate_series(1, 30000, 100))";
        let search = format!(
            "SET enable_seqscan = off; SELECT count(*) FROM {table} WHERE pause(n) && {all}"
        );
        assert_eq!(cluster.psql(&search).await, "300");
    }
}

#[tokio::test]
async fn a_large_load_does_not_pin_its_own_pages() {
    let cluster = Cluster::start_with(TINY).await;
    let client = cluster.connect().await;
    client.batch_execute(&format!("BEGIN; {FILL}")).await.unwrap();
    let before_more = "DECLARE early CURSOR FOR SELECT count(*) FROM big";
    // It would read its own rows for ever, if they came back without their command ids.
    let more = "INSERT INTO big SELECT -n, padding FROM big";
    client.batch_execute(&format!("{before_more}; {more}")).await.unwrap();
    let leader = cluster.leader().await.name;
    let pinned = async || cluster.metric(&leader, "tidemark_primary_cache_pinned_bytes").await;
    // Of 100 MB, the stretch that both statements have written to stays.
    wait_until("most to be unpinned", async || pinned().await < 20e6).await;
    assert_eq!(first_value(&client, "FETCH early").await, "200000");
    client.batch_execute("CLOSE early; CREATE INDEX ON big (n)").await.unwrap();
    assert_eq!(first_value(&client, SUM).await, "0");
    wait_until("the index to be unpinned", async || pinned().await < 20e6).await;
}

/// A temporary table's pages never leave its session, so the same statements on one give the truth.
#[tokio::test]
async fn cursors_see_the_same_as_on_pages_that_are_never_evicted() {
    let cluster = Cluster::start_with(&["--primary-cache=1MB", "--set=shared_buffers=1MB"]).await;
    let session = async |seed: u64| {
        let (client, random) = (cluster.connect().await, &mut StdRng::seed_from_u64(seed));
        let names = [format!("evicted_{seed}"), "local".to_owned()];
        let both = async |sql: &str| {
            let evicted = first_value(&client, &sql.replace("$t", &names[0])).await;
            assert_eq!(
                evicted,
                first_value(&client, &sql.replace("$t", &names[1])).await,
                "seed {seed}: {sql}"
            );
        };
        let shape = "(n int PRIMARY KEY, v int, pad char(900) DEFAULT '')";
        let create =
            format!("CREATE TABLE {} {shape}; CREATE TEMPORARY TABLE local {shape}", names[0]);
        client.batch_execute(&create).await.unwrap();
        both("INSERT INTO $t SELECT generate_series(1, 3000), 0").await;
        client.batch_execute("BEGIN").await.unwrap();
        for step in 0..10 {
            let (from, rest) = (random.random_range(0..6000), random.random_range(0..3));
            let to = from + 1500;
            let some = format!("n BETWEEN {from} AND {to} AND n % 3 <> {rest}");
            let upsert =
                format!("INSERT INTO $t SELECT generate_series({from}, {to}), {step} ON CONFLICT");
            let change = match random.random_range(0..6) {
                0 => format!("DELETE FROM $t WHERE {some}"),
                1 => format!("UPDATE $t SET v = v + 1 WHERE {some}"),
                2 => format!("{upsert} DO NOTHING"),
                3 => format!("{upsert} (n) DO UPDATE SET v = -1"),
                4 => format!("SELECT count(*) FROM (SELECT FROM $t WHERE {some} FOR KEY SHARE) _"),
                _ => "INSERT INTO $t SELECT n + 3000, v FROM $t WHERE n < 3000 ON CONFLICT DO NOTHING".into(),
            };
            let ending = ["", "RELEASE s", "ROLLBACK TO s"][random.random_range(0..3)];
            let beginning = if ending.is_empty() { "" } else { "SAVEPOINT s" };
            both(&format!("{beginning}; {change}; {ending}")).await;
            both(&format!(
                "DECLARE $t_{step} CURSOR FOR SELECT (count(*), sum(n * (v + 2)))::text FROM $t"
            ))
            .await;
        }
        for step in 0..10 {
            both(&format!("FETCH $t_{step}")).await;
        }
        client.batch_execute("COMMIT").await.unwrap();
        both("SELECT (count(*), sum(n * (v + 2)))::text FROM $t").await;
    };
    let seeds: Vec<_> = testkit::differential::generate::seeds(8).collect();
    for together in seeds.chunks(4) {
        futures::future::join_all(together.iter().map(|seed| session(*seed))).await;
    }
}

/// A split moves entries behind the vacuum, which finds them again only by its cycle id.
#[tokio::test]
async fn a_vacuum_finds_the_entries_that_splits_have_moved_behind_it() {
    let cluster = Cluster::start_with(&[
        "--primary-cache=1MB",
        "--set=shared_buffers=1MB",
        "--set=autovacuum=off",
    ])
    .await;
    let setup = "
        CREATE EXTENSION pageinspect;
        CREATE TABLE t AS SELECT n * 10 AS n FROM generate_series(1, 300000) n; CREATE INDEX i ON t (n);
        DELETE FROM t WHERE n < 1000000; VACUUM t; SELECT txid_current(); VACUUM t;
        DELETE FROM t WHERE n % 20 = 0; CREATE TABLE ballast AS SELECT generate_series(1, 200000)";
    cluster.psql(setup).await;
    let (vacuum, admin) = (cluster.connect().await, cluster.connect().await);
    vacuum.batch_execute("SET vacuum_cost_delay = 1; SET vacuum_cost_limit = 10").await.unwrap();
    let splits = async {
        // The free pages are at the front, and block 400 has been passed once it has lost entries.
        let has_passed = "SELECT live_items < 300 FROM bt_page_stats('i', 400)";
        wait_until("the vacuum", async || first_value(&admin, has_passed).await == "t").await;
        let insert = "INSERT INTO t SELECT n * 10 + 1 FROM generate_series(250000, 300000) n";
        admin
            .batch_execute(&format!("{insert}; CHECKPOINT; UPDATE ballast SET generate_series = 0"))
            .await
            .unwrap();
    };
    tokio::join!(async { vacuum.batch_execute("VACUUM t").await.unwrap() }, splits);
    let entries = "SELECT sum(live_items + dead_items - (btpo_next <> 0)::int) = (SELECT count(*) FROM t)
        FROM generate_series(1, pg_relation_size('i') / 8192 - 1) b, bt_page_stats('i', b) WHERE type = 'l'";
    assert_eq!(cluster.psql(entries).await, "t");
}

/// Writes far more than shared buffers and the cache hold. Unlike a load, an insert uses all the buffers.
async fn evict_all_that_is_not_pinned(cluster: &Cluster) {
    cluster.psql(&format!("CHECKPOINT; {FILL} WHERE false")).await;
    for _ in 0..2 {
        let insert = "INSERT INTO big SELECT n, repeat('x', 200) FROM generate_series(1, 100000) n";
        cluster.psql(insert).await;
        wait_until_within_bound(cluster).await;
    }
}

/// An upsert that loses a race takes its row back, which PostgreSQL refuses for one without the token.
#[tokio::test]
async fn an_upsert_finds_its_token_again() {
    let cluster = Cluster::start_with(TINY).await;
    let (admin, upserter) = (cluster.connect().await, cluster.connect().await);
    // In this order, the upsert pauses when its row is in the table and not yet in the unique index.
    let table = "CREATE TABLE t (id int, n int);
                 CREATE INDEX ON t (pause(n)); CREATE UNIQUE INDEX ON t (id)";
    admin.batch_execute(&format!("{PAUSE}; {table}")).await.unwrap();
    let upsert = "INSERT INTO t VALUES (1, 30000) ON CONFLICT (id) DO UPDATE SET n = t.n + 1";
    let rival = async {
        let waiting = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
        wait_until("the upsert to pause", async || first_value(&admin, waiting).await == "1").await;
        admin.batch_execute("INSERT INTO t VALUES (1, 1)").await.unwrap();
        evict_all_that_is_not_pinned(&cluster).await;
        admin.batch_execute("SELECT pg_advisory_unlock(1)").await.unwrap();
    };
    tokio::join!(upserter.batch_execute(upsert), rival).0.unwrap();
    assert_eq!(cluster.psql("TABLE t").await, "1|2");
}

/// A bit that came back set would show deleted rows to a scan of an index alone.
#[tokio::test]
async fn a_visibility_bit_stays_cleared_while_its_record_is_yet_to_come() {
    let (cluster, library) = (Cluster::start_with(TINY).await, compile("clear_bit.c").await);
    let setup = format!(
        "CREATE FUNCTION clear_bit(regclass) RETURNS bool LANGUAGE c AS '{}';
         CREATE TABLE t AS SELECT 1 AS n",
        library.display()
    );
    cluster.psql(&setup).await;
    // Any snapshot from before the row, even a login's, keeps a vacuum from setting the bit.
    let vacuum = "VACUUM FREEZE t; SELECT relallvisible FROM pg_class WHERE relname = 't'";
    wait_until("the bit to be set", async || cluster.psql(vacuum).await == "1").await;
    let writer = cluster.connect().await;
    writer.batch_execute("BEGIN; SELECT txid_current()").await.unwrap();
    assert_eq!(first_value(&writer, "SELECT clear_bit('t')").await, "t");
    evict_all_that_is_not_pinned(&cluster).await;
    assert_eq!(first_value(&writer, "SELECT clear_bit('t')").await, "f");
}
