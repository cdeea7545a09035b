//! Slows writers, and then refuses them, before the disks of the safekeepers that a commit needs are full.
//!
//! It is not done by holding the log back, as the throttle does, since every read waits for the log that is
//! written. The shim keeps it from being written. See journal/280.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use base::Lsn;
use logclient::protocol::{ANSWER_TIMEOUT, Call, LogCall, Room};
use logclient::{Directory, Link};
use node::{ClusterConfig, Status};
use parking_lot::Mutex;
use quorum::{MemberId, Roster, Standing};
use shim::Channel;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::metrics;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// One of an earlier release closes the connection, and logs that.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

/// A voter is taken to be away once it was missed at so many looks, some four seconds. This process may have been the slow one.
const MISSES_MAX: u32 = 200;

/// What a transaction waits before its first write, just before it would be refused.
const WAIT_MAX: Duration = Duration::from_millis(50);

/// Of a safekeeper that has not said.
const UNBOUNDED: Room = Room { slow_from: Lsn::MAX, refuse_from: Lsn::MAX };

/// A waiting primary asks too, so that it knows from its first transaction.
pub struct Rooms {
    safekeepers: Directory,
    told: Arc<Mutex<BTreeMap<MemberId, Room>>>,
    misses: Mutex<BTreeMap<MemberId, u32>>,
    _asking: AbortOnDropHandle<()>,
}

impl Rooms {
    pub fn watch(cluster: &ClusterConfig) -> Rooms {
        metrics::WRITES_REFUSED.set(0);
        let (safekeepers, told) = (Directory::of(cluster), Arc::<Mutex<_>>::default());
        let answers = told.clone();
        let asking = safekeepers.clone().with_each(move |link| keep_asking(link, answers.clone()));
        let _asking = AbortOnDropHandle::new(tokio::spawn(asking));
        Rooms { safekeepers, told, misses: Mutex::default(), _asking }
    }

    /// Tells the shim how to treat writers now, and gives the reason unless they are left alone.
    pub fn enforce(&self, channel: &Channel) -> Option<String> {
        let (census, written) = (self.safekeepers.census(), channel.written());
        let (told, mut misses) = (self.told.lock(), self.misses.lock());
        let mut rooms = BTreeMap::new();
        for voter in census.roster.voters() {
            let counts =
                census.reports.get(&voter).is_some_and(|it| it.standing == Standing::Voting);
            let missed = misses.entry(voter).or_default();
            *missed = if counts { 0 } else { missed.saturating_add(1) };
            if *missed <= MISSES_MAX {
                rooms.insert(voter, told.get(&voter).copied().unwrap_or(UNBOUNDED));
            }
        }
        let room = of_majority(&census.roster, &rooms);
        let is_refused = written >= room.refuse_from;
        channel.set_room(wait_at(written, room), is_refused);
        metrics::WRITES_REFUSED.set(is_refused.into());
        (written >= room.slow_from).then(|| {
            let from = |it: &Room| if is_refused { it.refuse_from } else { it.slow_from };
            let short = rooms.iter().filter(|(_, it)| written >= from(it));
            let names = short.filter_map(|(id, _)| Some(&*census.roster.seat(*id)?.name));
            let mut names = Vec::from_iter(names);
            names.sort_unstable();
            let names = names.join(", ");
            match is_refused {
                true => format!("{} {names} are full", Status::NO_ROOM),
                false => format!("writers are slowed because the disks of {names} are nearly full"),
            }
        })
    }
}

async fn keep_asking(mut link: Link, told: Arc<Mutex<BTreeMap<MemberId, Room>>>) {
    loop {
        match link.call(&Call::Log(LogCall::Room), ANSWER_TIMEOUT).await {
            Ok(room) => drop(told.lock().insert(link.seat().id, room)),
            Err(_) => sleep(PAUSE_AFTER_FAILURE).await,
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// With no majority there, nothing commits anyway, and clients are told of that.
fn of_majority(roster: &Roster, rooms: &BTreeMap<MemberId, Room>) -> Room {
    let reached = |position: fn(&Room) -> Lsn| {
        roster.reached_by_majority(|voter| rooms.get(&voter).map(position)).unwrap_or(Lsn::MAX)
    };
    Room { slow_from: reached(|it| it.slow_from), refuse_from: reached(|it| it.refuse_from) }
}

fn wait_at(written: Lsn, room: Room) -> Duration {
    let span = room.refuse_from.bytes_since(room.slow_from).max(1);
    WAIT_MAX.mul_f64((written.bytes_since(room.slow_from) as f64 / span as f64).min(1.0))
}
