//! Keeps the node's newest snapshot moving: a step at a time along the feed, and from cut to cut.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use base::Lsn;
use feed::{Diff, FeedClient, ReadAt};
use futures::future::OptionFuture;
use lake::Cut;
use node::ClusterConfig;
use pageclient::Hold;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::metrics::METRICS;
use crate::positions::Positions;
use crate::snapshot::Snapshot;

/// From one step to the next while no query waits. A hot page is compared once in each step.
const STEP_INTERVAL: Duration = Duration::from_millis(40);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const REMEMBERED_STEPS_MAX: usize = 4096;

type Cuts = watch::Receiver<Option<Arc<Cut>>>;

struct Follower {
    positions: Arc<Positions>,
    /// Not the queries' client, whose reads of the past would push out the catalog that it remembers.
    feed: FeedClient,
    cuts: Cuts,
    current: Arc<Snapshot>,
    standing: Hold,
    /// The positions of steps since the cut. The current one is the last.
    steps: VecDeque<Lsn>,
    stepped_at: Instant,
    /// Reads from a newer cut to the first step after it, while the steps go on.
    bridge: Option<AbortOnDropHandle<Result<Snapshot>>>,
}

pub async fn follow(positions: Arc<Positions>, cluster: ClusterConfig) -> Result<()> {
    let (standing, mut cuts) = (positions.holder.following(Lsn::ZERO), positions.lake.follow());
    let first = cuts.wait_for(Option::is_some).await?.clone().unwrap_or_default();
    let (feed, current) = (FeedClient::new(&cluster), Snapshot::of(first.clone()).into());
    let (steps, stepped_at) = (VecDeque::new(), Instant::now());
    let mut follower =
        Follower { positions, feed, cuts, current, standing, steps, stepped_at, bridge: None };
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
        let (mut opening, positions) = (pin!(self.open_step()), self.positions.clone());
        let diff = loop {
            let cut = self.cuts.borrow_and_update().clone().unwrap_or_default();
            if cut.position >= self.current.position && cut.stamp > self.current.cut.stamp {
                self.start_from(cut);
                return Ok(());
            }
            if cut.stamp > self.current.cut.stamp && self.bridge.is_none() {
                self.bridge =
                    Some(AbortOnDropHandle::new(tokio::spawn(self.read_bridge(cut.clone()))));
            }
            let bridge = tokio::select! {
                biased;
                () = positions.space.damaged() => {
                    tracing::warn!("a spilled tail is damaged, so all tails are fetched again");
                    positions.forget_landmarks();
                    self.start_from(cut);
                    return Ok(());
                }
                Some(bridge) = OptionFuture::from(self.bridge.as_mut()) => bridge,
                diff = &mut opening => break diff?,
                changed = self.cuts.changed() => {
                    changed?;
                    continue;
                }
            };
            self.bridge = None;
            match bridge? {
                Ok(bridge) if self.cross(&bridge) => {}
                Ok(bridge) => {
                    self.start_from(bridge.cut);
                    return Ok(());
                }
                // The steps need no bridge, and must not stop for want of one.
                Err(error) => tracing::warn!("cannot move to a newer cut: {error:#}"),
            }
        };

        self.stepped_at = Instant::now();
        let (position, mut cuts) = (diff.position, self.cuts.clone());
        let overtaken =
            |cut: &Option<Arc<Cut>>| cut.as_ref().is_some_and(|it| it.position >= position);
        let next = tokio::select! {
            biased;
            next = self.current.advanced(diff, &self.positions.space) => next?,
            _ = cuts.wait_for(overtaken) => return Ok(()),
        };
        METRICS.step_seconds.observe(self.stepped_at.elapsed().as_secs_f64());
        self.positions.clear_problem();
        self.remember_step(position);
        self.set(next);
        Ok(())
    }

    fn open_step(&self) -> impl Future<Output = Result<Diff, feed::Error>> + use<> {
        let (feed, from, due) =
            (self.feed.clone(), self.current.clone(), self.stepped_at + STEP_INTERVAL);
        let (mut wanted, position) = (self.positions.wanted(), from.position);
        let mut request = from.request(ReadAt::at_least(Lsn(position.0 + 1)));
        async move {
            let _ = timeout_at(due, wanted.wait_for(|wanted| *wanted > position)).await;
            // Otherwise a slow replica could go on answering, with less than the other has.
            request.to.not_before = request.to.not_before.max(*wanted.borrow());
            feed.diff(request).await
        }
    }

    fn read_bridge(&self, cut: Arc<Cut>) -> impl Future<Output = Result<Snapshot>> + use<> {
        let step = self.steps[self.steps.partition_point(|step| *step < cut.position)];
        let positions = self.positions.clone();
        async move {
            let start = Snapshot::of(cut);
            let read = async {
                let diff = positions.feed.diff(start.request(ReadAt::exactly(step))).await?;
                start.advanced(diff, &positions.space).await
            };
            let bridge = read.await;
            if bridge.is_err() {
                sleep(RETRY_PAUSE).await;
            }
            bridge
        }
    }

    /// Moves to the bridge's cut if it can, and so lets go of what that holds.
    fn cross(&mut self, bridge: &Snapshot) -> bool {
        let Ok(Some(rebased)) = self.current.rebased(bridge, &self.positions.space) else {
            return false;
        };
        self.steps.retain(|step| *step >= bridge.position);
        self.set(rebased);
        true
    }

    fn start_from(&mut self, cut: Arc<Cut>) {
        (self.steps, self.bridge) = ([cut.position].into(), None);
        self.set(Snapshot::of(cut));
    }

    /// With fewer steps to choose from, a bridge is a little longer.
    fn remember_step(&mut self, position: Lsn) {
        if self.steps.len() >= REMEMBERED_STEPS_MAX {
            self.steps = self.steps.iter().copied().step_by(2).collect();
        }
        self.steps.push_back(position);
    }

    fn set(&mut self, mut snapshot: Snapshot) {
        let (holder, needed) = (&self.positions.holder, snapshot.needed_for(snapshot.position));
        (self.standing, snapshot.hold) = (holder.following(needed), Some(holder.passing(needed)));
        self.current = snapshot.into();
        self.positions.publish(self.current.clone());
    }
}
