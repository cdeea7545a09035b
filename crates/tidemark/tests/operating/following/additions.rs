//! The changes of the source's schema that are applied, and their likes that are not.

use testkit::{connect, psql, wait_until};

use super::Move;

const TRIPS: &str = "SET ROLE app; CREATE TABLE trip (day int, id int, kg int, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
    CREATE TABLE trip_0 PARTITION OF trip FOR VALUES FROM (0) TO (1); CREATE TABLE trip_rest PARTITION OF trip DEFAULT;
    CREATE INDEX ON trip (kg); INSERT INTO trip SELECT day, n, 0 FROM generate_series(0, 1) day, generate_series(1, 50) n";

const ROWS: &str =
    "SELECT md5(array(SELECT (tableoid::regclass, t)::text FROM trip t ORDER BY day, id)::text)";

impl Move {
    async fn wait_for_trips(&self) {
        let expected = psql(&self.shop, ROWS).await;
        wait_until("the copy to follow", async || psql(&self.copy, ROWS).await == expected).await;
    }
}

#[tokio::test]
async fn new_partitions_indexes_and_columns_arrive_with_their_rows() {
    let (it, mut follower) = Move::followed_with(TRIPS).await;
    psql(&it.copy, "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC").await;
    let writer = connect(&it.shop).await;
    let write = async {
        loop {
            let shift = "UPDATE trip SET kg = kg + CASE day WHEN 0 THEN 1 ELSE -1 END WHERE id = 1 AND day < 2";
            writer
                .batch_execute(&format!(
                    "BEGIN; SELECT pg_advisory_xact_lock(1); {shift}; COMMIT; SELECT pg_sleep(0.02)"
                ))
                .await
                .unwrap();
        }
    };
    let read = async {
        let sums = "SELECT sum(kg), count(*) FILTER (WHERE day < 2), count(*) FILTER (WHERE to_jsonb(t) -> 'note' = 'null' AND day < 2) FROM trip t";
        loop {
            assert_eq!(psql(&it.copy, sums).await, "0|100|0");
        }
    };
    let migrate = async {
        // The rows move to the new partition before it is one.
        let split = r#"SET ROLE app; BEGIN; SELECT pg_advisory_xact_lock(1); CREATE TABLE "trip 1" (LIKE trip); GRANT SELECT ON "trip 1" TO mover;
            WITH moved AS (DELETE FROM trip WHERE day = 1 RETURNING *) INSERT INTO "trip 1" TABLE moved;
            ALTER TABLE trip ATTACH PARTITION "trip 1" FOR VALUES FROM (1) TO (2); COMMIT"#;
        psql(&it.shop, split).await;
        let has =
            async |query: &str| psql(&it.copy, &format!("SELECT EXISTS ({query})")).await == "t";
        wait_until("the partition", async || {
            has("SELECT FROM pg_class WHERE relname = 'trip 1'").await
        })
        .await;
        let note = r#"SET ROLE app; BEGIN; ALTER TABLE trip ADD note text COLLATE "C", ADD mood mood; UPDATE trip SET note = id; COMMIT;
            CREATE TABLE trip_2 PARTITION OF trip FOR VALUES FROM (2) TO (9) PARTITION BY HASH (id);
            CREATE TABLE trip_2_all PARTITION OF trip_2 FOR VALUES WITH (MODULUS 1, REMAINDER 0); INSERT INTO trip VALUES (2, 1, 0);
            CREATE UNIQUE INDEX by_note ON trip (day, id, note); CREATE INDEX CONCURRENTLY by_n ON item (n) WHERE long <> E'\n--\n-- Name: x'"#;
        psql(&it.shop, note).await;
        wait_until("the index", async || has("SELECT FROM pg_class WHERE relname = 'by_n'").await)
            .await;
    };
    tokio::select! { () = write => {}, () = read => {}, () = migrate => {} }
    writer.batch_execute("").await.unwrap();
    it.wait_for_trips().await;
    let error = connect(&it.copy).await.batch_execute("DELETE FROM trip_2_all").await.unwrap_err();
    assert_eq!(error.code().unwrap().code(), "25006");
    psql(&it.copy, "ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM PUBLIC").await;

    // The cutover is the first to see these.
    follower.kill().await.unwrap();
    psql(&it.shop, "SET ROLE app; INSERT INTO event VALUES ('2'); ALTER TABLE event ADD seen date; UPDATE event SET seen = '2020-01-02';
        CREATE TABLE trip_9 PARTITION OF trip FOR VALUES FROM (9) TO (10); INSERT INTO trip VALUES (9, 1, 0)").await;
    it.cut_over().await;
}

#[tokio::test]
async fn a_column_that_the_old_rows_have_a_value_in_stops_it() {
    let (it, mut follower) = Move::followed_with(TRIPS).await;
    follower.kill().await.unwrap();
    let before = psql(&it.copy, ROWS).await;
    for (change, cause) in [
        (
            "ALTER TABLE trip ADD a float8 DEFAULT random(); ALTER TABLE trip ALTER a DROP DEFAULT",
            "trip_0.a has had a default",
        ),
        ("ALTER TABLE code ADD b int DEFAULT 1", "code, TABLE"),
    ] {
        psql(&it.shop, &format!("{change}; UPDATE trip SET kg = 1")).await;
        let said = it.refusal(&["import", "--follow"]).await;
        assert!(said.contains("schema has changed") && said.contains(cause), "{said}");
    }
    assert_eq!(psql(&it.copy, ROWS).await, before);
}

#[tokio::test]
async fn a_new_partition_that_has_no_identity_stops_it_and_is_not_published() {
    let (it, mut follower) =
        Move::followed_with("SET ROLE app; CREATE TABLE log (n int) PARTITION BY LIST (n)").await;
    follower.kill().await.unwrap();
    psql(
        &it.shop,
        "SET ROLE app; CREATE TABLE log_all PARTITION OF log DEFAULT; INSERT INTO log VALUES (1)",
    )
    .await;
    let said = it.refusal(&["import", "--follow"]).await;
    assert!(said.contains("log_all needs a primary key"), "{said}");
    psql(&it.shop, "UPDATE log SET n = 2; ALTER TABLE log_all REPLICA IDENTITY FULL").await;
    it.cut_over().await;
}
