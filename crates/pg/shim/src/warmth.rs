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
use pgformat::PAGE_BYTES;
use pgformat::relation::{Fork, PageId, RelFile, RelFork};

use crate::layout::HOT_FIELDS;

const ENTRY_BYTES: usize = 4 * HOT_FIELDS.len();
const HUGE_BYTES: usize = 2 << 20;
const FIRST_USER_FILE: u32 = 16_384;
const CHUNK_BLOCKS: u32 = u32::BITS;

type Entry = [u32; HOT_FIELDS.len()];

fn entries(bytes: &[u8]) -> impl Iterator<Item = Entry> {
    let entries = bytes.as_chunks::<4>().0.as_chunks::<{ HOT_FIELDS.len() }>().0;
    entries.iter().map(|entry| entry.map(u32::from_le_bytes))
}

/// Chunks of pages, the hottest first, with a bit for each block from theirs on. No list can make a page wrong.
#[derive(Default)]
pub struct HotPages(pub Vec<u8>);

impl HotPages {
    pub fn count(&self) -> u64 {
        entries(&self.0).map(|[.., blocks]| u64::from(blocks.count_ones())).sum()
    }

    /// The list has come from another node, so an entry that makes no sense is left out.
    pub fn pages(&self) -> impl Iterator<Item = PageId> {
        let chunks = entries(&self.0).filter_map(|[database, number, fork, first, blocks]| {
            let fork = [Fork::Main, Fork::Visibility].into_iter().find(|it| *it as u32 == fork)?;
            let relation = RelFile { database, number }.fork(fork);
            let offsets = (0..CHUNK_BLOCKS).filter(move |offset| blocks >> offset & 1 != 0);
            Some(offsets.map(move |offset| relation.page(first | offset)))
        });
        chunks.flatten()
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

/// Room for pages, in memory that PostgreSQL can be given. A place takes none until it is used.
pub struct PageFile {
    file: File,
    memory: MmapMut,
}

/// The pages that an incarnation's cache begins with.
pub struct Inheritance {
    file: File,
    list: Vec<u8>,
}

impl PageFile {
    pub fn new(places: usize) -> io::Result<PageFile> {
        let file = held_pages_file()?;
        file.set_len((places * PAGE_BYTES) as u64)?;
        // SAFETY: nothing else has the file until `bequeath`, and the memory is not touched after that.
        Ok(PageFile { memory: unsafe { MmapMut::map_mut(&file) }?, file })
    }

    pub fn places(&mut self) -> &mut [[u8; PAGE_BYTES]] {
        self.memory.as_chunks_mut().0
    }

    /// Takes each page with its place. Also gives the mapping, which takes long to drop.
    pub fn bequeath(
        self,
        pages: impl Iterator<Item = (PageId, u32)>,
    ) -> (Inheritance, Box<dyn Send>) {
        let mut list = Vec::new();
        for (PageId { relation: RelFork { file, fork }, block }, place) in pages {
            let entry: Entry = [file.database, file.number, fork as u32, block, place];
            list.extend(entry.map(u32::to_le_bytes).as_flattened());
        }
        (Inheritance { file: self.file, list }, Box::new(self.memory))
    }
}

impl Inheritance {
    pub fn count(&self) -> u64 {
        (self.list.len() / ENTRY_BYTES) as u64
    }
}

fn held_pages_file() -> io::Result<File> {
    Ok(memfd_create(c"tidemark-held-pages", MFdFlags::MFD_CLOEXEC)?.into())
}

pub(crate) struct Warmth {
    /// An entry for each of the held pages, and after them one for each of the shared buffers.
    pub pages: File,
    pub held: File,
    pub memory: ReadyMemory,
}

impl Warmth {
    pub fn none() -> io::Result<Warmth> {
        let pages = memfd_create(c"tidemark-hot-pages", MFdFlags::MFD_CLOEXEC)?.into();
        Ok(Warmth { pages, held: held_pages_file()?, memory: ReadyMemory::new()? })
    }

    /// Gives the number of pages.
    pub fn inherit(&mut self, pages: Option<Inheritance>, memory: ReadyMemory) -> io::Result<u64> {
        self.memory = memory;
        let Some(pages) = pages.filter(|it| it.count() > 0) else { return Ok(0) };
        let count = pages.count();
        self.held = pages.file;
        self.pages.write_all_at(&pages.list, 0).map(|()| count)
    }

    pub fn hot_pages(&self, held_pages: u64, pages_max: u64) -> io::Result<HotPages> {
        let start = held_pages * ENTRY_BYTES as u64;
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
