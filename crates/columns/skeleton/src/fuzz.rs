//! Ways in for the crate `fuzz`, behind the checksums.

use std::slice;

use bytes::Bytes;
use lake::Extent;
use lake::sealed::seal;
use pgformat::heap::clear_free_space;
use pgformat::page::PageBytes;

use crate::index::Relation;
use crate::stream::{self, BonesReader, BonesWriter};
use crate::{Skeleton, frame, heap};

/// `index` and `bones` are as they are before compression. `data` must be the real Parquet.
pub fn rebuild(index: &[u8], bones: &[u8], data: impl Iterator<Item = Bytes>) -> Option<()> {
    let bones = Bytes::from(zstd::encode_all(bones, -5).ok()?);
    let _ = crate::unpack_pages(&bones);
    let mut skeleton: Skeleton = postcard::from_bytes(index).ok()?;
    *skeleton.sections.first_mut()?.extents.first_mut()? = Extent::whole("bones", &bones);
    let sealed = seal(&skeleton);
    let skeleton = Skeleton::parse(&Extent::whole("index", &sealed), &sealed).ok()?;
    if let Relation::Heap(descriptor) = &skeleton.relation {
        heap::homes(descriptor, &bones).ok()?;
    }
    skeleton.rebuild(0, &Vec::from_iter([bones].into_iter().chain(data))).ok().map(drop)
}

/// Any bytes at all come back, as an index's page and as a table's that has no rows.
pub fn frame(page: &PageBytes) {
    crate::pack_pages(slice::from_ref(page)).expect("any page can be packed");
    let mut bones = BonesWriter::default();
    frame::write(0, slice::from_ref(page), &[], &[], &mut bones).expect("any page has a frame");
    let plain = stream::unpack(&bones.pack().expect("it packs")).expect("it unpacks");
    let mut expected = *page;
    clear_free_space(&mut expected);
    assert!(frame::read(0..1, &[], &mut BonesReader::new(&plain)) == Ok(vec![expected]));
}
