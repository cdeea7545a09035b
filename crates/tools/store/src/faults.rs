//! The ways in which the store can be made to misbehave, and the signed request that sets them.

use std::num::NonZeroU64;
use std::time::Duration;

use anyhow::Context;
use hyper::http::Extensions;
use hyper::{HeaderMap, Method, Uri};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use s3s::route::S3Route;
use s3s::{Body, S3Request, S3Response, S3Result, s3_error};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// A change of faults is sent as if it were an object in this bucket, so that S3's signature
/// authenticates it and any S3 client can send one.
pub(crate) const CONTROL_BUCKET: &str = "tidemark-control";
const CONTROL_KEY: &str = "faults-v1";
const CHANGE_BYTES_MAX: usize = 4096;

/// How the store misbehaves now. The default is not at all.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Faults {
    pub latency: (Duration, Duration),
    pub error_share: f64,
    pub stalled: bool,
    pub bytes_per_second: Option<NonZeroU64>,
}

/// What becomes of one request.
pub(crate) struct Fate {
    pub delay_before: Duration,
    pub delay_after: Duration,
    pub failure: Option<Failure>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Failure {
    /// The request has no effect.
    Before,
    /// The request takes effect, and the client is told that it failed.
    After,
}

impl Faults {
    /// A request takes effect at a random moment of its latency, as it would in a real store.
    pub fn draw(&self) -> Fate {
        let latency = rand::random_range(self.latency.0..=self.latency.1);
        let delay_before = rand::random_range(Duration::ZERO..=latency);
        let failure = if rand::random() { Failure::Before } else { Failure::After };
        Fate {
            delay_before,
            delay_after: latency - delay_before,
            failure: rand::random_bool(self.error_share).then_some(failure),
        }
    }

    fn apply(&mut self, change: &FaultChange) {
        if change.clear {
            *self = Self::default();
        }
        self.latency = change.latency.unwrap_or(self.latency);
        self.error_share = change.error_share.unwrap_or(self.error_share);
        self.bytes_per_second = change.bytes_per_second.or(self.bytes_per_second);
        self.stalled |= change.stall;
    }
}

/// Faults that a change does not mention stay as they are, until the store restarts.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultChange {
    /// End all faults, before the rest of this change is applied.
    pub clear: bool,
    /// The least and the most that a request takes.
    pub latency: Option<(Duration, Duration)>,
    /// The share of requests that fail, from 0 to 1. Half of those take effect first.
    pub error_share: Option<f64>,
    /// Answer nothing until cleared.
    pub stall: bool,
    /// Of all uploads together, and as much again of all downloads.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bytes_per_second: Option<NonZeroU64>,
}

impl FaultChange {
    pub(crate) async fn send(&self, control: &dyn ObjectStore) -> anyhow::Result<()> {
        let body = serde_json::to_vec(self)?;
        control
            .put(&Path::from(CONTROL_KEY), body.into())
            .await
            .context("the store did not take the change")?;
        Ok(())
    }

    fn is_valid(&self) -> bool {
        self.latency.is_none_or(|(least, most)| least <= most)
            && self.error_share.is_none_or(|share| (0.0..=1.0).contains(&share))
    }
}

pub(crate) fn is_control(uri: &Uri) -> bool {
    uri.path().strip_prefix('/').and_then(|path| path.split_once('/'))
        == Some((CONTROL_BUCKET, CONTROL_KEY))
}

/// Takes changes. s3s lets only signed requests through to a route.
pub(crate) struct ControlRoute(pub watch::Sender<Faults>);

#[async_trait::async_trait]
impl S3Route for ControlRoute {
    fn is_match(&self, method: &Method, uri: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        method == Method::PUT && is_control(uri)
    }

    async fn call(&self, mut request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        let body = request.input.store_all_limited(CHANGE_BYTES_MAX).await;
        let change = body.ok().and_then(|body| serde_json::from_slice::<FaultChange>(&body).ok());
        let change = change.filter(FaultChange::is_valid).ok_or_else(|| {
            s3_error!(InvalidArgument, "the body is not a valid change of faults")
        })?;
        self.0.send_modify(|faults| faults.apply(&change));
        tracing::info!("faults are now {:?}", *self.0.borrow());

        let mut response = S3Response::new(Body::empty());
        response
            .headers
            .insert(hyper::header::ETAG, hyper::header::HeaderValue::from_static("\"faults\""));
        Ok(response)
    }
}
