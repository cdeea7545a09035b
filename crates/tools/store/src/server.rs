//! Takes HTTP connections, and passes each request through the faults to the S3 service.

use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use hyper::Request;
use hyper::body::Incoming;
use hyper::service::service_fn;
use node::Tls;
use node::config::StoreConfig;
use node::deed::Directory;
use node::lobby::Visitor;
use prometheus::{IntCounterVec, register_int_counter_vec};
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::SimpleAuth;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpError, HttpResponse, S3Result, s3_error};
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::api::Api;
use crate::bucket::Bucket;
use crate::faults::{self, ControlRoute, Failure, Faults};
use crate::home::Home;
use crate::link::Link;
use crate::uploads::Uploads;

static REQUESTS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let labels = ["method", "status"];
    register_int_counter_vec!("tidemark_store_requests_total", "Requests answered", &labels)
        .unwrap()
});

#[derive(Clone)]
pub struct Server {
    s3: S3Service,
    tls: Tls,
    home: Arc<Home>,
    faults: watch::Sender<Faults>,
}

impl Server {
    /// `node_dir` holds writes that are in progress.
    pub fn open(config: &StoreConfig, node_dir: &Path) -> Result<Server> {
        let (Some(local), Some(access_key), Some(secret_key)) =
            (&config.local, &config.access_key, &config.secret_key)
        else {
            anyhow::bail!("a store node needs store.local, store.access_key and store.secret_key");
        };
        anyhow::ensure!(local.latency_min <= local.latency_max, "latency_min exceeds latency_max");
        let bucket = Bucket::open(&local.dir, node_dir)
            .with_context(|| format!("cannot open the bucket in {}", local.dir.display()))?;
        let home = Arc::new(Home::new(local.dir.clone(), Directory::of(config)));
        // Its volume may come later, and each request says what is wrong until then.
        home.enter().ok();

        let latency = (local.latency_min, local.latency_max);
        let faults = watch::Sender::new(Faults { latency, ..Faults::default() });
        let mut s3 = S3ServiceBuilder::new(Api {
            bucket_name: config.bucket.clone(),
            bucket: Arc::new(bucket),
            uploads: Uploads::default(),
            received: Link::new("in", faults.subscribe()),
            sent: Link::new("out", faults.subscribe()),
            home: home.clone(),
        });
        s3.set_auth(SimpleAuth::from_single(access_key, secret_key.reveal()));
        s3.set_access(Signed);
        s3.set_route(ControlRoute(faults.clone()));
        Ok(Server { s3: s3.build(), tls: config.tls.clone(), home, faults })
    }

    pub(crate) fn faults(&self) -> watch::Receiver<Faults> {
        self.faults.subscribe()
    }

    /// Serves until a copy has taken its directory's place.
    pub async fn serve(self, listener: TcpListener) -> anyhow::Error {
        let (tls, home) = (self.tls.clone(), self.home.clone());
        let service = service_fn(move |request: Request<Incoming>| {
            let server = self.clone();
            async move {
                let method = standard_name(request.method());
                let response = server.answer(request.map(Body::from)).await?;
                REQUESTS.with_label_values(&[method, response.status().as_str()]).inc();
                Ok::<_, HttpError>(response)
            }
        });
        tokio::select! {
            () = node::http::serve(listener, tls, service) => anyhow::anyhow!("the port is closed"),
            left = home.until_left() => left,
        }
    }

    async fn answer(&self, request: Request<Body>) -> Result<HttpResponse, HttpError> {
        if is_form(&request) {
            let refusal = s3_error!(NotImplemented, "forms are not taken").to_http_response();
            return refusal.map_err(|error| HttpError::new(error.into()));
        }
        if faults::is_control(request.uri()) {
            return self.s3.call(request).await;
        }
        let fate = self.faults.borrow().draw();
        node::lobby::step_aside();
        self.hold(fate.delay_before).await;
        let response = if fate.failure == Some(Failure::Before) {
            // Unread bytes would reset the connection, and the client would not see the error.
            let mut body = request.into_body();
            while let Some(Ok(_)) = body.next().await {}
            None
        } else {
            Some(self.s3.call(request).await?)
        };
        self.hold(fate.delay_after).await;
        match response {
            Some(response) if fate.failure.is_none() => Ok(response),
            _ => s3_error!(InternalError, "an injected fault")
                .to_http_response()
                .map_err(|error| HttpError::new(error.into())),
        }
    }

    /// Waits for `delay`, and then for as long as the store is stalled.
    async fn hold(&self, delay: Duration) {
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let _ = self.faults().wait_for(|faults| !faults.stalled).await;
    }
}

/// Refuses a request that has no valid signature, and takes any other's connection out of the lobby.
struct Signed;

#[async_trait::async_trait]
impl S3Access for Signed {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        request.credentials().ok_or_else(|| s3_error!(AccessDenied, "Signature is required"))?;
        request.extensions_mut().get::<Visitor>().inspect(|visitor| visitor.admit());
        Ok(())
    }
}

/// s3s would keep all of a form in memory before it asked who had sent it.
fn is_form(request: &Request<Body>) -> bool {
    let kinds = request.headers().get_all(hyper::header::CONTENT_TYPE).iter();
    let mut kinds = kinds.map(|kind| String::from_utf8_lossy(kind.as_bytes()).to_lowercase());
    request.method() == hyper::Method::POST && kinds.any(|kind| kind.contains("form-data"))
}

/// Keeps the set of metric labels finite.
fn standard_name(method: &hyper::Method) -> &'static str {
    let standard = ["GET", "HEAD", "PUT", "POST", "DELETE"];
    standard.into_iter().find(|name| *name == method.as_str()).unwrap_or("other")
}
