//! How a stripe's image enters a cut.
//!
//! An image is made at an earlier cut's position, so it has just the stripe's rows of that cut. Those
//! that live on are the stripe's live rows that were read up to that position. They move to the image,
//! and all its other rows are deleted from the start.

use anyhow::Result;
use base::Lsn;
use futures::future::try_join_all;
use rows::{Column, TableId};
use serde::{Deserialize, Serialize};

use super::files::OlderFiles;
use crate::cut::{Cut, DataFile, StoredFile};
use crate::data_file::Forms;
use crate::metrics::METRICS;
use crate::reader::Lake;

/// The rows of one stripe of a table at the position of a cut.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StripeImage {
    pub table: TableId,
    pub stripe: u32,
    pub position: Lsn,
    pub files: Vec<StoredFile>,
}

impl StripeImage {
    /// Which of a table's files would give up rows to this image. It enters only if there are some.
    pub fn replaces<'a>(&self, files: impl IntoIterator<Item = &'a DataFile>) -> Vec<&'a DataFile> {
        let is_older = |file: &&DataFile| {
            file.live_in(self.stripe).is_some_and(|live| live.oldest <= self.position)
        };
        let older: Vec<_> = files.into_iter().filter(is_older).collect();
        let is_own = |file: &&DataFile| self.files.iter().any(|own| own.contents == file.contents);
        if older.iter().any(is_own) { Vec::new() } else { older }
    }

    /// Fetches what a cut needs of the image, if that is not here yet.
    pub async fn load(&self, lake: &Lake) -> Result<Vec<DataFile>> {
        let load = async |stored: &StoredFile| {
            let index = lake.file_index(&stored.index.as_blob()).await?;
            Ok(DataFile { is_image: true, ..DataFile::new(stored.clone(), &index, self.position)? })
        };
        try_join_all(self.files.iter().map(load)).await
    }

    /// Whether it is in the forms that the cut has for its table. This fetches as [`Self::load`] does.
    pub async fn may_enter(&self, cut: &Cut, lake: &Lake) -> Result<bool> {
        let Some(table) = cut.tables.get(&self.table) else { return Ok(false) };
        self.suits(&table.columns, &table.forms, lake).await
    }

    /// Whether its files can lie beside those of a table with these columns and forms. The table may
    /// have been written anew at the image's own position, with others.
    pub(super) async fn suits(
        &self,
        columns: &[Column],
        forms: &Forms,
        lake: &Lake,
    ) -> Result<bool> {
        let suits = async |stored: &StoredFile| {
            let index = lake.file_index(&stored.index.as_blob()).await?;
            let differs = |it: &&Column| index.forms.of(it.number) != forms.of(it.number);
            let is_dropped = |own: &Column| columns.iter().all(|it| it.number != own.number);
            let has_same_forms = index.columns.iter().filter(differs).all(is_dropped);
            anyhow::Ok(has_same_forms && !index.is_of_first_format)
        };
        Ok(try_join_all(self.files.iter().map(suits)).await?.into_iter().all(|it| it))
    }
}

/// For a new image's objects. It tells them from a cut's, and no shard has a part in it.
pub fn image_name(position: Lsn) -> String {
    format!("{:016x}-{:016x}-image", position.0, rand::random::<u64>())
}

/// For an image that replaces some rows. Says how many files have entered.
pub async fn enter(image: &StripeImage, older: &mut OlderFiles, lake: &Lake) -> Result<usize> {
    let replaced: Vec<_> = image.replaces(older.all()).into_iter().cloned().collect();
    older
        .move_stripe(image.stripe, image.position, replaced, image.load(lake).await?, lake)
        .await?;
    METRICS.entered_images.inc();
    Ok(image.files.len())
}
