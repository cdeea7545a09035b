//! What the outside of a request tells of it. That only decides who waits for whom.

use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::protocol::{HEADER_BYTES, Header, RoleId};

const MESSAGES_MAX: usize = 8;
const TEXT_BYTES_MAX: usize = 96;
const END_BYTES: usize = 8;

/// So many visits in a row of one shape have met a crowd, with at most this long between them.
const CROWD_VISITS_MIN: u32 = 3;
const REMEMBERED_FOR: Duration = Duration::from_secs(5);
const SHAPES_MAX: usize = 4096;

/// A shape is taken for brief while it has fewer strikes. Each brief visit takes one away.
const BRIEF_STRIKES_BELOW: u8 = 8;
const STRIKES_MAX: u8 = 16;

const EARLINESS_BITS: u32 = 16;

/// The messages that begin in `input`. The last may be cut short.
fn messages(mut input: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let header = Header::read(input).ok()??;
        input.split_off(..header.bytes.min(input.len()))
    })
}

/// Whether this is a whole request that runs no statement.
pub fn only_prepares(input: &[u8]) -> bool {
    let mut rest = messages(input).skip_while(|it| matches!(it[0], b'P' | b'D' | b'C'));
    rest.next().is_some_and(|it| it[0] == b'S') && rest.next().is_none()
}

/// How many messages there are, if all are whole, the last is answered, and none is of `COPY` or ends the session.
pub fn count_if_whole_requests(input: &[u8]) -> Option<u64> {
    let (mut count, mut bytes, mut last) = (0, 0, 0);
    for message in messages(input) {
        let Header { kind, bytes: length } = Header::read(message).ok()??;
        (count, bytes, last) = (count + 1, bytes + length, kind);
        b"PBDECSQ".contains(&kind).then_some(())?;
    }
    (bytes == input.len() && matches!(last, b'S' | b'Q')).then_some(count)
}

/// The same for statements that differ only in their constants.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Shape(u64);

impl Shape {
    /// Its place in a table whose index has so many bits.
    pub fn index(self, bits: u32) -> usize {
        (self.0 >> (u64::BITS - bits)) as usize
    }

    fn with(self, word: u64) -> Shape {
        Shape((self.0.rotate_left(5) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    fn with_message(self, message: &[u8]) -> Shape {
        let body = &message[HEADER_BYTES..];
        let mut fields = body[..body.len().min(TEXT_BYTES_MAX)].split(|byte| *byte == 0);
        let add = |shape: Shape, byte: &u8| shape.with((*byte).into());
        let text = match message[0] {
            b'B' => return fields.nth(1).unwrap_or_default().iter().fold(self, add),
            b'P' => fields.nth(1),
            b'Q' => fields.next(),
            _ => None,
        };
        let unquoted = text.unwrap_or_default().split(|byte| *byte == b'\'').step_by(2).flatten();
        unquoted.filter(|it| it.is_ascii_alphabetic()).take(TEXT_BYTES_MAX / 3).fold(self, add)
    }
}

/// What a session has lately asked for.
#[derive(Clone, Copy, Default)]
pub struct Habit {
    role: Shape,
    last_visit: Shape,
    messages: usize,
}

impl Habit {
    pub fn of(role: RoleId) -> Habit {
        Habit { role: Shape::default().with(role.0.into()), ..Habit::default() }
    }

    /// Many transactions begin alike, so the session's last one is part of the next one's shape.
    pub fn begin_visit(&mut self, input: &[u8]) -> Shape {
        let known = self.role.with(std::mem::take(&mut self.last_visit).0);
        self.messages = 0;
        messages(input).take(MESSAGES_MAX).fold(known, Shape::with_message)
    }

    /// Of the request alone, whatever came before it. A script that ends its transaction begins as one that does not,
    /// so its last word counts too, unless that may be a constant.
    pub fn shape_of(&self, input: &[u8]) -> Shape {
        let shape = messages(input).take(MESSAGES_MAX).fold(self.role, Shape::with_message);
        let end =
            input.last_chunk::<END_BYTES>().filter(|it| input[0] == b'Q' && !it.contains(&b'\''));
        let letters = end.into_iter().flatten().filter(|it| it.is_ascii_alphabetic());
        letters.fold(shape, |shape, letter| shape.with((*letter).into()))
    }

    /// For a visit that was nothing but these messages.
    pub fn note_visit(&mut self, input: &[u8]) {
        self.messages = MESSAGES_MAX;
        self.last_visit =
            messages(input).take(MESSAGES_MAX).fold(Shape::default(), Shape::with_message);
    }

    /// For the message that `input` begins with.
    pub fn note_message(&mut self, input: &[u8]) {
        if self.messages < MESSAGES_MAX
            && let Some(message) = messages(input).next()
        {
            self.messages += 1;
            self.last_visit = self.last_visit.with_message(message);
        }
    }
}

/// The shapes of the visits that have lately met a crowd at a lock.
#[derive(Default)]
pub struct Crowds(Mutex<Sightings>);

#[derive(Default)]
struct Sightings {
    shapes: FxHashMap<Shape, (Instant, u32)>,
    last_crowd: Option<Instant>,
}

impl Crowds {
    pub fn note(&self, shape: Shape) {
        let (mut seen, now) = (self.0.lock(), Instant::now());
        if seen.shapes.len() >= SHAPES_MAX {
            seen.shapes.clear();
        }
        let (at, count) = seen.shapes.entry(shape).or_insert((now, 0));
        *count = if now - *at < REMEMBERED_FOR { count.saturating_add(1) } else { 1 };
        *at = now;
        if *count >= CROWD_VISITS_MIN {
            seen.last_crowd = Some(now);
        }
    }

    pub fn is_there_one(&self) -> bool {
        self.0.lock().last_crowd.is_some_and(|at| at.elapsed() < REMEMBERED_FOR)
    }

    /// Whether there is a crowd, and none of it has this shape.
    pub fn is_bystander(&self, shape: Shape) -> bool {
        let is_recent = |(at, _): &(Instant, u32)| at.elapsed() < REMEMBERED_FOR;
        self.is_there_one() && !self.0.lock().shapes.get(&shape).is_some_and(is_recent)
    }
}

/// Whether the last reply to a request of each shape could leave by a roll call.
pub struct Earliness([AtomicBool; 1 << EARLINESS_BITS]);

pub static EARLINESS: Earliness = Earliness([const { AtomicBool::new(false) }; _]);

impl Earliness {
    pub fn is_expected(&self, shape: Shape) -> bool {
        self.0[shape.index(EARLINESS_BITS)].load(Relaxed)
    }

    pub fn note(&self, shape: Shape, was_early: bool) {
        if self.is_expected(shape) != was_early {
            self.0[shape.index(EARLINESS_BITS)].store(was_early, Relaxed);
        }
    }
}

/// What a visit was like, for a batch.
#[derive(Clone, Copy)]
pub enum Length {
    Brief,
    /// It slept or ran long, or it left something behind. That may be chance.
    Long,
    /// It waited for its client, as after a `BEGIN`.
    Open,
}

/// Which shapes have lately been brief. The others would only stop a batch. Shapes that share a place share their record.
pub struct Lengths(Box<[AtomicU8]>);

impl Default for Lengths {
    fn default() -> Lengths {
        Lengths((0..=u16::MAX).map(|_| AtomicU8::new(0)).collect())
    }
}

impl Lengths {
    fn strikes(&self, shape: Shape) -> &AtomicU8 {
        &self.0[shape.index(u16::BITS)]
    }

    pub fn is_brief(&self, shape: Shape) -> bool {
        self.strikes(shape).load(Relaxed) < BRIEF_STRIKES_BELOW
    }

    /// It seldom writes, since all workers read.
    pub fn note(&self, shape: Shape, length: Length) {
        let before = self.strikes(shape).load(Relaxed);
        let after = match length {
            Length::Brief => before.saturating_sub(1),
            Length::Long => STRIKES_MAX.min(before + 3),
            Length::Open => STRIKES_MAX,
        };
        if after != before {
            self.strikes(shape).store(after, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::message;

    #[test]
    fn constants_are_no_part_of_a_shape_and_the_last_transaction_is() {
        let query = |text: &str| message(b'Q', format!("{text}\0").as_bytes());
        let shape_after = |last, next| {
            let mut habit = Habit::default();
            habit.note_message(&query(last));
            habit.begin_visit(&query(next))
        };
        assert!(shape_after("", "CALL f(1, 'a')") == shape_after("", "CALL f(-22, 'it''s')"));
        assert!(shape_after("", "CALL f(1)") != shape_after("", "CALL g(1)"));
        assert!(shape_after("CALL f()", "BEGIN") != shape_after("CALL g()", "BEGIN"));
    }

    #[test]
    fn only_a_whole_request_without_a_statement_counts_as_preparing() {
        let is_one = |kinds: &str| {
            only_prepares(&Vec::from_iter(kinds.bytes().flat_map(|kind| message(kind, b""))))
        };
        assert!(["PS", "PDS", "CS"].into_iter().all(is_one));
        assert!(!["P", "PDH", "PBES", "PSQ", "Q"].into_iter().any(is_one));
    }
}
