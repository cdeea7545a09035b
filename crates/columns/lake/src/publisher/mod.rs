//! Makes the next cut from the newest one, and publishes it.
//!
//! Each table is written by itself, by a [`TableWriter`]. A cut takes those that are done.

mod births;
mod export;
mod family;
mod files;
mod iceberg;
mod images;
mod merge;
mod output;
mod table;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base::{Lsn, Origin};
use rows::{Catalog, Changes, Cursor, TableId};

use crate::bucket::{InFlight, Lost, Uploads};
use crate::cut::{Cut, DataFile, Family, Shown, Stamp, Table, Unfinished};
use crate::cut_object::{self, is_untidy};
use crate::head::{CUTS_PER_PAGE, Deposed, Entry, Head, StoredHead};
use crate::iceberg::{Currency, Warehouse};
use crate::lost_metadata::LostMetadata;
use crate::metrics::METRICS;
use crate::proof::Prover;
use crate::reader::Lake;
use crate::scales::{Evidence, Scales};
use crate::sealed::seal;
pub use births::RowWriter;
use export::{Export, Running};
use family::Families;
pub use files::Mismatch;
pub(crate) use files::OlderFiles;
pub use images::{StripeImage, image_name};
use merge::Merging;
use output::Output;
use table::TableDraft;
pub use table::directory as table_directory;

/// The right to publish, for as long as nobody claims it with a greater generation.
pub struct Publisher {
    lake: Arc<Lake>,
    warehouse: Warehouse,
    head: StoredHead,
    newest: Arc<Cut>,
    /// For each [`Lane`].
    lanes: [InFlight; 3],
    lost_metadata: LostMetadata,
    exporting: Option<Running>,
    /// The last one that is done, for as long as cuts name it or are about to.
    export: Option<Export>,
}

/// Each has its own room for uploads, so that small tables never wait behind large ones, or many.
#[derive(Clone, Copy)]
pub enum Lane {
    Small,
    Large,
    /// For a crowd of tables that have changed at once.
    Many,
}

fn lanes(bytes: u64) -> [InFlight; 3] {
    std::array::from_fn(|_| InFlight::new(bytes))
}

impl Publisher {
    /// Fences every earlier publisher. Fails with [`Deposed`] if a later one was first.
    ///
    /// It waits for [`Lake::vouch`], since the head does not say of which history it is.
    ///
    /// If the head or the newest cut is lost, it begins with no cut, and so writes every table anew.
    pub async fn claim(
        lake: Arc<Lake>,
        warehouse: Warehouse,
        generation: u64,
    ) -> Result<Publisher> {
        let mut head = StoredHead::or_empty(lake.refreshed_head().await)?;
        let mut lost_cut = None;
        let newest = loop {
            ensure!(head.head.generation <= generation, Deposed(head.head.generation));
            lake.vouched().await;
            let (origin, epoch) =
                (head.head.origin.owned_by(lake.identity.owner), lake.identity.epoch);
            // Readers may remember the count of a head that has been lost.
            let claims = match head.head.claims {
                0 => Stamp::ago(Duration::ZERO).0,
                claims => claims + 1,
            };
            let mut claim = Head { origin, epoch, generation, claims, ..Head::clone(&head.head) };
            if claim.newest() == lost_cut.as_ref() {
                (claim.pages, claim.recent) = Default::default();
            }
            head = lake.replace_head(&head, claim.clone()).await?;
            if *head.head != claim {
                continue;
            }
            let Some(entry) = claim.newest() else { break Arc::default() };
            match lake.cut(&entry.extent).await {
                Err(error) if error.downcast_ref().is_some_and(Lost::is_certain) => {
                    tracing::warn!("every table is written anew, since {error:#}");
                    lost_cut = Some(entry.clone());
                }
                cut => break cut?,
            }
        };
        let (lanes, lost_metadata) = (lanes(u64::MAX), LostMetadata::default());
        Ok(Publisher {
            lake,
            warehouse,
            head,
            newest,
            lanes,
            lost_metadata,
            exporting: None,
            export: None,
        })
    }

    /// Bounds what each lane has on its way to the bucket.
    pub fn limit_uploads(&mut self, bytes: u64) {
        self.lanes = lanes(bytes);
    }

    /// Later drafts write these files anew.
    pub fn do_without(&mut self, lost: LostMetadata) {
        self.lost_metadata = lost;
    }

    pub fn newest(&self) -> &Arc<Cut> {
        &self.newest
    }

    /// Begins the cut at a position, with the catalog there.
    pub fn draft(&self, position: Lsn, catalog: Arc<Catalog>) -> Result<Draft<'_>> {
        ensure!(position >= self.newest.position, "a cut at {position} would not be the newest");
        let (stamp, merging) = (self.newest.stamp.successor(), Merging::new());
        let scales = Scales::new(&catalog, &self.newest.tables);
        Ok(Draft {
            publisher: self,
            position,
            stamp,
            catalog,
            scales,
            merging,
            shown: None,
            defers_export: false,
        })
    }

    /// The one write that makes a cut visible. It waits for as long as the store does not answer.
    pub async fn publish(&mut self, uploaded: Uploaded) -> Result<()> {
        let Uploaded { previous, next, cut, .. } = uploaded;
        let found = self.lake.replace_head(&previous, next.clone()).await?;
        ensure!(*found.head == next, Deposed(found.head.generation));
        METRICS.cuts.inc();
        METRICS.live_files.set(cut.files().count() as i64);
        METRICS.deleted_rows.set(cut.files().map(|it| (it.rows() - it.live_rows()) as i64).sum());
        METRICS.export_age_seconds.set(cut.export_age().as_secs() as i64);
        if cut.export_lag.is_none() {
            (self.exporting, self.export) = (None, None);
        }
        (self.head, self.newest) = (found, cut);
        Ok(())
    }

    fn output(&self, position: Lsn, stamp: Stamp, lane: InFlight) -> Output {
        Output {
            lake: self.lake.clone(),
            warehouse: self.warehouse.clone(),
            lost_metadata: self.lost_metadata.clone(),
            position,
            stamp,
            attempt: rand::random(),
            keys: 0,
            entered_files: 0,
            oldest_image: Lsn::MAX,
            uploads: Uploads::within(lane, self.lake.store.clone()),
            defers_export: false,
            packs_vectors: false,
        }
    }
}

/// A cut in the making. Dropping it leaves only objects that nothing refers to.
pub struct Draft<'a> {
    publisher: &'a Publisher,
    position: Lsn,
    stamp: Stamp,
    catalog: Arc<Catalog>,
    scales: Scales,
    merging: Merging,
    shown: Option<Shown>,
    defers_export: bool,
}

/// Brings one table to the position of a draft. It may outlast the draft, and be for a later cut.
pub struct TableWriter {
    table: Arc<rows::Table>,
    base: Option<Arc<Table>>,
    images: Vec<StripeImage>,
    small_files: Vec<DataFile>,
    /// For the decimals of columns, by their numbers.
    evidence: BTreeMap<i16, Evidence>,
    currency: Currency,
    draft: Option<TableDraft>,
    /// Of the objects that it brings, among which may be an export's.
    oldest_stamp: Stamp,
    output: Output,
}

/// A table whose objects are on their way to the bucket.
pub struct Written {
    pub id: TableId,
    pub table: Arc<Table>,
    output: Output,
}

/// A cut that is wholly in the bucket, and that no reader can find yet.
pub struct Uploaded {
    previous: StoredHead,
    next: Head,
    cut: Arc<Cut>,
    /// How many it adds to the lake.
    pub objects: u32,
}

impl Draft<'_> {
    /// The tables of the last cut that need writing even if none of their rows has changed.
    pub fn untidy_tables(&self) -> BTreeSet<TableId> {
        let Cut { catalog, tables, untidy, .. } = &*self.publisher.newest;
        let mut ids = self.catalog.changed_tables(catalog);
        ids.extend(untidy);
        let both = |id: &TableId| self.catalog.table(*id).zip(tables.get(id));
        ids.retain(|id| both(id).is_some_and(|(now, files)| is_untidy(now, files)));
        let is_rescaled =
            |(id, table): &(&TableId, &Arc<Table>)| self.scales.would_change(**id, table);
        ids.extend(tables.iter().filter(is_rescaled).map(|(id, _)| id));
        let mut currencies = BTreeMap::new();
        let is_misnamed = |(id, table): &(&TableId, &Arc<Table>)| {
            let currency = currencies.entry(id.database);
            !table.suits_currency(*currency.or_insert_with(|| Currency::of(&self.catalog, **id)))
        };
        ids.extend(tables.iter().filter(is_misnamed).map(|(id, _)| id));
        ids.extend(tables.iter().filter(|it| it.1.has_outdated_manifest()).map(|(id, _)| id));
        let lacking = self.publisher.newest.tables_that_lack(&self.publisher.lost_metadata);
        ids.extend(lacking.into_iter().filter(|id| both(id).is_some()));
        if !self.defers_export || self.publisher.has_new_export() {
            ids.extend(tables.keys().filter(|id| both(id).is_some_and(|it| !it.1.is_exported())));
        }
        ids
    }

    /// `base` is the table as it was last written. The images enter it if they replace any rows.
    pub fn writer(
        &mut self,
        id: TableId,
        base: Option<Arc<Table>>,
        images: Vec<StripeImage>,
        lane: Lane,
    ) -> Result<TableWriter> {
        let table =
            self.catalog.table(id).with_context(|| format!("{id} is not in the catalog"))?;
        let export = self.publisher.export.as_ref();
        let adopted = export.and_then(|it| Some((it.adopted_by(id, base.as_ref()?)?, it.stamp)));
        let (base, oldest_stamp) =
            adopted.map_or((base, self.stamp), |it| (Some(it.0), it.1.min(self.stamp)));
        let small_files =
            self.merging.choose(base.iter().flat_map(|base| base.files()), &table.columns);
        let (table, output) = (table.clone(), self.output(lane));
        let evidence = self.scales.evidence(id, base.as_deref());
        Ok(TableWriter {
            table,
            base,
            images,
            small_files,
            evidence,
            currency: Currency::of(&self.catalog, id),
            draft: None,
            oldest_stamp,
            output,
        })
    }

    /// Without this, other engines are refused every table that the cut holds back.
    pub fn set_shown(&mut self, shown: Shown) {
        self.shown = Some(shown);
    }

    fn output(&self, lane: Lane) -> Output {
        let lane = self.publisher.lanes[lane as usize].clone();
        Output {
            defers_export: self.defers_export,
            ..self.publisher.output(self.position, self.stamp, lane)
        }
    }

    /// Writes the metadata, and waits until everything is in the bucket.
    ///
    /// `written` has all that was written since the last cut, oldest first, and `cursor` says where
    /// that has left each table. `unfinished` is of the writers that are still at work. The list
    /// of cuts forgets those before `expired`.
    pub async fn finish(
        self,
        cursor: Cursor,
        written: &mut [Written],
        unfinished: Option<Unfinished>,
        expired: Lsn,
    ) -> Result<Uploaded> {
        let mut output = self.output(Lane::Small);
        let Draft { publisher, position, stamp, catalog, mut shown, .. } = self;
        let (previous, base) = (publisher.head.clone(), &publisher.newest);
        let mut tables = base.tables.clone();
        tables.extend(written.iter().map(|it| (it.id, it.table.clone())));
        let mut touched = catalog.changed_tables(&base.catalog);
        touched.extend(written.iter().map(|it| it.id));
        touched.extend(cursor.behind().keys().chain(base.cursor.behind().keys()));
        for &id in &touched {
            let has_rows = catalog.table(id).is_some_and(|it| it.file().is_some());
            if !has_rows || cursor.position_of(id).is_none() {
                tables.remove(&id);
            }
            let is_accounted_for = tables.contains_key(&id) || cursor.behind().contains_key(&id);
            ensure!(is_accounted_for || !has_rows, "{id} is neither written nor held back");
        }

        let (mut families, mut heads) = (BTreeMap::new(), Vec::new());
        let mut writer = Families {
            catalog: &catalog,
            tables: &tables,
            cursor: &cursor,
            base,
            earlier: BTreeMap::new(),
            is_any_behind: false,
        };
        let lacking = base.tables_that_lack(&publisher.lost_metadata);
        let is_touched = |id| touched.contains(&id) || lacking.contains(&id);
        for database in catalog.databases.values() {
            for parent in database.tables.values().filter(|table| Family::is_headed_by(table)) {
                let family = if database.family(parent).iter().any(|it| is_touched(it.id)) {
                    heads.push(parent.id);
                    writer.write(parent.id, &mut output).await?
                } else {
                    base.families.get(&parent.id).cloned()
                };
                families.extend(family.map(|family| (parent.id, family)));
            }
        }
        touched.extend(heads);
        if let Some(shown) = &mut shown {
            let older = families.values().filter(|family| family.whole_at.is_some());
            let members = older.flat_map(|family| &family.members);
            let older = BTreeSet::from_iter(members.chain(cursor.behind().keys()));
            shown.last.retain(|table, _| older.contains(table));
        }

        let mut next = Head::clone(&previous.head);
        next.forget_before(expired);
        if next.recent.len() >= CUTS_PER_PAGE {
            let page = std::mem::take(&mut next.recent);
            let extent = output.upload_and_keep("lake/history", "page", seal(&page)).await;
            let oldest_image = page.iter().map(|it| it.oldest_image).fold(Lsn::MAX, Lsn::min);
            next.pages.push(Entry { extent, oldest_image, ..page[0].clone() });
        }
        let slow = cursor.behind().values().filter(|lag| lag.failure.is_none());
        let slowest = slow.map(|lag| lag.position.unwrap_or_default()).min();
        // The next cut writes such a table anew, and only then can other engines read its column.
        let scales = Scales::new(&catalog, &tables);
        let is_rescaled = |(id, table): (&TableId, &Arc<Table>)| {
            scales.would_change(*id, table) && cursor.failure(*id).is_none()
        };
        let is_any_behind = writer.is_any_behind || tables.iter().any(is_rescaled);
        let reached = if is_any_behind { Lsn::ZERO } else { slowest.unwrap_or(position) };
        let complete_through = reached.max(base.complete_through);
        let is_owed = |(id, table): (&TableId, &Arc<Table>)| {
            !table.is_exported() && cursor.failure(*id).is_none()
        };
        let export_lag = publisher.export_lag().filter(|_| tables.iter().any(is_owed));
        let (untidy, parts) = Default::default();
        let cut = Cut {
            origin: Origin { fingerprint: cursor.fingerprint, ..next.origin },
            position,
            stamp,
            complete_through,
            cursor,
            catalog,
            tables,
            families,
            untidy,
            unfinished,
            shown,
            export_lag,
            doubts_safety: false,
            parts,
        };
        let object = cut_object::write(cut, base, &touched);
        let extent = output.upload_and_keep("lake/cuts", "cut", object).await;

        let (mut objects, mut oldest_image) =
            (0, unfinished.map_or(Lsn::MAX, |it| it.oldest_image));
        for output in written.iter_mut().map(|it| &mut it.output).chain([&mut output]) {
            objects += output.uploads.finish().await? + output.entered_files;
            oldest_image = oldest_image.min(output.oldest_image);
        }
        // The publisher goes on from what any reader would find.
        let cut = publisher.lake.cut(&extent).await?;
        next.recent.push(Entry { position, complete_through, stamp, extent, oldest_image });
        Ok(Uploaded { previous, next, cut, objects })
    }
}

impl TableWriter {
    /// Whether other engines would misread its files under its new columns, or need other decimals. It
    /// must then be reset.
    pub fn is_outdated(&self) -> bool {
        let is_rescaled = |(column, decimal)| self.evidence[&column].decimal() != decimal;
        let base = self.base.as_ref();
        base.is_some_and(|it| !it.suits(&self.table.columns) || it.decimals().any(is_rescaled))
    }

    /// An [unproven](Table::is_unproven) base, which has the table at `position`, is compared with the
    /// pages. Says whether it may be built on.
    pub async fn prove(&mut self, prover: &Prover, position: Lsn) -> Result<bool> {
        let Some(base) = self.base.as_mut().filter(|it| it.is_unproven) else { return Ok(true) };
        let is_sound = prover.is_sound(self.table.id, base, position).await?;
        Arc::make_mut(base).is_unproven = !is_sound;
        Ok(is_sound)
    }

    /// What the cuts that are published before it is done must say of it.
    pub fn unfinished(&self) -> Unfinished {
        let oldest_image = self.images.iter().map(|it| it.position).fold(Lsn::MAX, Lsn::min);
        Unfinished { stamp: self.oldest_stamp, oldest_image }
    }

    /// Comes first. After a reset all the table's rows follow, and otherwise its changes since `base`.
    pub async fn begin(&mut self, is_reset: bool) -> Result<()> {
        let (id, columns) = (self.table.id, self.table.columns.clone());
        ensure!(is_reset || self.base.is_some(), "{id} is not in the last cut and was not reset");
        ensure!(is_reset || !self.is_outdated(), "the files of {id} are outdated");
        let draft =
            TableDraft::new(id, columns, self.base.clone(), is_reset, self.evidence.clone());
        let draft = self.draft.insert(draft);
        let (images, small) = (self.images.clone(), std::mem::take(&mut self.small_files));
        if is_reset { Ok(()) } else { draft.compact(images, small, &mut self.output).await }
    }

    pub async fn apply(&mut self, changes: Changes) -> Result<()> {
        self.draft.as_mut().context("it has not begun")?.apply(changes, &mut self.output).await
    }

    /// It may be given the new rows of any stripes that no other is given from now on. `None` before the first new row.
    pub fn helper(&self) -> Option<RowWriter> {
        self.draft.as_ref()?.helper(&self.output)
    }

    pub async fn take_in(&mut self, helper: RowWriter) -> Result<()> {
        self.draft.as_mut().context("it has not begun")?.take_in(helper, &mut self.output).await
    }

    /// Comes after the last changes. If some numeric would fit only another decimal, the writer should
    /// begin again with a reset, and then chooses that one.
    pub async fn should_begin_again(&mut self) -> Result<bool> {
        let draft = self.draft.as_mut().context("it has not begun")?;
        let better = draft.better_evidence(&mut self.output).await?;
        Ok(better.map(|better| self.evidence = better).is_some())
    }

    pub async fn finish(mut self) -> Result<Written> {
        let table =
            self.draft.context("it has not begun")?.finish(self.currency, &mut self.output).await?;
        Ok(Written { id: self.table.id, table, output: self.output })
    }
}
