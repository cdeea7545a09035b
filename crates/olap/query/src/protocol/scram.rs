//! The server's side of SCRAM-SHA-256 (RFC 5802, RFC 7677), against PostgreSQL's stored verifiers.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use hmac::{Hmac, Mac};
use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;
use types::Result;

use super::frontend::violation;

pub const MECHANISM: &str = "SCRAM-SHA-256";
pub const BOUND_MECHANISM: &str = "SCRAM-SHA-256-PLUS";

/// What has become of binding the exchange to the channel.
pub enum Binding<'a> {
    NotOffered,
    Declined,
    /// The digest of the certificate.
    To(&'a [u8]),
}

/// What PostgreSQL gives a new password.
const USUAL_ITERATIONS: u32 = 4096;
const USUAL_SALT_BYTES: usize = 16;

type Key = [u8; 32];

pub struct Verifier {
    iterations: u32,
    salt: String,
    stored_key: Key,
    server_key: Key,
}

impl Verifier {
    /// `None` for any other kind of stored password.
    pub fn parse(stored: &str) -> Option<Verifier> {
        let (parameters, keys) = stored.strip_prefix("SCRAM-SHA-256$")?.split_once('$')?;
        let (iterations, salt) = parameters.split_once(':')?;
        let (stored_key, server_key) = keys.split_once(':')?;
        Some(Verifier {
            iterations: iterations.parse().ok()?,
            salt: salt.to_owned(),
            stored_key: key(stored_key)?,
            server_key: key(server_key)?,
        })
    }

    /// One that no password fits, and that looks like a real one: the same salt each time for a
    /// name. So a stranger cannot tell which roles exist.
    pub fn decoy(user: &str, secret: &[u8]) -> Verifier {
        let salt = hmac(secret, &format!("the salt of {user}"));
        Verifier {
            iterations: USUAL_ITERATIONS,
            salt: BASE64.encode(&salt[..USUAL_SALT_BYTES]),
            stored_key: rand::random(),
            server_key: rand::random(),
        }
    }

    pub fn iterations(&self) -> u32 {
        self.iterations
    }

    /// Logs in as a client with that password would, which takes all its iterations.
    pub fn accept(self, password: &[u8]) -> Option<()> {
        let mut client = ScramSha256::new(password, ChannelBinding::unsupported());
        let (exchange, challenge) =
            Exchange::begin(self, Binding::NotOffered, client.message(), b"own").ok()?;
        client.update(challenge.as_bytes()).ok()?;
        let proof = exchange.finish(client.message())?;
        client.finish(proof.as_bytes()).ok()
    }
}

/// Whether a login with `password` would succeed against `stored`. Never so for an unusual number of
/// iterations, which could take any time to try, or an unusual salt, which a real login may refuse.
pub fn is_verifier_of(stored: &str, password: &[u8]) -> bool {
    let log_in = || {
        // By its text, since zeros in front can make a verifier too long for a login.
        stored.strip_prefix(&format!("{MECHANISM}${USUAL_ITERATIONS}:"))?;
        let verifier = Verifier::parse(stored)?;
        BASE64.decode(&verifier.salt).ok().filter(|salt| salt.len() == USUAL_SALT_BYTES)?;
        verifier.accept(password)
    };
    log_in().is_some()
}

pub struct Exchange {
    verifier: Verifier,
    /// What the client's last message must be, up to its proof.
    expected: String,
    /// The messages so far, as both sides sign them.
    transcript: String,
}

impl Exchange {
    /// Takes the client's first message, and gives the challenge.
    pub fn begin(
        verifier: Verifier,
        binding: Binding,
        first: &[u8],
        own_nonce: &[u8],
    ) -> Result<(Exchange, String)> {
        let malformed = || violation("malformed SCRAM message");
        let first = str::from_utf8(first).map_err(|_| malformed())?;
        // By `y` a client says that it saw no offer. If there was one, somebody has taken it out.
        let (headers, digest): (&[&str], &[u8]) = match binding {
            Binding::NotOffered => (&["n,,", "y,,"], &[]),
            Binding::Declined => (&["n,,"], &[]),
            Binding::To(digest) => (&["p=tls-server-end-point,,"], digest),
        };
        let (header, bare) = headers
            .iter()
            .find_map(|it| Some((it, first.strip_prefix(it)?)))
            .ok_or_else(malformed)?;
        let mut fields = bare.split(',');
        let is_plain = bare.starts_with("n=");
        let nonce = fields.nth(1).and_then(|field| field.strip_prefix("r=")).filter(|_| is_plain);
        let nonce = format!("{}{}", nonce.ok_or_else(malformed)?, BASE64.encode(own_nonce));

        let challenge = format!("r={nonce},s={},i={}", verifier.salt, verifier.iterations);
        let expected =
            format!("c={},r={nonce}", BASE64.encode([header.as_bytes(), digest].concat()));
        let transcript = format!("{bare},{challenge},{expected}");
        Ok((Exchange { verifier, expected, transcript }, challenge))
    }

    /// Takes the client's proof. If that is right, gives the server's own.
    pub fn finish(self, last: &[u8]) -> Option<String> {
        let proof = str::from_utf8(last).ok()?.strip_prefix(&self.expected)?.strip_prefix(",p=")?;
        let (proof, Verifier { stored_key, server_key, .. }) = (key(proof)?, self.verifier);
        let signature = hmac(&stored_key, &self.transcript);
        let client_key: Key = std::array::from_fn(|index| proof[index] ^ signature[index]);
        let is_right: bool = Sha256::digest(client_key).ct_eq(&stored_key).into();
        is_right.then(|| format!("v={}", BASE64.encode(hmac(&server_key, &self.transcript))))
    }
}

fn key(encoded: &str) -> Option<Key> {
    BASE64.decode(encoded).ok()?.try_into().ok()
}

fn hmac(key: &[u8], message: &str) -> Key {
    let mac = Hmac::<Sha256>::new_from_slice(key).expect("a key may have any length");
    mac.chain_update(message).finalize().into_bytes().into()
}

#[cfg(test)]
mod tests {
    use postgres_protocol::password::scram_sha_256;

    use super::*;

    #[test]
    fn only_a_usual_verifier_counts_as_a_passwords_own() {
        let usual = scram_sha_256(b"p");
        assert!(is_verifier_of(&usual, b"p"));
        assert!(!is_verifier_of(&usual, b"q"));
        // Its keys are right, but PostgreSQL takes it for a password in plain text.
        let unsalted = "SCRAM-SHA-256$4096:$E7MY2RFAVB5QBwsS5zi/tRNrdCZ7kqK9hzs64BQljF0=\
            :xK2gxAazdrnRuYc5WengwdF26Llf1LHhRR9erI+Eoqw=";
        assert!(!is_verifier_of(unsalted, b"p"));
    }
}
