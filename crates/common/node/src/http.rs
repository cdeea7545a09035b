//! HTTP between nodes, and to outsiders: plain on loopback, and inside TLS elsewhere.

use std::error::Error;
use std::time::Duration;

use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper::{Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC};
use tokio::net::TcpListener;
use wire::{Stream, Tls, lobby};

/// What must be escaped in any part of a URL.
pub const RESERVED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');

const CONNECT_WITHIN: Duration = Duration::from_secs(5);
/// Longer than clients keep an idle connection, so that they are the ones to close it.
const IDLE_MAX: Duration = Duration::from_secs(300);

type AnyError = Box<dyn Error + Send + Sync>;

/// Where a request comes from, and how. Each has it as an extension.
#[derive(Clone, Copy)]
pub struct Peer {
    pub address: std::net::IpAddr,
    pub is_encrypted: bool,
}

pub fn url(tls: &Tls, address: &str, path: &str) -> String {
    let scheme = if tls.is_required_at(address) { "https" } else { "http" };
    format!("{scheme}://{address}{path}")
}

/// A client for this cluster's nodes alone.
pub fn client(tls: &Tls) -> reqwest::ClientBuilder {
    let client = reqwest::Client::builder().no_proxy().connect_timeout(CONNECT_WITHIN).http1_only();
    match tls.client_config() {
        Some(config) => client.use_preconfigured_tls(config.clone()),
        None => client.tls_built_in_root_certs(false),
    }
}

/// Serves for ever. Each request carries its connection's [`lobby::Visitor`] as an extension, for
/// whatever checks its token or signature to admit. Nothing else takes it out of the lobby.
pub async fn serve<S, B>(listener: TcpListener, tls: Tls, service: S)
where
    S: Service<Request<Incoming>, Response = Response<B>> + Clone + Send + Sync + 'static,
    S::Future: Send,
    S::Error: Into<AnyError>,
    B: Body<Data: Send, Error: Into<AnyError>> + Send + 'static,
{
    lobby::serve(listener, move |socket, visitor| {
        let (tls, service) = (tls.clone(), service.clone());
        async move {
            let _ = socket.set_nodelay(true);
            let (is_encrypted, stream) = match tls.accept_http(socket).await {
                Ok(stream) => (matches!(stream, Stream::Encrypted(..)), TokioIo::new(stream)),
                Err(error) => return visitor.refuse(error),
            };
            let answer = service_fn(move |mut request: Request<Incoming>| {
                request.extensions_mut().insert(visitor.clone());
                request
                    .extensions_mut()
                    .insert(Peer { address: visitor.address().ip(), is_encrypted });
                service.call(request)
            });
            let mut server = http1::Builder::new();
            server.timer(TokioTimer::new()).header_read_timeout(IDLE_MAX);
            let connection = server.serve_connection(stream, answer).with_upgrades();
            if let Err(error) = connection.await {
                tracing::debug!("a connection ended early: {error}");
            }
        }
    })
    .await
}
