//! A layer's file with right checksums around any bytes.

use std::io::Write;
use std::ops::ControlFlow;
use std::sync::Arc;

use super::*;
use crate::sealed::seal;

/// `keys` are those that the index gives for the blocks, which are not yet compressed.
pub fn layer(keys: &[u8], blocks: &[&[u8]]) -> Option<()> {
    let keys: Vec<Key> = postcard::from_bytes(keys).ok()?;
    let (mut file, mut offset) = (tempfile::tempfile().ok()?, 0);
    let mut write = |bytes: &[u8]| {
        let extent = Extent { offset, bytes: bytes.len() as u32, checksum: crc32c::crc32c(bytes) };
        file.write_all(bytes).expect("there is room");
        offset += bytes.len() as u64;
        extent
    };
    let extents = blocks.iter().map(|block| write(&lz4_flex::compress_prepend_size(block)));
    let index = Index { blocks: keys.iter().copied().zip(extents).collect(), ..Index::default() };
    let trailer = write(&seal(&index)).to_trailer();
    write(&trailer);
    let layer = Arc::new(postcard::from_bytes(&[0; 64]).expect("zeros are a layer"));

    let reader = Arc::new(LayerReader::open(&layer, file).ok()?);
    let (mut cursor, mut scan) = (Cursor::new(reader.clone()), Scan::new(reader));
    for key in keys.into_iter().take(4) {
        cursor.walk_back(key, |_| ControlFlow::Continue(())).ok()?;
        cursor.all_of(key.page.relation, |_| ()).ok()?;
    }
    while scan.peek().ok()?.is_some() {
        scan.advance();
    }
    Some(())
}
