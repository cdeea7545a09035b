//! Values and statements by which a role with few grants once stopped everybody, and more of their kind.

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::time::timeout;
use tokio_postgres::error::SqlState;

use super::Strike;
use crate::clients::session::{REPLY_WITHIN, Session};
use crate::history::Source;

/// A table's columns, and rows for it. A fault's seed picks one, so new ones go at the end.
const VALUES: &[(&str, &str)] = &[
    ("v numeric[]", "SELECT array_fill(1e4000::numeric, ARRAY[2900000])"),
    ("v jsonb", "SELECT ('[' || repeat('1e131071,', 7900) || '0]')::jsonb"),
    ("v timestamp(0)", "VALUES ('294276-12-31 23:59:59.9')"),
    ("v timetz", "VALUES ('12:00+00'::timetz AT TIME ZONE 'UTC+100')"),
    ("v numeric(5, 2)", "SELECT * FROM unnest(ARRAY[ROW(1.234)]) AS (v numeric(5, 2))"),
    ("v int[]", "SELECT array_fill(NULL::int, ARRAY[50000000])"),
    ("v numeric", "SELECT 1e131071 FROM generate_series(1, 100000)"),
    ("v text COMPRESSION lz4", "SELECT v FROM repeat('x', 20000000) v, generate_series(1, 30)"),
    // Each value is within its bound, and there are many.
    (
        "v jsonb",
        "SELECT ('[' || repeat('1e131071,', 100) || n || ']')::jsonb FROM generate_series(1, 200) n",
    ),
    (
        "v numeric[]",
        "SELECT array_fill(1e-16383::numeric, ARRAY[300]) FROM generate_series(1, 500)",
    ),
    (
        "v tsvector",
        "SELECT array_to_tsvector(array_agg(repeat(chr(39), 40) || n)) FROM generate_series(1, 20000) n",
    ),
    ("v varbit", "SELECT repeat('1', 100000000)::varbit"),
];

/// Each with the endpoint that it is for. A fault's seed picks one, so new ones go at the end.
fn statements() -> Vec<(Source, String)> {
    let links = (1..9000).map(|n| format!(", a{n} AS (SELECT x FROM a{} LIMIT 5)", n - 1));
    let (links, wide) = (links.collect::<String>(), ["x"; 20_000].join(","));
    let numbers = "generate_series(1, 100000)";
    let primary = [
        "SELECT pg_logical_emit_message(true, repeat('a', 520 << 20), 'b')".to_owned(),
        "DO $$ BEGIN EXECUTE format('ALTER ROLE stranger SET search_path = %L', repeat('x', 64 << 20)); END $$".to_owned(),
        format!("CREATE DOMAIN pg_temp.d AS jsonb CHECK (VALUE <> '[{}0]')", "1e131071,".repeat(2000)),
        "DO $$ BEGIN FOR n IN 1..10000000 LOOP PERFORM pg_advisory_lock(7, n); END LOOP; END $$".to_owned(),
        "BEGIN; SELECT count(pg_advisory_xact_lock(8, n)) FROM generate_series(1, 5000) n; PREPARE TRANSACTION 'stranger'".to_owned(),
        format!("SELECT lo_unlink(lo_from_bytea(0, string_agg(sha512(n::text::bytea), ''))) FROM {numbers} n"),
        format!("LISTEN a; SELECT count(pg_notify('a', repeat('x', 500) || n)) FROM {numbers} n"),
        "CREATE TEMPORARY TABLE t (); DO $$ BEGIN FOR n IN 1..5000 LOOP
             EXECUTE format('COMMENT ON TABLE t IS %L; GRANT ALL ON t TO PUBLIC', repeat(md5(n::text), 60));
         END LOOP; END $$".to_owned(),
    ];
    let analytic = [
        format!("WITH a0 AS (SELECT x FROM generate_series(1, 2) x){links} TABLE a8999"),
        format!("SELECT ({wide}) < ({wide}) FROM generate_series(1, 1) x"),
        format!("SELECT count(*) FROM {numbers} a, {numbers} b, {numbers} c WHERE a + b + c < 0"),
        format!("SELECT length(string_agg(repeat('x', 1000000) || n, '')) FROM {numbers} n"),
        "SELECT repeat('a', 100000) ~ '^(a*)*(a*)*\\1\\2b'".to_owned(),
        format!("SELECT {}1{}", "(1 + ".repeat(20_000), ")".repeat(20_000)),
        format!("SELECT count(*) FROM {numbers} x GROUP BY CUBE ({})", ["x"; 12].join(",")),
    ];
    let primary = primary.into_iter().map(|sql| (Source::Gateway, sql));
    primary.chain(analytic.into_iter().map(|sql| (Source::Latest, sql))).collect()
}

impl Strike<'_> {
    pub(super) fn stranger(&self, url: &str, source: Source) -> Session {
        let (_, place) = url.split_once('@').expect("it has credentials");
        self.session(&format!("postgresql://stranger:stranger@{place}"), source)
    }

    fn sample<'a, T>(&self, samples: &'a [T]) -> &'a T {
        let number = (self.fault.seed % samples.len() as u64) as usize;
        eprintln!("  sample {number}");
        &samples[number]
    }

    pub(super) async fn hostile_value(&mut self, table: &str) -> Result<()> {
        let ((columns, rows), endpoints) = (self.sample(VALUES), self.machines.endpoints());
        let create = format!(
            "CREATE TABLE {table} ({columns}); GRANT INSERT, SELECT ON {table} TO stranger"
        );
        self.oltp().run(&create).await?;
        let mut session = self.stranger(&endpoints.oltp, Source::Gateway);
        session.run(&format!("INSERT INTO {table} {rows}")).await?;
        let read = format!("SELECT sum(length(v::text)) FROM {table}");
        let reads = endpoints.olap.iter().map(|url| self.provoke(url, Source::Latest, &read));
        tokio::join!(join_all(reads), self.hold(self.fault.lasts))
            .0
            .into_iter()
            .try_for_each(|read| read.map(drop))
    }

    /// A table is made meanwhile, since that has the catalogs read.
    pub(super) async fn hostile_statement(&mut self, table: &str) -> Result<()> {
        let (statements, endpoints) = (statements(), self.machines.endpoints());
        let (source, sql) = self.sample(&statements);
        let urls = if *source == Source::Gateway { vec![endpoints.oltp] } else { endpoints.olap };
        let sessions = join_all(urls.iter().map(|url| self.provoke(url, *source, sql))).await;
        let _open = sessions.into_iter().collect::<Result<Vec<_>>>()?;
        self.oltp().run(&format!("CREATE TABLE {table} ()")).await?;
        self.hold(self.fault.lasts).await;
        Ok(())
    }

    /// The stranger may get any error but an internal one, or lose the session.
    async fn provoke(&self, url: &str, source: Source, sql: &str) -> Result<Session> {
        let mut session = self.stranger(url, source);
        session.run("SET statement_timeout = '3s'").await?;
        let client = session.client().expect("it has just been used");
        let reply = timeout(REPLY_WITHIN, client.batch_execute(sql)).await;
        if let Err(error) = reply.context("the statement outlived its timeout")?
            && error.code() == Some(&SqlState::INTERNAL_ERROR)
        {
            self.clients.refute("no statement gives an internal error", format_args!("{error:?}"));
        }
        Ok(session)
    }
}
