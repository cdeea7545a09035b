//! A store that is not ours: SeaweedFS on loopback, behind a proxy that can answer in its place.

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use node::Secret;
use node::config::StoreConfig;
use object_store::ObjectStore;
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::HttpRequestBody;
use tempfile::TempDir;
use testkit::{Cluster, Ports, wait_until};
use tokio::net::TcpListener;

pub const URL: &str = "s3://lake/main";

const KEY: &str = "dummy";
const REGION: &str = "us-east-1";

/// Gives the answer to a request that is not to reach the store.
type Meddler = Box<dyn FnMut(&Parts) -> Option<Response> + Send>;

#[derive(Clone)]
struct Proxy {
    store: String,
    client: reqwest::Client,
    meddler: Arc<Mutex<Meddler>>,
}

pub struct Seaweed {
    proxy: Proxy,
    endpoint: String,
    /// Ends the server when its stdin closes, which it does even if this process is killed.
    janitor: Child,
    _room: (Ports, TempDir),
}

impl Seaweed {
    /// With the bucket `lake`, which keeps no versions yet.
    pub async fn start() -> Seaweed {
        let (ports, dir) = (Ports::reserve(), TempDir::new().unwrap());
        let weed = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/seaweedfs");
        testkit::run(tokio::process::Command::new(&weed).arg("version")).await;
        let identity = serde_json::json!({"identities": [{
            "name": KEY, "credentials": [{"accessKey": KEY, "secretKey": KEY}], "actions": ["Admin"]
        }]});
        std::fs::write(dir.path().join("s3.json"), identity.to_string()).unwrap();
        let services = ["s3", "master", "volume", "filer"].into_iter();
        let listeners = services.flat_map(|it| [format!("-{it}.port"), format!("-{it}.port.grpc")]);
        let janitor = Command::new("sh")
            .args(["-c", r#""$0" "$@" & read word; kill -KILL $!; wait"#])
            .arg(weed)
            .args(["server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"])
            .args(["-s3", "-s3.ip.bind=127.0.0.1", "-s3.config=s3.json", "-s3.port.iceberg=0"])
            .args(["-dir=.", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"])
            .args(["-volume.max=100", "-volume.minFreeSpace=0", "-master.raftHashicorp"])
            .args(listeners.zip(ports.base..).map(|(option, port)| format!("{option}={port}")))
            .current_dir(dir.path())
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();

        let proxy = Proxy {
            store: format!("http://127.0.0.1:{}", ports.base),
            client: reqwest::Client::builder().no_proxy().build().unwrap(),
            meddler: Arc::new(Mutex::new(Box::new(|_| None))),
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let router = axum::Router::new().fallback(pass_on).with_state(proxy.clone());
        tokio::spawn(axum::serve(listener, router).into_future());
        let seaweed = Seaweed { proxy, endpoint, janitor, _room: (ports, dir) };
        wait_until("a bucket", async || seaweed.put("lake", "").await).await;
        wait_until("a volume", async || seaweed.put("lake/first", "object").await).await;
        seaweed
    }

    /// With versions, and a small cluster that is up.
    pub async fn with_cluster(options: &[&str]) -> (Seaweed, Cluster) {
        let (mut cluster, seaweed) = tokio::join!(Cluster::prepare(), Seaweed::start());
        seaweed.set_versioning("Enabled").await;
        seaweed.introduce(&mut cluster);
        cluster.up(&[&["--store", URL, "--replicas=1", "--primaries=1"], options].concat()).await;
        (seaweed, cluster)
    }

    /// Gives the cluster's commands this store's address and keys.
    pub fn introduce(&self, cluster: &mut Cluster) {
        cluster.set_environment(&self.environment());
    }

    pub fn environment(&self) -> [(&str, &str); 6] {
        [
            ("AWS_ENDPOINT", &self.endpoint),
            ("AWS_ALLOW_HTTP", "true"),
            ("AWS_REGION", REGION),
            ("AWS_ACCESS_KEY_ID", KEY),
            ("AWS_SECRET_ACCESS_KEY", KEY),
            ("NO_PROXY", "127.0.0.1"),
        ]
    }

    pub fn endpoint(&self) -> &str {
        &self.endpoint
    }

    pub async fn set_versioning(&self, status: &str) {
        let body =
            format!("<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>");
        assert!(self.put("lake?versioning=", &body).await);
    }

    async fn put(&self, target: &str, body: &str) -> bool {
        let request = axum::http::Request::put(format!("{}/{target}", self.proxy.store));
        let mut request = request.body(HttpRequestBody::from(body.to_owned())).unwrap();
        let credential = AwsCredential { key_id: KEY.into(), secret_key: KEY.into(), token: None };
        AwsAuthorizer::new(&credential, "s3", REGION).authorize(&mut request, None);
        let request = request.map(|_| body.to_owned()).try_into().unwrap();
        self.proxy.client.execute(request).await.is_ok_and(|it| it.status().is_success())
    }

    pub fn meddle(&self, meddler: impl FnMut(&Parts) -> Option<Response> + Send + 'static) {
        *self.proxy.meddler.lock().unwrap() = Box::new(meddler);
    }

    /// What is at [`URL`].
    pub fn client(&self) -> Arc<dyn ObjectStore> {
        self.client_at("main")
    }

    pub fn client_at(&self, prefix: &str) -> Arc<dyn ObjectStore> {
        let config = StoreConfig {
            bucket: "lake".into(),
            prefix: prefix.into(),
            endpoint: Some(self.endpoint.clone()),
            region: Some(REGION.into()),
            access_key: Some(KEY.into()),
            secret_key: Some(Secret::new(KEY)),
            ..StoreConfig::default()
        };
        node::bucket::open(&config).unwrap()
    }

    pub async fn keys(&self) -> Vec<String> {
        self.client().list(None).map_ok(|it| it.location.to_string()).try_collect().await.unwrap()
    }
}

impl Drop for Seaweed {
    fn drop(&mut self) {
        let _ = self.janitor.wait();
    }
}

async fn pass_on(State(proxy): State<Proxy>, request: Request) -> Response {
    let (head, body) = request.into_parts();
    let Ok(body) = to_bytes(body, usize::MAX).await else { return ().into_response() };
    if let Some(answer) = proxy.meddler.lock().unwrap()(&head) {
        return answer;
    }
    let request = proxy.client.request(head.method, format!("{}{}", proxy.store, head.uri));
    match request.headers(head.headers).body(body).send().await {
        Ok(answer) => Response::from(answer).map(Body::new),
        Err(_) => StatusCode::BAD_GATEWAY.into_response(),
    }
}

/// The answer to a write that was done.
pub fn done(body: &'static str) -> Response {
    ([("etag", "\"0\"")], body).into_response()
}

pub fn writes(request: &Parts, key: &str) -> bool {
    request.method == Method::PUT && request.uri.path().starts_with(&format!("/lake/main/{key}"))
}
