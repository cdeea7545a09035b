//! Advances the totals that no statement has moved lately, and compares totals with scans.
//!
//! A total holds its table's rows as they were, so one that cannot keep up is given up.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use base::Lsn;
use quota::{Holder, Work};
use sql::Totals;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::kept::Total;
use super::route::{Route, Side};
use super::totaller::Totaller;
use super::{Journey, moved};
use crate::engine::work::in_place;
use crate::follower::Laggard;
use crate::metrics::METRICS;
use crate::positions::Positions;
use crate::reading::View;
use crate::scan::leaf::Pieces;
use crate::scan::{Files, TableScan};

const TICK: Duration = Duration::from_millis(500);
/// Advancing passes over all groups, so it takes many steps at a time.
const LAG: Duration = Duration::from_secs(3);
const LAG_MAX: Duration = Duration::from_secs(3600);
const ADVANCED_AT_ONCE: usize = 4;
/// While a total is not used, it may cost a scan, and one more for each that it has spared, up to so many.
const SCANS_OF_UPKEEP_MAX: usize = 16;
/// After a comparison, the next waits so many times as long as it took.
const REST_FOR_EACH_RECHECK: u32 = 50;
const RECHECK_REST_MIN: Duration = Duration::from_secs(2);
const ROW_BYTES_MAX: usize = 32 << 20;

#[derive(Debug, thiserror::Error)]
#[error("it has cost more than it has spared")]
struct Unused;

/// It must run on threads for SQL.
pub async fn keep_up(files: Arc<Files>, positions: Arc<Positions>) {
    tokio::spawn(recheck_in_turn(files.clone(), positions.clone()));
    let (turns, mut _hold) = (Arc::new(Semaphore::new(ADVANCED_AT_ONCE)), None);
    loop {
        sleep(TICK).await;
        positions.history.tend();
        let totals = files.kept.all();
        let oldest_cut = totals.iter().map(|total| total.at.cut).filter(|it| *it > Lsn::ZERO).min();
        _hold = oldest_cut.map(|cut| positions.holder.passing(cut));
        for total in totals.into_iter().filter(|total| total.made.elapsed() >= LAG) {
            if total.made.elapsed() > LAG_MAX {
                files.kept.give_up(&total, false);
            } else if !std::mem::replace(&mut total.line.lock().is_advancing, true) {
                let (files, positions, turns) = (files.clone(), positions.clone(), turns.clone());
                tokio::spawn(async move {
                    let _turn = turns.acquire().await;
                    if let Err(error) = bounded(advance(&total, &positions)).await {
                        tracing::debug!(
                            "a total of table {} is given up: {error:#}",
                            total.at.table
                        );
                        files.kept.give_up(&total, error.is::<Unused>());
                    }
                    total.line.lock().is_advancing = false;
                });
            }
        }
    }
}

/// With a statement's share of the memory. A panic is only an error.
async fn bounded<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    in_place(Work::new(Holder::new().context("there are too many sessions")?), work).await?
}

/// The table as far as the node has it. `None` if the total must wait for it.
fn newest_rows(total: &Total, view: &View) -> Result<Option<TableScan>> {
    let table = total.at.table;
    ensure!(view.catalog.table(table).is_some(), "the table is gone");
    // One that stands before its cut does not have the catalog of its position.
    let snapshot = view
        .nearest(table)
        .filter(|it| it.position >= total.at.position.max(it.cut.position) && !it.is_behind(table));
    let Some(snapshot) = snapshot else {
        // What it lacks may be the room that the total's rows take.
        let failure = view.laggards.get(&table).and_then(Laggard::failure);
        return failure.map_or(Ok(None), |why| bail!("the table is stuck: {why}"));
    };
    ensure!(!snapshot.is_unproven(table), "the table's files are an earlier release's");
    let TableScan { name, files_from, tally, columns, only, .. } = total.rows.clone();
    let empty = TableScan { only, ..TableScan::empty(name, files_from, tally, columns) };
    Ok(Some(snapshot.scan(snapshot.catalog.table(table).context("the table is gone")?, empty)?))
}

async fn advance(total: &Total, positions: &Positions) -> Result<()> {
    let Some(rows) = newest_rows(total, &*positions.available()?)? else { return Ok(()) };
    let at = rows.standing.clone().context("the table has no rows")?;
    let goal = Side::new(rows, &total.question, total.span.clone())?;
    let keeping = Some((total.aggregate.clone(), positions.history.watch(&at, &goal.columns())));
    let route = Route::from(total, &total.question, &goal)?.context("the table was altered")?;
    let (question, scan_rows) = (total.question.clone(), Route::rows_of_scan(&goal));
    if !route.0.is_empty() {
        let line = &mut *total.line.lock();
        line.upkeep_rows += route.rows() + total.sums.by_group.groups();
        let allowed = scan_rows * SCANS_OF_UPKEEP_MAX.min(line.uses + 1);
        ensure!(route.rows() <= scan_rows, "a scan is shorter");
        ensure!(line.upkeep_rows <= allowed, Unused);
        METRICS.totals.with_label_values(&["advanced"]).inc();
    }
    let sums = moved(total, changes(total, route).await?).inspect_err(report_wrong)?;
    Journey { question, goal, scan_rows, start: None, keeping }.keep(
        &sums,
        total.line.clone(),
        Some(total),
    );
    Ok(())
}

async fn changes(total: &Total, Route(tasks): Route) -> Result<Totals> {
    let mut totaller = Totaller::new(&total.question.recipe, usize::MAX, ROW_BYTES_MAX)?;
    totaller.run(Pieces::of(tasks.into_iter().map(|(task, _)| task))).await?;
    Ok(totaller.totals)
}

async fn recheck_in_turn(files: Arc<Files>, positions: Arc<Positions>) {
    let mut rest = RECHECK_REST_MIN;
    loop {
        sleep(rest).await;
        let unchecked =
            |total: Arc<Total>| Some((total.clone().line.lock().unchecked_since?, total));
        let due = files.kept.all().into_iter().filter_map(unchecked).min_by_key(|it| it.0);
        let began = Instant::now();
        if let Some((_, total)) = due {
            let _hold = (total.at.cut > Lsn::ZERO).then(|| positions.holder.passing(total.at.cut));
            total.line.lock().unchecked_since = None;
            match bounded(equals_scan(&total)).await {
                Ok(true) => METRICS.totals_rechecks.with_label_values(&["equal"]).inc(),
                Ok(false) => {
                    files.kept.disown(&total);
                    let super::Standing { table, position, .. } = &total.at;
                    report_wrong(&format!(
                        "that of table {table} at {position} differs from a scan"
                    ));
                }
                Err(error) => {
                    tracing::debug!("a total cannot be compared with a scan: {error:#}");
                    total.line.lock().unchecked_since = Some(Instant::now());
                }
            }
        }
        rest = RECHECK_REST_MIN.max(began.elapsed() * REST_FOR_EACH_RECHECK);
    }
}

async fn equals_scan(total: &Total) -> Result<bool> {
    let side = Side::new(total.rows.clone(), &total.question, total.span.clone())?;
    let mut rest = changes(total, Route::to_nothing(&side)).await?;
    rest.merge(&total.sums.by_group)?;
    Ok(rest.take()?.is_nothing())
}

pub fn report_wrong(why: &impl std::fmt::Display) {
    METRICS.totals_rechecks.with_label_values(&["different"]).inc();
    tracing::error!("a kept total was wrong, and is dropped; please report this: {why}");
}
