//! What must be equal before writers are let in.

use testkit::{connect, psql, wait_until};

use super::{KEPT, Move};

const ROLES: &str = "
    SELECT rolname, rolsuper, rolcanlogin, rolpassword, nullif(rolvaliduntil, 'infinity') IS NULL,
           array(SELECT (roleid::regrole, admin_option)::text FROM pg_auth_members WHERE member = r.oid ORDER BY 1),
           array(SELECT setconfig::text FROM pg_db_role_setting WHERE setrole = r.oid ORDER BY 1),
           has_parameter_privilege(oid, 'log_statement', 'SET')
    FROM pg_authid r WHERE oid >= 16384 ORDER BY 1";

async fn assert_read_only(it: &Move) {
    let error = connect(&it.copy).await.batch_execute("DELETE FROM cart").await.unwrap_err();
    assert_eq!(error.code().unwrap().code(), "25006");
}

#[tokio::test]
async fn no_cutover_lets_writers_in_while_a_row_differs() {
    let (it, _follower) = Move::followed().await;
    it.write_and_wait().await;
    let shift =
        |by| format!("SET session_replication_role = replica; UPDATE item SET n = n + {by}");
    psql(&it.copy, &shift(1)).await;
    for _ in 0..2 {
        let said = it.refusal(&["cutover"]).await;
        assert!(said.contains("the copy of public.item differs"), "{said}");
        assert_read_only(&it).await;
    }
    psql(&it.copy, &shift(-1)).await;
    it.cut_over().await;
}

#[tokio::test]
async fn every_cutover_reports_a_writer_that_was_left_at_the_source() {
    assert_reported(Move::followed().await, "UPDATE item SET n = 7", "written after the cutover")
        .await;
}

#[tokio::test]
async fn every_cutover_reports_a_late_write_that_no_slot_shows() {
    let view = "SET ROLE app; CREATE MATERIALIZED VIEW drawn AS SELECT random()";
    for write in ["SELECT nextval('item_id_seq')", "REFRESH MATERIALIZED VIEW drawn"] {
        assert_reported(Move::followed_with(view).await, write, "written after the cutover").await;
    }
}

#[tokio::test]
async fn every_cutover_reports_a_late_table() {
    let table = "CREATE TABLE late (id int PRIMARY KEY); ALTER TABLE late OWNER TO app; INSERT INTO late VALUES (1)";
    assert_reported(Move::followed().await, table, "schema has changed: late").await;
}

#[tokio::test]
async fn a_write_while_the_cutover_waits_for_a_reader_keeps_the_copy_read_only() {
    let view = "SET ROLE app; CREATE MATERIALIZED VIEW drawn AS SELECT random()";
    let (it, mut follower) = Move::followed_with(view).await;
    it.write_and_wait().await;
    follower.kill().await.unwrap();
    for (write, complaint, undoing) in [
        ("UPDATE item SET n = 7", "still being written", ""),
        ("SELECT nextval('item_id_seq')", "item_id_seq was written", ""),
        ("REFRESH MATERIALIZED VIEW drawn", "drawn was written", ""),
        ("SELECT lo_create(7)", "large objects", "SELECT lo_unlink(7)"),
        ("CREATE VIEW late AS SELECT", "schema has changed: late", "DROP VIEW late"),
    ] {
        let write =
            beside_the_waiting_cutover(&it, async || drop(psql(&it.shop, write).await)).await;
        let (said, ()) = tokio::join!(it.refusal(&["cutover"]), write);
        assert!(said.contains(complaint) && !said.contains("Writers may"), "{said}");
        assert_read_only(&it).await;
        psql(&it.shop, undoing).await;
    }
    it.cut_over().await;
}

#[tokio::test]
async fn rights_that_change_while_the_cutover_waits_for_a_reader_come_over() {
    let (it, mut follower) = Move::followed_with("CREATE ROLE clerk IN ROLE app").await;
    follower.kill().await.unwrap();
    let change = "REVOKE app FROM clerk; REVOKE USAGE ON LANGUAGE sql FROM PUBLIC";
    let change = beside_the_waiting_cutover(&it, async || drop(psql(&it.shop, change).await)).await;
    let cutover = ["cutover", &it.as_mover];
    tokio::join!(it.cluster.tidemark(&cutover), change);
    let rights = "SELECT pg_has_role('clerk', 'app', 'MEMBER'), has_language_privilege('clerk', 'sql', 'USAGE')";
    assert_eq!(psql(&it.copy, rights).await, "f|f");
}

#[tokio::test]
async fn a_temporary_table_at_the_source_does_not_put_the_cutover_off() {
    let (it, mut follower) = Move::followed().await;
    follower.kill().await.unwrap();
    let monitor = connect(&it.shop).await;
    let table = "CREATE TEMP TABLE scratch (id serial PRIMARY KEY, note text NOT NULL DEFAULT '' CHECK (note <> 'x'))";
    let change =
        beside_the_waiting_cutover(&it, async || monitor.batch_execute(table).await.unwrap()).await;
    let mut cutover = it.cluster.command(&["cutover", &it.as_mover]);
    let (output, ()) = tokio::join!(cutover.output(), change);
    let said = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(said.contains("Writers may now") && !said.contains("compared again"), "{said}");
}

fn waiters(table: &str) -> String {
    format!("SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = '{table}'::regclass")
}

/// Takes a reader's lock in the copy. What it gives does the `work` once a cutover waits for that, and then lets it go on.
async fn beside_the_waiting_cutover(
    it: &Move,
    work: impl AsyncFnOnce(),
) -> impl Future<Output = ()> {
    let reader = connect(&it.copy).await;
    reader.batch_execute("BEGIN; LOCK event IN ACCESS SHARE MODE").await.unwrap();
    async move {
        wait_until("the cutover", async || psql(&it.copy, &waiters("event")).await == "1").await;
        work().await;
        reader.batch_execute("COMMIT").await.unwrap();
    }
}

/// The write comes when writers have been let in, and before the source is released.
async fn assert_reported(
    (it, mut follower): (Move, tokio::process::Child),
    late_write: &str,
    complaint: &str,
) {
    const PROGRESS: &str = "tidemark_import.progress";
    follower.kill().await.unwrap();
    let (holder, is_waiting) = (connect(&it.copy).await, tokio::sync::Notify::new());
    let reader = beside_the_waiting_cutover(&it, async || {
        is_waiting.notify_one();
        wait_until("the holder", async || psql(&it.copy, &waiters(PROGRESS)).await == "1").await;
    });
    let reader = reader.await;
    let write_late = async {
        is_waiting.notified().await;
        holder.batch_execute(&format!("BEGIN; LOCK {PROGRESS}")).await.unwrap();
        psql(&it.shop, late_write).await;
        holder.batch_execute("COMMIT").await.unwrap();
    };
    let (first, ..) = tokio::join!(it.refusal(&["cutover"]), reader, write_late);
    for said in [first, it.refusal(&["cutover"]).await] {
        assert!(said.contains("takes writes") && said.contains(complaint), "{said}");
    }
    it.cluster.tidemark(&["import", "--abandon", &it.as_mover]).await;
    assert_eq!(psql(&it.shop, KEPT).await, "0");
    assert_eq!(psql(&it.copy, "SELECT to_regnamespace('tidemark_import') IS NULL").await, "t");
}

#[tokio::test]
async fn a_cutover_brings_roles_settings_and_views_up_to_date() {
    let mut it = Move::prepare().await;
    it.as_mover = it.shop.clone();
    let before = r#"CREATE ROLE boss SUPERUSER LOGIN PASSWORD 'old'; CREATE ROLE gone LOGIN IN ROLE app;
        CREATE ROLE "it's ""odd""" PASSWORD 'old' VALID UNTIL '2040-01-01' IN ROLE pg_read_all_data;
        GRANT app TO boss WITH ADMIN OPTION; GRANT SET ON PARAMETER log_statement TO app, gone;
        GRANT CREATE ON DATABASE shop TO gone, mover WITH GRANT OPTION; ALTER ROLE app SET work_mem = '8MB';
        CREATE TABLE memo (id int PRIMARY KEY); ALTER TABLE memo OWNER TO boss; SET ROLE app;
        CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM item; CREATE UNIQUE INDEX ON total (count);
        CREATE MATERIALIZED VIEW emptied AS SELECT 1; CREATE MATERIALIZED VIEW filled AS SELECT 1 WITH NO DATA"#;
    let _follower = it.begin_with(before).await;
    it.write_and_wait().await;
    let changes = r#"ALTER ROLE boss NOSUPERUSER PASSWORD 'new'; REVOKE ADMIN OPTION FOR app FROM boss;
        DROP OWNED BY gone; DROP ROLE gone; REVOKE SET ON PARAMETER log_statement FROM app; ALTER ROLE app RESET ALL;
        ALTER ROLE "it's ""odd""" PASSWORD NULL VALID UNTIL 'infinity'; REVOKE pg_read_all_data FROM "it's ""odd""";
        CREATE ROLE late LOGIN PASSWORD 'p' IN ROLE app; ALTER ROLE late IN DATABASE shop SET search_path = "a, b", c;
        REVOKE CONNECT ON DATABASE shop FROM PUBLIC; REVOKE GRANT OPTION FOR CREATE ON DATABASE shop FROM mover;
        ALTER DATABASE shop SET TimeZone = 'Asia/Tokyo'; ALTER DATABASE shop RESET DateStyle; ALTER DATABASE shop OWNER TO late;
        GRANT CONNECT ON DATABASE shop TO app;
        REFRESH MATERIALIZED VIEW total; REFRESH MATERIALIZED VIEW filled; REFRESH MATERIALIZED VIEW emptied WITH NO DATA"#;
    psql(&it.shop, changes).await;
    it.cut_over().await;
    assert_eq!(psql(&it.copy, ROLES).await, psql(&it.shop, ROLES).await);
    let views = "SELECT * FROM total, filled";
    assert_eq!(psql(&it.copy, views).await, psql(&it.shop, views).await);
}

#[tokio::test]
async fn a_cutover_neither_overwrites_nor_accepts_a_role_that_the_cluster_had() {
    let mut it = Move::prepare().await;
    it.cluster.psql("CREATE ROLE clerk BYPASSRLS").await;
    let _follower = it.begin_with("CREATE ROLE clerk").await;
    let said = it.refusal(&["cutover"]).await;
    assert!(said.contains("the role clerk's BYPASSRLS"), "{said}");
    assert_read_only(&it).await;

    it.cluster.psql("ALTER ROLE clerk NOBYPASSRLS CONNECTION LIMIT 3 PASSWORD 'own'").await;
    it.cut_over().await;
    let own = "SELECT rolconnlimit, rolpassword IS NOT NULL FROM pg_authid WHERE rolname = 'clerk'";
    assert_eq!(it.cluster.psql(own).await, "3|t");
}

#[tokio::test]
async fn a_copy_that_has_no_record_of_the_roles_is_cut_over_only_with_equal_ones() {
    let (it, _follower) = Move::followed_with("CREATE ROLE clerk IN ROLE app").await;
    psql(&it.copy, "ALTER TABLE tidemark_import.origin DROP IF EXISTS rights").await;
    psql(&it.shop, "REVOKE app FROM clerk").await;
    let said = it.refusal(&["cutover"]).await;
    assert!(said.contains("the role clerk's membership in app"), "{said}");
    psql(&it.copy, "REVOKE app FROM clerk").await;
    it.cut_over().await;
}

#[tokio::test]
async fn a_cutover_leaves_the_manuals_fence_behind_and_stops_at_any_other() {
    let (it, _follower) = Move::followed_with("CREATE ROLE till LOGIN IN ROLE app").await;
    for (fence, undoing) in [
        ("ALTER ROLE till CONNECTION LIMIT 0", "ALTER ROLE till CONNECTION LIMIT -1"),
        ("ALTER ROLE till VALID UNTIL '2000-01-01'", "ALTER ROLE till VALID UNTIL 'infinity'"),
        ("ALTER ROLE till SET default_transaction_read_only = yes", "ALTER ROLE till RESET ALL"),
        ("REVOKE app FROM till", "GRANT app TO till"),
    ] {
        psql(&it.shop, fence).await;
        let said = it.refusal(&["cutover"]).await;
        assert!(
            said.contains("from writing the copy: till.") && !said.contains("Comparing"),
            "{said}"
        );
        psql(&it.shop, undoing).await;
    }
    for side in [&it.shop, &it.copy] {
        psql(side, "ALTER ROLE till NOLOGIN").await;
    }
    // A first copy that is made behind the fence has it too.
    for side in [&it.shop, &it.copy] {
        psql(side, "ALTER DATABASE shop SET default_transaction_read_only = on").await;
    }
    assert!(it.refusal(&["cutover"]).await.contains("undo it in the cluster"));
    it.cluster.psql("ALTER DATABASE shop RESET default_transaction_read_only").await;
    it.cluster.tidemark(&["cutover", &it.as_mover]).await;
    psql(&it.copy, "DELETE FROM cart").await;
    assert_eq!(psql(&it.shop, KEPT).await, "0");
}

#[tokio::test]
async fn a_cutover_changes_no_role_that_another_database_lives_on() {
    let (it, _follower) =
        Move::followed_with("CREATE ROLE theirs LOGIN; CREATE ROLE shared LOGIN IN ROLE app").await;
    psql(
        &it.cluster.url(),
        "CREATE DATABASE wiki OWNER theirs; GRANT CREATE ON DATABASE wiki TO shared",
    )
    .await;
    psql(&it.shop, "ALTER ROLE theirs NOLOGIN; DROP ROLE shared").await;
    let said = it.refusal(&["cutover"]).await;
    assert!(said.contains("the role shared's existence") && !said.contains("theirs"), "{said}");
    it.cluster.psql("REVOKE app FROM shared").await;
    it.cut_over().await;
    let logins = "SELECT count(*) FROM pg_user WHERE usename IN ('theirs', 'shared')";
    assert_eq!(it.cluster.psql(logins).await, "2");
}
