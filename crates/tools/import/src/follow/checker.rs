//! Compares every few seconds while the source is followed, so that a cutover has only those seconds' changes left.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use indicatif::HumanBytes;
use pgformat::Version;
use tokio::process::Child;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::Sides;
use super::compare::{self, Comparison, Pending, Verdict};
use super::progress::{AS_REPLICA, Progress};
use super::proofs::{self, Sealed};
use crate::Name;
use crate::locks::{GiveWay, giving_way};
use crate::server::{Server, as_json, ask, run};
use crate::snapshot::{Snapshot, Table};

const ROUND_EVERY: Duration = Duration::from_secs(3);
/// A table that was read whole is not read whole again for this many times as long.
const REST_FACTOR: u32 = 10;
/// The source's snapshot waits no longer for the copy.
const CATCH_UP_MAX: Duration = Duration::from_secs(30);
const POLL_EVERY: Duration = Duration::from_millis(200);
/// Reading less is not worth a word.
const LARGE_BYTES: u64 = 256 << 20;

/// An advisory lock in the copy.
const CUTTING_OVER: u32 = 0x746d_636f;

/// Gives a session that keeps comparisons out of the way of a cutover, which needs their tables' locks.
pub async fn hold_off(copy: &Server) -> Result<Child> {
    run(
        copy.psql(&[])?,
        &format!("SELECT WHERE pg_try_advisory_lock_shared({CUTTING_OVER}) IS NULL;"),
    )
    .await
}

/// The tables that are large, for a sentence.
pub fn large<'a>(tables: impl Iterator<Item = &'a Table>) -> Option<String> {
    let large = tables.filter(|it| it.bytes >= LARGE_BYTES);
    let large = Vec::from_iter(large.map(|it| format!("{} ({})", it.name, HumanBytes(it.bytes))));
    (!large.is_empty()).then(|| large.join(", "))
}

pub struct Checker<'a> {
    version: Version,
    jobs: usize,
    tell: &'a dyn Fn(&str),
    resting_until: RefCell<BTreeMap<String, Instant>>,
    /// Why, for each table that differed when it was last compared.
    pub differing: RefCell<BTreeMap<String, String>>,
    said: RefCell<String>,
}

impl<'a> Checker<'a> {
    pub fn new(version: Version, jobs: usize, tell: &'a dyn Fn(&str)) -> Checker<'a> {
        let (resting_until, differing, said) = Default::default();
        // It must leave cores for the applying session.
        Checker { version, jobs: jobs.div_ceil(4), tell, resting_until, differing, said }
    }

    /// What fails here is left to the cutover.
    pub async fn run(&self, sides: &Sides) -> Infallible {
        let is_cutting_over = watch::Sender::new(false);
        let rounds = async {
            loop {
                sleep(ROUND_EVERY).await;
                let mut cutover = is_cutting_over.subscribe();
                let outcome = tokio::select! {
                    biased;
                    _ = cutover.wait_for(|it| *it) => Ok(()),
                    outcome = Box::pin(self.round(sides)) => outcome,
                };
                if let Err(error) = outcome {
                    self.tell_once(format!("The comparison with the source is put off: {error:#}"));
                }
            }
        };
        let watch = async {
            loop {
                let Err(_) = watch_for_cutovers(&sides.copy, &is_cutting_over).await;
                sleep(ROUND_EVERY).await;
            }
        };
        tokio::select! { never = rounds => never, never = watch => never }
    }

    fn tell_once(&self, news: String) {
        if self.said.replace(news.clone()) != news {
            (self.tell)(&news);
        }
    }

    async fn round(&self, sides: &Sides) -> Result<()> {
        let Sides { slot, copy, .. } = sides;
        let (everything, seals) = (compare::pending(i64::MAX as u64), proofs::sources_seals());
        let (pending, seals) = tokio::try_join!(
            copy.query::<Pending>(&everything),
            slot.source.query::<Sealed>(&seals)
        )?;
        let pending = BTreeMap::from_iter(pending.iter().map(|it| (&it.name, it)));
        let is_due = |Sealed { name, seal, .. }: &&Sealed| {
            let is_rested =
                self.resting_until.borrow().get(name).is_none_or(|it| *it <= Instant::now());
            pending.get(name).is_some_and(|it| match it.is_unproven(seal.as_ref()) {
                true => is_rested,
                false => it.has_changes(),
            })
        };
        let due = Vec::from_iter(seals.iter().filter(is_due).map(|it| it.oid));
        if due.is_empty() {
            return Ok(());
        }
        // While the copy is far behind, a snapshot would only hold back the source's vacuum.
        sides.caught_up().await?;
        let compare = async |source| self.compare(&sides.through(source), &due).await;
        giving_way(&slot.source, GiveWay::ToAnyWaiter, compare).await
    }

    async fn compare(&self, sides: &Sides, due: &[u32]) -> Result<()> {
        let late = Progress::of(&sides.copy).await?.context("it is cut over")?.changes;
        let source = Snapshot::of_tables(sides.slot.source.clone(), self.version, due).await?;
        timeout(CATCH_UP_MAX, sides.caught_up()).await.context("the copy is behind")??;
        let comparison = Comparison::begin(sides, &source, late, self.jobs).await?;
        let large = large(comparison.unproven());
        if let Some(tables) = &large {
            (self.tell)(&format!(
                "Comparing all of {tables}. A cutover meanwhile would have to do that."
            ));
        }
        let whole = Vec::from_iter(comparison.unproven().map(|it| it.oid));
        let mut script = format!("{AS_REPLICA} BEGIN;");
        for (table, verdict, took) in comparison.run().await? {
            let name = &table.name;
            if whole.contains(&table.oid) {
                let until = Instant::now() + took * REST_FACTOR;
                self.resting_until.borrow_mut().insert(name.clone(), until);
            }
            match verdict {
                Verdict::Equal(_, proof) => {
                    script += &proofs::record(name, late, proof.as_ref());
                    self.differing.borrow_mut().remove(name);
                }
                Verdict::Differs(how) => {
                    script += &proofs::record(name, late, None);
                    let news = format!("No cutover can succeed while {how}.");
                    if self.differing.borrow_mut().insert(name.clone(), how).is_none() {
                        (self.tell)(&news);
                    }
                }
                Verdict::Unsettled if whole.contains(&table.oid) => {
                    script += &proofs::record(name, late, None);
                }
                Verdict::Unsettled => {}
            }
        }
        comparison.close().await;
        source.close().await;
        sides.copy.execute(&(script + "COMMIT")).await?;
        if large.is_some() {
            (self.tell)("That comparison has ended.");
        }
        Ok(())
    }
}

async fn watch_for_cutovers(
    copy: &Server,
    is_cutting_over: &watch::Sender<bool>,
) -> Result<Infallible> {
    let holders = as_json(&format!(
        "SELECT pid::text AS name FROM pg_locks WHERE locktype = 'advisory' AND (classid, objid) = (0, {CUTTING_OVER})
         AND database = (SELECT oid FROM pg_database WHERE datname = current_database())"
    ));
    let mut session = copy.psql(&[])?;
    loop {
        let found: Vec<Name>;
        (session, found) = ask(session, &holders).await?;
        is_cutting_over.send_replace(!found.is_empty());
        sleep(POLL_EVERY).await;
    }
}
