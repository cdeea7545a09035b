//! The head: the lake's one object that changes. It says who publishes, and lists the cuts.
//!
//! Replacing it, on condition that it is still the version that was read, is what publishes a cut.

use std::sync::Arc;

use anyhow::{Context, Result};
use base::{Epoch, Lsn, Origin};
use bytes::Bytes;
use object_store::{GetOptions, ObjectStore, PutMode, UpdateVersion};
use serde::{Deserialize, Serialize};

use crate::bucket::RETRY_PAUSE;
use crate::cut::Stamp;
use crate::extent::Extent;
use crate::sealed::{seal_root, unseal_root};

const KEY: &str = "lake/head";

/// When the head lists this many cuts they move to a page of history, so that it stays small.
pub const CUTS_PER_PAGE: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub origin: Origin,
    pub epoch: Epoch,
    /// The publisher's turn as uploader. A greater generation fences every lesser one.
    pub generation: u64,
    /// Counts the publishers, so that one fences its predecessor in the same generation too.
    pub claims: u64,
    /// Each holds the entries of its cuts, and is listed as the first of them. Oldest first.
    pub pages: Vec<Entry>,
    /// The cuts since the last page. Oldest first, and empty only if there is no cut at all.
    pub recent: Vec<Entry>,
}

/// A cut, or a page of cuts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub position: Lsn,
    pub complete_through: Lsn,
    /// Also a time by which the position had been committed.
    pub stamp: Stamp,
    pub extent: Extent,
    /// The least position among the images that entered it.
    pub oldest_image: Lsn,
}

impl Head {
    pub fn newest(&self) -> Option<&Entry> {
        self.recent.last()
    }

    /// Drops the pages whose cuts are all before `position`.
    pub fn forget_before(&mut self, position: Lsn) {
        let successors = self.pages.iter().skip(1).chain(self.recent.first());
        let expired = successors.take_while(|next| next.position < position).count();
        self.pages.drain(..expired.min(self.pages.len()));
    }
}

/// A head as it was found in the bucket. The default stands for a bucket that has none.
#[derive(Clone, Debug, Default)]
pub struct StoredHead {
    pub head: Arc<Head>,
    version: Option<UpdateVersion>,
}

#[derive(Debug, thiserror::Error)]
#[error("another pageserver publishes the cuts now, in generation {0}")]
pub struct Deposed(pub u64);

/// The position of that epoch's newest cut, or zero.
pub async fn newest_position(store: &dyn ObjectStore, epoch: Epoch) -> Result<Lsn> {
    let StoredHead { head, .. } = StoredHead::default().refreshed(store).await?;
    Ok(head.newest().filter(|_| head.epoch == epoch).map_or(Lsn::ZERO, |newest| newest.position))
}

impl StoredHead {
    /// The head as it is now. Nothing is downloaded if it is still this one.
    pub async fn refreshed(&self, store: &dyn ObjectStore) -> Result<StoredHead> {
        let if_none_match = self.version.as_ref().and_then(|version| version.e_tag.clone());
        let read = async {
            let options = GetOptions { if_none_match, ..GetOptions::default() };
            let found = store.get_opts(&KEY.into(), options).await?;
            let (e_tag, version) = (found.meta.e_tag.clone(), found.meta.version.clone());
            Ok((UpdateVersion { e_tag, version }, found.bytes().await?))
        };
        match read.await {
            Ok((version, bytes)) => {
                let head = unseal_root(&bytes).with_context(|| format!("cannot use {KEY}"))?;
                Ok(StoredHead { head: Arc::new(head), version: Some(version) })
            }
            Err(object_store::Error::NotModified { .. }) => Ok(self.clone()),
            Err(object_store::Error::NotFound { .. }) if self.version.is_none() => Ok(self.clone()),
            Err(error) => Err(error).with_context(|| format!("cannot read {KEY} in the bucket")),
        }
    }

    /// Puts `next` in place of this head. Gives what the bucket holds once the outcome is certain:
    /// `next`, or a head that someone else wrote.
    ///
    /// An error may come after the write took effect, or before it does. So the same write is
    /// repeated until this head is gone, after which no copy of it can succeed any more: no two
    /// heads have the same bytes, and so none has this one's version.
    pub async fn replace(&self, store: &dyn ObjectStore, next: Head) -> StoredHead {
        let bytes = Bytes::from(seal_root(&next));
        loop {
            let mode = self.version.clone().map_or(PutMode::Create, PutMode::Update);
            let error = match store.put_opts(&KEY.into(), bytes.clone().into(), mode.into()).await {
                Ok(put) => return StoredHead { head: Arc::new(next), version: Some(put.into()) },
                Err(error) => error,
            };
            match self.refreshed(store).await {
                Ok(found) if found.head != self.head => return found,
                _ => tracing::warn!("cannot write {KEY} yet: {error}"),
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}
