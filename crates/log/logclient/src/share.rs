//! One shard's share of the log: every record, but without the long contents of other shards' pages.

use anyhow::{Result, ensure};
use base::{ClusterId, Lsn};
use bytes::Bytes;
use pgformat::stripe::Stripe;
use serde::{Deserialize, Serialize};

/// A longer run of records, which takes one that is huge, is sent as it is.
pub const PACKED_LOG_BYTES_MAX: usize = 12 << 20;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Share {
    pub shard: u32,
    pub shards: u32,
}

impl Share {
    /// `log` is whole records, and follows the one that ends at `start`.
    pub fn pack(self, cluster: ClusterId, start: Lsn, log: &[u8]) -> Result<Bytes> {
        let is_wanted = |page| Stripe::of(page).shard(self.shards) == self.shard;
        let blanked = pgformat::wal::blank(cluster, start, log, is_wanted)?;
        Ok(lz4_flex::compress_prepend_size(&blanked).into())
    }
}

pub fn unpack(packed: &[u8]) -> Result<Bytes> {
    let (length, block) = lz4_flex::block::uncompressed_size(packed)?;
    ensure!(length <= PACKED_LOG_BYTES_MAX, "its answer is too long");
    Ok(lz4_flex::decompress(block, length)?.into())
}
