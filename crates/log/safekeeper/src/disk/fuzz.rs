//! A way in for the crate `fuzz`, behind the checksums.

use std::time::Duration;

use base::LogEnd;
use logclient::protocol::member_id;
use pgformat::wal::Scanner;
use quorum::{Acceptor, Recovered, Time, Timing};

use super::{Control, Progress, files};

const LEASE: Duration = Duration::from_secs(1);

/// A member starts from these files, and runs for some leases without hearing from anyone.
/// `control` and `progress` are as they are before they are sealed; `log` follows what was flushed.
pub fn start(control: &[u8], progress: &[u8], mut log: &[u8]) -> Option<()> {
    let _ = files::unseal::<LogEnd>(control);
    let Control { cluster, name, saved, .. } = postcard::from_bytes(control).ok()?;
    let Progress { flushed, commit, marks, .. } = postcard::from_bytes(progress).ok()?;
    let mut scanner = Scanner::new(cluster, flushed);
    while let Ok(Some(_)) = scanner.next(&mut log) {}

    let timing = Timing { lease: LEASE };
    let disk = Recovered { saved, flushed, commit, marks, imprint: None };
    let mut acceptor = Acceptor::new(timing, member_id(&name), 0, disk, Time(0));
    for leases in 0..4 {
        acceptor.synced(Time(0) + LEASE * leases, flushed, flushed.end);
        acceptor.take_effects();
    }
    Some(())
}
