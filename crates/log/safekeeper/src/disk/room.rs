//! How much more log fits on this disk, and so where the primary should slow its writers and refuse them.

use anyhow::Result;
use base::Lsn;
use logclient::protocol::Room;
use node::vitals::Disk;
use pgformat::wal::SEGMENT_BYTES;

/// Segments that are set by for when something else takes the rest of the disk.
const RESERVED_SEGMENTS_MAX: u64 = 3;

/// Besides those, a twentieth of the disk is kept from writers, up to this.
const MARGIN_BYTES_MAX: u64 = 256 << 20;

/// Writers are slowed through the last of so many parts of the room that the log can have.
const SLOW_SHARE: u64 = 5;

pub fn reserved_segments(disk: Disk) -> usize {
    RESERVED_SEGMENTS_MAX.min(disk.bytes / 6 / SEGMENT_BYTES) as usize
}

/// What is left when writers are refused. It is for the log that is on its way by then, for failovers,
/// and for the little that reads log.
fn floor_bytes(disk: Disk) -> u64 {
    let reserve = (RESERVED_SEGMENTS_MAX + 1) * SEGMENT_BYTES;
    (reserve + MARGIN_BYTES_MAX.min(disk.bytes / 20)).min(disk.bytes / 3)
}

/// Whether blocks that are given up now might not be had again.
pub fn is_short(disk: Disk) -> bool {
    disk.free_bytes < floor_bytes(disk)
}

/// For a log that begins at `start`, and whose files could take it up to `allotted`.
pub fn of(disk: Disk, start: Lsn, allotted: Lsn) -> Room {
    let end = allotted.0.saturating_add(disk.free_bytes);
    let refuse_from = Lsn(end.saturating_sub(floor_bytes(disk)));
    Room {
        slow_from: Lsn(refuse_from.0 - refuse_from.bytes_since(start) / SLOW_SHARE),
        refuse_from,
    }
}

pub fn is_lacking(error: &anyhow::Error) -> bool {
    use std::io::ErrorKind::{QuotaExceeded, StorageFull};
    let mut causes = error.chain().filter_map(|it| it.downcast_ref::<std::io::Error>());
    causes.any(|it| matches!(it.kind(), StorageFull | QuotaExceeded))
}

/// None if the disk is full. That is no failure as long as nothing that was synced depends on it.
pub fn unless_lacking<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if is_lacking(&error) => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writers_are_slowed_by_the_logs_share_and_not_by_what_else_is_on_the_disk() {
        let room = |free_gb: u64, log_gb: u64| {
            let disk = Disk { bytes: 1000 << 30, free_bytes: free_gb << 30 };
            let (end, room) = (Lsn(log_gb << 30), of(disk, Lsn::ZERO, Lsn(log_gb << 30)));
            (end >= room.slow_from, end >= room.refuse_from)
        };
        assert_eq!(room(210, 790), (false, false));
        assert_eq!(room(190, 810), (true, false));
        assert_eq!(room(10, 1), (false, false));
        assert_eq!(room(0, 1), (true, true));
    }
}
