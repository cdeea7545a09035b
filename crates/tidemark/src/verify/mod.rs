//! `tidemark verify`: every table at one position, from PostgreSQL on its pages and from the
//! analytic endpoint, row by row.
//!
//! PostgreSQL says which tables and columns there are, so one that the other side lacks is found.
//! What the columnar view leaves out by design is listed. No table's trouble keeps another unchecked.

mod compare;
mod pieces;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use base::Lsn;
use bytesize::ByteSize;
use feed::{FeedClient, ReadAt};
use futures::future::join_all;
use node::{ClusterConfig, Role};
use pageserver::{BucketLoss, Headway};
use pgformat::relation::RelFile;
use pgformat::view::Unsupported;
use postmaster::RowsAt;
use rows::{Catalog, Database, TableKind};
use tokio::time::{Instant, sleep, timeout};
use tokio_postgres::{Client, Row};
use types::PgType;

use crate::cluster_dir::{ClusterDir, PASSABLE, ensure_dir};
use crate::meter::Meter;
use crate::positions::lasting_outage;
use crate::{interruption, operator, output, progress, start_logging};
use compare::{Pair, Verdict};
use pieces::Piece;

const PIECES_AT_ONCE_MAX: usize = 16;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// For a query node to come back. Hours of work should outlast a restart.
const RETURN_WAIT_MAX: Duration = Duration::from_secs(30);
const RETURN_POLL: Duration = Duration::from_millis(500);
/// Longer than the row store waits for a pageserver.
const OUTAGE_MAX: Duration = Duration::from_secs(70);
const PIECE_ATTEMPTS: u32 = 3;
const BUCKET_WAIT_MAX: Duration = Duration::from_secs(30);

/// A query node must come to the position soon. A large table may then take far longer to get there.
const REACH_POSITION: &str =
    "SET tidemark.max_wait = '5min'; SELECT 1; SET tidemark.max_wait = '24h'";

/// Both sides must print alike, whatever the database and the role have set.
const SESSION: &str = "-c TimeZone=UTC -c DateStyle=ISO,MDY -c IntervalStyle=postgres \
    -c extra_float_digits=1 -c bytea_output=hex -c lc_monetary=C -c lc_numeric=C -c lc_time=C";

/// Each with the reason to leave it out, if there is one. Nobody can ever have changed `template0`.
const DATABASES: &str = "
    SELECT oid, datname::text, CASE
        WHEN NOT datallowconn OR datconnlimit = -2 THEN 'it took no connections at the position'
        WHEN pg_encoding_to_char(encoding) <> 'UTF8' THEN 'its encoding is not UTF8' END
    FROM pg_database WHERE datallowconn OR datname <> 'template0' ORDER BY 2";

/// Tables that have rows of their own, each with its stored columns and the reason to leave it out.
const TABLES: &str = "
    SELECT c.oid, format('%I.%I', n.nspname, c.relname),
           array(SELECT attname::text FROM pg_attribute
                 WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v' ORDER BY attnum),
           CASE WHEN c.relkind = 'f' THEN 'it is a foreign table'
                WHEN c.relpersistence = 'u' THEN 'it is unlogged'
                WHEN NOT c.relispopulated THEN 'it has not been populated'
                WHEN am.amname <> 'heap' THEN 'its access method is not heap' END,
           c.relfilenode
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace LEFT JOIN pg_am am ON am.oid = c.relam
    WHERE c.relkind IN ('r', 'm', 'f') AND c.relpersistence <> 't' AND c.oid >= 16384
    ORDER BY c.relpages DESC, 2";

/// All that a query can name, each with its stored columns and its lasting partitions or heirs.
const RELATIONS: &str = "
    SELECT c.oid, format('%I.%I', n.nspname, c.relname), n.nspname::text, c.relname::text,
           array(SELECT attname::text FROM pg_attribute
                 WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v' ORDER BY attnum),
           array(SELECT inhrelid FROM pg_inherits JOIN pg_class child ON child.oid = inhrelid
                 WHERE inhparent = c.oid AND NOT inhdetachpending AND child.relpersistence <> 't'
                 ORDER BY 1)
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    WHERE c.relkind IN ('r', 'm', 'f', 'p', 'v', 'S') AND c.relpersistence <> 't' AND c.oid >= 16384";

const LACKING: &str = "the columnar view lacks it";

struct Verification<'a> {
    cluster: &'a ClusterConfig,
    position: Lsn,
    rows: &'a RowsAt,
    then: Arc<Catalog>,
    now: Arc<Catalog>,
    findings: &'a Mutex<Findings>,
}

struct Table {
    oid: u32,
    /// Quoted, with its schema.
    name: String,
    columns: Vec<String>,
    file_number: u32,
}

#[derive(Clone, Default)]
struct Findings {
    /// Of the tables in the databases that it has come to.
    blocks: u64,
    blocks_done: u64,
    tables: usize,
    rows: u64,
    different: Vec<String>,
    unchecked: Vec<String>,
}

/// Of all the databases, or `only` one.
pub async fn verify(dir: &ClusterDir, at: Option<Lsn>, only: Option<&str>) -> Result<()> {
    start_logging("error");
    let cluster = dir.load()?;
    let mut interrupted = pin!(interruption()?);
    let position = match at {
        Some(position) => position,
        None => crate::status::committed_position(&cluster).await?,
    };
    progress(format_args!("Comparing the row store with the columnar tables at {position}."));
    ensure_dir(&dir.scratch(), PASSABLE)?;
    let scratch = tempfile::tempdir_in(dir.scratch())?;
    // `import` asks about its own database alone, and a past position says nothing of the present.
    let asks_bucket = at.is_none() && only.is_none();
    let headway = Arc::<Headway>::default();
    let survey = asks_bucket.then(|| {
        let (cluster, headway) = (cluster.clone(), headway.clone());
        tokio::spawn(async move { pageserver::lost_object(&cluster, &headway).await })
    });
    let interruption = || anyhow!("interrupted before all tables were compared");
    let rows = tokio::select! {
        () = &mut interrupted => return Err(interruption()),
        rows = postmaster::rows_at(&cluster, scratch.path(), position) => rows?,
    };
    let findings = Mutex::default();
    let verification = async {
        let (cluster, findings, feed) = (&cluster, &findings, FeedClient::new(&cluster));
        let (_, then) = feed.catalog(ReadAt::exactly(position)).await?;
        let (_, now) = feed.catalog(ReadAt::at_least(position)).await?;
        Verification { cluster, position, rows: &rows, then, now, findings }.databases(only).await
    };
    let outcome = tokio::select! {
        () = &mut interrupted => Err(interruption()),
        never = show_progress(&findings, &headway) => match never {},
        error = lasting_outage(&cluster, &[Role::Pageserver], OUTAGE_MAX, "the comparison") => Err(error),
        outcome = verification => outcome,
    };
    let Findings { tables, rows: row_count, different, unchecked, .. } =
        findings.lock().expect("nothing has panicked").clone();
    rows.stop().await;

    outcome?;
    let (different, unchecked) = (different.join(", "), unchecked.join(", "));
    ensure!(different.is_empty(), "the two views differ at {position} in {different}");
    if !unchecked.is_empty() {
        bail!("{tables} tables agree at {position}, but {unchecked} could not be compared");
    }
    if let Some(survey) = survey {
        let silence =
            async { while timeout(BUCKET_WAIT_MAX, headway.heard.notified()).await.is_ok() {} };
        tokio::select! {
            () = &mut interrupted => return Err(interruption()),
            () = silence => bail!(
                "the two views agree, but the bucket could not be checked: {}; keep the \
                 pageservers' directories, and try again",
                lake::stuck_request().as_deref().unwrap_or("the object store does not answer")
            ),
            never = show_progress(&findings, &headway) => match never {},
            lost = survey => match lost?? {
                Some(BucketLoss::Pages(problem)) => bail!(
                    "the two views agree, but {problem}; keep the pageservers' directories, put it \
                     back from them with `tidemark checkpoint --compact`, and try again"
                ),
                Some(BucketLoss::DamagedLog(problem)) => bail!(
                    "the two views agree, but {problem}, and backups need that WAL; put it back \
                     from the bucket's versions, or delete it to do without"
                ),
                Some(BucketLoss::MissingLog(gap)) => progress(format_args!(
                    "The bucket has lost the WAL from {} to {}. A restore to there takes a position, not a time.",
                    gap.start, gap.end
                )),
                None => {}
            },
        }
        tokio::select! {
            () = interrupted => return Err(interruption()),
            checked = crate::restore::check_bucket(cluster.clone()) => checked.context(
                "the two views agree, but keep the pageservers' directories"
            )?,
        }
    }
    output(format_args!("The two views agree at {position}: {row_count} rows in {tables} tables."))
}

async fn show_progress(findings: &Mutex<Findings>, headway: &Headway) -> Infallible {
    let size = |blocks| ByteSize(blocks * pgformat::PAGE_BYTES as u64).display().si();
    let mut meter = Meter::start();
    loop {
        sleep(PROGRESS_INTERVAL).await;
        let Findings { blocks, blocks_done, .. } = *findings.lock().expect("nothing has panicked");
        let of_bucket = match (headway.objects_read.load(Relaxed), headway.objects.load(Relaxed)) {
            (_, 0) => String::new(),
            (read, all) => format!(", and read {read} of {all} objects"),
        };
        meter.say(format_args!("Compared {} of {}{of_bucket}", size(blocks_done), size(blocks)));
    }
}

impl Verification<'_> {
    async fn databases(&self, only: Option<&str>) -> Result<()> {
        let Verification { then, now, .. } = self;
        let entrance = then.databases.values().filter(|database| database.allows_connections);
        let entrance = entrance.min_by_key(|it| (it.failure.is_some(), it.name != "postgres"));
        let client = self.row_store(entrance.map_or("postgres", |database| &database.name)).await?;

        for row in client.query(DATABASES, &[]).await? {
            let (oid, name): (u32, &str) = (row.try_get(0)?, row.try_get(1)?);
            if only.is_some_and(|only| only != name) {
                continue;
            }
            match (row.try_get(2)?, now.databases.get(&oid)) {
                (Some(why), _) => leave_out(name, why),
                _ if !then.databases.contains_key(&oid) => self.give_up_on(name, &anyhow!(LACKING)),
                (_, None) => leave_out(name, "it has been dropped since"),
                (_, Some(current)) if !current.allows_connections => {
                    leave_out(name, "it takes no connections now")
                }
                (_, Some(current)) => {
                    let known = then.databases.get(&oid).map(|it| &**it);
                    let checked = self.database(oid, name, &current.name, known).await;
                    checked.unwrap_or_else(|error| self.give_up_on(name, &error));
                }
            }
        }
        Ok(())
    }

    async fn database(
        &self,
        database: u32,
        name: &str,
        name_now: &str,
        known: Option<&Database>,
    ) -> Result<()> {
        let mut queue = VecDeque::new();
        let client = self.row_store(name).await?;
        let all = known.into_iter().flat_map(|database| database.tables.values());
        let mut unmatched = BTreeMap::from_iter(all.map(|table| (table.id.oid, &**table)));
        let mut misdescribed = BTreeSet::new();
        for row in client.query(RELATIONS, &[]).await? {
            let oid: u32 = row.try_get(0)?;
            if let Err(why) = check_description(unmatched.remove(&oid), &row) {
                self.give_up_on(&format!("{name}.{}", row.try_get::<_, &str>(1)?), &why);
                misdescribed.insert(oid);
            }
        }
        for table in unmatched.values() {
            let title = format!("{name}.{}.{}", table.schema, table.name);
            self.give_up_on(&title, &anyhow!("only the columnar view has it"));
        }
        for row in client.query(TABLES, &[]).await? {
            let table = Table::listed_in(&row)?;
            let title = format!("{name}.{}", table.name);
            match row.try_get::<_, Option<_>>(3)?.or_else(|| table.excess(known)) {
                Some(why) => leave_out(&title, why),
                None if misdescribed.contains(&table.oid) => {}
                None => {
                    let blocks = self.rows.blocks(RelFile { database, number: table.file_number });
                    let select = table.query(known, &title);
                    queue.extend(Piece::all(title, &select, blocks));
                }
            }
        }
        self.findings().blocks += queue.iter().map(|piece| u64::from(piece.blocks)).sum::<u64>();
        // Each keeps a backend and a thread of this process busy.
        let at_once =
            (std::thread::available_parallelism()?.get() / 2).clamp(4, PIECES_AT_ONCE_MAX);
        let (workers, queue) = (at_once.min(queue.len()), Mutex::new(queue));
        let next = || queue.lock().expect("nothing has panicked").pop_front();

        let worker = async |number| {
            let mut kept = Some(self.pair(name, name_now, number).await?);
            while let Some(piece) = next() {
                let connect = async || self.pair(name, name_now, number).await;
                let outcome = match piece.is_in_vain() {
                    true => Ok(Verdict::default()),
                    false => compare_piece(&piece.copy, &mut kept, connect).await,
                };
                self.findings().blocks_done += u64::from(piece.blocks);
                match piece.end(outcome) {
                    Some((title, Ok(verdict))) => self.record(title, verdict)?,
                    Some((title, Err(error))) => self.give_up_on(&title, &error),
                    None => {}
                }
            }
            anyhow::Ok(())
        };
        join_all((0..workers).map(worker)).await.into_iter().collect()
    }

    fn record(&self, title: String, verdict: Verdict) -> Result<()> {
        let Verdict { rows, columnar_rows, differs, examples } = verdict;
        let mut findings = self.findings();
        findings.tables += 1;
        findings.rows += rows;
        if differs {
            output(format_args!(
                "{title} differs: {rows} rows in the row store, {columnar_rows} in the columnar table"
            ))?;
            examples.iter().try_for_each(|it| output(format_args!("  {it}")))?;
            findings.different.push(title);
        }
        Ok(())
    }

    fn give_up_on(&self, title: &str, error: &anyhow::Error) {
        progress(format_args!("{title} could not be compared: {error:#}"));
        self.findings().unchecked.push(title.to_owned());
    }

    fn findings(&self) -> MutexGuard<'_, Findings> {
        self.findings.lock().expect("nothing has panicked")
    }

    async fn pair(&self, name: &str, name_now: &str, worker: usize) -> Result<Pair> {
        let (rows, columnar) =
            tokio::try_join!(self.row_store(name), self.analytic(name_now, worker))?;
        Ok(Pair { rows: Arc::new(rows), columnar: Arc::new(columnar) })
    }

    async fn row_store(&self, database: &str) -> Result<Client> {
        // Without statistics, it might scan the whole table for each piece. An index must not stand in for the table.
        let plans = "-c enable_seqscan=off -c enable_indexonlyscan=off -c jit=off";
        let options = format!("{SESSION} {plans} {}", operator::ROW_SESSION);
        let mut config = operator::with_password_in(self.rows.url(), &options)?;
        config.user(operator::superuser(self.cluster, &self.then)?);
        let client = operator::connect(config.dbname(database), &self.cluster.tls).await;
        client.with_context(|| format!("cannot connect to {database} in the row store"))
    }

    /// On the first query node that answers. Each worker begins with another.
    async fn analytic(&self, database: &str, worker: usize) -> Result<Client> {
        // A serializable session could not read at every position. A fallback would compare rows with rows,
        // and a kept total would not read the files.
        let level = r"-c default_transaction_isolation=read\ committed -c tidemark.fallback=off -c tidemark.keep_totals=off";
        let times = "-c transaction_timeout=0 -c idle_session_timeout=0";
        let options = format!(
            "{SESSION} {level} {times} -c tidemark.read_at={} -c tidemark.max_wait=5min",
            self.position
        );
        let mut failure = anyhow!("the cluster has no query node");
        let nodes = Vec::from_iter(self.cluster.with_role(Role::Query));
        for node in nodes.iter().cycle().skip(worker).take(nodes.len()) {
            let url = self.cluster.postgres.url(&node.address);
            let mut config = operator::config(self.cluster, &url, &options)?;
            config.user(operator::superuser(self.cluster, &self.now)?);
            match operator::connect(config.dbname(database), &self.cluster.tls).await {
                Ok(client) => return Ok(client),
                Err(error) => failure = error.context(format!("cannot connect to {}", node.name)),
            }
        }
        Err(failure)
    }
}

/// `kept` has the connections of the last piece. After a failure either may be in the middle of its answer.
async fn compare_piece(
    copy: &str,
    kept: &mut Option<Pair>,
    connect: impl AsyncFn() -> Result<Pair>,
) -> Result<Verdict> {
    let (mut attempts, mut deadline) = (1, Instant::now());
    loop {
        let pair = match kept.take() {
            Some(pair) => pair,
            None => match connect().await {
                Err(_) if Instant::now() < deadline => {
                    sleep(RETURN_POLL).await;
                    continue;
                }
                pair => pair?,
            },
        };
        let compared = async {
            let reached = pair.columnar.batch_execute(REACH_POSITION).await;
            reached.context("the analytic endpoint failed")?;
            pair.compare(copy).await
        };
        match compared.await {
            Ok(verdict) => {
                *kept = Some(pair);
                return Ok(verdict);
            }
            Err(error) if attempts < PIECE_ATTEMPTS && has_ended_session(&error) => {
                (attempts, deadline) = (attempts + 1, Instant::now() + RETURN_WAIT_MAX);
            }
            Err(error) => return Err(error),
        }
    }
}

fn has_ended_session(error: &anyhow::Error) -> bool {
    let error = error.downcast_ref::<tokio_postgres::Error>();
    error.is_some_and(|it| it.as_db_error().is_none_or(|it| it.severity() == "FATAL"))
}

/// Against a row of [`RELATIONS`]. Comparing rows would not find these differences.
fn check_description(known: Option<&rows::Table>, row: &Row) -> Result<()> {
    let known = known.context(LACKING)?;
    let (schema, name): (&str, &str) = (row.try_get(2)?, row.try_get(3)?);
    let (columns, children): (Vec<String>, Vec<u32>) = (row.try_get(4)?, row.try_get(5)?);
    ensure!(known.schema == schema && known.name == name, "the columnar view has another name");
    let names = known.columns.iter().map(|column| &column.name);
    ensure!(names.eq(&columns), "the columnar view has other columns");
    ensure!(known.children == children, "the columnar view has other partitions or heirs");
    Ok(())
}

fn leave_out(title: &str, why: &str) {
    progress(format_args!("{title} is left out: {why}."));
}

impl Table {
    fn listed_in(row: &Row) -> Result<Table> {
        Ok(Table {
            oid: row.try_get(0)?,
            name: row.try_get(1)?,
            columns: row.try_get(2)?,
            file_number: row.try_get(4)?,
        })
    }

    /// The one reason to leave it out that PostgreSQL cannot give. Any other refusal is a defect.
    fn excess<'a>(&self, known: Option<&'a Database>) -> Option<&'a str> {
        let TableKind::Unavailable(why) = &known?.tables.get(&self.oid)?.kind else { return None };
        why.ends_with(&Unsupported::too_large().0).then_some(why)
    }

    /// Columns that the analytic endpoint keeps only as bytes have no text to compare.
    fn query(&self, known: Option<&Database>, title: &str) -> String {
        let known = known.and_then(|database| database.tables.get(&self.oid));
        let has_text = |name: &&String| {
            let ty = known.and_then(|table| table.column(name)).map(|column| &column.pg_type);
            // One that has no name is a type that the columnar view lacks, and no excuse.
            let is_opaque = ty.is_some_and(
                |ty| matches!(ty.element().unwrap_or(ty), PgType::Opaque(it) if !it.name.is_empty()),
            );
            if is_opaque {
                leave_out(&format!("{title}.{name}"), "its type is not interpreted");
            }
            !is_opaque
        };
        let quoted = |name: &String| format!("\"{}\"", name.replace('"', "\"\""));
        let columns: Vec<_> = self.columns.iter().filter(has_text).map(quoted).collect();
        format!("SELECT {} FROM ONLY {}", columns.join(", "), self.name)
    }
}
