//! Where a session's settings and names come from, and what follows when they change.

use testkit::Cluster;
use tokio_postgres::Client;

use crate::access::session_of;
use crate::levels::with_options;
use crate::statements::python;
use crate::{answer, attempt, refusal};

/// Each line is a session's messages, with `|` between them. One that begins with `!` may be refused.
const SESSIONS: &str = "
    PREPARE p AS SELECT count(*) FROM e WHERE at >= '2024-01-02' | SET timezone = 'Asia/Tokyo' | !EXECUTE p
    PREPARE p AS SELECT count(*) FROM e WHERE at >= '2024-01-02' | SET timezone = 'Asia/Tokyo' | ANALYZE | !EXECUTE p
    PREPARE p AS SELECT count(*) FROM e WHERE at >= '2024-01-02 00:00Z' | SET timezone = 'Asia/Tokyo' | EXECUTE p
    PREPARE p AS SELECT count(*) FROM e WHERE at >= '2024-01-02' | SET timezone = 'Asia/Tokyo' | SET search_path = public, other | EXECUTE p | EXECUTE p
    PREPARE p AS SELECT count(*) FROM v WHERE at >= '2024-01-02' | SET timezone = 'Asia/Tokyo' | ALTER | EXECUTE p | EXECUTE p
    PREPARE p AS SELECT date '01/02/2024' | SET datestyle = dmy | !EXECUTE p | SET search_path = other | EXECUTE p | RESET ALL | EXECUTE p
    BEGIN | DECLARE c CURSOR FOR SELECT at::date, at FROM e | SET timezone = 'Asia/Tokyo' | !FETCH c
    DECLARE c CURSOR WITH HOLD FOR SELECT at::date, at FROM e | SET timezone = 'Asia/Tokyo' | FETCH c
    BEGIN | DECLARE c CURSOR FOR SELECT 1 | SAVEPOINT a | CLOSE c | DECLARE c CURSOR FOR SELECT 2 | ROLLBACK TO a | FETCH c
    DECLARE c CURSOR FOR SELECT 1; FETCH c | FETCH c
    BEGIN | SET LOCAL datestyle = dmy | SET datestyle = sql | COMMIT | SHOW datestyle
    !SET datestyle = 'default' | !SET timezone = 'AAA3BBB' | SET timezone = 'Nowhere'
    SELECT set_config('search_path', '\"public', false) | SELECT set_config('search_path', 'a b', false)
    COPY e TO STDOUT (DELIMITER '.') | COPY e TO STDOUT (HEADER 'yes') | COPY e TO STDOUT (HEADER match)
    COPY e TO STDOUT (HEADER, HEADER) | COPY e TO STDOUT (QUOTE '#') | COPY e TO STDOUT (FORMAT binary, NULL '')
    COPY e TO STDOUT (FORMAT csv, QUOTE ',') | COPY e TO STDOUT (FORMAT csv, NULL 'a,b')";

#[tokio::test]
async fn a_change_of_settings_gives_postgresqls_answer_or_a_refusal() {
    let cluster = Cluster::start().await;
    let tables =
        "CREATE SCHEMA other; CREATE TABLE e AS SELECT timestamptz '2024-01-01 23:30Z' AS at;
        CREATE VIEW v AS TABLE e";
    cluster.psql(tables).await;
    for session in SESSIONS.trim().lines() {
        let (oracle, reader) = (cluster.connect().await, cluster.connect_olap().await);
        for message in session.split('|').map(str::trim) {
            let sql = message.trim_start_matches('!');
            let outcome = async |client: &Client| attempt(client, sql).await.map_err(|it| it.0);
            match message {
                "ANALYZE" => drop(cluster.psql("ANALYZE e").await),
                "ALTER" => {
                    drop(cluster.psql("ALTER TABLE e ADD n int; ALTER TABLE e DROP n").await)
                }
                _ => match (outcome(&reader).await, outcome(&oracle).await) {
                    (Err(code), _) if code == "0A000" && message != sql => {}
                    (ours, theirs) => assert_eq!(ours, theirs, "{message}, in {session}"),
                },
            }
        }
    }
}

/// On the transaction endpoint, the analytic one and a row store at the same position.
async fn everywhere(cluster: &Cluster, options: &str, sql: &str) -> [String; 3] {
    let row_store = cluster.rows_at(cluster.position().await).await;
    let [primary, analytic] =
        [cluster.url(), cluster.olap_url()].map(|it| with_options(&it, options));
    let (primary, analytic) = (testkit::connect(&primary).await, testkit::connect(&analytic).await);
    [answer(&primary, sql).await, answer(&analytic, sql).await, row_store.psql(sql).await]
}

#[tokio::test]
async fn stored_settings_are_layered_as_on_the_primary() {
    let cluster = Cluster::start_with(&["--set", "datestyle=iso,ymd"]).await;
    let shown = "SELECT current_setting('datestyle'), current_setting('timezone')";
    cluster.psql("ALTER DATABASE postgres SET datestyle = 'ISO, DMY'").await;
    assert_eq!(everywhere(&cluster, "-cdatestyle%3DISO", shown).await[..2], ["ISO, YMD|UTC"; 2]);
    cluster.psql("ALTER ROLE postgres SET datestyle = SQL").await;
    assert_eq!(everywhere(&cluster, "", shown).await, ["SQL, YMD|UTC"; 3]);

    let for_all = "ALTER ROLE postgres RESET ALL; ALTER DATABASE postgres RESET ALL;
        ALTER SYSTEM SET timezone = 'Asia/Tokyo'; ALTER SYSTEM SET datestyle = 'German, DMY';
        ALTER ROLE ALL SET datestyle = SQL";
    cluster.psql(for_all).await;
    for (ignores, expected) in [("off", "SQL, DMY|Asia/Tokyo"), ("on", "SQL, YMD|UTC")] {
        cluster.down().await;
        let switch = format!("tidemark.ignore_stored_settings={ignores}");
        cluster.up(&["--set", "datestyle=iso,ymd", "--set", &switch]).await;
        assert_eq!(everywhere(&cluster, "", shown).await, [expected; 3]);
    }
}

#[tokio::test]
async fn a_time_to_read_at_is_in_the_zone_of_its_own_login() {
    let cluster = Cluster::start().await;
    let options = "-ctidemark.read_at%3D2024-01-01T09:00%20-ctimezone%3DAsia/Tokyo";
    let reader = testkit::connect(&with_options(&cluster.olap_url(), options)).await;
    assert_eq!(answer(&reader, "SHOW tidemark.read_at").await, "2024-01-01 00:00:00+00");
}

#[tokio::test]
async fn an_open_session_goes_by_the_names_of_now() {
    let cluster = Cluster::start().await;
    let setup = "CREATE ROLE al LOGIN PASSWORD 'p'; CREATE DATABASE blue;
        CREATE SCHEMA al AUTHORIZATION al CREATE VIEW t AS SELECT 'in al'";
    cluster.psql(setup).await;
    let (renamed, blue) =
        (session_of(&cluster, "al:p").await, cluster.connect_olap_to("blue").await);
    assert_eq!(answer(&renamed, "TABLE t").await, "in al");
    cluster.psql("ALTER ROLE al RENAME TO bo; ALTER DATABASE blue RENAME TO green").await;
    assert_eq!(answer(&renamed, "SELECT current_user").await, "bo");
    assert_eq!(refusal(&renamed, "TABLE t").await, "42P01");
    let listed = "SELECT current_database(), count(*) FROM pg_stat_activity WHERE usename = 'bo' OR datname = 'green'";
    assert_eq!(answer(&blue, listed).await, "green|2");
}

/// asyncpg ends what it sends to prepare a statement with a Flush, and no Sync.
#[tokio::test]
async fn a_pause_after_preparing_belongs_to_no_statement_and_no_block() {
    let script = "import psycopg, sys, time
session = psycopg.connect(sys.argv[1], options='-c idle_in_transaction_session_timeout=50')
wire = session.pgconn
wire.enter_pipeline_mode()
wire.send_prepare(b'p', b'SELECT extract(epoch FROM statement_timestamp())')
wire.send_flush_request(); wire.flush(); wire.get_result(); wire.get_result()
time.sleep(0.5); sent = time.time()
wire.send_query_prepared(b'p', []); wire.pipeline_sync()
assert float(wire.get_result().get_value(0, 0)) >= sent";
    let cluster = Cluster::start().await;
    python(&["-c", script, &cluster.olap_url()]).await;
}

#[tokio::test]
async fn an_open_session_follows_alter_system_unless_it_has_its_own_value() {
    let cluster = Cluster::start().await;
    let twins = crate::twins::Twins::of(&cluster, "postgres").await;
    twins.play("SET intervalstyle = sql_standard").await;
    for (change, zone) in [("SET timezone = 'Asia/Tokyo'", "Asia/Tokyo"), ("RESET timezone", "UTC")]
    {
        let changes = format!("ALTER SYSTEM SET intervalstyle = iso_8601; ALTER SYSTEM {change}");
        cluster.psql(&format!("{changes}; SELECT pg_reload_conf()")).await;
        testkit::wait_until("the reload", async || {
            answer(&twins.rows, "SHOW timezone").await == zone
        })
        .await;
        twins.play("SELECT timestamptz '2024-01-01 20:00Z'::date, interval '1 day'").await;
    }
    twins.play("RESET intervalstyle\nSHOW intervalstyle").await;
}
