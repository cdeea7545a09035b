//! What following must not do to the source, and what the source may do.

use testkit::{connect, psql, run, wait_until};
use tokio::process::Command;

use super::{Move, ROUND};

#[tokio::test]
async fn the_reader_confirms_nothing_and_still_lets_the_source_forget() {
    let (it, _follower) = Move::followed_with("ALTER SYSTEM SET wal_sender_timeout = '5s'").await;
    it.write_and_wait().await;
    let written = psql(&it.shop, "SELECT pg_current_wal_lsn()").await;
    // Only one that has confirmed a position can be taken for a synchronous standby.
    let confirmed = "SELECT count(flush_lsn) FROM pg_stat_replication";
    let is_past =
        format!("SELECT min(confirmed_flush_lsn) > '{written}' FROM pg_replication_slots");
    wait_until("all slots to move on", async || {
        assert_eq!(psql(&it.shop, confirmed).await, "0");
        psql(&it.shop, &is_past).await == "t"
    })
    .await;
    it.write_and_wait().await;
    it.cut_over().await;
}

#[tokio::test]
async fn a_job_at_the_source_is_never_the_victim_of_a_deadlock() {
    let schema = "SET ROLE app; CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM item";
    let (it, _follower) = Move::followed_with(schema).await;
    let job = connect(&it.shop).await;
    for first in ["TRUNCATE code", "REFRESH MATERIALIZED VIEW total"] {
        job.batch_execute(&format!("BEGIN; {first}")).await.unwrap();
        // Only a change of the catalogs brings a dump. This one leaves the schema as it is.
        psql(&it.shop, "ALTER FUNCTION quoted COST 100").await;
        // By then the dump has made its own one search for a deadlock.
        let waiting = "SELECT count(*) FROM pg_locks WHERE waitstart < now() - interval '1.5s'";
        wait_until("a dump to wait", async || psql(&it.shop, waiting).await == "1").await;
        job.batch_execute("TRUNCATE event; COMMIT").await.unwrap();
    }
    it.cut_over().await;
}

#[tokio::test]
async fn a_source_that_was_put_back_stops_it_however_far_it_has_written_since() {
    let (mut it, mut follower) = Move::followed().await;
    let (data, kept) = (it.server.data(), it.server.data().with_extension("kept"));
    it.server.crash();
    run(Command::new("cp").arg("-a").args([&data, &kept])).await;
    it.crash_source().await;
    it.write_and_wait().await;
    follower.kill().await.unwrap();
    it.server.crash();
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(kept, data).unwrap();
    it.crash_source().await;
    for command in [&["cutover"][..], &["import", "--follow"]] {
        let said = it.refusal(command).await;
        assert!(said.contains("gone back to an earlier state"), "{said}");
        psql(&it.shop, &format!("{ROUND}; {ROUND}")).await;
    }
}
