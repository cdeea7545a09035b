//! What the database held at a position, according to stock PostgreSQL's archive recovery.
//!
//! None of Tidemark's code reads the log here, not even to find the records' ends: the log is spoilt
//! from the position on, and PostgreSQL replays what it finds whole.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use base::Lsn;
use object_store::ObjectStoreExt;
use pgformat::genesis::Genesis;
use pgformat::record::Record;
use pgformat::state::{Effect, Outcome};
use pgformat::wal;
use tempfile::TempDir;
use tokio_postgres::{Client, Config};

use crate::stock::{StockServer, connect_to};
use crate::{Cluster, patiently};

/// Recovery runs as a hot standby, which checks more than plain recovery does but must have limits
/// no lower than any primary's.
const RECOVERY_SETTINGS: &str = "
    restore_command = 'cp archive/%f %p'
    hot_standby = on
    autovacuum = off
    shared_buffers = 64MB
    max_connections = 2500
    max_worker_processes = 64
    max_wal_senders = 64
    max_prepared_transactions = 2500
    max_locks_per_transaction = 128
";

const DATABASES: &str = "SELECT datname FROM pg_database WHERE datallowconn AND datconnlimit <> -2";

/// For each logged table, catalog, materialized view and sequence: a query that sums it up.
const SUMMARY_QUERIES: &str = r"
    SELECT oid::regclass::text, format(
        CASE relkind WHEN 'S' THEN $$ SELECT last_value || ' ' || is_called FROM %s $$
        ELSE $$
            SELECT count(*) || ' rows ' || coalesce(md5(string_agg(
                md5(whole_row.ctid::text || ROW(whole_row.*)::text), '' ORDER BY whole_row.ctid)), '')
            FROM ONLY %s whole_row
        $$ END, oid::regclass)
    FROM pg_class WHERE relkind IN ('r', 'm', 'S') AND relpersistence = 'p' AND relispopulated";

pub struct Oracle {
    genesis: Genesis,
    superuser: String,
    segments: TempDir,
}

impl Oracle {
    /// `segments` has the whole log, as PostgreSQL's segment files.
    pub fn new(genesis: Genesis, superuser: &str, segments: TempDir) -> Oracle {
        Oracle { genesis, superuser: superuser.to_owned(), segments }
    }

    /// From the bucket alone, once it has all that the cluster has committed so far.
    pub async fn of(cluster: &Cluster) -> Result<Oracle> {
        cluster.checkpoint().await;
        let config = cluster.config();
        let bucket = node::bucket::open(&config.store)?;
        let genesis = bucket.get(&node::bucket::GENESIS.into()).await?.bytes().await?;
        let segments = TempDir::new()?;
        pageserver::archive::restore_segments(&bucket, segments.path()).await?;
        Ok(Oracle::new(Genesis::decode(&genesis)?, &config.postgres.superuser, segments))
    }

    pub fn first_position(&self) -> Lsn {
        self.genesis.log_end().end
    }

    /// Where each commit record ends, as far as the log goes. Recovery does not rely on this.
    pub fn commit_ends(&self) -> Result<Vec<Lsn>> {
        let mut scanner = wal::Scanner::new(self.genesis.cluster_id(), self.genesis.log_end());
        let (mut state, mut ends) = (self.genesis.state().clone(), Vec::new());
        while let Ok(segment) =
            fs::read(self.segments.path().join(wal::segment_name(scanner.fed())))
        {
            let mut rest = &segment[(scanner.fed().0 % wal::SEGMENT_BYTES) as usize..];
            loop {
                let record = match scanner.next(&mut rest) {
                    Ok(Some(record)) => record,
                    Ok(None) => break,
                    // The zeros after the last record.
                    Err(_) => return Ok(ends),
                };
                let effect = state.follow(&Record::parse(&record)?)?.and_then(|it| it.effect);
                if let Some(Effect::End { outcome: Outcome::Committed, .. }) = effect {
                    ends.push(record.end);
                }
            }
        }
        Ok(ends)
    }

    /// Fails if `tidemark rows-at` shows anything else than recovery does.
    pub async fn check_rows_at(&self, cluster: &Cluster, at: Lsn) -> Result<()> {
        let ours = async {
            let rows = cluster.rows_at(at).await;
            patiently("rows-at to be read", Contents::of(&rows.url.parse()?)).await
        };
        let (ours, theirs) = tokio::join!(ours, self.contents_at(at));
        let ours = ours.with_context(|| format!("cannot read rows-at {at}"))?;
        let theirs = theirs.with_context(|| format!("stock recovery to {at} failed"))?;
        ours.ensure_same_as(&theirs).with_context(|| format!("rows-at {at} is wrong"))
    }

    /// A server with every record that ends at or before `at`, and no other.
    pub async fn recover_to(&self, at: Lsn) -> Result<StockServer> {
        let mut server = StockServer::new(&self.superuser)?;
        node::genesis::unpack(&self.genesis, &server.data())?;
        self.copy_log(at, &server.data().join("archive"))?;
        fs::write(server.data().join("recovery.signal"), "")?;
        server.start(RECOVERY_SETTINGS, "SELECT NOT pg_is_in_recovery()").await?;

        // Their rows are invisible either way, but their locks could block a reader for ever.
        let prepared =
            "SELECT database, format('ROLLBACK PREPARED %L', gid) FROM pg_prepared_xacts";
        for row in server.connect("postgres").await?.query(prepared, &[]).await? {
            server.connect(row.get(0)).await?.batch_execute(row.get(1)).await?;
        }
        Ok(server)
    }

    pub async fn contents_at(&self, at: Lsn) -> Result<Contents> {
        let server = self.recover_to(at).await?;
        Contents::of(&server.config()).await.with_context(|| server.log())
    }

    fn copy_log(&self, at: Lsn, archive: &Path) -> Result<()> {
        // Records are padded to eight bytes, and the padding counts as theirs.
        let at = Lsn(at.0 - at.0 % 8);
        fs::create_dir(archive)?;
        let mut start = self.genesis.first_log().0;
        while start < at {
            let name = wal::segment_name(start);
            let mut segment = fs::read(self.segments.path().join(&name)).context(name.clone())?;
            // Zeroing would not do: many records end in zeros.
            segment.iter_mut().skip(at.bytes_since(start) as usize).for_each(|byte| *byte = !*byte);
            fs::write(archive.join(name), segment)?;
            start = start + wal::SEGMENT_BYTES;
        }
        Ok(())
    }
}

/// A digest of every row and its address, by database and relation. Unlogged relations are left out.
#[derive(Debug, PartialEq, Eq)]
pub struct Contents(BTreeMap<String, String>);

impl Contents {
    /// Nothing may write to the server meanwhile.
    pub async fn of(server: &Config) -> Result<Contents> {
        let mut contents = Contents(BTreeMap::new());
        for row in connect_to(server, "postgres").await?.query(DATABASES, &[]).await? {
            let database = row.get(0);
            contents.add(database, &connect_to(server, database).await?).await?;
        }
        Ok(contents)
    }

    async fn add(&mut self, database: &str, client: &Client) -> Result<()> {
        let settings =
            "SET TimeZone = UTC; SET DateStyle = ISO; SET search_path = ''; SET jit = off";
        client.batch_execute(settings).await?;
        for row in client.query(SUMMARY_QUERIES, &[]).await? {
            let name = format!("{database}/{}", row.get::<_, &str>(0));
            let summary =
                client.query_one(row.get::<_, &str>(1), &[]).await.context(name.clone())?;
            self.0.insert(name, summary.get(0));
        }
        Ok(())
    }

    /// Fails with the relations that differ.
    pub fn ensure_same_as(&self, expected: &Contents) -> Result<()> {
        let names: BTreeSet<_> = self.0.keys().chain(expected.0.keys()).collect();
        let difference = |name| {
            let (found, expected) = (self.0.get(name), expected.0.get(name));
            (found != expected).then(|| format!("\n  {name}: {found:?}, expected {expected:?}"))
        };
        let differences: String = names.into_iter().filter_map(difference).collect();
        ensure!(differences.is_empty(), "the contents differ:{differences}");
        Ok(())
    }
}
