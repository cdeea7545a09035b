//! Whether the answers are right: freshness, the row store's answer, and every acknowledged booking.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use base::Lsn;
use futures::future::join_all;
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_postgres::Client;
use tokio_util::sync::CancellationToken;

use crate::analysts::{QUERIES, Query};
use crate::endpoint::{Endpoint, Rows, rows, value};
use crate::row_store::RowStore;
use crate::schema::{Loaded, REVISIONS};
use crate::tally::{Kind, Tally};
use crate::writers::Booking;
use crate::{GRACE, Run};

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// For the analytic endpoint to take in a load, or a run's backlog.
const CATCH_UP_WAIT_MAX: Duration = Duration::from_secs(600);

/// The row store answers so many of the first queries from an index.
const INDEXED_QUERIES: usize = 2;

const BUMP_PROBE: &str = "UPDATE kestrel_probe SET n = n + 1 RETURNING n";
const READ_PROBE: &str = "SELECT n FROM kestrel_probe";

/// Sums that a dropped, doubled or outdated row would change.
const DIGESTS: [(&str, &str); 4] = [
    ("booking", "count(*), sum(id), sum(teu), sum(amount), count(cancelled_at)"),
    ("price", "count(*), sum(amount), sum(revision)"),
    ("sailing", "count(*), sum(booked_teu)"),
    ("customer", "count(*), sum(id)"),
];

/// Returns once the analytic endpoint shows all that has been committed.
pub async fn wait_until_level(oltp: &Endpoint, olap: &Endpoint) -> Result<()> {
    let waiting = async {
        let written: i64 = value(&oltp.reconnect().await, BUMP_PROBE).await?;
        while !value(&olap.reconnect().await, READ_PROBE)
            .await
            .is_ok_and(|read: i64| read >= written)
        {
            sleep(PROBE_INTERVAL).await;
        }
        Ok(())
    };
    timeout(CATCH_UP_WAIT_MAX, waiting).await.context("the analytic endpoint does not catch up")?
}

/// Commits, and at once looks for the commit on the other endpoint.
pub async fn probe_freshness(run: Arc<Run>) {
    let probing = async {
        loop {
            let (writer, reader) = (run.oltp.reconnect().await, run.olap.reconnect().await);
            let error = loop {
                match probe(&run, &writer, &reader).await {
                    Ok(()) => sleep(PROBE_INTERVAL).await,
                    Err(error) => break error,
                }
            };
            run.tally.error(error.context("a freshness probe"));
        }
    };
    let _ = timeout_at(run.end, probing).await;
}

async fn probe(run: &Run, writer: &Client, reader: &Client) -> Result<()> {
    let written: i64 = value(writer, BUMP_PROBE).await?;
    let acknowledged = Instant::now();
    let mut read: i64 = value(reader, READ_PROBE).await?;
    if read < written {
        run.tally.stale_read();
        // A standby makes no such promise, so its reader has to ask again.
        if run.olap_is_tidemark {
            run.tally.wrong(format!(
                "a query for the latest data read {read} after {written} was committed"
            ));
        }
    }
    while read < written {
        sleep(POLL_INTERVAL).await;
        read = value(reader, READ_PROBE).await?;
    }
    run.tally.record(Kind::CommitToAnswer, acknowledged.elapsed());
    Ok(())
}

pub struct Sample {
    pub query: &'static Query,
    pub sql: String,
    pub position: Lsn,
    pub answer: Rows,
}

/// The newest sampled answer of each query, until it is compared with the row store's.
pub struct Samples {
    is_possible: bool,
    taken: Mutex<HashMap<&'static str, Instant>>,
    unchecked: Mutex<HashMap<&'static str, Sample>>,
    /// Whether the row store has ever answered. `None` until it has been asked.
    has_compared: Mutex<Option<bool>>,
    closed: CancellationToken,
}

impl Samples {
    pub fn new(is_possible: bool) -> Samples {
        Samples {
            is_possible,
            taken: Mutex::default(),
            unchecked: Mutex::default(),
            has_compared: Mutex::default(),
            closed: CancellationToken::new(),
        }
    }

    pub fn wants(&self, query: &Query) -> bool {
        let mut taken = self.taken.lock();
        let is_due = self.is_possible
            && taken.get(query.name).is_none_or(|at| at.elapsed() > SAMPLE_INTERVAL);
        if is_due {
            taken.insert(query.name, Instant::now());
        }
        is_due
    }

    pub fn add(&self, sample: Sample) {
        self.unchecked.lock().insert(sample.query.name, sample);
    }

    pub fn close(&self) {
        self.closed.cancel();
    }

    /// Only what the row store answers from an index. Its scans would take the machine from the run.
    pub async fn check_as_they_come(&self, row_store: Option<&RowStore>, tally: &Tally) {
        let row_store = row_store.map(RowStore::reading_one_page_at_a_time);
        while timeout(SAMPLE_INTERVAL, self.closed.cancelled()).await.is_err() {
            for query in &QUERIES[..INDEXED_QUERIES] {
                // In a table of hundreds of gigabytes one can take hours. The end then checks a later one.
                tokio::select! {
                    () = self.check(query, row_store.as_ref(), tally) => {}
                    () = self.closed.cancelled().then(|()| sleep(GRACE)) => return,
                }
            }
        }
    }

    pub async fn check_the_rest(&self, row_store: Option<&RowStore>, tally: &Tally, is_full: bool) {
        let queries = if is_full { &QUERIES } else { &QUERIES[..INDEXED_QUERIES] };
        join_all(queries.iter().map(|query| self.check(query, row_store, tally))).await;
        if *self.has_compared.lock() == Some(false) {
            tally.wrong("no answer could be checked, since the row store gave only errors".into());
        }
    }

    async fn check(&self, query: &Query, row_store: Option<&RowStore>, tally: &Tally) {
        let Some(row_store) = row_store else { return };
        let Some(sample) = self.unchecked.lock().remove(query.name) else { return };
        let expected = row_store.answer(&sample).await;
        *self.has_compared.lock().get_or_insert_default() |= expected.is_ok();
        match expected {
            Ok(expected) => tally.compared(
                &format!("{} at {}", query.name, sample.position),
                &sample.answer,
                &expected,
            ),
            Err(error) => tally.error(error.context("asking the row store")),
        }
    }
}

/// With the writers gone, both endpoints show the same state, whatever they are.
pub async fn at_the_end(run: &Run, loaded: &Loaded, is_full: bool) -> Result<()> {
    let last_old_booking = loaded.last_booking;
    wait_until_level(&run.oltp, &run.olap).await?;
    let (oltp, olap) = (run.oltp.connect().await?, run.olap.connect().await?);
    check_bookings(&oltp, &run.tally, last_old_booking).await?;
    let old_count = value::<i64>(
        if is_full { &oltp } else { &olap },
        &format!("SELECT count(*) FROM booking WHERE id <= {last_old_booking}"),
    )
    .await?;
    if old_count != run.bookings {
        run.tally.wrong(format!(
            "{old_count} of the {} bookings from before the run are there",
            run.bookings
        ));
    }
    let repriced = value::<i64>(&oltp, REVISIONS).await? - loaded.revisions;
    let (acknowledged, unknown) = run.tally.price_changes();
    if !(acknowledged..=acknowledged + unknown).contains(&repriced) {
        run.tally.wrong(format!(
            "prices have changed {repriced} times, but {acknowledged} changes were acknowledged \
             and {unknown} left open"
        ));
    }
    // The run's own audits have checked the totals, which do not read the files.
    if run.olap_is_tidemark {
        olap.batch_execute("SET tidemark.keep_totals = off").await?;
    }
    for (table, sums) in DIGESTS.iter().filter(|(table, _)| is_full || *table != "booking") {
        let sql = format!("SELECT {sums} FROM {table}");
        let (answer, expected) = tokio::try_join!(rows(&olap, &sql), rows(&oltp, &sql))?;
        run.tally.compared(&format!("the sums of {table}"), &answer, &expected);
    }
    for audit in QUERIES.iter().filter(|query| query.is_audit()) {
        run.tally.audited(&rows(&olap, audit.sql).await?);
    }
    Ok(())
}

/// The new rows must be all the acknowledged bookings, and some of those whose outcome is unknown.
async fn check_bookings(oltp: &Client, tally: &Tally, last_old_booking: i64) -> Result<()> {
    let sql = "SELECT sailing_id, customer_id, equipment, teu FROM booking WHERE id > $1";
    let mut new_rows = pin!(oltp.query_raw(sql, [last_old_booking]).await?);
    let mut present = Vec::new();
    while let Some(row) = new_rows.try_next().await? {
        present.push(Booking {
            sailing: row.try_get(0)?,
            customer: row.try_get(1)?,
            equipment: row.try_get(2)?,
            teu: row.try_get(3)?,
        });
    }
    let (acknowledged, unknown) = tally.take_bookings();
    let (lost, unacknowledged) = difference(acknowledged, present);
    let (_, unexplained) = difference(unknown, unacknowledged);
    if let Some(first) = lost.first() {
        tally.wrong(format!(
            "{} acknowledged bookings are missing, among them {first:?}",
            lost.len()
        ));
    }
    if let Some(first) = unexplained.first() {
        tally.wrong(format!(
            "{} bookings are there that nobody made, among them {first:?}",
            unexplained.len()
        ));
    }
    Ok(())
}

/// What only the left has, and what only the right has, counting repeats.
fn difference<T: Ord>(mut left: Vec<T>, mut right: Vec<T>) -> (Vec<T>, Vec<T>) {
    left.sort_unstable();
    right.sort_unstable();
    let (mut right, mut only_right) = (right.into_iter().peekable(), Vec::new());
    left.retain(|item| {
        only_right.extend(std::iter::from_fn(|| right.next_if(|other| other < item)));
        right.next_if_eq(item).is_none()
    });
    only_right.extend(right);
    (left, only_right)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_difference_counts_repeats() {
        assert_eq!(
            super::difference(vec![3, 1, 1, 5], vec![1, 2, 3, 3, 9]),
            (vec![1, 5], vec![2, 3, 9])
        );
    }
}
