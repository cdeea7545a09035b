//! Statements that would take all of a query node's stack, memory or time cost only themselves.

use std::error::Error;

use bytes::{BufMut, BytesMut};
use futures::{StreamExt, stream};
use testkit::{Cluster, patiently, wait_until};
use tokio_postgres::types::{IsNull, ToSql, Type, accepts, to_sql_checked};

use crate::access::session_of;
use crate::{answer, attempt, refusal};

const SESSIONS: usize = 4;

/// The notation is at the top of `hostile.txt`.
fn expand(line: &str) -> String {
    let Some((before, after)) = line.split_once('»') else { return line.to_owned() };
    let (before, text) = before.rsplit_once('«').unwrap();
    let rest = after.trim_start_matches(|it: char| it.is_ascii_digit());
    let copy = |n: usize| text.replace('#', &(n + 1).to_string()).replace('@', &n.to_string());
    let count = after[..after.len() - rest.len()].parse().unwrap();
    let copies: String =
        if text.contains('#') { (0..count).map(copy).collect() } else { text.repeat(count) };
    expand(&format!("{before}{copies}{rest}"))
}

fn read_process(pid: u32, file: &str) -> String {
    std::fs::read_to_string(format!("/proc/{pid}/{file}")).expect("the query node lives")
}

fn peak_bytes(pid: u32) -> u64 {
    let status = read_process(pid, "status");
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim().trim_end_matches(" kB").parse::<u64>().unwrap() << 10
}

/// One that is busy is running or ready to, however loaded the machine is.
fn has_busy_sql_thread(pid: u32) -> bool {
    let mut threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    threads.any(|it| {
        std::fs::read_to_string(it.path().join("stat")).is_ok_and(|it| it.contains("(sql) R"))
    })
}

async fn withstands(limit_bytes: u64) {
    let cluster = Cluster::start_with(&["--query-memory", &limit_bytes.to_string()]).await;
    cluster
        .psql("CREATE TABLE t AS SELECT n, md5(n::text) s FROM generate_series(1, 200000) n")
        .await;
    cluster.checkpoint().await;
    let pid = cluster.status().await.node("query-1").pids[0];
    let bystander = cluster.connect_olap().await;

    let lines =
        include_str!("hostile.txt").lines().filter(|it| !it.is_empty() && !it.starts_with('#'));
    let attack = async |line: &str, falls_back: bool| {
        let (session, sql) = (cluster.connect_olap().await, expand(line));
        answer(&session, &format!("SET tidemark.fallback = {falls_back}")).await;
        answer(&session, "SET statement_timeout = '1s'").await;
        // One whose message alone is too much for it loses its session.
        if let Err(error) = patiently(line, session.batch_execute(&sql)).await
            && let Some(code) = error.code().map(|code| code.code())
            && !["0A", "22", "53", "54", "57"].contains(&&code[..2])
        {
            assert!(falls_back, "{line}: {error:?}");
            let expected = cluster.connect().await.batch_execute(&sql).await.expect_err(line);
            assert_eq!(error.code(), expected.code(), "{line}: {error:?}");
        }
        assert_eq!(
            answer(&bystander, "SELECT s FROM t WHERE n = 1").await.len(),
            32,
            "beside: {line}"
        );
    };
    for falls_back in [false, true] {
        stream::iter(lines.clone())
            .for_each_concurrent(SESSIONS, |it| attack(it, falls_back))
            .await;
    }

    wait_until("all their work to stop", async || !has_busy_sql_thread(pid)).await;
    assert!(peak_bytes(pid) <= limit_bytes, "it had {} bytes", peak_bytes(pid));
    // What they took has come back: on the small node this must spill.
    let sorted = "SELECT count(DISTINCT m) FROM (SELECT left(m, 1) m FROM (SELECT md5(n::text) m
        FROM generate_series(1, 3000000) n ORDER BY 1 OFFSET 1) s) s";
    assert_eq!(answer(&bystander, sorted).await, "16");
    assert!(peak_bytes(pid) <= limit_bytes, "it had {} bytes", peak_bytes(pid));
}

#[tokio::test]
async fn no_statement_takes_a_small_node_past_its_memory() {
    withstands(256_000_000).await
}

/// With room to plan, statements get as far as the stack and the clock allow.
#[tokio::test]
async fn no_statement_ends_a_large_node_or_outlives_its_timeout() {
    withstands(3_000_000_000).await
}

/// One thread computes the held side of the join, and the others sleep until it has done. The query
/// reads enough rows to begin in the large lane.
#[tokio::test]
async fn a_query_whose_one_thread_runs_out_of_memory_ends() {
    let cluster = Cluster::start_with(&["--query-memory", "500MB"]).await;
    cluster.psql("CREATE TABLE t AS SELECT n FROM generate_series(1, 600000) n").await;
    cluster.checkpoint().await;
    let sql = format!(
        "SELECT n % 7, count(*) FROM t JOIN (
            SELECT length(replace(repeat('x', min(n) * 20000), 'x', repeat('y', 10000)) || max(n)) size
            FROM (TABLE t{}) s
        ) large ON n = size GROUP BY 1",
        " UNION ALL TABLE t".repeat(7)
    );
    let session = cluster.connect_olap().await;
    for _ in 0..2 {
        assert_eq!(
            patiently("the query to end", attempt(&session, &sql)).await.unwrap_err().0,
            "53200"
        );
    }
}

#[tokio::test]
async fn a_timeout_amid_time_zones_leaves_them_to_others() {
    let cluster = Cluster::start().await;
    let zones = "SELECT string_agg('\"2020-01-01 12:00 ' || name || '\"', ',')
        FROM pg_timezone_names WHERE name ~ '^[A-Z][A-Za-z]+/[A-Za-z_/]+$'";
    let all = format!("SELECT cardinality('{{{}}}'::timestamptz[])", cluster.psql(zones).await);
    let session = cluster.connect_olap().await;
    for milliseconds in 1..200 {
        let _ = attempt(&session, &format!("SET statement_timeout = {milliseconds}")).await;
        if attempt(&session, &all).await.is_ok() {
            break;
        }
    }
    answer(&cluster.connect_olap().await, &all).await;
}

#[tokio::test]
async fn a_role_that_defines_too_much_of_any_kind_is_refused_and_no_other() {
    let cluster = Cluster::start_with(&["--query-memory", "256MB"]).await;
    let roles = "CREATE ROLE u; CREATE ROLE other; CREATE SCHEMA mine AUTHORIZATION u;
        CREATE SCHEMA theirs AUTHORIZATION other; CREATE TABLE t AS SELECT 1 AS n";
    cluster.psql(roles).await;
    let session = cluster.connect().await;
    let list = |item: &str, count: u32| {
        format!("(SELECT string_agg(format({item:?}, n), ',') FROM generate_series(1, {count}) n)")
            .replace('"', "'")
    };
    let fill = async |statement: &str, argument: &str| {
        let sql = format!(
            "DO $$ DECLARE argument text := {argument}; BEGIN FOR i IN 1..10000 LOOP
                EXECUTE format('{statement}', i, argument); END LOOP; END $$"
        );
        assert_eq!(refusal(&session, &sql).await, "53400", "{statement}");
    };
    answer(&session, "SET ROLE u").await;
    let function = "CREATE FUNCTION mine.f%s(%s) RETURNS int RETURN 1";
    fill(function, &list("p%s int", 100)).await;

    answer(&session, "RESET ROLE; SET tidemark.definitions_limit = '1MB'; SET ROLE u").await;
    fill("CREATE TABLE mine.t%s (%s)", &list("c%s int", 100)).await;
    fill("CREATE VIEW mine.v%s AS SELECT %s", "'1e30000'").await;
    fill("CREATE DOMAIN mine.d%s numeric CHECK (VALUE < %s)", "'1e30000'").await;
    fill("CREATE TYPE mine.e%s AS ENUM (%s)", &list("%L", 500)).await;
    assert_eq!(refusal(&session, "SET tidemark.definitions_limit = 0").await, "42501");

    // At its limit it can still work, and make room.
    let to_the_limit = "DO $$ BEGIN FOR i IN 1..10000 LOOP
        EXECUTE format('CREATE COLLATION mine.c%s FROM \"C\"', i); COMMIT; END LOOP; END $$";
    assert_eq!(refusal(&session, to_the_limit).await, "53400");
    assert_eq!(refusal(&session, "CREATE TABLE mine.t ()").await, "53400");
    answer(&session, "CREATE TEMP TABLE scratch (n int PRIMARY KEY, s text)").await;
    answer(&session, "SET ROLE other; CREATE TABLE theirs.t (); SET ROLE u").await;
    answer(&session, &expand("DROP COLLATION «mine.c#, »20mine.c21; CREATE TABLE mine.t ()")).await;
    assert_eq!(cluster.olap("TABLE t").await, "1");
}

#[tokio::test]
async fn definitions_are_counted_beside_a_transaction_that_makes_a_type() {
    let cluster = Cluster::start_with(&["--set", "tidemark.definitions_limit=1MB"]).await;
    cluster.psql("CREATE ROLE u; CREATE SCHEMA u AUTHORIZATION u").await;
    let (first, second) = (cluster.connect().await, cluster.connect().await);
    let open = "CREATE TYPE state AS ENUM ('new'); CREATE VIEW a AS SELECT '{new}'::state[]";
    answer(&first, &format!("SET ROLE u; BEGIN; {open}")).await;
    answer(&second, "SET ROLE u; CREATE VIEW b AS SELECT 1").await;

    // Nor does the count wait for one that changes a type, and might drop it.
    let nested = "CREATE TYPE part AS (s state); CREATE TYPE whole AS (p part[]);
        CREATE VIEW c AS SELECT '(\"{(new)}\")'::whole IS NULL";
    answer(&first, &format!("{nested}; COMMIT; BEGIN; ALTER TYPE part ADD ATTRIBUTE n int")).await;
    answer(&second, "SET lock_timeout = '20s'; CREATE VIEW d AS SELECT 1").await;

    // What cannot be printed meanwhile is not free.
    answer(&first, "ROLLBACK").await;
    let views =
        "CREATE DOMAIN n@ numeric; «CREATE VIEW v@_# AS SELECT '{1e60000}'::n@[] IS NULL; »10";
    answer(&second, &expand(&views.replace('@', "1"))).await;
    answer(&first, "BEGIN; DROP DOMAIN n1 CASCADE").await;
    assert_eq!(refusal(&second, &expand(&views.replace('@', "2"))).await, "53400");
}

#[tokio::test]
async fn constants_of_users_types_take_no_more_than_they_are_counted_as() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE ROLE u; GRANT CREATE ON SCHEMA public TO u").await;
    let (session, reader) = (cluster.connect().await, cluster.connect_olap().await);
    answer(&session, "SET ROLE u; CREATE TYPE n AS (v numeric)").await;
    for sql in [
        "CREATE VIEW long AS SELECT '(1e40000)'::n AS a, '(2e40000)'::n AS b",
        "CREATE DOMAIN long n CHECK (VALUE <> '(1e80000)'::n)",
    ] {
        assert_eq!(refusal(&session, sql).await, "53400", "{sql}");
    }

    // Each level doubles the quotes of the one inside it.
    let view = "CREATE TYPE t0 AS ENUM ('a'); «CREATE TYPE t# AS (v t@); »11
        DO $$ BEGIN EXECUTE format('CREATE VIEW v AS SELECT cardinality(%L::t11[])',
            ARRAY[«ROW(»11'a'«)»11::t11]); END $$";
    answer(&session, &expand(view)).await;
    answer(&session, &expand("CREATE VIEW many AS SELECT cardinality('{«a,»2000a}'::t0[])")).await;
    answer(&session, &expand("ALTER TYPE t0 RENAME VALUE 'a' TO '«\"»63'")).await;
    let message = crate::left_to_the_row_store(&reader, &session, "TABLE v").await;
    assert!(message.contains("so long a constant"), "{message}");
    assert_eq!(answer(&reader, "TABLE many").await, "2001");
}

#[tokio::test]
async fn all_roles_and_databases_together_can_define_only_so_much() {
    let cluster = Cluster::start_with(&["--set", "tidemark.all_definitions_limit=26MB"]).await;
    let roles = "CREATE ROLE other; «CREATE ROLE r# CREATEDB; »2
        GRANT CREATE ON SCHEMA public TO PUBLIC; CREATE TABLE t AS SELECT 1 AS n";
    cluster.psql(&expand(roles)).await;
    // Each takes 5.4 MB, and a database 1 MB, of the 19.5 MB that are not reserved.
    let fill = |role: u32| {
        expand(&format!(
            "SET ROLE r{role}; DO $$ BEGIN FOR i IN 1..400 LOOP
                EXECUTE format('CREATE FUNCTION f{role}_%s(«int, »99int) RETURNS int RETURN 1', i);
            END LOOP; END $$"
        ))
    };
    let connect_to = async |database: &str| {
        let url = cluster.url_of(&cluster.leader().await.name);
        testkit::connect(&format!("{}{database}", url.strip_suffix("postgres").unwrap())).await
    };
    let session = cluster.connect().await;
    for sql in ["SET ROLE r1", "CREATE DATABASE first"] {
        answer(&session, sql).await;
    }
    answer(&connect_to("first").await, &fill(1)).await;
    let inside = "SELECT count(*) FROM pg_stat_activity WHERE datname = 'first'";
    wait_until("all to leave the template", async || cluster.psql(inside).await == "0").await;
    answer(&session, "CREATE DATABASE second TEMPLATE first").await;
    assert_eq!(refusal(&session, "CREATE DATABASE third TEMPLATE first").await, "53400");
    assert_eq!(refusal(&session, &fill(2)).await, "53400");

    // A new primary knows of no other database until it has counted them.
    cluster.tidemark(&["handover"]).await;
    let session = cluster.connect().await;
    assert_eq!(refusal(&session, &fill(2)).await, "53400");

    // A superuser takes the rest of the common room. One who has little can go on.
    answer(&session, &fill(3).replace("SET ROLE r3", "RESET ROLE")).await;
    assert_eq!(refusal(&session, &fill(2)).await, "53400");
    answer(&session, "SET ROLE other; CREATE TABLE theirs (n int)").await;
    assert_eq!(cluster.olap("TABLE t").await, "1");

    let drop_all = expand("DROP FUNCTION «f1_#, »399f1_400");
    for database in ["first", "second"] {
        answer(&connect_to(database).await, &drop_all).await;
    }
    answer(&session, &fill(2)).await;
}

#[tokio::test]
async fn a_database_that_cannot_be_counted_leaves_no_room_that_it_may_have_taken() {
    let cluster = Cluster::start_with(&["--set", "tidemark.all_definitions_limit=26MB"]).await;
    let roles =
        "CREATE ROLE other; CREATE ROLE r CREATEDB; GRANT CREATE ON SCHEMA public TO PUBLIC";
    cluster.psql(roles).await;
    // A hundred take 1.35 MB. Four databases leave 15.5 MB that are not reserved.
    let fill = |count: u32| {
        expand(&format!(
            "SET ROLE r; DO $$ BEGIN FOR i IN 1..{count} LOOP
                EXECUTE format('CREATE FUNCTION f%s(«int, »99int) RETURNS int RETURN 1', i);
            END LOOP; END $$"
        ))
    };
    let lock = async || {
        let inside = "SELECT count(*) FROM pg_stat_activity WHERE datname = 'first'";
        wait_until("all to leave it", async || cluster.psql(inside).await == "0").await;
        let holder = cluster.connect().await;
        answer(&holder, "BEGIN; ALTER DATABASE first RENAME TO second").await;
        holder
    };
    let session = cluster.connect().await;
    for sql in ["SET ROLE r", "CREATE DATABASE first"] {
        answer(&session, sql).await;
    }
    // So few are made with no count.
    let url = cluster.url_of(&cluster.leader().await.name);
    let url = format!("{}first", url.strip_suffix("postgres").unwrap());
    answer(&testkit::connect(&url).await, &fill(120)).await;
    let holder = lock().await;
    assert_eq!(refusal(&session, &fill(1090)).await, "53400");
    answer(&holder, "ROLLBACK").await;

    // A new primary does not know how much it has. One who has little can go on.
    cluster.tidemark(&["handover"]).await;
    let (session, holder) = (cluster.connect().await, lock().await);
    assert_eq!(refusal(&session, &fill(1090)).await, "53400");
    answer(&session, "SET ROLE other; CREATE TABLE theirs (n int)").await;
    answer(&holder, "ROLLBACK").await;
    answer(&session, &fill(500)).await;
}

#[tokio::test]
async fn a_new_database_waits_for_one_that_cannot_be_counted_just_now() {
    let cluster = Cluster::start_with(&["--set", "tidemark.all_definitions_limit=100MB"]).await;
    cluster.psql("CREATE ROLE r CREATEDB").await;
    cluster.psql("CREATE DATABASE first OWNER r").await;
    let copy_once_unlocked = async |name: &str| {
        let inside = "SELECT count(*) FROM pg_stat_activity WHERE datname = 'first'";
        wait_until("all to leave it", async || cluster.psql(inside).await == "0").await;
        let (session, holder) = (cluster.connect().await, cluster.connect().await);
        answer(&holder, "BEGIN; ALTER DATABASE first RENAME TO second").await;
        answer(&session, "SET ROLE r").await;
        let copy = format!("CREATE DATABASE {name} TEMPLATE first");
        let waiting = format!(
            "SELECT count(*) FROM pg_stat_activity WHERE query = '{copy}' AND wait_event IN ('PgSleep', 'object')"
        );
        let unlock = async {
            wait_until("it to wait", async || cluster.psql(&waiting).await == "1").await;
            answer(&holder, "ROLLBACK").await;
        };
        tokio::join!(answer(&session, &copy), unlock);
    };
    // A new primary has never counted it.
    cluster.tidemark(&["handover"]).await;
    copy_once_unlocked("one").await;

    // Each view may have taken 4 MB, until it is counted.
    let url = cluster.url_of(&cluster.leader().await.name);
    let url = format!("{}first", url.strip_suffix("postgres").unwrap());
    let views = expand("SET ROLE r; «CREATE VIEW v# AS SELECT 1; »12");
    answer(&testkit::connect(&url).await, &views).await;
    copy_once_unlocked("two").await;
}

/// A query node with two threads in each pool.
async fn cluster_of_two_cores() -> Cluster {
    let cluster = Cluster::start().await;
    let tables = "CREATE TABLE t AS SELECT 1 AS n; CREATE ROLE u LOGIN PASSWORD 'p'";
    cluster.psql(tables).await;
    cluster.stop_node("query-1").await;
    let mut start = cluster.command(&["node", "start", "query-1"]);
    testkit::run(start.env("TOKIO_WORKER_THREADS", "2")).await;
    cluster
}

#[tokio::test]
async fn a_role_that_takes_all_it_can_leaves_turns_to_others() {
    let sql = "SELECT count(*) FROM pg_class a, pg_class b, pg_class c, pg_class d, pg_class e";
    let count = 9;
    let cluster = cluster_of_two_cores().await;
    let (admin, mut theirs) = (cluster.connect_olap().await, tokio::task::JoinSet::new());
    for _ in 0..count {
        let session = session_of(&cluster, "u:p").await;
        theirs.spawn(async move { session.batch_execute(sql).await.unwrap_err() });
    }
    let active = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'u' AND state = 'active'";
    wait_until("all to begin", async || answer(&admin, active).await == count.to_string()).await;
    for sql in ["TABLE t", "SELECT count(*) FROM pg_class WHERE relname = 't'"] {
        assert_eq!(patiently(sql, answer(&admin, sql)).await, "1");
    }
    let end = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'u'";
    patiently(end, answer(&admin, end)).await;
    patiently("their queries to end", theirs.join_all()).await;
}

#[tokio::test]
async fn one_roles_queries_that_never_yield_stop_no_others_that_has_begun() {
    let cluster = cluster_of_two_cores().await;
    let reader = cluster.connect_olap().await;
    let cursor = "BEGIN; DECLARE c CURSOR FOR SELECT x FROM generate_series(1, 200000) x; FETCH c";
    answer(&reader, cursor).await;
    let endless = expand(
        "SELECT jsonb_path_exists(to_jsonb(x), '$«[0,0]»60.a') FROM generate_series(1, 2) x",
    );
    let (pid, mut theirs) =
        (cluster.status().await.node("query-1").pids[0], tokio::task::JoinSet::new());
    for _ in 0..4 {
        let (session, sql) = (session_of(&cluster, "u:p").await, endless.clone());
        theirs.spawn(async move { session.batch_execute(&sql).await });
    }
    // Two are enough to hold a pool.
    let running = "SELECT count(*) = 4 FROM pg_stat_activity
        WHERE usename = 'u' AND state = 'active' AND wait_event IS NULL";
    let watcher = cluster.connect_olap().await;
    wait_until("theirs to run", async || answer(&watcher, running).await == "t").await;
    // A query is active before a thread has taken it up.
    wait_until("a thread to be held", async || has_busy_sql_thread(pid)).await;
    patiently("the cursor to move", answer(&reader, "MOVE ALL c")).await;
    assert!(theirs.try_join_next().is_none());
}

#[tokio::test]
async fn a_long_parameter_holds_no_sessions_thread() {
    /// An array of numerics, each of 131,072 digits. It lacks its last, so it is only ever decoded.
    #[derive(Debug)]
    struct Long;
    impl ToSql for Long {
        fn to_sql(
            &self,
            _: &Type,
            out: &mut BytesMut,
        ) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
            let (count, groups) = (200, 32768);
            [1, 0, 1700, count + 1, 1].into_iter().for_each(|word| out.put_i32(word));
            for _ in 0..count {
                out.put_i32(8 + 2 * i32::from(groups));
                [groups, groups - 1, 0, 0].into_iter().for_each(|word| out.put_u16(word));
                (0..groups).for_each(|_| out.put_u16(1));
            }
            Ok(IsNull::No)
        }
        accepts!(NUMERIC_ARRAY);
        to_sql_checked!();
    }

    let (cluster, mut theirs) = (cluster_of_two_cores().await, tokio::task::JoinSet::new());
    let mut sessions = Vec::new();
    for _ in 0..4 {
        let session = session_of(&cluster, "u:p").await;
        sessions
            .push((session.prepare("SELECT cardinality($1::numeric[])").await.unwrap(), session));
    }
    let admin = cluster.connect_olap().await;
    for (statement, session) in sessions {
        theirs.spawn(async move { session.query(&statement, &[&Long]).await.unwrap_err() });
    }
    let active = "FROM pg_stat_activity WHERE usename = 'u' AND state = 'active'";
    let count = format!("SELECT count(*) {active}");
    wait_until("all to bind at once", async || answer(&admin, &count).await == "4").await;
    answer(&admin, &format!("SELECT pg_cancel_backend(pid) {active}")).await;
    for error in patiently("the cancels", theirs.join_all()).await {
        assert_eq!(error.code().unwrap().code(), "57014");
    }
}
