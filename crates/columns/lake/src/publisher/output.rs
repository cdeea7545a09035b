//! Where the objects of one table go, or a cut's own.

use std::sync::Arc;

use base::Lsn;

use crate::bucket::Uploads;
use crate::cut::{DataFile, Group, Stamp, Table};
use crate::extent::Extent;
use crate::iceberg::Warehouse;
use crate::lost_metadata::{LostMetadata, checked_extension};
use crate::reader::Lake;

pub struct Output {
    pub lake: Arc<Lake>,
    pub warehouse: Warehouse,
    pub lost_metadata: LostMetadata,
    pub position: Lsn,
    pub stamp: Stamp,
    /// Keeps this attempt's objects apart from those of any other with the same stamp.
    pub attempt: u64,
    pub keys: u32,
    /// Of images, which others have uploaded.
    pub entered_files: u32,
    pub oldest_image: Lsn,
    pub uploads: Uploads,
    /// Iceberg's files are left to an export beside the cuts.
    pub defers_export: bool,
    /// For such an export, which has too many vectors for our own readers to fetch one by one.
    pub packs_vectors: bool,
}

impl Output {
    /// For another task's objects of the same table.
    pub fn beside(&self) -> Output {
        Output {
            lake: self.lake.clone(),
            warehouse: self.warehouse.clone(),
            lost_metadata: self.lost_metadata.clone(),
            attempt: rand::random(),
            uploads: self.uploads.beside(),
            ..*self
        }
    }

    pub fn new_key(&mut self, directory: &str, extension: &str) -> String {
        self.keys += 1;
        let (stamp, attempt, number) = (self.stamp.0, self.attempt, self.keys);
        format!("{directory}/{stamp:016x}-{attempt:016x}-{number}.{extension}")
    }

    pub async fn upload_metadata(
        &mut self,
        table_directory: &str,
        extension: &str,
        bytes: Vec<u8>,
    ) -> String {
        let extension = checked_extension(&bytes, extension);
        let key = self.new_key(&format!("{table_directory}/metadata"), &extension);
        self.uploads.start(&key, bytes.into()).await;
        key
    }

    pub fn is_any_lost<'k>(&self, keys: impl IntoIterator<Item = &'k str>) -> bool {
        keys.into_iter().any(|key| self.lost_metadata.contains(key))
    }

    pub fn forget_lost_manifests(&self, group: &mut Group) {
        for manifest in [&mut group.data_manifest, &mut group.delete_manifest] {
            manifest.take_if(|it| it.is_outdated() || self.lost_metadata.contains(&it.key));
        }
    }

    pub fn lacks_export(&self, table: &Table) -> bool {
        !table.is_exported()
            || self.is_any_lost(table.metadata_keys())
            || table.has_outdated_manifest()
            || table.files().any(DataFile::has_shared_vector)
    }

    /// For what the publisher will read again.
    pub async fn upload_and_keep(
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
