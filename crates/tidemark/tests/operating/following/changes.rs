//! Changes that are hard to apply.

use testkit::{connect, psql, wait_until};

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

/// Each transaction leaves the sums as they were. Few keys make changes of one row meet in a batch.
const SHUFFLE: &str = "DO $$ DECLARE a int; b int; BEGIN FOR n IN 1..1500 LOOP
    a = floor(random() * 10); b = (a + 1 + floor(random() * 9))::int % 10;
    CASE floor(random() * 6)
    WHEN 0 THEN UPDATE purse SET cents = cents + n WHERE id = a; UPDATE seat SET cents = cents - n WHERE id = b;
    WHEN 1 THEN UPDATE purse SET long = (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 100)) WHERE id = a;
    WHEN 2 THEN WITH gone AS (DELETE FROM purse WHERE id = a RETURNING *) INSERT INTO purse SELECT round(id, n % 3), cents, long FROM gone;
    WHEN 3 THEN UPDATE purse SET id = -1 WHERE id = a; UPDATE purse SET id = a WHERE id = b; UPDATE purse SET id = b WHERE id = -1;
    WHEN 4 THEN UPDATE seat SET place = -1 WHERE place = a; UPDATE seat SET place = a WHERE place = b; UPDATE seat SET place = b WHERE place = -1;
    ELSE WITH gone AS (DELETE FROM seat WHERE id = a RETURNING *) INSERT INTO seat TABLE gone;
    END CASE; COMMIT; PERFORM pg_sleep(0.001); END LOOP; END $$";

#[tokio::test]
async fn a_batch_is_applied_by_its_outcome_and_shows_only_states_that_the_source_had() {
    let schema = "SET ROLE app; CREATE TABLE purse (id numeric PRIMARY KEY, cents int, long text);
        CREATE TABLE seat (id int PRIMARY KEY, place int UNIQUE, cents int);
        INSERT INTO purse SELECT generate_series(0, 9), 0; INSERT INTO seat SELECT n, n, 0 FROM generate_series(0, 9) n";
    let (it, _follower) = Move::followed_with(schema).await;
    let rows = "SELECT md5(array(SELECT p::text FROM purse p ORDER BY id)::text), array(SELECT s::text FROM seat s ORDER BY id)";
    let write = async {
        let expected = psql(&it.shop, &format!("{SHUFFLE}; {rows}")).await;
        wait_until("the copy to follow", async || psql(&it.copy, rows).await == expected).await;
    };
    let read = async {
        let sums = "SELECT count(*), sum(cents) FROM (SELECT cents FROM purse UNION ALL SELECT cents FROM seat) it";
        loop {
            assert_eq!(psql(&it.copy, sums).await, "20|0");
        }
    };
    tokio::select! { () = write => {}, () = read => {} }
    // Applying each change by itself would have written the row each time.
    let written = "DO $$ BEGIN FOR n IN 1..5000 LOOP UPDATE purse SET cents = cents + 1 WHERE id = 1; END LOOP; END $$";
    let expected = psql(&it.shop, &format!("{written}; {rows}")).await;
    wait_until("the copy to follow", async || psql(&it.copy, rows).await == expected).await;
    let command = psql(&it.copy, "SELECT cmin FROM purse WHERE id = 1").await;
    assert!(command.parse::<u32>().unwrap() < 100, "{command}");
    it.cut_over().await;
}

#[tokio::test]
async fn a_check_that_reads_another_table_gets_the_changes_in_their_order() {
    let schema = "SET ROLE app; CREATE TABLE port (id int PRIMARY KEY);
        CREATE FUNCTION is_port(int) RETURNS bool STABLE RETURN EXISTS (SELECT FROM public.port WHERE id = $1);
        CREATE TABLE visit (port int PRIMARY KEY CHECK (is_port(port)))";
    let (it, _follower) = Move::followed_with(schema).await;
    psql(&it.shop, "BEGIN; INSERT INTO port VALUES (1); INSERT INTO visit VALUES (1); DELETE FROM port; COMMIT").await;
    wait_until("the copy to follow", async || psql(&it.copy, "TABLE visit").await == "1").await;
}
