//! An earlier version's log has no marks, so only all of its stamps tell whether a time came twice.
//!
//! Each of its layers is read once, for the range of its stamps. A log that this version began costs nothing.

use std::ops::ControlFlow;
use std::sync::Arc;

use base::Lsn;
use futures::{StreamExt, TryStreamExt, stream};
use pgformat::state::Timestamp;

use crate::hindsight::{Hindsight, Marking};
use crate::layer::{Layer, Span};
use crate::ledger::JournalEntry;
use crate::read::{ReadError, Reader};

/// Each layer is read by itself, so that no more than these must be on local disk.
const LAYERS_AT_ONCE: usize = 4;

/// Of the commits in one layer.
#[derive(Clone, Copy)]
pub struct Stamps {
    span: Span,
    lowest: Timestamp,
    highest: Timestamp,
}

pub async fn gather<E, F: Future<Output = Result<Stamps, E>>>(
    layers: Vec<Arc<Layer>>,
    read: impl Fn(Arc<Layer>) -> F,
) -> Result<Vec<Stamps>, E> {
    stream::iter(layers).map(read).buffer_unordered(LAYERS_AT_ONCE).try_collect().await
}

impl Reader<'_> {
    pub fn stamps(&self, span: Span) -> Result<Stamps, ReadError> {
        let mut stamps = Stamps { span, lowest: Timestamp::MAX, highest: Timestamp(i64::MIN) };
        let oldest = self.view.layers.oldest();
        self.read_journal(span.start.max(oldest), span.end.max(oldest), |mut end, mut journal| {
            while !journal.is_empty() {
                let entry: JournalEntry;
                (entry, journal) = postcard::take_from_bytes(journal)?;
                end = end + entry.log_bytes;
                if let Some(stamp) = entry.mark.commit()
                    && (span.start < end && end <= span.end)
                {
                    stamps.lowest = stamps.lowest.min(stamp);
                    stamps.highest = stamps.highest.max(stamp);
                }
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(stamps)
    }

    /// Refuses a time that seems to name `position`, if it has also come elsewhere in the log up to `until`.
    /// `layers` are the first of that log, and the rest is read.
    pub fn check_unmarked(
        &self,
        time: Timestamp,
        position: Lsn,
        layers: &[Stamps],
        until: Lsn,
    ) -> Result<(), ReadError> {
        let position = position.min(self.view.applied);
        let mut hindsight = Hindsight::new(time, position, Marking::Unproven);
        let later = layers.iter().filter(|it| it.highest > time).map(|it| it.span.start);
        let read_to = layers.iter().map(|it| it.span.end).max().unwrap_or(Lsn::ZERO);
        let first = later.chain((read_to < until).then_some(read_to)).min();
        if let Some(start) = first.filter(|start| *start < position) {
            let mut first = self.snapshot_before(time, start + 1)?;
            self.advance_to_time(&mut first, time)?;
            if first.position() < position {
                (hindsight.position, hindsight.hidden) = (first.position(), Some(position));
            }
        }
        let earlier = layers.iter().filter(|it| it.lowest <= time).map(|it| it.span);
        let last = earlier.max_by_key(|span| span.end).map(|span| (span.start, span.end));
        for (after, up_to) in last.into_iter().chain([(read_to, until)]) {
            let (after, up_to) = (after.max(position), up_to.min(until));
            if after < up_to {
                self.read_journal(after, up_to, |start, journal| {
                    hindsight.see_journal(start, journal).map(ControlFlow::Continue)
                })?;
            }
        }
        Ok(hindsight.verdict()?)
    }
}
