//! Answers from what is in memory and on local disk: a page, or the ledger, at a position.
//!
//! Nothing here waits for the bucket. A read that lacks layers names them, and
//! [`crate::shard::Shard::read`] fetches them and tries again.

use std::collections::hash_map::Entry as Slot;
use std::io;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use anyhow::{Context, anyhow};
use base::Lsn;
use pageclient::{PAGE_BYTES, Stripe};
use pgformat::redo;
use pgformat::relation::PageId;
use pgformat::state::Timestamp;
use rustc_hash::FxHashMap;

use crate::disk::Disk;
use crate::hindsight::{Hindsight, Marking};
use crate::layer::{Cursor, Damage, Entry, EntryKind, Key, Layer, LayerId, LayerReader, Outline};
use crate::layer_map::{LayerMap, StripeLayers};
use crate::ledger::{JournalEntry, Ledger, Until};
use crate::memtable::MemTable;
use crate::metrics::METRICS;
use crate::relations::{Lifetimes, Origin, RelationChange};

pub type Page = [u8; PAGE_BYTES];

/// One consistent sight of a shard. Cheap to clone.
#[derive(Clone, Default)]
pub struct View {
    /// Everything up to here is in the tables and layers.
    pub applied: Lsn,
    /// Newest first, each beginning where the next ends.
    pub tables: Arc<[Arc<MemTable>]>,
    pub layers: Arc<LayerMap>,
    pub lifetimes: Lifetimes,
}

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("{} layers are not on local disk", .0.len())]
    Absent(Vec<Arc<Layer>>),
    #[error(transparent)]
    Damaged(#[from] Damage),
    #[error("another shard, which holds pages that are needed, does not answer")]
    OtherShardSilent,
    #[error("a split has given these pages to another shard")]
    GivenUp,
    #[error(transparent)]
    Refused(#[from] pageclient::Error),
    #[error("{0:#}")]
    Failed(#[from] anyhow::Error),
}

impl From<io::Error> for ReadError {
    fn from(error: io::Error) -> ReadError {
        ReadError::Failed(error.into())
    }
}

pub struct Reader<'a> {
    pub view: &'a View,
    disk: &'a Disk,
    cursors: FxHashMap<LayerId, Cursor>,
    /// Of each change layer that has been searched, if it had one then.
    outlines: FxHashMap<LayerId, Option<Arc<Outline>>>,
    /// The part of an image that the last page came from. One that gives two in a row is opened.
    last_part: Option<LayerId>,
    chain: Chain,
}

/// A page's versions from the one that is wanted back to one that needs no earlier.
#[derive(Default)]
struct Chain {
    links: Vec<(Lsn, EntryKind, Range<usize>)>,
    bytes: Vec<u8>,
    is_whole: bool,
}

impl<'a> Reader<'a> {
    pub fn new(view: &'a View, disk: &'a Disk) -> Reader<'a> {
        let (cursors, outlines, chain) = Default::default();
        Reader { view, disk, cursors, outlines, last_part: None, chain }
    }

    /// Makes the page as it was at `at`, and returns how many versions that took.
    pub fn page(&mut self, page: PageId, at: Lsn, out: &mut Page) -> Result<usize, ReadError> {
        self.require_readable(at)?;
        self.require_held(page)?;
        if !self.view.lifetimes.exists(page.relation.file, at) {
            return Err(pageclient::Error::NoSuchRelation { relation: page.relation, at }.into());
        }
        self.chain.clear();
        let mut next = Some(Key { page, lsn: at });
        while let Some(key) = next {
            let Some(origin) = self.view.lifetimes.origin(key.page, key.lsn) else { break };
            next = self.gather(key, origin)?;
        }
        out.fill(0);
        self.chain.redo(page, self.descent(page, at), out)?;
        Ok(self.chain.links.len())
    }

    /// Makes the page as it was at `at`, given that `out` holds it as it was at `earlier`.
    pub fn advance_page(
        &mut self,
        page: PageId,
        earlier: Lsn,
        at: Lsn,
        out: &mut Page,
    ) -> Result<(), ReadError> {
        self.require_readable(at)?;
        self.require_held(page)?;
        let (view, since) = (self.view, earlier + 1);
        let stripe = view.layers.stripe(Stripe::of(page));
        let changes_lead_there = earlier >= view.layers.oldest()
            && view.lifetimes.origin(page, at).is_some_and(|origin| origin.since <= earlier)
            && stripe.is_none_or(|layers| layers.image(since, at).is_none());
        if !changes_lead_there {
            return self.page(page, at, out).map(drop);
        }
        self.chain.clear();
        self.gather(Key { page, lsn: at }, Origin { since, copy_of: None })?;
        Ok(self.chain.redo(page, self.descent(page, at), out)?)
    }

    fn descent(&self, page: PageId, at: Lsn) -> redo::Descent {
        match self.view.lifetimes.origin(page, at) {
            Some(Origin { copy_of: Some(_), .. }) => redo::Descent::Copied,
            _ => redo::Descent::Own,
        }
    }

    /// Ingest stops taking a stripe only once the view has given it up, so an earlier view has all of it.
    fn require_held(&self, page: PageId) -> Result<(), ReadError> {
        match self.view.layers.catalog.manifest.has_given_up(Stripe::of(page)) {
            true => Err(ReadError::GivenUp),
            false => Ok(()),
        }
    }

    /// Names all that is absent for a read of a whole stripe, so that it is fetched side by side.
    pub fn require_stripe(&self, stripe: Stripe, at: Lsn) -> Result<(), ReadError> {
        self.require_readable(at)?;
        let origin = self.view.lifetimes.stripe_origin(stripe, at);
        let Some((origin, layers)) = origin.zip(self.view.layers.stripe(stripe)) else {
            return Ok(());
        };
        let needed = || layers.needed(origin.since, at);
        needed().try_for_each(|layer| open(self.disk, layer, needed()).map(drop))
    }

    /// Adds one page's versions to the chain. If they lead back to a copy, returns its source.
    fn gather(&mut self, wanted: Key, origin: Origin) -> Result<Option<Key>, ReadError> {
        let (view, Key { page, lsn: at }) = (self.view, wanted);
        let no_layers = StripeLayers::default();
        let layers = view.layers.stripe(Stripe::of(page)).unwrap_or(&no_layers);
        let image = layers.image(origin.since, at);
        let first = image.map_or(origin.since, |image| image.position() + 1);
        let part = image.and_then(|image| image.part_with(page.block));
        let changes = || {
            let shares = layers.changes(origin.since, at);
            shares.filter(|(_, share)| share.may_have(page.block)).map(|(layer, _)| layer)
        };
        let needed = || part.into_iter().chain(changes());

        // Layers that two replicas made may overlap, so each is read only below the one before.
        let mut newest = wanted;
        for table in view.tables.iter() {
            if table.start < newest.lsn && first <= newest.lsn && !self.chain.is_whole {
                table.walk_back(newest, |entry| self.chain.add_since(first, entry));
                newest.lsn = table.start;
            }
        }
        for layer in changes().rev() {
            if layer.span.start < newest.lsn && first <= newest.lsn && !self.chain.is_whole {
                self.gather_changes(layer, newest, first, needed())?;
                newest.lsn = layer.span.start;
            }
        }
        if let Some(part) = part.filter(|_| !self.chain.is_whole) {
            let is_lone = self.last_part.replace(part.id) != Some(part.id)
                && !self.cursors.contains_key(&part.id);
            let add = |entry: Entry| self.chain.add_since(Lsn::ZERO, entry);
            if !is_lone || self.disk.read_outlined(part, wanted, add)?.is_none() {
                self.gather_from(part, wanted, Lsn::ZERO, needed())?;
            }
        }
        let source = origin.copy_of.filter(|_| image.is_none() && !self.chain.is_whole);
        Ok(source.map(|page| Key { page, lsn: origin.since }))
    }

    fn gather_changes<'l>(
        &mut self,
        layer: &Arc<Layer>,
        newest: Key,
        first: Lsn,
        needed: impl Iterator<Item = &'l Arc<Layer>>,
    ) -> Result<(), ReadError> {
        let (is_first_search, links) =
            (!self.outlines.contains_key(&layer.id), self.chain.links.len());
        let outline = self.outlines.entry(layer.id).or_insert_with(|| self.disk.outline(layer));
        if outline.as_ref().is_some_and(|it| it.rules_out(newest.page)) {
            return Ok(());
        }
        let lacks_outline = outline.is_none();
        self.gather_from(layer, newest, first, needed)?;
        // A read of many pages counts once, and so takes the disk's lock once.
        if lacks_outline && is_first_search && self.chain.links.len() == links {
            METRICS.vain_searches.inc();
            self.disk.note_vain_search(layer);
        }
        Ok(())
    }

    fn gather_from<'l>(
        &mut self,
        layer: &Arc<Layer>,
        newest: Key,
        first: Lsn,
        needed: impl Iterator<Item = &'l Arc<Layer>>,
    ) -> Result<(), ReadError> {
        let (disk, stripe) = (self.disk, Stripe::of(newest.page));
        let excerpt = (!self.cursors.contains_key(&layer.id)).then(|| disk.excerpt(layer, stripe));
        let (whole, layer) = (layer.id, excerpt.as_ref().and_then(Option::as_ref).unwrap_or(layer));
        let slice = |layer: &Layer| disk.slices.get(layer, newest.page);
        let needed = needed.filter(|it| it.id == whole || disk.excerpt(it, stripe).is_none());
        let mut of_slice;
        let cursor = match self.cursors.entry(layer.id) {
            Slot::Occupied(cursor) => cursor.into_mut(),
            Slot::Vacant(slot) => match disk.reader(layer)? {
                Some(reader) => slot.insert(Cursor::new(reader)),
                None => {
                    let absent = needed.filter(|it| !disk.has(it) && slice(it).is_none());
                    let absent = || ReadError::Absent(absent.cloned().collect());
                    of_slice = Cursor::new(slice(layer).ok_or_else(absent)?);
                    &mut of_slice
                }
            },
        };
        // A merged layer's file may go on into a history that a restore has given up.
        let newest = Key { lsn: newest.lsn.min(layer.span.end), ..newest };
        Ok(cursor.walk_back(newest, |entry| self.chain.add_since(first, entry))?)
    }

    /// The ledger at the last record end at or before `at`.
    pub fn ledger(&self, at: Lsn) -> Result<Ledger, ReadError> {
        self.require_readable(at)?;
        let layers = self.view.layers.ledger_layers(at);
        let reader =
            open(self.disk, layers.first().context("there is no snapshot")?, layers.iter())?;
        let mut ledger =
            Ledger::decode(&reader.read_whole()?).context("a snapshot is malformed")?;
        self.advance_ledger(&mut ledger, at)?;
        Ok(ledger)
    }

    /// The position before the first commit after `time`, or else the applied one. Also gives up to where
    /// the log has no marks, which is left to [`Reader::check_unmarked`].
    pub fn position_at_time(&self, time: Timestamp) -> Result<(Lsn, Lsn), ReadError> {
        let ledger = self.ledger_at_first_coming(time)?;
        if ledger.position() >= self.view.applied {
            return Ok((ledger.position(), ledger.unmarked_until));
        }
        let last = self.ledger(self.view.applied)?;
        self.hindsight(time, ledger.position(), ledger.marking, &last)?.verdict()?;
        Ok((ledger.position(), last.unmarked_until))
    }

    /// `DROP DATABASE` takes effect before it commits. If one has done so since the last commit before
    /// `position`, this is where that commit ends, which has the same rows and the database too.
    pub fn before_uncommitted_drop(&self, position: Lsn) -> Result<Lsn, ReadError> {
        let commit = self.ledger(position)?.last_commit_end();
        let Some(commit) = commit.map(|end| end.max(self.view.layers.oldest())) else {
            return Ok(position);
        };
        let mut has_dropped = false;
        self.read_journal(commit, position, |mut end, mut journal| {
            while !journal.is_empty() {
                let entry: JournalEntry;
                (entry, journal) = postcard::take_from_bytes(journal)?;
                end = end + entry.log_bytes;
                has_dropped |= (commit < end && end <= position)
                    && entry.relations.iter().any(RelationChange::drops_database);
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(if has_dropped { commit } else { position })
    }

    /// The ledger there, whether or not the time came again. It needs little of what follows.
    pub fn ledger_at_first_coming(&self, time: Timestamp) -> Result<Ledger, ReadError> {
        let mut ledger = self.snapshot_before(time, Lsn::MAX)?;
        // A snapshot from after a step of the clock would lead to the second coming.
        if let Some(step) = ledger.setbacks.undoing(time, self.view.layers.oldest()) {
            ledger = self.snapshot_before(time, step)?;
        }
        // So would one from after a small step that has no mark.
        while ledger.last_commit > ledger.marking.safely_before(time) {
            let earlier = self.snapshot_before(time, ledger.position())?;
            if earlier.position() >= ledger.position() {
                break;
            }
            ledger = earlier;
        }
        self.advance_to_time(&mut ledger, time)?;
        Ok(ledger)
    }

    /// What the log from `position` to `last`, the applied ledger, says of a time that first came there.
    pub fn hindsight(
        &self,
        time: Timestamp,
        position: Lsn,
        marking: Marking,
        last: &Ledger,
    ) -> Result<Hindsight, ReadError> {
        let applied = self.view.applied;
        let mut hindsight = Hindsight::new(time, position, marking);
        if let Some(setback) = last.setbacks.repeating(time, position) {
            let mut again = self.snapshot_before(time, Lsn::MAX)?;
            if again.position() < setback {
                again = self.ledger(setback)?;
            }
            self.advance_to_time(&mut again, time)?;
            hindsight.hidden = Some(again.position());
        }
        let (mut after, mut horizon) =
            (position, hindsight.horizon(&self.view.layers).min(applied));
        loop {
            self.read_journal(after, horizon, |start, journal| {
                hindsight.see_journal(start, journal).map(ControlFlow::Continue)
            })?;
            if horizon == applied || !hindsight.is_near() {
                break;
            }
            let mut ends = self.view.layers.changes.iter().map(|layer| layer.span.end);
            (after, horizon) =
                (horizon, ends.find(|end| *end > horizon).unwrap_or(applied).min(applied));
        }
        hindsight.is_other_clock |= hindsight.hidden.is_some() || last.setbacks.is_clock_new();
        Ok(hindsight)
    }

    /// A late one that ends before `end`, and whose last commit is not after `time`.
    pub fn snapshot_before(&self, time: Timestamp, end: Lsn) -> Result<Ledger, ReadError> {
        let snapshots = &self.view.layers.snapshots;
        // This node's clock only guesses where to begin. The commits' own times decide.
        let mut first = (snapshots.iter())
            .rposition(|it| time >= it.span.ended_by.into() && it.span.end < end)
            .unwrap_or(0);
        loop {
            let ledger =
                self.ledger(snapshots.get(first).context("there is no snapshot")?.span.end)?;
            if ledger.last_commit <= time {
                return Ok(ledger);
            }
            let earliest = ledger.last_commit;
            first =
                first.checked_sub(1).ok_or(pageclient::Error::TimeOutsideRetention { earliest })?;
        }
    }

    /// A snapshot at a time, so that layers beyond the answer are not fetched.
    pub fn advance_to_time(&self, ledger: &mut Ledger, time: Timestamp) -> Result<(), ReadError> {
        let (ends, from) =
            (self.view.layers.snapshots.iter().map(|it| it.span.end), ledger.position());
        for position in ends.filter(|end| *end > from).chain([self.view.applied]) {
            self.replay(ledger, Until { position, time })?;
            if ledger.position() < position {
                break;
            }
        }
        Ok(())
    }

    /// Moves a ledger forward to the last record end at or before `at`, at the cost of the records
    /// in between. After an error it is somewhere on the way.
    pub fn advance_ledger(&self, ledger: &mut Ledger, at: Lsn) -> Result<(), ReadError> {
        self.replay(ledger, at.into())
    }

    fn replay(&self, ledger: &mut Ledger, until: Until) -> Result<(), ReadError> {
        let after = ledger.position();
        self.read_journal(after, until.position, |start, journal| {
            ledger.replay(start, journal, until)
        })
    }

    /// Visits the pieces of the journal that hold some of (after, at], each with its start.
    pub fn read_journal(
        &self,
        mut after: Lsn,
        at: Lsn,
        mut visit: impl FnMut(Lsn, &[u8]) -> anyhow::Result<ControlFlow<()>>,
    ) -> Result<(), ReadError> {
        self.require_readable(after)?;
        self.require_readable(at)?;
        let layers = self.view.layers.changes_between(after, at);
        for layer in layers.clone() {
            let reader = open(self.disk, layer, layers.clone())?;
            for note in reader.notes() {
                if after < note.end && note.start < at {
                    if visit(note.start, &reader.read_note(note)?)?.is_break() {
                        return Ok(());
                    }
                    after = note.end;
                }
            }
        }
        for table in self.view.tables.iter().rev() {
            while after < at
                && let Some(piece) = table.journal_after(after).filter(|it| it.start < at)
            {
                if visit(piece.start, &piece.bytes)?.is_break() {
                    return Ok(());
                }
                after = piece.end;
            }
        }
        Ok(())
    }

    pub fn require_readable(&self, at: Lsn) -> Result<(), ReadError> {
        let (oldest, applied) = (self.view.layers.oldest(), self.view.applied);
        if at > applied {
            return Err(anyhow!("{at} is past the applied position, {applied}").into());
        }
        if at < oldest {
            return Err(pageclient::Error::OutsideRetention { at, oldest }.into());
        }
        Ok(())
    }
}

/// If the layer is not here, names all the absent ones among `needed`, to be fetched side by side.
pub fn open<'l>(
    disk: &Disk,
    layer: &Arc<Layer>,
    needed: impl Iterator<Item = &'l Arc<Layer>>,
) -> Result<Arc<LayerReader>, ReadError> {
    disk.reader(layer)?
        .ok_or_else(|| ReadError::Absent(needed.filter(|it| !disk.has(it)).cloned().collect()))
}

impl Chain {
    fn clear(&mut self) {
        self.links.clear();
        self.bytes.clear();
        self.is_whole = false;
    }

    fn add_since(&mut self, first: Lsn, entry: Entry) -> ControlFlow<()> {
        if entry.key.lsn < first {
            return ControlFlow::Break(());
        }
        let is_in_order = self.links.last().is_none_or(|(newer, ..)| entry.key.lsn < *newer);
        assert!(is_in_order, "{:?} would be applied twice, or out of order", entry.key);
        let offset = self.bytes.len();
        self.bytes.extend(entry.bytes);
        self.links.push((entry.key.lsn, entry.kind, offset..self.bytes.len()));
        self.is_whole = !entry.kind.needs_earlier_version();
        if self.is_whole { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    fn redo(&self, page: PageId, descent: redo::Descent, out: &mut Page) -> anyhow::Result<()> {
        for (lsn, kind, range) in self.links.iter().rev() {
            let bytes = &self.bytes[range.clone()];
            match kind {
                EntryKind::Page => {
                    *out = bytes.try_into().context("a stored page has the wrong size")?
                }
                EntryKind::Modify | EntryKind::Replace => {
                    redo::apply_to(descent, bytes, page.block, *lsn, out)
                        .with_context(|| format!("cannot redo the change to {page} at {lsn}"))?
                }
            }
        }
        Ok(())
    }
}
