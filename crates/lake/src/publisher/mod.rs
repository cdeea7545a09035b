//! Makes the next cut from the newest one and a difference, and publishes it.

mod family;
mod files;
mod images;
mod merge;
mod table;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, ensure};
use base::Lsn;
use rows::{Catalog, Changes, Cursor, TableId};

use crate::bucket::Uploads;
use crate::cut::{Cut, CutObject, DataFile, Family, Stamp, Table};
use crate::extent::Extent;
use crate::head::{CUTS_PER_PAGE, Deposed, Entry, Head, StoredHead};
use crate::iceberg::{Schema, Warehouse};
use crate::metrics::METRICS;
use crate::reader::Lake;
use crate::sealed::seal;
pub use files::Mismatch;
pub use images::{StripeImage, image_name};
use merge::Merging;
use table::TableDraft;
pub use table::directory as table_directory;

/// The right to publish, for as long as nobody claims it with a greater generation.
pub struct Publisher {
    lake: Arc<Lake>,
    warehouse: Warehouse,
    head: StoredHead,
    newest: Arc<Cut>,
}

impl Publisher {
    /// Fences every earlier publisher. Fails with [`Deposed`] if a later one was first.
    pub async fn claim(
        lake: Arc<Lake>,
        warehouse: Warehouse,
        generation: u64,
    ) -> Result<Publisher> {
        let mut head = lake.refreshed_head().await?;
        while head.head.generation < generation {
            let claim = Head { generation, ..Head::clone(&head.head) };
            head = lake.note_head(head.replace(&*lake.store, claim).await)?;
        }
        ensure!(head.head.generation == generation, Deposed(head.head.generation));
        let newest = match head.head.newest() {
            Some(entry) => lake.cut(&entry.extent).await?,
            None => Arc::default(),
        };
        Ok(Publisher { lake, warehouse, head, newest })
    }

    pub fn newest(&self) -> &Arc<Cut> {
        &self.newest
    }

    /// The tables of the newest cut that have a file or deletion vectors in this object.
    pub fn tables_using(&self, key: &str) -> impl Iterator<Item = TableId> {
        let uses = move |file: &DataFile| file.keys().any(|own| own == key);
        self.newest.tables.iter().filter(move |(_, it)| it.files().any(uses)).map(|(id, _)| *id)
    }

    /// The tables whose files other engines would misread under `catalog`. A difference that leads
    /// there must reset them.
    pub fn outdated_tables(&self, catalog: &Catalog) -> BTreeSet<TableId> {
        let is_outdated = |id: &TableId, table: &Table| {
            let now = catalog.table(*id).filter(|now| now.file().is_some());
            now.is_some_and(|now| !Schema::can_evolve(&table.columns, &now.columns))
        };
        let tables = self.newest.tables.iter();
        tables.filter(|(id, table)| is_outdated(id, table)).map(|(id, _)| *id).collect()
    }

    /// Begins the cut at the far end of a difference from the newest cut.
    pub fn draft(
        &self,
        position: Lsn,
        catalog: Arc<Catalog>,
        reset: BTreeSet<TableId>,
    ) -> Result<Draft> {
        ensure!(position >= self.newest.position, "a cut at {position} would not be the newest");
        ensure!(
            self.outdated_tables(&catalog).is_subset(&reset),
            "a table whose files are outdated at {position} was not reset"
        );
        let output = Output {
            lake: self.lake.clone(),
            warehouse: self.warehouse.clone(),
            position,
            stamp: self.newest.stamp.successor(),
            attempt: rand::random(),
            keys: 0,
            entered_files: 0,
            uploads: Uploads::new(self.lake.store.clone()),
            object: CutObject::default(),
        };
        let (head, base) = (self.head.clone(), self.newest.clone());
        let ((images, finished), merging) = (Default::default(), Merging::new());
        Ok(Draft { output, head, base, catalog, reset, images, merging, current: None, finished })
    }

    /// The one write that makes a cut visible. It waits for as long as the store does not answer.
    pub async fn publish(&mut self, uploaded: Uploaded) -> Result<()> {
        let Uploaded { previous, next, cut, .. } = uploaded;
        let found = self.lake.note_head(previous.replace(&*self.lake.store, next.clone()).await)?;
        ensure!(*found.head == next, Deposed(found.head.generation));
        METRICS.cuts.inc();
        METRICS.cut_seconds.observe(cut.stamp.time().elapsed().unwrap_or_default().as_secs_f64());
        METRICS.live_files.set(cut.files().count() as i64);
        METRICS.deleted_rows.set(cut.files().map(|it| (it.rows() - it.live_rows()) as i64).sum());
        (self.head, self.newest) = (found, cut);
        Ok(())
    }
}

/// A cut in the making. Dropping it leaves only objects that nothing refers to.
pub struct Draft {
    output: Output,
    head: StoredHead,
    base: Arc<Cut>,
    catalog: Arc<Catalog>,
    reset: BTreeSet<TableId>,
    images: BTreeMap<TableId, Vec<StripeImage>>,
    merging: Merging,
    current: Option<TableDraft>,
    finished: BTreeMap<TableId, Arc<Table>>,
}

/// A cut that is wholly in the bucket, and that no reader can find yet.
pub struct Uploaded {
    previous: StoredHead,
    next: Head,
    cut: Arc<Cut>,
    /// How many it adds to the lake.
    pub objects: u32,
}

impl Draft {
    /// Lets these images enter the cut, if they replace any rows. Comes before any changes.
    pub fn offer(&mut self, images: Vec<StripeImage>) {
        images.into_iter().for_each(|it| self.images.entry(it.table).or_default().push(it));
    }

    /// The changes of one table must come together.
    pub async fn apply(&mut self, changes: Changes) -> Result<()> {
        if let Some(done) = self.current.take_if(|draft| draft.id != changes.table) {
            self.finish_table(done).await?;
        }
        let draft = match self.current.take() {
            Some(draft) => draft,
            None => self.start_table(changes.table).await?,
        };
        self.current.insert(draft).apply(changes, &mut self.output).await
    }

    async fn start_table(&mut self, id: TableId) -> Result<TableDraft> {
        ensure!(!self.finished.contains_key(&id), "the changes of {id} came in two parts");
        let Some(table) = self.catalog.table(id) else {
            anyhow::bail!("{id} has changes and is not in the catalog");
        };
        let (base, is_reset) = (self.base.tables.get(&id).cloned(), self.reset.contains(&id));
        ensure!(base.is_some() || is_reset, "{id} is not in the last cut and was not reset");
        let mut draft = TableDraft::new(id, table.columns.clone(), base, is_reset);
        let images = self.images.remove(&id).unwrap_or_default();
        draft.compact(images, &mut self.merging, &mut self.output).await?;
        Ok(draft)
    }

    async fn finish_table(&mut self, draft: TableDraft) -> Result<()> {
        self.finished.insert(draft.id, draft.finish(&mut self.output).await?);
        Ok(())
    }

    /// Writes the metadata, and waits until everything is in the bucket.
    pub async fn finish(mut self, cursor: Cursor) -> Result<Uploaded> {
        if let Some(done) = self.current.take() {
            self.finish_table(done).await?;
        }
        // Tables without changed rows may still be new, emptied or altered.
        let catalog = self.catalog.clone();
        for table in catalog.tables_with_rows() {
            if cursor.failures().contains_key(&table.id) {
                self.finished.remove(&table.id);
            } else if !self.finished.contains_key(&table.id) {
                let unchanged = self.start_table(table.id).await?;
                self.finish_table(unchanged).await?;
            }
        }

        let Draft { mut output, head: previous, base, finished: tables, .. } = self;
        let mut families = BTreeMap::new();
        for database in catalog.databases.values() {
            for parent in database.tables.values().filter(|table| Family::is_headed_by(table)) {
                let family = family::write(database, parent, &tables, &base, &mut output).await?;
                families.extend(family.map(|family| (parent.id, family)));
            }
        }

        let (position, stamp) = (output.position, output.stamp);
        let mut next = Head::clone(&previous.head);
        next.forget_before(*output.lake.expired_before.lock());
        if next.recent.len() >= CUTS_PER_PAGE {
            let page = std::mem::take(&mut next.recent);
            let extent = output.upload_and_keep("lake/history", "page", seal(&page)).await;
            let oldest_image = page.iter().map(|it| it.oldest_image).fold(Lsn::MAX, Lsn::min);
            next.pages.push(Entry { extent, oldest_image, ..page[0].clone() });
        }
        let object = std::mem::take(&mut output.object);
        let object = object.finish(&Cut { position, stamp, cursor, catalog, tables, families });
        let extent = output.upload_and_keep("lake/cuts", "cut", object).await;
        let objects = output.uploads.finish().await? + output.entered_files;
        // The publisher goes on from what any reader would find.
        let cut = output.lake.cut(&extent).await?;
        let entered = cut.files().filter(|file| file.is_image && file.added == stamp);
        let oldest_image = entered.map(|file| file.position).fold(Lsn::MAX, Lsn::min);
        next.recent.push(Entry { position, stamp, extent, oldest_image });
        Ok(Uploaded { previous, next, cut, objects })
    }
}

/// Where the parts of one cut go.
struct Output {
    lake: Arc<Lake>,
    warehouse: Warehouse,
    position: Lsn,
    stamp: Stamp,
    /// Keeps this attempt's objects apart from those of any other with the same stamp.
    attempt: u64,
    keys: u32,
    /// Of images, which others have uploaded.
    entered_files: u32,
    uploads: Uploads,
    object: CutObject,
}

impl Output {
    fn new_key(&mut self, directory: &str, extension: &str) -> String {
        self.keys += 1;
        let (stamp, attempt, number) = (self.stamp.0, self.attempt, self.keys);
        format!("{directory}/{stamp:016x}-{attempt:016x}-{number}.{extension}")
    }

    /// For what the publisher will read again.
    async fn upload_and_keep(
        &mut self,
        directory: &str,
        extension: &str,
        bytes: Vec<u8>,
    ) -> Extent {
        let extent = Extent::whole(self.new_key(directory, extension), &bytes);
        self.lake.cache.insert(&extent, &bytes);
        self.uploads.start(&extent.key, bytes.into()).await;
        extent
    }
}
