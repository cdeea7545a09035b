//! Listings that are whole, on a store that may say "no more" too early.
//!
//! SeaweedFS counts deleted keys towards a page, and then leaves out the rest of their directory without a
//! word. Two among a thousand are enough. Its listing of versions has no such fault, so there a listing goes on
//! with each current version that it has not shown yet. Those come last, and cost nothing to a reader who
//! stops before. Other stores are not asked, since they keep days of garbage. See journal 455.

use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;

use super::Versions;
use super::transport::Connector;
use crate::config::StoreConfig;

#[derive(Debug)]
pub struct WhollyListed {
    pub store: Arc<dyn ObjectStore>,
    /// The one that `store` sends its requests by.
    pub connector: Connector,
    pub config: Arc<StoreConfig>,
}

impl WhollyListed {
    fn completed(
        &self,
        listing: BoxStream<'static, Result<ObjectMeta>>,
        directory: Option<&Path>,
        after: Option<&Path>,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let shown = Arc::new(Mutex::new(HashSet::new()));
        let (connector, noted) = (self.connector.clone(), shown.clone());
        let listing = listing.inspect_ok(move |it| {
            if connector.lists_may_be_short() {
                noted.lock().insert(it.location.clone());
            }
        });
        let (connector, config) = (self.connector.clone(), self.config.clone());
        let (directory, after) = (directory.cloned().unwrap_or_default(), after.cloned());
        let rest = async move {
            if !connector.lists_may_be_short() {
                return Ok::<_, Error>(stream::empty().boxed());
            }
            let versions = Versions::of(&config)
                .map_err(|error| Error::Generic { store: "S3", source: error.into() })?;
            let is_new = move |it: &ObjectMeta| shown.lock().insert(it.location.clone());
            let current = versions.current(&directory, after.as_ref());
            Ok(current.try_filter(move |it| std::future::ready(is_new(it))).boxed())
        };
        listing.chain(stream::once(rest).try_flatten()).boxed()
    }
}

impl fmt::Display for WhollyListed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.store, f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for WhollyListed {
    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.completed(self.store.list(prefix), prefix, None)
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.completed(self.store.list_with_offset(prefix, offset), prefix, Some(offset))
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        Err(Error::NotSupported {
            source: "a directory is listed with all that is below it".into(),
        })
    }

    async fn put_opts(&self, path: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.store.put_opts(path, bytes, how).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.store.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.store.get_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.store.delete_stream(paths)
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.store.copy_opts(from, to, options).await
    }
}
