//! The one way to the object store, whether it is the local one or a cloud's.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use object_store::aws::{AmazonS3Builder, S3ConditionalPut};
use object_store::client::{ClientOptions, HttpClient, HttpConnector};
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, RetryConfig};
use wire::Tls;

use crate::config::StoreConfig;
use crate::guarded::Guarded;

/// The object that holds the database as it was created.
pub const GENESIS: &str = "genesis";

/// Below these, a cluster deletes what it does not need.
pub const DIRECTORIES: [&str; 4] = ["epochs", "lake", "log", "pages"];

/// If `KEY` with this ending is among the keys of a request to delete, the local store deletes them
/// only while it has `KEY`. To any other store it is one more key, which has no object.
pub const ONLY_IF_PRESENT: &str = ".only-if-present-v1";

/// The same as `object_store` gives a cloud.
const REQUEST_WITHIN: Duration = Duration::from_secs(30);

#[derive(Debug)]
struct LocalConnector(Tls);

impl HttpConnector for LocalConnector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = crate::http::client(&self.0).timeout(REQUEST_WITHIN).build();
        client.map(HttpClient::new).map_err(|error| object_store::Error::Generic {
            store: "the local store",
            source: error.into(),
        })
    }
}

/// The object that says where the safekeepers are, once they have been changed.
pub const SAFEKEEPERS: &str = "safekeepers";

/// Every request fails while the bucket is not the cluster's own: see [`crate::deed`].
pub fn open(config: &StoreConfig) -> Result<Arc<dyn ObjectStore>> {
    Ok(guard(open_unguarded(config)?, config))
}

/// A request that is repeated may reach another bucket, which has come up at the address since.
pub fn open_without_retries(config: &StoreConfig) -> Result<Arc<dyn ObjectStore>> {
    Ok(guard(connect(config, RetryConfig { max_retries: 0, ..RetryConfig::default() })?, config))
}

fn guard(store: Arc<dyn ObjectStore>, config: &StoreConfig) -> Arc<dyn ObjectStore> {
    match config.owner.filter(|_| config.local.is_none()) {
        Some(owner) => Arc::new(Guarded::new(store, owner)),
        None => store,
    }
}

pub(crate) fn open_unguarded(config: &StoreConfig) -> Result<Arc<dyn ObjectStore>> {
    connect(config, RetryConfig::default())
}

fn connect(config: &StoreConfig, retries: RetryConfig) -> Result<Arc<dyn ObjectStore>> {
    // The environment's credentials, endpoints and proxies are meant for a cloud.
    let mut builder = match config.local {
        Some(_) => AmazonS3Builder::new().with_http_connector(LocalConnector(config.tls.clone())),
        None => AmazonS3Builder::from_env(),
    };
    builder = builder.with_retry(retries);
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
    let store =
        builder.build().with_context(|| format!("cannot open the bucket {}", config.bucket))?;
    Ok(Arc::new(PrefixStore::new(store, config.prefix.as_str())))
}
