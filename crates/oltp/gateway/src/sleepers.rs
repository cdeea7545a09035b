//! Room for the visits that have lent their turn, because their backend sleeps: for a page, a timer, or alone at a lock.
//!
//! The room is bounded, since each of them has a backend, and will want a core again. When it is full, the requests that
//! are likely to sleep wait here, and not in the queue for turns, which is left to those who only compute. See journal 345.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::shape::Shape;

/// For each turn. There is one more for the visits that were not expected to sleep.
const EXPECTED_PLACES: usize = 3;
const SHAPE_BITS: u32 = 10;

pub type Place<'a> = SemaphorePermit<'a>;

/// Which of the last eight visits slept.
#[derive(Clone, Copy, Default)]
pub struct Sleeps(u8);

impl Sleeps {
    fn note(&mut self, has_slept: bool) {
        self.0 = self.0 << 1 | u8::from(has_slept);
    }

    fn are_usual(self) -> bool {
        self.0.count_ones() >= 2 || self.0 & 1 == 1
    }
}

pub struct Sleepers {
    expected: Semaphore,
    unexpected: Semaphore,
    /// The [`Sleeps`] of each shape. Shapes that share a place share their record.
    shapes: Box<[AtomicU8]>,
}

impl Sleepers {
    pub fn beside(turn_count: usize) -> Sleepers {
        Sleepers {
            expected: Semaphore::new(EXPECTED_PLACES * turn_count),
            unexpected: Semaphore::new(turn_count),
            shapes: (0..1 << SHAPE_BITS).map(|_| AtomicU8::new(0)).collect(),
        }
    }

    /// Waits for a place if the request is likely to need one. Either record alone would hold up too many: one session
    /// sends all kinds of requests, and two drivers may give different statements the same name.
    pub async fn reserve(&self, session: Sleeps, shape: Shape) -> Option<Place<'_>> {
        let is_likely = session.0 != 0 && Sleeps(self.record_of(shape).load(Relaxed)).are_usual();
        if is_likely { self.expected.acquire().await.ok() } else { None }
    }

    pub fn find_place(&self) -> Option<Place<'_>> {
        self.expected.try_acquire().or_else(|_| self.unexpected.try_acquire()).ok()
    }

    pub fn note(&self, session: &mut Sleeps, shape: Shape, has_slept: bool) {
        let mut record = Sleeps(self.record_of(shape).load(Relaxed));
        [session, &mut record].into_iter().for_each(|it| it.note(has_slept));
        self.record_of(shape).store(record.0, Relaxed);
    }

    fn record_of(&self, shape: Shape) -> &AtomicU8 {
        &self.shapes[shape.index(SHAPE_BITS)]
    }
}
