//! When a primary that could go on leading gives way: on request, or to one that reaches more or is far faster.
//!
//! Waiting primaries offer themselves through the safekeepers, the only nodes that a leader is sure
//! to reach. With no offer it stays, so an outage of all pageservers or gateways moves nothing.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use axum::Router;
use axum::routing::post;
use base::{Epoch, Lsn, Term};
use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use logclient::{Directory, Leader, Messenger, Note};
use node::admin::GATEWAY_CALLS;
use node::{ClusterConfig, NodeConfig};
use pageclient::PageClient;
use pageclient::protocol::PROTOCOL;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::drain::{Drain, Pause};
use crate::fitness::Fitness;
use crate::pace::Pace;
use crate::slowness::{Claim, Slowness};
use crate::throttle::Throttle;
use crate::unlogged::{Counted, Unlogged};
use crate::upgrade::{self, Upgrade};

const PAGE_PROTOCOL: u64 = PROTOCOL.version as u64;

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
    /// It may come when the asker is long gone, so it is no leave to discard unlogged rows.
    HandOver(Term),
    /// The same, but older leaders take only this one so. Only for one that has bars.
    HandOverIfNothingIsLost(Term),
    /// Only for a leader that speaks this version of the pageservers' protocol. A [`Claim`] may follow, which
    /// an earlier release does not read.
    OfferToAlike(Reach, u64),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Reach {
    /// A replica of every shard that follows the log.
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
    pages: PageClient,
    throttle: Throttle,
    pub fitness: Fitness,
    pub slowness: Slowness,
    drain: Drain,
    upgrade: Upgrade,
    gateway_called: Arc<Mutex<Option<Instant>>>,
}

impl Succession {
    pub fn new(config: &NodeConfig, pages: PageClient, throttle: Throttle) -> Result<Succession> {
        let safekeepers = Directory::of(&config.cluster);
        let slowness = Slowness::new(Pace::watch(safekeepers.clone())?);
        let fitness = Fitness::watch(
            config.dir.clone(),
            slowness.pace.disk.clone(),
            safekeepers.clone(),
            pages.clone(),
            throttle.clone(),
        );
        let (drain, gateway_called) = Default::default();
        let upgrade = Upgrade::new(&config.cluster);
        Ok(Succession {
            safekeepers,
            pages,
            throttle,
            fitness,
            slowness,
            drain,
            upgrade,
            gateway_called,
        })
    }

    pub fn routes(&self, epoch: Epoch) -> Router {
        let called = self.gateway_called.clone();
        self.drain
            .routes(epoch)
            .merge(self.upgrade.routes())
            .route(GATEWAY_CALLS, post(async move || *called.lock() = Some(Instant::now())))
    }

    fn reach(&self) -> Reach {
        let gateway =
            self.gateway_called.lock().is_some_and(|at| at.elapsed() < GATEWAY_SILENCE_MAX);
        let pageservers =
            self.throttle.reaches_pageservers() && !self.fitness.pageservers_stand_still();
        Reach { pageservers, gateway }
    }

    /// For a primary that waits.
    pub async fn keep_offering(&self) -> Infallible {
        let messenger = Messenger::start(&self.safekeepers);
        let offer = |kind: fn(Reach) -> Message| {
            if self.safekeepers.census().is_confirmed() && self.fitness.is_proven() {
                messenger.send(kind(self.reach()).note(self.slowness.claim()));
            }
        };
        let to_alike = async {
            loop {
                offer(|reach| Message::OfferToAlike(reach, PAGE_PROTOCOL));
                sleep(REPEAT_INTERVAL).await;
            }
        };
        tokio::join!(self.upgrade.offer_when_invited(|| offer(Message::Offer)), to_alike).0
    }

    /// For a primary that has been told to stop. Drains and fences its incarnation, if it has one.
    pub async fn stop(&self, unlogged: &Unlogged) {
        let bar = unlogged.bar_when_empty().await;
        self.drain.pause().await.keep();
        unlogged.fence(&bar);
    }

    /// For the leader. Returns with the reason, when it should give way.
    pub async fn until_due(&self, leader: &Leader, unlogged: &Unlogged) -> anyhow::Error {
        self.drain.begin_term(leader.term());
        let mut notes = leader.notes();
        let (mut stand_in, mut outdone) = (Spell::default(), Spell::default());
        let (mut asked, mut caught_up) = (Spell::default(), Box::pin(Fuse::terminated()));
        let mut judging = pin!(self.slowness.keep_judging());
        loop {
            let note = tokio::select! {
                never = &mut judging => match never {},
                note = notes.recv() => if let Ok(note) = note { note } else { continue },
                prepared = &mut caught_up => {
                    let (Some((bar, pause)), true) = (prepared, stand_in.goes_on()) else { continue };
                    let reason = if asked.goes_on() {
                        "it was asked to hand over".to_owned()
                    } else if let Some(verdict) = self.slowness.verdict() {
                        self.slowness.note_giving_way();
                        verdict
                    } else {
                        continue;
                    };
                    Pause::keep(pause);
                    unlogged.fence(&bar);
                    return anyhow!(reason);
                }
            };
            let own = self.reach();
            match postcard::take_from_bytes(&note) {
                Ok((Message::Offer(rival) | Message::OfferToAlike(rival, PAGE_PROTOCOL), rest))
                    if rival.can_replace(own) =>
                {
                    stand_in.extend();
                    if let Ok(Some(claim)) = postcard::from_bytes(rest) {
                        self.slowness.hear(&claim);
                    }
                    if self.fitness.disk_hangs() {
                        return anyhow!("its disk hangs, and another primary's does not");
                    }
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
                Ok((Message::HandOver(term) | Message::HandOverIfNothingIsLost(term), _))
                    if term == leader.term() && stand_in.goes_on() =>
                {
                    asked.extend();
                }
                Ok(_) | Err(_) => {}
            }
            let is_wanted = asked.goes_on() || self.slowness.verdict().is_some();
            if !is_wanted || !stand_in.goes_on() {
                // Nobody is kept waiting for a handover that will not happen.
                caught_up.set(Fuse::terminated());
            } else if caught_up.is_terminated() {
                let commit = leader.progress().borrow().commit;
                // Pageservers that are close behind may have died, or be cut off from the log.
                if self.throttle.lag_bytes(commit) <= HANDOVER_LAG_BYTES_MAX {
                    caught_up.set(self.prepare_handover(commit, unlogged).fuse());
                }
            }
        }
    }

    async fn prepare_handover(&self, commit: Lsn, unlogged: &Unlogged) -> Option<(Counted, Pause)> {
        self.pages.until_applied(commit).await;
        let bar = match unlogged.bar_if_consented().await {
            None => unlogged.bar_if_empty().await?,
            Some(bar) => bar,
        };
        let pause = self.drain.pause().await;
        // They may have died during the drain.
        timeout(OFFER_AGE_MAX, self.pages.until_applied(commit)).await.ok()?;
        Some((bar, pause))
    }
}

/// Asks the leader of `term` to give way, which it does once another primary is ready.
pub async fn ask_for_handover(cluster: &ClusterConfig, term: Term, has_bar: bool) -> Infallible {
    let messenger = Messenger::start(&Directory::of(cluster));
    let request =
        if has_bar { Message::HandOverIfNothingIsLost(term) } else { Message::HandOver(term) };
    let requests = async {
        loop {
            messenger.send(request.note(None));
            sleep(REPEAT_INTERVAL).await;
        }
    };
    tokio::join!(requests, upgrade::invite(cluster)).0
}

impl Message {
    fn note(&self, claim: Option<Claim>) -> Note {
        Note::ForPrimary(postcard::to_stdvec(&(self, claim)).expect("it is plain data").into())
    }
}

/// An unbroken run of offers: when it began, and its latest.
#[derive(Default)]
pub struct Spell(Option<(Instant, Instant)>);

impl Spell {
    pub fn goes_on(&self) -> bool {
        self.0.is_some_and(|(_, latest)| latest.elapsed() < OFFER_AGE_MAX)
    }

    pub fn length(&self) -> Duration {
        self.0.map_or(Duration::ZERO, |(began, latest)| latest - began)
    }

    /// Gives its length.
    pub fn extend(&mut self) -> Duration {
        let now = Instant::now();
        let began = self.0.filter(|_| self.goes_on()).map_or(now, |(began, _)| began);
        self.0 = Some((began, now));
        now - began
    }
}
