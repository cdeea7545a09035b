//! Makes one change layer of several, holding only a block of each in memory.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use super::*;

/// The inputs must follow one another in the log, oldest first, and not overlap.
pub fn merge<E>(inputs: &[Arc<LayerReader>], output: &mut LayerWriter) -> Result<(), E>
where
    E: From<Damage> + From<io::Error>,
{
    merge_entries::<E>(inputs, Lsn::ZERO..=Lsn::MAX, output)?;
    for input in inputs {
        for note in input.notes() {
            output.add_note(note.start, note.end, &input.read_note(note)?)?;
        }
    }
    Ok(())
}

/// Without the notes, and with only the entries at the `wanted` positions.
pub fn merge_entries<E>(
    inputs: &[Arc<LayerReader>],
    wanted: RangeInclusive<Lsn>,
    output: &mut LayerWriter,
) -> Result<(), E>
where
    E: From<Damage> + From<io::Error>,
{
    let mut scans: Vec<Scan> = inputs.iter().map(|input| Scan::new(input.clone())).collect();
    let mut next_keys = BinaryHeap::new();
    for (number, scan) in scans.iter_mut().enumerate() {
        next_keys.extend(scan.peek()?.map(|entry| Reverse((entry.key, number))));
    }
    while let Some(Reverse((Key { page, .. }, number))) = next_keys.pop() {
        let scan = &mut scans[number];
        while let Some(entry) = scan.peek()? {
            if entry.key.page != page {
                next_keys.push(Reverse((entry.key, number)));
                break;
            }
            if wanted.contains(&entry.key.lsn) {
                output.add(entry)?;
            }
            scan.advance();
        }
    }
    Ok(())
}
