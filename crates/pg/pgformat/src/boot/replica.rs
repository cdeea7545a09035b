//! A data directory for a hot standby that goes on with the real log.
//!
//! A shutdown checkpoint would tell it that the open transactions have aborted, and it would never show their rows.
//! So it gets an *online* checkpoint, and a list of them all from the commit status. Those two records lie a
//! segment before the position, and the shim takes the reader from there to the real log.

use base::Lsn;

use super::{BootState, Mode, log_segments};
use crate::PAGE_BYTES;
use crate::control::{CONTROL_PATH, Limits};
use crate::directory::{DataDirectory, File};
use crate::record::Rmgr;
use crate::state::{self, Xid};
use crate::wal::{self, Encoder, LogEnd, SEGMENT_BYTES};

/// Their record fits in a segment, and each snapshot lists them all.
pub const OPEN_XIDS_MAX: usize = 1 << 20;

const OLDEST_ACTIVE_XID_AT: usize = 80;
const STATUS_SEGMENT_BYTES: usize = 32 * PAGE_BYTES;

impl BootState {
    /// `open` is [`state::ClusterState::open_xids`].
    pub fn boot_replica(&self, open: &[Xid], unix_seconds: u64) -> DataDirectory {
        assert!(open.len() <= OPEN_XIDS_MAX);
        let (cluster, next) = (self.state.cluster_id(), self.state.next_xid());
        let segment = Lsn(wal::segment_start(self.log_end.end).0 - SEGMENT_BYTES);
        let counters = self.state.checkpoint(wal::next_record_start(segment), unix_seconds);
        let oldest = open.first().unwrap_or(&next).narrow();
        let mut checkpoint = counters.to_bytes(self.state.version());
        checkpoint[OLDEST_ACTIVE_XID_AT..][..4].copy_from_slice(&oldest.to_le_bytes());
        // Subtransactions are listed as transactions, since nothing says whose they are.
        let head = [open.len() as u32, 0, 0, next.narrow(), oldest, next.previous().narrow()];
        let running = head.into_iter().chain(open.iter().map(|xid| xid.narrow()));
        let running = Vec::from_iter(running.flat_map(u32::to_le_bytes));

        let mut encoder = Encoder::new(cluster, LogEnd { end: segment, last_record: Lsn::ZERO });
        let mut log = encoder.record(Rmgr::Xlog as u8, state::XLOG_CHECKPOINT_ONLINE, &checkpoint);
        log.extend(encoder.record(Rmgr::Standby as u8, state::STANDBY_RUNNING_XACTS, &running));

        let mut directory = self.boot(Mode::Standby, unix_seconds).directory;
        directory.files.retain(|it| it.path != CONTROL_PATH && !it.path.starts_with("pg_wal/"));
        directory.files.iter_mut().for_each(fill_status_segment);
        let control = self.state.first_control().after_shutdown(counters, Limits::default());
        directory.files.push(File::new(CONTROL_PATH, control));
        directory.files.extend(log_segments(cluster, segment, &log));
        directory
    }
}

/// The record that begins a page may lie before the position, and the page's first id after it.
fn fill_status_segment(file: &mut File) {
    let directories = [state::STATUS_DIRECTORY, state::OFFSETS_DIRECTORY, state::MEMBERS_DIRECTORY];
    let is_status = directories.iter().any(|it| file.path.starts_with(it));
    if is_status && file.contents.len() < STATUS_SEGMENT_BYTES {
        let mut contents = file.contents.to_vec();
        contents.resize(STATUS_SEGMENT_BYTES, 0);
        file.contents = contents.into();
    }
}
