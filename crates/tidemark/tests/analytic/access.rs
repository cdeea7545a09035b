//! The analytic endpoint is no way round PostgreSQL's roles, as they are now.

use testkit::{Cluster, try_connect};
use tokio_postgres::Client;

use crate::{answer, attempt, refusal};

async fn log_in(cluster: &Cluster, credentials: &str, database: &str) -> Result<Client, String> {
    let address = cluster.config().member("query-1").unwrap().address.clone();
    let options = "options=-ctidemark.max_wait%3D2min";
    let client =
        try_connect(&format!("postgresql://{credentials}@{address}/{database}?{options}")).await;
    client.map_err(|error| error.code().unwrap_or_else(|| panic!("{error:?}")).code().to_owned())
}

#[tokio::test]
async fn a_login_is_judged_by_the_roles_as_they_are_now() {
    let cluster = Cluster::start().await;
    let admin = cluster.connect().await;
    answer(&admin, "CREATE DATABASE sales").await;
    for (change, credentials, database, expected) in [
        ("", "ann:one", "sales", "28P01"),
        ("CREATE ROLE ann LOGIN PASSWORD 'one'", "ann:one", "sales", "ok"),
        ("", "ann:two", "sales", "28P01"),
        ("", "ann:one", "nowhere", "3D000"),
        ("", "ann:one", "template0", "55000"),
        ("ALTER ROLE ann PASSWORD 'two'", "ann:one", "sales", "28P01"),
        ("ALTER ROLE ann NOLOGIN", "ann:two", "sales", "28000"),
        ("ALTER ROLE ann LOGIN VALID UNTIL '2001-01-01'", "ann:two", "sales", "28P01"),
        ("ALTER ROLE ann VALID UNTIL 'infinity'", "ann:two", "sales", "ok"),
        ("REVOKE CONNECT ON DATABASE sales FROM PUBLIC", "ann:two", "sales", "42501"),
        ("ALTER ROLE ann PASSWORD NULL", "ann:two", "postgres", "28P01"),
    ] {
        answer(&admin, change).await;
        // A node that is behind says so, and the client tries again.
        let verdict = async || {
            let verdict =
                log_in(&cluster, credentials, database).await.err().unwrap_or("ok".into());
            (verdict != "57P03").then_some(verdict)
        };
        cluster.olap("SELECT").await;
        assert_eq!(testkit::wait_for("a verdict", verdict).await, expected, "after {change:?}");
    }
}

#[tokio::test]
async fn privileges_are_those_of_now_even_in_the_past() {
    let cluster = Cluster::start().await;
    let admin = cluster.connect().await;
    let setup = "
        CREATE ROLE analysts; CREATE ROLE ann LOGIN PASSWORD 'x' IN ROLE analysts;
        CREATE SCHEMA hr; ALTER ROLE ann SET search_path = hr, public;
        CREATE TABLE hr.pay AS SELECT 'bo' AS name, 7 AS salary;
        CREATE VIEW payroll AS SELECT sum(salary) AS total FROM hr.pay;
        GRANT SELECT ON payroll TO ann";
    answer(&admin, setup).await;
    let past = cluster.position().await;
    cluster.olap("SELECT").await;
    let ann = log_in(&cluster, "ann:x", "postgres").await.unwrap();

    for (change, query, expected) in [
        ("", "TABLE hr.pay", "42501"),
        ("", "TABLE pay", "42P01"),
        ("", "TABLE payroll", "7"),
        ("", "SELECT salary FROM payroll, hr.pay", "42501"),
        ("ALTER VIEW payroll SET (security_invoker)", "TABLE payroll", "42501"),
        ("ALTER VIEW payroll RESET (security_invoker)", "TABLE payroll", "7"),
        ("ALTER VIEW payroll SET (security_barrier)", "TABLE payroll", "42501"),
        ("GRANT USAGE ON SCHEMA hr TO analysts", "SELECT count(*) FROM pay", "42501"),
        (
            "GRANT SELECT (name) ON hr.pay TO analysts",
            "SELECT name, count(*) FROM pay GROUP BY 1",
            "bo|1",
        ),
        ("", "TABLE pay", "42501"),
        ("", "SELECT name FROM pay WHERE salary > 5", "42501"),
        ("", "SELECT (SELECT max(salary) FROM pay)", "42501"),
        ("", "COPY pay TO STDOUT", "42501"),
        ("GRANT SELECT ON hr.pay TO analysts", "TABLE pay", "bo|7"),
        ("", "TABLE payroll", "7"),
        ("ALTER TABLE hr.pay ENABLE ROW LEVEL SECURITY", "TABLE pay", "0A000"),
        ("REVOKE analysts FROM ann", "TABLE hr.pay", "42501"),
    ] {
        answer(&admin, change).await;
        for read_at in [&past.to_string(), "latest"] {
            answer(&ann, &format!("SET tidemark.read_at = '{read_at}'")).await;
            let outcome = attempt(&ann, query).await.unwrap_or_else(|(code, _)| code);
            assert_eq!(outcome, expected, "{query} at {read_at} after {change:?}");
        }
    }
    assert_eq!(refusal(&ann, "SET ROLE postgres").await, "0A000");
    answer(&admin, "DROP OWNED BY ann; DROP ROLE ann").await;
    assert_eq!(refusal(&ann, "RESET tidemark.read_at; SELECT").await, "28000");
}

#[tokio::test]
async fn the_iceberg_catalog_wants_its_token() {
    let cluster = Cluster::start().await;
    let database = cluster
        .psql("CREATE TABLE t (n integer); SELECT oid FROM pg_database WHERE datname = 'postgres'")
        .await;
    cluster.checkpoint().await;
    let status = cluster.status().await;
    let url = format!("{}/v1/{database}/namespaces/public/tables", status.catalog_url.unwrap());
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let get = async |token: &str| client.get(&url).bearer_auth(token).send().await.unwrap();
    assert_eq!(get("guess").await.status(), 401);
    let is_listed =
        async || get(&status.catalog_token).await.text().await.unwrap().contains(r#""t""#);
    testkit::wait_until("the table to be listed", is_listed).await;
}
