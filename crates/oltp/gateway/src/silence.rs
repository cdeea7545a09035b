//! Finds a connection to a backend, or a client, that has died without a word.
//!
//! Silence alone proves nothing, since a statement may take hours. But if the gateway waits for the
//! backend while the primary says that the backend waits for the gateway, something has been lost.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use liveness::{ABSENT_AFTER, GONE_AFTER, Watch};
use shim::pooling::BATCHES_VERSION;
use tokio::time::{sleep, timeout};

use crate::control::Control;
use crate::leader::Leader;
use crate::protocol::CancelKey;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Enough for a packet that is on its way, or that TCP has to send again three times.
const LOOKS_MAX: u32 = 4;
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// A primary that has answered no new connection for so long is out of reach, though its status may not be.
const OUT_OF_REACH_AFTER: Duration = Duration::from_secs(60);

/// The replies that a backend is sure to owe. It may owe more.
#[derive(Default)]
pub struct Debt {
    replies: u32,
    /// After an error, PostgreSQL passes over everything up to the next Sync.
    is_unsynced: bool,
    is_simple: bool,
    /// During COPY FROM it passes over a Sync.
    is_copying: bool,
}

impl Debt {
    pub fn note_request(&mut self, kind: u8) {
        match (kind, self.is_copying) {
            (b'c' | b'f', true) => (self.is_copying, self.replies) = (false, self.is_simple.into()),
            (_, true) | (b'c' | b'f' | b'd' | b'H', _) => {}
            (b'Q' | b'F', _) if !self.is_unsynced => {
                (self.replies, self.is_simple) = (self.replies + 1, true)
            }
            (b'S', _) => (self.replies, self.is_unsynced) = (self.replies + 1, false),
            _ => (self.is_unsynced, self.is_simple) = (true, false),
        }
    }

    pub fn note_reply(&mut self, kind: u8) {
        match kind {
            b'G' => (self.replies, self.is_copying) = (0, true),
            b'Z' => (self.replies, self.is_copying) = (self.replies.saturating_sub(1), false),
            _ => {}
        }
    }

    pub fn is_owed(&self) -> bool {
        self.replies > 0
    }
}

/// Whether a relay waits for its backend, and whether it is still the same wait.
#[derive(Default)]
pub struct Wait(AtomicU64);

impl Wait {
    /// `progress` grows whenever bytes pass on the backend's connection.
    pub fn set(&self, is_waiting: bool, progress: u64) {
        self.0.store(if is_waiting { progress + 1 } else { 0 }, Relaxed);
    }

    /// Returns when the connection is dead. If the primary can be reached, the backend has then been
    /// ended, so that its locks come free.
    pub async fn until_dead(&self, control: &Control, leader: &Leader, backend: CancelKey) {
        let mut looks = 0;
        while looks < LOOKS_MAX {
            let wait = self.0.load(Relaxed);
            sleep(LOOK_EVERY).await;
            let is_same = || wait != 0 && self.0.load(Relaxed) == wait;
            let asking = timeout(ANSWER_WITHIN, control.is_waiting(leader, backend));
            let answer = if is_same() { asking.await } else { Ok(false) };
            looks = match answer {
                Ok(true) if is_same() => looks + 1,
                Err(_) if is_same() && is_out_of_reach(leader) => return,
                Err(_) if is_same() => looks,
                _ => 0,
            };
        }
        let ending = async {
            while !control.end(leader, backend).await {
                sleep(LOOK_EVERY).await;
            }
        };
        timeout(OUT_OF_REACH_AFTER, ending).await.ok();
    }
}

/// Returns when a visit's client has vanished, and its backend has been told to end. Only the primary knows
/// whether that holds a lock. If it does not, the client has longer to come back.
///
/// The question may arrive at any time. So once it `has_asked`, the backend must serve no other session.
pub async fn until_vanished(
    mut client: Watch,
    control: &Control,
    leader: &Leader,
    (backend, pooling_version): (CancelKey, u8),
    has_asked: &AtomicBool,
) {
    while client.until_silent_for(ABSENT_AFTER).await < GONE_AFTER {
        if pooling_version < BATCHES_VERSION {
            continue;
        }
        has_asked.store(true, Relaxed);
        if timeout(ANSWER_WITHIN, control.end_if_holding(leader, backend)).await == Ok(true) {
            return;
        }
    }
    has_asked.store(true, Relaxed);
    timeout(ANSWER_WITHIN, control.end(leader, backend)).await.ok();
}

fn is_out_of_reach(leader: &Leader) -> bool {
    leader.silent_since.lock().is_some_and(|since| since.elapsed() > OUT_OF_REACH_AFTER)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Requests, with replies after a `<`.
    fn is_owed_after(conversation: &str) -> bool {
        let mut debt = Debt::default();
        for word in conversation.split(' ') {
            match word.strip_prefix('<') {
                Some(replies) => replies.bytes().for_each(|kind| debt.note_reply(kind)),
                None => word.bytes().for_each(|kind| debt.note_request(kind)),
            }
        }
        debt.is_owed()
    }

    #[tokio::test]
    async fn a_wait_for_a_primary_that_is_out_of_reach_has_an_end() {
        let ((control, _unheard), leader, wait) =
            (Control::new(), Leader::default(), Wait::default());
        *leader.silent_since.lock() = Some(tokio::time::Instant::now() - OUT_OF_REACH_AFTER);
        wait.set(true, 0);
        let dead = wait.until_dead(&control, &leader, CancelKey::default());
        timeout(OUT_OF_REACH_AFTER, dead).await.unwrap();
    }

    #[test]
    fn a_backend_that_rightly_waits_for_its_client_owes_nothing() {
        let rightly =
            ["Q <CZ", "PBE", "PBEH <12C", "PQ <E", "Q <G dS", "PBES <12G dc", "Q <G d <EZ dc"];
        for conversation in rightly {
            assert!(!is_owed_after(conversation), "{conversation}");
        }
        for conversation in ["Q", "Q <TD", "BESBES <2CZ", "Q <G dc", "PBES <12G dcS", "PS <EZ Q"] {
            assert!(is_owed_after(conversation), "{conversation}");
        }
    }
}
