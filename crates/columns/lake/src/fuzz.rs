//! A way in for the crate `fuzz`, behind the checksums.

use rows::HeapAddress;

use crate::cut::DataFile;
use crate::cut_object::{self, Root, Section};
use crate::data_file::FileIndex;
use crate::head::{Entry, Head};
use crate::iceberg::puffin;
use crate::sealed::without_origin;

/// `plain` is tried as each kind of record, as it is before it is sealed.
pub fn record(plain: &[u8]) -> Option<()> {
    let _ = cut_object::parse_root(plain);
    let _ = postcard::from_bytes::<Section>(plain);
    let _ = postcard::from_bytes::<rows::Catalog>(plain);
    let _ = types::added::reading_format(3, || postcard::from_bytes::<rows::Catalog>(plain));
    let checksum = crc32fast::hash(plain).to_be_bytes();
    let _ = puffin::read_vector(&[&[0; 4], plain, &checksum].concat());
    let _ = postcard::from_bytes::<Head>(plain);
    let _ = without_origin::<Head>(plain);
    let _ = postcard::from_bytes::<Vec<Entry>>(plain);
    let _ = postcard::from_bytes::<Vec<DataFile>>(plain);
    let _ = postcard::from_bytes::<crate::listing::Edit>(plain).map(|it| it.apply(&mut Vec::new()));
    if let Ok(FileIndex { addresses, .. }) = postcard::from_bytes(plain) {
        let _ = (addresses.first(), addresses.last(), addresses.rows_of(0));
        addresses.find(0..addresses.rows(), &[HeapAddress { block: 0, slot: 1 }], drop);
    }
    postcard::from_bytes::<Root>(plain).ok().or(without_origin(plain).ok()).map(drop)
}
