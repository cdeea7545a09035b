//! `tidemark import` from a stock PostgreSQL, and `pg_dump` out again.

mod failures;
mod indexes;
mod races;
mod rights;
mod sources;
mod values;

use node::genesis::{self, InitOptions};
use testkit::stock::StockServer;
use testkit::{Cluster, Ports, connect, postgres_program, psql, run, wait_until};

const PASSWORD: &str = "the-sources-password";

pub async fn stock_source(ports: &Ports) -> (StockServer, String) {
    let genesis = genesis::create("postgres", PASSWORD, &InitOptions::default()).unwrap();
    let mut server = StockServer::new("postgres").unwrap().listening_on(ports.base);
    genesis::unpack(&genesis, &server.data()).unwrap();
    // As `initdb` sets it. The copy would otherwise get the built-in default as a stored setting.
    let search = "default_text_search_config = 'pg_catalog.english'";
    std::fs::write(server.data().join("postgresql.auto.conf"), search).unwrap();
    server.start("", "SELECT true").await.unwrap();
    (server, format!("postgresql://postgres:{PASSWORD}@127.0.0.1:{}/postgres", ports.base))
}

pub fn with_database(url: &str, name: &str) -> String {
    format!("{}/{name}", url.strip_suffix("/postgres").unwrap())
}

/// In no order, since rows move.
pub async fn dump(url: &str) -> Vec<String> {
    let mut dump = postgres_program("pg_dump");
    let dump = run(dump.args(["--create", "--exclude-table-data=(debit|credit)", url])).await;
    let is_stable = |line: &&str| !line.contains("restrict ") && !line.starts_with("-- Dumped");
    let mut lines: Vec<_> = dump.lines().filter(is_stable).map(str::to_owned).collect();
    lines.sort();
    lines
}

const DATABASES: &str =
    "SELECT string_agg(datname, ' ' ORDER BY datname) FROM pg_database WHERE NOT datistemplate";

/// An import of the source's `shop`, which has stopped at the first row of its table `first`. The
/// check of that row waits for as long as the cluster has a role called `brake`.
async fn halted_import(cluster: &Cluster, source: &str) -> tokio::process::Child {
    cluster.psql("CREATE ROLE brake").await;
    let mut import = cluster.command(&["import", "--jobs=1", &with_database(source, "shop")]);
    let import = import.stderr(std::process::Stdio::piped()).spawn().unwrap();
    let waits = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until("the import to halt", async || cluster.psql(waits).await == "1").await;
    import
}

const HALTING_SHOP: &str = "CREATE ROLE clerk; CREATE DATABASE shop OWNER clerk; \\connect shop
    SET ROLE clerk;
    CREATE FUNCTION halt() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
        WHILE EXISTS (SELECT FROM pg_roles WHERE rolname = 'brake') LOOP PERFORM pg_sleep(0.05); END LOOP;
        RETURN true; END $$;
    CREATE TABLE first (n int CHECK (halt())); INSERT INTO first VALUES (1);
    CREATE TABLE second (n int)";

async fn complaint_of(import: tokio::process::Child) -> String {
    let output = testkit::patiently("the import", import.wait_with_output()).await.unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

/// The superuser's and `v`'s secrets, and `u`'s function that fails an import in which it is given one.
const SECRETS: &str = "
    CREATE TABLE vault AS SELECT 'gold' AS secret;
    CREATE FUNCTION peek() RETURNS text STABLE LANGUAGE sql AS 'SELECT secret FROM public.vault';
    SET ROLE v;
    CREATE TABLE diary AS SELECT 'love' AS secret;
    CREATE FUNCTION recall() RETURNS text STABLE LANGUAGE sql AS 'SELECT secret FROM public.diary';
    SET ROLE u;
    CREATE FUNCTION keep(secret text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
        ASSERT secret IS NULL OR current_database() = 'shop', 'u has read ' || secret;
        RETURN true; END $$;";

async fn shop_with(source: &str, trap: &str) -> String {
    psql(source, "DROP DATABASE IF EXISTS shop; CREATE DATABASE shop OWNER u").await;
    let shop = with_database(source, "shop");
    psql(&shop, &format!("GRANT ALL ON SCHEMA public TO v; {SECRETS} {trap}")).await;
    shop
}

/// Imports while the source's `pg_dump`, which has read no row yet, waits for the view `brake`.
async fn import_beside_dump(
    cluster: &Cluster,
    shop: &str,
    meanwhile: impl Future<Output = ()>,
) -> Result<String, String> {
    let brake = connect(shop).await;
    brake.batch_execute("BEGIN; ALTER VIEW brake RENAME TO held").await.unwrap();
    let release = async {
        let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        wait_until("the dump to wait", async || psql(shop, waiting).await == "1").await;
        meanwhile.await;
        brake.batch_execute("ROLLBACK").await.unwrap();
    };
    let import = ["import", shop];
    tokio::join!(cluster.try_tidemark(&import), release).0
}
