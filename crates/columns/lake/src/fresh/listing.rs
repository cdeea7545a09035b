//! Writes a draft's manifests and their list, with one reader's paths.
//!
//! A large table's deletion vectors would take gigabytes for each position. So only a *recipe* is kept for each, which
//! names the cut's vector and has the rows that have ended since, and the vector is made when it is fetched.

use std::sync::Arc;

use anyhow::{Result, ensure};
use base::Lsn;
use futures::{StreamExt, TryStreamExt};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::draft::Share;
use super::{Draft, Maker, Object, Outline, Paths, fingerprint};
use crate::cut::{DataFile, DeletionVector, EndedRows, Stamp};
use crate::extent::{Blob, Extent};
use crate::iceberg::{Content, Manifest, ManifestWriter, puffin};
use crate::reader::Lake;

const VECTORS_AT_ONCE: usize = 64;

/// Every file counts as added by a snapshot with this number, so that a manifest is good for many positions.
const ADDED: Stamp = Stamp(4);

#[derive(Serialize, Deserialize)]
struct Recipe {
    data_file_url: String,
    stored: Option<DeletionVector>,
    ended: Option<Arc<EndedRows>>,
    /// Of the vector, as the manifest has it.
    bytes: u64,
}

impl Recipe {
    async fn of(file: DataFile, data_file_url: String, lake: Arc<Lake>) -> Result<Recipe> {
        let mut recipe =
            Recipe { data_file_url, stored: file.deleted, ended: file.ended, bytes: 0 };
        recipe.bytes = match (&recipe.stored, &recipe.ended) {
            (Some(stored), None) => stored.blob.range.end - stored.blob.range.start,
            _ => puffin::vector_bytes(&*recipe.rows(&lake).await?),
        };
        Ok(recipe)
    }

    async fn rows(&self, lake: &Lake) -> Result<Arc<RoaringBitmap>> {
        let mut rows = lake.rows_of(self.stored.as_ref()).await?;
        if let Some(ended) = &self.ended {
            let all = Arc::make_mut(&mut rows);
            *all |= &ended.rows;
            all.optimize();
        }
        Ok(rows)
    }
}

impl Maker {
    /// The manifest list, for the snapshot with this stamp.
    pub async fn list(
        &self,
        draft: &Draft,
        paths: &Paths,
        stamp: Stamp,
        position: Lsn,
    ) -> Result<Extent> {
        let writer = ManifestWriter { warehouse: &paths.warehouse, schema: &draft.schema, stamp };
        let (mut data, mut deletes) = (Vec::new(), Vec::new());
        for share in &draft.shares {
            let paths = &paths.of_share(share);
            let files = self.as_served(share, paths).await?;
            data.push(self.manifest(Content::Data, &files, draft, paths)?);
            if files.iter().any(|file| file.deleted.is_some()) {
                deletes.push(self.manifest(Content::Deletes, &files, draft, paths)?);
            }
        }
        self.shelf.put(&writer.list(position, 0, data.iter().chain(&deletes))?)
    }

    /// The Puffin file that a recipe stands for.
    pub async fn vector(&self, recipe: &Blob) -> Result<Vec<u8>> {
        let recipe = self.shelf.read(&recipe.extent, recipe.range.clone()).await?;
        let recipe: Recipe = postcard::from_bytes(&recipe)?;
        let rows = recipe.rows(&self.lake).await?;
        ensure!(puffin::vector_bytes(&rows) == recipe.bytes, "a vector is not as it was listed");
        Ok(puffin::write_vector(&recipe.data_file_url, &rows).0)
    }

    /// Each has its signed path for a key, and a vector with all its dead rows.
    async fn as_served(&self, share: &Share, paths: &Paths) -> Result<Vec<DataFile>> {
        let (mut files, mut owed) = (share.group.files.to_vec(), Vec::new());
        for (at, file) in files.iter_mut().enumerate() {
            // A vector goes by its file's path, so no two files may share one.
            let (contents, source) = (file.contents.clone(), &file.index.key);
            let key = match share.is_on_shelf {
                true => paths.key(Object::Made(contents), &format!("{source}.parquet")),
                false => paths.key(Object::Stored(contents), "data.parquet"),
            };
            if file.live_rows() < file.rows() {
                owed.push((at, file.clone(), paths.warehouse.url(&key)));
            }
            (file.contents.key, file.added, file.deleted) = (key.into(), ADDED, None);
        }
        if owed.is_empty() {
            return Ok(files);
        }

        let lake = self.lake.clone();
        let recipe = move |(at, file, url): (usize, DataFile, String)| {
            let (rows, recipe) =
                (file.rows() - file.live_rows(), Recipe::of(file, url, lake.clone()));
            async move { anyhow::Ok((at, rows, recipe.await?)) }
        };
        let mut recipes = futures::stream::iter(owed).map(recipe).buffered(VECTORS_AT_ONCE).boxed();
        let (mut pack, mut packed) = (Vec::new(), Vec::new());
        while let Some((at, rows, recipe)) = recipes.try_next().await? {
            let start = pack.len() as u64;
            pack = postcard::to_extend(&recipe, pack)?;
            let file_bytes = puffin::file_bytes(&recipe.data_file_url, recipe.bytes, rows);
            packed.push((at, rows, start..pack.len() as u64, recipe.bytes, file_bytes));
        }
        let pack = self.shelf.put(&pack)?;
        for (at, rows, range, bytes, file_bytes) in packed {
            let key =
                paths.key(Object::Vector(Blob { extent: pack.clone(), range }), "rows.puffin");
            let extent = Extent { key: key.into(), offset: 0, bytes: file_bytes, checksum: 0 };
            let blob = Blob { extent, range: puffin::FIRST_OFFSET..puffin::FIRST_OFFSET + bytes };
            files[at].deleted = Some(DeletionVector { blob, rows, added: ADDED, apart: None });
        }
        Ok(files)
    }

    fn manifest(
        &self,
        content: Content,
        files: &[DataFile],
        Draft { schema, outline: Outline { forms, .. }, .. }: &Draft,
        paths: &Paths,
    ) -> Result<Manifest> {
        let listed = Vec::from_iter(files.iter().map(|file| match content {
            Content::Data => Some(&file.contents.key),
            Content::Deletes => file.deleted.as_ref().map(|vector| &vector.blob.extent.key),
        }));
        let key = fingerprint(&(listed, schema, forms, paths.warehouse.url("")));
        self.manifests.remove_if(&key, |(_, extent)| !self.shelf.renew(extent));
        let write = || {
            let writer = ManifestWriter { warehouse: &paths.warehouse, schema, stamp: ADDED };
            let (mut manifest, contents) = writer.manifest(content, files, forms)?;
            let extent = self.shelf.put(&contents)?;
            manifest.key = paths.key(Object::Made(extent.clone()), "manifest.avro");
            anyhow::Ok((manifest, extent))
        };
        Ok(self.manifests.get_or_insert_with(&key, write)?.0)
    }
}
