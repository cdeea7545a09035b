//! A bucket as it would be, for a survey that must change nothing.

use std::fmt;
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

#[async_trait::async_trait]
pub trait Objects: Send + Sync + 'static {
    async fn get(&self, path: &Path, options: GetOptions) -> Result<GetResult>;

    /// With their sizes.
    async fn list(&self, directory: &Path) -> Result<Vec<(Path, u64)>>;
}

pub struct View(pub Arc<dyn Objects>);

fn only_read<T>() -> Result<T> {
    Err(Error::NotSupported { source: "this view of the bucket is only read".into() })
}

impl fmt::Display for View {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a view of the bucket")
    }
}

impl fmt::Debug for View {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for View {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.0.get(path, options).await
    }

    fn list(&self, directory: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (objects, directory) = (self.0.clone(), directory.cloned().unwrap_or_default());
        let describe = |(location, size)| {
            let (last_modified, e_tag, version) = Default::default();
            Ok(ObjectMeta { location, size, last_modified, e_tag, version })
        };
        let listed = stream::once(async move { objects.list(&directory).await });
        listed.map_ok(move |all| stream::iter(all).map(describe)).try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        only_read()
    }

    async fn put_opts(&self, _: &Path, _: PutPayload, _: PutOptions) -> Result<PutResult> {
        only_read()
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        only_read()
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        only_read()
    }

    fn delete_stream(
        &self,
        _: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        stream::once(async { only_read() }).boxed()
    }
}
