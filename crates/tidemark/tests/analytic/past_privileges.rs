//! At an old position a role reads only what today's grants give it.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use testkit::Cluster;
use tokio_postgres::Client;

use crate::access::session_of;
use crate::{answer, attempt, refusal};

const ROLES: [&str; 3] = ["ann", "bo", "cy"];
const STEPS: usize = 60;
const STEPS_PER_POSITION: usize = 12;

/// Every cell gets a value of its own, and no statement of a history changes one.
const ORACLE: &str = r#"
    CREATE ROLE ann LOGIN PASSWORD 'x'; CREATE ROLE bo LOGIN PASSWORD 'x'; CREATE ROLE cy LOGIN PASSWORD 'x';
    CREATE VIEW relations AS
        SELECT oid::regclass::text AS name, relowner AS owner, relkind, oid FROM pg_class
        WHERE relnamespace::regnamespace::text ~ '^s\d' AND relkind IN ('r', 'p', 'v');
    CREATE VIEW columns AS
        SELECT relations.*, attname::text FROM relations JOIN pg_attribute ON attrelid = oid
        WHERE attnum > 0 AND NOT attisdropped AND attname <> 'k';
    GRANT SELECT ON columns TO PUBLIC;
    CREATE FUNCTION cells() RETURNS TABLE (cell text, owner oid) LANGUAGE plpgsql AS $$
    DECLARE it record;
    BEGIN FOR it IN SELECT * FROM columns WHERE relkind = 'r' LOOP
        EXECUTE format('UPDATE ONLY %s SET %I = gen_random_uuid() WHERE %2$I IS NULL', it.name, it.attname);
        RETURN QUERY EXECUTE format('SELECT %I, %s::oid FROM ONLY %s', it.attname, it.owner, it.name);
    END LOOP; END $$;
    CREATE FUNCTION readable() RETURNS SETOF text LANGUAGE plpgsql AS $$
    DECLARE it record;
    BEGIN FOR it IN TABLE columns LOOP BEGIN
        RETURN QUERY EXECUTE format('SELECT %I FROM %s', it.attname, it.name);
    EXCEPTION WHEN insufficient_privilege THEN END; END LOOP; END $$"#;

const BEGINNING: &str = "
    DROP SCHEMA IF EXISTS s0, s1, s2 CASCADE; CREATE SCHEMA s0; CREATE SCHEMA s1;
    GRANT USAGE ON SCHEMA s0, s1 TO PUBLIC;
    CREATE TABLE s0.p (k int, a text, b text) PARTITION BY LIST (k);
    CREATE TABLE s0.t0 PARTITION OF s0.p FOR VALUES IN (0); INSERT INTO s0.t0 VALUES (0);
    CREATE TABLE s0.t1 (LIKE s0.p); INSERT INTO s0.t1 VALUES (1);
    CREATE TABLE s0.t2 () INHERITS (s0.t1); INSERT INTO s0.t2 VALUES (2);
    CREATE TABLE s1.t0 (LIKE s0.p); INSERT INTO s1.t0 VALUES (0);
    CREATE VIEW s0.v0 AS SELECT a FROM s1.t0; CREATE VIEW s0.v1 AS SELECT a FROM s0.v0;
    GRANT SELECT ON s0.p, s0.t1, s0.v0 TO ann; GRANT SELECT ON s0.v1, s1.t0 TO bo";

/// Many do not fit the moment, and fail. Each `$name` is drawn once for a line.
const CHANGES: &[&str] = &[
    "GRANT SELECT ON $any TO $role",
    "GRANT SELECT ON $any TO $role",
    "GRANT SELECT ($column) ON $any TO $role",
    "REVOKE SELECT ON $any FROM $role",
    "GRANT $role TO $other_role",
    "REVOKE $role FROM $other_role",
    "GRANT USAGE ON SCHEMA $schema TO $role",
    "REVOKE USAGE ON SCHEMA $schema FROM PUBLIC, $role",
    "ALTER SCHEMA $schema RENAME TO $other_schema",
    "CREATE SCHEMA $schema",
    "ALTER TABLE $any OWNER TO $role",
    "ALTER TABLE $any SET SCHEMA $schema",
    "ALTER TABLE $table RENAME TO t$digit",
    "CREATE TABLE $table (k int, a text, b text); INSERT INTO $table VALUES ($digit)",
    "DROP TABLE $table CASCADE",
    "ALTER TABLE $any DROP COLUMN $column CASCADE",
    "ALTER TABLE $any ADD COLUMN $column text",
    "ALTER TABLE $any RENAME a TO z; ALTER TABLE $any RENAME b TO a; ALTER TABLE $any RENAME z TO b",
    "ALTER TABLE s0.p ATTACH PARTITION $table FOR VALUES IN ($digit)",
    "ALTER TABLE s0.p DETACH PARTITION $table",
    "ALTER TABLE $table INHERIT $other_table",
    "ALTER TABLE $table NO INHERIT s0.t1",
    "ALTER TABLE $any ENABLE ROW LEVEL SECURITY",
    "ALTER TABLE $any DISABLE ROW LEVEL SECURITY",
    "CREATE OR REPLACE VIEW s0.v$digit AS SELECT $column AS a FROM $any",
    "CREATE OR REPLACE VIEW s0.v0 AS SELECT a FROM s1.t0",
    "ALTER VIEW s0.v$digit SET (security_invoker)",
    "DROP VIEW s0.v$digit CASCADE",
];

fn draw_change(random: &mut StdRng) -> String {
    let tables = ["s0.t0", "s0.t1", "s0.t2", "s1.t0", "s1.t1", "s2.t0"];
    let any = [&tables[..], &["s0.p", "s0.p", "s0.v0", "s0.v1"]].concat();
    let choices: [(&str, &[&str]); 9] = [
        ("$any", &any),
        ("$table", &tables),
        ("$other_table", &tables),
        ("$role", &ROLES),
        ("$other_role", &ROLES),
        ("$schema", &["s0", "s1", "s2"]),
        ("$other_schema", &["s1", "s2"]),
        ("$column", &["a", "b"]),
        ("$digit", &["0", "1", "2"]),
    ];
    let change = CHANGES[random.random_range(0..CHANGES.len())].to_owned();
    choices.iter().fold(change, |it, (name, from)| it.replace(name, from.choose(random).unwrap()))
}

async fn lines(client: &Client, sql: &str) -> BTreeSet<String> {
    answer(client, sql).await.lines().map(str::to_owned).collect()
}

/// PostgreSQL is the judge. A role may see a cell that some query would show it today, and a cell
/// that no longer exists if it has the privileges of the role that owned it.
#[tokio::test]
async fn no_history_shows_a_role_what_it_could_not_read_today() {
    let cluster = Cluster::start().await;
    let admin = cluster.connect().await;
    answer(&admin, ORACLE).await;
    let (mut shown, mut refused) = (0, 0);
    for seed in testkit::differential::generate::seeds(12) {
        let (random, mut history, mut pasts) = (&mut StdRng::seed_from_u64(seed), vec![], vec![]);
        answer(&admin, BEGINNING).await;
        for step in 0..STEPS {
            if step % STEPS_PER_POSITION == 0 {
                let cells = lines(&admin, "SELECT * FROM cells()").await;
                let queries = "SELECT format('SELECT %I FROM %s', attname, name) FROM columns";
                let position = answer(&admin, "SELECT pg_current_wal_lsn()").await;
                history.push(format!("-- {position}"));
                pasts.push((position, cells, lines(&admin, queries).await));
            }
            let change = draw_change(random);
            history.extend(attempt(&admin, &change).await.is_ok().then_some(change));
        }
        let existing = lines(&admin, "SELECT cell FROM cells()").await;
        for role in ROLES {
            let read = format!("SET LOCAL ROLE {role}; SELECT readable()");
            let readable = lines(&admin, &read).await;
            let held =
                format!("SELECT oid FROM pg_roles WHERE pg_has_role('{role}', oid, 'USAGE')");
            let held = lines(&admin, &held).await;
            let reader = session_of(&cluster, &format!("{role}:x")).await;
            for (position, cells, queries) in &pasts {
                answer(&reader, &format!("SET tidemark.read_at = '{position}'")).await;
                for query in queries {
                    let outcome = attempt(&reader, query).await;
                    let case = || format!("{role}: {query} at {position}\n{}", history.join(";\n"));
                    if let Err((code, message)) = &outcome {
                        assert!(code == "42501" || code == "0A000", "{message} for {}", case());
                        refused += 1;
                    }
                    for cell in outcome.iter().flat_map(|it| it.lines()) {
                        let was_own = held.iter().any(|it| cells.contains(&format!("{cell}|{it}")));
                        let is_allowed =
                            readable.contains(cell) || was_own && !existing.contains(cell);
                        assert!(is_allowed, "seed {seed} leaks to {}", case());
                        shown += 1;
                    }
                }
            }
        }
    }
    assert!(shown > 100 && refused > 100, "{shown} cells were shown, {refused} queries refused");
}

#[tokio::test]
async fn a_grant_follows_its_table_and_what_is_gone_is_its_owners() {
    let cluster = Cluster::start().await;
    let admin = cluster.connect().await;
    let setup = "
        CREATE ROLE ann LOGIN PASSWORD 'x'; CREATE ROLE bo LOGIN PASSWORD 'x';
        CREATE SCHEMA closed; CREATE SCHEMA own AUTHORIZATION bo;
        CREATE TABLE own.pay AS SELECT 'al' AS name, 7 AS salary; ALTER TABLE own.pay OWNER TO bo;
        CREATE TABLE parent (n int); CREATE TABLE heir () INHERITS (parent); INSERT INTO heir VALUES (1);
        CREATE TABLE secret AS SELECT 2 AS n; CREATE VIEW shown AS TABLE secret;
        GRANT USAGE ON SCHEMA own TO ann; GRANT SELECT ON own.pay, parent, shown TO ann";
    answer(&admin, setup).await;
    let past = format!("SET tidemark.read_at = '{}'", cluster.position().await);
    cluster.olap("SELECT").await;
    let (ann, bo) = (session_of(&cluster, "ann:x").await, session_of(&cluster, "bo:x").await);
    let replace_secret = "ALTER TABLE secret RENAME TO old; CREATE TABLE secret (n int);
        CREATE OR REPLACE VIEW shown AS TABLE secret";
    for (change, reader, query, expected) in [
        ("ALTER TABLE own.pay RENAME TO wages", &ann, "TABLE own.pay", "al|7"),
        ("VACUUM (FULL, FREEZE) pg_attribute, own.wages", &ann, "TABLE own.pay", "al|7"),
        ("ALTER TABLE own.wages DROP salary", &ann, "TABLE own.pay", "42501"),
        ("", &ann, "SELECT name FROM own.pay", "al"),
        ("", &bo, "TABLE own.pay", "al|7"),
        ("ALTER TABLE own.wages SET SCHEMA closed", &ann, "SELECT name FROM own.pay", "42501"),
        ("DROP SCHEMA own, closed CASCADE", &ann, "SELECT count(*) FROM own.pay", "42501"),
        ("GRANT pg_read_all_data TO ann", &ann, "SELECT name FROM own.pay", "42501"),
        ("REVOKE pg_read_all_data FROM ann", &bo, "TABLE own.pay", "al|7"),
        ("", &ann, "TABLE parent", "1"),
        ("ALTER TABLE heir NO INHERIT parent", &ann, "SELECT count(*) FROM parent", "42501"),
        ("", &ann, "SELECT count(*) FROM ONLY parent", "0"),
        ("GRANT SELECT ON heir TO ann", &ann, "TABLE parent", "1"),
        ("", &ann, "TABLE shown", "2"),
        (replace_secret, &ann, "TABLE shown", "42501"),
    ] {
        answer(&admin, change).await;
        answer(reader, &past).await;
        let outcome = attempt(reader, query).await.unwrap_or_else(|(code, _)| code);
        assert_eq!(outcome, expected, "{query} after {change:?}");
    }

    answer(&admin, "DROP ROLE bo; CREATE ROLE bo LOGIN PASSWORD 'x'").await;
    let namesake = session_of(&cluster, "bo:x").await;
    assert_eq!(refusal(&namesake, &format!("{past}; TABLE own.pay")).await, "42501");
    answer(&admin, "ALTER ROLE bo CREATEDB; SET ROLE bo").await;
    assert_eq!(refusal(&admin, "CREATE DATABASE impostor OID 20000").await, "0A000");
}

#[tokio::test]
async fn the_catalogs_of_then_lend_no_privilege_of_then() {
    let cluster = Cluster::start().await;
    let admin = cluster.connect().await;
    let catalogs = ["pg_stats", "pg_statistic", "pg_authid", "pg_shadow", "pg_user_mappings"];
    answer(&admin, "CREATE ROLE ann SUPERUSER LOGIN PASSWORD 'x'").await;
    // The failed cast would quote the catalog, which the query does not name.
    for catalog in catalogs {
        let check = format!("table_to_xml('{catalog}', true, true, '')::text::int > 0");
        answer(&admin, &format!("CREATE DOMAIN via_{catalog} AS int CHECK ({check})")).await;
    }
    let past = cluster.position().await;
    answer(&admin, "ALTER ROLE ann NOSUPERUSER").await;
    let ann = session_of(&cluster, "ann:x").await;
    answer(&ann, &format!("SET tidemark.read_at = '{past}'")).await;
    for catalog in catalogs {
        let query = format!("SELECT 1::via_{catalog} FROM pg_am");
        assert_eq!(refusal(&ann, &query).await, "0A000", "{query}");
    }
    assert_eq!(answer(&ann, "SELECT usename FROM pg_user ORDER BY 1").await, "ann\npostgres");
}
