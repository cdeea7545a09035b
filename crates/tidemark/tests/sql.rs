//! The same SQL on both endpoints of a real cluster.

use std::os::unix::fs::PermissionsExt;

use testkit::differential::generate::{self, LANES, Tally, seeds};
use testkit::differential::{self, Endpoint, run_script, tpch};
use testkit::{Cluster, connect};
use tokio_postgres::Client;

async fn endpoints(cluster: &Cluster, database: &str) -> (Client, Client) {
    let url = cluster.url();
    let rows = connect(&format!("{}{database}", url.strip_suffix("postgres").unwrap())).await;
    (rows, cluster.connect_olap_to(database).await)
}

/// Gives the engine's own answers, and checks that a session under the defaults gets no wrong one.
struct BothWays<'a> {
    rows: &'a Client,
    engine: &'a Client,
    usual: Client,
}

impl<'a> BothWays<'a> {
    async fn new(cluster: &Cluster, rows: &'a Client, engine: &'a Client) -> BothWays<'a> {
        let database = rows.query_one("SELECT current_database()::text", &[]).await.unwrap();
        let usual = cluster.connect_olap_to(database.get(0)).await;
        usual.batch_execute("SET tidemark.fallback = on").await.unwrap();
        BothWays { rows, engine, usual }
    }
}

impl Endpoint for BothWays<'_> {
    async fn ask(&mut self, sql: &str) -> differential::Answer {
        let (own, usual) = (self.engine.ask(sql).await, (&self.usual).ask(sql).await);
        if usual != own && usual.code().is_none() {
            assert_eq!(differential::difference(sql, &self.rows.ask(sql).await, &usual), None);
        }
        own
    }
}

#[tokio::test]
async fn scripts_get_the_same_answers() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    let mut differences = vec![];
    for (index, script) in differential::scripts().iter().enumerate() {
        cluster.psql(&format!("CREATE DATABASE script_{index}")).await;
        let (rows, columns) = endpoints(&cluster, &format!("script_{index}")).await;
        rows.batch_execute(&differential::data()).await.unwrap();
        // Half read the tail, and half Parquet.
        if index % 2 == 0 {
            cluster.checkpoint().await;
        }
        let mut both = BothWays::new(&cluster, &rows, &columns).await;
        differences.extend(run_script(script, &rows, &mut both).await);
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

/// Has whatever a script writes put in files before it asks.
struct FromFiles<'a>(&'a Cluster, &'a Client);

impl Endpoint for FromFiles<'_> {
    async fn ask(&mut self, sql: &str) -> differential::Answer {
        self.1.ask(sql).await
    }

    async fn catch_up(&mut self, _: &Client) {
        self.0.checkpoint().await;
    }
}

/// Only a file has dictionaries, and values that none but dead rows have.
#[tokio::test]
async fn shortcuts_get_the_same_answers_from_files() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    let (rows, columns) = endpoints(&cluster, "postgres").await;
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../olap/sql/tests/sql/shortcuts.sql");
    let differences = run_script(script.as_ref(), &rows, &mut FromFiles(&cluster, &columns)).await;
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[tokio::test]
async fn generated_queries_get_the_same_answers() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    let lane = async |lane| {
        cluster.psql(&generate::create_database(lane)).await;
        let (rows, columns) = endpoints(&cluster, &format!("lane_{lane}")).await;
        let cut = async || _ = cluster.checkpoint().await;
        let mut both = BothWays::new(&cluster, &rows, &columns).await;
        generate::run_lane(lane, seeds(1500), &rows, &mut both, cut).await
    };
    Tally::conclude(futures::future::join_all((0..LANES).map(lane)).await);
}

/// Asks each query through a view that is made of it, if PostgreSQL can make one.
struct ThroughViews<'a> {
    rows: &'a Client,
    columns: &'a Client,
}

impl Endpoint for ThroughViews<'_> {
    async fn ask(&mut self, sql: &str) -> differential::Answer {
        if self.rows.batch_execute(&format!("CREATE VIEW asked AS {sql}")).await.is_err() {
            return self.columns.ask(sql).await;
        }
        let answer = self.columns.ask("TABLE asked").await;
        self.rows.batch_execute("DROP VIEW asked").await.unwrap();
        // More is refused in a view, and the tally's limits are for queries.
        if answer.code() == Some("0A000") { self.columns.ask(sql).await } else { answer }
    }
}

#[tokio::test]
async fn generated_views_get_the_same_answers() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    let lane = async |lane| {
        cluster.psql(&generate::create_database(lane)).await;
        let (rows, columns) = endpoints(&cluster, &format!("lane_{lane}")).await;
        let mut views = ThroughViews { rows: &rows, columns: &columns };
        generate::run_lane(lane, seeds(1500), &rows, &mut views, async || ()).await
    };
    Tally::conclude(futures::future::join_all((0..LANES).map(lane)).await);
}

#[tokio::test]
async fn tpch_gets_the_same_answers_after_updates_and_deletes() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    let rows = cluster.connect().await;
    tpch::load(&rows).await;
    cluster.checkpoint().await;
    tpch::change(&rows).await;
    let differences = tpch::compare(&rows, &mut &cluster.connect_olap().await).await;
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[tokio::test]
async fn a_parent_is_read_with_or_without_its_children() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    let (rows, columns) = (cluster.connect().await, cluster.connect_olap().await);
    let setup = "CREATE TABLE parent AS SELECT 1 AS n; CREATE TABLE heir () INHERITS (parent);
        CREATE TABLE whole (n int) PARTITION BY LIST (n); CREATE TABLE part PARTITION OF whole DEFAULT;
        INSERT INTO heir VALUES (2); INSERT INTO whole VALUES (3)";
    rows.batch_execute(setup).await.unwrap();
    for sql in
        ["TABLE parent", "TABLE ONLY parent", "SELECT * FROM whole, parent WHERE parent.n = 2"]
    {
        let (expected, actual) = ((&rows).ask(sql).await, (&columns).ask(sql).await);
        assert_eq!(differential::difference(sql, &expected, &actual), None);
    }
    assert_eq!((&columns).ask("TABLE ONLY whole").await.code(), Some("0A000"));
}

/// Random texts that differ mostly in punctuation, on which `strxfrm` and `strcoll` disagree.
#[tokio::test]
async fn a_database_with_a_locale_of_the_c_library_sorts_as_postgresql_does() {
    let locales = tempfile::tempdir().unwrap();
    std::fs::set_permissions(&locales, PermissionsExt::from_mode(0o755)).unwrap();
    let mut localedef = std::process::Command::new("localedef");
    localedef.args(["-i", "en_US", "-f", "UTF-8"]).arg(locales.path().join("en_XX.UTF-8"));
    assert!(localedef.status().unwrap().success());
    let cluster = Cluster::prepare().await;
    let mut up = cluster.command(&["up", "--detach", "--port", &cluster.port().to_string()]);
    up.args(["--set", "tidemark.fallback=off"]);
    assert!(up.env("LOCPATH", locales.path()).output().await.unwrap().status.success());
    cluster.psql("CREATE DATABASE en TEMPLATE template0 LOCALE 'en_XX.UTF-8'").await;
    let (rows, columns) = endpoints(&cluster, "en").await;
    let setup = "SELECT setseed(0); CREATE TABLE word AS SELECT n, (SELECT string_agg(
            substr(E'aAéZ09 -.,\\u0301я😀', 1 + floor(random() * 13)::int, 1), '') FROM generate_series(0, n % 6)) t
        FROM generate_series(1, 20000) n";
    rows.batch_execute(setup).await.unwrap();
    for sql in [
        "SELECT t FROM word ORDER BY t",
        "SELECT n, initcap(t), t ~* 'É' FROM word ORDER BY upper(t) DESC, n LIMIT 5000",
        "SELECT n FROM word ORDER BY to_jsonb(t), ARRAY[t], n",
        "SELECT min(t), max(t), array_agg(t ORDER BY t) FROM word GROUP BY n % 1000 ORDER BY 1, 2, 3",
        "SELECT n, t < reverse(t), greatest(t, reverse(t)), rank() OVER (ORDER BY t) FROM word ORDER BY n",
    ] {
        let (expected, actual) = ((&rows).ask(sql).await, (&columns).ask(sql).await);
        assert_eq!(differential::difference(sql, &expected, &actual), None);
    }

    cluster.psql("ALTER DATABASE en SET lc_monetary = 'en_XX.UTF-8'").await;
    let columns = cluster.connect_olap_to("en").await;
    assert_eq!((&columns).ask("SELECT 1::money").await.code(), Some("0A000"));
}
