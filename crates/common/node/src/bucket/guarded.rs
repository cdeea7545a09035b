//! A store outside the cluster, which answers only while it has the cluster's [deed](crate::deed).
//!
//! The deed is looked for before a change, so that another cluster's bucket is left as it is. It
//! is looked for again before an answer is believed, since the request may have been repeated for
//! minutes, and have been answered by whatever came up at that address. Only bytes whose checksum
//! the reader knows need no second look.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use base::Owner;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use tokio::sync::Mutex;

use crate::bucket::GENESIS;
use crate::deed::{self, NotOurs};

/// Counted from the end of the last look, or on a slow store none would ever do.
const BEFORE_WRITING: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Guarded {
    store: Arc<dyn ObjectStore>,
    owner: Owner,
    /// When the last look was, if it found the bucket ours.
    confirmed: Arc<std::sync::Mutex<Option<Range<Instant>>>>,
    /// Held while looking, so that one look serves all who wait. It has the last genesis's tag.
    looking: Arc<Mutex<Option<Verdict>>>,
}

type Verdict = (Option<String>, Result<(), NotOurs>);

impl Guarded {
    fn confirmed(
        &self,
        listing: BoxStream<'static, Result<ObjectMeta>>,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let this = self.clone();
        let confirm = async move { this.confirm().await.map(|()| stream::empty()) };
        listing.chain(stream::once(confirm).try_flatten()).boxed()
    }

    pub fn new(store: Arc<dyn ObjectStore>, owner: Owner) -> Guarded {
        Guarded { store, owner, confirmed: Arc::default(), looking: Arc::default() }
    }

    async fn before_writing(&self) -> Result<()> {
        let asked = Instant::now();
        self.confirm_unless(|look| look.end + BEFORE_WRITING > asked).await
    }

    async fn confirm(&self) -> Result<()> {
        let asked = Instant::now();
        self.confirm_unless(|look| look.start > asked).await
    }

    async fn confirm_unless(&self, will_do: impl Fn(&Range<Instant>) -> bool) -> Result<()> {
        let confirmed = || self.confirmed.lock().expect("nothing panics");
        let is_confirmed = || confirmed().as_ref().is_some_and(&will_do);
        if is_confirmed() {
            return Ok(());
        }
        let mut genesis = self.looking.lock().await;
        if is_confirmed() {
            return Ok(());
        }
        let began = Instant::now();
        let verdict = self.look(&mut genesis).await?;
        *confirmed() = verdict.is_ok().then(|| began..Instant::now());
        verdict.map_err(|why| Error::Generic { store: "S3", source: why.into() })
    }

    async fn look(&self, genesis: &mut Option<Verdict>) -> Result<Result<(), NotOurs>> {
        if let Some(found) = deed::get(&*self.store, deed::KEY).await? {
            return Ok(deed::check_deed(&found, self.owner));
        }
        let tag = match self.store.head(&GENESIS.into()).await {
            Err(Error::NotFound { .. }) => return Ok(Err(NotOurs::Empty)),
            object => object?.e_tag,
        };
        if let Some((_, verdict)) = genesis.as_ref().filter(|(of, _)| *of == tag) {
            return Ok(verdict.clone());
        }
        let object = self.store.get(&GENESIS.into()).await?;
        let (tag, bytes) = (object.meta.e_tag.clone(), object.bytes().await?);
        let verdict = deed::check_genesis(&bytes, self.owner);
        // Bytes may be damaged on the way.
        *genesis = (!matches!(verdict, Err(NotOurs::Genesis(_)))).then(|| (tag, verdict.clone()));
        Ok(verdict)
    }
}

impl fmt::Display for Guarded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.store, f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Guarded {
    async fn put_opts(&self, path: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.before_writing().await?;
        let put = self.store.put_opts(path, bytes, how).await?;
        self.confirm().await.map(|()| put)
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        // A layer, `pages/SHARD/GENERATION/NAME`, or an extent of the lake.
        let is_layer = path.as_ref().starts_with("pages/") && path.parts().count() == 4;
        let is_checked = is_layer || options.range.is_some();
        let outcome = self.store.get_opts(path, options).await;
        if matches!((&outcome, is_checked), (Err(Error::NotFound { .. }), _) | (Ok(_), false)) {
            self.confirm().await?;
        }
        outcome
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        let delete = async move { this.confirm().await.map(|()| this.store.delete_stream(paths)) };
        stream::once(delete).try_flatten().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.confirmed(self.store.list(prefix))
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.confirmed(self.store.list_with_offset(prefix, offset))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let listing = self.store.list_with_delimiter(prefix).await?;
        self.confirm().await.map(|()| listing)
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(Error::NotSupported { source: "an object is written in one request".into() })
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.before_writing().await?;
        self.store.copy_opts(from, to, options).await?;
        self.confirm().await
    }
}

#[cfg(test)]
mod tests {
    use base::Mark;
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn no_answer_is_believed_of_a_bucket_that_has_become_empty_or_a_copys() {
        let (store, ours, key) = (Arc::new(InMemory::new()), Owner::default(), Path::from("a"));
        let guarded = Guarded::new(store.clone(), ours);
        for intruder in [None, Some(Owner { mark: Mark(1), ..ours })] {
            assert!(deed::write(&*store, ours).await.unwrap());
            guarded.put(&key, "ours".into()).await.unwrap();
            assert!(matches!(guarded.get(&"b".into()).await, Err(Error::NotFound { .. })));

            store.delete(&deed::KEY.into()).await.unwrap();
            if let Some(intruder) = intruder {
                deed::write(&*store, intruder).await.unwrap();
            }
            assert!(guarded.put(&"c".into(), "lost".into()).await.is_err());
            assert!(matches!(guarded.get(&"b".into()).await, Err(Error::Generic { .. })));
            assert!(guarded.list(None).try_collect::<Vec<_>>().await.is_err());
            assert!(guarded.delete(&key).await.is_err());
            assert!(guarded.put(&key, "other".into()).await.is_err());
            assert_eq!(deed::get(&*store, "a").await.unwrap().unwrap(), "ours");
            store.delete(&deed::KEY.into()).await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_copys_object_is_not_read_right_after_the_bucket_was_ours() {
        for key in ["epochs/restores", "safekeepers", "pages/0/manifest", "lake/head", "log/run"] {
            let (store, ours) = (Arc::new(InMemory::new()), Owner::default());
            let guarded = Guarded::new(store.clone(), ours);
            deed::write(&*store, ours).await.unwrap();
            guarded.put(&key.into(), "ours".into()).await.unwrap();

            store.delete(&deed::KEY.into()).await.unwrap();
            deed::write(&*store, Owner { mark: Mark(1), ..ours }).await.unwrap();
            assert!(guarded.get(&key.into()).await.is_err(), "{key}");
        }
    }
}
