//! Asks the safekeepers whether a term still leads. They answer on a thread that never waits for a disk.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use base::Term;
use node::ClusterConfig;
use node::alarm::Alarm;
use parking_lot::Mutex;
use quorum::{Allegiance, MemberId};
use tokio::sync::{Notify, watch};
use tokio::time::{MissedTickBehavior, interval, sleep};
use wire::{Receiver, Sender};

use crate::protocol::ROLL_CALL_PROTOCOL;
use crate::{Directory, Link};

/// So that a safekeeper which wakes from a pause soon comes to the newest.
const UNANSWERED_MAX: u32 = 256;
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// One of an earlier release refuses the connection, and logs that.
const RETRY_EVERY: Duration = Duration::from_millis(500);

/// Roll calls are numbered from 1. They overlap, and each serves all who wait.
#[derive(Default)]
pub struct RollCalls {
    begun: AtomicU64,
    wanted: AtomicU64,
    is_wanted: Notify,
}

impl RollCalls {
    pub fn begun(&self) -> u64 {
        self.begun.load(SeqCst)
    }

    /// Gives the first that begins after so many had, and sees to it that it does.
    pub fn want_after(&self, begun: u64) -> u64 {
        let number = quorum::RollCalls::first_after(begun);
        if self.wanted.load(SeqCst) < number && self.wanted.fetch_max(number, SeqCst) < number {
            self.is_wanted.notify_one();
        }
        number
    }

    /// Makes the calls that are wanted, at least `spacing` apart. No later term had been won when a call
    /// began whose number is given to `on_answered`.
    pub async fn run(
        &self,
        cluster: &ClusterConfig,
        term: Term,
        spacing: impl Fn() -> Duration,
        on_answered: impl Fn(u64) + Send + Sync + 'static,
    ) -> Result<Infallible> {
        let (newest, tally) = (watch::Sender::new(0), Mutex::new(quorum::RollCalls::new(term)));
        let hear: Hear = Arc::new(move |member, number, answer| {
            on_answered(tally.lock().add(member, number, answer));
        });
        let calling = Directory::of(cluster)
            .with_each(|link| keep_calling(link, newest.subscribe(), hear.clone()));
        let beginning = async {
            let (mut alarm, mut began_at) = (Alarm::new()?, Instant::now());
            loop {
                while self.wanted.load(SeqCst) <= self.begun() {
                    self.is_wanted.notified().await;
                }
                alarm.sleep_until(began_at + spacing()).await?;
                // It counts as begun before any safekeeper can hear of it.
                newest.send_replace(self.begun.fetch_add(1, SeqCst) + 1);
                began_at = Instant::now();
            }
        };
        tokio::select! {
            biased;
            failed = beginning => failed,
            () = calling => unreachable!("it goes on for ever"),
        }
    }
}

type Hear = Arc<dyn Fn(MemberId, u64, Allegiance) + Send + Sync>;

async fn keep_calling(mut link: Link, mut newest: watch::Receiver<u64>, hear: Hear) {
    let member = link.seat().id;
    loop {
        if let Ok(connection) = link.connect_by(ROLL_CALL_PROTOCOL).await {
            newest.mark_changed();
            let Err(error) = call(member, connection, &mut newest, &hear).await;
            link.failed(error);
        }
        sleep(RETRY_EVERY).await;
    }
}

async fn call(
    member: MemberId,
    (mut sender, mut receiver): (Sender, Receiver),
    newest: &mut watch::Receiver<u64>,
    hear: &Hear,
) -> Result<Infallible> {
    let mut looks = interval(SILENCE_MAX);
    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut unanswered, mut is_overdue) = (0u32, false);
    loop {
        tokio::select! {
            biased;
            answer = receiver.receive::<(u64, Option<Allegiance>)>() => {
                (unanswered, is_overdue) = (unanswered.saturating_sub(1), false);
                if let (number, Some(answer)) = answer? {
                    hear(member, number, answer);
                }
            }
            changed = newest.changed(), if unanswered < UNANSWERED_MAX => {
                changed?;
                let number = *newest.borrow_and_update();
                sender.send(&number).await?;
                unanswered += 1;
            }
            _ = looks.tick() => {
                ensure!(!is_overdue, "it was silent for {SILENCE_MAX:?}");
                is_overdue = unanswered > 0;
            }
        }
    }
}
