//! Fills `booking` and builds its indexes. It outlasts failovers, and a later run finishes one that was interrupted.
//!
//! Each slice commits by itself and is frozen at once, while its pages are cached. Only then can the
//! pageservers image a stripe once and for all. See journal 350.

use std::pin::pin;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::SinkExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_postgres::Client;

use crate::Job;
use crate::endpoint::{Endpoint, value};
use crate::history::{COPY, History, Sold};

/// It lists the slices that are in, and is there until the load is complete.
pub const SLICES_TABLE: &str =
    "CREATE TABLE kestrel_load (slice bigint PRIMARY KEY, bookings bigint, history_end bigint)";

const LOADERS_MAX: i64 = 8;

/// For each index. PostgreSQL gives fewer if it has no more, or has too little memory for them.
const INDEX_WORKERS: usize = 4;

/// An index would be read whole each time, and truncating would lock the loaders out.
const FREEZE: &str = "VACUUM (FREEZE, INDEX_CLEANUP off, TRUNCATE off) booking";
const FREEZE_PAUSE: Duration = Duration::from_millis(100);

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// A load gives up once so many attempts in a row have each failed within this time.
const QUICK_FAILURES_MAX: u32 = 120;
const QUICK: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// One of `booking`'s, under the name that PostgreSQL would give it.
pub struct Index {
    name: String,
    columns: &'static str,
    is_key: bool,
}

impl Index {
    /// If this statement of the schema makes one.
    pub fn made_by(statement: &'static str) -> Option<Index> {
        let is_key = statement.contains("booking ADD PRIMARY KEY");
        let (_, columns) = statement.strip_suffix(')')?.rsplit_once('(')?;
        let name = if is_key { "pkey".into() } else { columns.replace(", ", "_") + "_idx" };
        let index = Index { name: format!("booking_{name}"), columns, is_key };
        (is_key || statement.contains("INDEX ON booking")).then_some(index)
    }
}

pub struct Loader<'a> {
    pub oltp: &'a Endpoint,
    pub job: &'a Job,
    pub indexes: Vec<Index>,
    pub progress: &'a dyn Fn(&str),
}

impl Loader<'_> {
    pub async fn run(&self) -> Result<()> {
        let mut quick_failures = 0;
        loop {
            let began = Instant::now();
            let Err(error) = self.attempt().await else { return Ok(()) };
            quick_failures = if began.elapsed() < QUICK { quick_failures + 1 } else { 0 };
            if !may_pass(&error) || quick_failures == QUICK_FAILURES_MAX {
                return Err(error);
            }
            (self.progress)(&format!("Going on after an interruption: {error:#}."));
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Whatever an earlier one has done, or was doing, this does the rest.
    async fn attempt(&self) -> Result<()> {
        let client = self.oltp.connect().await?;
        if value::<String>(&client, "SELECT to_regclass('kestrel_load') IS NULL").await? == "t" {
            return Ok(());
        }
        let history = self.history(&client).await?;
        if self.job.index_first {
            self.build_indexes().await?;
        }
        let sold = self.copy(history, &client).await?;
        (self.progress)("Finishing the tables and their indexes.");
        let tidy = async {
            let sell = "UPDATE sailing SET booked_teu = sold.teu
                        FROM unnest($1::bigint[]) WITH ORDINALITY sold (teu, id)
                        WHERE sold.id = sailing.id AND sold.teu <> booked_teu";
            client.execute(sell, &[&sold.0]).await?;
            client.batch_execute("VACUUM (FREEZE, ANALYZE) customer, sailing, price").await?;
            anyhow::Ok(())
        };
        // Building an index keeps a vacuum out.
        client.batch_execute(FREEZE).await?;
        client.batch_execute("ANALYZE booking").await?;
        tokio::try_join!(tidy, self.build_indexes())?;

        let mut finish = format!("ALTER TABLE booking ALTER id RESTART {}", history.bookings + 1);
        for Index { name, .. } in self.indexes.iter().filter(|index| index.is_key) {
            finish += &format!(", ADD PRIMARY KEY USING INDEX {name}");
        }
        Ok(client.batch_execute(&format!("{finish}; DROP TABLE kestrel_load")).await?)
    }

    /// The first attempt writes it down, in a row that stands for no slice.
    async fn history(&self, client: &Client) -> Result<History> {
        let begin = "INSERT INTO kestrel_load
                     VALUES (-1, $1, extract(epoch FROM now() - '2000-01-01Z') * 1000000)
                     ON CONFLICT (slice) DO UPDATE SET slice = -1 RETURNING bookings, history_end";
        let row = client.query_one(begin, &[&self.job.bookings]).await?;
        let history = History { bookings: row.try_get(0)?, end: row.try_get(1)? };
        ensure!(
            history.bookings == self.job.bookings,
            "a load was interrupted, which --bookings {} would finish",
            history.bookings
        );
        Ok(history)
    }

    async fn copy(&self, history: History, client: &Client) -> Result<Sold> {
        let (next, sold) = (AtomicI64::new(0), Mutex::new(Sold::default()));
        let load = async |_| {
            let mut client = self.oltp.connect().await?;
            loop {
                let slice = next.fetch_add(1, Ordering::Relaxed);
                if slice >= history.slices() {
                    return anyhow::Ok(());
                }
                let rows = history.slice(slice, &mut sold.lock());
                let loading = client.transaction().await?;
                let claim = "INSERT INTO kestrel_load VALUES ($1) ON CONFLICT DO NOTHING";
                if loading.execute(claim, &[&slice]).await? == 1 {
                    let mut sink = pin!(loading.copy_in(COPY).await?);
                    sink.send(rows).await?;
                    sink.finish().await?;
                }
                loading.commit().await?;
            }
        };
        let loaders = try_join_all((0..history.slices().min(LOADERS_MAX)).map(load));
        let report = async {
            loop {
                sleep(PROGRESS_INTERVAL).await;
                let percent = next.load(Ordering::Relaxed) * 100 / history.slices();
                (self.progress)(&format!("Loaded {}% of the bookings.", percent.min(99)));
            }
        };
        tokio::select! {
            loaded = loaders => drop(loaded?),
            failed = keep_freezing(client) => failed?,
            () = report => {}
        }
        Ok(sold.into_inner())
    }

    /// Side by side, so that the table is fetched once for all, and each one's last step has a core of its own.
    async fn build_indexes(&self) -> Result<()> {
        let build = async |Index { name, columns, is_key }: &Index| {
            let unique = if *is_key { "UNIQUE" } else { "" };
            let all_workers = INDEX_WORKERS * self.indexes.len();
            let build = format!(
                "SET max_parallel_maintenance_workers = {INDEX_WORKERS};
                 SET max_parallel_workers = {all_workers};
                 CREATE {unique} INDEX IF NOT EXISTS {name} ON booking ({columns})"
            );
            anyhow::Ok(self.oltp.connect().await?.batch_execute(&build).await?)
        };
        try_join_all(self.indexes.iter().map(build)).await.map(drop)
    }
}

async fn keep_freezing(client: &Client) -> Result<()> {
    loop {
        sleep(FREEZE_PAUSE).await;
        client.batch_execute(FREEZE).await?;
    }
}

/// Whether it is the connection that has failed, or the server that has gone.
fn may_pass(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error: &tokio_postgres::Error| {
        error.code().is_none_or(|it| it.code().starts_with("08") || it.code().starts_with("57P"))
    })
}
