//! The cluster's certificates, and when a connection must use them.
//!
//! A node is believed for its certificate alone and never for its host name, so addresses can
//! change. The side that connects proves itself inside TLS, with the cluster's secret.
//!
//! Clients are shown the user's own certificate, if there is one, and that can be replaced at any time. A node asks for
//! the nodes' by [`NODE_PROTOCOL`], so that nodes never have to agree on the other.

use std::fmt;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::RwLock;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

use crate::certificate::Shown;
use crate::{Secret, Stream};

/// The name in every node's certificate.
const NODE_NAME: &str = "node.tidemark.internal";

/// What a node offers by ALPN. No server chooses it. The shim has it too.
pub const NODE_PROTOCOL: &str = "tidemark-node";

/// A TLS connection begins with these bytes, and neither a frame of the handshake nor HTTP does.
const CLIENT_HELLO: [u8; 2] = [0x16, 0x03];

pub(crate) type Problem = Box<dyn std::error::Error + Send + Sync>;

#[derive(Debug, thiserror::Error)]
#[error("the certificates cannot be used: {0}")]
pub struct Unusable(Problem);

/// All in PEM.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// Treat loopback like any other network, which keeps the machine's other users from the nodes' traffic.
    /// Off, so that a cluster on one machine pays nothing for encryption; that cost is not measured.
    /// Turn it on where local users are not trusted, or for channel binding. See journal/54.
    #[serde(default)]
    pub on_loopback: bool,
    /// Let SQL clients on any network do without TLS. That admits drivers that lack it; the CPU that it
    /// saves is not measured. Off, since rows would cross the network in the clear. Turn it on only on a
    /// network that is private or encrypted already. See journal/54.
    #[serde(default)]
    pub plain_clients: bool,
    /// The certificate that signed the nodes'.
    pub authority: String,
    pub node: Identity,
    /// The user's own, for the ports that clients reach.
    pub endpoint: Option<Identity>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    pub certificate: String,
    pub key: Secret,
}

impl TlsConfig {
    /// Makes an authority and the nodes' certificate, which clients can verify under the names in
    /// `hosts`. The authority's key is forgotten, so that it signs nothing else.
    pub fn generate(hosts: &[&str]) -> Result<TlsConfig, Unusable> {
        let generate = || {
            let mut authority = CertificateParams::default();
            authority.distinguished_name.push(DnType::CommonName, "Tidemark cluster authority");
            authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
            authority.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign];
            let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;

            let names = [&[NODE_NAME], hosts].concat().into_iter().map(str::to_owned);
            let mut node = CertificateParams::new(names.collect::<Vec<_>>())?;
            node.distinguished_name.push(DnType::CommonName, NODE_NAME);
            node.use_authority_key_identifier_extension = true;
            let key = KeyPair::generate()?;
            let certificate = node.signed_by(&key, &authority)?.pem();
            Ok::<_, Problem>(TlsConfig {
                on_loopback: false,
                plain_clients: false,
                authority: authority.pem(),
                node: Identity { certificate, key: Secret::new(key.serialize_pem()) },
                endpoint: None,
            })
        };
        generate().map_err(Unusable)
    }
}

/// A [`TlsConfig`] that is ready for use, or none: then only loopback can be used.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(try_from = "Option<TlsConfig>", into = "Option<TlsConfig>")]
pub struct Tls(Option<Arc<Prepared>>);

struct Prepared {
    config: TlsConfig,
    node: Arc<Shown>,
    own: RwLock<Option<Arc<Shown>>>,
    client: Arc<ClientConfig>,
}

#[derive(Clone, Copy, PartialEq)]
enum Port {
    Nodes,
    Http,
    Sql,
    DirectSql,
}

impl Tls {
    /// As it was read. See [`Tls::own`] for what may have changed since.
    pub fn config(&self) -> Option<&TlsConfig> {
        self.0.as_ref().map(|prepared| &prepared.config)
    }

    pub fn is_absent(&self) -> bool {
        self.0.is_none()
    }

    /// The user's own certificate that clients are shown now.
    pub fn own(&self) -> Option<Arc<Shown>> {
        self.0.as_ref()?.own.read().clone()
    }

    /// For this and all its clones. Connections that exist go on.
    pub fn replace_own(&self, other: &Tls) {
        let own = other.own();
        if let Some(prepared) = &self.0 {
            *prepared.own.write() = own;
        }
    }

    /// Refuses a change to a certificate that clients would refuse. Those of libpq bind their logins to it by default.
    pub fn check_may_follow(&self, before: &Tls) -> Result<(), Unusable> {
        let is_new = |own: &Arc<Shown>| before.own().is_none_or(|it| it.chain != own.chain);
        let Some(own) = self.own().filter(is_new) else { return Ok(()) };
        let now = SystemTime::now();
        let why = match (own.valid_from, own.expires) {
            (_, Some(end)) if end < now => "one in the new chain has expired",
            (Some(start), _) if start > now => "one in the new chain is not valid yet",
            _ if own.binding.is_none() => {
                "logins cannot be bound to the new one; have it signed by RSA or ECDSA with SHA-2"
            }
            _ => return Ok(()),
        };
        Err(Unusable(why.into()))
    }

    /// Believes this cluster's nodes, and nobody else.
    pub fn client_config(&self) -> Option<&ClientConfig> {
        self.0.as_ref().map(|prepared| &*prepared.client)
    }

    /// Whether a connection with the node at `host:port` must be encrypted.
    pub fn is_required_at(&self, address: &str) -> bool {
        !is_loopback(address) || self.config().is_some_and(|config| config.on_loopback)
    }

    /// Whether this connection with a node, or with an HTTP client, must be encrypted.
    pub fn is_required_on(&self, socket: &TcpStream) -> bool {
        socket.peer_addr().map_or(true, |peer| self.is_required_at(&peer.to_string()))
    }

    /// Whether this SQL client must ask for TLS.
    pub fn is_required_of_client(&self, socket: &TcpStream) -> bool {
        self.is_required_on(socket) && !self.config().is_some_and(|config| config.plain_clients)
    }

    /// Shakes hands with a SQL client that has asked for TLS and been told yes.
    pub async fn accept_client(&self, socket: TcpStream) -> io::Result<Stream> {
        self.accept(socket, Port::Sql).await
    }

    /// Shakes hands with a SQL client only if it begins with TLS, as with `sslnegotiation=direct`.
    pub async fn accept_direct_client(&self, socket: TcpStream) -> io::Result<Stream> {
        self.accept_if_begun(socket, Port::DirectSql).await
    }

    /// For a port that both nodes and clients reach by HTTP.
    pub async fn accept_http(&self, socket: TcpStream) -> io::Result<Stream> {
        self.accept_either(socket, Port::Http).await
    }

    pub(crate) async fn accept_node(&self, socket: TcpStream) -> io::Result<Stream> {
        self.accept_either(socket, Port::Nodes).await
    }

    async fn accept_either(&self, socket: TcpStream, port: Port) -> io::Result<Stream> {
        match self.accept_if_begun(socket, port).await? {
            Stream::Plain(socket) if self.is_required_on(&socket) => {
                Err(io::Error::new(ErrorKind::PermissionDenied, "it does not use TLS"))
            }
            stream => Ok(stream),
        }
    }

    async fn accept_if_begun(&self, socket: TcpStream, port: Port) -> io::Result<Stream> {
        let mut first = [0; 2];
        socket.peek(&mut first).await?;
        if first == CLIENT_HELLO {
            return self.accept(socket, port).await;
        }
        Ok(Stream::Plain(socket))
    }

    async fn accept(&self, socket: TcpStream, port: Port) -> io::Result<Stream> {
        let prepared = self.prepared()?;
        let begun = LazyConfigAcceptor::new(Default::default(), socket).await?;
        let hello = begun.client_hello();
        // Prometheus asks by name. So does an earlier release's gateway, which needs the one that its client has seen.
        let wants_nodes = port == Port::Nodes
            || hello.alpn().into_iter().flatten().any(|it| it == NODE_PROTOCOL.as_bytes())
            || port == Port::Http && hello.server_name() == Some(NODE_NAME);
        let shown = self.own().filter(|_| !wants_nodes).unwrap_or_else(|| prepared.node.clone());
        let server = if port == Port::DirectSql { &shown.direct_server } else { &shown.server };
        let stream = begun.into_stream(server.clone()).await?;
        Ok(Stream::Encrypted(Box::new(stream.into()), shown.binding.clone()))
    }

    /// Encrypts a new connection to a node, if it must be.
    pub async fn connect_node(&self, socket: TcpStream) -> io::Result<Stream> {
        if !self.is_required_on(&socket) {
            return Ok(Stream::Plain(socket));
        }
        let connector = TlsConnector::from(self.prepared()?.client.clone());
        Ok(Stream::Encrypted(Box::new(connector.connect(node_name(), socket).await?.into()), None))
    }

    fn prepared(&self) -> io::Result<&Prepared> {
        self.0.as_deref().ok_or_else(|| io::Error::other("the configuration has no certificates"))
    }
}

/// Whether `host:port` names this machine's loopback.
pub fn is_loopback(address: &str) -> bool {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    host == "localhost" || host.parse::<IpAddr>().is_ok_and(|ip| ip.to_canonical().is_loopback())
}

#[allow(
    deprecated,
    reason = "it lacks post-quantum key exchange, but the other needs CMake to build"
)]
pub(crate) fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn node_name() -> ServerName<'static> {
    ServerName::try_from(NODE_NAME).expect("it is a valid name")
}

impl TryFrom<Option<TlsConfig>> for Tls {
    type Error = Unusable;

    fn try_from(config: Option<TlsConfig>) -> Result<Tls, Unusable> {
        let prepare = |config: TlsConfig| {
            let mut roots = RootCertStore::empty();
            roots.add(CertificateDer::from_pem_slice(config.authority.as_bytes())?)?;
            let (node, own) =
                (Shown::of(&config.node)?, config.endpoint.as_ref().map(Shown::of).transpose()?);
            let verifier = NodeVerifier {
                authority: WebPkiServerVerifier::builder_with_provider(roots.into(), provider())
                    .build()?,
                endpoint: own.as_ref().unwrap_or(&node).chain[0].clone(),
            };
            let client = ClientConfig::builder_with_provider(provider())
                .with_safe_default_protocol_versions()?
                .dangerous();
            let client = client.with_custom_certificate_verifier(Arc::new(verifier));
            let mut client = client.with_no_client_auth();
            // PostgreSQL 18 refuses an offer that lacks its own.
            client.alpn_protocols = vec![NODE_PROTOCOL.into(), b"postgresql".into()];
            Ok::<_, Problem>(Arc::new(Prepared {
                node,
                own: own.into(),
                client: client.into(),
                config,
            }))
        };
        config.map(prepare).transpose().map(Tls).map_err(Unusable)
    }
}

impl From<Tls> for Option<TlsConfig> {
    fn from(tls: Tls) -> Option<TlsConfig> {
        tls.config().cloned()
    }
}

impl PartialEq for Tls {
    fn eq(&self, other: &Tls) -> bool {
        self.config() == other.config()
    }
}

impl fmt::Debug for Tls {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if self.is_absent() { "(no certificates)" } else { "(certificates)" })
    }
}

/// Accepts a node's certificate from the cluster's authority, or exactly the endpoints' own, which an earlier release shows.
#[derive(Debug)]
struct NodeVerifier {
    authority: Arc<WebPkiServerVerifier>,
    endpoint: CertificateDer<'static>,
}

impl ServerCertVerifier for NodeVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        _host: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if *certificate == self.endpoint {
            return Ok(ServerCertVerified::assertion());
        }
        self.authority.verify_server_cert(certificate, intermediates, &node_name(), ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.authority.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.authority.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.authority.supported_verify_schemes()
    }
}
