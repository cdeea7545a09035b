//! The node's open sessions: what each is doing, and how many there may be.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use quota::{Holder, Stop, Work};
use rows::Catalog;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use types::{Result, SqlState};

use crate::metrics::METRICS;
use crate::protocol::frontend::CancelKey;
use crate::session::now;
use crate::tables::Identity;

pub const SESSIONS_MAX: usize = 4096;
const SESSIONS_OF_A_ROLE_MAX: usize = SESSIONS_MAX - 256;
const SEATS_OF_SUPERUSERS: usize = 3;
/// PostgreSQL's default for `track_activity_query_size`.
const QUERY_BYTES_MAX: usize = 1023;

/// By process id.
#[derive(Default)]
pub struct Sessions(Mutex<BTreeMap<u32, Arc<Occupant>>>);

pub struct Occupant {
    pub key: CancelKey,
    pub identity: Identity,
    pub cancel: Notify,
    /// Of the message that it is handling, or handled last.
    pub work: Mutex<Option<Work>>,
    pub terminate: CancellationToken,
    pub activity: Mutex<Activity>,
    /// What its statements, cursors and buffers are charged to.
    pub memory: Arc<Holder>,
    pub client: Client,
    pub start: i64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Client {
    pub address: IpAddr,
    /// An earlier release's gateway does not pass it on.
    pub port: Option<u16>,
}

/// A session, as any node lists it.
#[derive(Serialize, Deserialize)]
pub struct Listed {
    pub node: String,
    pub process: u32,
    pub who: Identity,
    pub client: Client,
    pub start: i64,
    pub activity: Activity,
}

/// Times are `timestamptz`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Activity {
    pub application: String,
    pub state: Cow<'static, str>,
    pub state_change: i64,
    pub transaction_start: Option<i64>,
    pub query_start: Option<i64>,
    pub query: Arc<str>,
    /// What an active statement is waiting for.
    pub wait: Option<Cow<'static, str>>,
}

/// A session's place among the others, until it is dropped.
pub struct Seat {
    sessions: Arc<Sessions>,
    pub occupant: Arc<Occupant>,
}

/// How many sessions on this node a new one may be among.
#[derive(Clone, Copy, Default)]
pub struct Limits {
    is_superuser: bool,
    of_role: Option<u32>,
    of_database: Option<u32>,
}

impl Limits {
    pub fn of(who: &Identity, catalog: &Catalog) -> Limits {
        match catalog.roles.get(who.role) {
            Some(role) if role.is_superuser => Limits { is_superuser: true, ..Limits::default() },
            role => Limits {
                is_superuser: false,
                of_role: role.and_then(|it| it.connection_limit),
                of_database: catalog
                    .databases
                    .get(&who.database)
                    .and_then(|it| it.connection_limit),
            },
        }
    }
}

impl Sessions {
    pub fn take_seat(
        self: &Arc<Self>,
        identity: Identity,
        limits: Limits,
        client: Client,
    ) -> Result<Seat> {
        let mut all = self.0.lock();
        let own = || all.values().filter(|it| it.identity.role == identity.role).count();
        let beside = || all.values().filter(|it| it.identity.database == identity.database).count();
        let too_many = |kind: &str, name: &str| {
            Err(SqlState::TOO_MANY_CONNECTIONS
                .error(format!("too many connections for {kind} \"{name}\"")))
        };
        if limits.of_role.is_some_and(|limit| own() >= limit as usize) {
            return too_many("role", &identity.user_name);
        }
        if limits.of_database.is_some_and(|limit| beside() >= limit as usize) {
            return too_many("database", &identity.database_name);
        }
        let has_room = match limits.is_superuser {
            true => all.len() < SESSIONS_MAX,
            false => {
                all.len() < SESSIONS_MAX - SEATS_OF_SUPERUSERS && own() < SESSIONS_OF_A_ROLE_MAX
            }
        };
        let Some(memory) = Holder::new().filter(|_| has_room) else {
            return Err(SqlState::TOO_MANY_CONNECTIONS.error("sorry, too many clients already"));
        };
        // So wide a range that two nodes hardly ever draw the same.
        let mut processes = std::iter::repeat_with(|| rand::random_range(1..1 << 31));
        let process = processes.find(|it| !all.contains_key(it)).expect("it is endless");
        let occupant = Arc::new(Occupant {
            key: CancelKey { process, secret: rand::random() },
            identity,
            cancel: Notify::new(),
            work: Mutex::default(),
            terminate: CancellationToken::new(),
            activity: Mutex::default(),
            memory,
            client,
            start: now(),
        });
        all.insert(process, occupant.clone());
        METRICS.sessions.inc();
        Ok(Seat { sessions: self.clone(), occupant })
    }

    pub fn list(&self, node: &str) -> Vec<Listed> {
        let all = Vec::from_iter(self.0.lock().values().cloned());
        Vec::from_iter(all.iter().map(|it| Listed {
            node: node.to_owned(),
            process: it.key.process,
            who: it.identity.clone(),
            client: it.client,
            start: it.start,
            activity: it.activity.lock().clone(),
        }))
    }

    pub fn role_of(&self, process: u32) -> Option<u32> {
        Some(self.0.lock().get(&process)?.identity.role)
    }

    /// Says whether there is such a session of that role.
    pub fn signal(&self, process: u32, role: u32, terminates: bool) -> bool {
        let found = self.0.lock().get(&process).cloned();
        let Some(target) = found.filter(|it| it.identity.role == role) else { return false };
        if terminates {
            target.terminate.cancel();
        }
        target.interrupt();
        true
    }

    pub fn cancel(&self, key: CancelKey) {
        if let Some(found) = self.0.lock().get(&key.process)
            && found.key.secret.ct_eq(&key.secret).into()
        {
            found.interrupt();
        }
    }
}

impl Occupant {
    fn interrupt(&self) {
        self.work.lock().iter().for_each(|work| work.stop(Stop::Abandoned));
        self.cancel.notify_waiters();
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.sessions.0.lock().remove(&self.occupant.key.process);
        METRICS.sessions.dec();
    }
}

/// As much of a statement as is shown to others.
pub fn shortened(query: &str) -> Arc<str> {
    query[..query.floor_char_boundary(QUERY_BYTES_MAX)].into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_role_leaves_seats_to_others_and_all_leave_some_to_superusers() {
        let sessions = Arc::new(Sessions::default());
        let fill = |role, is_superuser| {
            let (user_name, database_name) = Default::default();
            let who = Identity {
                role,
                database: 1,
                user_name,
                database_name,
                unconfirmed: None,
                has_secret: false,
                doubtful_settings: None,
            };
            let limits = Limits { is_superuser, ..Limits::default() };
            let take = || {
                sessions
                    .take_seat(who.clone(), limits, Client { address: [0; 4].into(), port: None })
                    .ok()
            };
            Vec::from_iter(std::iter::from_fn(take))
        };
        let seats = [fill(1, false), fill(2, false), fill(3, false), fill(4, true)];
        assert_eq!(seats.each_ref().map(Vec::len), [3840, 253, 0, 3]);
    }
}
