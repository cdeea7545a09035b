//! The simplest pageserver: every page in memory, changed as each record arrives.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use pgformat::page::PageBytes;
use pgformat::record::{Reader, Record, Rmgr};
use pgformat::redo::{self, Effect, PageChange, Splitter};
use pgformat::relation::{Fork, PageId, RelFork};
use pgformat::{PAGE_BYTES, Version};

use crate::coverage::Coverage;
use crate::mask::{Layout, Oracle};

const ZEROS: PageBytes = [0; PAGE_BYTES];

pub struct Replay {
    splitter: Splitter,
    forks: BTreeMap<RelFork, Pages>,
    pub coverage: Coverage,
}

#[derive(Default)]
struct Pages {
    blocks: Vec<PageBytes>,
    layout: Layout,
}

impl Replay {
    pub fn from_files(files: BTreeMap<RelFork, PathBuf>) -> Result<Replay> {
        let mut forks = BTreeMap::new();
        for (fork, path) in files {
            forks.insert(fork, Pages { blocks: read_blocks(&path)?, layout: Layout::Opaque });
        }
        Ok(Replay { splitter: Splitter::default(), forks, coverage: Coverage::default() })
    }

    pub fn page(&self, page: PageId) -> PageBytes {
        let pages = self.forks.get(&page.relation);
        *pages.and_then(|pages| pages.blocks.get(page.block as usize)).unwrap_or(&ZEROS)
    }

    /// Redoes a record, and compares the natively redone pages with the record's images of them.
    pub fn redo_and_check(&mut self, record: &Record<'_>) -> Result<()> {
        let mut changed = HashSet::new();
        for change in self.splitter.split(record)? {
            ensure!(changed.insert(change.page), "two changes to {}", change.page);
            apply(&mut self.forks, record, change)
                .with_context(|| describe(record, change.page))?;
        }
        if (record.rmgr, record.name()) == (Rmgr::Storage, Some("TRUNCATE")) {
            self.truncate(Reader::new(record.main_data))?;
        }

        let mut compared = false;
        for block in record.blocks().iter().filter(|block| changed.contains(&block.page)) {
            let pages = &self.forks[&block.page.relation];
            let Some(image) = block.image else { continue };
            if pages.layout.is_native() && !block.image_required {
                let mut theirs = ZEROS;
                image.restore(&mut theirs)?;
                pages
                    .compare(block.page.block, theirs, Oracle::Image)
                    .with_context(|| describe(record, block.page))?;
                compared = true;
            }
        }
        self.coverage.count(record, compared);
        Ok(())
    }

    /// Compares the final pages with the files of a server that replayed the same log.
    pub fn compare_with_files(
        self,
        version: Version,
        files: BTreeMap<RelFork, PathBuf>,
    ) -> Result<Coverage> {
        let never_logged = Pages::default();
        for (fork, path) in &files {
            let is_unlogged = files.contains_key(&fork.file.fork(Fork::Init));
            if is_unlogged && fork.fork != Fork::Init {
                continue;
            }
            let theirs = read_blocks(path)?;
            let ours = self.forks.get(fork).unwrap_or(&never_logged);
            ensure!(ours.blocks.len() == theirs.len(), "{fork} has {} blocks", ours.blocks.len());
            for (block, mut theirs) in (0..).zip(theirs) {
                // 18 may stamp a page of the map when it clears bits. Only full-page writes look at that, and they are off.
                if fork.fork == Fork::Visibility && version >= Version::V18 {
                    theirs[..8].copy_from_slice(&ours.blocks[block as usize][..8]);
                }
                ours.compare(block, theirs, Oracle::Recovery)
                    .with_context(|| format!("{} after recovery", fork.page(block)))?;
            }
        }
        Ok(self.coverage)
    }

    fn truncate(&mut self, mut main: Reader<'_>) -> Result<()> {
        const TRUNCATE_HEAP: u32 = 1;
        let (blocks, file, flags) = (main.u32()?, main.rel_file()?, main.u32()?);
        let mut cut = |fork, blocks: u32| {
            self.forks.entry(file.fork(fork)).or_default().blocks.truncate(blocks as usize);
        };
        cut(Fork::Visibility, redo::visibility_map_blocks(blocks));
        if flags & TRUNCATE_HEAP != 0 {
            cut(Fork::Main, blocks);
        }
        Ok(())
    }
}

fn apply(
    forks: &mut BTreeMap<RelFork, Pages>,
    record: &Record<'_>,
    change: PageChange<'_>,
) -> Result<()> {
    ensure!(redo::replaces_page(change.bytes) == (change.effect == Effect::Replace));
    let PageId { relation, block } = change.page;
    let pages = forks.entry(relation).or_default();
    if pages.blocks.len() <= block as usize {
        if change.effect == Effect::ModifyIfPresent {
            return Ok(());
        }
        pages.blocks.resize(block as usize + 1, ZEROS);
    }
    if let Some(layout) = Layout::of(record.rmgr, relation.fork) {
        pages.layout = layout;
    }
    let page = &mut pages.blocks[block as usize];
    if change.effect == Effect::Replace {
        // A pageserver does not look up the page's past for such a change.
        page.fill(0xA5);
    }
    Ok(redo::apply(change.bytes, block, record.end, page)?)
}

impl Pages {
    fn compare(&self, block: u32, mut theirs: PageBytes, oracle: Oracle) -> Result<()> {
        let mut ours = self.blocks[block as usize];
        self.layout.mask(&mut ours, block, oracle)?;
        self.layout.mask(&mut theirs, block, oracle)?;
        if ours != theirs {
            let differences = (0..PAGE_BYTES).filter(|&at| ours[at] != theirs[at]);
            let first: Vec<_> = differences.map(|at| (at, ours[at], theirs[at])).take(16).collect();
            bail!("the {:?} pages differ; (offset, ours, theirs): {first:?}", self.layout);
        }
        Ok(())
    }
}

fn read_blocks(path: &Path) -> Result<Vec<PageBytes>> {
    Ok(fs::read(path)?.as_chunks().0.to_vec())
}

fn describe(record: &Record<'_>, page: PageId) -> String {
    format!("{page} after {} {} at {}", record.rmgr, record.name().unwrap_or("?"), record.start)
}
