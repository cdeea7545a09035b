//! The files that hold a table's rows of the last cut, as the next one deletes and moves those rows.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Result, bail};
use base::Lsn;
use futures::{Stream, StreamExt, TryStreamExt};
use roaring::RoaringBitmap;
use rows::{HeapAddress, TableId};

use crate::cut::{DataFile, Group, LiveInStripe};
use crate::data_file::FileIndex;
use crate::metrics::METRICS;
use crate::reader::Lake;

const LOOKUPS_AT_ONCE: usize = 256;

/// The lake and the pages disagree, which only a defect can cause.
#[derive(Debug, thiserror::Error)]
#[error("{sought} rows of {table} are sought, and the lake has {found} at their addresses")]
pub struct Mismatch {
    pub table: TableId,
    sought: usize,
    found: u64,
}

pub struct OlderFiles {
    table: TableId,
    pub groups: Vec<Group>,
    /// New files with old rows: images, and what small files were merged into.
    moved: Vec<DataFile>,
    /// For each file that has lost a row.
    remains: HashMap<Arc<str>, Remains>,
}

#[derive(Default)]
pub struct Remains {
    /// The rows that it has lost since the last cut.
    pub lost: RoaringBitmap,
    /// If there is none, the file leaves the table.
    pub live: Arc<[LiveInStripe]>,
}

/// A file with what it takes to find its rows, as the last cut left them.
struct Opened {
    key: Arc<str>,
    position: Lsn,
    index: Arc<FileIndex>,
    deleted: Arc<RoaringBitmap>,
}

impl OlderFiles {
    pub fn new(table: TableId, groups: Vec<Group>) -> OlderFiles {
        OlderFiles { table, groups, moved: Vec::new(), remains: HashMap::new() }
    }

    /// Those that still have a live row.
    pub fn all(&self) -> impl Iterator<Item = &DataFile> {
        let all = self.groups.iter().flat_map(|group| group.files.iter()).chain(&self.moved);
        all.filter(|file| self.remains.get(&file.contents.key).is_none_or(|it| !it.live.is_empty()))
    }

    pub fn is_unchanged(&self) -> bool {
        self.moved.is_empty() && self.remains.is_empty()
    }

    pub fn has_lost_rows(&self, file: &DataFile) -> bool {
        self.remains.contains_key(&file.contents.key)
    }

    pub fn take_remains(&mut self, file: &DataFile) -> Option<Remains> {
        self.remains.remove(&file.contents.key)
    }

    pub fn take_moved(&mut self) -> Vec<DataFile> {
        std::mem::take(&mut self.moved)
    }

    /// Deletes the rows at these ascending addresses. An address is in many files, and in all but
    /// one of them its row is deleted already.
    pub async fn delete(&mut self, ended: &[HeapAddress], lake: &Lake) -> Result<()> {
        let files = self.all().filter(|file| file.may_have_any(ended));
        let mut opened = open(files.cloned().collect(), lake);
        let mut found = 0;
        while let Some(file) = opened.try_next().await? {
            let mut rows = RoaringBitmap::new();
            file.index.addresses.find(0..u32::MAX, ended, |row| _ = rows.insert(row));
            found += self.delete_rows(&file, rows).len();
        }
        self.require_found(ended.len(), found)
    }

    /// Whether a live row of these files, which may be new ones, has overflowed in the column.
    pub async fn has_live_overflow(
        &self,
        mut files: Vec<&DataFile>,
        column: i16,
        lake: &Arc<Lake>,
    ) -> Result<bool> {
        let remains = |file: &DataFile| self.remains.get(&file.contents.key);
        let overflowed =
            |file: &DataFile| file.statistics.column(column).map_or(0, |it| it.overflowed);
        files.retain(|it| overflowed(it) > 0 && remains(it).is_none_or(|it| !it.live.is_empty()));
        let deleted_rows = |file: &DataFile| {
            file.rows() - file.live_rows() + remains(file).map_or(0, |it| it.lost.len())
        };
        if files.iter().any(|file| overflowed(file) > deleted_rows(file)) {
            return Ok(true);
        }
        for file in files.into_iter().rev() {
            let mut rows = lake.open_file(file).await?.overflowed_rows(column).await?;
            rows -= &*lake.deleted_rows(file).await?;
            remains(file).into_iter().for_each(|it| rows -= &it.lost);
            if !rows.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Puts files that have just the live rows of others in their place.
    pub fn replace(&mut self, files: &[DataFile], successors: Vec<DataFile>) {
        self.remains.extend(files.iter().map(|it| (it.contents.key.clone(), Remains::default())));
        self.moved.extend(successors);
    }

    /// Moves a stripe's live rows that were read up to `position` from some files to others, which
    /// have them at the same addresses. Whatever else those have has ended.
    pub async fn move_stripe(
        &mut self,
        stripe: u32,
        position: Lsn,
        from: Vec<DataFile>,
        to: Vec<DataFile>,
        lake: &Lake,
    ) -> Result<()> {
        // If no row has ended since, files of this stripe alone need not be read. They may be lost.
        let live = |file: &DataFile| match self.remains.get(&file.contents.key) {
            Some(remains) => remains.live.clone(),
            None => file.live.clone(),
        };
        let shares: Vec<_> = from.iter().flat_map(|file| live(file).to_vec()).collect();
        let live_rows: u64 = shares.iter().map(|share| u64::from(share.rows)).sum();
        if from.iter().all(|file| file.position <= position)
            && shares.iter().all(|share| share.stripe == stripe)
            && live_rows == to.iter().map(DataFile::rows).sum::<u64>()
        {
            self.replace(&from, to);
            return Ok(());
        }

        let mut addresses = Vec::new();
        let mut opened = open(from, lake);
        while let Some(file) = opened.try_next().await? {
            let rows = file.index.addresses.rows_of(stripe);
            let is_older = |row: &u32| file.index.position_of(*row, file.position) <= position;
            let moving = self.delete_rows(&file, rows.clone().filter(is_older).collect());
            let all = file.index.addresses.of_rows(rows);
            addresses.extend(all.filter(|(row, _)| moving.contains(*row)).map(|(_, it)| it));
        }
        addresses.sort_unstable();

        let mut found = 0;
        let mut opened = open(to.clone(), lake);
        while let Some(file) = opened.try_next().await? {
            let mut ended = RoaringBitmap::new();
            let rows = ended.insert_range(0..file.index.addresses.rows());
            file.index.addresses.find(0..u32::MAX, &addresses, |row| _ = ended.remove(row));
            found += rows - self.delete_rows(&file, ended).len();
        }
        self.moved.extend(to);
        self.require_found(addresses.len(), found)
    }

    /// Gives those of the rows that were live.
    fn delete_rows(&mut self, file: &Opened, mut rows: RoaringBitmap) -> RoaringBitmap {
        let before = self.remains.get(&file.key).map(|it| it.lost.clone()).unwrap_or_default();
        rows -= &*file.deleted;
        rows -= &before;
        if !rows.is_empty() {
            let lost = before | &rows;
            let live = file.index.live_by_stripe(&(&*file.deleted | &lost), file.position);
            self.remains.insert(file.key.clone(), Remains { lost, live });
        }
        rows
    }

    fn require_found(&self, sought: usize, found: u64) -> Result<()> {
        if found != sought as u64 {
            METRICS.mismatches.inc();
            bail!(Mismatch { table: self.table, sought, found });
        }
        Ok(())
    }
}

fn open(files: Vec<DataFile>, lake: &Lake) -> impl Stream<Item = Result<Opened>> + Unpin {
    let open_one = move |file: DataFile| async move {
        let index = file.index.as_blob();
        let (index, deleted) = tokio::try_join!(lake.file_index(&index), lake.deleted_rows(&file))?;
        Ok(Opened { key: file.contents.key, position: file.position, index, deleted })
    };
    futures::stream::iter(files).map(open_one).buffer_unordered(LOOKUPS_AT_ONCE)
}
