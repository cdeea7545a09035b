//! What ties a login to the certificate that its client has seen: `tls-server-end-point` of RFC 5929.

use node::Tls;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use sha2::{Digest, Sha256, Sha384, Sha512};
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::der::oid::db::rfc5912 as known;

/// `None` if there is no certificate, or its signature names no digest that clients agree on.
pub fn of_endpoint(tls: &Tls) -> Option<Vec<u8>> {
    let chain = &tls.config()?.endpoint_identity().certificate;
    let own = CertificateDer::from_pem_slice(chain.as_bytes()).ok()?;
    Some(match Certificate::from_der(&own).ok()?.signature_algorithm.oid {
        known::SHA_1_WITH_RSA_ENCRYPTION
        | known::SHA_256_WITH_RSA_ENCRYPTION
        | known::ECDSA_WITH_SHA_256 => Sha256::digest(&own).to_vec(),
        known::SHA_384_WITH_RSA_ENCRYPTION | known::ECDSA_WITH_SHA_384 => {
            Sha384::digest(&own).to_vec()
        }
        known::SHA_512_WITH_RSA_ENCRYPTION | known::ECDSA_WITH_SHA_512 => {
            Sha512::digest(&own).to_vec()
        }
        _ => return None,
    })
}
