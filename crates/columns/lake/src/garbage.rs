//! Tells which of the lake's objects no retained cut needs, and no later cut ever will.
//!
//! A cut refers only to what its predecessor did or left unfinished, to objects with its own stamp, and to
//! the images that enter it. So it is enough to read the oldest retained cut: whatever is older and not in it is
//! in none of the others either. That finds the leavings of a publisher that died, too.
//!
//! A cut may also name an earlier one that other engines read, and one that is being exported. Those are kept with it.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use base::Lsn;

use crate::bucket::Lost;
use crate::cut::{Cut, Group, Stamp};
use crate::head::{Entry, Head};
use crate::reader::Lake;

pub const DIRECTORY: &str = "lake";

/// What the cuts from some position on may refer to.
pub struct Kept {
    named: HashSet<String>,
    newer_than: Stamp,
    images_from: Lsn,
}

impl Lake {
    /// What the cuts from `position` on need. `None` if that cannot be said yet.
    ///
    /// Images from before `position` that have not entered a cut by now are the caller's concern.
    /// An earlier publisher may have some in a draft, so this fails until `generation` has fenced it.
    pub async fn keep_from(&self, position: Lsn, generation: u64) -> Result<Option<Kept>> {
        let found = self.head_in_bucket().await?;
        let (found, known) = (found.head.clone(), self.note_head(found)?.head);
        ensure!(known.generation >= generation, "the last publisher has not been fenced yet");
        let kept = self.kept_by(&known, position).await?;
        if found == known {
            return Ok(kept);
        }
        // The one that was found may have been put back, or the other be from another bucket.
        Ok(kept.zip(self.kept_by(&found, position).await?).map(|(one, other)| Kept {
            named: &one.named | &other.named,
            newer_than: one.newer_than.min(other.newer_than),
            images_from: one.images_from.min(other.images_from),
        }))
    }

    async fn kept_by(&self, head: &Head, position: Lsn) -> Result<Option<Kept>> {
        let (earlier, later) =
            head.pages.split_at(head.pages.partition_point(|page| page.position < position));
        let mut retained: Vec<Entry> = Vec::new();
        // The oldest retained cut is in one of these two pages, if in any.
        for page in earlier.last().into_iter().chain(later.first()) {
            retained.extend_from_slice(&self.record::<Vec<Entry>>(&page.extent.as_blob()).await?);
        }
        retained.extend(later.iter().skip(1).chain(&head.recent).cloned());
        retained.retain(|entry| entry.position >= position);
        let Some((oldest, newer)) = retained.split_first() else { return Ok(None) };

        let cut = self.cut(&oldest.extent).await?;
        let records = head.pages.iter().chain([oldest]).map(|entry| &*entry.extent.key);
        let mut named: HashSet<_> = keys(&cut).chain(records).map(str::to_owned).collect();
        let mut newer_than = cut.settled_stamp();
        if let Some(lag) = &cut.export_lag {
            for extent in lag.next.iter().chain([&lag.served]) {
                let earlier = match self.cut(extent).await {
                    Err(error) if error.downcast_ref().is_some_and(Lost::is_certain) => {
                        return Ok(None);
                    }
                    earlier => earlier?,
                };
                named.extend(keys(&earlier).chain([&*extent.key]).map(str::to_owned));
                if *extent != lag.served {
                    newer_than = newer_than.min(earlier.stamp);
                }
            }
        }
        let images = newer.iter().map(|entry| entry.oldest_image);
        let images = images.chain(cut.unfinished.map(|unfinished| unfinished.oldest_image));
        let images_from = images.fold(position, Lsn::min);
        Ok(Some(Kept { named, newer_than, images_from }))
    }
}

impl Kept {
    /// A name that is not understood is kept, as the head's is.
    pub fn includes(&self, key: &str) -> bool {
        // Another cluster has its prefix below this one's.
        if key.split('/').skip(1).any(|part| node::bucket::DIRECTORIES.contains(&part)) {
            return true;
        }
        age_in_name(key).is_none() || self.is_recent(key) || self.named.contains(key)
    }

    /// Whether it is kept for the number that its name begins with.
    pub fn is_recent(&self, key: &str) -> bool {
        age_in_name(key).is_some_and(|(kind, it)| it >= self.recent_from()[kind])
    }

    /// What the oldest retained cut has, however old that is.
    pub fn named(&self) -> impl Iterator<Item = &str> {
        self.named.iter().map(String::as_str)
    }

    /// A later key in its directory, with no recent one between the two, if no image is beyond `furthest`.
    pub fn next_recent(&self, key: &str, furthest: Lsn) -> Option<String> {
        let ((_, number), (parent, _)) = age_in_name(key).zip(key.rsplit_once('/'))?;
        let [stamps, images] = self.recent_from();
        let ahead = [stamps..=u64::MAX, images..=furthest.0].into_iter();
        let next = ahead.filter(|it| number <= *it.end()).map(|it| *it.start()).min()?;
        (next > number).then(|| format!("{parent}/{next:016x}"))
    }

    /// The least stamp, and the least position of an image, that are kept whether or not a cut names them.
    pub(crate) fn recent_from(&self) -> [u64; 2] {
        [self.newer_than.0.saturating_add(1), self.images_from.0]
    }
}

/// The number that a name begins with, after its place in [`Kept::recent_from`].
pub(crate) fn age_in_name(key: &str) -> Option<(usize, u64)> {
    let name = key.rsplit('/').next().unwrap_or(key);
    let (digits, _) = name.split_once('-').filter(|(digits, _)| digits.len() == 16)?;
    Some((name.contains("-image").into(), u64::from_str_radix(digits, 16).ok()?))
}

/// Every object that a reader of the cut may ask for, another engine included, but for its own.
pub(crate) fn keys(cut: &Cut) -> impl Iterator<Item = &str> {
    let groups = cut.tables.values().flat_map(|table| &table.groups);
    let listings = groups.flat_map(Group::blobs).map(|blob| &*blob.extent.key);
    let metadata = cut.tables.values().flat_map(|table| table.metadata_keys());
    let metadata = metadata.chain(cut.families.values().flat_map(|it| it.snapshot.keys()));
    cut.files().flat_map(|file| file.keys()).chain(listings).chain(cut.parts.keys()).chain(metadata)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_skips_only_what_is_not_recent() {
        let key = |number: u64, kind: &str| format!("lake/tables/5/1/data/{number:016x}-0-{kind}");
        for (stamp, image, furthest) in [(10, 20, 25), (20, 5, 10), (12, 10, 15)] {
            let (newer_than, images_from) = (Stamp(stamp), Lsn(image));
            let kept = Kept { named: HashSet::new(), newer_than, images_from };
            let stamped = (0..30).map(|it| key(it, "0.parquet"));
            let all = Vec::from_iter(stamped.chain((0..=furthest).map(|it| key(it, "image"))));
            for from in &all {
                let Some(to) = kept.next_recent(from, Lsn(furthest)) else { continue };
                assert!(*from < to);
                assert_eq!(
                    all.iter().find(|it| (from..&to).contains(it) && kept.is_recent(it)),
                    None
                );
            }
            assert!(kept.next_recent(&all[0], Lsn(furthest)).is_some());
        }
    }
}
