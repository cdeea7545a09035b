//! B-tree tuples, and the posting lists in which equal keys share one.
//!
//! A tuple begins with an address and 16 bits of size and flags. In a posting list the address is
//! put to other use: it says where the list of heap addresses starts, and how long it is.

use crate::page::{self, align};
use crate::record::Reader;
use crate::redo::{Problem, Result};

const HEADER_BYTES: usize = 8;
const ADDRESS_BYTES: usize = 6;
const ADDRESS_SLOT: usize = 4;
const INFO: usize = 6;

// In the info.
const SIZE: u16 = 0x1FFF;
const ADDRESS_REUSED: u16 = 0x2000;

// In the slot of a reused address.
const COUNT: u16 = 0x0FFF;
const IS_POSTING: u16 = 0x2000;

const DAMAGED: Problem = Problem::Mismatch("a B-tree tuple is damaged");

pub(super) type HeapAddress = [u8; ADDRESS_BYTES];

/// Takes one tuple, with its padding, from tuples that lie end to end.
pub(super) fn read<'a>(tuples: &mut Reader<'a>) -> Result<&'a [u8]> {
    let header = tuples.rest().get(..HEADER_BYTES).ok_or(DAMAGED)?;
    let size = usize::from(page::get_u16(header, INFO) & SIZE);
    if size < HEADER_BYTES {
        return Err(DAMAGED);
    }
    Ok(tuples.take(align(size))?)
}

/// A tuple without a key, which only points to a page.
pub(super) fn pointer_to(block: u32) -> [u8; HEADER_BYTES] {
    let mut tuple = [0; HEADER_BYTES];
    page::put_address(&mut tuple, 0, block, 0);
    page::put_u16(&mut tuple, INFO, HEADER_BYTES as u16 | ADDRESS_REUSED);
    tuple
}

/// The bytes of an inner tuple that hold its child's block number.
pub(super) fn downlink(tuple: &mut [u8]) -> Result<&mut [u8; 4]> {
    tuple.first_chunk_mut().ok_or(DAMAGED)
}

/// A leaf's tuple taken apart: one key, and the heap tuples that have it.
pub(super) struct Entry<'a> {
    /// With the tuple's header.
    key: &'a [u8],
    pub addresses: Vec<HeapAddress>,
}

impl<'a> Entry<'a> {
    pub fn parse(tuple: &'a [u8]) -> Result<Self> {
        let header = tuple.get(..HEADER_BYTES).ok_or(DAMAGED)?;
        let slot = page::get_u16(header, ADDRESS_SLOT);
        let (key, list) = if page::get_u16(header, INFO) & ADDRESS_REUSED == 0 {
            (tuple, &tuple[..ADDRESS_BYTES])
        } else {
            // The start is a block number, but no tuple is so long that it needs the high half.
            let start = usize::from(page::get_u16(header, 2));
            let end = start + usize::from(slot & COUNT) * ADDRESS_BYTES;
            if slot & IS_POSTING == 0 || start < HEADER_BYTES || end > tuple.len() {
                return Err(DAMAGED);
            }
            (&tuple[..start], &tuple[start..end])
        };
        Ok(Self { key, addresses: list.as_chunks().0.to_vec() })
    }

    /// A plain tuple if there is one address, and a posting list if there are more.
    pub fn to_tuple(&self) -> Result<Vec<u8>> {
        let mut tuple = self.key.to_vec();
        let mut flags = page::get_u16(&tuple, INFO) & !(SIZE | ADDRESS_REUSED);
        match self.addresses.as_slice() {
            [] => return Err(DAMAGED),
            [address] => tuple[..ADDRESS_BYTES].copy_from_slice(address),
            addresses => {
                let count = addresses.len() as u16 | IS_POSTING;
                page::put_address(&mut tuple, 0, self.key.len() as u32, count);
                tuple.extend_from_slice(addresses.as_flattened());
                tuple.resize(align(tuple.len()), 0);
                flags |= ADDRESS_REUSED;
            }
        }
        let size = u16::try_from(tuple.len()).ok().filter(|size| *size <= SIZE).ok_or(DAMAGED)?;
        page::put_u16(&mut tuple, INFO, flags | size);
        Ok(tuple)
    }
}

/// Puts a new tuple's address into a posting list at `position`. The list keeps its length by
/// handing its greatest address to the new tuple. Returns the list and the new tuple.
pub(super) fn swap_posting(list: &[u8], new: &[u8], position: u16) -> Result<(Vec<u8>, Vec<u8>)> {
    let (mut list, mut new) = (Entry::parse(list)?, Entry::parse(new)?);
    let position = usize::from(position);
    match (list.addresses.get_mut(position..), new.addresses.as_mut_slice()) {
        (Some(tail @ [_, ..]), [address]) if position > 0 => {
            tail.rotate_right(1);
            std::mem::swap(&mut tail[0], address);
        }
        _ => return Err(Problem::Mismatch("a posting list cannot be split there")),
    }
    Ok((list.to_tuple()?, new.to_tuple()?))
}
