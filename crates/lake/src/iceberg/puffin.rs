//! Deletion vectors, and the Puffin file that holds those of one table and one cut.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use roaring::RoaringBitmap;
use serde_json::{Value, json};

const FILE_MAGIC: &[u8; 4] = b"PFA1";
const VECTOR_MAGIC: &[u8; 4] = &[0xD1, 0xD3, 0x39, 0x64];

/// The format has 64-bit row numbers. Ours fit in 32: there is one bitmap, and its high half is 0.
const ONE_BITMAP_WITH_KEY_ZERO: &[u8; 12] = &[1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];

/// Iceberg's reserved field id of a row's number in its file.
const POSITION_FIELD: i32 = i32::MAX - 2;

pub struct PuffinWriter {
    contents: Vec<u8>,
    blobs: Vec<Value>,
}

impl PuffinWriter {
    pub fn new() -> PuffinWriter {
        PuffinWriter { contents: FILE_MAGIC.to_vec(), blobs: Vec::new() }
    }

    /// Gives the vector's place in the file.
    pub fn add_vector(&mut self, data_file_url: &str, deleted: &RoaringBitmap) -> Range<u64> {
        let mut body = [&VECTOR_MAGIC[..], ONE_BITMAP_WITH_KEY_ZERO].concat();
        deleted.serialize_into(&mut body).expect("writing into memory");
        let start = self.contents.len() as u64;
        self.contents.extend((body.len() as u32).to_be_bytes());
        self.contents.extend(&body);
        self.contents.extend(crc32fast::hash(&body).to_be_bytes());
        let end = self.contents.len() as u64;
        self.blobs.push(json!({
            "type": "deletion-vector-v1",
            "fields": [POSITION_FIELD],
            "snapshot-id": -1,
            "sequence-number": -1,
            "offset": start,
            "length": end - start,
            "properties": {
                "referenced-data-file": data_file_url,
                "cardinality": deleted.len().to_string(),
            },
        }));
        start..end
    }

    pub fn finish(self) -> Vec<u8> {
        let footer = json!({"blobs": self.blobs, "properties": {"created-by": "Tidemark"}});
        let footer = footer.to_string().into_bytes();
        let (length, flags) = ((footer.len() as u32).to_le_bytes(), [0; 4]);
        [&self.contents[..], FILE_MAGIC, &footer, &length, &flags, FILE_MAGIC].concat()
    }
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
