//! The requests about a bucket's versions, which `object_store` lacks.
//!
//! A deletion that is on its way may reach an older copy of the bucket, which still needs the object.
//! S3 has no condition that would stop it. So nothing is deleted unless it could be undone.

use std::collections::HashMap;
use std::time::SystemTime;

use anyhow::Context;
use backon::Retryable;
use futures::{Stream, TryStreamExt, stream};
use hyper::{HeaderMap, Method, StatusCode};
use object_store::aws::{AmazonS3ConfigKey as Key, AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{HttpClient, HttpRequestBody};
use object_store::path::Path;
use object_store::{Error, ObjectMeta, Result};
use percent_encoding::{AsciiSet, utf8_percent_encode};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::transport::Connector;
use super::{Address, build, is_on, retry, settings, stored_prefix};
use crate::config::StoreConfig;
use crate::http::RESERVED;

/// In the local store's answer about versions: it has none, and honours [`super::ONLY_IF_PRESENT`].
pub const WITNESS_HEADER: &str = "x-tidemark-only-if-present-v1";

/// What S3's signature leaves as it is.
const IN_A_PATH: &AsciiSet = &RESERVED.remove(b'/');

/// What keeps a deletion from harming another copy of the bucket.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Protection {
    /// A restore takes it back.
    Versions,
    /// It names an object that only this bucket has: see [`super::ONLY_IF_PRESENT`].
    Witness,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Unprotected {
    #[error(
        "versioning is off in the bucket {0}, so a deletion could not be undone; turn it on with \
         \"aws s3api put-bucket-versioning --bucket {0} --versioning-configuration Status=Enabled\", \
         and let noncurrent versions expire"
    )]
    Off(String),
    #[error(
        "the store does not say whether versioning is on in the bucket {0} ({1}); turn it on, and \
         grant s3:GetBucketVersioning"
    )]
    Unknown(String, StatusCode),
}

/// What the bucket keeps under one name. Times are by the store's clock, which may count whole seconds.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// Newest first.
    pub versions: Vec<Version>,
    markers: Vec<Version>,
}

impl History {
    /// When its last version was deleted, if that is only hidden by delete markers.
    pub fn deleted_at(&self) -> Option<SystemTime> {
        let last = self.versions.first().filter(|it| !it.is_latest)?;
        let times = || self.markers.iter().map(|it| it.last_modified);
        times().filter(|at| *at > last.last_modified).min().or(times().max())
    }
}

pub struct Versions {
    client: HttpClient,
    /// None if requests are not signed.
    credentials: Option<AwsCredentialProvider>,
    region: String,
    url: String,
    bucket: String,
    prefix: Path,
    is_local: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Versioning {
    status: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    #[serde(default)]
    is_truncated: bool,
    next_key_marker: Option<String>,
    next_version_id_marker: Option<String>,
    /// Each key's are newest first.
    #[serde(default)]
    version: Vec<Version>,
    #[serde(default)]
    delete_marker: Vec<Version>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Version {
    key: String,
    pub version_id: String,
    is_latest: bool,
    #[serde(with = "humantime_serde")]
    pub last_modified: SystemTime,
    #[serde(default)]
    pub size: u64,
    e_tag: Option<String>,
}

struct Answer {
    status: StatusCode,
    headers: HeaderMap,
    body: bytes::Bytes,
}

impl Versions {
    pub fn of(config: &StoreConfig) -> anyhow::Result<Versions> {
        let (settings, bucket) = (settings(config), config.bucket.clone());
        let client = Connector::of(config).client(|it| settings.get_config_value(&Key::Client(it)));
        let is_signed = !is_on(settings.get_config_value(&Key::SkipSignature));
        let credentials = build(settings, config)?.credentials().clone();
        let Address { endpoint, region, is_path_style } = Address::of(config);
        let url = match (endpoint.as_ref().map(|it| it.trim_end_matches('/')), is_path_style) {
            (Some(endpoint), true) => format!("{endpoint}/{bucket}"),
            (Some(endpoint), false) => endpoint.to_owned(),
            (None, true) => format!("https://s3.{region}.amazonaws.com/{bucket}"),
            (None, false) => format!("https://{bucket}.s3.{region}.amazonaws.com"),
        };
        Ok(Versions {
            client: client.with_context(|| format!("cannot open the bucket {bucket}"))?,
            credentials: is_signed.then_some(credentials),
            region,
            url,
            bucket,
            prefix: stored_prefix(config),
            is_local: config.local.is_some(),
        })
    }

    /// The outer error is for a store that gives no answer.
    pub async fn protection(&self) -> Result<Result<Protection, Unprotected>> {
        if self.is_local {
            return Ok(Ok(Protection::Witness));
        }
        let answer = self.ask(Method::GET, "", &[("versioning", "")]).await?;
        Ok(if !answer.status.is_success() {
            Err(Unprotected::Unknown(self.bucket.clone(), answer.status))
        } else if answer.headers.contains_key(WITNESS_HEADER) {
            Ok(Protection::Witness)
        } else if answer.parse::<Versioning>()?.status.as_deref() == Some("Enabled") {
            Ok(Protection::Versions)
        } else {
            Err(Unprotected::Off(self.bucket.clone()))
        })
    }

    /// Of the objects whose names begin so.
    pub async fn histories(&self, start: &str) -> Result<HashMap<Path, History>> {
        self.some_histories(start, |_| true, |_| None).await
    }

    /// `skip` may give a later key, if none is wanted from the one that it is given up to there.
    pub async fn some_histories(
        &self,
        start: &str,
        is_wanted: impl Fn(&Path) -> bool,
        skip: impl Fn(&Path) -> Option<String>,
    ) -> Result<HashMap<Path, History>> {
        let path_of = |entry: &Version| self.path(&entry.key).filter(&is_wanted);
        let (mut all, mut after) = (HashMap::<_, History>::new(), (String::new(), String::new()));
        if self.is_local {
            return Ok(all);
        }
        loop {
            let answer = self.ask_for_page(start, &after).await?;
            if answer.status == StatusCode::NOT_IMPLEMENTED {
                return Ok(all);
            }
            let page: Page = answer.parse()?;
            for (path, entry) in page.version.into_iter().filter_map(|it| Some((path_of(&it)?, it)))
            {
                all.entry(path).or_default().versions.push(entry);
            }
            for (path, entry) in
                page.delete_marker.into_iter().filter_map(|it| Some((path_of(&it)?, it)))
            {
                all.entry(path).or_default().markers.push(entry);
            }
            let Some(key) = page.next_key_marker.filter(|_| page.is_truncated) else {
                return Ok(all);
            };
            after = match self.path(&key).and_then(|last| skip(&last)) {
                Some(later) => (self.key(&later), String::new()),
                None => (key, page.next_version_id_marker.unwrap_or_default()),
            };
        }
    }

    /// The objects below a directory, as their versions show them.
    pub(super) fn current(
        self,
        directory: &Path,
        after: Option<&Path>,
    ) -> impl Stream<Item = Result<ObjectMeta>> + use<> {
        let start = String::from_iter(directory.parts().map(|it| format!("{}/", it.as_ref())));
        let first = (after.map_or(String::new(), |it| self.key(it.as_ref())), String::new());
        let next_page = |(this, start, after): (Versions, String, Option<(String, String)>)| async move {
            let Some(after) = after else { return Ok::<_, Error>(None) };
            let mut page: Page = this.ask_for_page(&start, &after).await?.parse()?;
            // A key that ends with a slash stands for a directory.
            page.version.retain(|it| it.is_latest && !it.key.ends_with('/'));
            // A manifest has thousands of earlier versions, which need not be read.
            let is_settled = |key: &str| page.version.iter().any(|it| it.key == key);
            let next = page.next_key_marker.filter(|_| page.is_truncated).map(|key| {
                let version = page.next_version_id_marker.filter(|_| !is_settled(&key));
                (key, version.unwrap_or_default())
            });
            let object = |Version { key, last_modified, size, e_tag, .. }| {
                let (location, last_modified) = (this.path(&key)?, last_modified.into());
                Some(Ok(ObjectMeta { location, last_modified, size, e_tag, version: None }))
            };
            let objects = Vec::from_iter(page.version.into_iter().filter_map(object));
            Ok(Some((stream::iter(objects), (this, start, next))))
        };
        stream::try_unfold((self, start, Some(first)), next_page).try_flatten()
    }

    /// `after` is a key and one of its versions. Either may be empty.
    async fn ask_for_page(&self, start: &str, after: &(String, String)) -> Result<Answer> {
        let prefix = self.key(start);
        let marks = [("key-marker", &*after.0), ("version-id-marker", &*after.1)];
        let mut query = vec![("versions", ""), ("prefix", &prefix)];
        query.extend(marks.into_iter().filter(|(_, mark)| !mark.is_empty()));
        self.ask(Method::GET, "", &query).await
    }

    pub async fn undelete(&self, path: &Path, deleted: &History) -> Result<()> {
        for marker in &deleted.markers {
            let (key, query) = (self.key(path.as_ref()), [("versionId", &*marker.version_id)]);
            let answer = self.ask(Method::DELETE, &key, &query).await?;
            if answer.status != StatusCode::NOT_FOUND {
                answer.success()?;
            }
        }
        Ok(())
    }

    fn key(&self, name: &str) -> String {
        match self.prefix.as_ref() {
            "" => name.to_owned(),
            prefix => format!("{prefix}/{name}"),
        }
    }

    fn path(&self, key: &str) -> Option<Path> {
        Path::parse(key.strip_prefix(&self.key(""))?).ok()
    }

    /// Gives an answer that asking again would not change.
    async fn ask(&self, method: Method, key: &str, query: &[(&str, &str)]) -> Result<Answer> {
        let pair = |(name, value): &(&str, &str)| {
            format!("{name}={}", utf8_percent_encode(value, RESERVED))
        };
        let query = Vec::from_iter(query.iter().map(pair)).join("&");
        let url = format!("{}/{}?{query}", self.url, utf8_percent_encode(key, IN_A_PATH));
        let attempt = || async {
            let request = hyper::Request::builder().method(&method).uri(&url);
            let mut request = request.body(HttpRequestBody::empty()).map_err(failure)?;
            if let Some(credentials) = &self.credentials {
                let credential = credentials.get_credential().await?;
                AwsAuthorizer::new(&credential, "s3", &self.region).authorize(&mut request, None);
            }
            let (head, body) = self.client.execute(request).await.map_err(failure)?.into_parts();
            let (status, body) = (head.status, body.bytes().await.map_err(failure)?);
            let answer = Answer { status, headers: head.headers, body };
            let may_pass = status.is_server_error() && status != StatusCode::NOT_IMPLEMENTED
                || [StatusCode::TOO_MANY_REQUESTS, StatusCode::REQUEST_TIMEOUT].contains(&status);
            if may_pass { answer.success().map(|()| answer) } else { Ok(answer) }
        };
        attempt.retry(retry::pauses()).await
    }
}

impl Answer {
    fn success(&self) -> Result<()> {
        let said = || format!("{} {}", self.status, String::from_utf8_lossy(&self.body));
        match self.status {
            status if status.is_success() => Ok(()),
            StatusCode::FORBIDDEN => {
                Err(Error::PermissionDenied { path: "versions".into(), source: said().into() })
            }
            _ => Err(failure(said())),
        }
    }

    fn parse<T: DeserializeOwned>(&self) -> Result<T> {
        self.success()?;
        quick_xml::de::from_reader(&self.body[..]).map_err(failure)
    }
}

fn failure(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
    Error::Generic { store: "S3", source: error.into() }
}
