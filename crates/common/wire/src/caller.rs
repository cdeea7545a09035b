//! A client as the node that has accepted it sees it, and how a gateway tells that to the node that checks the login.

use std::fmt;
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::sync::Arc;

use crate::{Secret, Stream};

/// The startup parameter for [`Caller::voucher`]. An earlier release takes it for a custom setting.
pub const VOUCHER_PARAMETER: &str = "tidemark_gateway.client";

#[derive(Clone, Debug, PartialEq)]
pub struct Caller {
    /// An earlier release's gateway gives no port, which is then 0.
    pub address: SocketAddr,
    pub is_encrypted: bool,
    /// The digest of the certificate that it was shown. The next node may have another.
    pub binding: Option<Arc<[u8]>>,
}

impl Caller {
    pub fn on(stream: &Stream, peer: SocketAddr) -> Caller {
        let address = SocketAddr::new(peer.ip().to_canonical(), peer.port());
        let binding = match stream {
            Stream::Encrypted(_, binding) => binding.clone(),
            Stream::Plain(_) => None,
        };
        Caller { address, is_encrypted: stream.is_encrypted(), binding }
    }

    /// Only a node can make it.
    pub fn voucher(&self, secret: &Secret) -> String {
        signed(&self.to_string(), secret)
    }

    /// Whom the gateway that this is has vouched for.
    pub fn on_behalf(self, voucher: &str, secret: &Secret) -> Option<Caller> {
        let (text, hasher) = (voucher.split(' ').next()?, RandomState::new());
        // Comparing keyed hashes takes no longer for a closer guess.
        (hasher.hash_one(voucher) == hasher.hash_one(signed(text, secret))).then_some(())?;
        Some(match Vec::from_iter(text.split(','))[..] {
            [address] => Caller { address: SocketAddr::new(address.parse().ok()?, 0), ..self },
            [address, port, is_encrypted, binding] => Caller {
                address: SocketAddr::new(address.parse().ok()?, port.parse().ok()?),
                is_encrypted: is_encrypted == "1",
                binding: hex::decode(binding).ok().filter(|it| !it.is_empty()).map(Arc::from),
            },
            _ => return None,
        })
    }
}

fn signed(text: &str, secret: &Secret) -> String {
    format!("{text} {}", secret.derive(&format!("an analyst at {text}")).reveal())
}

/// The shim's `clients.c` reads this too.
impl fmt::Display for Caller {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (address, is_encrypted) = (self.address, u8::from(self.is_encrypted));
        let binding = hex::encode(self.binding.as_deref().unwrap_or_default());
        write!(f, "{},{},{is_encrypted},{binding}", address.ip(), address.port())
    }
}
