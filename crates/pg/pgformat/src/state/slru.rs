//! The paged arrays behind `pg_xact` and `pg_multixact` (PostgreSQL's SLRUs), shared between snapshots.
//!
//! PostgreSQL indexes them by a 32-bit counter that wraps around. Here the counter has 64 bits, so a
//! page is never used twice, and one that was never written is zeros.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::PAGE_BYTES;
use crate::directory::File;

const PAGES_PER_SEGMENT: usize = 32;
const LAP: u64 = 1 << 32;

static ZEROS: Page = Page([0; PAGE_BYTES]);

/// The number that ends in the 32 bits of `narrow` and is nearest to `near`.
pub(super) fn widen(narrow: u32, near: u64) -> u64 {
    near.saturating_add_signed(narrow.wrapping_sub(near as u32).cast_signed().into())
}

/// A clone costs one pointer a segment. A write after it copies one segment's pointers and one page.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Slru<const ENTRIES_PER_PAGE: u32> {
    /// By the first entry that each holds.
    segments: BTreeMap<u64, Arc<Segment>>,
}

type Segment = [Option<Arc<Page>>; PAGES_PER_SEGMENT];

#[derive(Clone, PartialEq, Eq)]
struct Page([u8; PAGE_BYTES]);

impl<const ENTRIES_PER_PAGE: u32> Slru<ENTRIES_PER_PAGE> {
    const ENTRIES_PER_SEGMENT: u32 = ENTRIES_PER_PAGE * PAGES_PER_SEGMENT as u32;

    /// The page that holds `entry`, and the entry's index in it.
    pub fn page(&self, entry: u64) -> (&[u8; PAGE_BYTES], usize) {
        let segment = self.segments.get(&Self::segment_start(entry));
        let page = segment.and_then(|pages| pages[Self::page_in_segment(entry)].as_deref());
        (&page.unwrap_or(&ZEROS).0, Self::index_in_page(entry))
    }

    pub fn page_mut(&mut self, entry: u64) -> (&mut [u8; PAGE_BYTES], usize) {
        let pages = Arc::make_mut(self.segments.entry(Self::segment_start(entry)).or_default());
        let page = pages[Self::page_in_segment(entry)].get_or_insert_with(|| ZEROS.clone().into());
        (&mut Arc::make_mut(page).0, Self::index_in_page(entry))
    }

    /// Drops the segments that lie wholly before `entry`.
    pub fn forget_before(&mut self, entry: u64) {
        self.segments = self.segments.split_off(&Self::segment_start(entry));
    }

    pub fn memory_bytes(&self) -> usize {
        self.segments.values().flat_map(|pages| pages.iter().flatten()).count() * PAGE_BYTES
    }

    /// The files that hold `entries`. PostgreSQL fails on a page that is missing, so none is.
    pub fn files(&self, directory: &str, entries: RangeInclusive<u64>) -> Vec<File> {
        let last = *entries.end();
        let file = |start| {
            let is_last = start == Self::segment_start(last);
            let count = if is_last { Self::page_in_segment(last) + 1 } else { PAGES_PER_SEGMENT };
            let mut contents = vec![0; count * PAGE_BYTES];
            let pages = self.segments.get(&start).into_iter().flat_map(|pages| pages.iter());
            for (place, page) in contents.chunks_mut(PAGE_BYTES).zip(pages) {
                place.copy_from_slice(&page.as_deref().unwrap_or(&ZEROS).0);
            }
            File::new(Self::path(directory, start), contents)
        };
        Self::segment_starts(entries).map(file).collect()
    }

    /// Takes in what `files` has of `entries`.
    pub fn load(
        &mut self,
        directory: &str,
        entries: RangeInclusive<u64>,
        files: &BTreeMap<String, Bytes>,
    ) {
        for start in Self::segment_starts(entries) {
            let Some(contents) = files.get(&Self::path(directory, start)) else { continue };
            let mut segment = Segment::default();
            for (place, page) in segment.iter_mut().zip(contents.as_chunks().0) {
                *place = (*page != ZEROS.0).then(|| Page(*page).into());
            }
            self.segments.insert(start, segment.into());
        }
    }

    fn segment_starts(entries: RangeInclusive<u64>) -> impl Iterator<Item = u64> {
        // The last segment of a lap is short unless the entries of a page are a power of two.
        let after = |&start: &u64| {
            start.checked_add((LAP - start % LAP).min(Self::ENTRIES_PER_SEGMENT.into()))
        };
        std::iter::successors(Some(Self::segment_start(*entries.start())), after)
            .take_while(move |start| start <= entries.end())
    }

    fn path(directory: &str, entry: u64) -> String {
        format!("{directory}/{:04X}", entry as u32 / Self::ENTRIES_PER_SEGMENT)
    }

    fn segment_start(entry: u64) -> u64 {
        entry - u64::from(entry as u32 % Self::ENTRIES_PER_SEGMENT)
    }

    fn page_in_segment(entry: u64) -> usize {
        (entry as u32 / ENTRIES_PER_PAGE) as usize % PAGES_PER_SEGMENT
    }

    fn index_in_page(entry: u64) -> usize {
        (entry as u32 % ENTRIES_PER_PAGE) as usize
    }
}

impl<const ENTRIES_PER_PAGE: u32> fmt::Debug for Slru<ENTRIES_PER_PAGE> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} pages", self.memory_bytes() / PAGE_BYTES)
    }
}

/// Compressed, because nearly every transaction commits and so nearly every byte is the same.
impl Serialize for Page {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&lz4_flex::compress(&self.0))
    }
}

impl<'de> Deserialize<'de> for Page {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Page, D::Error> {
        let mut page = ZEROS.clone();
        match lz4_flex::decompress_into(&Bytes::deserialize(deserializer)?, &mut page.0) {
            Ok(PAGE_BYTES) => Ok(page),
            _ => Err(de::Error::custom("a page does not decompress")),
        }
    }
}
