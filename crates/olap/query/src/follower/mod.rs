//! Keeps the node's newest view moving: a step at a time along the feed, and from cut to cut.
//!
//! A step takes all tables that have little to do. Any other is left behind, as a [`Laggard`], so
//! the position and the catalog move on whatever one table holds.

mod bridges;
mod cuts;
mod laggard;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use base::Lsn;
use feed::{Diff, Known, ReadAt, Request, Target};
use futures::future::join_all;
use lake::Cut;
use pageclient::Hold;
use rows::{Scope, TableId};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::metrics::METRICS;
use crate::positions::Positions;
use crate::reading::View;
use crate::snapshot::Snapshot;
use bridges::Bridges;
use cuts::{Cuts, vouched_cuts};
pub use laggard::Laggard;

/// From one step to the next while no query waits. A hot page is compared once in each step.
const STEP_INTERVAL: Duration = Duration::from_millis(40);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// A laggard whose last leap was this quick is waited for this long, so that it can come level.
const QUICK_LEAP: Duration = Duration::from_millis(50);

/// For laggards that have rested, and bridges that have failed.
const TICK: Duration = Duration::from_millis(250);

/// Tending visits every laggard. With many, it waits so much longer than it took, and then finds more that have landed.
const MANY_LAGGARDS: usize = 64;
const REST_FACTOR: u32 = 8;

struct Follower {
    positions: Arc<Positions>,
    cuts: Cuts,
    current: Arc<Snapshot>,
    /// Just the tables that `current` has behind.
    laggards: BTreeMap<TableId, Laggard>,
    bridges: Bridges,
    /// A leap or a bridge has ended.
    done: Arc<Notify>,
    standing: Hold,
    next_step_at: Instant,
}

pub async fn follow(positions: Arc<Positions>) -> Result<()> {
    let (standing, mut cuts) =
        (positions.holder.following(Lsn::ZERO), vouched_cuts(positions.clone()));
    let first = cuts.wait_for(Option::is_some).await?.clone().unwrap_or_default();
    let done = Arc::new(Notify::new());
    let mut follower = Follower {
        bridges: Bridges::new(positions.clone(), done.clone()),
        current: Snapshot::of(first.clone()).into(),
        laggards: BTreeMap::new(),
        next_step_at: Instant::now(),
        positions,
        cuts,
        done,
        standing,
    };
    follower.start_from(first);
    loop {
        if let Err(error) = follower.step().await {
            follower.positions.set_problem(format!("{error:#}"));
            sleep(RETRY_PAUSE).await;
        }
    }
}

impl Follower {
    /// Takes one step, unless a cut gets further first.
    async fn step(&mut self) -> Result<()> {
        let (mut wanted, position) = (self.positions.wanted(), self.current.position);
        let is_wanted = wanted.wait_for(|wanted| *wanted > position);
        let due = timeout_at(self.next_step_at, async { is_wanted.await.is_ok() });
        if self.meanwhile(due).await?.is_none() {
            return Ok(());
        }
        self.bring_level().await;
        let Some(diff) = self.meanwhile(self.open_step()).await? else { return Ok(()) };
        let (diff, began) = (diff?, Instant::now());
        self.next_step_at = began + STEP_INTERVAL.saturating_sub(diff.age);

        // Their leaps then end about when the step does.
        let target = diff.target();
        self.send_laggards_to(&target);
        let mut cuts = self.cuts.clone();
        let overtaken = |cut: &Option<Arc<Cut>>| {
            cut.as_ref().is_some_and(|it| it.position >= target.position.max(position + 1))
        };
        let advanced = tokio::select! {
            biased;
            advanced = self.current.advanced(diff, &self.positions.space, Some(&self.positions.history)) => advanced,
            _ = cuts.wait_for(overtaken) => Err(anyhow::anyhow!("a cut has overtaken the step")),
        };
        let mut next = match advanced {
            Ok(advanced) => advanced.snapshot,
            Err(error) => {
                // No view may have a leap that goes past its position.
                self.laggards.values_mut().for_each(|it| it.give_up_leap_past(position));
                return if overtaken(&cuts.borrow()) { Ok(()) } else { Err(error) };
            }
        };

        METRICS.step_seconds.observe(began.elapsed().as_secs_f64());
        self.positions.clear_problem();
        self.laggards.retain(|table, _| next.is_behind(*table));
        for &table in next.cursor.behind().keys() {
            self.laggards.entry(table).or_insert_with(|| Laggard::new(self.current.alone(table)));
        }
        for table in Vec::from_iter(next.bloated(&self.positions.space)) {
            self.laggards.insert(table, Laggard::new(next.leave(table)));
        }
        self.bridges.note_step(next.target());
        self.current = next.into();
        self.tend();
        self.publish();
        Ok(())
    }

    /// Attends to cuts, leaps and bridges while it waits. `None` if the step must begin anew.
    async fn meanwhile<T>(&mut self, work: impl Future<Output = T>) -> Result<Option<T>> {
        let (mut work, positions, done) = (pin!(work), self.positions.clone(), self.done.clone());
        loop {
            let cut = self.cuts.borrow_and_update().clone().unwrap_or_default();
            if cut.position > self.current.position {
                self.start_from(cut);
                return Ok(None);
            }
            let began = Instant::now();
            if self.tend() {
                self.publish();
            }
            let (rest, are_many) =
                (began.elapsed() * REST_FACTOR, self.laggards.len() >= MANY_LAGGARDS);
            let next_to_tend = async {
                if are_many {
                    sleep(rest.min(TICK)).await;
                }
                timeout(TICK, done.notified()).await
            };
            tokio::select! {
                biased;
                () = positions.space.damaged() => {
                    tracing::warn!("a spilled tail is damaged, so all tails are fetched again");
                    positions.forget_landmarks();
                    self.laggards.clear();
                    self.start_from(cut);
                    return Ok(None);
                }
                () = positions.space.shortage.notified() => {
                    positions.forget_landmarks();
                    if self.give_up_foresight() {
                        return Ok(None);
                    }
                }
                outcome = &mut work => return Ok(Some(outcome)),
                changed = self.cuts.changed() => changed?,
                _ = next_to_tend => {}
            }
        }
    }

    /// Makes room for committed rows. A transaction that was foreseen may stay open for days, and
    /// one that was lost beside a prepared one is never known to have ended. Says whether there was any.
    fn give_up_foresight(&mut self) -> bool {
        let mut has_changed = false;
        let laggards = self.laggards.values_mut().map(|laggard| &mut laggard.rows);
        for snapshot in laggards.chain([&mut self.current]) {
            if let Some(rest) = snapshot.without_foresight() {
                (*snapshot, has_changed) = (rest.into(), true);
            }
        }
        if has_changed {
            self.positions.forget_landmarks();
            self.publish();
        }
        has_changed
    }

    fn open_step(&self) -> impl Future<Output = Result<Diff, feed::Error>> + use<> {
        let Snapshot { position, cursor, catalog, .. } = &*self.current;
        let Positions { patience, large_blocks, .. } = *self.positions;
        let needs_no_log = cursor.has_more_to_foresee(large_blocks) || !catalog.is_whole();
        let next = if needs_no_log { *position } else { *position + 1 };
        // Otherwise a slow replica could go on answering, with less than the other has.
        let to = ReadAt::at_least(next.max(*self.positions.wanted().borrow()));
        let (patience, foresees) = (Some(patience), Some(large_blocks));
        let scope =
            Scope { only: None, patience, foresees, ended_values: self.positions.history.wanted() };
        let known = Known::AtStart(catalog.clone());
        let request = Request { from: cursor.clone(), to, is_step: true, scope, known };
        let feed = self.positions.feed.clone();
        async move { feed.diff(request).await }
    }

    /// Takes the laggards that have reached the current position back into the steps.
    async fn bring_level(&mut self) {
        let position = self.current.position;
        let is_near = |it: &&Laggard| {
            it.heading() == Some(position) && it.pace.is_some_and(|pace| pace < QUICK_LEAP)
        };
        let near = self.laggards.values().filter(is_near).map(Laggard::after_its_leap);
        let _ = timeout(QUICK_LEAP, join_all(near)).await;

        self.laggards.retain(|table, laggard| {
            laggard.land(&self.positions);
            // Whatever was too much for the last step to foresee would be so for the next.
            let Snapshot { position: reached, cursor, .. } = &*laggard.rows;
            let is_level = *reached == position
                && !laggard.is_condensing()
                && !cursor.has_more_to_foresee(self.positions.large_blocks);
            if is_level {
                Arc::make_mut(&mut self.current).adopt(*table, &laggard.rows);
            }
            !is_level
        });
    }

    /// Does all that needs no waiting, and says whether that has changed the view.
    fn tend(&mut self) -> bool {
        let mut has_changed = false;
        self.laggards.values_mut().for_each(|laggard| has_changed |= laggard.land(&self.positions));
        let cut = self.cuts.borrow().clone().unwrap_or_default();
        has_changed |= self.bridges.tend(&cut, &mut self.current, &mut self.laggards);
        has_changed | self.send_laggards_to(&self.current.target())
    }

    fn send_laggards_to(&mut self, target: &Target) -> bool {
        Laggard::send(&mut self.laggards, target, &self.positions, &self.done)
    }

    /// A table that the cut has behind keeps what this node has of it, if that is further on.
    fn start_from(&mut self, cut: Arc<Cut>) {
        let laggard = |&table: &TableId| {
            let own = self.laggards.remove(&table).or_else(|| {
                (!self.current.is_behind(table)).then(|| Laggard::new(self.current.alone(table)))
            });
            let in_cut = Laggard::new(Snapshot::of_one(cut.clone(), table));
            let is_of_use = |own: &Laggard| {
                (in_cut.rows.position..cut.position)
                    .contains(&own.heading().unwrap_or(own.rows.position))
            };
            (table, own.filter(is_of_use).unwrap_or(in_cut))
        };
        self.laggards = cut.cursor.behind().keys().map(laggard).collect();
        self.current = Snapshot::of(cut).into();
        self.bridges.start_from(self.current.target());
        self.send_laggards_to(&self.current.target());
        self.publish();
    }

    fn publish(&mut self) {
        let holder = &self.positions.holder;
        let view = View::new(self.current.clone(), self.laggards.clone(), holder);
        self.standing = holder.following(view.needed());
        self.positions.publish(view.into());
    }
}
