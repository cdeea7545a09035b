//! Statements whose answer depends on more than a query's own text.

use std::error::Error;

use bytes::{Bytes, BytesMut};
use futures::TryStreamExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use testkit::Cluster;
use testkit::differential::generate::{Grammar, seeds};
use tokio_postgres::types::{Format, IsNull, ToSql, Type, to_sql_checked};
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::{answer, refusal};

#[tokio::test]
async fn statements_that_would_recurse_without_end_fail_by_themselves() {
    let cluster = Cluster::start().await;
    let reader = cluster.connect_olap().await;
    assert_eq!(refusal(&reader, "SELECT ARRAY[[[[[[[1]]]]]]]").await, "54000");
    let deepened = "WITH RECURSIVE r (a, n) AS
        (SELECT ARRAY[1], 0 UNION ALL SELECT ARRAY[a], n + 1 FROM r WHERE n < 9) SELECT a FROM r";
    assert_eq!(refusal(&reader, deepened).await, "54000");

    // Only the protocol can prepare an EXECUTE, and this driver does not let us name a statement.
    let cycle = "import sys, psycopg
session = psycopg.connect(sys.argv[1], autocommit=True).pgconn
session.prepare(b'q', b'SELECT 1'); session.prepare(b'p', b'EXECUTE q')
session.exec_(b'DEALLOCATE q'); session.prepare(b'q', b'EXECUTE p')
print(session.exec_(b'EXECUTE p').error_field(ord('C')).decode())";
    assert_eq!(python(&["-c", cycle, &cluster.olap_url()]).await.trim(), "54001");
    assert_eq!(answer(&reader, "SELECT 1").await, "1");
}

#[tokio::test]
async fn copy_of_a_table_has_postgresqls_columns() {
    let cluster = Cluster::start().await;
    let tables = "CREATE TABLE t (a int, twice int GENERATED ALWAYS AS (a * 2) STORED, c int);
        INSERT INTO t (a, c) VALUES (1, 7); CREATE VIEW v AS TABLE t;
        CREATE TABLE none (one int GENERATED ALWAYS AS (1) STORED); INSERT INTO none DEFAULT VALUES";
    cluster.psql(tables).await;
    let (oracle, reader) = (cluster.connect().await, cluster.connect_olap().await);
    let compare = async |what: &str| {
        let copy = format!("COPY {what} TO STDOUT (FORMAT csv, HEADER)");
        let copied = async |client: &Client| {
            let lines = async { client.copy_out(&copy).await?.try_collect::<Vec<Bytes>>().await };
            lines.await.map(|lines| lines.concat()).map_err(|error| error.code().cloned())
        };
        assert_eq!(copied(&reader).await, copied(&oracle).await, "{copy}");
    };
    for what in ["t", "public.t (c, a)", "t (twice)", "t (a, a)", "t (t)", "v", "none", "pg_am"] {
        compare(what).await;
    }
    for what in ["pg_views", "pg_catalog.pg_roles (rolname)", "information_schema.tables"] {
        compare(what).await;
    }
    cluster.psql("ALTER TABLE t ALTER twice DROP EXPRESSION").await;
    compare("t").await;
}

#[tokio::test]
async fn a_stored_setting_that_cannot_be_honoured_holds_again_after_a_reset() {
    let cluster = Cluster::start().await;
    for (name, stored, usual) in [
        ("timezone_abbreviations", "'India'", "'Default'"),
        ("quote_all_identifiers", "on", "off"),
        ("backslash_quote", "off", "safe_encoding"),
        ("array_nulls", "off", "on"),
    ] {
        cluster.psql(&format!("ALTER DATABASE postgres SET {name} = {stored}")).await;
        let reader = cluster.connect_olap().await;
        assert_eq!(refusal(&reader, "SELECT 1").await, "0A000", "{name}");
        for reset in [&format!("RESET {name}"), "RESET ALL", "DISCARD ALL"] {
            assert_eq!(answer(&reader, &format!("SET {name} = {usual}; SELECT 1")).await, "1");
            answer(&reader, reset).await;
            assert_eq!(refusal(&reader, "SELECT 1").await, "0A000", "{name}, after {reset}");
        }
        cluster.psql("ALTER DATABASE postgres RESET ALL").await;
    }
}

/// The rows with their columns' names, or the SQLSTATE.
async fn outcome(client: Client, sql: &str) -> Result<Vec<String>, String> {
    let messages = testkit::patiently(sql, client.simple_query(sql)).await;
    let line = |message: SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => {
            let fields =
                row.columns().iter().enumerate().map(|(at, it)| (it.name(), row.try_get(at).ok()));
            Some(format!("{:?}", fields.collect::<Vec<_>>()))
        }
        _ => None,
    };
    let messages = messages.map_err(|error| error.code().expect(sql).code().to_owned())?;
    Ok(messages.into_iter().filter_map(line).collect())
}

/// A value of any type, as it is sent in binary.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sent(Vec<u8>);

impl tokio_postgres::types::FromSql<'_> for Sent {
    fn from_sql(
        _: &tokio_postgres::types::Type,
        bytes: &[u8],
    ) -> Result<Sent, Box<dyn std::error::Error + Send + Sync>> {
        Ok(Sent(bytes.to_vec()))
    }

    fn accepts(_: &tokio_postgres::types::Type) -> bool {
        true
    }
}

#[tokio::test]
async fn an_array_of_a_domains_values_has_postgresqls_type() {
    let cluster = Cluster::start().await;
    let (schema, queries) = include_str!("domains.sql").split_once("\n\n").unwrap();
    cluster.psql(schema).await;
    let ask = async |client: &Client, sql: &str| {
        let rows = client.query(sql, &[]).await;
        let rows = rows.map_err(|error| error.code().expect(sql).code().to_owned())?;
        let cell = |row: &tokio_postgres::Row| {
            let column = &row.columns()[0];
            (column.type_().to_string(), column.type_modifier(), row.get::<_, Option<Sent>>(0))
        };
        Ok(rows.iter().map(cell).collect::<Vec<_>>())
    };
    let (on_rows, on_columns) = (cluster.connect().await, cluster.connect_olap().await);
    let (mut may_refuse, mut differences) = (false, vec![]);
    for sql in queries.lines() {
        may_refuse |= sql.starts_with("--");
        let (expected, actual) = (ask(&on_rows, sql).await, ask(&on_columns, sql).await);
        if actual != expected && !(may_refuse && actual == Err("0A000".to_owned())) {
            differences.push(format!("{sql}\n    {expected:?}\n    but we give {actual:?}"));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[tokio::test]
async fn generated_rows_are_sent_as_by_postgresql_or_refused() {
    let cluster = Cluster::start().await;
    cluster.psql(include_str!("domains.sql").split_once("\n\n").unwrap().0).await;
    let ask = async |client: &Client, sql: &str| {
        let rows = client.query(sql, &[]).await;
        let rows = rows.map_err(|error| error.code().expect(sql).code().to_owned())?;
        let cell = |row: &tokio_postgres::Row| {
            (row.columns()[0].type_().oid(), row.get::<_, Option<Sent>>(0))
        };
        let mut cells = Vec::from_iter(rows.iter().map(cell));
        cells.sort();
        Ok::<_, String>(cells)
    };
    let (on_rows, on_columns) = (cluster.connect().await, cluster.connect_olap().await);
    let grammar = Grammar::new(include_str!("rows.txt"));
    let (mut same, mut refused, mut differences) = (0, 0, vec![]);
    for seed in seeds(600) {
        let random = &mut StdRng::seed_from_u64(seed);
        let sql = grammar.draw("query", random.random_range(1..=3), random);
        match tokio::join!(ask(&on_rows, &sql), ask(&on_columns, &sql)) {
            (Ok(expected), Ok(actual)) if expected == actual => same += 1,
            (Ok(_), Err(code)) if code == "0A000" => refused += 1,
            (Err(_), Err(_)) => {}
            (expected, actual) => {
                differences.push(format!("{sql}\n    {expected:?}\n    but we give {actual:?}"))
            }
        }
    }
    println!("{same} the same, {refused} refused, {} different", differences.len());
    differences.sort_by_key(String::len);
    assert!(differences.is_empty(), "{}", differences[..differences.len().min(20)].join("\n"));
    assert!(same > refused * 2, "many are refused");
}

#[tokio::test]
async fn a_prepared_statements_parameters_follow_their_enum() {
    let cluster = Cluster::start().await;
    let table = "CREATE TYPE state AS ENUM ('a', 'b'); CREATE TABLE t (n int, s state);
        INSERT INTO t VALUES (1, 'a'), (2, 'b')";
    cluster.psql(table).await;
    let session = cluster.connect_olap().await;
    let sql = "SELECT sum(n) FROM t WHERE s <= $1 AND s = ANY($2)";
    answer(&session, &format!("PREPARE p AS {sql}")).await;
    let prepared = session.prepare(sql).await.unwrap();
    for (change, label, sum) in [
        ("", "b", 2),
        ("ALTER TYPE state ADD VALUE 'c' BEFORE 'b'", "b", 2),
        ("INSERT INTO t VALUES (3, 'c')", "c", 3),
        (
            "ALTER TYPE state RENAME VALUE 'b' TO 'd'; ALTER TYPE state RENAME VALUE 'a' TO 'b'",
            "b",
            1,
        ),
    ] {
        cluster.psql(change).await;
        let array = format!("{{{label}}}");
        let execute = format!("EXECUTE p('{label}', '{array}')");
        assert_eq!(answer(&session, &execute).await, sum.to_string(), "{change}");
        let row = session.query_one(&prepared, &[&Written(label), &Written(&array)]).await;
        assert_eq!(row.expect(change).get::<_, i64>(0), sum);
    }
}

/// A parameter of any type, as text.
#[derive(Debug)]
struct Written<'a>(&'a str);

impl ToSql for Written<'_> {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        self.0.to_sql(&Type::TEXT, out)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}

#[tokio::test]
async fn a_parameter_does_not_get_past_a_domain() {
    let cluster = Cluster::start().await;
    let table = "CREATE DOMAIN price AS numeric(5, 2); CREATE TABLE t AS SELECT 1::price AS p";
    cluster.psql(table).await;
    for value in ["lag(p, 1, $1) OVER ()", "array_append(array_agg(p), $1)"] {
        let sql = format!("PREPARE p AS SELECT {value} FROM t; EXECUTE p(1.005)");
        let expected = outcome(cluster.connect().await, &sql).await;
        let actual = outcome(cluster.connect_olap().await, &sql).await;
        assert!(actual == expected || actual == Err("0A000".to_owned()), "{sql}: {actual:?}");
    }
    let (session, sql) = (cluster.connect_olap().await, "SELECT array_agg(p) @> $1 FROM t");
    assert!(session.query_one(sql, &[&Written("{1.004}")]).await.unwrap().get::<_, bool>(0));
}

#[tokio::test]
async fn a_row_names_no_other_type_for_a_parameter_than_postgresql() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE DOMAIN free AS int; CREATE TABLE t AS SELECT 1::free AS f").await;
    let (on_rows, on_columns) = (cluster.connect().await, cluster.connect_olap().await);
    for fields in ["$1::free, $1", "lag(f, 1, $1) OVER ()", "array_append(ARRAY[f], $1)"] {
        let sql = format!("SELECT ROW({fields}) FROM t");
        let expected: Sent = on_rows.query_one(&sql, &[&Written("1")]).await.unwrap().get(0);
        match on_columns.query_one(&sql, &[&Written("1")]).await {
            Ok(row) => assert_eq!(row.get::<_, Sent>(0), expected, "{sql}"),
            Err(error) => assert_eq!(error.code().unwrap().code(), "0A000", "{sql}"),
        }
    }
}

/// The statement with `$1` in each two of its places, in each way.
fn with_parameter_in_pairs(statement: &str) -> Vec<String> {
    // The places are the odd ones.
    let parts = Vec::from_iter(statement.split(['{', '}']));
    let uses = (1..parts.len()).step_by(2).flat_map(|place| {
        let conditions = ["($1 IS NULL)", "($1 = 1)", "($1 = 1::int2)"];
        let uses = if parts[place].is_empty() { conditions.to_vec() } else { vec!["$1"] };
        uses.into_iter().map(move |text| (place, text))
    });
    let uses = Vec::from_iter(uses);
    let mut statements = vec![];
    for first in &uses {
        for second in uses.iter().filter(|it| it.0 > first.0 && (it.1 != first.1 || it.1 == "$1")) {
            let part = |(place, part): (usize, &&str)| match place {
                _ if place == first.0 => first.1.to_owned(),
                _ if place == second.0 => second.1.to_owned(),
                _ if place % 2 == 1 && part.is_empty() => format!("(0 < {place})"),
                _ => (*part).to_owned(),
            };
            statements.push(parts.iter().enumerate().map(part).collect());
        }
    }
    statements
}

#[tokio::test]
async fn a_parameter_that_is_used_twice_gets_postgresqls_type() {
    let cluster = Cluster::start().await;
    cluster.psql(include_str!("corners_schema.sql")).await;
    let describe = async |client: &Client, sql: &str| {
        let statement = client.prepare(sql).await;
        let statement = statement.map_err(|error| error.code().expect(sql).code().to_owned())?;
        let columns = Vec::from_iter(statement.columns().iter().map(|it| it.type_().oid()));
        Ok::<_, String>((Vec::from_iter(statement.params().iter().map(Type::oid)), columns))
    };
    let (on_rows, on_columns) = (cluster.connect().await, cluster.connect_olap().await);
    let mut differences = vec![];
    for sql in include_str!("parameters.txt").lines().skip(1).flat_map(with_parameter_in_pairs) {
        let (expected, actual) =
            tokio::join!(describe(&on_rows, &sql), describe(&on_columns, &sql));
        // A function that does not exist for the parameter's type may be refused instead.
        let has_other_fault = expected.as_ref().is_err_and(|code| !code.starts_with("42P"));
        if actual != expected && !(has_other_fault && actual.is_err()) {
            differences.push(format!("{sql}\n    {expected:?}\n    but we give {actual:?}"));
        }
    }
    let shown = differences[..differences.len().min(20)].join("\n");
    assert!(differences.is_empty(), "{} differ:\n{shown}", differences.len());
}

#[tokio::test]
async fn a_window_is_not_read_again_for_each_that_inherits_it() {
    let cluster = Cluster::start().await;
    let client = cluster.connect_olap().await;
    client.batch_execute("SET statement_timeout = '60s'").await.unwrap();
    for level in [
        "(SELECT rank() OVER (w) WINDOW w AS (ORDER BY @))",
        "(SELECT 1::int8 WINDOW w AS (PARTITION BY @), v AS (w), u AS (w))",
    ] {
        let nested = (0..30).fold("1".to_owned(), |inner, _| level.replace('@', &inner));
        let row = client.query_one(&format!("SELECT {nested}"), &[]).await.expect(level);
        assert_eq!(row.get::<_, i64>(0), 1);
    }
}

#[tokio::test]
async fn corners_of_sql_get_postgresqls_answer_or_are_refused() {
    let cluster = Cluster::start().await;
    cluster.psql(include_str!("corners_schema.sql")).await;
    let (mut may_refuse, mut differences) = (true, vec![]);
    for sql in include_str!("corners.sql").lines().skip(1) {
        if sql.starts_with("--") {
            may_refuse = false;
            continue;
        }
        let expected = outcome(cluster.connect().await, sql).await;
        let actual = outcome(cluster.connect_olap().await, sql).await;
        if actual != expected && !(may_refuse && actual == Err("0A000".to_owned())) {
            differences.push(format!("{sql}\n    {expected:?}\n    but we give {actual:?}"));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[tokio::test]
async fn a_deferrable_key_does_not_determine_the_other_columns() {
    let cluster = Cluster::start().await;
    cluster
        .psql(
            "CREATE TABLE immediate (id int PRIMARY KEY, v int); INSERT INTO immediate VALUES (1, 2);
             CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE, v int)",
        )
        .await;
    let reader = cluster.connect_olap().await;
    assert_eq!(answer(&reader, "SELECT v FROM immediate GROUP BY id").await, "2");
    assert_eq!(refusal(&reader, "SELECT v FROM deferred GROUP BY id").await, "42803");
}

#[tokio::test]
async fn a_prepared_statement_does_not_outlive_its_description() {
    let cluster = Cluster::start().await;
    let script = include_str!("prepared.py");
    python(&["-c", script, &cluster.url(), &cluster.olap_url()]).await;
}

pub async fn python(arguments: &[&str]) -> String {
    let root = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
    let mut python = tokio::process::Command::new(format!("{root}/scripts/python"));
    testkit::patiently("Python", testkit::run(python.current_dir(root).args(arguments))).await
}
