//! The head: the lake's one object that changes. It says who publishes, and lists the cuts.
//!
//! Replacing it, on condition that it is still the version that was read, is what publishes a cut.

use std::sync::Arc;

use anyhow::{Context, Result};
use base::{Epoch, Lsn, Origin};
use bytes::Bytes;
use node::bucket::retry;
use object_store::{GetOptions, ObjectStore, PutMode, UpdateVersion};
use serde::{Deserialize, Serialize};

use crate::bucket::Request;
use crate::cut::Stamp;
use crate::extent::Extent;
use crate::sealed::{is_intact, seal_root, unseal_root};

pub const KEY: &str = "lake/head";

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

/// Bytes may be damaged on the way, so only the same wrong bytes so many times condemn the head.
const READ_ATTEMPTS: usize = 3;

/// Fails for a head that is as it was written, in a format that this version does not read.
pub fn check_format(sealed: &[u8]) -> Result<()> {
    if is_intact(sealed) {
        Head::parse(sealed).with_context(|| format!("cannot use {KEY}"))?;
    }
    Ok(())
}

impl Head {
    fn parse(sealed: &[u8]) -> Result<Head> {
        crate::first_format::head(sealed).unwrap_or_else(|| unseal_root(sealed))
    }

    /// Of two heads of one epoch, the later has the greater.
    pub(crate) fn age(&self) -> (u64, u64, Option<Stamp>) {
        (self.generation, self.claims, self.newest().map(|cut| cut.stamp))
    }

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

/// The head is damaged, or gone after it had been seen. All that it said follows from the pages.
#[derive(Debug, thiserror::Error)]
#[error("{KEY} in the bucket is {}", if .0.is_some() { "damaged" } else { "missing" })]
struct LostHead(Option<UpdateVersion>);

impl StoredHead {
    pub fn exists(&self) -> bool {
        self.version.is_some()
    }

    /// For a writer: an empty head in place of one that is lost.
    pub fn or_empty(read: Result<StoredHead>) -> Result<StoredHead> {
        read.or_else(|error| {
            Ok(StoredHead { version: error.downcast::<LostHead>()?.0, head: Arc::default() })
        })
    }

    /// The head as it is now. Nothing is downloaded if it is still this one.
    pub async fn refreshed(&self, store: &dyn ObjectStore) -> Result<StoredHead> {
        let mut damaged = Vec::new();
        while damaged.len() < READ_ATTEMPTS {
            match self.read(store).await? {
                Ok(found) => return Ok(found),
                Err(answer) => damaged.push(answer),
            }
        }
        damaged.dedup();
        match &damaged[..] {
            [(version, _)] => Err(LostHead(Some(version.clone())).into()),
            _ => anyhow::bail!("cannot use {KEY}: its checksum is wrong"),
        }
    }

    /// Gives the answer itself if its checksum is wrong.
    async fn read(
        &self,
        store: &dyn ObjectStore,
    ) -> Result<Result<StoredHead, (UpdateVersion, Bytes)>> {
        let if_none_match = self.version.as_ref().and_then(|version| version.e_tag.clone());
        let read = async {
            let options = GetOptions { if_none_match, ..GetOptions::default() };
            let found = store.get_opts(&KEY.into(), options).await?;
            let (e_tag, version) = (found.meta.e_tag.clone(), found.meta.version.clone());
            Ok((UpdateVersion { e_tag, version }, found.bytes().await?))
        };
        match read.await {
            Ok((version, bytes)) if !is_intact(&bytes) => Ok(Err((version, bytes))),
            Ok((version, bytes)) => {
                let head = Head::parse(&bytes).with_context(|| format!("cannot use {KEY}"))?;
                Ok(Ok(StoredHead { head: Arc::new(head), version: Some(version) }))
            }
            Err(object_store::Error::NotModified { .. }) => Ok(Ok(self.clone())),
            Err(object_store::Error::NotFound { .. }) if !self.exists() => Ok(Ok(self.clone())),
            Err(object_store::Error::NotFound { .. }) => Err(LostHead(None).into()),
            Err(error) => Err(error).with_context(|| format!("cannot read {KEY} in the bucket")),
        }
    }

    /// Puts `next` in place of this head. Gives what the bucket holds once the outcome is certain:
    /// `next`, or a head that someone else wrote.
    ///
    /// An error may come after the write took effect, or before it does. So the write is repeated
    /// until a later head is there, after which no copy of it can succeed any more: no two heads
    /// have the same bytes, and so none has this one's version. This head may meanwhile have been
    /// lost, or copied under another version, or have given way to an earlier one that was put back.
    ///
    /// Another history's bucket may look like any of these, or like a successor's work. So no other
    /// version is written over, or given way to, until `vouched` has returned since it was read.
    pub async fn replace<F: Future<Output = ()>>(
        &self,
        store: &dyn ObjectStore,
        next: Head,
        vouched: impl Fn() -> F,
    ) -> StoredHead {
        let (bytes, mut version) = (Bytes::from(seal_root(&next)), self.version.clone());
        let may_go = |found: &Head| {
            [&*self.head, &Head::default()].contains(&found)
                || found.epoch == self.head.epoch
                    && found.origin.owner == self.head.origin.owner
                    && found.age() < self.head.age()
        };
        let (_under_way, mut has_asked) = (Request::begin(KEY), false);
        loop {
            let mode = version.clone().map_or(PutMode::Create, PutMode::Update);
            let error = match store.put_opts(&KEY.into(), bytes.clone().into(), mode.into()).await {
                Ok(put) => return StoredHead { head: Arc::new(next), version: Some(put.into()) },
                Err(error) => error,
            };
            match StoredHead::or_empty(self.refreshed(store).await) {
                Ok(found) if *found.head == next => return found,
                Ok(found) if found.version == version => {}
                Ok(found) if may_go(&found.head) => {
                    tracing::warn!("{KEY} is not as it was left; is this the right bucket?");
                    vouched().await;
                    version = found.version;
                }
                Ok(found) if has_asked => return found,
                Ok(_) => {
                    vouched().await;
                    has_asked = true;
                    continue;
                }
                Err(_) => {}
            }
            tracing::warn!("cannot write {KEY} yet: {error}");
            retry::pause().await;
        }
    }
}
