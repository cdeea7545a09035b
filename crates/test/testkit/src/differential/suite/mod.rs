//! Asks both endpoints the queries of PostgreSQL's own regression suite.
//!
//! psql runs the suite's scripts on the transaction endpoint, through a relay. At each query the
//! relay stops, and two read-only sessions ask it too, one on each endpoint. They see what the
//! script has committed so far, and follow those of its `SET` statements that both accept. The
//! suite's expected results are not used: the transaction endpoint gives them.

mod freedom;
mod relay;
mod verdict;

use std::path::Path;
use std::process::Stdio;

use futures::{StreamExt, stream};
use pg_query::NodeEnum as Ast;
use tokio::net::TcpListener;
use tokio_postgres::Client;

use crate::{Cluster, connect, postgres_program};
pub use verdict::Verdicts;

const DATABASE: &str = "regression";
/// Of the scripts that the schedule lets run side by side.
const SCRIPTS_AT_ONCE: usize = 8;
/// psql's commands that describe objects send queries of its own, which are not the suite's.
const DESCRIBING: [&str; 4] = ["\\d", "\\sf", "\\sv", "\\z"];

/// Runs the scripts of the source tree's schedule: all, or those that `$TIDEMARK_SQL_ONLY` lists.
pub async fn run(cluster: &Cluster, source_tree: &Path) -> Verdicts {
    let suite = source_tree.join("src/test/regress");
    let schedule =
        std::fs::read_to_string(suite.join("parallel_schedule")).unwrap_or_else(|error| {
            panic!("{} is not PostgreSQL's source: {error}", source_tree.display())
        });
    let only = std::env::var("TIDEMARK_SQL_ONLY").ok();
    let is_wanted = |name: &&str| {
        *name == "test_setup" || only.as_ref().is_none_or(|it| it.split(' ').any(|it| it == *name))
    };
    cluster.psql(&format!("CREATE DATABASE {DATABASE} TEMPLATE template0")).await;
    let mut verdicts = Verdicts::default();
    for (index, group) in schedule.lines().filter_map(|it| it.strip_prefix("test:")).enumerate() {
        let scripts = stream::iter(group.split_whitespace().filter(is_wanted));
        let mut scripts =
            scripts.map(|it| run_script(cluster, &suite, it)).buffered(SCRIPTS_AT_ONCE);
        while let Some(own) = scripts.next().await {
            verdicts.extend(own);
        }
        // So that the early tables are read from Parquet, and later ones from the tail too.
        if index % 4 == 0 {
            cluster.checkpoint().await;
        }
    }
    verdicts
}

async fn run_script(cluster: &Cluster, suite: &Path, name: &str) -> Verdicts {
    let text = std::fs::read(suite.join(format!("sql/{name}.sql"))).expect("a scheduled script");
    let lines = text.split_inclusive(|byte| *byte == b'\n');
    let kept = lines.filter(|line| !DESCRIBING.iter().any(|it| line.starts_with(it.as_bytes())));
    let dir = tempfile::tempdir().expect("a temporary directory");
    std::fs::create_dir(dir.path().join("results")).expect("room for what scripts copy out");
    let script = dir.path().join("script.sql");
    std::fs::write(&script, kept.collect::<Vec<_>>().concat()).expect("room for the script");

    let listener = TcpListener::bind("127.0.0.1:0").await.expect("a free port");
    let config = cluster.config();
    let url = |address: &str| {
        config.postgres.url(address).strip_suffix("postgres").expect("it names that").to_owned()
            + DATABASE
    };
    let gateway = &config.member("gateway-1").expect("there is one").address;
    let mut psql = postgres_program("psql");
    psql.args(["--no-psqlrc", "--file"])
        .arg(&script)
        .arg(url(&listener.local_addr().expect("it is bound").to_string()))
        .envs([("PGSSLMODE", "disable"), ("PGGSSENCMODE", "disable"), ("PGTZ", "PST8PDT")])
        .env("PGOPTIONS", "-c statement_timeout=120s")
        .envs([
            ("PG_ABS_SRCDIR", suite),
            ("PG_ABS_BUILDDIR", dir.path()),
            ("PG_LIBDIR", dir.path()),
        ])
        .env("PG_DLSUFFIX", ".so")
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(Stdio::null());

    let endpoints = [connect(&url(gateway)).await, cluster.connect_olap_to(DATABASE).await];
    // PostgreSQL refuses to prepare a transaction that has a temporary table, and scripts rely on that.
    let lent = (!String::from_utf8_lossy(&text).to_lowercase().contains("prepare transaction"))
        .then(Vec::new);
    let mut witness = Witness { script: name, endpoints, verdicts: Verdicts::default(), lent };
    witness.begin().await;
    let mut psql = psql.spawn().expect("psql runs");
    relay::serve(&listener, gateway, psql.wait(), async |sql| witness.observe(sql).await).await;
    let rows = &witness.endpoints[0];
    rows.batch_execute("SET default_transaction_read_only = off; RESET lock_timeout")
        .await
        .unwrap();
    for table in witness.lent.iter().flatten() {
        let _ = rows.batch_execute(&format!("DROP TABLE IF EXISTS \"{table}\" CASCADE")).await;
    }
    println!("{name}: {}", witness.verdicts.summary());
    witness.verdicts
}

/// Follows one script.
struct Witness<'a> {
    script: &'a str,
    /// The transaction endpoint's session, and the analytic one's.
    endpoints: [Client; 2],
    verdicts: Verdicts,
    /// Tables that the script meant to be temporary. `None` if they must stay so.
    lent: Option<Vec<String>>,
}

impl Witness<'_> {
    async fn begin(&self) {
        let both = "SET timezone = 'PST8PDT'; SET datestyle = 'Postgres, MDY';
            SET intervalstyle = postgres_verbose; SET statement_timeout = '60s'";
        for endpoint in &self.endpoints {
            endpoint.batch_execute(both).await.unwrap();
        }
        // The script waits for these sessions, so they must not wait for its locks.
        let own = "SET default_transaction_read_only = on; SET lock_timeout = '50ms'";
        self.endpoints[0].batch_execute(own).await.unwrap();
    }

    /// Sees a statement before the script runs it, and may give another to run in its place.
    async fn observe(&mut self, sql: &str) -> Option<String> {
        let [rows, columns] = &self.endpoints;
        let parsed = pg_query::parse(sql, pg_query::ParserOptions::DEFAULT).ok();
        let statements = parsed.iter().flat_map(|it| &it.protobuf.stmts);
        match &statements.filter_map(|it| it.stmt.as_ref()?.node.as_ref()).collect::<Vec<_>>()[..] {
            [Ast::VariableSetStmt(set)] if is_followed(&set.name) => {
                columns.batch_execute(sql).await.ok()?;
                rows.batch_execute(sql).await.ok()?;
            }
            [create @ (Ast::CreateStmt(_) | Ast::CreateTableAsStmt(_))] => {
                return self.lend(create).await;
            }
            [Ast::SelectStmt(_)] => self.verdicts.judge(self.script, sql, rows, columns).await,
            // What our parser rejects may still be a query to PostgreSQL's.
            [] if parsed.is_none() && begins_as_a_query(sql) => {
                self.verdicts.judge(self.script, sql, rows, columns).await
            }
            _ => {}
        }
        None
    }

    /// Makes a temporary table a permanent one until the script ends, so that others can read it.
    async fn lend(&mut self, create: &Ast) -> Option<String> {
        let mut create = create.clone();
        let table = match &mut create {
            Ast::CreateStmt(it) => it.relation.as_mut()?,
            Ast::CreateTableAsStmt(it) => it.into.as_mut()?.rel.as_mut()?,
            _ => return None,
        };
        let is_new = "SELECT FROM pg_class WHERE relname = $1";
        if table.relpersistence != "t"
            || !self.endpoints[0].query(is_new, &[&table.relname]).await.ok()?.is_empty()
        {
            return None;
        }
        table.relpersistence = "p".to_owned();
        self.lent.as_mut()?.push(table.relname.clone());
        create.deparse(Default::default()).ok()
    }
}

/// Not `RESET ALL`, nor what the witness needs for itself.
fn is_followed(setting: &str) -> bool {
    !["", "client_encoding", "statement_timeout", "lock_timeout"].contains(&setting)
        && !setting.to_lowercase().contains("transaction")
        && !setting.starts_with("SESSION")
}

fn begins_as_a_query(sql: &str) -> bool {
    let word = sql.split(|c: char| !c.is_alphabetic()).find(|word| !word.is_empty());
    word.is_some_and(|word| ["select", "values", "with"].contains(&&*word.to_lowercase()))
}
