//! A certificate with its key, ready to be shown.

use std::sync::Arc;
use std::time::SystemTime;

use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};
use x509_cert::Certificate;
use x509_cert::der::asn1::{AnyRef, ContextSpecific};
use x509_cert::der::oid::db::rfc5912 as known;
use x509_cert::der::{Decode, SliceReader, TagNumber};
use x509_cert::spki::AlgorithmIdentifierRef;

use crate::tls::{Identity, Problem, provider};

pub struct Shown {
    pub identity: Identity,
    pub chain: Vec<CertificateDer<'static>>,
    pub key: PrivateKeyDer<'static>,
    /// When the last of the chain became valid, and when the first of it expires.
    pub valid_from: Option<SystemTime>,
    pub expires: Option<SystemTime>,
    pub(crate) binding: Option<Arc<[u8]>>,
    pub(crate) server: Arc<ServerConfig>,
    /// For SQL clients that begin with TLS.
    pub(crate) direct_server: Arc<ServerConfig>,
}

impl Shown {
    pub(crate) fn of(identity: &Identity) -> Result<Arc<Shown>, Problem> {
        let chain = CertificateDer::pem_slice_iter(identity.certificate.as_bytes());
        let chain: Vec<_> = chain
            .collect::<Result<_, _>>()
            .map_err(|_| "the certificate's file is cut short or damaged")?;
        let own = chain.first().ok_or("the certificate's file has no certificate in PEM")?;
        // The parser's error may quote the key.
        let key = PrivateKeyDer::from_pem_slice(identity.key.reveal().as_bytes())
            .map_err(|_| "the key is cut short, or is not an unencrypted private key in PEM")?;
        let server = ServerConfig::builder_with_provider(provider());
        let server = server.with_safe_default_protocol_versions()?.with_no_client_auth();
        let server = match server.with_single_cert(chain.clone(), key.clone_key()) {
            Err(rustls::Error::InconsistentKeys(_)) => {
                return Err("the key is not that of the first certificate in the file".into());
            }
            server => server?,
        };
        let mut direct_server = server.clone();
        direct_server.alpn_protocols.push(b"postgresql".into());
        let parsed = chain.iter().filter_map(|it| Certificate::from_der(it).ok());
        let periods = Vec::from_iter(parsed.map(|it| it.tbs_certificate.validity));
        Ok(Arc::new(Shown {
            identity: identity.clone(),
            valid_from: periods.iter().map(|it| it.not_before.to_system_time()).max(),
            expires: periods.iter().map(|it| it.not_after.to_system_time()).min(),
            binding: binding(own),
            server: server.into(),
            direct_server: direct_server.into(),
            chain,
            key,
        }))
    }
}

/// What ties a login to the certificate that its client has seen: `tls-server-end-point` of RFC 5929.
/// `None` if its signature names no digest that clients agree on.
fn binding(own: &CertificateDer) -> Option<Arc<[u8]>> {
    let signature = Certificate::from_der(own).ok()?.signature_algorithm;
    let mut algorithm = signature.oid;
    if algorithm == known::ID_RSASSA_PSS {
        let fields = &mut SliceReader::new(signature.parameters.as_ref()?.value()).ok()?;
        let hash = ContextSpecific::<AnyRef>::decode_explicit(fields, TagNumber::N0).ok()?;
        let hash = hash.map(|it| it.value.decode_as::<AlgorithmIdentifierRef>()).transpose();
        algorithm = hash.ok()?.map_or(known::ID_SHA_256, |it| it.oid);
    }
    Some(match algorithm {
        known::SHA_224_WITH_RSA_ENCRYPTION | known::ECDSA_WITH_SHA_224 | known::ID_SHA_224 => {
            Sha224::digest(own)[..].into()
        }
        known::SHA_1_WITH_RSA_ENCRYPTION
        | known::SHA_256_WITH_RSA_ENCRYPTION
        | known::ECDSA_WITH_SHA_256
        | known::ID_SHA_256 => Sha256::digest(own)[..].into(),
        known::SHA_384_WITH_RSA_ENCRYPTION | known::ECDSA_WITH_SHA_384 | known::ID_SHA_384 => {
            Sha384::digest(own)[..].into()
        }
        known::SHA_512_WITH_RSA_ENCRYPTION | known::ECDSA_WITH_SHA_512 | known::ID_SHA_512 => {
            Sha512::digest(own)[..].into()
        }
        _ => return None,
    })
}
