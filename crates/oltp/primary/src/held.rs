//! Copies of some pages, each as a pageserver would give it at one position, which the log moves on.
//!
//! Any page may be let go at any time, so that is what happens to one that there is a doubt about.

use anyhow::Result;
use base::{ClusterId, LogEnd, Lsn};
use pgformat::page::{self, PageBytes};
use pgformat::record::Record;
use pgformat::redo::{self, Effect, PageChange, Splitter};
use pgformat::relation::{BlockNumber, Fork, PageId, RelFork};
use pgformat::state::{RelationEvent, relation_events};
use pgformat::wal::Scanner;
use rustc_hash::FxHashMap;
use shim::{Inheritance, PageFile};

/// A new page may be missing from so many of the leader's lists before it shows in one.
const LISTS_MISSED_MAX: u32 = 2;

pub struct HeldPages {
    scanner: Scanner,
    splitter: Splitter,
    pub places: Places,
}

/// Which page is where in the file.
pub struct Places {
    file: PageFile,
    taken: FxHashMap<RelFork, FxHashMap<BlockNumber, Place>>,
    /// The next to be used is last, so those that take memory already are used first.
    free: Vec<u32>,
    lists_seen: u32,
}

struct Place {
    number: u32,
    last_list: u32,
}

impl HeldPages {
    /// `position` is the end of a committed record.
    pub fn new(cluster: ClusterId, position: Lsn, pages_max: usize) -> Result<HeldPages> {
        let places = Places {
            file: PageFile::new(pages_max)?,
            taken: FxHashMap::default(),
            free: (0..u32::try_from(pages_max)?).rev().collect(),
            lists_seen: 0,
        };
        let scanner = Scanner::new(cluster, LogEnd { end: position, last_record: Lsn::ZERO });
        Ok(HeldPages { scanner, splitter: Splitter::default(), places })
    }

    pub fn log_end(&self) -> LogEnd {
        self.scanner.log_end()
    }

    /// Takes the whole records that come next. After an error the pages are of no use.
    pub fn follow(&mut self, mut log: &[u8]) -> Result<()> {
        while let Some(raw) = self.scanner.next(&mut log)? {
            let record = Record::parse(&raw)?;
            relation_events(&record)?.into_iter().for_each(|event| self.places.heed(event));
            for change in self.splitter.split(&record)? {
                self.places.redo(change, raw.end)?;
            }
        }
        Ok(())
    }
}

impl Places {
    pub fn count(&mut self) -> usize {
        self.file.places().len() - self.free.len()
    }

    pub fn free_count(&self) -> usize {
        self.free.len()
    }

    /// `contents` are the page's at the present position. A block past its fork's end is zeros, and is not taken.
    pub fn add(&mut self, page: PageId, contents: &PageBytes) {
        if !page::is_new(contents)
            && let Some(number) = self.find(page).or_else(|| self.take(page))
        {
            self.file.places()[number as usize] = *contents;
        }
    }

    /// Gives those of the leader's pages that are not here. To make room, lets go of those that it no longer lists.
    pub fn missing(&mut self, listed: impl Iterator<Item = PageId>) -> Vec<PageId> {
        self.lists_seen += 1;
        let now = self.lists_seen;
        let missing = Vec::from_iter(listed.filter(|page| {
            let place = self.taken.get_mut(&page.relation).and_then(|it| it.get_mut(&page.block));
            place.map(|place| place.last_list = now).is_none()
        }));
        if self.free.len() <= missing.len() {
            for relation in Vec::from_iter(self.taken.keys().copied()) {
                self.let_go(relation, |_, place| now - place.last_list > LISTS_MISSED_MAX);
            }
        }
        missing
    }

    /// `sizes` are the boot's. An unlogged relation begins as a copy of its init fork, whatever the log says.
    pub fn bequeath(self, sizes: &[(RelFork, BlockNumber)]) -> (Inheritance, Box<dyn Send>) {
        let sizes = FxHashMap::from_iter(sizes.iter().copied());
        let pages = self.taken.iter().flat_map(|(relation, places)| {
            let is_logged = !sizes.contains_key(&relation.file.fork(Fork::Init));
            let size = sizes.get(relation).filter(|_| is_logged).copied().unwrap_or(0);
            let within = places.iter().filter(move |(block, _)| **block < size);
            within.map(|(block, place)| (relation.page(*block), place.number))
        });
        self.file.bequeath(pages)
    }

    fn find(&self, page: PageId) -> Option<u32> {
        Some(self.taken.get(&page.relation)?.get(&page.block)?.number)
    }

    fn take(&mut self, page: PageId) -> Option<u32> {
        let number = self.free.pop()?;
        let place = Place { number, last_list: self.lists_seen };
        self.taken.entry(page.relation).or_default().insert(page.block, place);
        Some(number)
    }

    fn let_go(&mut self, relation: RelFork, is_meant: impl Fn(BlockNumber, &Place) -> bool) {
        let Some(places) = self.taken.get_mut(&relation) else { return };
        let gone = places.extract_if(|block, place| is_meant(*block, place));
        self.free.extend(gone.map(|(_, place)| place.number));
        if places.is_empty() {
            self.taken.remove(&relation);
        }
    }

    fn heed(&mut self, event: RelationEvent) {
        let (relations, first_block) = match event {
            RelationEvent::Create(_) => return,
            RelationEvent::Truncate { fork, blocks } => (vec![fork], blocks),
            RelationEvent::Drop(file) => (Fork::ALL.map(|fork| file.fork(fork)).into(), 0),
            RelationEvent::DropDatabase(gone) | RelationEvent::CopyDatabase { to: gone, .. } => {
                (self.taken.keys().filter(|it| it.file.database == gone).copied().collect(), 0)
            }
        };
        relations.into_iter().for_each(|it| self.let_go(it, |block, _| block >= first_block));
    }

    fn redo(&mut self, PageChange { page, effect, bytes }: PageChange, end: Lsn) -> Result<()> {
        // A hot relation's new pages are its hottest, and they need no fetching.
        let is_welcome = effect == Effect::Replace && self.taken.contains_key(&page.relation);
        if let Some(number) = self.find(page).or_else(|| is_welcome.then(|| self.take(page))?) {
            let contents = &mut self.file.places()[number as usize];
            if effect == Effect::Replace {
                contents.fill(0);
            }
            redo::apply(bytes, page.block, end, contents)?;
        }
        Ok(())
    }
}
