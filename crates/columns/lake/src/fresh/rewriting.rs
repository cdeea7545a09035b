//! Writes a part of a tail, or a cut's file, as a data file with given columns and forms.
//!
//! The new file has the dead rows too, each in its place. So it serves all later positions, with another
//! deletion vector, and a row is written once however many readers ask. Rows that no position had are never written.

use std::sync::Arc;

use anyhow::Result;
use arrow_array::{ArrayRef, BooleanArray, UInt64Array};
use arrow_buffer::BooleanBuffer;
use roaring::RoaringBitmap;
use rows::{Batch, Column};

use super::{Born, Fingerprint, Maker, fingerprint};
use crate::cut::{DataFile, Stamp};
use crate::data_file::{FileWriter, Forms};
use crate::metrics::METRICS;

const BATCH_ROWS: usize = 8192;

pub enum Source {
    File(Box<DataFile>),
    Born(Arc<dyn Born>),
}

pub struct Rewriting {
    pub source: Source,
    /// The source's table's columns, for each of `columns`.
    pub own: Arc<[Column]>,
    pub columns: Arc<[Column]>,
    pub forms: Forms,
}

impl Maker {
    /// The file is on the shelf. One in which a value has overflowed has only live rows, since a dead
    /// one must not rename its column.
    ///
    /// Two sources can give the same bytes, and so one file on the shelf. Its index's key tells them apart.
    pub(super) async fn rewrite(self: Arc<Self>, it: Rewriting) -> Result<DataFile> {
        let unset = |rows: BooleanBuffer| RoaringBitmap::from_iter((!&rows).set_indices_u32());
        let (identity, never, dead) = match &it.source {
            Source::File(file) => {
                (Ok(&file.contents), RoaringBitmap::new(), self.lake.deleted_rows(file).await?)
            }
            Source::Born(born) => {
                (Err(born.serial()), unset(born.committed()), unset(born.live()).into())
            }
        };
        let key = fingerprint(&(identity, &never, &it.own, &it.columns, &it.forms));
        let mut file = self.write_once(key, &it, &never).await?;
        if dead.len() > never.len() {
            if file.statistics.columns.iter().any(|column| column.overflowed > 0) {
                return self.write_once(fingerprint(&(key, &*dead)), &it, &dead).await;
            }
            let places = (&*dead - &never).into_iter().map(|row| row - never.rank(row) as u32);
            file.lose(places.collect(), file.live.clone(), Stamp::default());
        }
        Ok(file)
    }

    async fn write_once(
        &self,
        key: Fingerprint,
        it: &Rewriting,
        left_out: &RoaringBitmap,
    ) -> Result<DataFile> {
        self.files.remove_if(&key, |file| !self.shelf.renew(&file.contents));
        self.files.get_or_insert_async(&key, self.write(key, it, left_out)).await
    }

    async fn write(
        &self,
        key: Fingerprint,
        it: &Rewriting,
        left_out: &RoaringBitmap,
    ) -> Result<DataFile> {
        // The store may be slow, and a writer's turn is not for waiting.
        let reader = match &it.source {
            Source::File(file) => Some(self.lake.open_whole_file(file).await?),
            Source::Born(_) => None,
        };
        let _turn = self.writers.acquire().await?;
        let mut writer = FileWriter::new(it.columns.clone(), it.forms.clone())?.without_strays();
        // Nothing looks for these rows by their addresses.
        let mut write = |arrays: Vec<ArrayRef>, rows: usize| {
            let first = u64::from(writer.addresses().rows());
            let addresses = UInt64Array::from_iter_values(first..first + rows as u64);
            METRICS.made_rows.inc_by(rows as u64);
            writer.write(&Batch::new(it.columns.clone(), arrays, addresses)?)
        };
        let kept = |rows: std::ops::Range<u32>| {
            BooleanBuffer::from_iter(rows.map(|row| !left_out.contains(row)))
        };
        if let Source::Born(born) = &it.source {
            let all = born.read()?.conform(&it.own)?.values;
            let kept = BooleanArray::new(kept(0..all.num_rows() as u32), None);
            let rows = arrow_select::filter::filter_record_batch(&all, &kept)?;
            write(rows.columns().to_vec(), rows.num_rows())?;
        }
        if let Some(reader) = reader {
            for row_group in 0..reader.row_groups().len() {
                let kept = kept(reader.rows_of(row_group));
                for values in
                    reader.read_selected(row_group.into(), &it.own, kept, BATCH_ROWS).await?
                {
                    values.and_then(|values| write(values.arrays, values.rows))?;
                }
            }
        }
        let (file, contents) = writer.finish(format!("{key:032x}"), Default::default())?;
        Ok(DataFile { contents: self.shelf.put(&contents)?, ..file })
    }
}
