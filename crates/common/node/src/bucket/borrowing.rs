//! A branch's bucket, which seems to hold the objects that it has borrowed too.
//!
//! Every write and deletion goes to the branch's own prefix. A lender is reached only through [`Reader`].

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use loans::{Names, Place};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetRange, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::config::StoreConfig;

/// The object that says which names a branch has borrowed, and whose each is. It never changes.
pub const BORROWED: &str = "borrowed";

pub type Debts = Vec<(Place, Names)>;

/// What [`BORROWED`] says. Clones of a configuration share it, so that a process reads that once.
#[derive(Clone, Default)]
pub struct Borrowed(Arc<OnceCell<Known>>);

struct Known {
    lenders: Vec<Reader>,
    /// With the number of each one's lender.
    names: BTreeMap<String, usize>,
    /// Those of them that a repair has put in the branch's own bucket.
    copies: Mutex<HashSet<Path>>,
    /// The part of each that was last asked of its lender.
    last_reads: Mutex<HashMap<Path, Option<GetRange>>>,
}

/// A lender's bucket, which can only be read.
struct Reader {
    place: Place,
    store: Arc<dyn ObjectStore>,
}

impl Reader {
    async fn get(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let Place { bucket, prefix, .. } = &self.place;
        self.store.get_opts(path, options).await.map_err(|error| match error {
            Error::Generic { source, .. } => {
                failure(format!("{path} is borrowed from s3://{bucket}/{prefix}: {source}"))
            }
            error => error,
        })
    }
}

fn failure(why: String) -> Error {
    Error::Generic { store: "S3", source: why.into() }
}

impl Borrowed {
    /// Known once anything of the pages or the lake has been asked of the bucket.
    pub fn lender_of(&self, name: &str) -> Option<&Place> {
        let known = self.0.get()?;
        Some(&known.lenders[*known.names.get(name)?].place)
    }

    /// Known as [`Borrowed::lender_of`] is.
    pub fn lenders(&self) -> impl Iterator<Item = &Place> {
        self.0.get().into_iter().flat_map(|known| &known.lenders).map(|it| &it.place)
    }

    /// Whether it is in listings, and the branch has no object of its own to delete.
    pub fn is_only_lent(&self, path: &Path) -> bool {
        self.0.get().is_some_and(|known| known.reader_of(path).is_some())
    }
}

impl Known {
    fn reader_of(&self, path: &Path) -> Option<&Reader> {
        let lender =
            self.names.get(path.as_ref()).filter(|_| !self.copies.lock().contains(path))?;
        Some(&self.lenders[*lender])
    }

    fn is_read_again(&self, path: &Path, options: &GetOptions) -> bool {
        let range = options.range.clone();
        !options.head && self.last_reads.lock().insert(path.clone(), range.clone()) == Some(range)
    }

    /// For an object that is in the branch's own bucket. Says whether its name is a borrowed one.
    fn note_copy(&self, path: &Path) -> bool {
        let is_borrowed = self.names.contains_key(path.as_ref());
        self.copies.lock().extend(is_borrowed.then(|| path.clone()));
        is_borrowed
    }
}

impl fmt::Debug for Borrowed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.lenders()).finish()
    }
}

#[derive(Clone, Debug)]
pub struct Borrowing {
    own: Arc<dyn ObjectStore>,
    config: Arc<StoreConfig>,
}

fn may_have_borrowed(path: &Path) -> bool {
    path.parts().next().is_none_or(|first| ["pages", "lake"].contains(&first.as_ref()))
}

impl Borrowing {
    pub fn new(own: Arc<dyn ObjectStore>, config: &StoreConfig) -> Borrowing {
        Borrowing { own, config: config.clone().into() }
    }

    /// A backup that has taken the bucket's place is whole, and has no list.
    async fn known(&self) -> Result<&Known> {
        let load = || async {
            let bytes = super::get(&*self.own, &BORROWED.into()).await?;
            let debts = bytes.map_or(Ok(Debts::new()), |bytes| loans::decode(&bytes));
            let debts = debts.map_err(|why| {
                failure(format!("cannot use {BORROWED}: {why}; put its last version back"))
            })?;
            let (mut lenders, mut all) = (Vec::new(), BTreeMap::new());
            for (place, names) in debts {
                let store = super::open(&self.config.at(&place));
                let store = store.map_err(|error| failure(format!("{error:#}")))?;
                all.extend(names.into_iter().map(|name| (name, lenders.len())));
                lenders.push(Reader { place, store });
            }
            let (copies, last_reads) = Default::default();
            Ok(Known { lenders, names: all, copies, last_reads })
        };
        self.config.borrowed.0.get_or_try_init(load).await
    }

    async fn reader_of(&self, path: &Path) -> Result<Option<&Reader>> {
        Ok(if may_have_borrowed(path) { self.known().await?.reader_of(path) } else { None })
    }

    /// The borrowed ones come last, with a size of 0. The lender is not asked, since it may have millions of others.
    fn with_borrowed(
        &self,
        own: BoxStream<'static, Result<ObjectMeta>>,
        directory: Option<&Path>,
        after: Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let (this, directory) = (self.clone(), directory.cloned().unwrap_or_default());
        if !may_have_borrowed(&directory) {
            return own;
        }
        let both = async move {
            let start = if directory.is_root() { String::new() } else { format!("{directory}/") };
            let names = this.known().await?.names.range(start.clone()..).map(|it| it.0.as_str());
            let names = names.take_while(|it| it.starts_with(&start));
            let describe = |name: &str| {
                let (size, last_modified, e_tag, version) = Default::default();
                Ok(ObjectMeta { location: name.into(), size, last_modified, e_tag, version })
            };
            let borrowed = Vec::from_iter(names.filter(|it| *it > after.as_ref()).map(describe));
            let known = this.config.borrowed.0.clone();
            let is_own = move |it: &ObjectMeta| {
                std::future::ready(!known.get().is_some_and(|known| known.note_copy(&it.location)))
            };
            Ok::<_, Error>(own.try_filter(is_own).chain(stream::iter(borrowed)))
        };
        stream::once(both).try_flatten().boxed()
    }
}

impl fmt::Display for Borrowing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.own, f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Borrowing {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        if let Some(lender) = self.reader_of(path).await?.filter(|_| options.version.is_none()) {
            // Whoever finds bytes damaged reads them again, and another process may have mended them.
            // To ask for a copy at each first read would double the requests.
            let known = self.known().await?;
            if known.is_read_again(path, &options) {
                match self.own.get_opts(path, options.clone()).await {
                    Err(Error::NotFound { .. }) => {}
                    outcome => return outcome.inspect(|_| _ = known.note_copy(path)),
                }
            }
            match lender.get(path, options.clone()).await {
                // Another process may have put it back.
                Err(Error::NotFound { .. }) => {}
                outcome => return outcome,
            }
        }
        self.own.get_opts(path, options).await
    }

    async fn put_opts(&self, path: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        let put = self.own.put_opts(path, bytes, how).await?;
        self.config.borrowed.0.get().map(|known| known.note_copy(path));
        Ok(put)
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        if self.reader_of(from).await?.is_none() {
            return self.own.copy_opts(from, to, options).await;
        }
        self.put(to, self.get(from).await?.bytes().await?.into()).await.map(drop)
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.own.delete_stream(paths)
    }

    fn list(&self, directory: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.with_borrowed(self.own.list(directory), directory, Path::default())
    }

    fn list_with_offset(
        &self,
        directory: Option<&Path>,
        after: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.with_borrowed(self.own.list_with_offset(directory, after), directory, after.clone())
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        Err(Error::NotSupported { source: "a branch's bucket is listed whole".into() })
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.own.put_multipart_opts(path, options).await
    }
}
