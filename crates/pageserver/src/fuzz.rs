//! Ways in for the crate `fuzz`, behind the checksums.

use base::Lsn;

pub use crate::layer::fuzz::layer;
use crate::ledger::Ledger;
use crate::manifest::Manifest;
pub use crate::sealed::unsealed;
use crate::sealed::{seal_plain, unseal};

/// `plain` is tried as a manifest, and as a ledger from which `journal` goes on.
pub fn record(plain: &[u8], journal: &[u8]) -> Option<()> {
    let _ = crate::sealed::decompress(plain);
    if let Ok(manifest) = unseal::<Manifest>(&seal_plain(plain)) {
        manifest.oldest();
    }
    let mut ledger: Ledger = postcard::from_bytes(plain).ok()?;
    let _ = ledger.replay(ledger.position(), journal, Lsn::MAX.into()).ok()?;
    ledger.into_boot_state();
    Some(())
}
