//! When a primary that could go on leading gives way: on request, or to one that reaches more.
//!
//! Waiting primaries offer themselves through the safekeepers, the only nodes that a leader is sure
//! to reach. With no offer it stays, so an outage of all pageservers or gateways moves nothing.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use axum::Router;
use axum::routing::post;
use base::Term;
use logclient::{Directory, Leader, Messenger, Note};
use node::ClusterConfig;
use node::admin::GATEWAY_CALLS;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::throttle::Throttle;

const REPEAT_INTERVAL: Duration = Duration::from_millis(200);
const OFFER_AGE_MAX: Duration = Duration::from_secs(1);
const GATEWAY_SILENCE_MAX: Duration = Duration::from_secs(2);

/// A node that comes back is not seen by every primary at the same moment.
const OUTDONE_FOR: Duration = Duration::from_secs(2);

/// A successor cannot boot until the pageservers have caught up, so a handover waits for that first.
const HANDOVER_LAG_BYTES_MAX: u64 = 16 << 20;

#[derive(Serialize, Deserialize)]
enum Message {
    Offer(Reach),
    HandOver(Term),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Reach {
    /// A replica of every shard.
    pageservers: bool,
    gateway: bool,
}

impl Reach {
    fn can_replace(self, leader: Reach) -> bool {
        self.pageservers && self.gateway >= leader.gateway
    }
}

#[derive(Clone)]
pub struct Succession {
    safekeepers: Directory,
    throttle: Throttle,
    gateway_called: Arc<Mutex<Option<Instant>>>,
}

impl Succession {
    pub fn new(safekeepers: Directory, throttle: Throttle) -> Succession {
        Succession { safekeepers, throttle, gateway_called: Arc::default() }
    }

    pub fn routes(&self) -> Router {
        let called = self.gateway_called.clone();
        Router::new()
            .route(GATEWAY_CALLS, post(async move || *called.lock() = Some(Instant::now())))
    }

    fn reach(&self) -> Reach {
        let gateway =
            self.gateway_called.lock().is_some_and(|at| at.elapsed() < GATEWAY_SILENCE_MAX);
        Reach { pageservers: self.throttle.reaches_pageservers(), gateway }
    }

    /// For a primary that waits.
    pub async fn keep_offering(&self) -> Infallible {
        let messenger = Messenger::start(&self.safekeepers);
        loop {
            if self.safekeepers.census().is_confirmed() {
                messenger.send(Message::Offer(self.reach()).note());
            }
            sleep(REPEAT_INTERVAL).await;
        }
    }

    /// For the leader. Returns with the reason, when it should give way.
    pub async fn until_due(&self, leader: &Leader) -> anyhow::Error {
        let mut notes = leader.notes();
        let (mut stand_in, mut outdone) = (Spell::default(), Spell::default());
        loop {
            let Ok(note) = notes.recv().await else { continue };
            let own = self.reach();
            match postcard::from_bytes(&note) {
                Ok(Message::Offer(rival)) if rival.can_replace(own) => {
                    stand_in.extend();
                    if rival != own && outdone.extend() >= OUTDONE_FOR {
                        return match own.pageservers {
                            false => anyhow!(
                                "it reaches no pageserver of a shard, and another primary does"
                            ),
                            true => {
                                anyhow!("no gateway reaches it, and one reaches another primary")
                            }
                        };
                    }
                }
                Ok(Message::HandOver(term)) if term == leader.term() && stand_in.goes_on() => {
                    let commit = leader.progress().borrow().commit;
                    if self.throttle.lag_bytes(commit) <= HANDOVER_LAG_BYTES_MAX {
                        return anyhow!("it was asked to hand over");
                    }
                }
                Ok(_) | Err(_) => {}
            }
        }
    }
}

/// Asks the leader of `term` to give way, which it does once another primary is ready.
pub async fn ask_for_handover(cluster: &ClusterConfig, term: Term) -> Infallible {
    let messenger = Messenger::start(&Directory::of(cluster));
    loop {
        messenger.send(Message::HandOver(term).note());
        sleep(REPEAT_INTERVAL).await;
    }
}

impl Message {
    fn note(&self) -> Note {
        Note::ForPrimary(postcard::to_stdvec(self).expect("it is plain data").into())
    }
}

/// An unbroken run of offers: when it began, and its latest.
#[derive(Default)]
struct Spell(Option<(Instant, Instant)>);

impl Spell {
    fn goes_on(&self) -> bool {
        self.0.is_some_and(|(_, latest)| latest.elapsed() < OFFER_AGE_MAX)
    }

    /// Gives its length.
    fn extend(&mut self) -> Duration {
        let now = Instant::now();
        let began = self.0.filter(|_| self.goes_on()).map_or(now, |(began, _)| began);
        self.0 = Some((began, now));
        now - began
    }
}
