//! A fuzz target for each parser of bytes from outside. The README beside this crate lists them.
//!
//! A target may give any result, but must neither panic nor take much memory. Each puts a right
//! checksum on its input, or enters behind the check, so that it reaches the parser.

pub mod corpus;
mod postgres;
mod protocols;

use std::alloc::System;

use bytes::Bytes;
use pgformat::PAGE_BYTES;
use pgformat::page::PageBytes;

/// Beyond this an allocation fails, which ends the process.
#[global_allocator]
pub static MEMORY: cap::Cap<System> = cap::Cap::new(System, 512 << 20);

pub const INPUT_BYTES_MAX: usize = 24 << 10;

/// Gives `None` if the parser refuses the input.
pub type Target = fn(&[u8]) -> Option<()>;

pub const TARGETS: [(&str, Target); 16] = [
    ("log", postgres::log),
    ("redo", postgres::redo),
    ("page", postgres::page),
    ("datum", postgres::datum),
    ("compression", postgres::compression),
    ("view", postgres::view),
    ("skeleton", skeleton),
    ("layer", layer),
    ("manifest", manifest),
    ("cut", lake::fuzz::record),
    ("safekeeper", safekeeper),
    ("frames", protocols::frames),
    ("arrow", protocols::arrow),
    ("gateway", protocols::gateway),
    ("analytic", protocols::analytic),
    ("parameter", protocols::parameter),
];

/// Between the parts of an input. Unlike a length, it survives a change of the bytes around it.
pub const SEPARATOR: &[u8] = b"\xF7PART";

fn all_parts(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    let ends = memchr::memmem::find_iter(input, SEPARATOR).chain([input.len()]);
    ends.scan(0, |start, end| Some(&input[std::mem::replace(start, end + SEPARATOR.len())..end]))
}

/// The first parts, which are empty if they are missing, and the others.
fn parts<const COUNT: usize>(input: &[u8]) -> ([&[u8]; COUNT], Vec<&[u8]>) {
    let mut all = all_parts(input);
    (std::array::from_fn(|_| all.next().unwrap_or_default()), all.collect())
}

/// With zeros between the two.
fn page_of(front: &[u8], back: &[u8]) -> PageBytes {
    let mut page = [0; PAGE_BYTES];
    page.iter_mut().zip(front).for_each(|(to, from)| *to = *from);
    page.iter_mut().rev().zip(back.iter().rev()).for_each(|(to, from)| *to = *from);
    page
}

fn skeleton(input: &[u8]) -> Option<()> {
    let ([index, bones], data) = parts(input);
    skeleton::fuzz::rebuild(index, bones, data.into_iter().map(Bytes::copy_from_slice))
}

fn layer(input: &[u8]) -> Option<()> {
    let ([keys], blocks) = parts(input);
    pageserver::fuzz::layer(keys, &blocks)
}

fn manifest(input: &[u8]) -> Option<()> {
    let ([record, second], _) = parts(input);
    pageserver::fuzz::record(record, second)
}

fn safekeeper(input: &[u8]) -> Option<()> {
    let ([control, progress, log], _) = parts(input);
    safekeeper::fuzz::start(control, progress, log)
}
