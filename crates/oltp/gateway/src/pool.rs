//! The backends that one worker's sessions share. Their number is not bounded: that of turns is.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use base::Term;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep, timeout};

use crate::backend::{Backend, Dialer, first_of_tries};
use crate::leader::{self, Leader, LeaderWatch};
use crate::luggage::{Definitions, Identity, Likeness, Luggage};
use crate::parties::Parties;
use crate::protocol::{self, End, ProcessId};
use crate::runner::Runner;
use crate::turns::{Turn, Turns};

/// A session that has had its turn and no backend for this long is ended.
const WAIT_MAX: Duration = Duration::from_secs(60);
const IDLE_MAX: Duration = Duration::from_secs(10);
/// On a busy machine, the next stall needs as many as the last did, and opening them would prolong it.
const BUSY_IDLE_MAX: Duration = Duration::from_secs(300);
const TIDY_EVERY: Duration = Duration::from_secs(1);
/// While no backend can be opened, how often at most to look for one that has come free.
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// A login that takes longer may be waiting for a lock on a catalog, or on its database.
const STUCK_AFTER: Duration = Duration::from_secs(1);

pub struct Pool {
    pub dialer: Arc<Dialer>,
    pub definitions: Mutex<Definitions>,
    pub turns: Turns,
    pub runner: Runner,
    pub parties: Parties,
    /// For requests that only prepare. Their drivers wait for the answer, and neglect open transactions meanwhile.
    pub preparing: Turns,
    groups: Mutex<FxHashMap<Identity, Arc<Mutex<Group>>>>,
}

/// The sessions of one role in one database. When one ends, no more backends are left than sessions. So
/// there are none once all have gone, and the database can then be dropped or copied.
#[derive(Default)]
struct Group {
    sessions: usize,
    /// How many of them have a backend just now.
    visiting: usize,
    /// After a refusal, one of them tries again for all, at this time.
    retry_at: Option<Instant>,
    /// Each login that is stuck has a reference. The others wait for those without their turns.
    stuck: Arc<()>,
    /// The one that was used last is at the back, and is used next: its caches are warm.
    idle: VecDeque<(Instant, Box<Backend>)>,
    /// Whether backends have been opened for it since its password was changed. The shim ends those
    /// with the last that is from before, so one from before is put aside where no session can wear it out.
    has_stand_ins: bool,
    original: Option<Box<Backend>>,
}

/// A session's membership of its group.
pub struct Seat {
    pool: Arc<Pool>,
    identity: Identity,
    group: Arc<Mutex<Group>>,
    is_visiting: bool,
    has_moved: bool,
}

/// Equal for the seats of one group, for as long as it has one.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct GroupId(usize);

/// What makes one backend better than another for a visit.
#[derive(Clone, Copy)]
pub struct Taste {
    pub likeness: Likeness,
    pub is_brief: bool,
}

impl Pool {
    pub fn new(dialer: Arc<Dialer>, turn_count: usize) -> Pool {
        let (definitions, groups) = Default::default();
        Pool {
            dialer,
            definitions,
            turns: Turns::new(turn_count),
            runner: Runner::default(),
            parties: Parties::default(),
            preparing: Turns::new(1),
            groups,
        }
    }

    pub fn join(self: &Arc<Self>, identity: Identity) -> Seat {
        let mut groups = self.groups.lock();
        let group = groups.entry(identity.clone()).or_default().clone();
        group.lock().sessions += 1;
        Seat { pool: self.clone(), identity, group, is_visiting: false, has_moved: false }
    }

    /// Gives this backend up if it is idle here, so that it can be ended without harm to any session.
    pub fn release(&self, term: Term, id: ProcessId) -> bool {
        let is_it = |it: &Backend| it.leader.term == term && ProcessId::of(it.cancel_key) == id;
        let found = self.groups.lock().values().find_map(|group| {
            let mut group = group.lock();
            let at = group.idle.iter().position(|(_, backend)| is_it(backend))?;
            group.idle.remove(at)
        });
        found.map(|(_, backend)| backend.retire()).is_some()
    }

    /// Closes the backends that have been idle for long, but for each group's last: PostgreSQL
    /// should see that a database is in use. Never returns.
    pub async fn keep_tidy(self: Arc<Self>) {
        loop {
            sleep(TIDY_EVERY).await;
            self.definitions.lock().forget_unused();
            let idle_max = if node::cores::are_divided() { BUSY_IDLE_MAX } else { IDLE_MAX };
            self.groups.lock().retain(|_, group| {
                let mut group = group.lock();
                group.idle.retain_mut(|(_, backend)| backend.is_silent());
                group.original.take_if(|backend| !backend.is_silent());
                let old = group.idle.iter().filter(|(since, _)| since.elapsed() > idle_max).count();
                // Opening one takes as long as fifty short requests, and would be needed in a burst.
                let spare = if self.runner.is_brisk() { self.turns.visits_max() } else { 1 };
                let kept = (group.idle.len() - old).max(spare);
                group.shrink_to(kept);
                group.sessions > 0
            });
        }
    }
}

impl Group {
    /// The newest that is warm for such a session, or else one whose caches are of no use to anybody.
    /// Only the newest `choice_max` are in the running, so that the others grow old and are closed.
    ///
    /// On a busy core, brief visits keep to one backend. Backends that take turns there each come back cold: journal 300.
    fn take_best(&mut self, taste: Taste, pool: &Pool) -> Option<Box<Backend>> {
        let newest = |suits: &dyn Fn(&Backend) -> bool| {
            let mut choice = self.idle.iter().enumerate().rev().take(pool.turns.visits_max());
            choice.find_map(|(at, (_, it))| suits(it).then_some(at))
        };
        let is_warm = |it: &Backend| it.furnishing.warm_for == Some(taste.likeness);
        let is_for_it = |it: &Backend| it.is_for_brief == taste.is_brief || !pool.runner.is_brisk();
        let last = self.idle.len().checked_sub(1)?;
        let best = newest(&|it| is_warm(it) && is_for_it(it))
            .or_else(|| newest(&is_warm))
            .or_else(|| newest(&|it| it.furnishing.warm_for.is_none()))
            .unwrap_or(last);
        self.idle.remove(best).map(|(_, backend)| backend)
    }

    fn claim_try(&mut self) -> bool {
        let now = Instant::now();
        let is_due = self.retry_at.is_none_or(|at| at <= now);
        if is_due && let Some(at) = &mut self.retry_at {
            *at = now + leader::RETRY_EVERY;
        }
        is_due
    }

    fn shrink_to(&mut self, idle_count: usize) {
        let surplus = self.idle.len().saturating_sub(idle_count);
        self.idle.drain(..surplus).for_each(|(_, backend)| backend.retire());
    }
}

impl Seat {
    /// Changes to the same group of `other`, between two visits. It may be that no backend can be opened for
    /// the session any more. So that group must have one, and this one keeps a session, and with it its own.
    pub fn change_to(&mut self, other: &Arc<Pool>) -> bool {
        let may_leave = |group: &Group| group.sessions > 1 && !group.has_stand_ins;
        if !may_leave(&self.group.lock()) {
            return false;
        }
        let Some(group) = other.groups.lock().get(&self.identity).cloned() else { return false };
        {
            let mut group = group.lock();
            if group.visiting + group.idle.len() == 0 || group.sessions == 0 || group.has_stand_ins
            {
                return false;
            }
            group.sessions += 1;
        }
        self.has_moved = true;
        let (pool, identity) = (other.clone(), self.identity.clone());
        *self = Seat { pool, identity, group, is_visiting: false, has_moved: false };
        true
    }

    /// Gets a backend of the primary that leads.
    pub async fn visit(
        &mut self,
        leaders: &mut LeaderWatch,
        taste: Taste,
        turn: &mut Turn<'_>,
    ) -> Result<Box<Backend>, End> {
        if let Some(leader) = leaders.borrow().as_ref().filter(|it| !it.gate.is_shut())
            && let Some(backend) = self.take_idle(leader, taste)
        {
            return Ok(backend);
        }
        let text = "no backend has come free for a minute; the primary refuses new connections \
                    for this role and database";
        // On the heap, so that a session's task is small while it is not opening one.
        let backend = Box::pin(timeout(WAIT_MAX, self.take_or_open(leaders, taste, turn))).await;
        backend.map_err(|_| End::fatal(protocol::TOO_MANY_CONNECTIONS, text))?
    }

    fn take_idle(&mut self, leader: &Leader, taste: Taste) -> Option<Box<Backend>> {
        let mut group = self.group.lock();
        let mut idle = std::iter::from_fn(|| group.take_best(taste, &self.pool));
        let mut backend = idle.find_map(|mut backend| {
            (*backend.leader == *leader && backend.is_silent()).then_some(backend)
        })?;
        backend.is_for_brief = taste.is_brief;
        group.visiting += 1;
        self.is_visiting = true;
        Some(backend)
    }

    async fn take_or_open(
        &mut self,
        leaders: &mut LeaderWatch,
        taste: Taste,
        turn: &mut Turn<'_>,
    ) -> Result<Box<Backend>, End> {
        let (started, mut open_at) = (Instant::now(), Instant::now());
        let mut has_lent_turn = false;
        loop {
            let leader = leaders.borrow_and_update().clone();
            let Some(leader) = leader.filter(|it| !it.gate.is_shut()) else {
                leaders.changed().await.map_err(|_| End::Quietly)?;
                continue;
            };
            if let Some(backend) = self.take_idle(&leader, taste) {
                return Ok(backend);
            }
            let is_stuck = Arc::strong_count(&self.group.lock().stuck) > 1;
            has_lent_turn |= is_stuck && !turn.is_parked();
            // Or all of them would open backends at once.
            if !is_stuck && std::mem::take(&mut has_lent_turn) {
                turn.take_again().await;
                continue;
            }
            let is_barred = is_stuck || !self.group.lock().claim_try();
            if is_barred {
                turn.park();
            }
            if is_barred || Instant::now() < open_at {
                sleep((started.elapsed() / 8).clamp(LOOK_EVERY, leader::RETRY_EVERY)).await;
                continue;
            }
            let get_stuck = async {
                sleep(STUCK_AFTER).await;
                turn.park();
                let _stuck = self.group.lock().stuck.clone();
                std::future::pending().await
            };
            let opened = tokio::select! {
                opened = first_of_tries(|| self.pool.dialer.open(&leader, &self.identity)) => opened,
                _ = leaders.changed() => continue,
                never = get_stuck => never,
            };
            let is_passing =
                matches!(&opened, Err(End::Saying(refusal)) if !self.is_final(refusal));
            self.group.lock().retry_at = is_passing.then(|| Instant::now() + leader::RETRY_EVERY);
            match opened {
                Ok((backend, identity)) => return self.adopt(Box::new(backend), identity),
                // A role that is refused may be for long, and must not hold up the others.
                Err(_) if is_passing => turn.park(),
                Err(End::Quietly) => open_at = Instant::now() + leader::RETRY_EVERY,
                Err(refusal) => return Err(refusal),
            }
        }
    }

    /// A session outlives its password and its role's right to log in, for as long as its group has
    /// a backend. One that is counted here may have died unnoticed, so the shim has the last word.
    fn has_backend_left(&self) -> bool {
        let group = self.group.lock();
        group.visiting + group.idle.len() > 0 || group.original.is_some()
    }

    fn is_final(&self, refusal: &[u8]) -> bool {
        let passing = [
            protocol::TOO_MANY_CONNECTIONS,
            protocol::ADMIN_SHUTDOWN,
            "57P02",
            protocol::OUTCOME_UNKNOWN,
        ];
        !self.has_backend_left()
            && !passing.iter().any(|sqlstate| protocol::is_error(refusal, sqlstate))
    }

    fn adopt(
        &mut self,
        mut backend: Box<Backend>,
        opened_as: Identity,
    ) -> Result<Box<Backend>, End> {
        let identity = opened_as.with_password_of(&self.identity);
        if !identity.is_same_login(&self.identity) {
            let text = "this session's role or database has been dropped or renamed";
            return Err(End::fatal(protocol::INVALID_AUTHORIZATION, text));
        }
        if identity != opened_as && !self.has_backend_left() {
            let text = "this session's password has been changed or has expired; log in again";
            return Err(End::fatal(protocol::INVALID_AUTHORIZATION, text));
        }
        backend.furnishing.old_password = (identity != opened_as).then(|| identity.password_mark());
        if identity != self.identity {
            *self = self.pool.join(identity);
        }
        let mut group = self.group.lock();
        group.has_stand_ins |= backend.furnishing.old_password.is_some();
        group.visiting += 1;
        self.is_visiting = true;
        Ok(backend)
    }

    /// For a session that has just left its login's backend, which has yet to plan or touch anything. In a
    /// rush of logins the others are new enough for it too, and then that one is used last.
    pub fn prefer_warmer(&self, luggage: &Luggage) {
        let idle = &mut self.group.lock().idle;
        if idle.iter().nth_back(1).is_some_and(|(_, it)| luggage.is_older_than(&it.furnishing)) {
            idle.rotate_right(1);
        }
    }

    pub fn group(&self) -> GroupId {
        GroupId(Arc::as_ptr(&self.group) as usize)
    }

    /// Its backend goes to the session that a batch has stopped at, which [takes it over](Seat::take_over). It stays counted meanwhile.
    pub fn hand_over(&mut self) {
        self.is_visiting = false;
    }

    /// For a visit whose backend has gone, though the session may go on.
    pub fn note_loss(&mut self) {
        self.group.lock().visiting -= usize::from(std::mem::take(&mut self.is_visiting));
    }

    pub fn take_over(&mut self) {
        self.is_visiting = true;
    }

    /// Ends a visit, with the backend idle.
    pub fn leave(&mut self, backend: Box<Backend>) {
        let mut group = self.group.lock();
        let was_visiting = std::mem::take(&mut self.is_visiting);
        group.visiting -= usize::from(was_visiting);
        // Every login brings a backend, and a crowd of them would bring far too many.
        if backend.is_spent || (!was_visiting && group.idle.len() >= self.pool.turns.visits_max()) {
            return backend.retire();
        }
        let is_original = backend.furnishing.old_password.is_none();
        if group.has_stand_ins && is_original && group.original.is_none() {
            group.original = Some(backend);
            return;
        }
        group.idle.push_back((Instant::now(), backend));
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut group = self.group.lock();
        group.sessions -= 1;
        group.visiting -= usize::from(self.is_visiting);
        // Sessions come back with the next burst, which must not wait for new backends.
        if self.has_moved && group.sessions > 0 {
            return;
        }
        let absent = group.sessions.saturating_sub(group.visiting);
        group.shrink_to(absent);
        if group.sessions == 0 {
            group.original.take().into_iter().for_each(|backend| backend.retire());
        }
    }
}
