//! The rest of a difference, shard by shard, so that several tasks can read it at once.

use std::sync::Arc;

use pageclient::Error;
use rows::diff::{Progress, Stop};
use rows::{Catalog, Changes};

use crate::streams::Streams;
use crate::{Diff, out_of_turn};

/// One shard's. As of any difference, its changes count only if their table is not behind at the end.
pub struct Part {
    catalog: Arc<Catalog>,
    streams: Streams,
    progress: Vec<Progress>,
}

impl Diff {
    /// Whether more than one shard has yet to send something.
    pub fn has_parts(&self) -> bool {
        self.streams.unfinished() > 1
    }

    /// For a reader that has asked for nothing to be foreseen. Each must be read, and [given back](Diff::rejoin).
    pub fn take_parts(&mut self) -> Vec<Part> {
        let part = |streams| Part { catalog: self.catalog.clone(), streams, progress: Vec::new() };
        let parts = Vec::from_iter(self.streams.take_apart().into_iter().map(part));
        self.parts += parts.len();
        parts
    }

    /// # Panics
    /// Unless all of it has been read.
    pub fn rejoin(&mut self, part: Part) {
        assert!(part.streams.are_done(), "the part is not all read");
        part.progress.into_iter().for_each(|progress| self.cursor.record(progress, &self.start));
        self.parts -= 1;
    }
}

impl Part {
    pub async fn next(&mut self) -> Result<Option<Changes>, Error> {
        while let Some(mut piece) = self.streams.next().await? {
            if piece.progress.next.foreseen.is_some() {
                return Err(out_of_turn());
            }
            let changes = piece.changes(&self.catalog).unwrap_or_else(|error| {
                piece.progress.stop = Some(Stop::Failed(error.to_string()));
                None
            });
            self.progress.push(piece.progress);
            if changes.is_some() {
                return Ok(changes);
            }
        }
        Ok(None)
    }
}
