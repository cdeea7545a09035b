//! Connections to a safekeeper. Those of the quorum stay on the engine's thread, and those that
//! ask for log are moved off it.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use base::{LogEnd, Lsn};
use bytes::Bytes;
use logclient::protocol::{
    Call, Committed, DISK_PROTOCOL, LAYOUT_PROTOCOL, LogCall, PROTOCOL, SHARE_PROTOCOL, member_id,
};
use logclient::share::{PACKED_LOG_BYTES_MAX, Share};
use node::layout::Place;
use node::{ClusterConfig, NodeConfig, Role};
use quorum::{Address, Fetch, Fetched, MemberId, Offer, Request};
use serde::Serialize;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use wire::{Credentials, Receiver, Sender};

use crate::disk::{BATCH_BYTES, Records, Store, View};
use crate::engine::Event;
use crate::janitor::Chores;
use crate::metrics::METRICS;
use crate::roll_calls::Answerer;

pub const QUEUED_REPLIES_MAX: usize = 1024;

/// How long a reader at the end of the log is kept waiting before it is told that there is nothing.
const READ_WAIT: Duration = Duration::from_millis(500);

/// Log that was only just written is in the kernel's cache, and is read without a change of thread.
const CACHED_TAIL_BYTES: u64 = 256 << 10;

/// Most of it is left out, so the round trip would cost more than the bytes.
const SHARE_BATCH_BYTES: u64 = 2 * BATCH_BYTES;

const MISDIRECTED_WAIT: Duration = Duration::from_secs(2);

const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(100);

/// A peer that vanished without closing its connection is dropped after this long.
const IDLE_MAX: Duration = Duration::from_secs(600);

pub struct Server {
    me: MemberId,
    cluster: ClusterConfig,
    pub credentials: Credentials,
    ack_delay: Duration,
    store: Arc<Store>,
    chores: Arc<Chores>,
    events: mpsc::Sender<Event>,
    background: Handle,
    connections: AtomicU64,
}

async fn turn_away() -> Result<()> {
    // Or the caller would be back at once.
    sleep(MISDIRECTED_WAIT).await;
    bail!("it takes this address for another safekeeper's")
}

impl Server {
    pub fn new(
        config: &NodeConfig,
        store: Arc<Store>,
        chores: Arc<Chores>,
        events: mpsc::Sender<Event>,
        background: Handle,
    ) -> Arc<Server> {
        let (credentials, ack_delay) = (config.cluster.credentials(), config.cluster.ack_delay);
        let (me, connections) = (member_id(&config.name), AtomicU64::new(0));
        Arc::new(Server {
            me,
            cluster: config.cluster.clone(),
            credentials,
            ack_delay,
            store,
            chores,
            events,
            background,
            connections,
        })
    }

    pub async fn serve(self: Arc<Self>, listener: TcpListener, roll_calls: Answerer) {
        let serve_one = |stream, visitor: wire::lobby::Visitor| {
            let (server, roll_calls) = (self.clone(), roll_calls.clone());
            async move {
                let Some(stream) = roll_calls.take(stream, &visitor).await else { return };
                let from = visitor.address().ip();
                let handle = |sender, receiver| server.clone().connection(sender, receiver, from);
                let (credentials, protocols) = (
                    &server.credentials,
                    [PROTOCOL, DISK_PROTOCOL, SHARE_PROTOCOL, LAYOUT_PROTOCOL],
                );
                wire::serve_one(stream, visitor, credentials, &protocols, &[], handle).await;
            }
        };
        wire::lobby::serve(listener, serve_one).await;
    }

    pub async fn expect_own_name(&self, receiver: &mut Receiver) -> Result<()> {
        match timeout(IDLE_MAX, receiver.receive()).await?? {
            Call::MeantFor(member) if member == self.me => Ok(()),
            _ => turn_away().await,
        }
    }

    async fn connection(
        self: Arc<Self>,
        sender: Sender,
        receiver: Receiver,
        from: IpAddr,
    ) -> Result<()> {
        match self.serve_calls(sender, receiver, from).await {
            Err(error) if matches!(error.downcast_ref(), Some(wire::Error::Closed)) => Ok(()),
            ended => ended,
        }
    }

    async fn serve_calls(
        self: Arc<Self>,
        mut sender: Sender,
        mut receiver: Receiver,
        from: IpAddr,
    ) -> Result<()> {
        let mut caller = None;
        loop {
            match timeout(IDLE_MAX, receiver.receive()).await?? {
                Call::MeantFor(member) if member == self.me => {}
                Call::MeantFor(_) => return turn_away().await,
                Call::From(place) => caller = Some(place),
                Call::LayoutAfter(known) => {
                    caller.iter().for_each(|it| self.chores.callers.note(&self.cluster, it));
                    let latest = self.cluster.latest_layout();
                    sender
                        .send(&(latest.number, (latest.number > known).then_some(latest)))
                        .await?;
                }
                Call::KeepLayout(layout) => self.cluster.hear_of_layout(layout),
                Call::Quorum(first) => {
                    let serving = self.serve_quorum(sender, receiver, from, first);
                    return self.unless_stray(caller, serving).await;
                }
                Call::Log(first) => {
                    let (server, serving) =
                        (self.clone(), self.clone().serve_log(sender, receiver, first));
                    let serving = async move { server.unless_stray(caller, serving).await };
                    return self.background.spawn(serving).await?;
                }
            }
        }
    }

    /// A node that has been moved or removed gets no vote and no position, without which it admits nobody.
    /// A moved safekeeper would pass for a rollback of its namesake. A pageserver or a removed
    /// safekeeper is still served, since it may have the last copy of something.
    async fn unless_stray(
        &self,
        caller: Option<Place>,
        serving: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let is_safekeeper = |it: &Place| it.node.role == Role::Safekeeper;
        let Some(caller) = caller.filter(|it| it.node.role.admits_clients() || is_safekeeper(it))
        else {
            return serving.await;
        };
        let refused = async {
            while self.cluster.until_rejected(&caller).await.moved_to.is_none()
                && is_safekeeper(&caller)
            {
                self.cluster.until_layout_after(self.cluster.latest_layout_number()).await;
            }
        };
        let mut serving = std::pin::pin!(serving);
        tokio::select! {
            biased;
            () = refused => {}
            ended = &mut serving => return ended,
        }
        // Or the caller would be back at once. The status names it, so the log need not.
        sleep(MISDIRECTED_WAIT).await;
        Ok(())
    }

    async fn serve_quorum(
        &self,
        sender: Sender,
        mut receiver: Receiver,
        from: IpAddr,
        mut request: Request,
    ) -> Result<()> {
        let is_unnamed = self.cluster.is_deployed() && sender.protocol() != LAYOUT_PROTOCOL;
        let address = Address(self.connections.fetch_add(1, Ordering::Relaxed));
        let (replies, outbox) = mpsc::channel(QUEUED_REPLIES_MAX);
        self.events.send(Event::Connected(address, replies)).await?;
        let has_spoken = AtomicBool::new(true);
        let silence = async {
            while has_spoken.swap(false, Ordering::Relaxed) {
                sleep(IDLE_MAX).await;
            }
        };
        let requests = async {
            loop {
                has_spoken.store(true, Ordering::Relaxed);
                if is_unnamed && self.chores.callers.refuses_unnamed(&self.cluster, from, &request)
                {
                    sleep(MISDIRECTED_WAIT).await;
                    return Ok(());
                }
                self.events.send(Event::Request(address, request)).await?;
                let Call::Quorum(next) = receiver.receive().await? else {
                    bail!("it asks for log on a connection of the quorum");
                };
                request = next;
            }
        };
        tokio::select! {
            biased;
            ended = self.send_replies(sender, outbox) => ended,
            ended = requests => ended,
            () = silence => Ok(()),
        }
    }

    pub async fn send_replies<T: Serialize + Send + Sync + 'static>(
        &self,
        mut sender: Sender,
        mut outbox: mpsc::Receiver<(Instant, T)>,
    ) -> Result<()> {
        if self.ack_delay.is_zero() {
            while let Some((_, reply)) = outbox.recv().await {
                sender.send(&reply).await?;
            }
            return Ok(());
        }
        // On a thread, because tokio's timer counts whole milliseconds and the engine blocks.
        let (delay, runtime) = (self.ack_delay, self.background.clone());
        let (delayed, mut due) = mpsc::channel::<(Instant, T)>(QUEUED_REPLIES_MAX);
        let line = self.background.spawn_blocking(move || {
            nix::sys::prctl::set_timerslack(1)?;
            while let Some((made, reply)) = due.blocking_recv() {
                std::thread::sleep(delay.saturating_sub(made.elapsed()));
                runtime.block_on(sender.send(&reply))?;
            }
            Ok(())
        });
        while let Some(reply) = outbox.recv().await
            && delayed.send(reply).await.is_ok()
        {}
        drop(delayed);
        line.await?
    }

    async fn serve_log(
        self: Arc<Self>,
        mut sender: Sender,
        mut receiver: Receiver,
        mut call: LogCall,
    ) -> Result<()> {
        loop {
            match call {
                LogCall::Read { from } => self.answer_read(&mut sender, from, None).await?,
                LogCall::ReadShare { from, share } => {
                    self.answer_read(&mut sender, from, Some(share)).await?
                }
                LogCall::Fetch(fetch) => self.answer_fetch(&mut sender, fetch).await?,
                LogCall::Archived(position) => {
                    self.chores.note_archived(position);
                    sender.send(&()).await?;
                }
                LogCall::Room => {
                    let store = self.store.clone();
                    sender.send(&spawn_blocking(move || store.room()).await??).await?;
                }
                LogCall::SetAside { takes_back } => {
                    let (answer, answered) = oneshot::channel();
                    self.events.send(Event::SetAside { takes_back, answer }).await?;
                    sender.send(&answered.await?).await?;
                }
            }
            let Ok(next) = timeout(IDLE_MAX, receiver.receive()).await else { return Ok(()) };
            let Call::Log(next) = next? else { bail!("it votes on a connection for log") };
            call = next;
        }
    }

    async fn answer_read(
        &self,
        sender: &mut Sender,
        from: Lsn,
        share: Option<Share>,
    ) -> Result<()> {
        timeout(READ_WAIT, self.store.views().wait_for(|view| view.readable() > from)).await.ok();
        let view = self.store.view();
        if from < view.start.end {
            return Ok(sender.send(&Committed::Trimmed { start: view.start.end }).await?);
        }
        let piece = |end, bytes, more| Committed::Log {
            bytes,
            more,
            term: view.history.tip(end).term,
            commit: view.commit,
        };
        let from = LogEnd { end: from, last_record: Lsn::ZERO };
        let enough = if share.is_some() { SHARE_BATCH_BYTES } else { BATCH_BYTES };
        let reading = self.read_records(sender, &view, from, enough, view.readable(), &piece);
        let Some(log) = reading.await? else { return Ok(sender.send(&Committed::Nothing).await?) };
        let Some(share) = share.filter(|_| log.len() <= PACKED_LOG_BYTES_MAX) else {
            return send_records(sender, from.end, log, piece).await;
        };
        let (term, cluster) = (view.history.tip(from.end + log.len() as u64).term, self.cluster.id);
        let log_bytes = log.len();
        let packed = spawn_blocking(move || share.pack(cluster, from.end, &log)).await??;
        METRICS.omitted_bytes.inc_by(log_bytes.saturating_sub(packed.len()) as u64);
        Ok(sender.send(&Committed::Share { packed, term, commit: view.commit }).await?)
    }

    async fn answer_fetch(&self, sender: &mut Sender, fetch: Fetch) -> Result<()> {
        let view = self.store.view();
        let until = view.history.fetchable_by(&fetch.history, view.flushed);
        let answer = |offer| Fetched { term: fetch.history.leader_term(), offer };
        let mut offer = Offer::Nothing;
        if fetch.from.end >= view.start.end {
            let piece = |end: Lsn, bytes: Bytes, more| {
                answer(Offer::Log { start: Lsn(end.0 - bytes.len() as u64), bytes, more })
            };
            let reading = self.read_records(sender, &view, fetch.from, BATCH_BYTES, until, &piece);
            if let Some(log) = reading.await? {
                return send_records(sender, fetch.from.end, log, piece).await;
            }
        } else if view.start.end <= until {
            let (store, start) = (self.store.clone(), view.start);
            let preamble = spawn_blocking(move || store.preamble(start.end)).await??;
            if self.store.view().generation == view.generation {
                offer = Offer::Trimmed { start, preamble };
            }
        }
        Ok(sender.send(&answer(offer)).await?)
    }

    /// Gives checked records, if there are any. While that takes long it sends empty pieces.
    async fn read_records<T: Serialize>(
        &self,
        sender: &mut Sender,
        view: &View,
        from: LogEnd,
        enough_bytes: u64,
        until: Lsn,
        piece: impl Fn(Lsn, Bytes, bool) -> T,
    ) -> Result<Option<Bytes>> {
        let until = until.min(view.checked);
        if from.end >= until {
            return Ok(None);
        }
        let store = self.store.clone();
        let read = move || store.read(from, from.end + enough_bytes, until);
        let read = if view.flushed.end.bytes_since(from.end) <= CACHED_TAIL_BYTES {
            read()
        } else {
            let mut reading = spawn_blocking(read);
            loop {
                match timeout(KEEPALIVE_INTERVAL, &mut reading).await {
                    Ok(read) => break read?,
                    Err(_) => sender.send(&piece(from.end, Bytes::new(), true)).await?,
                }
            }
        };
        if self.store.view().generation != view.generation {
            return Ok(None);
        }
        let Ok(Records { bytes, .. }) = read else {
            // Perhaps it is only the caller's position that is wrong. The janitor will know.
            self.chores.suspect_damage();
            return Ok(None);
        };
        Ok(Some(bytes))
    }
}

/// As pieces that are made from their end, their bytes and whether more follow.
async fn send_records<T: Serialize>(
    sender: &mut Sender,
    mut end: Lsn,
    mut bytes: Bytes,
    piece: impl Fn(Lsn, Bytes, bool) -> T,
) -> Result<()> {
    while !bytes.is_empty() {
        let next = bytes.split_to(bytes.len().min(2 * BATCH_BYTES as usize));
        end = end + next.len() as u64;
        sender.send(&piece(end, next, !bytes.is_empty())).await?;
    }
    Ok(())
}
