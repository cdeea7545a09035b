//! Comparing beforehand, and what must still fail the cutover.

use testkit::{connect, psql, wait_until};

use super::Move;

/// Large enough for its rows to be looked up by key.
const LEDGER: &str = "SET ROLE app; CREATE TYPE side AS ENUM ('debit', 'credit');
    CREATE TABLE ledger (book text, id int, side side, amount int, PRIMARY KEY (book, id)) PARTITION BY LIST (book);
    CREATE TABLE ledger_all PARTITION OF ledger DEFAULT;
    INSERT INTO ledger SELECT E'it''s\\n\\\\ é', n, 'debit', n FROM generate_series(1, 40000) n";

const IS_COMPARED: &str =
    "SELECT NOT EXISTS (SELECT FROM tidemark_import.changed WHERE relation ~ 'ledger')
    AND EXISTS (SELECT FROM tidemark_import.proofs WHERE relation ~ 'ledger' AND seal IS NOT NULL)";

impl Move {
    async fn change_ledger(&self, changes: &str) {
        let sum = "SELECT count(*), sum(amount), sum(id) FROM ledger";
        let expected = psql(&self.shop, &format!("{changes}; {sum}")).await;
        wait_until("the copy to follow", async || psql(&self.copy, sum).await == expected).await;
    }

    async fn wait_for_comparison(&self) {
        wait_until("the comparison", async || psql(&self.copy, IS_COMPARED).await == "t").await;
    }
}

#[tokio::test]
async fn a_cutover_reads_only_the_rows_that_have_changed_since_the_last_comparison() {
    let (it, mut follower) = Move::followed_with(LEDGER).await;
    it.change_ledger("UPDATE ledger SET amount = 0 WHERE id < 100").await;
    it.wait_for_comparison().await;
    follower.kill().await.unwrap();
    let changes = "UPDATE ledger SET id = -id WHERE id = 7; DELETE FROM ledger WHERE id IN (8, 9);
        INSERT INTO ledger VALUES ('new', 1, 'credit', 1)";
    psql(&it.shop, &format!("{changes}; SELECT pg_stat_force_next_flush()")).await;
    // A session reports what it has read as it ends.
    let read = async || {
        let others = "SELECT count(*) FROM pg_stat_activity WHERE datname = 'shop' AND pid <> pg_backend_pid() AND backend_type = 'client backend'";
        wait_until("its sessions to end", async || psql(&it.shop, others).await == "0").await;
        let rows = "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_user_tables WHERE relname = 'ledger_all'";
        psql(&it.shop, rows).await.parse::<u64>().unwrap()
    };
    let before = read().await;
    let said = it.cluster.tidemark(&["cutover", &it.as_mover]).await;
    assert!(said.contains("equals its source: 39999 rows"), "{said}");
    let rows = read().await - before;
    assert!((1..20_000).contains(&rows), "{rows}");
}

#[tokio::test]
async fn a_row_that_is_changed_in_the_copy_after_its_comparison_fails_every_cutover() {
    let (it, _follower) = Move::followed_with(LEDGER).await;
    let unseen = "ALTER TABLE ledger_all DISABLE TRIGGER ALL; UPDATE ledger_all SET amount = -amount WHERE id = 30000;
        ALTER TABLE ledger_all ENABLE TRIGGER ALL, ENABLE ALWAYS TRIGGER tidemark_import_witness";
    let swap = "ALTER TYPE side RENAME VALUE 'debit' TO 'other'; ALTER TYPE side RENAME VALUE 'credit' TO 'debit';
        ALTER TYPE side RENAME VALUE 'other' TO 'credit'";
    // Each undoes itself.
    let changes = [
        "UPDATE ledger SET amount = -amount WHERE id = 30000",
        "ALTER TABLE ledger ALTER amount TYPE int USING -amount",
        unseen,
        swap,
    ];
    let mut before = String::new();
    for (round, change) in changes.into_iter().enumerate() {
        it.change_ledger(&format!("UPDATE ledger SET amount = 0 WHERE id = {round} + 1")).await;
        let proof = "SELECT seal FROM tidemark_import.proofs WHERE relation ~ 'ledger'";
        it.wait_for_comparison().await;
        wait_until("a new proof", async || psql(&it.copy, proof).await != before).await;
        before = psql(&it.copy, proof).await;
        let change = format!("SET session_replication_role = replica; {change}");
        psql(&it.copy, &change).await;
        for _ in 0..if round == 0 { 2 } else { 1 } {
            let said = it.refusal(&["cutover"]).await;
            assert!(said.contains("the copy of public.ledger_all differs"), "{change}: {said}");
        }
        psql(&it.copy, &change).await;
    }
    it.cut_over().await;
}

#[tokio::test]
async fn a_change_that_was_applied_wrongly_fails_the_cutover() {
    let (it, mut follower) = Move::followed_with(LEDGER).await;
    let as_cutover = connect(&it.copy).await;
    as_cutover.batch_execute("SELECT pg_advisory_lock(x'746d636f'::int)").await.unwrap();
    it.change_ledger("UPDATE ledger SET amount = 0 WHERE id = 5").await;
    follower.kill().await.unwrap();
    let as_follower = "SET session_replication_role = replica; SET tidemark_import.applying = 'public.ledger_all'";
    psql(&it.copy, &format!("{as_follower}; UPDATE ledger_all SET side = 'credit' WHERE id = 5"))
        .await;
    let said = it.refusal(&["cutover"]).await;
    assert!(said.contains("ledger_all differs from the source in a row that"), "{said}");
}

#[tokio::test]
async fn a_row_that_is_changed_in_the_copy_during_the_cutover_fails_it() {
    let (it, _follower) = Move::followed_with(LEDGER).await;
    let writer = connect(&it.copy).await;
    let write = "SET session_replication_role = replica; BEGIN; DELETE FROM ledger WHERE id = 5";
    writer.batch_execute(write).await.unwrap();
    let commit = async {
        // The follower may be waiting for the cutover meanwhile.
        let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted AND mode = 'AccessExclusiveLock' AND relation::regclass::text ~ 'ledger'";
        wait_until("the cutover", async || psql(&it.copy, waiting).await == "1").await;
        writer.batch_execute("COMMIT").await.unwrap();
    };
    let (said, ()) = tokio::join!(it.refusal(&["cutover"]), commit);
    assert!(said.contains("the copy was changed while it was compared"), "{said}");
    assert!(it.refusal(&["cutover"]).await.contains("ledger_all differs"));
}

#[tokio::test]
async fn a_table_is_shown_equal_while_the_source_writes_it() {
    let (it, _follower) = Move::followed_with(LEDGER).await;
    let writer = connect(&it.shop).await;
    let write = async {
        for n in 1.. {
            let change = format!(
                "UPDATE ledger SET amount = amount + 1 WHERE id = 1; INSERT INTO ledger VALUES ('new', {n}, 'credit', 0); SELECT pg_sleep(0.01)"
            );
            writer.batch_execute(&change).await.unwrap();
        }
    };
    // Once by all its rows, and once by their keys.
    let compare = async {
        psql(&it.copy, "SET session_replication_role = replica; UPDATE tidemark_import.proofs SET seal = 'lost'").await;
        let proof = "SELECT coalesce(seal, 'differs') <> 'lost', seal IS NOT NULL, batch FROM tidemark_import.proofs WHERE relation ~ 'ledger'";
        let mut last = String::new();
        for _ in 0..2 {
            let is_new = |now: String| now.starts_with('t') && now != last;
            wait_until("a comparison", async || is_new(psql(&it.copy, proof).await)).await;
            last = psql(&it.copy, proof).await;
            assert!(last.starts_with("t|t|"), "{last}");
        }
    };
    tokio::select! { () = write => {}, () = compare => {} }
    writer.batch_execute("").await.unwrap();
    let rows = psql(&it.shop, "SELECT count(*) FROM ledger").await;
    let said = it.cluster.tidemark(&["cutover", &it.as_mover]).await;
    assert!(said.contains(&format!("equals its source: {rows} rows")), "{said}");
}
