//! Compares some blocks of one table at two positions, slot by slot.

use std::sync::Arc;

use pgformat::PAGE_BYTES;
use pgformat::heap::{HeapAddress, HeapPage};
use pgformat::page::PageBytes;
use pgformat::relation::{BlockNumber, Fork};

use super::plan::Comparison;
use super::{Piece, Place, Progress};
use crate::cursor::Unsettled;
use crate::{Error, Gatherer, Pages, Portion, TableId};

const PAST_EVERY_ROW: HeapAddress = HeapAddress { block: BlockNumber::MAX, slot: u16::MAX };

#[derive(Clone)]
pub struct Task {
    pub(super) comparison: Arc<Comparison>,
    /// Ascending, and at least one.
    pub(super) blocks: Vec<BlockNumber>,
    /// Addresses before this are left out.
    pub(super) first: HeapAddress,
}

struct Findings<'a> {
    ended: Vec<HeapAddress>,
    born: Gatherer<'a>,
    unsettled: Unsettled,
}

impl Task {
    pub fn table(&self) -> TableId {
        self.comparison.table.id
    }

    pub fn blocks(&self) -> usize {
        self.blocks.len()
    }

    /// What is left of the task after its piece.
    pub fn rest(&self, progress: &Progress) -> Option<Task> {
        let first = progress.next.address;
        let blocks = self.blocks[self.blocks.partition_point(|it| *it < first.block)..].to_vec();
        (!blocks.is_empty()).then(|| Task { comparison: self.comparison.clone(), blocks, first })
    }

    /// An error is the source's: a table that cannot be read gives a piece that says so.
    pub fn run(&self, pages: &mut dyn Pages, portion: Portion) -> anyhow::Result<Piece> {
        match self.compare(pages, portion) {
            Ok(piece) => Ok(piece),
            Err(Error::Source(error)) => Err(error),
            Err(Error::Unreadable(why)) => {
                let born = self.gatherer(portion).finish();
                Ok(Piece { ended: Vec::new(), born, progress: self.failure(why) })
            }
        }
    }

    pub fn failure(&self, why: String) -> Progress {
        let next = Place { table: self.table(), address: PAST_EVERY_ROW };
        Progress { next, unsettled: Unsettled::default(), failure: Some(why) }
    }

    fn gatherer(&self, portion: Portion) -> Gatherer<'_> {
        let Comparison { table, after, .. } = &*self.comparison;
        Gatherer::new(table, after.position, after.ledger.state(), portion)
    }

    fn compare(&self, pages: &mut dyn Pages, portion: Portion) -> Result<Piece, Error> {
        let Comparison { storage, before, after, .. } = &*self.comparison;
        let born = self.gatherer(portion);
        let mut findings = Findings { ended: Vec::new(), born, unsettled: Unsettled::default() };
        let (mut old, mut new) = ([0; PAGE_BYTES], [0; PAGE_BYTES]);
        let mut next = self.first;

        for &block in &self.blocks {
            let page = storage.file.fork(Fork::Main).page(block);
            if let Some(before) = before {
                pages.read(page, before.position, &mut old)?;
                new = old;
                pages.advance(page, before.position, after.position, &mut new)?;
            } else {
                pages.read(page, after.position, &mut new)?;
            }
            let stop = self.compare_page(block, &old, &new, &mut findings, pages);
            if let Some(first) =
                stop.map_err(|error| error.within(format_args!("block {block}")))?
            {
                return Ok(self.piece(findings, first));
            }
            next = HeapAddress { block: block + 1, slot: 0 };
        }
        Ok(self.piece(findings, next))
    }

    /// Returns the address to go on from, if the piece is full before the page's end.
    fn compare_page(
        &self,
        block: BlockNumber,
        old: &PageBytes,
        new: &PageBytes,
        findings: &mut Findings,
        pages: &mut dyn Pages,
    ) -> Result<Option<HeapAddress>, Error> {
        let Comparison { table, before, after, .. } = &*self.comparison;
        let old_state = before.as_ref().map(|before| before.ledger.state());
        let new_state = after.ledger.state();
        let (old, new) = (HeapPage::new(old)?, HeapPage::new(new)?);
        let mut last_awaited = None;

        for slot in 1..=old.slots().max(new.slots()) {
            let address = HeapAddress { block, slot };
            if address < self.first {
                continue;
            }
            if findings.born.is_full() {
                return Ok(Some(address));
            }
            let mut was = None;
            if let Some((tuple, state)) = old.tuple(slot)?.zip(old_state) {
                was = tuple.visibility(state)?.is_visible.then_some(tuple);
            }
            let mut is = None;
            if let Some(tuple) = new.tuple(slot)? {
                let visibility = tuple.visibility(new_state)?;
                is = visibility.is_visible.then_some(tuple);
                if let Some(xid) = visibility.awaits
                    && last_awaited.replace(xid) != Some(xid)
                {
                    findings.unsettled.add(xid, table.id, block);
                }
            }
            if was.zip(is).is_some_and(|(was, is)| was.is_same_version_as(is)) {
                continue;
            }
            if was.is_some() {
                findings.ended.push(address);
            }
            if let Some(tuple) = is {
                findings.born.push(address, tuple, pages)?;
            }
        }
        Ok(None)
    }

    fn piece(&self, Findings { ended, born, unsettled }: Findings, next: HeapAddress) -> Piece {
        let (table, born) = (self.table(), born.finish());
        Piece {
            ended,
            born,
            progress: Progress { next: Place { table, address: next }, unsettled, failure: None },
        }
    }
}
