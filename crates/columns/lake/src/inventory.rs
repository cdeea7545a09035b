//! Finds the objects that may be garbage without listing the whole lake each time.
//!
//! A name begins with a stamp or a position, and only what is older than the oldest retained cut can be
//! garbage. So a sweep remembers the old objects that it has spared, and the next one lists only the
//! names that have grown old since. To miss an object only leaves it for the next whole listing.

use std::collections::HashSet;
use std::ops::Range;

use futures::TryStreamExt;
use object_store::ObjectStore;
use object_store::path::Path;

use crate::garbage::{DIRECTORY, Kept, age_in_name};

/// What one request lists. A shorter run of names is quicker to read than to pass over.
const PAGE_KEYS: usize = 1000;

/// The objects whose names are before some stamp or, if they are images, some position.
#[derive(Default)]
pub struct Inventory {
    before: [u64; 2],
    objects: HashSet<Path>,
}

impl Inventory {
    pub fn of(whole_listing: Vec<Path>, kept: &Kept) -> Inventory {
        let mut inventory = Inventory { before: kept.recent_from(), ..Inventory::default() };
        whole_listing.into_iter().for_each(|path| inventory.note(path));
        inventory
    }

    /// Takes in the objects that are no longer recent. Gives the number of names that it has read.
    pub async fn extend(
        &mut self,
        store: &dyn ObjectStore,
        kept: &Kept,
    ) -> object_store::Result<usize> {
        self.extend_to(store, kept.recent_from()).await
    }

    /// Forgets those that are not needed, and gives them.
    pub fn take_garbage(&mut self, is_needed: impl Fn(&Path) -> bool) -> Vec<Path> {
        self.objects.extract_if(|path| !is_needed(path)).collect()
    }

    async fn extend_to(
        &mut self,
        store: &dyn ObjectStore,
        before: [u64; 2],
    ) -> object_store::Result<usize> {
        let wanted: [Range<u64>; 2] = [0, 1].map(|kind| self.before[kind]..before[kind]);
        let (directory, mut found, mut read) = (Path::from(DIRECTORY), Vec::new(), 0);
        let (mut listing, mut run) = (store.list(Some(&directory)), (String::new(), 0));
        while let Some(object) = listing.try_next().await? {
            read += 1;
            let key: &str = object.location.as_ref();
            let Some(((_, number), (parent, _))) = age_in_name(key).zip(key.rsplit_once('/'))
            else {
                continue;
            };
            if wanted.iter().any(|range| range.contains(&number)) {
                found.push(object.location);
                run.1 = 0;
            } else if run.0 != parent {
                run = (parent.to_owned(), 1);
            } else if run.1 + 1 < PAGE_KEYS {
                run.1 += 1;
            } else {
                let starts = wanted.iter().filter(|it| !it.is_empty()).map(|it| it.start);
                let next = starts.filter(|start| *start > number).min().unwrap_or(u64::MAX);
                let offset = Path::from(format!("{parent}/{next:016x}")).max(object.location);
                (listing, run.1) = (store.list_with_offset(Some(&directory), &offset), 0);
            }
        }
        self.before = wanted.map(|range| range.start.max(range.end));
        found.into_iter().for_each(|path| self.note(path));
        Ok(read)
    }

    fn note(&mut self, path: Path) {
        if age_in_name(path.as_ref()).is_some_and(|(kind, number)| number < self.before[kind]) {
            self.objects.insert(path);
        }
    }
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn a_sweep_reads_little_but_the_names_that_have_grown_old() {
        const FIRST_STAMP: u64 = 1 << 40;
        let name = |number: u64, rest: &str| {
            Path::from(format!("lake/tables/5/1/data/{number:016x}-0-{rest}"))
        };
        let names = |range: Range<u64>| {
            let both = |it| [name(FIRST_STAMP + it, "1.puffin"), name(it, "image.parquet")];
            HashSet::<Path>::from_iter(range.flat_map(both))
        };
        let store = InMemory::new();
        for path in names(0..50_000) {
            store.put(&path, "".into()).await.unwrap();
        }
        let mut inventory = Inventory::default();
        inventory.extend_to(&store, [FIRST_STAMP + 20_000, 20_000]).await.unwrap();
        let spared = names(19_000..20_000);
        assert_eq!(inventory.take_garbage(|path| spared.contains(path)).len(), 38_000);

        let read = inventory.extend_to(&store, [FIRST_STAMP + 21_000, 21_000]).await.unwrap();
        assert!(inventory.objects == names(19_000..21_000));
        assert!(read <= 2_000 + 3 * PAGE_KEYS, "{read} names were read");
    }
}
