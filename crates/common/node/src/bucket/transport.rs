//! Sends one request to the store, and judges the answer.
//!
//! A request fails when nothing has moved for a while, and never for its size: on a slow link, a limit
//! on the whole would have each large object begin again for ever. Three answers of S3's that
//! `object_store` would misread are made failures here, which are then repeated as any other.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::StatusCode;
use hyper::body::Frame;
use hyper::header::{CONTENT_LENGTH, SERVER};
use object_store::ClientConfigKey as Key;
use object_store::client::{
    ClientOptions, HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest,
    HttpRequestBody, HttpResponse, HttpResponseBody, HttpService,
};
use reqwest::{Certificate, NoProxy, Proxy};
use tokio::time::{Instant, timeout, timeout_at};
use wire::Tls;

use super::{is_on, retry};
use crate::config::StoreConfig;

/// Unless `AWS_TIMEOUT` gives another.
const SILENCE_MAX: Duration = Duration::from_secs(30);

/// An upload is seen to move whenever the connection takes so much more.
const PIECE_BYTES: usize = 64 << 10;

/// See [`Lull`].
const UPLOAD_PATIENCE_FACTOR_MAX: u32 = 16;
const LULL_REMEMBERED_FOR: Duration = Duration::from_secs(600);

/// The longest that an upload has lately stood still.
///
/// Sockets and proxies take megabytes at once, and then nothing is seen while those cross a slow link.
/// So, as TCP does with its timer, an upload gets twice the longest lull that one has had. On a fast
/// link a request that hangs is still given up soon, and on a slow one every upload ends at last.
#[derive(Debug, Default)]
struct Lull(Mutex<Option<(Duration, Instant)>>);

/// All of a process's clients share the link.
static LULL: Lull = Lull(Mutex::new(None));

impl Lull {
    fn lately(&self) -> Duration {
        let longest = *self.0.lock().expect("nothing panics with it");
        longest
            .filter(|(_, at)| at.elapsed() < LULL_REMEMBERED_FOR)
            .map_or(Duration::ZERO, |it| it.0)
    }

    fn note(&self, lull: Duration) {
        if lull > self.lately() {
            *self.0.lock().expect("nothing panics with it") = Some((lull, Instant::now()));
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Connector {
    /// The cluster's certificates, if the store is the local one.
    tls: Option<Tls>,
    lists_may_be_short: Arc<AtomicBool>,
}

impl Connector {
    pub fn of(config: &StoreConfig) -> Connector {
        Connector { tls: config.local.as_ref().map(|_| config.tls.clone()), ..Connector::default() }
    }

    /// By the name that the store has given in any answer so far: see [`super::listing`].
    pub fn lists_may_be_short(&self) -> bool {
        self.lists_may_be_short.load(SeqCst)
    }

    pub fn client(&self, option: impl Fn(Key) -> Option<String>) -> anyhow::Result<HttpClient> {
        let duration = |key| option(key).map(|it| humantime::parse_duration(&it)).transpose();
        let mut client = match &self.tls {
            Some(tls) => crate::http::client(tls),
            None => reqwest::Client::builder()
                .http1_only()
                .user_agent(concat!("tidemark/", env!("CARGO_PKG_VERSION")))
                .https_only(!is_on(option(Key::AllowHttp)))
                .danger_accept_invalid_certs(is_on(option(Key::AllowInvalidCertificates))),
        };
        if let Some(limit) = duration(Key::ConnectTimeout)? {
            client = client.connect_timeout(limit);
        }
        if let Some(url) = option(Key::ProxyUrl) {
            let excluded = option(Key::ProxyExcludes).and_then(|it| NoProxy::from_string(&it));
            client = client.proxy(Proxy::all(url)?.no_proxy(excluded));
        }
        if let Some(pem) = option(Key::ProxyCaCertificate) {
            client = client.add_root_certificate(Certificate::from_pem(pem.as_bytes())?);
        }
        // The kernel's own limit would end a connection whose receiver is only slow.
        let client = client.tcp_user_timeout(None).build()?;
        let silence_max = duration(Key::Timeout)?.unwrap_or(SILENCE_MAX);
        let lists_may_be_short = self.lists_may_be_short.clone();
        Ok(HttpClient::new(Transport { client, silence_max, lists_may_be_short }))
    }
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        self.client(|key| options.get_config_value(&key))
            .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })
    }
}

#[derive(Debug)]
struct Transport {
    client: reqwest::Client,
    silence_max: Duration,
    lists_may_be_short: Arc<AtomicBool>,
}

#[async_trait::async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_copy = request.headers().contains_key("x-amz-copy-source");
        let mut pauses = retry::throttled_pauses();
        loop {
            let (head, body) = self.send(request.clone()).await?.into_parts();
            if head.headers.get_all(SERVER).iter().any(|it| it.as_bytes().starts_with(b"SeaweedFS"))
            {
                self.lists_may_be_short.store(true, SeqCst);
            }
            let (status, body) = (head.status, self.receive(body));
            if status.is_success() && !is_copy {
                return Ok(HttpResponse::from_parts(head, body));
            }
            let body = body.bytes().await?;
            let text = String::from_utf8_lossy(&body);
            let says = |code: &str| text.contains(&format!("<Code>{code}</Code>"));
            if (status == StatusCode::TOO_MANY_REQUESTS || says("SlowDown"))
                && let Some(pause) = pauses.next()
            {
                tokio::time::sleep(pause).await;
                continue;
            }
            // Another request for that key is under way. It says nothing of what the key holds.
            let is_undone = status == StatusCode::CONFLICT
                // A connection that has been idle for too long gets 400.
                || says("RequestTimeout")
                // A copy is answered with 200 when it begins, and only the body says how it has ended.
                || status.is_success() && !text.contains("</CopyObjectResult>");
            if is_undone {
                let said = format!("the store has not done it, and says {status} {text}");
                return Err(failure(HttpErrorKind::Request, said));
            }
            return Ok(HttpResponse::from_parts(head, body.into()));
        }
    }
}

impl Transport {
    async fn send(
        &self,
        request: HttpRequest,
    ) -> Result<hyper::Response<reqwest::Body>, HttpError> {
        let (mut head, body) = request.into_parts();
        let is_large = body.content_length() > PIECE_BYTES;
        if is_large {
            head.headers.insert(CONTENT_LENGTH, body.content_length().into());
        }
        let moved = Arc::new(Mutex::new(Instant::now()));
        let body = match is_large {
            true => watched(body, moved.clone()),
            false => body.collect().await?.to_bytes().into(),
        };
        let request = hyper::Request::from_parts(head, body).try_into().map_err(not_sent)?;
        let mut answer = std::pin::pin!(self.client.execute(request));
        let last_moved = || *moved.lock().expect("nothing panics with it");
        let patience = || {
            let most = self.silence_max * if is_large { UPLOAD_PATIENCE_FACTOR_MAX } else { 1 };
            (2 * LULL.lately()).clamp(self.silence_max, most)
        };
        let outcome = loop {
            match timeout_at(last_moved() + patience(), &mut answer).await {
                Ok(answer) => break answer.map(Into::into).map_err(not_sent),
                Err(_) if last_moved().elapsed() >= patience() => break Err(silence(patience())),
                Err(_) => {}
            }
        };
        if is_large {
            LULL.note(last_moved().elapsed());
        }
        outcome
    }

    /// Only the time for which the reader waits is counted.
    fn receive(&self, body: reqwest::Body) -> HttpResponseBody {
        let patience = self.silence_max;
        let frames = stream::try_unfold(body, move |mut body| async move {
            let frame = timeout(patience, body.frame()).await.map_err(|_| silence(patience))?;
            let broken = |error| failure(HttpErrorKind::Interrupted, causes(error));
            Ok(frame.transpose().map_err(broken)?.map(|frame| (frame, body)))
        });
        HttpResponseBody::new(StreamBody::new(frames))
    }
}

/// A stream has no length, so the request needs a header with that.
fn watched(body: HttpRequestBody, moved: Arc<Mutex<Instant>>) -> reqwest::Body {
    let split = |bytes: Bytes| {
        let starts = (0..bytes.len()).step_by(PIECE_BYTES);
        stream::iter(starts.map(move |at| Ok(bytes.slice(at..bytes.len().min(at + PIECE_BYTES)))))
    };
    let pieces = body.into_data_stream().map_ok(split).try_flatten();
    let note = move |piece: Result<Bytes, HttpError>| {
        let now = Instant::now();
        LULL.note(
            now - std::mem::replace(&mut *moved.lock().expect("nothing panics with it"), now),
        );
        piece.map(Frame::data)
    };
    reqwest::Body::wrap(StreamBody::new(pieces.map(note)))
}

fn silence(patience: Duration) -> HttpError {
    failure(HttpErrorKind::Timeout, format!("the store was silent for {} s", patience.as_secs()))
}

/// Every caller allows for a request that has failed and yet taken effect, so any may be repeated.
fn not_sent(error: reqwest::Error) -> HttpError {
    let kind = if error.is_builder() { HttpErrorKind::Unknown } else { HttpErrorKind::Request };
    failure(kind, causes(error))
}

fn causes(error: reqwest::Error) -> String {
    format!("{:#}", anyhow::Error::from(error.without_url()))
}

fn failure(kind: HttpErrorKind, text: String) -> HttpError {
    HttpError::new(kind, std::io::Error::other(text))
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::sleep;

    use super::*;

    const SILENCE: Duration = Duration::from_secs(1);
    const STEPS: usize = 60;
    const STEP: Duration = Duration::from_millis(50);

    async fn ask<F>(upload: Vec<u8>, serve: impl Fn(TcpStream) -> F) -> Result<Bytes, HttpError>
    where
        F: Future<Output = std::io::Result<()>>,
    {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let request = hyper::Request::put(format!("http://{}/key", listener.local_addr().unwrap()));
        let request = request.body(upload.into()).unwrap();
        let option = |key| (key == Key::Timeout).then(|| format!("{}s", SILENCE.as_secs()));
        let connector = Connector { tls: Some(Tls::default()), ..Connector::default() };
        let client = connector.client(option).unwrap();
        let answer = async { client.execute(request).await?.into_body().bytes().await };
        let server = async {
            let _ = serve(listener.accept().await.unwrap().0).await;
            std::future::pending().await
        };
        tokio::select! {
            answer = answer => answer,
            never = server => never,
        }
    }

    #[tokio::test]
    async fn a_request_that_moves_may_take_longer_than_any_silence() {
        let slowly = |mut socket: TcpStream| async move {
            let mut piece = vec![0; 1 << 20];
            for _ in 0..STEPS {
                socket.read_exact(&mut piece).await?;
                sleep(STEP).await;
            }
            let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {STEPS}\r\n\r\n");
            socket.write_all(head.as_bytes()).await?;
            for _ in 0..STEPS {
                socket.write_all(b"x").await?;
                sleep(STEP).await;
            }
            socket.read_to_end(&mut piece).await.map(drop)
        };
        assert_eq!(ask(vec![0; STEPS << 20], slowly).await.unwrap().len(), STEPS);
    }

    #[tokio::test]
    async fn a_large_request_says_its_length() {
        let echo = |mut socket: TcpStream| async move {
            let mut request = vec![0; 100_000];
            socket.read_exact(&mut request).await?;
            socket.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 200\r\n\r\n").await?;
            socket.write_all(&request[..200]).await?;
            socket.read_to_end(&mut request).await.map(drop)
        };
        let head = ask(vec![0; 100_000], echo).await.unwrap();
        assert!(String::from_utf8_lossy(&head).contains("content-length: 100000"));
    }

    #[tokio::test]
    async fn a_request_ends_when_the_store_falls_silent() {
        for (upload_bytes, said) in
            [(0, ""), (64 << 20, ""), (0, "HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nx")]
        {
            let hang = |mut socket: TcpStream| async move {
                socket.read_u8().await?;
                socket.write_all(said.as_bytes()).await?;
                std::future::pending().await
            };
            let error = ask(vec![0; upload_bytes], hang).await.unwrap_err();
            assert_eq!(error.kind(), HttpErrorKind::Timeout, "{error}");
        }
    }
}
