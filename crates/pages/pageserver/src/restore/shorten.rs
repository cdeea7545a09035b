//! Makes a change layer end at a position inside it, for when there is no log to go there by.

use std::sync::Arc;

use anyhow::{Context, Result};
use base::Lsn;
use object_store::path::Path;

use super::{Content, Survey};
use crate::disk::{Disk, Owner};
use crate::layer::{self, Layer, LayerKind, Span};
use crate::ledger::journal_up_to;
use crate::manifest::{Manifest, Published};

impl Survey {
    /// Takes a rewound manifest on to `position`, if a published layer holds that. Gives the object that it then needs.
    pub(super) async fn extend_by_layer(
        &self,
        shard: usize,
        manifest: &mut Manifest,
        position: Lsn,
    ) -> Result<Option<(Path, Vec<u8>)>> {
        let (bucket, stored) = &self.shards[shard];
        let rest = manifest.position..position;
        let has_rest = |it: &&Published| {
            let Span { start, end, .. } = it.layer.span;
            it.layer.kind == LayerKind::Changes && start <= rest.start && rest.end < end
        };
        let whole = stored.manifest.layers.iter().find(has_rest).filter(|_| !rest.is_empty());
        let Some(whole) = whole else { return Ok(None) };
        let object = Content::Layer(whole.layer.clone())
            .read(&*self.store, &bucket.layer_path(whole))
            .await?;
        let (layer, object) = self.shortened(shard as u32, &whole.layer, &object, position)?;
        let short = Published { generation: manifest.generation, layer };
        let path = bucket.layer_path(&short);
        manifest.layers.push(short);
        manifest.position = position;
        Ok(Some((path, object)))
    }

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
        layer::merge_entries::<anyhow::Error>(
            std::slice::from_ref(&reader),
            Lsn::ZERO..=end,
            &mut writer,
        )?;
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
