//! Work that no commit waits for: checking the log, repairing it, trimming it, preparing segments.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use base::{LogEnd, Lsn};
use logclient::Directory;
use logclient::protocol::Room;
use node::NodeConfig;
use parking_lot::Mutex;
use pgformat::wal::{SEGMENT_BYTES, Scanner, segment_start};
use quorum::{Fetch, Offer, Standing};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::disk::{BATCH_BYTES, Store, Unreadable, View};
use crate::engine::Event;
use crate::metrics::METRICS;
use crate::peers;

const ROUND_INTERVAL: Duration = Duration::from_millis(100);

const RESERVE_INTERVAL: Duration = Duration::from_secs(1);

/// Archived log that is kept, so that a reader which is slightly behind need not go to the store.
const SLACK_BYTES: u64 = SEGMENT_BYTES;

/// What the janitor and other tasks tell each other.
#[derive(Default)]
pub struct Chores {
    pub callers: crate::layouts::Callers,
    archived: AtomicU64,
    suspects_damage: AtomicBool,
    room: Mutex<Option<Room>>,
}

impl Chores {
    pub fn archived(&self) -> Lsn {
        Lsn(self.archived.load(Ordering::Relaxed))
    }

    pub fn note_archived(&self, position: Lsn) {
        self.archived.fetch_max(position.0, Ordering::Relaxed);
    }

    /// As last measured, so that a status does not wait for the disk.
    pub fn room(&self) -> Option<Room> {
        *self.room.lock()
    }

    pub fn suspect_damage(&self) {
        self.suspects_damage.store(true, Ordering::Relaxed);
    }
}

pub struct Janitor {
    config: NodeConfig,
    store: Arc<Store>,
    chores: Arc<Chores>,
    events: mpsc::Sender<Event>,
}

impl Janitor {
    pub fn new(
        config: &NodeConfig,
        store: Arc<Store>,
        chores: Arc<Chores>,
        events: mpsc::Sender<Event>,
    ) -> Janitor {
        Janitor { config: config.clone(), store, chores, events }
    }

    pub async fn run(self) -> Result<()> {
        self.scrub().await?;
        let mut trimmed_for = Lsn::ZERO;
        loop {
            sleep(ROUND_INTERVAL).await;
            if self.chores.suspects_damage.swap(false, Ordering::Relaxed) {
                self.scrub().await?;
            }
            self.discard_what_is_set_aside().await?;
            // Beyond its commit position, this member's log may not be the one that was archived.
            let limit = self.chores.archived().min(self.store.view().commit);
            if std::mem::replace(&mut trimmed_for, limit) != limit {
                self.trim(limit).await?;
            }
        }
    }

    /// Once this member or the bucket has all of it that is committed.
    async fn discard_what_is_set_aside(&self) -> Result<()> {
        let view = self.store.view();
        let is_spare = |end| view.standing == Standing::Voting || end <= self.chores.archived();
        if self.store.aside.end_in(&view.history).is_some_and(is_spare) {
            self.blocking(&view, |store, _| store.aside.discard()).await?;
        }
        Ok(())
    }

    /// Checks every record, and does not return until each is right.
    async fn scrub(&self) -> Result<()> {
        let mut view = self.store.view();
        let (mut good, mut goal) = (view.start, view.flushed.end);
        let (mut damaged_at, mut turn) = (None, 0);
        loop {
            let now = self.store.view();
            if now.generation != view.generation {
                // What was checked may have been cut, and what replaced it was checked on receipt.
                (good, goal, view) = (now.start, now.flushed.end, now);
            }
            if good.end >= goal {
                break;
            }
            match self.skim(&view, good, good.end + BATCH_BYTES, goal).await? {
                Ok(end) => {
                    good = end;
                    self.store.publish(|view| view.checked = view.checked.max(end.end));
                }
                Err(_) if self.store.view().generation != view.generation => {}
                Err(problem) => {
                    if damaged_at.replace(good) == Some(good) {
                        sleep(ROUND_INTERVAL).await;
                    } else {
                        tracing::warn!("the log is damaged after {}: {problem}", good.end);
                        self.events.send(Event::Damaged(true)).await.ok();
                    }
                    let is_foreign = matches!(problem, Unreadable::Foreign(_));
                    if is_foreign {
                        self.store.publish(|view| view.checked = good.end);
                    }
                    self.repair(&view, &mut turn, good, is_foreign).await?;
                }
            }
        }
        if damaged_at.is_some() {
            tracing::info!("the log is whole again");
        }
        self.store.publish(|view| view.checked = Lsn::MAX);
        self.events.send(Event::Damaged(false)).await.ok();
        Ok(())
    }

    /// Asks the peer whose turn it is for the log after `good`. If it has none, the turn passes.
    ///
    /// A log of another history cannot be patched, since its end is wrong too. It is given up, but only once a peer has the right one.
    async fn repair(
        &self,
        scrubbed: &View,
        turn: &mut usize,
        good: LogEnd,
        is_foreign: bool,
    ) -> Result<()> {
        let mut peers = Directory::of(&self.config.cluster).links();
        peers.retain(|peer| peer.seat().name != self.config.name);
        let Some(link) = turn.checked_rem(peers.len()).map(|index| &mut peers[index]) else {
            return Ok(());
        };
        let view = self.store.view();
        let mut scanner = Scanner::new(self.config.cluster.id, good);
        let mut answer =
            peers::fetch(link, Fetch { from: good, history: view.history.clone() }).await;
        loop {
            match answer.map(|fetched| fetched.offer) {
                Ok(Offer::Log { start, mut bytes, more }) => {
                    bytes.truncate(view.flushed.end.bytes_since(start) as usize);
                    let is_in_record = scanner.skim(&bytes).is_ok_and(|it| it.end < scanner.fed());
                    if is_foreign || (is_in_record && scanner.fed() == view.flushed.end) {
                        let generation = scrubbed.generation;
                        self.events.send(Event::Diverged { good, generation }).await.ok();
                        return Ok(());
                    }
                    self.blocking(&view, move |store, view| store.rewrite(view, start, &bytes))
                        .await?;
                    if !more {
                        METRICS.repairs.inc();
                        return Ok(());
                    }
                }
                // The damaged log is in the object store, so it is no longer needed here.
                Ok(Offer::Trimmed { start, .. }) if start.end <= view.commit => {
                    return self.blocking(&view, move |store, _| store.trim(start)).await;
                }
                _ => {
                    *turn += 1;
                    return Ok(());
                }
            }
            answer = peers::next_piece(link).await;
        }
    }

    /// Moves the start of the log to an early record's end in a later segment, before `limit`.
    async fn trim(&self, limit: Lsn) -> Result<()> {
        let view = self.store.view();
        let goal = segment_start(Lsn(limit.0.saturating_sub(SLACK_BYTES)));
        let known = self.store.entrance_before(limit.min(goal + SEGMENT_BYTES));
        let mut start = known.filter(|it| it.end > view.start.end).unwrap_or(view.start);
        while start.end < goal {
            match self.skim(&view, start, goal.min(start.end + BATCH_BYTES), view.commit).await? {
                Ok(end) if end.end <= limit => start = end,
                Ok(_) => break,
                Err(_) => {
                    self.chores.suspect_damage();
                    break;
                }
            }
        }
        self.blocking(&view, move |store, _| store.trim(store.before_scar(start))).await
    }

    async fn skim(
        &self,
        view: &View,
        from: LogEnd,
        enough: Lsn,
        until: Lsn,
    ) -> Result<Result<LogEnd, Unreadable>> {
        let (store, generation) = (self.store.clone(), view.generation);
        Ok(spawn_blocking(move || store.scrub(generation, from, enough, until)).await?)
    }

    async fn blocking(
        &self,
        view: &View,
        work: impl FnOnce(&Store, &View) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let (store, view) = (self.store.clone(), view.clone());
        spawn_blocking(move || work(&store, &view)).await?
    }
}

pub async fn measure_room(store: Arc<Store>, chores: Arc<Chores>) -> Result<()> {
    loop {
        let store = store.clone();
        let room = spawn_blocking(move || store.room()).await?.ok();
        *chores.room.lock() = room;
        sleep(ROUND_INTERVAL).await;
    }
}

pub async fn prepare_segments(store: Arc<Store>) -> Result<()> {
    let mut switches = store.segment_switches();
    let mut has_switched = *switches.borrow_and_update() > Lsn::ZERO;
    loop {
        let store = store.clone();
        let stock = if has_switched { Store::prepare_next_segment } else { Store::stock_reserve };
        spawn_blocking(move || stock(&store)).await??;
        has_switched =
            timeout(RESERVE_INTERVAL, switches.changed()).await.ok().transpose()?.is_some();
    }
}
