//! Makes the next cut from the newest one and a difference, and publishes it.

mod family;
mod table;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, ensure};
use base::Lsn;
use rows::{Catalog, Changes, Cursor, TableId};

use crate::bucket::Uploads;
use crate::cut::{Cut, CutObject, DataFile, Family, Table};
use crate::extent::Extent;
use crate::head::{CUTS_PER_PAGE, Deposed, Entry, Head, StoredHead};
use crate::iceberg::{Schema, Warehouse};
use crate::metrics::METRICS;
use crate::reader::{Lake, unix_ms};
use crate::sealed::seal;
pub use table::Mismatch;
use table::TableDraft;

/// A table whose live rows take more than this is never written anew just to tidy it.
const TIDY_BYTES_MAX: u64 = 64 << 20;

/// Tidying waits until it saves this many dead rows, or a file for each this many that it writes.
const TIDY_ROWS: u64 = 32 << 10;
const TIDY_FILES_MIN: u64 = 32;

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
            head = lake.note_head(head.replace(&*lake.store, claim).await);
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

    /// Small tables that have become mostly dead rows or small files. The next difference should
    /// reset them.
    pub fn untidy_tables(&self) -> BTreeSet<TableId> {
        let is_untidy = |table: &Table| {
            let total = |of: fn(&DataFile) -> u64| table.files().map(of).sum::<u64>();
            let (rows, live) = (total(DataFile::rows), total(DataFile::live_rows));
            total(|file| file.contents.bytes * file.live_rows() / file.rows()) <= TIDY_BYTES_MAX
                && (rows - live > live + TIDY_ROWS
                    || total(|_| 1) > TIDY_FILES_MIN + live / TIDY_ROWS)
        };
        self.newest.tables.iter().filter(|(_, table)| is_untidy(table)).map(|(id, _)| *id).collect()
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
        ensure!(position > self.newest.position, "a cut at {position} would not be the newest");
        ensure!(
            self.outdated_tables(&catalog).is_subset(&reset),
            "a table whose files are outdated at {position} was not reset"
        );
        let previous_ms = self.head.head.newest().map_or(0, |entry| entry.unix_ms);
        let output = Output {
            lake: self.lake.clone(),
            warehouse: self.warehouse.clone(),
            position,
            unix_ms: unix_ms().max(previous_ms),
            attempt: rand::random(),
            keys: 0,
            uploads: Uploads::new(self.lake.store.clone()),
            object: CutObject::default(),
        };
        let (head, base) = (self.head.clone(), self.newest.clone());
        Ok(Draft { output, head, base, catalog, reset, current: None, finished: BTreeMap::new() })
    }

    /// The one write that makes a cut visible. It waits for as long as the store does not answer.
    pub async fn publish(&mut self, uploaded: Uploaded) -> Result<()> {
        let Uploaded { previous, next, cut, .. } = uploaded;
        let found = self.lake.note_head(previous.replace(&*self.lake.store, next.clone()).await);
        ensure!(*found.head == next, Deposed(found.head.generation));
        let began_ms = next.newest().map_or(0, |entry| entry.unix_ms);
        METRICS.cuts.inc();
        METRICS.cut_seconds.observe(unix_ms().saturating_sub(began_ms) as f64 / 1000.0);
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
    current: Option<TableDraft>,
    finished: BTreeMap<TableId, Arc<Table>>,
}

/// A cut that is wholly in the bucket, and that no reader can find yet.
pub struct Uploaded {
    previous: StoredHead,
    next: Head,
    cut: Arc<Cut>,
    pub objects: u32,
}

impl Draft {
    /// The changes of one table must come together.
    pub async fn apply(&mut self, changes: Changes) -> Result<()> {
        if let Some(done) = self.current.take_if(|draft| draft.id != changes.table) {
            self.finish_table(done).await?;
        }
        let draft = match self.current.take() {
            Some(draft) => draft,
            None => self.start_table(changes.table)?,
        };
        self.current.insert(draft).apply(changes, &mut self.output).await
    }

    fn start_table(&self, id: TableId) -> Result<TableDraft> {
        ensure!(!self.finished.contains_key(&id), "the changes of {id} came in two parts");
        let Some(table) = self.catalog.table(id) else {
            anyhow::bail!("{id} has changes and is not in the catalog");
        };
        let (base, is_reset) = (self.base.tables.get(&id).cloned(), self.reset.contains(&id));
        ensure!(base.is_some() || is_reset, "{id} is not in the last cut and was not reset");
        Ok(TableDraft::new(id, table.columns.clone(), base, is_reset))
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
                self.finish_table(self.start_table(table.id)?).await?;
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

        let (position, unix_ms) = (output.position, output.unix_ms);
        let mut next = Head::clone(&previous.head);
        if next.recent.len() >= CUTS_PER_PAGE {
            let page = std::mem::take(&mut next.recent);
            let extent = output.upload_and_keep("lake/history", "page", seal(&page)).await;
            next.pages.push(Entry { extent, ..page[0].clone() });
        }
        let object = std::mem::take(&mut output.object);
        let object = object.finish(&Cut { position, cursor, catalog, tables, families });
        let extent = output.upload_and_keep("lake/cuts", "cut", object).await;
        let objects = output.uploads.finish().await?;
        // The publisher goes on from what any reader would find.
        let cut = output.lake.cut(&extent).await?;
        next.recent.push(Entry { position, unix_ms, extent });
        Ok(Uploaded { previous, next, cut, objects })
    }
}

/// Where the parts of one cut go.
struct Output {
    lake: Arc<Lake>,
    warehouse: Warehouse,
    position: Lsn,
    unix_ms: u64,
    /// Keeps this attempt's objects apart from those of any other at the same position.
    attempt: u64,
    keys: u32,
    uploads: Uploads,
    object: CutObject,
}

impl Output {
    fn new_key(&mut self, directory: &str, extension: &str) -> String {
        self.keys += 1;
        let (position, attempt, number) = (self.position.0, self.attempt, self.keys);
        format!("{directory}/{position:016x}-{attempt:016x}-{number}.{extension}")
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
