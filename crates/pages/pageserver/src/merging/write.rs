//! Writes a merged layer. It takes whatever the view has in the span, so no plan can make it wrong.

use std::collections::hash_map::Entry as Slot;
use std::sync::Arc;
use std::time::SystemTime;

use base::Lsn;
use itertools::Itertools;
use pageclient::Stripe;
use rustc_hash::FxHashMap;

use super::Step;
use crate::disk::Disk;
use crate::layer::{
    Cursor, Entry, Layer, LayerId, LayerKind, LayerReader, LayerWriter, Merge, Span, StripeShare,
};
use crate::layer_map::StripeLayers;
use crate::read::{self, ReadError, View};

/// An image that is not published may never be, so it lets no change go.
pub fn first_retained(view: &View, stripe: Stripe, layers: &StripeLayers) -> Lsn {
    let oldest = view.layers.oldest();
    let origin = view.lifetimes.stripe_origin(stripe, oldest);
    layers.first_retained(origin, oldest, |image| !view.layers.is_own(image.id))
}

/// What one stripe's entries are taken from.
struct Source<'a> {
    stripe: Stripe,
    first: Lsn,
    layers: Vec<&'a Arc<Layer>>,
}

impl<'a> Source<'a> {
    fn of<I: Iterator<Item = &'a (Arc<Layer>, StripeShare)>>(
        view: &'a View,
        stripe: Stripe,
        (start, end): (Lsn, Lsn),
        shares: impl Fn(&'a StripeLayers) -> I,
    ) -> Option<Source<'a>> {
        let all = view.layers.stripe(stripe)?;
        let first = first_retained(view, stripe, all).max(start + 1);
        let shares =
            shares(all).filter(|(layer, share)| layer.span.start < end && share.newest >= first);
        Some(Source { stripe, first, layers: shares.map(|(layer, _)| layer).collect() })
    }
}

/// Stand for inputs that are not on the disk. Each has all the pages of a step.
pub type Fetched = FxHashMap<LayerId, Arc<LayerReader>>;

/// The view's layers must reach the step's end.
pub fn write(disk: &Disk, view: &View, step: &Step, fetched: &Fetched) -> Result<Layer, ReadError> {
    let Step { stretch, start, end, .. } = *step;
    if view.layers.position() < end {
        return Err(anyhow::anyhow!("no layers here have the changes up to {end}").into());
    }
    let source = |stripe: &Stripe| Source::of(view, *stripe, (start, end), |it| it.changes.iter());
    let sources = Vec::from_iter(step.stripes.iter().filter_map(source));
    let inputs = sources.iter().flat_map(|source| &source.layers);
    let rewrites = inputs.clone().map(|it| it.kind.rewrites()).max().unwrap_or(0) + 1;
    let ended_by = inputs.map(|it| it.span.ended_by).min().unwrap_or_else(SystemTime::now);
    let kind = LayerKind::Merged(Merge { stretch, rewrites });
    let mut layer =
        copy(disk, fetched, &sources, end)?.finish(kind, Span { start, end, ended_by })?;

    // After a restore, a share may have no entry left. It must be covered too, or it would stay due.
    let is_listed = |stripe| layer.stripes.binary_search_by_key(&stripe, |it| it.stripe).is_ok();
    let empty = sources.iter().filter(|it| !it.layers.is_empty() && !is_listed(it.stripe));
    let empty = Vec::from_iter(empty.map(|&Source { stripe, first, .. }| {
        let block = stripe.first_block();
        StripeShare {
            stripe,
            bytes: 1,
            blocks_start: block,
            blocks_end: block,
            newest: first.min(end),
        }
    }));
    layer.stripes.extend(empty);
    layer.stripes.sort_by_key(|share| share.stripe);
    layer.stripes.shrink_to_fit();
    Ok(layer)
}

/// Writes a lost layer's file from the rounds' layers, and from those inputs that are still listed. It is a
/// makeshift unless it comes out with the same checksum. False if they lack some of it, or have more than `bytes_max`.
pub fn write_again(
    disk: &Disk,
    view: &View,
    lost: &Arc<Layer>,
    bytes_max: u64,
) -> Result<bool, ReadError> {
    let Span { start, end, .. } = lost.span;
    let rounds = view.layers.changes_between(start, end);
    if rounds.clone().map(|round| round.bytes).sum::<u64>() > bytes_max {
        return Ok(false);
    }
    let source = |share: &StripeShare| {
        let mut source = Source::of(view, share.stripe, (start, end), |it| {
            it.changes.iter().chain(&it.covered)
        })?;
        // Two that are lost must not each wait for the other.
        source.layers.retain(|it| (1..lost.kind.rewrites()).contains(&it.kind.rewrites()));
        source.layers.extend(rounds.clone());
        Some(source)
    };
    let sources = Vec::from_iter(lost.stripes.iter().filter_map(source));
    let write = || copy(disk, &Fetched::default(), &sources, end);
    if write()?.finish_if_same(lost)? {
        disk.admit_copy(lost);
        return Ok(true);
    }
    // A round's layer that was made again from the log has other folds. Rounds with no gap have every change.
    let reach = |end: Lsn, round: &Arc<Layer>| match round.span.start <= end {
        true => end.max(round.span.end),
        false => end,
    };
    let is_whole = rounds.sorted_by_key(|it| it.span.start).fold(start, reach) >= end;
    if is_whole {
        disk.store_makeshift(lost, write()?)?;
    }
    Ok(is_whole)
}

fn copy(
    disk: &Disk,
    fetched: &Fetched,
    sources: &[Source],
    end: Lsn,
) -> Result<LayerWriter, ReadError> {
    let inputs = sources.iter().flat_map(|source| source.layers.iter().copied());
    let inputs = inputs.filter(|layer| !fetched.contains_key(&layer.id));
    let mut cursors =
        FxHashMap::from_iter(fetched.iter().map(|(id, it)| (*id, Cursor::new(it.clone()))));
    for layer in inputs.clone() {
        if let Slot::Vacant(slot) = cursors.entry(layer.id) {
            slot.insert(Cursor::new(read::open(
                disk,
                layer,
                inputs.clone().unique_by(|it| it.id),
            )?));
        }
    }
    let (mut writer, mut entries, mut bytes) = (disk.create_layer()?, Vec::new(), Vec::new());
    for Source { stripe, first, layers } in sources {
        for layer in layers {
            let wanted = *first..=end.min(layer.span.end);
            let cursor = cursors.get_mut(&layer.id).expect("every input was opened");
            cursor.entries_of::<ReadError>(*stripe, |entry| {
                if wanted.contains(&entry.key.lsn) {
                    entries.push((
                        entry.key,
                        entry.kind,
                        bytes.len()..bytes.len() + entry.bytes.len(),
                    ));
                    bytes.extend_from_slice(entry.bytes);
                }
                Ok(())
            })?;
        }
        entries.sort_by_key(|(key, ..)| *key);
        // The layers of two uploaders overlap.
        entries.dedup_by_key(|(key, ..)| *key);
        for (key, kind, range) in entries.drain(..) {
            writer.add(Entry { key, kind, bytes: &bytes[range] })?;
        }
        bytes.clear();
    }
    Ok(writer)
}
