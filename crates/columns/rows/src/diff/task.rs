//! Compares some blocks of one table at two positions, slot by slot.

use std::sync::Arc;

use base::Lsn;
use pgformat::PAGE_BYTES;
use pgformat::heap::{HeapAddress, HeapPage, Malformed, Tuple};
use pgformat::page::PageBytes;
use pgformat::relation::{BlockNumber, Fork, PageId};
use pgformat::state::{ClusterState, Xid};

use super::plan::{Comparison, Foresight, Subject};
use super::{Piece, Place, Progress, Stop};
use crate::unsettled::{Foreseen, Unsettled};
use crate::{Error, Gatherer, Pages, Portion, TableId};

#[derive(Clone)]
pub struct Task {
    pub(super) comparison: Arc<Comparison>,
    /// Ascending, and at least one.
    pub(super) blocks: Vec<BlockNumber>,
    /// Addresses before this are left out.
    pub(super) first: HeapAddress,
}

/// All that a task's piece depends on.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct TaskKey {
    table: TableId,
    positions: (Option<Lsn>, Lsn),
    foreseen: Option<Xid>,
    first: u64,
    blocks: Vec<BlockNumber>,
    /// For each transaction that the reader holds rows of, on which of the blocks.
    known: Vec<(Xid, Vec<bool>)>,
    ended_columns: Option<Vec<i16>>,
}

struct Findings<'a> {
    ended: Vec<HeapAddress>,
    /// `None` if they are not wanted, or one of them is out of line.
    ended_values: Option<Gatherer<'a>>,
    born: Gatherer<'a>,
    doomed: Vec<HeapAddress>,
    unsettled: Unsettled,
}

/// What a tuple is to a comparison.
#[derive(Clone, Copy, Default)]
struct Verdict<'p> {
    /// Set if it is among the rows that are compared.
    row: Option<Tuple<'p>>,
    /// It is visible, and the foreseen commit would end it.
    is_doomed: bool,
    awaits: Option<Xid>,
}

impl Task {
    pub fn table(&self) -> TableId {
        self.comparison.table.id
    }

    fn place(&self) -> Place {
        self.comparison.place(self.first)
    }

    /// No row of the task lies past this.
    pub fn place_of_last(&self) -> Place {
        let block = self.blocks[self.blocks.len() - 1];
        self.comparison.place(HeapAddress { block, slot: u16::MAX - 1 })
    }

    pub fn blocks(&self) -> usize {
        self.blocks.len()
    }

    /// The pages that it compares, each with a position. Those of TOAST values are not known yet.
    pub fn reads(&self) -> impl Iterator<Item = (PageId, Lsn)> {
        let Comparison { storage, before, after, .. } = &*self.comparison;
        self.blocks.iter().flat_map(move |&block| {
            let page = storage.file.fork(Fork::Main).page(block);
            before.iter().chain([after]).map(move |snapshot| (page, snapshot.position))
        })
    }

    pub fn key(&self) -> TaskKey {
        let Comparison { before, after, ended_columns, .. } = &*self.comparison;
        let known = |it: &Foresight| {
            (it.xid, self.blocks.iter().map(|block| it.blocks.contains(*block)).collect())
        };
        TaskKey {
            table: self.table(),
            positions: (before.as_ref().map(|before| before.position), after.position),
            foreseen: self.place().foreseen,
            first: self.first.to_bits(),
            blocks: self.blocks.clone(),
            known: self.comparison.known().iter().map(known).collect(),
            ended_columns: ended_columns
                .as_ref()
                .map(|all| all.iter().map(|it| it.number).collect()),
        }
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
                Ok(Piece {
                    ended: Vec::new(),
                    born,
                    ended_values: None,
                    progress: self.failure(why),
                })
            }
        }
    }

    pub fn failure(&self, why: String) -> Progress {
        Progress::stopped(self.table(), self.place().foreseen, Stop::Failed(why))
    }

    fn gatherer(&self, portion: Portion) -> Gatherer<'_> {
        let Comparison { table, after, .. } = &*self.comparison;
        Gatherer::new(table, after.position, self.comparison.state_of_new_rows(), portion)
    }

    fn compare(&self, pages: &mut dyn Pages, portion: Portion) -> Result<Piece, Error> {
        let Comparison { storage, before, after, ended_columns, .. } = &*self.comparison;
        let born = self.gatherer(portion);
        // They take no more than the task's pages, and have no say in where its piece ends.
        let ended_values = ended_columns.clone().map(|it| self.gatherer(portion).of_columns(it));
        let (ended, doomed, unsettled) = Default::default();
        let mut findings = Findings { ended, ended_values, born, doomed, unsettled };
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
        let comparison = &*self.comparison;
        let (old, new) = (HeapPage::new(old)?, HeapPage::new(new)?);
        let known: Vec<_> =
            comparison.known().iter().filter(|it| it.blocks.contains(block)).collect();
        let mut last_awaited = None;

        for slot in 1..=old.slots().max(new.slots()) {
            let address = HeapAddress { block, slot };
            if address < self.first {
                continue;
            }
            if findings.born.is_full() {
                return Ok(Some(address));
            }
            let was = old.tuple(slot)?.map(|tuple| comparison.as_held(tuple, &known));
            let is = new.tuple(slot)?.map(|tuple| comparison.as_it_is(tuple));
            let (was, is) =
                (was.transpose()?.unwrap_or_default(), is.transpose()?.unwrap_or_default());
            if let Some(xid) = is.awaits
                && last_awaited.replace(xid) != Some(xid)
            {
                findings.unsettled.add(xid, block);
            }
            match (was.is_doomed, is.is_doomed) {
                (false, true) => findings.doomed.push(address),
                (true, false) => return Err(Malformed("a deletion was taken back").into()),
                _ => {}
            }
            if was.row.zip(is.row).is_some_and(|(was, is)| was.is_same_version_as(is)) {
                continue;
            }
            if let Some(tuple) = was.row {
                findings.ended.push(address);
                findings.ended_values.take_if(|values| !values.is_inline(tuple));
                if let Some(values) = &mut findings.ended_values {
                    values.push(address, tuple, pages)?;
                }
            }
            if let Some(tuple) = is.row {
                findings.born.push(address, tuple, pages)?;
            }
        }
        Ok(None)
    }

    fn piece(&self, findings: Findings, next: HeapAddress) -> Piece {
        let Findings { ended, ended_values, born, doomed, mut unsettled } = findings;
        let (born, next) = (born.finish(), self.comparison.place(next));
        if let Some(xid) = next.foreseen {
            let done = self.blocks.iter().take_while(|block| **block < next.address.block);
            unsettled.foreseen.insert(xid, Foreseen::Blocks(done.collect()));
        }
        unsettled.bound();
        let ended_values = ended_values.filter(|_| !ended.is_empty()).map(Gatherer::finish);
        Piece {
            ended,
            born,
            ended_values,
            progress: Progress { next, doomed, stop: None, unsettled },
        }
    }
}

impl Comparison {
    pub(super) fn place(&self, address: HeapAddress) -> Place {
        let foreseen = match &self.subject {
            Subject::Visible { .. } => None,
            Subject::Foreseen { known, .. } => Some(known.xid),
        };
        Place { table: self.table.id, foreseen, address }
    }

    fn known(&self) -> &[Foresight] {
        match &self.subject {
            Subject::Visible { fulfilled } => fulfilled,
            Subject::Foreseen { known, .. } => std::slice::from_ref(known),
        }
    }

    /// In which the new rows, and so their TOAST chunks, are visible.
    fn state_of_new_rows(&self) -> &ClusterState {
        match &self.subject {
            Subject::Visible { .. } => self.after.ledger.state(),
            Subject::Foreseen { assumed, .. } => assumed,
        }
    }

    /// A tuple of the earlier position. `known` are the transactions foreseen on its block.
    #[inline]
    fn as_held<'p>(
        &self,
        tuple: Tuple<'p>,
        known: &[&Foresight],
    ) -> Result<Verdict<'p>, Malformed> {
        let Some(before) = &self.before else { return Ok(Verdict::default()) };
        let was_visible = tuple.visibility(before.ledger.state())?.is_visible;
        // Each was foreseen by itself, so a row that one adds and another ends is held.
        let mut is_flipped = false;
        for foresight in known {
            is_flipped |= tuple.visibility(&foresight.assumed)?.is_visible != was_visible;
        }
        Ok(self.verdict(tuple, was_visible, was_visible != is_flipped, None))
    }

    /// A tuple of the later position.
    #[inline]
    fn as_it_is<'p>(&self, tuple: Tuple<'p>) -> Result<Verdict<'p>, Malformed> {
        let real = tuple.visibility(self.after.ledger.state())?;
        let assumed = match &self.subject {
            Subject::Visible { .. } => real,
            Subject::Foreseen { assumed, .. } => tuple.visibility(assumed)?,
        };
        Ok(self.verdict(tuple, real.is_visible, assumed.is_visible, assumed.awaits))
    }

    #[inline]
    fn verdict<'p>(
        &self,
        tuple: Tuple<'p>,
        is_visible: bool,
        is_visible_after_commit: bool,
        awaits: Option<Xid>,
    ) -> Verdict<'p> {
        let (is_row, is_doomed) = match self.subject {
            Subject::Visible { .. } => (is_visible_after_commit, false),
            Subject::Foreseen { .. } => {
                (is_visible_after_commit && !is_visible, is_visible && !is_visible_after_commit)
            }
        };
        Verdict { row: is_row.then_some(tuple), is_doomed, awaits }
    }
}
