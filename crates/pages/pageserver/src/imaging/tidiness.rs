//! Which stripes of tables are worth imaging, going by the layers and by the lake.
//!
//! The layers do not tell all. A commit changes a stripe's rows without touching a page, and so does
//! a table's being written anew in the lake.

use std::collections::{HashMap, HashSet};
use std::time::SystemTime;

use base::Lsn;
use lake::{Cut, DataFile};
use pageclient::{STRIPE_BLOCKS, Stripe};
use pgformat::relation::{BlockNumber, Fork};

use super::choice::{self, Candidate, Untidy};
use super::toast::Holders;
use crate::layer_map::{Image, StripeLayers};
use crate::read::View;

/// The stripes of the cut's tables for which an image at its position would be of use.
pub fn candidates(
    view: &View,
    cut: &Cut,
    lost: &HashSet<String>,
    holders: &Holders,
    holds: impl Fn(Stripe) -> bool + Copy,
) -> Vec<Candidate> {
    let tables = super::tables_by_file(cut);
    let changed = choice::candidates(&view.layers, &view.lifetimes, holds).into_iter();
    let mut found: HashMap<_, _> =
        changed.filter(|it| tables.has(it.stripe)).map(|it| (it.stripe, it)).collect();
    // With the position of its newest image. `None` if it did not yet, or does no longer, exist.
    let image_of = |stripe| {
        let since = view.lifetimes.stripe_origin(stripe, view.applied)?.since;
        let image = |layers| StripeLayers::image(layers, since, Lsn::MAX);
        (since <= cut.position).then(|| view.layers.stripe(stripe).and_then(image))
    };
    let is_lost = |image: Image| image.keys().any(|key| lost.contains(key));

    for (id, table) in cut.current_tables() {
        let Some(file) = cut.catalog.table(*id).and_then(|table| table.file()) else { continue };
        let stripe = |number| Stripe { relation: file.fork(Fork::Main), number };
        for (number, files) in table.files_by_stripe(|number| holds(stripe(number))) {
            let stripe = stripe(number);
            let Some(image) = image_of(stripe) else { continue };
            // It does not enter a table that has since been written in other forms, even at its position.
            let is_stale = |image: &Image| {
                image.last_part().0.span.ended_by < table.rewritten.time()
                    && files.iter().all(|file| !file.is_image)
            };
            let image = image.filter(|image| !is_stale(image));
            if let Some(untidy) = untidy(number, image, &files, lost) {
                let blocks = files.iter().map(|file| file.last_address.block + 1).max();
                let new =
                    Candidate::untouched(stripe, blocks.unwrap_or(STRIPE_BLOCKS), untidy.since);
                found.entry(stripe).or_insert(new).add(untidy);
            }
        }
    }
    for (stripe, _) in view.layers.stripes().filter(|(stripe, _)| tables.is_toast(*stripe)) {
        if let Some((table, image)) = tables.get(stripe).zip(image_of(stripe).flatten())
            && holders.have_outdated(table.id, image)
        {
            let (layer, share) = image.last_part();
            let new = Candidate::untouched(stripe, share.blocks_end, layer.span.ended_by);
            found.entry(stripe).or_insert(new).outdate(layer.span.ended_by);
        }
    }
    // Nothing else would have its rows compared with the lake's, if that has none of them.
    for (stripe, _) in
        view.layers.stripes().filter(|(it, _)| tables.has(*it) && !tables.is_toast(*it))
    {
        if let Some((layer, share)) = image_of(stripe).flatten().map(Image::last_part)
            && layer.table_part().is_none()
            && share.bytes > 0
        {
            let new = Candidate::untouched(stripe, share.blocks_end, layer.span.ended_by);
            found.entry(stripe).or_insert(new).outdate(layer.span.ended_by);
        }
    }
    if !lost.is_empty() {
        let stripes = view.layers.stripes().map(|(stripe, _)| stripe).filter(|it| tables.has(*it));
        for stripe in stripes.filter(|it| image_of(*it).flatten().is_some_and(is_lost)) {
            let new = Candidate::untouched(stripe, BlockNumber::MAX, SystemTime::UNIX_EPOCH);
            found.entry(stripe).or_insert(new).is_lost = true;
        }
    }

    for candidate in found.values_mut().filter(|it| matches!(image_of(it.stripe), Some(None))) {
        let layers = view.layers.stripe(candidate.stripe).into_iter();
        let shares = layers.flat_map(|it| it.changes(cut.position, view.applied));
        let later = shares.filter(|(_, share)| share.newest > cut.position);
        candidate.later_bytes = later.map(|(_, share)| share.bytes).sum();
    }

    let is_of_use = |candidate: &Candidate| {
        image_of(candidate.stripe).is_some_and(|image| match image.map(Image::position) {
            Some(position) if position == cut.position => {
                candidate.is_lost || candidate.is_untidy()
            }
            position => position < Some(cut.position),
        })
    };
    found.into_values().filter(is_of_use).collect()
}

/// How the stripe's files in the lake differ from its image alone. The image may not have entered
/// a cut yet.
fn untidy(
    stripe: u32,
    image: Option<Image>,
    files: &[&DataFile],
    lost: &HashSet<String>,
) -> Option<Untidy> {
    let imaged_rows: u64 = image.iter().flat_map(|it| it.data_files()).map(|(_, it)| it.rows).sum();
    let imaged_at = image.filter(|_| imaged_rows > 0).map(Image::position);
    let (imaged, loose): (Vec<&DataFile>, Vec<_>) =
        files.iter().partition(|file| Some(file.position) <= imaged_at);
    let live = |files: &[&DataFile]| {
        files.iter().filter_map(|it| it.live_in(stripe)).map(|it| u64::from(it.rows)).sum::<u64>()
    };
    let (loose_rows, dead_rows) = (live(&loose), imaged_rows.saturating_sub(live(&imaged)));

    let deletions = imaged.iter().filter_map(|file| file.last_loss());
    let since = deletions.chain(loose.iter().map(|file| file.added)).min().unwrap_or_default();
    // The image's own files may have lost a deletion vector. Earlier ones are about to be replaced.
    let staying = files.iter().filter(|file| Some(file.position) >= imaged_at);
    let is_lost = staying.flat_map(|file| file.keys()).any(|key| lost.contains(key));
    (loose_rows + dead_rows > 0).then(|| Untidy {
        live_rows: live(files),
        loose_rows,
        dead_rows,
        since: since.time(),
        is_lost,
    })
}
