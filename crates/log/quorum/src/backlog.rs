//! The end of the log that a leader keeps in memory.

use std::collections::VecDeque;

use base::Lsn;
use bytes::{Bytes, BytesMut};

pub struct Backlog {
    /// Consecutive pieces, each with its start.
    pieces: VecDeque<(Lsn, Bytes)>,
    end: Lsn,
}

impl Backlog {
    pub fn new(end: Lsn) -> Backlog {
        Backlog { pieces: VecDeque::new(), end }
    }

    pub fn start(&self) -> Lsn {
        self.pieces.front().map_or(self.end, |(start, _)| *start)
    }

    pub fn end(&self) -> Lsn {
        self.end
    }

    pub fn push(&mut self, bytes: Bytes) {
        if !bytes.is_empty() {
            let start = self.end;
            self.end = start + bytes.len() as u64;
            self.pieces.push_back((start, bytes));
        }
    }

    /// Drops the pieces that lie wholly before `position`.
    pub fn forget_before(&mut self, position: Lsn) {
        while self.pieces.pop_front_if(|(start, it)| *start + it.len() as u64 <= position).is_some()
        {
        }
    }

    /// Up to `bytes_max` from `from` on, or nothing if that is not kept.
    pub fn read(&self, from: Lsn, bytes_max: usize) -> Bytes {
        let wanted = (self.end.bytes_since(from) as usize).min(bytes_max);
        if wanted == 0 || from < self.start() {
            return Bytes::new();
        }
        let index = self.pieces.partition_point(|(start, _)| *start <= from) - 1;
        let (start, first) = &self.pieces[index];
        let first = first.slice(from.bytes_since(*start) as usize..);
        if first.len() >= wanted {
            return first.slice(..wanted);
        }
        let mut joined = BytesMut::with_capacity(wanted);
        joined.extend_from_slice(&first);
        for (_, piece) in self.pieces.range(index + 1..) {
            joined.extend_from_slice(&piece[..piece.len().min(wanted - joined.len())]);
            if joined.len() == wanted {
                break;
            }
        }
        joined.freeze()
    }
}
