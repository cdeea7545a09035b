//! Makes a change layer end at a position inside it, for when there is no log to go there by.

use std::sync::Arc;

use anyhow::{Context, Result};
use base::Lsn;

use super::Survey;
use crate::disk::{Disk, Owner};
use crate::layer::{self, Layer, LayerKind, Span};
use crate::ledger::journal_up_to;

impl Survey {
    /// A new layer and its object. A record ends at `end`.
    pub(super) fn shortened(
        &self,
        shard: u32,
        layer: &Arc<Layer>,
        object: &[u8],
        end: Lsn,
    ) -> Result<(Arc<Layer>, Vec<u8>)> {
        let (scratch, shards) = (tempfile::tempdir()?, self.cluster.shards);
        let disk =
            Disk::open(scratch.path(), Owner { cluster: self.cluster.id, shard, shards }, 0)?;
        disk.store_fetched(layer, object)?;
        let reader = disk.reader(layer)?.context("it has just been stored")?;
        let mut writer = disk.create_layer()?;
        layer::merge_entries::<anyhow::Error>(std::slice::from_ref(&reader), end, &mut writer)?;
        for note in reader.notes().iter().filter(|note| note.start < end) {
            let journal = reader.read_note(note)?;
            writer.add_note(
                note.start,
                note.end.min(end),
                journal_up_to(note.start, &journal, end)?,
            )?;
        }
        let mut short = Arc::new(writer.finish(LayerKind::Changes, Span { end, ..layer.span })?);
        // A file from before a split has other shards' stripes too.
        Arc::make_mut(&mut short).stripes.retain(|share| share.stripe.shard(shards) == shard);
        Ok((short.clone(), disk.object(&short)?))
    }
}
