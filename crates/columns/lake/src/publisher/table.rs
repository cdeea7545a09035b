//! One table's part of a cut: born rows become data files, and older files lose their ended rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use rows::{Batch, Changes, Column, HeapAddress, TableId};

use super::births::{Births, RowWriter, by_stripe};
use super::files::{OlderFiles, Remains};
use super::{Output, StripeImage, iceberg, images, merge};
use crate::cut::{DataFile, Group, Stamp, Table};
use crate::data_file::Forms;
use crate::iceberg::{Currency, Schema, Snapshot};
use crate::metrics::METRICS;
use crate::reader::Lake;
use crate::scales::{Digits, Evidence};

const FILES_PER_GROUP: usize = 1024;

/// Ended addresses are looked up this many at a time, since each round goes through every file.
const ENDED_PER_ROUND: usize = 1 << 20;

pub struct TableDraft {
    columns: Arc<[Column]>,
    /// For the decimals of columns, by their numbers.
    evidence: BTreeMap<i16, Evidence>,
    /// Chosen with the first row that is written.
    forms: Option<Forms>,
    directory: String,
    base: Option<Arc<Table>>,
    is_reset: bool,
    ended: Vec<HeapAddress>,
    older: OlderFiles,
    born: Births,
}

impl TableDraft {
    pub fn new(
        id: TableId,
        columns: Arc<[Column]>,
        base: Option<Arc<Table>>,
        is_reset: bool,
        evidence: BTreeMap<i16, Evidence>,
    ) -> TableDraft {
        let kept = base.as_ref().filter(|_| !is_reset).map(|base| base.groups.clone());
        TableDraft {
            born: Births::new(columns.clone(), directory(id)),
            columns,
            evidence,
            forms: None,
            directory: directory(id),
            base,
            is_reset,
            ended: Vec::new(),
            older: OlderFiles::new(id, kept.unwrap_or_default()),
        }
    }

    /// The older files bind it to their decimals. Others are chosen to fit the `first` rows.
    fn forms(&mut self, first: Option<&Batch>) -> Forms {
        let kept = self.base.iter().filter(|_| !self.is_reset);
        let bound: BTreeMap<_, _> = kept.flat_map(|base| base.decimals()).collect();
        let choose = |column: &Column| {
            let at = self.columns.iter().position(|it| it.number == column.number);
            let values = first.zip(at).map(|(first, at)| first.values.column(at));
            let digits = values.and_then(|values| Digits::of(values, &column.pg_type));
            self.evidence
                .get(&column.number)
                .cloned()
                .unwrap_or_default()
                .with(None, digits)
                .decimal()
        };
        let decimal = |it: &Column| bound.get(&it.number).copied().unwrap_or_else(|| choose(it));
        self.forms.get_or_insert_with(|| Forms::new(&self.columns, decimal)).clone()
    }

    /// Ends the rows. If they would all fit other decimals than they were given, says what to choose by.
    pub async fn better_evidence(
        &mut self,
        output: &mut Output,
    ) -> Result<Option<BTreeMap<i16, Evidence>>> {
        self.delete_ended(&output.lake).await?;
        self.born.close_file(output).await?;
        let (mut all, mut is_better) = (self.evidence.clone(), false);
        for (column, decimal) in self.forms(None).decimals() {
            let digits = Digits::in_files(self.older.all().chain(&self.born.files), column);
            let evidence = all.remove(&column).unwrap_or_default().with(Some(decimal), digits);
            is_better |= digits.is_some() && evidence.decimal() != decimal;
            all.insert(column, evidence);
        }
        Ok(is_better.then_some(all))
    }

    pub async fn apply(&mut self, changes: Changes, output: &mut Output) -> Result<()> {
        self.ended.extend(changes.ended);
        if self.ended.len() >= ENDED_PER_ROUND {
            self.delete_ended(&output.lake).await?;
        }
        match by_stripe(&changes.born).first() {
            None => return Ok(()),
            Some(first) if self.forms.is_none() => {
                drop(self.forms(Some(&first.conform(&self.columns)?)))
            }
            Some(_) => {}
        }
        let forms = self.forms(None);
        self.born.write(changes.born, &forms, output).await
    }

    /// For some of the new rows. `None` until the first have been written, since those choose the forms.
    pub fn helper(&self, output: &Output) -> Option<RowWriter> {
        let births = Births::new(self.columns.clone(), self.directory.clone());
        Some(RowWriter { births, forms: self.forms.clone()?, output: output.beside() })
    }

    pub async fn take_in(&mut self, mut helper: RowWriter, output: &mut Output) -> Result<()> {
        helper.close().await?;
        self.born.files.append(&mut helper.births.files);
        output.uploads.take_over(helper.output.uploads);
        Ok(())
    }

    /// Comes before any changes, so that those find the rows where this leaves them.
    pub async fn compact(
        &mut self,
        images: Vec<StripeImage>,
        small: Vec<DataFile>,
        output: &mut Output,
    ) -> Result<()> {
        if images.is_empty() && small.is_empty() {
            return Ok(());
        }
        let (lake, forms) = (output.lake.clone(), self.forms(None));
        if let Some(writer) = merge::rewrite(&lake, &small, &self.columns, forms.clone()).await? {
            let latest = small.iter().map(|file| file.position).max().unwrap_or_default();
            let merged = self.born.upload(writer, latest, output).await?;
            self.older.replace(&small, vec![merged]);
        }
        for image in images {
            let is_wanted = !image.replaces(self.older.all()).is_empty();
            if !is_wanted || !image.suits(&self.columns, &forms, &lake).await? {
                continue;
            }
            let entered = images::enter(&image, &mut self.older, &lake).await?;
            output.entered_files += entered as u32;
            output.oldest_image = output.oldest_image.min(image.position);
        }
        Ok(())
    }

    async fn delete_ended(&mut self, lake: &Lake) -> Result<()> {
        let mut ended = std::mem::take(&mut self.ended);
        ended.sort_unstable();
        self.older.delete(&ended, lake).await
    }

    pub async fn finish(mut self, currency: Currency, output: &mut Output) -> Result<Arc<Table>> {
        self.delete_ended(&output.lake).await?;
        self.born.close_file(output).await?;
        let has_same_files =
            !self.is_reset && self.born.files.is_empty() && self.older.is_unchanged();
        let base = self.base.clone();
        if let Some(base) = base.as_ref().filter(|it| has_same_files && it.columns == self.columns)
            && base.suits_currency(currency)
            && (output.defers_export && !base.is_exported() || !output.lacks_export(base))
        {
            return Ok(base.clone());
        }

        METRICS.rewritten_tables.inc_by((self.is_reset && base.is_some()).into());
        let before = base.as_ref().map(|base| &base.snapshot);
        let (mut kept, mut added) = (self.older.groups.clone(), self.older.take_moved());
        kept.iter_mut().for_each(|group| output.forget_lost_manifests(group));
        added.append(&mut self.born.files);
        added.iter_mut().for_each(|file| file.added = output.stamp);
        let (previous, mut overflowed) = (before.map(|before| &before.schema), Vec::new());
        for number in self.columns.iter().map(|column| column.number) {
            // Deleted rows do not come back, so files that had no such row need no second look.
            let older = kept.iter().filter(|_| previous.is_some_and(|it| it.has_overflow(number)));
            let files = Vec::from_iter(older.flat_map(|group| group.files.iter()).chain(&added));
            if self.older.has_live_overflow(files, number, &output.lake).await? {
                overflowed.push(number);
            }
        }
        let forms = self.forms(None);
        let schema = Schema::new(&self.columns, &forms, &overflowed, currency, previous);

        // Compaction empties old groups. Those that have dwindled join the new files.
        let last = kept.len().saturating_sub(1);
        let dwindled = kept.extract_if(..last, |group| group.files.len() < FILES_PER_GROUP / 4);
        let rejoining: Vec<_> = dwindled.flat_map(|group| group.files.to_vec()).collect();
        added.splice(..0, rejoining);

        // New files fill up the last group before they start another.
        let room = kept.last().map_or(0, |last| FILES_PER_GROUP.saturating_sub(last.files.len()));
        let (filling, rest) = added.split_at(room.min(added.len()));
        let mut groups = Vec::new();
        for (number, group) in (1..).zip(&kept) {
            let added = if number == kept.len() { filling } else { &[] };
            groups.extend(self.next_group(Some(group), added, output.stamp));
        }
        for added in rest.chunks(FILES_PER_GROUP) {
            groups.extend(self.next_group(None, added, output.stamp));
        }

        let snapshot =
            Snapshot::after(before, self.directory, schema, &Vec::from_iter(&groups), output.stamp);
        let files = || groups.iter().flat_map(|group| group.files.iter());
        let digits = |(column, _)| Some((column, Digits::in_files(files(), column)?));
        let digits = forms.decimals().filter_map(digits).collect();
        let is_unproven = !self.is_reset && base.as_ref().is_some_and(|it| it.is_unproven);
        let rewritten = base.filter(|_| !self.is_reset).map_or(output.stamp, |it| it.rewritten);
        let table = Table {
            columns: self.columns,
            groups,
            snapshot,
            forms,
            digits,
            rewritten,
            is_unproven,
        };
        Ok(Arc::new(match output.defers_export {
            true => table,
            false => iceberg::export(table, output.position, output).await?,
        }))
    }

    /// The group as it is after this cut, unless none of its rows is left.
    fn next_group(
        &mut self,
        before: Option<&Group>,
        added: &[DataFile],
        stamp: Stamp,
    ) -> Option<Group> {
        let old_files = before.map_or(&[][..], |group| &group.files);
        let all = || old_files.iter().chain(added);
        let has_lost_rows = all().any(|file| self.older.has_lost_rows(file));
        if !has_lost_rows && added.is_empty() {
            return before.cloned();
        }
        let mut files = Vec::from_iter(all().cloned());
        for file in &mut files {
            if let Some(Remains { lost, live }) = self.older.take_remains(file) {
                file.lose(lost, live, stamp);
            }
        }
        files.retain(|file| !file.live.is_empty());

        let has_same_vectors = !has_lost_rows && added.iter().all(|it| it.last_loss().is_none());
        let has_same_files = files.len() == old_files.len() && added.is_empty();
        (!files.is_empty()).then(|| Group {
            data_manifest: before
                .filter(|_| has_same_files)
                .and_then(|it| it.data_manifest.clone()),
            delete_manifest: before
                .filter(|_| has_same_vectors)
                .and_then(|it| it.delete_manifest.clone()),
            ..Group::new(files)
        })
    }
}

pub fn directory(table: TableId) -> String {
    format!("lake/tables/{}/{}", table.database, table.oid)
}
