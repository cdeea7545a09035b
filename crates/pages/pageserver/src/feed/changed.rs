//! Which of this shard's blocks a stretch of the log changed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread::Builder;

use base::Lsn;
use pgformat::relation::{Fork, PageId, RelFile, RelFork};
use rows::diff::ChangedBlocks;

use crate::layer::{Cursor, Entry, Layer};
use crate::read::{self, ReadError, Reader, View};
use crate::shard::Shard;

/// The blocks, of the main forks of the files that matter, in which a record in (after, up_to] may have
/// changed a row. A vacuum's do not count. Both positions must be readable in the view.
pub fn blocks(
    shard: &Shard,
    view: &View,
    matters: &(dyn Fn(RelFile) -> bool + Sync),
    after: Lsn,
    up_to: Lsn,
) -> Result<ChangedBlocks, ReadError> {
    let is_wanted = |page: &PageId| page.relation.fork == Fork::Main && matters(page.relation.file);
    let mut changed = ChangedBlocks::new();
    for table in view.tables.iter() {
        let pages = table.changed_pages(after, up_to, is_wanted);
        pages.into_iter().for_each(|page| add(&mut changed, page));
    }

    // The catalogs were last read when they last changed, which may be many large layers ago. All
    // tables wait for this, so it must not ask the store for more than it has to.
    let source = |layer: &Arc<Layer>| {
        let shares = layer.stripes.iter().filter(|share| share.newest > after);
        let stripes = shares.map(|share| share.stripe);
        let stripes = Vec::from_iter(stripes.filter(|it| is_wanted(&it.relation.page(0))));
        // A stub names the last of its stripes, and an excerpt has only first ones.
        let excerpt = shard.disk.excerpt(layer, *stripes.first()?).filter(|excerpt| {
            stripes.iter().all(|stripe| excerpt.stripes.iter().any(|it| it.stripe == *stripe))
        });
        let relations = BTreeSet::from_iter(stripes.iter().map(|stripe| stripe.relation));
        Some((excerpt.unwrap_or_else(|| layer.clone()), relations))
    };
    let layers: Vec<_> = view.layers.changes_between(after, up_to).filter_map(source).collect();
    let search = |share: &[(Arc<Layer>, BTreeSet<RelFork>)]| -> Result<ChangedBlocks, ReadError> {
        let mut changed = ChangedBlocks::new();
        for (layer, relations) in share {
            let needed = layers.iter().map(|(layer, _)| layer);
            let mut cursor = Cursor::new(read::open(&shard.disk, layer, needed)?);
            for &relation in relations {
                cursor.all_of(relation, |entry @ Entry { key, .. }| {
                    if after < key.lsn && key.lsn <= up_to && entry.may_change_rows() {
                        add(&mut changed, key.page);
                    }
                })?;
            }
        }
        Ok(changed)
    };
    let shares = layers.chunks(layers.len().div_ceil(shard.shares.large_tasks).max(1));
    std::thread::scope(|scope| {
        let start = |share| (share, Builder::new().spawn_scoped(scope, move || search(share)));
        for (share, thread) in Vec::from_iter(shares.map(start)) {
            let found = match thread {
                Ok(thread) => thread.join().unwrap_or_else(|it| std::panic::resume_unwind(it))?,
                Err(_no_thread) => search(share)?,
            };
            found
                .into_iter()
                .for_each(|(file, blocks)| *changed.entry(file).or_default() |= blocks);
        }
        Ok(changed)
    })
}

/// As [`blocks`], for a few files and with the positions checked.
pub fn blocks_of(
    shard: &Shard,
    reader: &Reader,
    files: &[RelFile],
    after: Lsn,
    up_to: Lsn,
) -> Result<ChangedBlocks, ReadError> {
    reader.require_readable(after)?;
    reader.require_readable(up_to)?;
    blocks(shard, reader.view, &|file| files.contains(&file), after, up_to)
}

fn add(changed: &mut ChangedBlocks, page: PageId) {
    changed.entry(page.relation.file).or_default().insert(page.block);
}
