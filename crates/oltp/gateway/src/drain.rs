//! Begins no transaction at a leader that is about to give way, and tells it when the others have ended.
//!
//! The pause lasts only while that leader keeps asking for it, and means nothing to the next.

use std::convert::Infallible;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use anyhow::Result;
use node::{ClusterConfig, Member};
use shim::pooling::DRAIN_PATH;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

use crate::leader::{HOLD_MAX, Leader, RETRY_EVERY, note_well};

const LOOK_EVERY: Duration = Duration::from_millis(5);
const SILENCE_MAX: Duration = Duration::from_secs(2);

static IN_FLIGHT: AtomicUsize = AtomicUsize::new(0);

/// Whether one leader has asked for a pause.
#[derive(Default)]
pub struct Pause(AtomicBool);

/// A transaction or a login that a drain waits for, until this is dropped.
pub struct InFlight(());

impl InFlight {
    /// `None` during a pause. It is counted first, so either it sees the pause or the drain sees it.
    pub fn begin(leader: &Leader) -> Option<InFlight> {
        IN_FLIGHT.fetch_add(1, SeqCst);
        let counted = InFlight(());
        (!is_paused(leader)).then_some(counted)
    }
}

/// A drain waits for the copy as it does for the original, so a pause is no reason to refuse it.
impl Clone for InFlight {
    fn clone(&self) -> InFlight {
        IN_FLIGHT.fetch_add(1, SeqCst);
        InFlight(())
    }
}

impl Drop for InFlight {
    fn drop(&mut self) {
        IN_FLIGHT.fetch_sub(1, SeqCst);
    }
}

pub fn is_paused(leader: &Leader) -> bool {
    leader.pause.0.load(SeqCst)
}

/// Waits for the end of a pause, if there is one. Returns whether the leader's term has ended in it.
pub async fn has_given_way(leader: &Leader) -> bool {
    while is_paused(leader) {
        if leader.gate.is_shut() {
            return true;
        }
        sleep(LOOK_EVERY).await;
    }
    false
}

/// Listens to the leader until its gate is shut.
pub async fn follow(leader: Leader, cluster: ClusterConfig, primary: Member) {
    let mut heard_at = Instant::now();
    while !leader.gate.is_shut() {
        // Not at once: the stream also ends with the term, and the gate may be the second to hear of that.
        if heard_at.elapsed() > HOLD_MAX {
            leader.pause.0.store(false, SeqCst);
        }
        let Err(error) = listen(&leader, &cluster, &primary, &mut heard_at).await;
        tracing::debug!("{} does not say whether it drains: {error:#}", primary.name);
        sleep(RETRY_EVERY).await;
    }
}

async fn listen(
    leader: &Leader,
    cluster: &ClusterConfig,
    primary: &Member,
    heard_at: &mut Instant,
) -> Result<Infallible> {
    let path = format!("{DRAIN_PATH}/{}/{}", leader.epoch.0, leader.term.0);
    let opening = node::admin::open_stream(cluster, primary, &path);
    let mut stream = timeout(SILENCE_MAX, opening).await??;
    while !leader.gate.is_shut() {
        let pauses = timeout(SILENCE_MAX, stream.read_u8()).await?? != 0;
        *heard_at = Instant::now();
        leader.pause.0.store(pauses, SeqCst);
        if pauses {
            note_well();
        }
        stream.write_u8((pauses && IN_FLIGHT.load(SeqCst) == 0).into()).await?;
        stream.flush().await?;
    }
    anyhow::bail!("the term is over")
}
