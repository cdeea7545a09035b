//! Chooses stripes to image, and images them.
//!
//! An image spares reads the change layers below it, and lets retention delete them. It costs the
//! whole stripe. So images that only make reads faster are paid for from a credit that changes
//! earn, best gain first, and a stripe that does not change is never imaged again.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use base::Lsn;
use pageclient::protocol::Refusal;
use pageclient::{PAGE_BYTES, Stripe};
use pgformat::relation::BlockNumber;

use crate::disk::Disk;
use crate::health::Concern;
use crate::layer::{Entry, EntryKind, Key, Layer, LayerId, LayerKind, Span};
use crate::layer_map::{LayerMap, StripeLayers};
use crate::metrics::METRICS;
use crate::read::{ReadError, Reader};
use crate::relations::Lifetimes;
use crate::shard::Shard;

/// Bytes of pages that may be imaged for each byte of changes.
const CREDIT_PER_CHANGE_BYTE: u64 = 8;
const CREDIT_BYTES_MAX: u64 = 4 << 30;

/// A stripe is worth imaging once a read may have to look in this many change layers...
const DEPTH_WORTH_IMAGING: u64 = 12;
/// ...or in this many, if they are larger than the image would be.
const DEPTH_WORTH_IMAGING_IF_LARGER: u64 = 4;

/// However short the retention, a change is not imaged for its age sooner than this.
const AGE_MIN: Duration = Duration::from_secs(10);

/// Small stripes share a file, up to about this many bytes of pages.
const FILE_PAGE_BYTES: u64 = 128 << 20;

/// The follower takes its images from the uploader, until this many layers show that none come.
const FOLLOWER_BACKLOG_LAYERS: usize = 24;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// A stripe whose newest pages are not all in one image.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Candidate {
    pub stripe: Stripe,
    blocks_end: BlockNumber,
    depth: u64,
    change_bytes: u64,
    /// Since when it has kept something that an image would let retention delete.
    since: SystemTime,
}

impl Candidate {
    fn cost_bytes(&self) -> u64 {
        self.stripe.blocks(self.blocks_end).len().max(1) as u64 * PAGE_BYTES as u64
    }

    fn is_worth_imaging(&self) -> bool {
        self.depth >= DEPTH_WORTH_IMAGING
            || self.depth >= DEPTH_WORTH_IMAGING_IF_LARGER && self.change_bytes >= self.cost_bytes()
    }

    fn gain(&self) -> f64 {
        (self.depth * self.change_bytes) as f64 / self.cost_bytes() as f64
    }
}

pub fn candidates(
    layers: &LayerMap,
    lifetimes: &Lifetimes,
    holds: impl Fn(Stripe) -> bool,
) -> Vec<Candidate> {
    let at = layers.position();
    let origin = |stripe| lifetimes.stripe_origin(stripe, at).map(|origin| origin.since);
    let live: Vec<_> =
        layers.stripes().filter_map(|(stripe, it)| Some((stripe, it, origin(stripe)?))).collect();
    let mut current_bytes: HashMap<LayerId, u64> = HashMap::new();
    for (image, share) in live.iter().filter_map(|(_, it, since)| it.image(*since, at)) {
        *current_bytes.entry(image.id).or_default() += share.bytes;
    }
    let is_mostly_stale: HashMap<LayerId, bool> = (layers.images.iter())
        .map(|image| {
            let bytes: u64 = image.stripes.iter().map(|share| share.bytes).sum();
            (image.id, current_bytes.get(&image.id).is_some_and(|current| current * 4 < bytes))
        })
        .collect();

    let mut found = HashMap::new();
    for (stripe, stripe_layers, since) in live {
        let mut candidate = tally(stripe, stripe_layers, since, at);
        if let Some((image, share)) = stripe_layers.image(since, at) {
            let last_page = stripe.relation.page(share.blocks_end.saturating_sub(1));
            let was_cut =
                lifetimes.origin(last_page, at).is_some_and(|it| it.since > image.span.end);
            if share.bytes > 0 && was_cut || is_mostly_stale[&image.id] && image.span.end < at {
                candidate.get_or_insert(untouched(stripe, share.blocks_end, image.span.ended_by));
            }
        }
        found.extend(candidate.map(|candidate| (stripe, candidate)));
    }
    // A copy reads through to its source, and so holds back retention, until it has an image.
    for (stripe, since, blocks) in lifetimes.copied_stripes(at) {
        if holds(stripe) && layers.stripe(stripe).and_then(|it| it.image(since, at)).is_none() {
            let candidate =
                found.entry(stripe).or_insert(untouched(stripe, 0, SystemTime::UNIX_EPOCH));
            candidate.blocks_end = candidate.blocks_end.max(blocks);
            candidate.since = SystemTime::UNIX_EPOCH;
        }
    }
    found.into_values().collect()
}

fn untouched(stripe: Stripe, blocks_end: BlockNumber, since: SystemTime) -> Candidate {
    Candidate { stripe, blocks_end, depth: 0, change_bytes: 0, since }
}

fn tally(stripe: Stripe, layers: &StripeLayers, since: Lsn, at: Lsn) -> Option<Candidate> {
    let imaged_end = layers.image(since, at).map_or(0, |(_, share)| share.blocks_end);
    let (oldest, _) = layers.changes(since, at).next()?;
    let mut candidate = untouched(stripe, imaged_end, oldest.span.ended_by);
    for (_, share) in layers.changes(since, at) {
        candidate.depth += 1;
        candidate.change_bytes += share.bytes;
        candidate.blocks_end = candidate.blocks_end.max(share.blocks_end);
    }
    Some(candidate)
}

/// All that are older than `old`, and the best of the rest that the credit pays for.
pub fn choose(
    mut candidates: Vec<Candidate>,
    old: SystemTime,
    credit_bytes: &mut u64,
) -> Vec<Candidate> {
    candidates.sort_by(|a, b| b.gain().total_cmp(&a.gain()));
    // Once one is too dear the credit is saved up for it, or small stripes would take it all.
    let mut is_saving = false;
    candidates.retain(|candidate| {
        if candidate.since <= old {
            return true;
        }
        if is_saving || !candidate.is_worth_imaging() {
            return false;
        }
        match credit_bytes.checked_sub(candidate.cost_bytes()) {
            Some(left) => *credit_bytes = left,
            None => is_saving = true,
        }
        !is_saving
    });
    candidates
}

pub struct Imager {
    shard: Arc<Shard>,
    /// Held during a pass, so that no two image the same stripe.
    credit: tokio::sync::Mutex<Credit>,
}

struct Credit {
    bytes: u64,
    earned_up_to: Lsn,
}

impl Imager {
    pub fn new(shard: Arc<Shard>) -> Imager {
        let credit = Credit { bytes: 0, earned_up_to: shard.layers().position() };
        Imager { shard, credit: credit.into() }
    }

    pub async fn run(&self, is_uploader: impl Fn() -> bool) {
        let shard = &self.shard;
        loop {
            let layers = shard.layers();
            let is_our_job =
                is_uploader() || layers.own_changes().count() > FOLLOWER_BACKLOG_LAYERS;
            let has_room = layers.own_bytes() < shard.config.cluster.pageserver.disk_bytes / 2;
            if is_our_job && has_room {
                let age = (shard.config.cluster.retention / 2).max(AGE_MIN);
                let old = SystemTime::now().checked_sub(age).unwrap_or(SystemTime::UNIX_EPOCH);
                match self.pass(old).await {
                    Ok(()) => shard.health.clear(Concern::Imaging),
                    Err(why) => {
                        shard.health.report(Concern::Imaging, format!("cannot image: {why}"))
                    }
                }
            }
            tokio::time::sleep(RETRY_PAUSE).await;
            let grown = shard.until_layers(|now| now.position() > layers.position());
            let _ = tokio::time::timeout(AGE_MIN, grown).await;
        }
    }

    /// Images every stripe that has changed.
    pub async fn image_all(&self) -> Result<(), Refusal> {
        // Clocks of different machines stamp the layers.
        self.pass(SystemTime::now() + Duration::from_secs(365 * 24 * 3600)).await
    }

    async fn pass(&self, old: SystemTime) -> Result<(), Refusal> {
        let mut credit = self.credit.lock().await;
        let hold = Arc::new(self.shard.layers().position());
        *self.shard.imaging_hold.lock() = Arc::downgrade(&hold);
        let view = self.shard.view();
        let Some(span) = view.layers.tip() else { return Ok(()) };
        let unearned = view.layers.changes.iter().filter(|it| it.span.end > credit.earned_up_to);
        let changed: u64 = unearned.flat_map(|layer| &layer.stripes).map(|share| share.bytes).sum();
        credit.bytes = (credit.bytes + changed * CREDIT_PER_CHANGE_BYTE).min(CREDIT_BYTES_MAX);
        credit.earned_up_to = span.end;

        let find =
            move |shard: &Shard| candidates(&view.layers, &view.lifetimes, |it| shard.holds(it));
        let mut chosen = choose(self.shard.blocking(find).await, old, &mut credit.bytes);
        chosen.sort_by_key(|candidate| candidate.stripe);
        let mut file_bytes = 0;
        let share_a_file = |last: &Candidate, _: &Candidate| {
            file_bytes += last.cost_bytes();
            let has_room = file_bytes < FILE_PAGE_BYTES;
            file_bytes = if has_room { file_bytes } else { 0 };
            has_room
        };
        let files: Vec<_> = chosen.chunk_by(share_a_file).map(<[_]>::to_vec).collect();
        // A stripe that cannot be read must not keep the others from being imaged.
        let mut outcome = Ok(());
        for stripes in files {
            self.shard.until_layers(|layers| !self.shard.is_backlog_full(layers)).await;
            let write = move |shard: &Shard, reader: &mut Reader| {
                shard.add_layer(write_images(&shard.disk, reader, &stripes, span)?)?;
                METRICS.imaged_stripes.inc_by(stripes.len() as u64);
                Ok(())
            };
            outcome = outcome.and(self.shard.read(write).await);
        }
        outcome
    }
}

pub fn write_images(
    disk: &Disk,
    reader: &mut Reader,
    stripes: &[Candidate],
    span: Span,
) -> Result<Arc<Layer>, ReadError> {
    let mut writer = disk.create_layer()?;
    let mut page = [0; PAGE_BYTES];
    for &Candidate { stripe, blocks_end, .. } in stripes {
        writer.begin_stripe(stripe);
        for block in stripe.blocks(blocks_end) {
            let key = Key { page: stripe.relation.page(block), lsn: span.end };
            reader.page(key.page, key.lsn, &mut page)?;
            if page != [0; PAGE_BYTES] {
                writer.add(Entry { key, kind: EntryKind::Page, bytes: &page })?;
            }
        }
    }
    Ok(Arc::new(writer.finish(LayerKind::Images, span)?))
}

#[cfg(test)]
mod tests {
    use pageclient::STRIPE_BLOCKS;
    use pgformat::relation::{Fork, RelFile};

    use super::*;

    const STRIPE_BYTES: u64 = STRIPE_BLOCKS as u64 * PAGE_BYTES as u64;

    fn full_stripe(number: u32, depth: u64, change_bytes: u64, since: SystemTime) -> Candidate {
        let relation = RelFile { database: 1, number: 2 }.fork(Fork::Main);
        Candidate {
            stripe: Stripe { relation, number },
            blocks_end: u32::MAX,
            depth,
            change_bytes,
            since,
        }
    }

    #[test]
    fn the_credit_goes_to_the_best_gain_and_old_changes_need_none() {
        let (old, now) = (SystemTime::UNIX_EPOCH, SystemTime::now());
        let mut candidates: Vec<_> =
            (0..1000).map(|it| full_stripe(it, 20, it.into(), now)).collect();
        candidates.push(full_stripe(1000, 1, 1, old));
        candidates.push(full_stripe(1001, 1, STRIPE_BYTES, now));

        let mut credit = STRIPE_BYTES * 2 + 5;
        let chosen = choose(candidates, old, &mut credit);
        assert_eq!(chosen.iter().map(|it| it.stripe.number).collect::<Vec<_>>(), [999, 998, 1000]);
        assert_eq!(credit, 5);
    }
}
