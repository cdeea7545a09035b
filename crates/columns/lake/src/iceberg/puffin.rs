//! Deletion vectors, each in a Puffin file of its own.
//!
//! The format lets a file hold many. But DuckDB takes a vector from the start of whatever range of the
//! file it has cached, and so applies the first one to other data files too.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use roaring::RoaringBitmap;
use serde_json::json;

const FILE_MAGIC: &[u8; 4] = b"PFA1";
const VECTOR_MAGIC: &[u8; 4] = &[0xD1, 0xD3, 0x39, 0x64];

/// Where a file's first vector begins.
pub const FIRST_OFFSET: u64 = FILE_MAGIC.len() as u64;

/// The format has 64-bit row numbers. Ours fit in 32: there is one bitmap, and its high half is 0.
const ONE_BITMAP_WITH_KEY_ZERO: &[u8; 12] = &[1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];

/// Iceberg's reserved field id of a row's number in its file.
const POSITION_FIELD: i32 = i32::MAX - 2;

/// A Puffin file, and the vector's place in it.
pub fn write_vector(data_file_url: &str, deleted: &RoaringBitmap) -> (Vec<u8>, Range<u64>) {
    let mut body = [&VECTOR_MAGIC[..], ONE_BITMAP_WITH_KEY_ZERO].concat();
    deleted.serialize_into(&mut body).expect("writing into memory");
    let (length, checksum) = (body.len() as u32, crc32fast::hash(&body));
    let blob = [&length.to_be_bytes()[..], &body, &checksum.to_be_bytes()].concat();
    let footer = footer(data_file_url, blob.len() as u64, deleted.len());
    let (length, flags) = ((footer.len() as u32).to_le_bytes(), [0; 4]);
    let file = [&FILE_MAGIC[..], &blob, FILE_MAGIC, &footer, &length, &flags, FILE_MAGIC].concat();
    (file, FIRST_OFFSET..FIRST_OFFSET + blob.len() as u64)
}

fn footer(data_file_url: &str, vector_bytes: u64, rows: u64) -> Vec<u8> {
    let description = json!({
        "type": "deletion-vector-v1",
        "fields": [POSITION_FIELD],
        "snapshot-id": -1,
        "sequence-number": -1,
        "offset": FIRST_OFFSET,
        "length": vector_bytes,
        "properties": {
            "referenced-data-file": data_file_url,
            "cardinality": rows.to_string(),
        },
    });
    let footer = json!({"blobs": [description], "properties": {"created-by": "Tidemark"}});
    footer.to_string().into_bytes()
}

/// What it takes in its file, with its length and its checksum.
pub fn vector_bytes(deleted: &RoaringBitmap) -> u64 {
    let frame = 2 * size_of::<u32>() + VECTOR_MAGIC.len() + ONE_BITMAP_WITH_KEY_ZERO.len();
    (frame + deleted.serialized_size()) as u64
}

/// Of the file that [`write_vector`] gives.
pub fn file_bytes(data_file_url: &str, vector_bytes: u64, rows: u64) -> u64 {
    let frame = 3 * FILE_MAGIC.len() + 2 * size_of::<u32>();
    (frame + footer(data_file_url, vector_bytes, rows).len()) as u64 + vector_bytes
}

pub fn read_vector(blob: &[u8]) -> Result<RoaringBitmap> {
    let framed = blob.split_first_chunk::<4>().and_then(|(_length, rest)| rest.split_last_chunk());
    let (body, checksum) = framed.context("it is cut short")?;
    ensure!(crc32fast::hash(body) == u32::from_be_bytes(*checksum), "its checksum is wrong");
    let bitmap = body
        .strip_prefix(VECTOR_MAGIC)
        .and_then(|rest| rest.strip_prefix(ONE_BITMAP_WITH_KEY_ZERO))
        .context("it is not one of Tidemark's deletion vectors")?;
    Ok(RoaringBitmap::deserialize_from(bitmap)?)
}
