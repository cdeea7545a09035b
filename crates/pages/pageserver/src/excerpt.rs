//! What small relations have in a layer that is evicted. It stays on the disk as a file of its own.
//!
//! A change layer holds all relations, so a large job would otherwise take the last changes of the
//! catalogs and of every small table with it, and their next read would wait for the store.

use std::collections::BTreeSet;
use std::sync::Arc;

use base::Lsn;
use pageclient::{PAGE_BYTES, Stripe};

use crate::disk::Disk;
use crate::layer::{Cursor, Layer, StripeShare};
use crate::read::{ReadError, View};

/// A relation is small if its pages would take at most this many times the most that an excerpt holds.
const SMALL_RELATION_EXCERPTS: u64 = 2;
const EXCERPT_BYTES_MAX: u64 = 8 << 20;

/// A layer with all the entries of some stripes of `whole`, and nothing else. `None` if none is worth it.
pub fn write(
    disk: &Disk,
    view: &View,
    whole: &Arc<Layer>,
    bytes_max: u64,
) -> Result<Option<Layer>, ReadError> {
    let stripes = choose(view, whole, bytes_max.min(EXCERPT_BYTES_MAX));
    if stripes.is_empty() {
        return Ok(None);
    }
    let Some(reader) = disk.reader(whole)? else { return Ok(None) };
    let (mut cursor, mut writer) = (Cursor::new(reader), disk.create_layer()?);
    for stripe in stripes {
        cursor.entries_of::<ReadError>(stripe, |entry| Ok(writer.add(entry)?))?;
    }
    Ok(Some(writer.finish(whole.kind, whole.span)?))
}

/// The small relations whose newest pages need the layer, the least shares first.
fn choose(view: &View, whole: &Layer, bytes_max: u64) -> BTreeSet<Stripe> {
    let blocks_max = bytes_max * SMALL_RELATION_EXCERPTS / PAGE_BYTES as u64;
    let is_wanted = |share: &&StripeShare| {
        let origin = view.lifetimes.stripe_origin(share.stripe, Lsn::MAX);
        origin.zip(view.layers.stripe(share.stripe)).is_some_and(|(origin, layers)| {
            let image = layers.image(origin.since, Lsn::MAX).map(|it| it.last_part());
            let mut shares = layers.changes(origin.since, Lsn::MAX).chain(image);
            shares.all(|(_, it)| u64::from(it.blocks_end) <= blocks_max)
                && layers.needed(origin.since, Lsn::MAX).any(|it| it.id == whole.id)
        })
    };
    let mut shares = Vec::from_iter(whole.stripes.iter().filter(is_wanted));
    shares.sort_by_key(|share| share.bytes);
    // Evicting must make room.
    let mut room = bytes_max.min(whole.bytes / 2);
    let take = |share: &StripeShare| {
        room = room.checked_sub(share.bytes)?;
        Some(share.stripe)
    };
    shares.into_iter().map_while(take).collect()
}
