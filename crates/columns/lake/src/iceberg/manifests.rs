//! The Avro files of a snapshot: manifests of data files and of deletion vectors, and their list.

use std::sync::LazyLock;

use anyhow::Result;
use apache_avro::{Codec, Writer};
use base::Lsn;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::schema::ADDRESS_ID;
use super::{Schema, Warehouse};
use crate::cut::{DataFile, Stamp};
use crate::data_file::{Form, Forms};
use crate::statistics::Bound;

static MANIFEST_ENTRY: LazyLock<apache_avro::Schema> =
    LazyLock::new(|| parse(include_str!("manifest_entry.avsc")));
static MANIFEST_FILE: LazyLock<apache_avro::Schema> =
    LazyLock::new(|| parse(include_str!("manifest_file.avsc")));

fn parse(text: &str) -> apache_avro::Schema {
    apache_avro::Schema::parse_str(text).expect("the schema is part of the program")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Data = 0,
    Deletes = 1,
}

/// What a manifest list says of a manifest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub key: String,
    bytes: u64,
    content: Content,
    written: Stamp,
    oldest_file: Stamp,
    added: Count,
    existing: Count,
    /// Only an earlier release's manifests have their rows' ids in them.
    first_row_id: Option<i64>,
}

impl Manifest {
    /// Whether an earlier release wrote it. Its row ids may be another's too, a file in it may have its vector's
    /// sequence number, and the address has no bounds.
    pub fn is_outdated(&self) -> bool {
        self.first_row_id.is_some()
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Count {
    files: i32,
    rows: i64,
}

/// Writes for one snapshot of one table.
pub struct ManifestWriter<'a> {
    pub warehouse: &'a Warehouse,
    pub schema: &'a Schema,
    pub stamp: Stamp,
}

impl ManifestWriter<'_> {
    /// The manifest of these files, or of their deletion vectors. It has no key yet.
    pub fn manifest(
        &self,
        content: Content,
        files: &[DataFile],
        forms: &Forms,
    ) -> Result<(Manifest, Vec<u8>)> {
        let entries: Vec<_> = match content {
            Content::Data => files.iter().map(|file| self.data_entry(file, forms)).collect(),
            Content::Deletes => files.iter().filter_map(|file| self.vector_entry(file)).collect(),
        };
        let header = [
            ("schema", self.schema.to_json().to_string()),
            ("schema-id", self.schema.id.to_string()),
            ("partition-spec", "[]".into()),
            ("partition-spec-id", "0".into()),
            ("content", ["data", "deletes"][content as usize].into()),
        ];
        let contents = write(&MANIFEST_ENTRY, &header, &entries)?;
        let count = |status: Status| {
            let entries = entries.iter().filter(|entry| entry.status == status as i32);
            let rows = entries.clone().map(|entry| entry.data_file.record_count).sum();
            Count { files: entries.count() as i32, rows }
        };
        let oldest_file = entries.iter().filter_map(|entry| entry.sequence_number).min();
        let manifest = Manifest {
            key: String::new(),
            bytes: contents.len() as u64,
            content,
            written: self.stamp,
            oldest_file: oldest_file.map_or(self.stamp, |number| Stamp(number as u64)),
            added: count(Status::Added),
            existing: count(Status::Existing),
            first_row_id: None,
        };
        Ok((manifest, contents))
    }

    /// Rows get their ids here, since a partition's manifest is in its parent's list too.
    pub fn list<'m>(
        &self,
        position: Lsn,
        first_row_id: u64,
        manifests: impl Iterator<Item = &'m Manifest>,
    ) -> Result<Vec<u8>> {
        let mut next_row_id = first_row_id as i64;
        let mut number_rows = |manifest: &Manifest| {
            let after = next_row_id + manifest.added.rows + manifest.existing.rows;
            std::mem::replace(&mut next_row_id, after)
        };
        let entry = |manifest: &Manifest| ListEntry {
            manifest_path: self.warehouse.url(&manifest.key),
            manifest_length: manifest.bytes as i64,
            partition_spec_id: 0,
            content: manifest.content as i32,
            sequence_number: manifest.written.0 as i64,
            min_sequence_number: manifest.oldest_file.0 as i64,
            added_snapshot_id: manifest.written.0 as i64,
            added_files_count: manifest.added.files,
            existing_files_count: manifest.existing.files,
            deleted_files_count: 0,
            added_rows_count: manifest.added.rows,
            existing_rows_count: manifest.existing.rows,
            deleted_rows_count: 0,
            partitions: Some(Vec::new()),
            first_row_id: (manifest.content == Content::Data).then(|| number_rows(manifest)),
        };
        let header = [
            ("snapshot-id", self.stamp.0.to_string()),
            ("sequence-number", self.stamp.0.to_string()),
            ("first-row-id", first_row_id.to_string()),
            ("tidemark.lsn", position.to_string()),
        ];
        write(&MANIFEST_FILE, &header, &manifests.map(entry).collect::<Vec<_>>())
    }

    fn data_entry(&self, file: &DataFile, forms: &Forms) -> Entry {
        let (mut values, mut nulls, mut lower, mut upper) = (vec![], vec![], vec![], vec![]);
        for field in &self.schema.fields {
            let number = i16::try_from(field.id).ok();
            let Some(column) = number.and_then(|it| file.statistics.column(it)) else { continue };
            let key = field.id;
            // Readers count the elements of a list, and we count lists.
            if field.kind.is_primitive() {
                values.push(Pair { key, value: file.rows() as i64 });
                nulls.push(Pair { key, value: (column.nulls + column.overflowed) as i64 });
            }
            // Our bounds are of the values as PostgreSQL has them.
            let are_bounded = column.overflowed == 0 && forms.of(column.number) != Form::Trimmed;
            let pair = |bound: &Option<Bound>| {
                let bound = bound.as_ref().filter(|_| are_bounded)?;
                Some(Pair { key, value: ByteBuf::from(field.kind.encode_bound(bound)?) })
            };
            lower.extend(pair(&column.lower));
            upper.extend(pair(&column.upper));
        }
        // A stand-in may have this id. DuckDB 1.4 then fails a filter at these bounds, and would otherwise skip the file.
        for (bounds, bound) in [(&mut lower, 0), (&mut upper, i64::MAX)] {
            bounds.push(Pair { key: ADDRESS_ID, value: ByteBuf::from(bound.to_le_bytes()) });
        }
        let description = FileDescription {
            content: Content::Data as i32,
            file_path: self.warehouse.url(&file.contents.key),
            file_format: "PARQUET",
            record_count: file.rows() as i64,
            file_size_in_bytes: file.contents.bytes as i64,
            value_counts: Some(values),
            null_value_counts: Some(nulls),
            lower_bounds: Some(lower),
            upper_bounds: Some(upper),
            ..FileDescription::default()
        };
        // A vector may come in the same snapshot, and some readers apply it only to rows that are older.
        let sequence_number = Some(file.added.0 as i64 - 1);
        Entry { sequence_number, ..self.entry(file.added, description) }
    }

    fn vector_entry(&self, file: &DataFile) -> Option<Entry> {
        let vector = file.deleted.as_ref()?;
        let (puffin, range) = (&vector.puffin().extent, &vector.puffin().range);
        let description = FileDescription {
            content: Content::Deletes as i32,
            file_path: self.warehouse.url(&puffin.key),
            file_format: "PUFFIN",
            record_count: vector.rows as i64,
            file_size_in_bytes: puffin.bytes as i64,
            referenced_data_file: Some(self.warehouse.url(&file.contents.key)),
            content_offset: Some(range.start as i64),
            content_size_in_bytes: Some((range.end - range.start) as i64),
            ..FileDescription::default()
        };
        Some(self.entry(vector.added, description))
    }

    fn entry(&self, added: Stamp, data_file: FileDescription) -> Entry {
        let status = if added == self.stamp { Status::Added } else { Status::Existing };
        let number = Some(added.0 as i64);
        Entry {
            status: status as i32,
            snapshot_id: number,
            sequence_number: number,
            file_sequence_number: number,
            data_file,
        }
    }
}

fn write<T: Serialize>(
    schema: &apache_avro::Schema,
    header: &[(&str, String)],
    records: &[T],
) -> Result<Vec<u8>> {
    let mut writer = Writer::with_codec(schema, Vec::new(), Codec::Deflate(Default::default()));
    writer.add_user_metadata("format-version".into(), "3")?;
    for (key, value) in header {
        writer.add_user_metadata((*key).into(), value)?;
    }
    for record in records {
        writer.append(apache_avro::to_value(record)?.resolve(schema)?)?;
    }
    Ok(writer.into_inner()?)
}

#[derive(Clone, Copy)]
enum Status {
    Existing = 0,
    Added = 1,
}

// The records of the two schemas, under the specification's names.

#[derive(Serialize)]
struct Entry {
    status: i32,
    snapshot_id: Option<i64>,
    sequence_number: Option<i64>,
    file_sequence_number: Option<i64>,
    data_file: FileDescription,
}

#[derive(Default, Serialize)]
struct FileDescription {
    content: i32,
    file_path: String,
    file_format: &'static str,
    partition: Unpartitioned,
    record_count: i64,
    file_size_in_bytes: i64,
    value_counts: Option<Vec<Pair<i64>>>,
    null_value_counts: Option<Vec<Pair<i64>>>,
    lower_bounds: Option<Vec<Pair<ByteBuf>>>,
    upper_bounds: Option<Vec<Pair<ByteBuf>>>,
    first_row_id: Option<i64>,
    referenced_data_file: Option<String>,
    content_offset: Option<i64>,
    content_size_in_bytes: Option<i64>,
}

#[derive(Default, Serialize)]
struct Unpartitioned {}

#[derive(Serialize)]
struct Pair<T> {
    key: i32,
    value: T,
}

#[derive(Serialize)]
struct ListEntry {
    manifest_path: String,
    manifest_length: i64,
    partition_spec_id: i32,
    content: i32,
    sequence_number: i64,
    min_sequence_number: i64,
    added_snapshot_id: i64,
    added_files_count: i32,
    existing_files_count: i32,
    deleted_files_count: i32,
    added_rows_count: i64,
    existing_rows_count: i64,
    deleted_rows_count: i64,
    partitions: Option<Vec<Unpartitioned>>,
    first_row_id: Option<i64>,
}
