//! Which small data files are worth merging.

use crate::cut::DataFile;

/// Files are merged within tiers, by what their live rows take in memory. Larger ones stay.
const TIER_BYTES: [u64; 3] = [256 << 10, 2 << 20, 16 << 20];
const FILES_MIN: usize = 8;

/// Fewer files are merged too once images have hollowed them out, and left this many deleted rows.
const DEAD_ROWS_MIN: u64 = 64 << 10;

/// For each row: its address, its position and its place in the order.
pub const ROW_OVERHEAD_BYTES: u64 = 48;

/// The files of the first tier that is worth merging, if one is.
pub fn due<'a>(files: impl Iterator<Item = &'a DataFile>) -> Vec<&'a DataFile> {
    let mut tiers = TIER_BYTES.map(|_| Vec::new());
    for file in files.filter(|file| !file.is_image) {
        let tier = TIER_BYTES.iter().position(|bytes| live_bytes(file) < *bytes);
        tier.into_iter().for_each(|tier| tiers[tier].push(file));
    }
    let is_due = |tier: &Vec<&DataFile>| {
        let total = |of: fn(&DataFile) -> u64| tier.iter().map(|it| of(it)).sum::<u64>();
        let live = total(DataFile::live_rows);
        tier.len() >= FILES_MIN || total(DataFile::rows) - live > DEAD_ROWS_MIN.max(2 * live)
    };
    tiers.into_iter().find(is_due).unwrap_or_default()
}

fn live_bytes(file: &DataFile) -> u64 {
    (file.value_bytes / file.rows() + ROW_OVERHEAD_BYTES) * file.live_rows()
}
