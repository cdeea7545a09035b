//! Chooses stripes to image.
//!
//! An image costs the whole stripe. So images that only make reads faster are paid for from a credit
//! that changes earn, best gain first, and a stripe that does not change is never imaged again.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::time::{Duration, SystemTime};

use base::Lsn;
use itertools::Itertools;
use pageclient::{PAGE_BYTES, STRIPE_BLOCKS, Stripe};
use pgformat::relation::BlockNumber;

use crate::layer::{LayerId, StripeShare};
use crate::layer_map::{LayerMap, StripeLayers};
use crate::relations::Lifetimes;
use crate::shard::Shard;

/// Bytes of pages that may be imaged for each byte of changes.
const CREDIT_PER_CHANGE_BYTE: u64 = 8;
/// While transactions keep the machine busy, for stripes that no difference reads. See journal 171.
const BUSY_CREDIT_PER_CHANGE_BYTE: u64 = 2;
const CREDIT_BYTES_MAX: u64 = 4 << 30;

/// A stripe is worth imaging once a read may have to look in so many change layers. Each has its own number, or all
/// stripes of an index would come due together...
const DEPTHS_WORTH_IMAGING: Range<u64> = 9..17;
/// ...or in this many, if they are larger than the image would be.
const DEPTH_WORTH_IMAGING_IF_LARGER: u64 = 4;

/// However short the retention, a change is not imaged for its age sooner than this.
const AGE_MIN: Duration = Duration::from_secs(10);

/// A relation whose changed stripes have more pages than this is not imaged for age alone...
const IMAGED_FOR_AGE_BYTES_MAX: u64 = 1 << 30;
/// ...but only where this part of a stripe's bytes, or of its rows, has changed.
const DEBT_PART_MAX: u64 = 10;

/// A stripe with no image is still being filled while this part of it has changed since the cut.
const FILLING_PART_MIN: u64 = 32;

/// Fewer dead rows than this slow no scan down, however small the stripe.
const DEAD_ROWS_MIN: u64 = 4096;

/// Which stripes are imaged whatever they gain.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Urgency {
    None,
    OlderThan(SystemTime),
    All,
}

impl Urgency {
    /// Those that would soon keep retention from deleting something.
    pub fn usual(shard: &Shard) -> Urgency {
        let age = (shard.config.cluster.retention / 2).max(AGE_MIN);
        SystemTime::now().checked_sub(age).map_or(Urgency::None, Urgency::OlderThan)
    }

    fn applies_to(self, candidate: &Candidate) -> bool {
        match self {
            Urgency::None => false,
            Urgency::OlderThan(old) => candidate.since <= old || candidate.is_lost,
            Urgency::All => true,
        }
    }
}

pub struct Credit {
    bytes: u64,
    earned_up_to: Lsn,
    busy_rate: u64,
}

impl Credit {
    pub fn new(position: Lsn) -> Credit {
        Credit { bytes: 0, earned_up_to: position, busy_rate: CREDIT_PER_CHANGE_BYTE }
    }

    pub fn thrifty(position: Lsn) -> Credit {
        Credit { busy_rate: BUSY_CREDIT_PER_CHANGE_BYTE, ..Credit::new(position) }
    }

    pub fn earn(&mut self, layers: &LayerMap, counts: impl Fn(Stripe) -> bool) {
        let new = layers.changes.iter().filter(|layer| layer.span.end > self.earned_up_to);
        let shares = new.flat_map(|layer| &layer.stripes).filter(|share| counts(share.stripe));
        let changed: u64 = shares.map(|share| share.bytes).sum();
        let rate = if node::cores::are_divided() { self.busy_rate } else { CREDIT_PER_CHANGE_BYTE };
        self.bytes = (self.bytes + changed * rate).min(CREDIT_BYTES_MAX);
        self.earned_up_to = layers.position();
    }
}

/// A stripe whose newest pages, or rows, are not all in one image.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Candidate {
    pub stripe: Stripe,
    pub blocks_end: BlockNumber,
    /// How many change layers a read may have to look in.
    pub depth: u64,
    change_bytes: u64,
    /// Since when it has kept something that an image would let retention delete.
    since: SystemTime,
    untidy: Option<Untidy>,
    /// The bucket has lost a file that has rows of it.
    pub is_lost: bool,
    /// It is a TOAST relation's, and the table has been imaged since. Or it is a table's, imaged as pages.
    is_outdated: bool,
    /// It has no image, and reads through to the database that it was copied from.
    pub is_copy: bool,
    /// It is a table's with no image, and has changes of about this size that one at the cut would lack.
    pub later_bytes: u64,
}

/// How a stripe's rows in the lake differ from those of its image.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Untidy {
    pub live_rows: u64,
    /// Those of them that are not in the image.
    pub loose_rows: u64,
    /// The image's rows that have ended.
    pub dead_rows: u64,
    pub since: SystemTime,
    pub is_lost: bool,
}

impl Candidate {
    pub fn untouched(stripe: Stripe, blocks_end: BlockNumber, since: SystemTime) -> Candidate {
        Candidate {
            stripe,
            blocks_end,
            depth: 0,
            change_bytes: 0,
            since,
            untidy: None,
            is_lost: false,
            is_outdated: false,
            is_copy: false,
            later_bytes: 0,
        }
    }

    pub fn add(&mut self, untidy: Untidy) {
        (self.since, self.is_lost) = (self.since.min(untidy.since), untidy.is_lost);
        self.untidy = Some(untidy);
    }

    /// `since` is when its image was made.
    pub fn outdate(&mut self, since: SystemTime) {
        (self.since, self.is_outdated) = (self.since.min(since), true);
    }

    pub fn is_untidy(&self) -> bool {
        self.untidy.is_some() || self.is_outdated
    }

    fn blocks(&self) -> usize {
        self.stripe.blocks(self.blocks_end).len()
    }

    pub fn cost_bytes(&self) -> u64 {
        self.blocks().max(1) as u64 * PAGE_BYTES as u64
    }

    /// It would have to be imaged again at once.
    fn is_filling(&self) -> bool {
        self.later_bytes * FILLING_PART_MIN > u64::from(STRIPE_BLOCKS) * PAGE_BYTES as u64
    }

    /// Until it is imaged it is in the bucket twice, as changes and as loose rows.
    pub fn has_filled_up(&self) -> bool {
        self.blocks() == STRIPE_BLOCKS as usize
            && !self.is_filling()
            && self.untidy.is_some_and(|it| it.loose_rows * 2 > it.live_rows)
    }

    fn is_worth_imaging(&self) -> bool {
        let is_outweighed =
            self.depth >= DEPTH_WORTH_IMAGING_IF_LARGER && self.change_bytes >= self.cost_bytes();
        let is_hollow = |it: Untidy| it.dead_rows >= DEAD_ROWS_MIN.max(it.live_rows / 4);
        self.depth >= depth_worth_imaging(self.stripe)
            || is_outweighed && !self.is_filling()
            || self.untidy.is_some_and(is_hollow)
    }

    fn can_wait(&self) -> bool {
        let is_slight = |it: Untidy| (it.loose_rows + it.dead_rows) * DEBT_PART_MAX < it.live_rows;
        (self.depth > 0 || self.untidy.is_some())
            && !(self.is_lost || self.is_copy || self.is_outdated)
            && self.change_bytes * DEBT_PART_MAX < self.cost_bytes()
            && self.untidy.is_none_or(is_slight)
    }

    fn gain(&self) -> f64 {
        let tidied = |it: Untidy| {
            (it.loose_rows + it.dead_rows) as f64 / (it.live_rows + it.dead_rows) as f64
        };
        (self.depth * self.change_bytes) as f64 / self.cost_bytes() as f64
            + self.untidy.map_or(0.0, tidied)
    }
}

fn depth_worth_imaging(stripe: Stripe) -> u64 {
    let Range { start, end } = DEPTHS_WORTH_IMAGING;
    start + BuildHasherDefault::<DefaultHasher>::new().hash_one(stripe) % (end - start)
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
    let current = live.iter().filter_map(|(_, it, since)| it.image(*since, at));
    for (image, share) in current.flat_map(|image| image.parts) {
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
        if let Some(whole) = stripe_layers.image(since, at) {
            let (image, share) = whole.last_part();
            let last_page = stripe.relation.page(share.blocks_end.saturating_sub(1));
            let was_cut =
                lifetimes.origin(last_page, at).is_some_and(|it| it.since > image.span.end);
            if whole.parts.iter().any(|(_, it)| it.bytes > 0) && was_cut
                || is_mostly_stale[&image.id] && image.span.end < at
            {
                candidate.get_or_insert(Candidate::untouched(
                    stripe,
                    share.blocks_end,
                    image.span.ended_by,
                ));
            }
        }
        found.extend(candidate.map(|candidate| (stripe, candidate)));
    }
    // A copy reads through to its source, and so holds back retention, until it has an image.
    for (stripe, since, blocks) in lifetimes.copied_stripes(at) {
        if holds(stripe) && layers.stripe(stripe).and_then(|it| it.image(since, at)).is_none() {
            let candidate = found.entry(stripe).or_insert(Candidate::untouched(
                stripe,
                0,
                SystemTime::UNIX_EPOCH,
            ));
            candidate.blocks_end = candidate.blocks_end.max(blocks);
            (candidate.since, candidate.is_copy) = (SystemTime::UNIX_EPOCH, true);
        }
    }
    found.into_values().collect()
}

/// The other stripes that share an image's layer with pages that are outdated, or about to be. The layer
/// would stay for their sake, and with it the values of rows that were deleted.
pub fn neighbours(
    candidates: &[Candidate],
    layers: &LayerMap,
    lifetimes: &Lifetimes,
) -> Vec<Candidate> {
    let (at, mut found) = (layers.position(), Vec::new());
    let mut chosen = HashSet::<_>::from_iter(candidates.iter().map(|it| it.stripe));
    for layer in layers.images.iter().filter(|it| it.stripes.len() > 1 && it.span.end < at) {
        let untouched = |&StripeShare { stripe, .. }: &StripeShare| {
            let since = lifetimes.stripe_origin(stripe, at)?.since;
            let image = layers.stripe(stripe)?.image(since, at)?;
            let stays = image.layers().any(|it| it.id == layer.id) && !chosen.contains(&stripe);
            let blocks_end = image.last_part().1.blocks_end;
            stays.then(|| Candidate::untouched(stripe, blocks_end, layer.span.ended_by))
        };
        let staying = Vec::from_iter(layer.stripes.iter().filter_map(untouched));
        if staying.len() < layer.stripes.len() {
            chosen.extend(staying.iter().map(|it| it.stripe));
            found.extend(staying);
        }
    }
    found
}

fn tally(stripe: Stripe, layers: &StripeLayers, since: Lsn, at: Lsn) -> Option<Candidate> {
    let (oldest, _) = layers.changes(since, at).next()?;
    let mut candidate = Candidate::untouched(stripe, 0, oldest.span.ended_by);
    if let Some((image, share)) = layers.image(since, at).map(|image| image.last_part()) {
        candidate.blocks_end = share.blocks_end;
        // A merged layer is as old as its oldest change, which may lie beneath the image.
        if oldest.kind.merge().is_some() {
            candidate.since = candidate.since.max(image.span.ended_by);
        }
    }
    for (_, share) in layers.changes(since, at) {
        candidate.depth += 1;
        candidate.change_bytes += share.bytes;
        candidate.blocks_end = candidate.blocks_end.max(share.blocks_end);
    }
    Some(candidate)
}

/// A branch images only the stripes that it has written to, or it would come to have a copy of its parent.
pub fn leave_inherited(candidates: &mut Vec<Candidate>, shard: &Shard, urgency: Urgency) {
    let (cluster, layers) = (&shard.config.cluster, shard.layers());
    let start = cluster.query.earliest_position.filter(|_| cluster.store.is_branch);
    let Some(start) = start.filter(|_| urgency != Urgency::All) else { return };
    let is_written = |it: &StripeLayers| it.changes.iter().any(|(_, share)| share.newest > start);
    candidates
        .retain(|it| it.is_lost || it.is_copy || layers.stripe(it.stripe).is_some_and(is_written));
}

/// Scattered updates touch every stripe, and age would have all of a large table imaged twice a day.
pub fn forgive_small_debts(candidates: &mut [Candidate]) {
    let costs = candidates.iter().map(|it| (it.stripe.relation, it.cost_bytes()));
    let (costs, now) = (costs.into_grouping_map().sum(), SystemTime::now());
    for candidate in candidates {
        if costs[&candidate.stripe.relation] > IMAGED_FOR_AGE_BYTES_MAX && candidate.can_wait() {
            candidate.since = now;
        }
    }
}

/// At most `most`: the urgent ones, and the best of the rest that the credit pays for. The two kinds
/// take turns, so that neither a backlog of old stripes nor a few hot ones can starve the other.
pub fn choose(
    candidates: Vec<Candidate>,
    urgency: Urgency,
    credit: &mut Credit,
    most: usize,
) -> Vec<Candidate> {
    let (mut urgent, mut gainful): (Vec<_>, Vec<_>) =
        candidates.into_iter().partition(|it| urgency.applies_to(it));
    urgent.sort_by_key(|it| (!it.is_lost, it.since));
    gainful.retain(Candidate::is_worth_imaging);
    gainful.sort_by(|a, b| b.gain().total_cmp(&a.gain()));

    // Once one is too dear the credit is saved up for it, or small stripes would take it all.
    let pay = |candidate: Candidate| {
        credit.bytes = credit.bytes.checked_sub(candidate.cost_bytes())?;
        Some(candidate)
    };
    urgent.into_iter().interleave(gainful.into_iter().map_while(pay).fuse()).take(most).collect()
}

#[cfg(test)]
mod tests {
    use pgformat::relation::{Fork, RelFile};

    use super::*;

    const STRIPE_BYTES: u64 = STRIPE_BLOCKS as u64 * PAGE_BYTES as u64;

    fn full_stripe(number: u32, depth: u64, change_bytes: u64, since: SystemTime) -> Candidate {
        let relation = RelFile { database: 1, number: 2 }.fork(Fork::Main);
        let untouched = Candidate::untouched(Stripe { relation, number }, u32::MAX, since);
        Candidate { depth, change_bytes, ..untouched }
    }

    #[test]
    fn the_credit_goes_to_the_best_gain_and_old_changes_need_none() {
        let (old, now) = (SystemTime::UNIX_EPOCH, SystemTime::now());
        let mut candidates: Vec<_> =
            (0..1000).map(|it| full_stripe(it, 20, it.into(), now)).collect();
        candidates.push(full_stripe(1000, 1, 1, old));
        candidates.push(full_stripe(1001, 1, STRIPE_BYTES, now));

        let mut credit = Credit { bytes: STRIPE_BYTES * 2 + 5, ..Credit::new(Lsn::ZERO) };
        let chosen = choose(candidates, Urgency::OlderThan(old), &mut credit, usize::MAX);
        assert_eq!(numbers(&chosen), [1000, 999, 998]);
        assert_eq!(credit.bytes, 5);
    }

    #[test]
    fn a_backlog_of_old_stripes_leaves_room_for_hot_ones_and_lost_ones_come_first() {
        let at = |second| SystemTime::UNIX_EPOCH + Duration::from_secs(second);
        let mut candidates: Vec<_> =
            (0..100).map(|it| full_stripe(it, 1, 1, at(it.into()))).collect();
        candidates.extend((100..200).map(|it| full_stripe(it, 20, it.into(), at(1000))));
        candidates.push(Candidate { is_lost: true, ..full_stripe(200, 0, 0, at(1000)) });

        let mut credit = Credit { bytes: STRIPE_BYTES * 10, ..Credit::new(Lsn::ZERO) };
        let chosen = choose(candidates, Urgency::OlderThan(at(500)), &mut credit, 5);
        assert_eq!(numbers(&chosen), [200, 199, 0, 198, 1]);
        assert_eq!(credit.bytes, STRIPE_BYTES * 8);
    }

    #[test]
    fn stripes_that_deepen_together_come_due_at_different_times() {
        let due = |depth| {
            let stripes = (0..800).map(|it| full_stripe(it, depth, 1, SystemTime::now()));
            stripes.filter(Candidate::is_worth_imaging).count()
        };
        assert_eq!([due(8), due(16)], [0, 800]);
        assert!((9..=16).all(|depth| due(depth) - due(depth - 1) < 150));
    }

    fn numbers(chosen: &[Candidate]) -> Vec<u32> {
        chosen.iter().map(|it| it.stripe.number).collect()
    }
}
