//! The cluster's certificates, and when a connection must use them.
//!
//! A node is believed for its certificate alone and never for its host name, so addresses can
//! change. The side that connects proves itself inside TLS, with the cluster's secret.

use std::fmt;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::sync::Arc;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, ServerConfig, SignatureScheme};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{Secret, Stream};

/// The name in every node's certificate.
const NODE_NAME: &str = "node.tidemark.internal";

/// A TLS connection begins with these bytes, and neither a frame of the handshake nor HTTP does.
const CLIENT_HELLO: [u8; 2] = [0x16, 0x03];

type Problem = Box<dyn std::error::Error + Send + Sync>;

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

    pub fn endpoint_identity(&self) -> &Identity {
        self.endpoint.as_ref().unwrap_or(&self.node)
    }
}

impl Identity {
    fn acceptor(&self, protocol: Option<&[u8]>) -> Result<TlsAcceptor, Problem> {
        let chain = CertificateDer::pem_slice_iter(self.certificate.as_bytes());
        // The parser's error may quote the key.
        let key = PrivateKeyDer::from_pem_slice(self.key.reveal().as_bytes())
            .map_err(|_| "the key is not an unencrypted private key in PEM")?;
        let config = ServerConfig::builder_with_provider(provider());
        let config = config.with_safe_default_protocol_versions()?.with_no_client_auth();
        let mut config = config.with_single_cert(chain.collect::<Result<_, _>>()?, key)?;
        config.alpn_protocols.extend(protocol.map(Vec::from));
        Ok(Arc::new(config).into())
    }
}

/// A [`TlsConfig`] that is ready for use, or none: then only loopback can be used.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(try_from = "Option<TlsConfig>", into = "Option<TlsConfig>")]
pub struct Tls(Option<Arc<Prepared>>);

struct Prepared {
    config: TlsConfig,
    for_nodes: TlsAcceptor,
    for_clients: TlsAcceptor,
    for_direct_clients: TlsAcceptor,
    client: Arc<ClientConfig>,
}

impl Tls {
    pub fn config(&self) -> Option<&TlsConfig> {
        self.0.as_ref().map(|prepared| &prepared.config)
    }

    pub fn is_absent(&self) -> bool {
        self.0.is_none()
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
        let stream = self.prepared()?.for_clients.accept(socket).await?;
        Ok(Stream::Encrypted(Box::new(stream.into())))
    }

    /// Shakes hands with a SQL client only if it begins with TLS, as with `sslnegotiation=direct`.
    pub async fn accept_direct_client(&self, socket: TcpStream) -> io::Result<Stream> {
        self.accept_if_begun(socket, |prepared| &prepared.for_direct_clients).await
    }

    /// For a port that both nodes and clients reach by HTTP.
    pub async fn accept_http(&self, socket: TcpStream) -> io::Result<Stream> {
        self.accept_either(socket, |prepared| &prepared.for_clients).await
    }

    pub(crate) async fn accept_node(&self, socket: TcpStream) -> io::Result<Stream> {
        self.accept_either(socket, |prepared| &prepared.for_nodes).await
    }

    async fn accept_either(
        &self,
        socket: TcpStream,
        acceptor: fn(&Prepared) -> &TlsAcceptor,
    ) -> io::Result<Stream> {
        match self.accept_if_begun(socket, acceptor).await? {
            Stream::Plain(socket) if self.is_required_on(&socket) => {
                Err(io::Error::new(ErrorKind::PermissionDenied, "it does not use TLS"))
            }
            stream => Ok(stream),
        }
    }

    async fn accept_if_begun(
        &self,
        socket: TcpStream,
        acceptor: fn(&Prepared) -> &TlsAcceptor,
    ) -> io::Result<Stream> {
        let mut first = [0; 2];
        socket.peek(&mut first).await?;
        if first == CLIENT_HELLO {
            let stream = acceptor(self.prepared()?).accept(socket).await?;
            return Ok(Stream::Encrypted(Box::new(stream.into())));
        }
        Ok(Stream::Plain(socket))
    }

    /// Encrypts a new connection to a node, if it must be.
    pub async fn connect_node(&self, socket: TcpStream) -> io::Result<Stream> {
        if !self.is_required_on(&socket) {
            return Ok(Stream::Plain(socket));
        }
        let connector = TlsConnector::from(self.prepared()?.client.clone());
        Ok(Stream::Encrypted(Box::new(connector.connect(node_name(), socket).await?.into())))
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
            let endpoint = config.endpoint_identity();
            let verifier = NodeVerifier {
                authority: WebPkiServerVerifier::builder_with_provider(roots.into(), provider())
                    .build()?,
                endpoint: CertificateDer::from_pem_slice(endpoint.certificate.as_bytes())?,
            };
            let client = ClientConfig::builder_with_provider(provider())
                .with_safe_default_protocol_versions()?
                .dangerous();
            let client = client.with_custom_certificate_verifier(Arc::new(verifier));
            Ok::<_, Problem>(Arc::new(Prepared {
                for_nodes: config.node.acceptor(None)?,
                for_clients: endpoint.acceptor(None)?,
                for_direct_clients: endpoint.acceptor(Some(b"postgresql"))?,
                client: Arc::new(client.with_no_client_auth()),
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

/// Accepts a node's certificate from the cluster's authority, or exactly the endpoints' own.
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
