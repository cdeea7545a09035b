//! `tidemark import --follow` and `tidemark cutover`.

mod additions;
mod changes;
mod comparing;
mod cutover;
mod source;

use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use testkit::stock::StockServer;
use testkit::{Cluster, Ports, connect, patiently, psql, wait_until};
use tokio::process::Child;

use crate::importing::{dump, stock_source, with_database};

const LOGICAL: &str = "wal_level = logical";
const KEPT: &str =
    "SELECT (SELECT count(*) FROM pg_replication_slots) + count(*) FROM pg_publication";
const SUMS: &str = "SELECT sum(twice), (SELECT count(*) FROM event) FROM item";

const ROUND: &str = r#"SET ROLE app;
    INSERT INTO item (n, long) SELECT 0, string_agg(md5(random()::text), '') FROM generate_series(1, 1500) k GROUP BY k % 5;
    TRUNCATE cart; INSERT INTO cart SELECT id, id FROM item; UPDATE cart SET id = -id;
    UPDATE item SET n = n + 1; DELETE FROM item WHERE id = (SELECT min(id) FROM item);
    UPDATE item SET id = DEFAULT WHERE id = (SELECT min(id) FROM item);
    INSERT INTO code SELECT letter || (SELECT gen_random_uuid()) FROM unnest('{a,A}'::text[]) letter; DELETE FROM code WHERE ascii(s) = 97;
    BEGIN; DELETE FROM item; ROLLBACK;
    UPDATE event SET is_new = false WHERE ctid = (SELECT min(ctid) FROM event WHERE is_new);
    DELETE FROM event WHERE ctid = (SELECT min(ctid) FROM event WHERE is_new IS NULL);
    INSERT INTO odd SELECT md5(random()::text)::ltree, 'é', '10', 'sad', '(,)', ARRAY['NULL', NULL, '', '{"\'], '2020-01-02', random(), '\x00ff'
    FROM generate_series(1, 2000);
    UPDATE odd SET found = found || 'x', pair = (1, '"') WHERE ratio < 0.1; DELETE FROM odd WHERE ratio > 0.5"#;

struct Move {
    cluster: Cluster,
    server: StockServer,
    /// The source as its superuser, and as the role that follows it.
    shop: String,
    as_mover: String,
    copy: String,
    _ports: Ports,
}

impl Move {
    async fn prepare() -> Move {
        let (cluster, _ports) = (Cluster::start().await, Ports::reserve());
        let (server, source) = stock_source(&_ports).await;
        psql(&source, &format!("{} RESET ROLE; CHECKPOINT", include_str!("followed.sql"))).await;
        let (shop, copy) = (with_database(&source, "shop"), with_database(&cluster.url(), "shop"));
        let as_mover = shop.replace("//postgres:", "//mover:");
        Move { cluster, server, shop, as_mover, copy, _ports }
    }

    /// With the first copy made while the source was written.
    async fn followed() -> (Move, Child) {
        let mut it = Move::prepare().await;
        it.crash_source().await;
        let follower = it.follow();
        wait_until("the first copy", async || {
            // An exclusive lock fails the first copy, as it does any import.
            psql(&it.shop, &ROUND.replace("TRUNCATE", "DELETE FROM").replace("2000", "20")).await;
            it.cluster.psql("SELECT count(*) FROM pg_database WHERE datname = 'shop'").await == "1"
        })
        .await;
        (it, follower)
    }

    /// With more than `followed.sql` has.
    async fn followed_with(schema: &str) -> (Move, Child) {
        let mut it = Move::prepare().await;
        let follower = it.begin_with(schema).await;
        (it, follower)
    }

    async fn begin_with(&mut self, schema: &str) -> Child {
        psql(&self.shop, &format!("{schema}; RESET ROLE; CHECKPOINT")).await;
        self.crash_source().await;
        let follower = self.follow();
        let is_copied = "SELECT count(*) FROM pg_database WHERE datname = 'shop'";
        wait_until("the first copy", async || self.cluster.psql(is_copied).await == "1").await;
        follower
    }

    async fn crash_source(&mut self) {
        self.server.crash();
        self.server.start(LOGICAL, "SELECT true").await.unwrap();
    }

    fn follow(&self) -> Child {
        let mut command = self.cluster.command(&["import", "--follow", &self.as_mover]);
        command.kill_on_drop(true).spawn().unwrap()
    }

    async fn refusal(&self, command: &[&str]) -> String {
        let arguments = [command, &[&self.as_mover]].concat();
        patiently("it to stop", self.cluster.try_tidemark(&arguments)).await.unwrap_err()
    }

    async fn write_and_wait(&self) {
        let expected = psql(&self.shop, &format!("{ROUND}; {SUMS}")).await;
        wait_until("the copy to follow", async || psql(&self.copy, SUMS).await == expected).await;
    }

    async fn cut_over(&self) {
        let said = self.cluster.tidemark(&["cutover", &self.as_mover]).await;
        assert!(said.contains("equals its source") && said.contains("views agree"), "{said}");
        assert!(dump(&self.shop).await == dump(&self.copy).await, "the dumps differ");
        assert_eq!(psql(&self.shop, KEPT).await, "0");
        psql(&self.copy, ROUND).await;
    }
}

#[tokio::test]
async fn each_change_is_applied_once_across_kills_of_the_command_the_source_and_the_primary() {
    let (mut it, mut follower) = Move::followed().await;
    for victim in ["command", "source", "primary"] {
        psql(&it.shop, ROUND).await;
        match victim {
            "command" => {
                follower.kill().await.unwrap();
                follower = it.follow();
            }
            "source" => it.crash_source().await,
            _ => _ = it.cluster.failover().await,
        }
        it.write_and_wait().await;
    }
    follower.kill().await.unwrap();
    psql(&it.shop, ROUND).await;
    it.cut_over().await;
}

#[tokio::test]
async fn a_copy_takes_no_write_until_the_source_has_no_writer() {
    let (it, first) = Move::followed().await;
    let second = it.follow();
    it.write_and_wait().await;
    let analytic = with_database(&it.cluster.olap_url(), "shop");
    assert_eq!(psql(&analytic, SUMS).await, psql(&it.shop, SUMS).await);

    let writer = connect(&it.shop).await;
    writer.batch_execute("BEGIN; UPDATE item SET n = 7").await.unwrap();
    let said = it.refusal(&["cutover"]).await;
    assert!(said.contains("still being written"), "{said}");
    for write in [
        "DELETE FROM cart",
        "TRUNCATE event",
        "SET ROLE app; DROP TABLE event",
        "SELECT nextval('item_id_seq')",
        "SELECT setval('item_id_seq', 1)",
        "SELECT lo_create(0)",
    ] {
        let error = connect(&it.copy).await.batch_execute(write).await.unwrap_err();
        assert_eq!(error.code().unwrap().code(), "25006", "{write}");
    }

    writer.batch_execute("COMMIT; CREATE ROLE latecomer").await.unwrap();
    it.cut_over().await;
    psql(&it.copy, "SET ROLE latecomer").await;
    for mut follower in [first, second] {
        assert!(patiently("it to end", follower.wait()).await.unwrap().success());
    }
}

#[tokio::test]
async fn a_change_of_the_schema_stops_it_and_loses_nothing() {
    let (it, mut follower) = Move::followed().await;
    psql(&it.shop, "CREATE STATISTICS by_n ON n, id FROM item").await;
    assert!(!patiently("it to stop", follower.wait()).await.unwrap().success());
    let said = it.refusal(&["cutover"]).await;
    assert!(said.contains("schema has changed: by_n, STATISTICS"), "{said}");

    psql(&it.shop, &format!("{ROUND}; DROP STATISTICS by_n")).await;
    follower = it.follow();
    it.write_and_wait().await;
    let before = psql(&it.copy, SUMS).await;
    let with_heir = "SET ROLE app; BEGIN; CREATE TABLE heir () INHERITS (event); INSERT INTO heir DEFAULT VALUES";
    psql(&it.shop, &format!("{with_heir}; UPDATE item SET n = n + 1; COMMIT")).await;
    assert!(!patiently("it to stop", follower.wait()).await.unwrap().success());
    assert_eq!(psql(&it.copy, SUMS).await, before);

    psql(&it.shop, "DROP TABLE heir; VACUUM FULL item").await;
    follower = it.follow();
    it.write_and_wait().await;
    let before = psql(&it.copy, SUMS).await;
    // This leaves the dump as it was, and sends no change.
    let rewrite = "ALTER TABLE event ALTER is_new TYPE bool USING NOT is_new";
    psql(&it.shop, &format!("{rewrite}; UPDATE item SET n = n + 1")).await;
    assert!(!patiently("it to stop", follower.wait()).await.unwrap().success());
    assert!(it.refusal(&["import", "--follow"]).await.contains("schema has changed"));
    assert_eq!(psql(&it.copy, SUMS).await, before);

    it.cluster.tidemark(&["import", "--abandon", &it.as_mover]).await;
    assert_eq!(psql(&it.shop, KEPT).await, "0");
}

#[tokio::test]
async fn a_change_is_indexed_under_the_databases_settings_and_a_cutover_reports_any_other() {
    let schema = "ALTER DATABASE shop SET TimeZone = 'Asia/Tokyo'; ALTER DATABASE shop SET IntervalStyle = sql_standard;
        SET ROLE app; CREATE TABLE sale (at timestamptz, place float8, span interval); ALTER TABLE sale REPLICA IDENTITY FULL;
        CREATE FUNCTION day(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END';
        CREATE INDEX by_day ON sale (day(at))";
    let (it, _follower) = Move::followed_with(schema).await;

    // The database's own settings print the two numbers alike.
    let sell = "INSERT INTO sale SELECT '2020-01-02 03:00+09', unnest('{0.3,0.30000000000000004}'::float8[]), '-1 day +2 hours'";
    psql(&it.shop, &format!("{sell}; DELETE FROM sale WHERE place > 0.3")).await;
    it.write_and_wait().await;
    let by_index =
        "SET enable_seqscan = off; SELECT place = 0.3, span FROM sale WHERE day(at) = '2020-01-02'";
    assert_eq!(psql(&it.copy, by_index).await, "t|+0-0 -1 +2:00:00");

    psql(&it.shop, &format!("SET TimeZone = UTC; {sell}")).await;
    let said = it.refusal(&["cutover"]).await;
    assert!(said.contains("in these indexes: public.by_day;"), "{said}");
}

#[tokio::test]
async fn all_that_cannot_be_followed_is_named_before_the_source_is_touched() {
    let it = Move::prepare().await;
    psql(&it.shop, "CREATE TABLE theirs (); SET ROLE app; CREATE TABLE keyless (); CREATE UNLOGGED TABLE cache (pages xml[])").await;
    let said = it.refusal(&["import", "--follow"]).await;
    for obstacle in [
        "theirs belongs to",
        "keyless needs a primary key",
        "cache is unlogged",
        "cache.pages holds the type xml",
        "wal_level",
    ] {
        assert!(said.contains(obstacle), "{said}");
    }
    assert_eq!(psql(&it.shop, KEPT).await, "0");
}

#[tokio::test]
async fn a_table_that_is_truncated_between_the_slot_and_the_locks_fails_the_first_copy() {
    let mut it = Move::prepare().await;
    it.crash_source().await;
    // The slot waits for this transaction.
    let writer = connect(&it.shop).await;
    writer.batch_execute("BEGIN; SELECT pg_current_xact_id()").await.unwrap();
    let mut follower = it.cluster.command(&["import", "--follow", &it.as_mover]);
    let follower = follower.stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let pid = Pid::from_raw(follower.id().unwrap() as i32);
    let is_ready = "SELECT confirmed_flush_lsn IS NOT NULL FROM pg_replication_slots";
    wait_until("the slot", async || psql(&it.shop, is_ready).await == "f").await;
    kill(pid, Signal::SIGSTOP).unwrap();
    writer.batch_execute("COMMIT").await.unwrap();
    wait_until("its snapshot", async || psql(&it.shop, is_ready).await == "t").await;
    writer.batch_execute("TRUNCATE event").await.unwrap();
    kill(pid, Signal::SIGCONT).unwrap();
    let said = patiently("it to stop", follower.wait_with_output()).await.unwrap().stderr;
    let said = String::from_utf8(said).unwrap();
    assert!(said.contains("public.event was truncated"), "{said}");
}
