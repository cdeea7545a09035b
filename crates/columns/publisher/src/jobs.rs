//! Writes each table by itself, and remembers which have failed and when to try them again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use base::Lsn;
use feed::{FeedClient, Request, Target};
use futures::FutureExt;
use lake::{Lake, Lane, Lost, Mismatch, Prover, TableWriter, Unavailable, Unfinished, Written};
use node::memory::{Holder, Work};
use rows::{Changes, Cursor, TableId};
use tokio::runtime::Handle;
use tokio::task::JoinError;
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::crew::Crew;
use crate::rounds::{Progress, Rounds};
use crate::streams::Streams;
use crate::{Hold, Step, blame};

/// How long a cut waits for its tables. One that took longer the last time is not waited for.
const PATIENCE: Duration = Duration::from_secs(10);

/// After a failure a table rests four times as long as that took, and twice as long as the last time.
const REST_MIN: Duration = Duration::from_millis(500);
const REST_MAX: Duration = Duration::from_secs(30);

/// Where a table's changes come from.
pub enum Source {
    /// The cut's own difference had them. `cursor` is the table's at its end.
    AtHand { is_reset: bool, changes: Vec<Changes>, cursor: Cursor },
    /// A difference of its own, from here.
    Stream(Cursor),
}

pub struct Jobs {
    feed: FeedClient,
    prover: Arc<Prover>,
    threads: Handle,
    hold: Hold,
    streams: Streams,
    /// Is charged with the memory of jobs beyond the number that can be told apart.
    overflow: Arc<Holder>,
    running: BTreeMap<TableId, Job>,
    /// Of the tables whose last job failed or was slow.
    troubles: BTreeMap<TableId, Trouble>,
    pub rounds: Rounds,
}

struct Job {
    target: Lsn,
    began: Instant,
    unfinished: Unfinished,
    work: AbortOnDropHandle<(Result<Done>, Instant)>,
    outcome: Option<Result<(Result<Done>, Instant), JoinError>>,
}

impl Job {
    fn is_done(&self, table: TableId, rounds: &Rounds) -> bool {
        self.outcome.is_some() && rounds.may_take(table, self.target)
    }
}

pub struct Done {
    pub written: Written,
    pub cursor: Cursor,
}

#[derive(Clone, Default)]
struct Trouble {
    is_slow: bool,
    rest: Duration,
    until: Option<Instant>,
    /// Failures in a row that writing the table anew from its pages might get round.
    own_failures: u32,
    /// It has met a lost object, and has not been written anew for that yet.
    is_mendable: bool,
}

impl Trouble {
    fn has_failed(&self) -> bool {
        !self.rest.is_zero()
    }

    /// What a second try or writing it anew may mend is no failure of the table's, and a checkpoint
    /// waits for that.
    fn may_pass(&self, error: &anyhow::Error) -> bool {
        error.is::<Unavailable>()
            || !self.has_failed() && !error.is::<Unreadable>()
            || (error.is::<Mismatch>() || error.is::<Lost>()) && self.own_failures < 2
    }
}

/// The pages cannot be read. Writing the table anew would only read more of them.
#[derive(Debug)]
struct Unreadable(String);

impl std::fmt::Display for Unreadable {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

impl Jobs {
    pub fn new(
        feed: FeedClient,
        lake: Arc<Lake>,
        threads: Handle,
        hold: Hold,
        streams: usize,
        suspects: &BTreeMap<TableId, Duration>,
    ) -> Jobs {
        let resting = |(table, rest): (&TableId, &Duration)| {
            (*table, Trouble { until: Some(Instant::now() + *rest), ..Trouble::default() })
        };
        let (streams, troubles) = (Streams::new(streams), suspects.iter().map(resting).collect());
        let overflow = Holder::new().expect("it is the first");
        Jobs {
            prover: Prover::new(lake, feed.clone()).into(),
            feed,
            threads,
            hold,
            streams,
            overflow,
            running: BTreeMap::new(),
            troubles,
            rounds: Rounds::default(),
        }
    }

    /// Finds out which jobs have ended, and which rounds are still worth waiting for.
    pub fn review(&mut self) {
        self.streams.forget_idle_families();
        for job in self.running.values_mut() {
            if job.outcome.is_none() && job.work.is_finished() {
                job.outcome = tokio::task::unconstrained(&mut job.work).now_or_never();
            }
        }
        let progress = |(table, job): (&TableId, &Job)| {
            let progress = match (&job.outcome, self.troubles.get(table)) {
                (Some(Ok((_, at))), _) => Progress::Ended(*at),
                (Some(Err(_)), _) => return None,
                (None, Some(trouble)) if trouble.has_failed() => return None,
                (None, trouble) => {
                    Progress::Running { since: job.began, was_slow: trouble.is_some() }
                }
            };
            Some((*table, job.target, progress))
        };
        self.rounds.review(Instant::now(), self.running.iter().filter_map(progress));
    }

    /// Whether it has no job, does not rest, and does not wait for its family.
    pub fn may_start(&self, table: TableId) -> bool {
        let until = self.troubles.get(&table).and_then(|trouble| trouble.until);
        !self.running.contains_key(&table)
            && self.rounds.may_start(table)
            && until.is_none_or(|until| until <= Instant::now())
    }

    /// Whether a cut now would write it anew for a lost object, or take it as it has been written anew.
    pub fn may_mend(&self, table: TableId) -> bool {
        let is_done = |job: &Job| job.is_done(table, &self.rounds);
        let done = self.running.get(&table).filter(|job| is_done(job));
        match self.troubles.get(&table) {
            Some(trouble) if trouble.is_mendable => done.is_some() || self.may_start(table),
            Some(trouble) if trouble.own_failures >= 2 => false,
            // It may have met the loss after its cut had stopped waiting for it.
            _ => done
                .is_some_and(|job| matches!(&job.outcome, Some(Ok((Err(it), _))) if is_lost(it))),
        }
    }

    pub fn end_rests(&mut self) {
        self.troubles.values_mut().for_each(|trouble| trouble.until = None);
    }

    pub fn is_any_done(&self) -> bool {
        self.running.iter().any(|(table, job)| job.is_done(*table, &self.rounds))
    }

    pub fn unfinished(&self) -> Option<Unfinished> {
        self.running.values().map(|job| job.unfinished).reduce(Unfinished::and)
    }

    /// Ends the jobs that `keep` refuses, given their table and the position that they are for.
    pub fn retain(&mut self, keep: impl Fn(TableId, Lsn) -> bool) {
        self.running.retain(|table, job| keep(*table, job.target));
    }

    /// The earliest position that a job reads up to.
    pub fn oldest_target(&self) -> Option<Lsn> {
        self.running.values().map(|job| job.target).min()
    }

    pub fn start(
        &mut self,
        table: TableId,
        writer: TableWriter,
        source: Source,
        lane: Lane,
        to: &Target,
    ) {
        // That is dear, so most errors must happen twice. The pages are right whatever the lake holds.
        let own_failures = self.troubles.get(&table).map_or(0, |trouble| trouble.own_failures);
        let source = match source {
            Source::AtHand { is_reset: true, .. } => source,
            _ if own_failures >= 2 || writer.is_outdated() => Source::Stream(Cursor::default()),
            _ => source,
        };
        let turn = self.streams.turn(self.rounds.family(table), lane);
        let (feed, prover, target) = (self.feed.clone(), self.prover.clone(), to.clone());
        let (unfinished, hold) = (writer.unfinished(), self.hold.clone());
        let holder = Holder::new().unwrap_or_else(|| self.overflow.clone());
        let crew = Crew { table, holder: holder.clone(), turns: self.streams.idle() };
        let work = async move {
            hold.at(Step::Table(table.oid)).await;
            let done = write(writer, &crew, source, &target, &feed, &prover, turn).await;
            (done, Instant::now())
        };
        let work = blame::on(table, Work::careful(holder).drive(work));
        let work = AbortOnDropHandle::new(self.threads.spawn(work));
        let job =
            Job { target: to.position, began: Instant::now(), unfinished, work, outcome: None };
        self.running.insert(table, job);
    }

    /// Waits a while for the jobs that have begun since then.
    pub async fn wait(&mut self, since: Instant) {
        let deadline = Instant::now() + PATIENCE;
        for (table, job) in &mut self.running {
            let is_slow = self.troubles.get(table).is_some_and(|trouble| trouble.is_slow);
            if job.began >= since && !is_slow && job.outcome.is_none() {
                job.outcome = timeout_at(deadline, &mut job.work).await.ok();
            }
        }
    }

    /// The jobs that have ended. An error is why the table fails, or `None` if only the store did.
    pub fn take_ended(&mut self) -> Vec<(TableId, Result<Done, Option<String>>)> {
        self.review();
        let is_done = |table: &TableId, job: &mut Job| job.is_done(*table, &self.rounds);
        let ended = Vec::from_iter(self.running.extract_if(.., is_done));
        let judge = |(table, job): (TableId, Job)| {
            let (done, at) =
                job.outcome?.unwrap_or_else(|error| (Err(explain(error)), Instant::now()));
            Some((table, self.judge(table, done, at - job.began)))
        };
        ended.into_iter().filter_map(judge).collect()
    }

    fn judge(
        &mut self,
        table: TableId,
        done: Result<Done>,
        took: Duration,
    ) -> Result<Done, Option<String>> {
        let (last, is_slow) = (self.troubles.remove(&table).unwrap_or_default(), took > PATIENCE);
        let error = match done {
            Ok(done) => {
                self.troubles
                    .extend(is_slow.then(|| (table, Trouble { is_slow, ..Trouble::default() })));
                return Ok(done);
            }
            Err(error) => error,
        };
        tracing::warn!("table {table} is held back: {error:#}");
        let is_elsewhere =
            error.is::<Unavailable>() || error.is::<Unreadable>() || error.is::<feed::Error>();
        // The next job may succeed only because it has no image to enter, and so end the row.
        let is_lost = is_lost(&error);
        let is_lasting = is_lost || error.is::<Mismatch>();
        let own_failures = match is_elsewhere {
            true => last.own_failures,
            false if is_lasting => 2,
            false => last.own_failures + 1,
        };
        let is_passing = last.may_pass(&error);
        let rest = (last.rest * 2).clamp(REST_MIN, REST_MAX).max(took * 4 * u32::from(!is_passing));
        let until = Some(Instant::now() + rest);
        let is_mendable = (is_lost || last.is_mendable) && is_passing;
        self.troubles.insert(table, Trouble { is_slow, rest, until, own_failures, is_mendable });
        Err((!is_passing).then(|| format!("{error:#}")))
    }
}

fn is_lost(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(Lost::is_certain)
}

pub fn explain(error: JoinError) -> anyhow::Error {
    match error.try_into_panic() {
        Ok(stop) if stop.is::<node::memory::Stop>() => anyhow!("writing it takes too much memory"),
        _ => anyhow!("writing it has met a defect, which the pageserver's log shows"),
    }
}

async fn write(
    mut writer: TableWriter,
    crew: &Crew,
    source: Source,
    to: &Target,
    feed: &FeedClient,
    prover: &Prover,
    turn: impl Future,
) -> Result<Done> {
    let (mut source, mut turn) = (source, std::pin::pin!(futures::future::maybe_done(turn)));
    loop {
        let cursor = match source {
            Source::AtHand { is_reset, changes, cursor } => {
                writer.begin(is_reset).await?;
                for changes in changes {
                    writer.apply(changes).await?;
                }
                cursor
            }
            Source::Stream(mut from) => {
                turn.as_mut().await;
                if let Some(position) = from.position()
                    && !writer.prove(prover, position).await?
                {
                    from = Cursor::default();
                }
                let request = Request::only([crew.table].into(), from, to);
                stream(&mut writer, crew, request, feed).await?
            }
        };
        if !writer.should_begin_again().await? {
            return Ok(Done { written: writer.finish().await?, cursor });
        }
        source = Source::Stream(Cursor::default());
    }
}

async fn stream(
    writer: &mut TableWriter,
    crew: &Crew,
    request: Request,
    feed: &FeedClient,
) -> Result<Cursor> {
    let mut diff = feed.diff_or_whole(request).await?;
    writer.begin(diff.reset.contains(&crew.table)).await?;
    crew.write(&mut diff, writer).await?;
    let cursor = diff.into_cursor();
    match cursor.failure(crew.table) {
        Some(why) => Err(anyhow::Error::msg(Unreadable(why.into()))),
        None => Ok(cursor),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_second_failure_is_the_tables() {
        let (error, failed) = (anyhow!("why"), Trouble { rest: REST_MIN, ..Trouble::default() });
        assert!(Trouble::default().may_pass(&error) && !failed.may_pass(&error));
    }
}
