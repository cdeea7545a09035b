//! Derives a table's files for other engines from our own: deletion vectors, manifests and a snapshot.

use std::ops::Range;

use anyhow::Result;
use base::Lsn;
use futures::{StreamExt, TryStreamExt};

use super::Output;
use crate::cut::{DataFile, DeletionVector, Group, Table};
use crate::extent::{Blob, Extent};
use crate::iceberg::{Content, Manifest, ManifestWriter, Snapshot, SnapshotFiles, puffin};
use crate::lost_metadata::checked_extension;

const VECTORS_READ_AT_ONCE: usize = 256;
const PACK_BYTES: usize = 4 << 20;

/// Writes only what the table lacks. Its rows are those at `position`.
pub async fn export(mut table: Table, position: Lsn, output: &mut Output) -> Result<Table> {
    let mut groups = std::mem::take(&mut table.groups);
    for group in &mut groups {
        write_vectors(group, &table.snapshot, output).await?;
        output.forget_lost_manifests(group);
        if group.data_manifest.is_none() {
            group.data_manifest = Some(write_manifest(Content::Data, group, &table, output).await?);
        }
        if group.delete_manifest.is_none() && group.files.iter().any(|it| it.deleted.is_some()) {
            group.delete_manifest =
                Some(write_manifest(Content::Deletes, group, &table, output).await?);
        }
    }
    write_snapshot(&mut table.snapshot, &Vec::from_iter(&groups), position, output).await?;
    Ok(Table { groups, ..table })
}

/// For groups that have their manifests.
pub async fn write_snapshot(
    snapshot: &mut Snapshot,
    groups: &[&Group],
    position: Lsn,
    output: &mut Output,
) -> Result<()> {
    let data = groups.iter().flat_map(|group| &group.data_manifest);
    let manifests = data.chain(groups.iter().flat_map(|group| &group.delete_manifest));
    let list =
        manifest_writer(snapshot, output).list(position, snapshot.first_row_id, manifests)?;
    let manifest_list = output.upload_metadata(&snapshot.directory, "list.avro", list).await;
    let metadata =
        snapshot.metadata(&manifest_list, groups, &output.warehouse, position).to_string();
    let metadata =
        output.upload_metadata(&snapshot.directory, "metadata.json", metadata.into()).await;
    snapshot.files = Some(SnapshotFiles { manifest_list, metadata });
    Ok(())
}

async fn write_vectors(group: &mut Group, snapshot: &Snapshot, output: &mut Output) -> Result<()> {
    let is_owed = |file: &DataFile| {
        file.ended.is_some() || file.has_shared_vector() || output.is_any_lost(file.metadata_key())
    };
    let owed = Vec::from_iter((0..group.files.len()).filter(|at| is_owed(&group.files[*at])));
    if owed.is_empty() {
        return Ok(());
    }
    let (lake, before) = (output.lake.clone(), group.files.clone());
    let (lake, before) = (&lake, &before);
    let read =
        move |at: usize| async move { anyhow::Ok((at, lake.deleted_rows(&before[at]).await?)) };
    let mut vectors = futures::stream::iter(owed).map(read).buffered(VECTORS_READ_AT_ONCE);

    let directory = format!("{}/data", snapshot.directory);
    let (mut files, mut pack) = (before.to_vec(), Pack::default());
    while let Some((at, deleted)) = vectors.try_next().await? {
        let mut deleted = std::sync::Arc::unwrap_or_clone(deleted);
        deleted.optimize();
        let url = output.warehouse.url(&files[at].contents.key);
        let (contents, range) = puffin::write_vector(&url, &deleted);
        let extent = if output.packs_vectors {
            pack.add(at, &contents[range.start as usize..range.end as usize]);
            let key = output.new_key(&directory, &checked_extension(&contents, "puffin"));
            let extent = Extent::whole(key, &contents);
            output.uploads.start(&extent.key, contents.into()).await;
            extent
        } else {
            output.upload_and_keep(&directory, "puffin", contents).await
        };
        let (blob, rows) = (Blob { extent, range }, deleted.len());
        files[at].deleted = Some(DeletionVector { blob, rows, added: snapshot.stamp, apart: None });
        files[at].ended = None;
        if pack.bytes.len() >= PACK_BYTES {
            std::mem::take(&mut pack).upload(&mut files, &directory, output).await;
        }
    }
    if !pack.bytes.is_empty() {
        pack.upload(&mut files, &directory, output).await;
    }
    *group = Group { data_manifest: group.data_manifest.take(), ..Group::new(files) };
    Ok(())
}

/// Vectors side by side, so that our own readers fetch them with one request.
#[derive(Default)]
struct Pack {
    bytes: Vec<u8>,
    /// Each with the place of its data file.
    ranges: Vec<(usize, Range<u64>)>,
}

impl Pack {
    fn add(&mut self, file: usize, vector: &[u8]) {
        let start = self.bytes.len() as u64;
        self.bytes.extend(vector);
        self.ranges.push((file, start..self.bytes.len() as u64));
    }

    async fn upload(self, files: &mut [DataFile], directory: &str, output: &mut Output) {
        let extent = output.upload_and_keep(directory, "vectors", self.bytes).await;
        for (at, range) in self.ranges {
            let vector = files[at].deleted.as_mut().expect("it was given one when it was packed");
            let packed = Blob { extent: extent.clone(), range };
            vector.apart = Some(std::mem::replace(&mut vector.blob, packed));
        }
    }
}

async fn write_manifest(
    content: Content,
    group: &Group,
    table: &Table,
    output: &mut Output,
) -> Result<Manifest> {
    let writer = manifest_writer(&table.snapshot, output);
    let (mut manifest, contents) = writer.manifest(content, &group.files, &table.forms)?;
    manifest.key = output.upload_metadata(&table.snapshot.directory, "avro", contents).await;
    Ok(manifest)
}

fn manifest_writer<'a>(snapshot: &'a Snapshot, output: &'a Output) -> ManifestWriter<'a> {
    ManifestWriter { warehouse: &output.warehouse, schema: &snapshot.schema, stamp: snapshot.stamp }
}
