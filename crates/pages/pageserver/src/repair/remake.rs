//! Makes a lost layer again from the other layers that say the same.

use std::ops::RangeInclusive;
use std::sync::Arc;

use base::Lsn;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use pageclient::protocol::Refusal;
use pageclient::{Error, PAGE_BYTES};

use super::aside;
use crate::ingest::Replay;
use crate::layer::{self, Layer, LayerKind, LayerReader, LayerWriter, Merge, Span, StripeShare};
use crate::layer_map::{Catalog, LayerMap};
use crate::ledger::journal_up_to;
use crate::manifest::Manifest;
use crate::read::{self, Page, ReadError, Reader, View};
use crate::restore::Restores;
use crate::shard::Shard;
use crate::{archive, cache, eviction, imaging, merging};

/// Gives the disk a layer's file, or a makeshift, from another shard's copy, or from the layers or the log that it was
/// made of. False if they are gone. It is boxed since it may fetch those layers, and a fetch may lead here.
pub fn remake<'a>(
    shard: &'a Arc<Shard>,
    layer: &'a Arc<Layer>,
) -> BoxFuture<'a, Result<bool, Refusal>> {
    let image = layer.clone();
    let write = move |shard: &Shard, reader: &mut Reader| {
        let Some(view) = beneath(reader.view, &image) else { return Ok(None) };
        let mut reader = Reader::new(&view, &shard.disk);
        if image.kind == LayerKind::Snapshot {
            // As the uploader makes it, so that it can be put back if the bytes come out the same.
            let mut ledger = reader.ledger(image.span.end)?;
            ledger.relations.lifetimes.forget_before(view.layers.oldest());
            return Ok(Some(shard.disk.store_snapshot(&image, &ledger.encode()?)));
        }
        let mut held = Layer::clone(&image);
        held.stripes.retain(|share| shard.holds(share.stripe));
        let read = |share| read_share(&mut reader, &image, share, image.span.end);
        let pages: Vec<_> = held.stripes.iter().map(read).collect::<Result<_, _>>()?;
        let pages = pages.iter().map(Vec::as_slice);
        if held == *image {
            return Ok(Some(shard.disk.store_rebuilt(&image, pages)));
        }
        shard.disk.store_makeshift(&image, shard.disk.write_pages(&held, pages)?)?;
        Ok(Some(Ok(())))
    };
    async move {
        if super::relatives::borrow(shard, layer).await {
            return Ok(true);
        }
        let again = layer.clone();
        let merge_again = move |shard: &Shard, reader: &mut Reader| {
            let bytes_max = eviction::backlog_bytes_max(shard) / 2;
            Ok(merging::write_again(&shard.disk, reader.view, &again, bytes_max)?.then_some(Ok(())))
        };
        let made = match layer.kind {
            LayerKind::Changes => match replay(shard, layer).await {
                Err(Refusal::Error(_)) if take_back(shard, layer).await.is_ok_and(|it| it) => {
                    Ok(Some(Ok(())))
                }
                replayed => replayed.map(|()| Some(Ok(()))),
            },
            LayerKind::Merged(_) => shard.read(merge_again).await,
            _ => shard.read(write).await,
        };
        match made {
            Ok(Some(stored)) => stored.map(|()| true).map_err(|it| cache::unstored(it.into())),
            Ok(None) => Ok(false),
            Err(Refusal::Error(error)) => {
                tracing::warn!("cannot make {} again: {error}", layer.file_name());
                Ok(false)
            }
            Err(unavailable) => Err(unavailable),
        }
    }
    .boxed()
}

async fn replay(shard: &Arc<Shard>, layer: &Arc<Layer>) -> Result<(), Refusal> {
    let Span { start, end, .. } = layer.span;
    let ledger = shard.read(move |_, reader| reader.ledger(start)).await?;
    let _turn = shard.fetches.replays.lock().await;
    if shard.disk.has(layer) {
        return Ok(());
    }
    let run = async {
        let mut replay = Replay::new(shard.config.cluster.id, layer.clone(), ledger)?;
        let mut log = archive::read(shard.bucket.store(), start..end).await?.boxed();
        while let Some(bytes) = log.try_next().await? {
            let feed = move |shard: &Shard| {
                replay.feed(&shard.disk, |it| shard.holds(it), &bytes).map(|()| replay)
            };
            replay = shard.blocking(feed).await?;
        }
        shard.blocking(move |shard| replay.finish(&shard.disk)).await
    };
    run.await.map_err(|error| match error.downcast_ref() {
        None | Some(object_store::Error::NotFound { .. }) => cache::unstored(error),
        Some(_) => Refusal::Unavailable(format!("{error:#}")),
    })
}

/// Writes the local file of an image from beyond this replica's reach, if the pages here are still the
/// same. Only a checksum can say so: the file's own or, for a table, those in its skeleton.
pub async fn remake_unchanged(shard: &Arc<Shard>, image: &Arc<Layer>) -> Result<bool, Refusal> {
    if !is_all_held(shard, image) {
        return Ok(false);
    }
    let mut skeleton = None;
    if let Some([index, bones, ..]) = image.table_part().map(|part| &part.extents[..]) {
        let fetch = |extent| shard.lake.fetch_uncached(extent);
        let Ok(bytes) = tokio::try_join!(fetch(index), fetch(bones)) else { return Ok(false) };
        skeleton = Some([bytes.0, bytes.1]);
    }
    let image = image.clone();
    let write = move |shard: &Shard, reader: &mut Reader| {
        let at = reader.view.applied;
        let read = |share| read_share(reader, &image, share, at);
        let pages: Vec<_> = image.stripes.iter().map(read).collect::<Result<_, _>>()?;
        let of_stripes = pages.iter().map(Vec::as_slice);
        let Some((part, skeleton)) = image.table_part().zip(skeleton.as_ref()) else {
            return Ok(shard.disk.store_if_same(&image, of_stripes)?);
        };
        let is_same = part.stands_for(skeleton, &pages.concat());
        if is_same {
            shard.disk.store_rebuilt(&image, of_stripes)?;
        }
        Ok(is_same)
    };
    shard.read(write).await
}

/// An image from before a split may have small stripes of other shards too.
fn is_all_held(shard: &Shard, layer: &Layer) -> bool {
    layer.stripes.iter().all(|share| shard.holds(share.stripe))
}

/// A view that answers at the position of an image, or of a snapshot, without it.
///
/// Every position before the image's is readable without it, and every change layer after the oldest
/// position is kept. But of an image at or before that, retention may have taken what lay beneath.
fn beneath(view: &View, image: &Layer) -> Option<View> {
    let at = image.span.end;
    if !view.layers.contains(image.id) {
        return Some(view.clone());
    } else if at <= view.layers.oldest() {
        return None;
    }
    // All of an image's parts go, or those that were left would stand for the whole stripe.
    let stays = |layer: &Layer| layer.kind != image.kind || layer.span.end < at;
    let Catalog { manifest, mut own } = view.layers.catalog.clone();
    let mut manifest = Manifest::clone(&manifest);
    manifest.layers.retain(|it| stays(&it.layer));
    own.retain(|it| stays(it));
    let layers = LayerMap::new(Catalog { manifest: manifest.into(), own }).into();
    Some(View { layers, ..view.clone() })
}

fn read_share(
    reader: &mut Reader,
    image: &Layer,
    share: &StripeShare,
    at: Lsn,
) -> Result<Vec<Page>, ReadError> {
    let blocks = share.blocks_start..share.blocks_end;
    let mut pages = vec![[0; PAGE_BYTES]; blocks.len()];
    for (block, page) in blocks.zip(&mut pages) {
        reader.page(share.stripe.relation.page(block), at, page)?;
        if image.table_part().is_some() {
            pgformat::heap::clear_free_space(page);
        }
    }
    Ok(pages)
}

/// A new layer to take the place of one of which this replica has a makeshift, or of a change layer or a
/// snapshot that it has not adopted. No two replicas cut the log alike, and own layers must reach that one's end.
pub async fn stand_in(shard: &Arc<Shard>, lost: &Arc<Layer>) -> Result<Arc<Layer>, Refusal> {
    let (kind, span, lost) = (lost.kind, lost.span, lost.clone());
    let stripes = Vec::from_iter(lost.stripes.iter().map(|share| share.stripe));
    let write = move |shard: &Shard, reader: &mut Reader| {
        let layer = match kind {
            LayerKind::Snapshot => reader.ledger(span.end)?.write_snapshot(&shard.disk, span)?,
            LayerKind::Merged(Merge { stretch, .. }) => {
                let step = merging::Step {
                    stretch,
                    start: span.start,
                    end: span.end,
                    stripes: stripes.clone(),
                };
                merging::write(&shard.disk, reader.view, &step, &Default::default())?.into()
            }
            LayerKind::Images => own_images(shard, reader, &lost)?,
            LayerKind::Changes if shard.disk.has_makeshift(&lost) => {
                let makeshift = read::open(&shard.disk, &lost, std::iter::once(&lost))?;
                let mut writer = shard.disk.create_layer()?;
                layer::merge::<ReadError>(&[makeshift], &mut writer)?;
                writer.finish(kind, span)?.into()
            }
            LayerKind::Changes => own_changes(shard, &reader.view.layers, span)?,
        };
        shard.disk.admit_copy(&layer);
        Ok(layer)
    };
    shard.read(write).await
}

/// Each stripe is whole in it, since it will follow the image's other parts in the manifest.
fn own_images(shard: &Shard, reader: &mut Reader, lost: &Layer) -> Result<Arc<Layer>, ReadError> {
    let mut writer = shard.disk.create_layer()?;
    for &StripeShare { stripe, .. } in lost.stripes.iter().filter(|it| shard.holds(it.stripe)) {
        let parts = reader.view.layers.stripe(stripe).into_iter().flat_map(|it| &it.images);
        let parts = parts.filter(|(layer, _)| layer.span.end == lost.span.end);
        let blocks_end = parts.fold(stripe.first_block(), |end, (_, it)| end.max(it.blocks_end));
        let pages = imaging::read_stripe(reader, stripe, blocks_end, lost.span)?;
        writer.add_images(stripe.relation.page(stripe.first_block()), lost.span.end, &pages)?;
    }
    Ok(writer.finish(LayerKind::Images, lost.span)?.into())
}

/// It may begin earlier than the span, as layers may overlap, or later where adopted ones reach in.
fn own_changes(shard: &Shard, layers: &LayerMap, span: Span) -> Result<Arc<Layer>, ReadError> {
    let own = layers.changes_between(span.start, span.end).filter(|it| layers.is_own(it.id));
    let own = Vec::from_iter(own);
    let covered = span.start.max(layers.catalog.manifest.position);
    let reached = own.iter().try_fold(None, |end, it| {
        end.map_or(it.span.start <= covered, |end| it.span.start == end)
            .then_some(Some(it.span.end))
    });
    if reached.flatten() < Some(span.end) {
        let problem = format!("no layers here have the changes up to {}", span.end);
        return Err(Error::Failed(problem).into());
    }
    let open = |layer: &&Arc<Layer>| read::open(&shard.disk, layer, own.iter().copied());
    let inputs: Vec<_> = own.iter().map(open).collect::<Result<_, _>>()?;
    let writer = changes_in(shard, &inputs, Lsn::ZERO..=span.end)?;
    Ok(writer.finish(LayerKind::Changes, Span { start: own[0].span.start, ..span })?.into())
}

/// The inputs follow one another.
fn changes_in(
    shard: &Shard,
    inputs: &[Arc<LayerReader>],
    wanted: RangeInclusive<Lsn>,
) -> Result<LayerWriter, ReadError> {
    let end = *wanted.end();
    let mut writer = shard.disk.create_layer()?;
    layer::merge_entries::<ReadError>(inputs, wanted, &mut writer)?;
    for input in inputs {
        for note in input.notes().iter().filter(|note| note.start < end) {
            let journal = input.read_note(note)?;
            let journal = journal_up_to(note.start, &journal, end)?;
            writer.add_note(note.start, note.end.min(end), journal)?;
        }
    }
    Ok(writer)
}

/// Makes lost changes from the files that were set aside, for when their log is lost too.
async fn take_back(shard: &Arc<Shard>, lost: &Arc<Layer>) -> Result<bool, Refusal> {
    let dir = shard.config.dir.join(aside::DIRECTORY);
    if !dir.exists() {
        return Ok(false);
    }
    let restores = Restores::read(shard.bucket.store()).await;
    let restores = restores.map_err(|error| Refusal::Unavailable(format!("{error:#}")))?;
    let lost = lost.clone();
    let write = move |shard: &Shard, _: &mut Reader| {
        // Beyond that, the files may have changes that a restore has given up.
        let is_ours = lost.span.end <= restores.shared_with(aside::earliest_epoch(&dir)?);
        let Some(inputs) = aside::changes(&dir, &lost)?.filter(|_| is_ours) else {
            return Ok(false);
        };
        let writer = changes_in(shard, &inputs, lost.span.start + 1..=lost.span.end)?;
        let is_same = lost.ends_as(writer.stripes());
        if is_same {
            shard.disk.store_makeshift(&lost, writer)?;
        }
        Ok(is_same)
    };
    shard.read(write).await
}
