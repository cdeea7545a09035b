//! Changes that are hard to apply.

use testkit::{connect, psql};

use super::Move;

#[tokio::test]
async fn a_truncate_empties_only_its_tables_and_waits_for_no_reader() {
    let schema = "SET ROLE app; CREATE TABLE port (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE one PARTITION OF port FOR VALUES IN (1); CREATE TABLE two PARTITION OF port FOR VALUES IN (2);
        CREATE TABLE visit (port int PRIMARY KEY CONSTRAINT known REFERENCES port);
        INSERT INTO port VALUES (1), (2); INSERT INTO visit VALUES (1)";
    let (it, _follower) = Move::followed_with(schema).await;
    let reload =
        "BEGIN; ALTER TABLE visit DROP CONSTRAINT known; TRUNCATE one; INSERT INTO port VALUES (1);
        ALTER TABLE visit ADD CONSTRAINT known FOREIGN KEY (port) REFERENCES port; COMMIT";
    psql(&it.shop, reload).await;
    it.write_and_wait().await;
    assert_eq!(psql(&it.copy, "SELECT count(*) FROM visit, port").await, "2");

    let reader = connect(&it.copy).await;
    reader.batch_execute("BEGIN; TABLE cart").await.unwrap();
    it.write_and_wait().await;
    let said = it.refusal(&["cutover"]).await;
    assert!(said.contains("hold a lock in the copy (process"), "{said}");
    reader.batch_execute("COMMIT").await.unwrap();
    it.cut_over().await;
}

#[tokio::test]
async fn a_long_row_a_key_in_a_domain_and_a_check_against_now_are_applied() {
    let schema = "SET ROLE app; CREATE DOMAIN temper AS mood; CREATE DOMAIN humour AS temper;
        CREATE TABLE face (mood humour PRIMARY KEY, picture bytea); INSERT INTO face VALUES ('glad'), ('sad');
        CREATE TABLE visit (id serial PRIMARY KEY, made timestamptz DEFAULT now() CHECK (made <= now()))";
    let (it, mut follower) = Move::followed_with(schema).await;
    let changes = r#"DELETE FROM face WHERE mood::text = 'sad';
        UPDATE face SET picture = (SELECT string_agg(sha256(int4send(n)), '"\\') FROM generate_series(1, 300000) n);
        DO $$ BEGIN FOR n IN 1..300 LOOP INSERT INTO visit DEFAULT VALUES; COMMIT; PERFORM pg_sleep(0.01); END LOOP; END $$"#;
    psql(&it.shop, &format!("SET synchronous_commit = on; {changes}")).await;
    it.write_and_wait().await;
    assert!(follower.try_wait().unwrap().is_none());
    it.cut_over().await;
}

#[tokio::test]
async fn a_change_that_the_copy_refuses_stops_it_with_the_cause() {
    let schema = "SET ROLE app; CREATE TABLE tag (id int PRIMARY KEY, s text); CREATE UNIQUE INDEX once ON tag (s)";
    let (it, mut follower) = Move::followed_with(schema).await;
    follower.kill().await.unwrap();
    let reload = "BEGIN; DROP INDEX once; INSERT INTO tag VALUES (1, 'a'), (2, 'a'); DELETE FROM tag WHERE id = 2;
        CREATE UNIQUE INDEX once ON tag (s); COMMIT";
    psql(&it.shop, reload).await;
    let said = it.refusal(&["import", "--follow"]).await;
    assert!(said.contains("start anew") && said.contains("\"once\""), "{said}");
}
