//! The commit path: one thread that reads the leader's socket, writes, syncs and answers.
//!
//! It blocks in the sync on purpose. What arrives meanwhile waits in the socket and becomes the
//! next group, and no commit is ever handed from one thread to another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use base::LogEnd;
use logclient::protocol::{SetAside, member_id, now, timing};
use node::NodeConfig;
use quorum::{
    Acceptor, Address, Allegiance, Effect, Fetched, MemberId, Offer, Recovered, Reply, Report,
    Request, Standing,
};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use crate::disk::{Disk, ImprintFile, Store, Unreadable};
use crate::janitor::Chores;
use crate::metrics::METRICS;
use crate::peers::Peers;
use crate::roll_calls::Answerer;
use crate::serve::Server;

const QUEUED_EVENTS_MAX: usize = 256;

/// A larger group would keep heartbeats waiting.
const GROUP_BYTES_MAX: usize = 4 << 20;

const TICK: Duration = Duration::from_millis(10);

pub enum Event {
    /// Replies come with the time at which they were made.
    Connected(Address, mpsc::Sender<(Instant, Reply)>),
    Request(Address, Request),
    Polled(MemberId, Report),
    Fetched(MemberId, Fetched),
    Damaged(bool),
    /// A peer has shown that the log of this generation is of another history after `good`.
    Diverged {
        good: LogEnd,
        generation: u64,
    },
    /// Answered with the log that is set aside, after taking it back if that is asked for.
    SetAside {
        takes_back: bool,
        answer: oneshot::Sender<Option<SetAside>>,
    },
}

struct Engine {
    config: NodeConfig,
    acceptor: Acceptor,
    disk: Disk,
    imprint: ImprintFile,
    store: Arc<Store>,
    peers: Peers,
    connections: BTreeMap<Address, mpsc::Sender<(Instant, Reply)>>,
    allegiance: watch::Sender<Option<Allegiance>>,
    last_warning: String,
}

/// Starts the thread. It ends when `tasks` is dropped, and one of them fails when it does.
pub fn start(
    config: &NodeConfig,
    disk: Disk,
    imprint: ImprintFile,
    mut recovered: Recovered,
    listener: TcpListener,
    chores: Arc<Chores>,
    tasks: &mut JoinSet<Result<()>>,
) -> Result<mpsc::Sender<Event>> {
    // Until the janitor has come so far, a log that only seems long would be counted for new commits.
    let flaw = disk.store().check_landmarks().err();
    recovered.imprint.take_if(|_| matches!(flaw, Some(Unreadable::Foreign(_))));
    let mut acceptor = new_acceptor(config, &imprint, recovered)?;
    acceptor.set_damaged(flaw.is_some());
    let (events, inbox) = mpsc::channel(QUEUED_EVENTS_MAX);
    let server = Server::new(config, disk.store(), chores, events.clone(), Handle::current());
    let (allegiance, allegiances) = watch::channel(None);
    let roll_calls = Answerer::start(server.clone(), allegiances)?;
    let engine = Engine {
        config: config.clone(),
        acceptor,
        store: disk.store(),
        disk,
        imprint,
        peers: Peers::start(config, &events, tasks),
        connections: BTreeMap::new(),
        allegiance,
        last_warning: String::new(),
    };

    let listener = listener.into_std()?;
    let (mut outcome, ended) = oneshot::channel();
    let work = async move || {
        tokio::spawn(server.serve(TcpListener::from_std(listener)?, roll_calls));
        tokio::spawn(engine.run(inbox)).await?
    };
    std::thread::Builder::new().name("engine".into()).spawn(move || {
        let runtime = Builder::new_current_thread().enable_all().build();
        let result = runtime.map_err(Into::into).and_then(|runtime| {
            runtime.block_on(async {
                tokio::select! {
                    result = work() => result,
                    () = outcome.closed() => Ok(()),
                }
            })
        });
        outcome.send(result).ok();
    })?;
    tasks.spawn(async { ended.await? });
    Ok(events)
}

fn new_acceptor(config: &NodeConfig, imprint: &ImprintFile, disk: Recovered) -> Result<Acceptor> {
    imprint.write(disk.imprint)?;
    Ok(Acceptor::new(timing(&config.cluster), member_id(&config.name), rand::random(), disk, now()))
}

impl Engine {
    async fn run(mut self, mut inbox: mpsc::Receiver<Event>) -> Result<()> {
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            self.finish_group()?;
            if !inbox.is_empty() {
                // Let the acknowledgement leave before the next sync begins.
                tokio::task::yield_now().await;
            }
            tokio::select! {
                biased;
                Some(event) = inbox.recv() => self.handle(event)?,
                _ = ticks.tick() => {}
            }
            METRICS.queued_events.set(inbox.len() as i64);
            while self.disk.pending_bytes() < GROUP_BYTES_MAX
                && let Ok(event) = inbox.try_recv()
            {
                self.handle(event)?;
            }
        }
    }

    fn handle(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Connected(address, replies) => {
                self.connections.retain(|_, replies| !replies.is_closed());
                self.connections.insert(address, replies);
            }
            Event::Request(from, request) => self.acceptor.request(now(), from, request),
            Event::Polled(peer, report) => self.acceptor.polled(peer, report),
            Event::Fetched(_, Fetched { offer: Offer::Trimmed { start, .. }, .. })
                if start.end > self.acceptor.flushed().end
                    && !self.store.makes_room_at(start.end)? => {}
            Event::Fetched(peer, fetched) => self.acceptor.fetched(now(), peer, fetched),
            Event::Damaged(damaged) => self.acceptor.set_damaged(damaged),
            Event::Diverged { good, generation } if generation == self.store.view().generation => {
                tracing::warn!(
                    "this disk has lost writes, and its log after {} is of another history; it will \
                     not vote or count until it has caught up",
                    good.end
                );
                let recovered = self.disk.disown_after(good)?;
                self.acceptor = new_acceptor(&self.config, &self.imprint, recovered)?;
            }
            Event::Diverged { .. } => {}
            Event::SetAside { takes_back, answer } => {
                answer.send(self.set_aside(takes_back)?).ok();
            }
        }
        self.carry_out_effects()
    }

    fn set_aside(&mut self, takes_back: bool) -> Result<Option<SetAside>> {
        self.finish_group()?;
        let (history, known) = (self.acceptor.history(), self.acceptor.known());
        let end = self.store.aside.end_in(history).filter(|it| *it > self.acceptor.flushed().end);
        let Some(end) = end else { return Ok(None) };
        let commit = history.tip(self.acceptor.leader_commit().min(end));
        let found = SetAside { tip: history.tip(end), commit };
        if takes_back {
            // Only a restore writes everybody off, and no primary can lead after that.
            if !known.roster.voters().all(|voter| known.marks.is_written_off(voter)) {
                return Ok(None);
            }
            tracing::warn!("a restore has asked for the log that was set aside, up to {end}");
            let recovered = self.disk.take_back(end)?;
            self.acceptor = new_acceptor(&self.config, &self.imprint, recovered)?;
            self.finish_group()?;
        }
        Ok(Some(found))
    }

    fn finish_group(&mut self) -> Result<()> {
        self.carry_out_effects()?;
        let (flushed, received) = self.disk.sync_group(self.acceptor.leader_commit())?;
        let is_full = self.disk.is_full()?;
        self.acceptor.set_full(is_full);
        self.acceptor.synced(now(), flushed, received);
        let acceptor = &self.acceptor;
        // A log that is set aside is committed further than the one that is being fetched.
        let is_rejoining = acceptor.standing() == Standing::Rejoining;
        let commit = if is_rejoining { acceptor.leader_commit() } else { acceptor.commit() };
        self.disk.note_progress(flushed, commit, &acceptor.known().marks)?;
        self.carry_out_effects()?;

        let acceptor = &self.acceptor;
        self.store.publish(|view| {
            if view.standing != acceptor.standing() || view.promised != acceptor.promised() {
                let (standing, term) = (acceptor.standing(), acceptor.promised());
                tracing::info!("{standing:?} in term {term}, with the log up to {}", flushed.end);
            }
            if std::mem::replace(&mut view.recall, acceptor.recall()) != acceptor.recall() {
                tracing::info!("its recall is {:?}", view.recall);
            }
            match (std::mem::replace(&mut view.is_full, is_full), is_full) {
                (false, true) => {
                    tracing::warn!("the disk is full: it takes no log after {received}")
                }
                (true, false) => tracing::info!("it takes log again"),
                _ => {}
            }
            view.awaited = acceptor.awaited();
            view.refusal = acceptor.refusal().map(str::to_owned);
            if view.roster.edition() != acceptor.known().roster.edition() {
                view.roster = acceptor.known().roster.clone();
                tracing::info!("the members are {}", view.roster);
            }
            (view.flushed, view.commit) = (flushed, acceptor.commit());
            (view.promised, view.standing) = (acceptor.promised(), acceptor.standing());
            (view.history, view.is_behind) = (acceptor.history().clone(), acceptor.is_behind());
            METRICS.retained_bytes.set(flushed.end.bytes_since(view.start.end) as i64);
        });
        Ok(())
    }

    fn carry_out_effects(&mut self) -> Result<()> {
        // First, or a roll call could be told of a term that a vote has already ended.
        self.allegiance.send_replace(self.acceptor.allegiance());
        for effect in self.acceptor.take_effects() {
            match effect {
                Effect::Save(saved) => self.disk.save(saved)?,
                Effect::Remember(imprint) => self.imprint.write(imprint)?,
                Effect::Append { start, bytes } => {
                    if let Err(error) = self.disk.append(start, &bytes)? {
                        self.warn(format!("refused what was sent as log: {error}"));
                    }
                }
                Effect::Truncate(end) => self.disk.truncate(end)?,
                Effect::Restart { start, preamble } => {
                    tracing::info!(
                        "a peer has trimmed what is missing: going on from {}",
                        start.end
                    );
                    self.disk.restart(start, &preamble)?;
                }
                Effect::Reply(to, reply) => {
                    // The protocol copes with loss, so a client that does not read loses replies.
                    if let Some(replies) = self.connections.get(&to) {
                        replies.try_send((Instant::now(), reply)).ok();
                    }
                }
                Effect::Poll(poll) => self.peers.poll(poll),
                Effect::Fetch(peer, fetch) => self.peers.fetch(peer, fetch),
                Effect::Warn(warning) => self.warn(warning),
            }
        }
        Ok(())
    }

    /// A leader sends again what was refused, many times a second.
    fn warn(&mut self, warning: String) {
        if warning != self.last_warning {
            tracing::warn!("{warning}");
            self.last_warning = warning;
        }
    }
}
