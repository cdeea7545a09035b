//! The one way to the object store, whether it is the local one or a cloud's.
//!
//! From the wire upwards: [`transport`] sends one request and judges its answer, [`retry`] says when
//! it is sent again, [`listing`] makes listings whole, and [`guarded`] believes only the cluster's own bucket.
//! In a branch, [`borrowing`] adds its lenders' objects.

mod borrowing;
mod conditions;
mod guarded;
mod listing;
pub mod retry;
mod transport;
mod versions;

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use backon::Retryable;
use bytes::Bytes;
use futures::{StreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key, S3ConditionalPut};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, ObjectStore, ObjectStoreExt, RetryConfig, UpdateVersion};
use tokio::sync::Mutex;

use crate::config::StoreConfig;
use borrowing::Borrowing;
pub use borrowing::{BORROWED, Borrowed, Debts};
pub use conditions::{IgnoresConditions, KEY as CONDITIONS, try_conditions};
use guarded::Guarded;
use listing::WhollyListed;
use transport::Connector;
pub use versions::{History, Protection, Unprotected, Version, Versions, WITNESS_HEADER};

/// The object that holds the database as it was created.
pub const GENESIS: &str = "genesis";

/// The object that says where the safekeepers are, once they have been changed.
pub const SAFEKEEPERS: &str = "safekeepers";

/// Below these, a cluster deletes what it does not need.
pub const DIRECTORIES: [&str; 4] = ["epochs", "lake", "log", "pages"];

/// If `KEY` with this ending is among the keys of a request to delete, the local store deletes them
/// only while it has `KEY`.
pub const ONLY_IF_PRESENT: &str = ".only-if-present-v1";

/// With this ending too, it deletes them only if nobody has written to the file of that `KEY` behind
/// its back, since the other was written.
pub const ONLY_IF_UNTOUCHED: &str = ".only-if-untouched-v1";

/// Bytes may be damaged on the way, in either direction.
const WRITE_ATTEMPTS: usize = 3;

/// Every request fails while the bucket is not the cluster's own: see [`crate::deed`].
pub fn open(config: &StoreConfig) -> Result<Arc<dyn ObjectStore>> {
    Ok(guard(open_unguarded(config)?, config))
}

/// A request that is repeated may reach another bucket, which has come up at the address since.
pub fn open_without_retries(config: &StoreConfig) -> Result<Arc<dyn ObjectStore>> {
    Ok(guard(connect(config, RetryConfig { max_retries: 0, ..retry::of_a_request() })?, config))
}

/// For a bucket that has no deed yet, or is no cluster's.
pub fn open_unguarded(config: &StoreConfig) -> Result<Arc<dyn ObjectStore>> {
    connect(config, retry::of_a_request())
}

fn guard(store: Arc<dyn ObjectStore>, config: &StoreConfig) -> Arc<dyn ObjectStore> {
    match config.owner.filter(|_| config.local.is_none()) {
        Some(owner) if config.is_branch => {
            Arc::new(Borrowing::new(Arc::new(Guarded::new(store, owner)), config))
        }
        Some(owner) => Arc::new(Guarded::new(store, owner)),
        None => store,
    }
}

fn connect(config: &StoreConfig, retries: RetryConfig) -> Result<Arc<dyn ObjectStore>> {
    let connector = Connector::of(config);
    let settings = settings(config).with_http_connector(connector.clone()).with_retry(retries);
    let store = Arc::new(PrefixStore::new(build(settings, config)?, stored_prefix(config)));
    Ok(Arc::new(WhollyListed { store, connector, config: Arc::new(config.clone()) }))
}

fn build(settings: AmazonS3Builder, config: &StoreConfig) -> Result<AmazonS3> {
    settings.build().with_context(|| format!("cannot open the bucket {}", config.bucket))
}

fn settings(config: &StoreConfig) -> AmazonS3Builder {
    // The environment's credentials, endpoints and proxies are meant for a cloud.
    let mut builder = match config.local {
        Some(_) => AmazonS3Builder::new(),
        None => AmazonS3Builder::from_env(),
    };
    builder = builder.with_http_connector(Connector::of(config));
    builder =
        builder.with_bucket_name(&config.bucket).with_conditional_put(S3ConditionalPut::ETagMatch);
    if let Some(endpoint) = &config.url() {
        builder = builder.with_endpoint(endpoint).with_allow_http(endpoint.starts_with("http://"));
    }
    if let Some(region) = &config.region {
        builder = builder.with_region(region);
    }
    if let (Some(access_key), Some(secret_key)) = (&config.access_key, &config.secret_key) {
        builder =
            builder.with_access_key_id(access_key).with_secret_access_key(secret_key.reveal());
    }
    builder
}

/// The prefix as the objects' keys have it, in which some characters are escaped.
pub fn stored_prefix(config: &StoreConfig) -> Path {
    Path::from(config.prefix.as_str())
}

/// Where a bucket is, by the configuration and the environment together.
pub struct Address {
    /// None for Amazon's own.
    pub endpoint: Option<String>,
    pub region: String,
    /// Otherwise the bucket's name is part of the host's.
    pub is_path_style: bool,
}

impl Address {
    pub fn of(config: &StoreConfig) -> Address {
        let settings = settings(config);
        let value = |key| settings.get_config_value(&key);
        Address {
            endpoint: value(Key::S3Endpoint).or_else(|| value(Key::Endpoint)),
            region: value(Key::Region).unwrap_or_else(|| "us-east-1".to_owned()),
            is_path_style: !is_on(value(Key::VirtualHostedStyleRequest)),
        }
    }
}

/// As `object_store` reads a switch in the environment.
fn is_on(value: Option<String>) -> bool {
    value.is_some_and(|it| ["1", "true", "on", "yes", "y"].contains(&&*it.to_ascii_lowercase()))
}

/// `None` if there is no such object.
pub async fn get(store: &dyn ObjectStore, path: &Path) -> Result<Option<Bytes>, Error> {
    match store.get(path).await {
        Err(Error::NotFound { .. }) => Ok(None),
        object => object?.bytes().await.map(Some),
    }
}

/// The same, with the version on condition of which it can be replaced.
pub async fn get_versioned(
    store: &dyn ObjectStore,
    key: &str,
) -> Result<Option<(Bytes, UpdateVersion)>> {
    let read = async {
        let found = store.get(&key.into()).await?;
        let (e_tag, version) = (found.meta.e_tag.clone(), found.meta.version.clone());
        Ok((found.bytes().await?, UpdateVersion { e_tag, version }))
    };
    match read.await {
        Err(Error::NotFound { .. }) => Ok(None),
        outcome => outcome.map(Some).with_context(|| format!("cannot read {key} in the bucket")),
    }
}

/// Writes an object and reads it back, for when another copy is about to be given up.
pub async fn put_and_check(store: &dyn ObjectStore, path: &Path, bytes: Bytes) -> Result<()> {
    let failed = || format!("cannot write {path} in the bucket");
    for _ in 0..WRITE_ATTEMPTS {
        store.put(path, bytes.clone().into()).await.with_context(failed)?;
        if get(store, path).await.with_context(failed)?.is_some_and(|found| found == bytes) {
            return Ok(());
        }
    }
    bail!("{}: the store takes it, and then does not have it", failed())
}

/// For a command. The store may fail some keys of a request and delete the others, which the client
/// does not repeat by itself.
pub async fn delete_all(store: &dyn ObjectStore, paths: HashSet<Path>) -> Result<(), Error> {
    let left = Mutex::new(paths);
    let attempt = || async {
        let mut left = left.lock().await;
        let paths = Vec::from_iter(left.iter().cloned().map(Ok));
        let (mut outcomes, mut failure) =
            (store.delete_stream(stream::iter(paths).boxed()), Ok(()));
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(path) => drop(left.remove(&path)),
                Err(Error::NotFound { .. }) => {}
                Err(error) => failure = Err(error),
            }
        }
        failure
    };
    attempt.retry(retry::pauses()).await
}
