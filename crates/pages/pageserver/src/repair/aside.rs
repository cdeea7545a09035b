//! What an old directory had of a lost layer. It is kept until the loss is over, whatever else is tried.
//!
//! ```text
//! aside/for-<layer>                 empty; names a layer that the bucket has lost
//! aside/seen-<revision>-<position>  empty; of a manifest that named such a layer
//! aside/<layer>                     a second name for a file of layers/, which a rebuild would delete
//! aside/epoch-<epoch>               empty; some files are of that epoch, or of a later one
//! aside/catalog-<position>
//! ```

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use base::{Epoch, Lsn};
use tokio::time::sleep;

use super::confirm;
use crate::disk::Disk;
use crate::layer::{Layer, LayerId, LayerKind, LayerReader, MERGED_PREFIX, Span};
use crate::layer_map::LayerMap;
use crate::manifest::{Manifest, Published};
use crate::metrics::count_round;
use crate::remote::check_fit;
use crate::shard::Shard;

pub const DIRECTORY: &str = "aside";
const REASON: &str = "for-";
const SEEN: &str = "seen-";
const EPOCH: &str = "epoch-";
const POLL_INTERVAL: Duration = Duration::from_secs(5);

/// A file that a rebuild would delete.
pub struct Leftover {
    name: String,
    pub end: Lsn,
    /// `None` if no catalog says what it holds.
    layer: Option<Arc<Layer>>,
}

impl Leftover {
    pub fn all(disk: &Disk, old: &LayerMap, manifest: &Manifest) -> io::Result<Vec<Leftover>> {
        let named = HashSet::<_>::from_iter(manifest.layers.iter().map(|it| it.layer.id));
        let known = HashMap::<_, _>::from_iter(old.layers().map(|it| (it.id, it)));
        let leftover = |name: String| {
            let id: LayerId = name.parse().ok().filter(|id| !named.contains(id))?;
            let layer = known.get(&id).copied().cloned();
            let end = layer.as_ref().map(|it| it.span.end).or(Layer::end_in_name(&name));
            let end = end.or(name.starts_with(MERGED_PREFIX).then_some(manifest.position))?;
            Some(Leftover { name, end, layer })
        };
        Ok(names_in(disk.layers_dir())?.into_iter().filter_map(leftover).collect())
    }

    /// Whether it may have some of what the other layer has.
    pub fn may_hold_some_of(&self, other: &Layer) -> bool {
        let has_stripe = |layer: &Arc<Layer>| {
            layer.stripes.iter().any(|own| other.stripes.iter().any(|it| it.stripe == own.stripe))
        };
        match other.kind {
            LayerKind::Changes | LayerKind::Merged(_) => self.end > other.span.start,
            LayerKind::Images => self.layer.as_ref().is_none_or(has_stripe),
            LayerKind::Snapshot => self.end >= other.span.end,
        }
    }
}

/// Durable once it returns. It takes no room until the files lose their first names.
pub fn keep(
    disk: &Disk,
    dir: &Path,
    old: &LayerMap,
    leftovers: &[Leftover],
    manifest: &Manifest,
    lost: &[Published],
) -> io::Result<()> {
    let mut kept = Vec::from_iter(
        leftovers.iter().filter(|file| lost.iter().any(|it| file.may_hold_some_of(&it.layer))),
    );
    if kept.is_empty() {
        return Ok(());
    }
    // Without these no page of the others can be read.
    let ledger = old.ledger_layers(Lsn::MAX);
    kept.extend(
        leftovers.iter().filter(|it| it.layer.as_ref().is_some_and(|it| ledger.contains(it))),
    );

    let aside = dir.join(DIRECTORY);
    // An earlier release noted no epoch, here or there.
    let noted = disk.catalog.noted_epochs()?.into_iter().min().unwrap_or_default();
    let epoch = if old.tip().is_some() { old.catalog.manifest.epoch } else { noted };
    let epoch = earliest_epoch(&aside).map_or(epoch, |earlier| earlier.min(epoch));
    fs::create_dir_all(&aside)?;
    for Published { layer, .. } in lost {
        File::create(aside.join(format!("{REASON}{}", layer.file_name())))?;
    }
    File::create(aside.join(format!("{SEEN}{}-{}", manifest.revision, manifest.position.0)))?;
    File::create(aside.join(format!("{EPOCH}{}", epoch.0)))?;
    // The reasons come first, since files that have none are deleted.
    File::open(&aside)?.sync_all()?;
    for Leftover { name, .. } in kept {
        match fs::hard_link(disk.layers_dir().join(name), aside.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            outcome => outcome?,
        }
    }
    let catalog = aside.join(format!("catalog-{:016X}", old.position().0));
    if old.tip().is_some() && !catalog.exists() {
        disk.catalog.write_whole(&catalog, &old.catalog)?;
    }
    tracing::warn!("{} keeps what this directory had of the lost layers", aside.display());
    [&aside, dir].into_iter().try_for_each(|dir| File::open(dir)?.sync_all())
}

/// Counts the files towards the disk's bound, and deletes them once none of their reasons is lost.
pub async fn run(shard: &Arc<Shard>) {
    let aside = shard.config.dir.join(DIRECTORY);
    while let Ok(names) = names_in(&aside) {
        shard.disk.count_aside(&aside, &names);
        if are_losses_over(shard, &names).await {
            let aside = aside.clone();
            if let Err(error) = shard.blocking(move |_| fs::remove_dir_all(aside)).await {
                tracing::warn!("cannot delete what was set aside: {error}");
            }
        }
        count_round("aside");
        sleep(POLL_INTERVAL).await;
    }
    shard.disk.count_aside(&aside, &[]);
}

async fn are_losses_over(shard: &Arc<Shard>, names: &[String]) -> bool {
    let Ok(latest) = shard.bucket.manifest(shard.number).await else { return false };
    // An older copy of the bucket names none of the lost layers either, nor does another's bucket.
    let Manifest { revision, position, .. } = *latest.manifest;
    if names.iter().filter_map(|name| seen(name)).any(|it| revision < it.0 || position < it.1)
        || check_fit(&latest.manifest, &shard.config.cluster).is_err()
    {
        return false;
    }
    let losses: HashSet<LayerId> =
        names.iter().filter_map(|name| name.strip_prefix(REASON)?.parse().ok()).collect();
    for published in latest.manifest.layers.iter().filter(|it| losses.contains(&it.layer.id)) {
        if shard.health.losses.contains(published.layer.id) || !confirm(shard, published).await {
            return false;
        }
    }
    true
}

/// That any of the files may be of. A directory that did not say counts as one of the first.
pub fn earliest_epoch(aside: &Path) -> io::Result<Epoch> {
    let names = names_in(aside)?;
    let epochs = names.iter().filter_map(|it| it.strip_prefix(EPOCH)?.parse().ok().map(Epoch));
    Ok(epochs.min().unwrap_or_default())
}

/// Files of changes that follow one another, and cover the lost layer's span.
pub fn changes(aside: &Path, lost: &Layer) -> io::Result<Option<Vec<Arc<LayerReader>>>> {
    let open = |name: String| {
        let start = name.strip_prefix(LayerKind::Changes.name())?.split('-').nth(1)?;
        let (start, end) = (Lsn(u64::from_str_radix(start, 16).ok()?), Layer::end_in_name(&name)?);
        let span = Some(Span { start, end, ..lost.span })
            .filter(|_| start < lost.span.end && start.max(lost.span.start) < end)?;
        let layer = Arc::new(Layer { id: name.parse().ok()?, span, ..lost.clone() });
        Some((span, Arc::new(LayerReader::open(&layer, File::open(aside.join(name)).ok()?).ok()?)))
    };
    let mut files = Vec::from_iter(names_in(aside)?.into_iter().filter_map(open));
    files.sort_by_key(|(span, _)| span.start);
    // For each position that some files lead to, those files.
    let mut ways = HashMap::<Lsn, Vec<_>>::new();
    for (span, file) in files {
        let first = (span.start <= lost.span.start).then(Vec::new);
        let Some(mut way) = first.or_else(|| ways.get(&span.start).cloned()) else { continue };
        way.push(file);
        if span.end >= lost.span.end {
            return Ok(Some(way));
        }
        ways.insert(span.end, way);
    }
    Ok(None)
}

fn seen(name: &str) -> Option<(u64, Lsn)> {
    let (revision, position) = name.strip_prefix(SEEN)?.split_once('-')?;
    Some((revision.parse().ok()?, Lsn(position.parse().ok()?)))
}

pub fn names_in(dir: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}
