//! Connects the quorum's candidate, and then its leader, to the safekeepers.
//!
//! Each safekeeper has a task of its own, which takes a request from the state machine only when
//! its socket has room. So nothing waits for a slow safekeeper, and nothing piles up for it.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use anyhow::{Result, bail};
use base::Lsn;
use bytes::Bytes;
use node::clock::BootTime;
use parking_lot::Mutex;
use prometheus::{IntGauge, register_int_gauge};
use quorum::{Candidate, Limits, MemberId, Note, Reply, Request, Timing};
use tokio::sync::{Notify, broadcast, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;
use wire::{Receiver, Sender};

use crate::contact::Contact;
use crate::protocol::{Call, now};
use crate::{Directory, Link, Progress};

const LIMITS: Limits = Limits {
    append_bytes_max: 256 << 10,
    in_flight_bytes_max: 2 << 20,
    kept_bytes_max: 32 << 20,
    catch_up_bytes_per_second_min: 8 << 20,
    // At most 3 MB, which a message of an election must hold.
    terms_kept: 100_000,
};

const QUEUED_NOTES_MAX: usize = 64;

const TICK: Duration = Duration::from_millis(10);

/// A connection that a partition has hit can take TCP minutes to notice or to revive.
const SILENCE_MAX: Duration = Duration::from_secs(2);

static BACKLOG_BYTES: LazyLock<IntGauge> = LazyLock::new(|| {
    register_int_gauge!("tidemark_log_backlog_bytes", "Log that the primary keeps for safekeepers")
        .expect("the metric's name is its own")
});

pub enum Role {
    Candidate(Box<Candidate>),
    Leader(Box<quorum::Leader>),
}

impl Role {
    /// It is held back until it has heard its witnesses.
    fn candidate(timing: Timing) -> Role {
        let mut candidate = Candidate::new(timing, LIMITS, rand::random());
        candidate.hold_back(true);
        Role::Candidate(Box::new(candidate))
    }
}

pub struct Proposer {
    pub role: Mutex<Role>,
    /// Also signalled when an election is won.
    pub progress: watch::Sender<Progress>,
    pub notes: broadcast::Sender<Bytes>,
    pub contact: Contact,
    pub on_announcing: OnceLock<Box<dyn Fn(Lsn) + Send + Sync>>,
    may_have_request: Notify,
}

impl Proposer {
    /// It runs, at first as a candidate, until `tasks` is dropped.
    pub fn start(directory: &Directory, timing: Timing, tasks: &mut JoinSet<()>) -> Arc<Proposer> {
        let proposer = Arc::new(Proposer {
            role: Mutex::new(Role::candidate(timing)),
            contact: Contact::new(timing),
            progress: watch::Sender::default(),
            notes: broadcast::Sender::new(QUEUED_NOTES_MAX),
            on_announcing: OnceLock::new(),
            may_have_request: Notify::new(),
        });
        let connected = proposer.clone();
        tasks
            .spawn(directory.clone().with_each(move |link| connected.clone().keep_connected(link)));
        tasks.spawn(proposer.clone().tick(directory.clone()));
        proposer
    }

    /// Changes the leader, if this is one, and sends whatever follows from that.
    pub fn with_leader<T>(&self, change: impl FnOnce(&mut quorum::Leader) -> T) -> Option<T> {
        let Role::Leader(leader) = &mut *self.role.lock() else { return None };
        self.wake_senders();
        Some(change(leader))
    }

    fn wake_senders(&self) {
        self.may_have_request.notify_waiters();
    }

    async fn tick(self: Arc<Self>, directory: Directory) {
        loop {
            sleep(TICK).await;
            self.wake_senders();
            if let Role::Leader(leader) = &*self.role.lock() {
                BACKLOG_BYTES.set(leader.backlog_bytes() as i64);
                directory.learn(&leader.known().roster);
                self.publish(leader);
            } else {
                self.contact.learn_from(directory.contact());
            }
        }
    }

    /// Wakes the primary only for what it must act on: the lease moves with every acknowledgement.
    fn publish(&self, leader: &quorum::Leader) {
        let new = Progress {
            commit: leader.commit().unwrap_or(Lsn::ZERO),
            lease_until: BootTime(Duration::from_micros(leader.lease_until().0)),
            answered_round: leader.answered_round(),
            deposed: leader.is_deposed(),
        };
        self.progress.send_if_modified(|old| {
            let is_news = (new.commit, new.deposed) != (old.commit, old.deposed)
                || new.answered_round != old.answered_round
                || new.lease_until > old.lease_until + TICK;
            if is_news {
                *old = new;
            }
            is_news
        });
    }

    async fn keep_connected(self: Arc<Self>, mut link: Link) {
        let member = link.seat().id;
        loop {
            let Ok((sender, receiver)) = link.connect().await else { continue };
            self.with_leader(|leader| leader.reconnected(member));
            let has_answered = AtomicBool::new(false);
            let Err(error) = tokio::select! {
                biased;
                ended = self.receive_replies(member, receiver, &has_answered) => ended,
                ended = self.send_requests(member, sender) => ended,
                ended = watch_for_silence(&has_answered) => ended,
            };
            self.contact.note_break(member);
            link.failed(error);
        }
    }

    async fn send_requests(&self, member: MemberId, mut sender: Sender) -> Result<Infallible> {
        loop {
            let woken = self.may_have_request.notified();
            let Some(request) = self.next_request(member) else {
                woken.await;
                continue;
            };
            let is_full = matches!(&request, Request::Append(append) if append.bytes.len() == LIMITS.append_bytes_max);
            sender.send(&Call::Quorum(request)).await?;
            if is_full {
                // One member's backlog must not hold up commits by the others.
                tokio::task::yield_now().await;
            }
        }
    }

    fn next_request(&self, member: MemberId) -> Option<Request> {
        match &mut *self.role.lock() {
            Role::Candidate(candidate) => candidate.next_request(now(), member),
            Role::Leader(leader) => {
                let request = leader.next_request(now(), member)?;
                if let (Some(tell), Some(commit)) = (self.on_announcing.get(), leader.commit()) {
                    tell(commit);
                }
                Some(request)
            }
        }
    }

    async fn receive_replies(
        &self,
        member: MemberId,
        mut receiver: Receiver,
        has_answered: &AtomicBool,
    ) -> Result<Infallible> {
        loop {
            match receiver.receive().await? {
                Reply::Note(Note::ForPrimary(note)) => drop(self.notes.send(note)),
                reply => {
                    has_answered.store(true, Ordering::Relaxed);
                    self.take_reply(member, reply);
                }
            }
        }
    }

    fn take_reply(&self, member: MemberId, reply: Reply) {
        let role = &mut *self.role.lock();
        match role {
            Role::Candidate(candidate) => {
                if let Reply::Report(report) = &reply {
                    self.contact.note_report(member, report, None);
                }
                if let Some(leader) = candidate.reply(now(), member, reply) {
                    *role = Role::Leader(Box::new(leader));
                    self.progress.send_replace(Progress::default());
                }
            }
            Role::Leader(leader) => {
                leader.reply(now(), member, reply);
                self.publish(leader);
            }
        }
        self.wake_senders();
    }
}

async fn watch_for_silence(has_answered: &AtomicBool) -> Result<Infallible> {
    loop {
        sleep(SILENCE_MAX).await;
        if !has_answered.swap(false, Ordering::Relaxed) {
            bail!("it was silent for {SILENCE_MAX:?}");
        }
    }
}
