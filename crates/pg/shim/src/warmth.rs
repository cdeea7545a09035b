//! What an incarnation is given so that it need not start cold, and what it notes for the next.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use memmap2::MmapMut;
use nix::sys::memfd::{MFdFlags, memfd_create};

use crate::layout::{HOT_FIELDS, REQUEST_PAGES_MAX};

const ENTRY_BYTES: usize = 4 * HOT_FIELDS.len();
const HUGE_BYTES: usize = 2 << 20;
const FIRST_USER_FILE: u32 = 16_384;
const CHUNK_BLOCKS: u32 = u32::BITS;
const _: () = assert!(CHUNK_BLOCKS as usize == REQUEST_PAGES_MAX);

type Entry = [u32; HOT_FIELDS.len()];

fn entries(bytes: &[u8]) -> impl Iterator<Item = Entry> {
    let entries = bytes.as_chunks::<4>().0.as_chunks::<{ HOT_FIELDS.len() }>().0;
    entries.iter().map(|entry| entry.map(u32::from_le_bytes))
}

/// Chunks of pages, the hottest first, as the shim reads them. No list can make a page wrong.
#[derive(Default)]
pub struct HotPages(pub Vec<u8>);

impl HotPages {
    pub fn count(&self) -> u64 {
        entries(&self.0).map(|[.., blocks]| u64::from(blocks.count_ones())).sum()
    }

    fn hottest(buffers: impl Iterator<Item = Entry>, pages_max: u64) -> HotPages {
        let mut chunks = HashMap::<_, (u32, u32)>::new();
        for [database, number, fork, block, heat] in buffers.filter(|[.., heat]| *heat > 0) {
            let offset = block % CHUNK_BLOCKS;
            let chunk = chunks.entry([database, number, fork, block - offset]).or_default();
            *chunk = (chunk.0.saturating_add(heat), chunk.1 | 1 << offset);
        }
        let mut chunks = Vec::from_iter(chunks);
        // Every login reads the catalogs, one page after another, and every statement the beginnings of its
        // relations. Among equals, a table's newest rows are the likeliest to be wanted.
        chunks.sort_unstable_by_key(|&([_, number, _, block], (heat, blocks))| {
            Reverse((number < FIRST_USER_FILE, block == 0, heat / blocks.count_ones(), block))
        });
        let (mut list, mut pages) = (Vec::new(), 0);
        for ([database, number, fork, block], (_, blocks)) in chunks {
            pages += u64::from(blocks.count_ones());
            if pages > pages_max {
                break;
            }
            list.extend([database, number, fork, block, blocks].map(u32::to_le_bytes).concat());
        }
        HotPages(list)
    }
}

/// Zeros on huge pages, which become the beginning of PostgreSQL's shared memory. For one incarnation only.
#[derive(Clone)]
pub struct ReadyMemory(pub(crate) Arc<File>);

impl ReadyMemory {
    pub fn new() -> io::Result<ReadyMemory> {
        Ok(ReadyMemory(Arc::new(memfd_create(c"tidemark-memory", MFdFlags::MFD_CLOEXEC)?.into())))
    }

    pub fn bytes(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    /// Adds one huge page. It writes nothing, so it does no harm if PostgreSQL starts meanwhile.
    pub fn grow(&self) -> io::Result<()> {
        let offset = self.bytes()?;
        self.0.set_len(offset + HUGE_BYTES as u64)?;
        // A huge page can be mapped only at an address that is a multiple of its size.
        let mut room = MmapMut::map_anon(2 * HUGE_BYTES)?;
        let start = room.as_mut_ptr().map_addr(|it| it.next_multiple_of(HUGE_BYTES)).cast();
        let (flags, fd) = (libc::MAP_SHARED | libc::MAP_FIXED, self.0.as_raw_fd());
        // SAFETY: the range lies within `room`, which is never read or written, and which unmaps it.
        unsafe {
            if libc::mmap(start, HUGE_BYTES, libc::PROT_READ, flags, fd, offset as i64) != start {
                return Err(io::Error::last_os_error());
            }
            // The kernel collapses nothing that is wholly absent. One that cannot leaves the rest for later.
            libc::madvise(start, 1, libc::MADV_POPULATE_READ);
            libc::madvise(start, HUGE_BYTES, libc::MADV_COLLAPSE);
        }
        Ok(())
    }
}

pub(crate) struct Warmth {
    /// The chunks to fetch, and after them an entry for each of the shared buffers.
    pub pages: File,
    pub memory: ReadyMemory,
}

impl Warmth {
    pub fn none() -> io::Result<Warmth> {
        let pages = memfd_create(c"tidemark-hot-pages", MFdFlags::MFD_CLOEXEC)?.into();
        Ok(Warmth { pages, memory: ReadyMemory::new()? })
    }

    /// Gives the number of chunks.
    pub fn inherit(&mut self, pages: &HotPages, memory: ReadyMemory) -> io::Result<u64> {
        let chunks = pages.0.as_chunks::<ENTRY_BYTES>().0;
        self.memory = memory;
        self.pages.write_all_at(chunks.as_flattened(), 0).map(|()| chunks.len() as u64)
    }

    pub fn hot_pages(&self, inherited_chunks: u64, pages_max: u64) -> io::Result<HotPages> {
        let start = inherited_chunks * ENTRY_BYTES as u64;
        let mut buffers = vec![0; self.pages.metadata()?.len().saturating_sub(start) as usize];
        self.pages.read_exact_at(&mut buffers, start)?;
        Ok(HotPages::hottest(entries(&buffers), pages_max))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hottest_chunks_come_first_and_the_coldest_are_left_out() {
        let buffers = [
            [5, 7, 0, 65, 1],
            [5, 7, 0, 33, 2],
            [5, 7, 0, 63, 2],
            [5, 8, 0, 34, 9],
            [5, 8, 0, 35, 0],
        ];
        let hot = HotPages::hottest(buffers.into_iter(), 3);
        assert_eq!(Vec::from_iter(entries(&hot.0)), [[5, 8, 0, 32, 4], [5, 7, 0, 32, 1 << 31 | 2]]);
        assert_eq!(hot.count(), 3);
    }

    #[test]
    fn what_the_first_commit_waits_for_comes_before_hotter_pages() {
        let buffers = [[5, 20_000, 0, 64, 11], [5, 20_000, 0, 0, 2], [5, 1259, 0, 32, 1]];
        let hot = HotPages::hottest(buffers.into_iter(), 3);
        assert_eq!(Vec::from_iter(entries(&hot.0).map(|[.., block, _]| block)), [32, 0, 64]);
    }
}
