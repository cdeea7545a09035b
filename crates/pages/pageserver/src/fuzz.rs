//! Ways in for the crate `fuzz`, behind the checksums.

use std::sync::Arc;

use base::Lsn;

pub use crate::layer::fuzz::layer;
use crate::ledger::Ledger;
use crate::remote::{List, ListId, Root};
use crate::restore::Restore;
pub use crate::sealed::unsealed;
use crate::sealed::{seal_plain, unseal_manifest};

/// Real lists each have bytes of their own, so more would be out of proportion to the input.
const LISTS_MAX: usize = 4;

/// `plain` is tried as a manifest's root whose lists are all `second`, as the record of restores,
/// and as a ledger whose journal is `second`.
pub fn record(plain: &[u8], second: &[u8]) -> Option<()> {
    let _ = crate::sealed::decompress(plain);
    let of_format_1 = unseal_manifest(&seal_plain(plain)).map(|((), root)| root);
    for root in postcard::from_bytes::<Root>(plain).into_iter().chain(of_format_1) {
        let layers: Arc<[_]> = postcard::from_bytes(second).unwrap_or_default();
        let list = |&(id, _): &_| List { id, layers: layers.clone() };
        let lists = Vec::from_iter(root.lists.iter().take(LISTS_MAX).map(list));
        let manifest = root.into_manifest(&lists);
        manifest.oldest();
        Root::new(&manifest, &lists);
    }
    let _ = postcard::from_bytes::<Vec<Restore>>(plain);
    let mut ledger = Ledger::decode(plain).ok()?;
    let _ = ledger.replay(ledger.position(), second, Lsn::MAX.into()).ok()?;
    ledger.into_boot_state();
    Some(())
}

/// A small root as a large shard would have it: with its layers in a list. Gives the two.
pub fn listed(plain: &[u8]) -> postcard::Result<[Vec<u8>; 2]> {
    let mut root: Root = postcard::from_bytes(plain)?;
    let layers = std::mem::take(&mut root.manifest.layers);
    root.lists.push((ListId { revision: 1, random: 0 }, vec![true; layers.len()]));
    Ok([postcard::to_stdvec(&root)?, postcard::to_stdvec(&layers)?])
}
