//! Requests that would each wait for a turn, and that wait together so as to go in one batch.
//!
//! The first is the party's *host*, and queues as any request does. Those who come meanwhile hand it their envelopes.
//! Each envelope is either taken along or taken back, never both.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::batch::{Outcome, Parcel};
use crate::luggage::Likeness;
use crate::pool::GroupId;

/// With the host, a batch has one more. Twice as many gained nothing: journal 300.
const GUESTS_MAX: usize = 7;

/// Only sessions that can share a backend and its caches go together.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Kind(pub GroupId, pub Likeness);

type Guests = Arc<Mutex<Vec<Ticket>>>;

/// Those of one worker.
#[derive(Default)]
pub struct Parties {
    newest: Mutex<FxHashMap<Kind, Guests>>,
    are_welcome: AtomicBool,
}

/// Its guests are dismissed if it is dropped.
pub struct Host<'a> {
    parties: &'a Parties,
    pub kind: Kind,
    guests: Guests,
}

/// One request's place in a party, and then in its batch.
#[derive(Clone)]
pub struct Ticket(Arc<Mutex<Place>>);

struct Place {
    state: State,
    waker: Option<Waker>,
}

enum State {
    Waiting(Parcel),
    /// It has been in no batch.
    Withdrawn,
    Taken(Option<Outcome>),
}

/// The duty to tell a session what became of its request. If it is dropped, that is unknown.
pub struct Receipt(Option<Ticket>);

impl Parties {
    /// Whether the last backend that this worker used would have taken a batch.
    pub fn are_welcome(&self) -> bool {
        self.are_welcome.load(Relaxed)
    }

    pub fn set_welcome(&self, are_welcome: bool) {
        self.are_welcome.store(are_welcome, Relaxed);
    }

    /// `None` unless a party of this kind has room.
    pub fn join(&self, kind: Kind, parcel: impl FnOnce() -> Parcel) -> Option<Ticket> {
        let newest = self.newest.lock();
        let mut guests =
            newest.get(&kind).map(|it| it.lock()).filter(|it| it.len() < GUESTS_MAX)?;
        let ticket = Ticket::new(State::Waiting(parcel()));
        guests.push(ticket.clone());
        Some(ticket)
    }

    pub fn host(&self, kind: Kind) -> Host<'_> {
        let guests = Guests::default();
        self.newest.lock().insert(kind, guests.clone());
        Host { parties: self, kind, guests }
    }
}

impl Host<'_> {
    /// The requests that have not been withdrawn, in the order of their coming.
    pub fn depart(self) -> Vec<(Parcel, Receipt)> {
        self.guests.lock().drain(..).filter_map(Ticket::take).collect()
    }
}

impl Drop for Host<'_> {
    fn drop(&mut self) {
        let mut newest = self.parties.newest.lock();
        if newest.get(&self.kind).is_some_and(|it| Arc::ptr_eq(it, &self.guests)) {
            newest.remove(&self.kind);
        }
        for guest in self.guests.lock().drain(..) {
            guest.withdraw();
            guest.0.lock().waker.take().into_iter().for_each(Waker::wake);
        }
    }
}

impl Ticket {
    fn new(state: State) -> Ticket {
        Ticket(Arc::new(Mutex::new(Place { state, waker: None })))
    }

    /// For a host's own request.
    pub fn taken() -> (Ticket, Receipt) {
        let ticket = Ticket::new(State::Taken(None));
        (ticket.clone(), Receipt(Some(ticket)))
    }

    fn take(self) -> Option<(Parcel, Receipt)> {
        let mut place = self.0.lock();
        let State::Waiting(parcel) = std::mem::replace(&mut place.state, State::Withdrawn) else {
            return None;
        };
        place.state = State::Taken(None);
        drop(place);
        Some((parcel, Receipt(Some(self))))
    }

    /// Returns false if it is too late: the request may have been sent.
    pub fn withdraw(&self) -> bool {
        let state = &mut self.0.lock().state;
        let is_in_time = !matches!(state, State::Taken(_));
        if is_in_time {
            *state = State::Withdrawn;
        }
        is_in_time
    }

    /// Returns whether it has been taken along, or else withdrawn. Being taken wakes nobody before there is an outcome.
    pub async fn is_taken(&self) -> bool {
        self.until(|state| match state {
            State::Waiting(_) => None,
            State::Withdrawn => Some(false),
            State::Taken(_) => Some(true),
        })
        .await
    }

    pub async fn outcome(&self) -> Outcome {
        self.until(|state| if let State::Taken(outcome) = state { outcome.take() } else { None })
            .await
    }

    /// Unlike a channel, it is never pending just to let other tasks run. So what is polled after it can rely on it.
    async fn until<T>(&self, look: impl Fn(&mut State) -> Option<T>) -> T {
        poll_fn(|context| {
            let mut place = self.0.lock();
            look(&mut place.state).map(Poll::Ready).unwrap_or_else(|| {
                place.waker = Some(context.waker().clone());
                Poll::Pending
            })
        })
        .await
    }
}

impl Receipt {
    pub fn settle(mut self, outcome: Outcome) {
        self.tell(outcome);
    }

    fn tell(&mut self, outcome: Outcome) {
        let Some(ticket) = self.0.take() else { return };
        let mut place = ticket.0.lock();
        place.state = State::Taken(Some(outcome));
        place.waker.take().into_iter().for_each(Waker::wake);
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        self.tell(Outcome::Unknown(None));
    }
}
