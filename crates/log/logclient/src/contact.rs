//! Whether a candidate has been in touch with the safekeepers since they last had a leader.
//!
//! A machine that goes back with its memory is sure of its disk, but it loses its connections. So only a
//! candidate whose connections are new can be misled by it, and that one waits longer for those who know better.
//!
//! Each campaign has new connections, and the directory's last as long as the process. If one of those is answered
//! after the campaign's was, that machine has not gone back in between, so what the older one has seen counts.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use quorum::{MemberId, Report, Roster, Timing};
use tokio::time::Instant;

/// It has an end, since a node that is silent may be gone for good.
pub const WAIT_OUT_OF_TOUCH: Duration = Duration::from_secs(30);

pub struct Contact {
    timing: Timing,
    connections: Mutex<BTreeMap<MemberId, Connection>>,
}

struct Connection {
    first_heard: Instant,
    has_seen_leader: bool,
    /// When the last question was put that has been answered, if that is known.
    last_asked: Option<Instant>,
}

impl Contact {
    pub fn new(timing: Timing) -> Contact {
        Contact { timing, connections: Mutex::default() }
    }

    pub fn note_report(&self, member: MemberId, report: &Report, asked: Option<Instant>) {
        let mut connections = self.connections.lock();
        let new =
            Connection { first_heard: Instant::now(), has_seen_leader: false, last_asked: None };
        let connection = connections.entry(member).or_insert(new);
        connection.last_asked = asked;
        let age = connection.first_heard.elapsed();
        // By then neither its own start nor a lease from before this connection keeps it from voting.
        connection.has_seen_leader |=
            !report.would_vote && report.is_sure && age > self.timing.lease * 3 / 2;
    }

    pub fn learn_from(&self, older: &Contact) {
        for (member, own) in self.connections.lock().iter_mut() {
            let vouches =
                |it: &Connection| it.has_seen_leader && it.last_asked > Some(own.first_heard);
            own.has_seen_leader |= older.connections.lock().get(member).is_some_and(vouches);
        }
    }

    pub fn note_break(&self, member: MemberId) {
        self.connections.lock().remove(&member);
    }

    /// When the newest connection was first answered.
    pub fn renewed_at(&self) -> Option<Instant> {
        self.connections.lock().values().map(|it| it.first_heard).max()
    }

    pub fn has_seen_leader(&self, roster: &Roster) -> bool {
        self.majority_has(roster, |it| it.has_seen_leader)
    }

    pub fn has_waited(&self, roster: &Roster) -> bool {
        self.majority_has(roster, |it| {
            it.has_seen_leader || it.first_heard.elapsed() > WAIT_OUT_OF_TOUCH
        })
    }

    fn majority_has(&self, roster: &Roster, holds: impl Fn(&Connection) -> bool) -> bool {
        let connections = self.connections.lock();
        roster.has_majority(|voter| connections.get(&voter).is_some_and(&holds))
    }
}
