//! The little of PostgreSQL's wire protocol that the gateway has to understand.

use std::io::{self, ErrorKind};

use bytes::{BufMut, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt};

/// PostgreSQL's own limit.
pub const STARTUP_BYTES_MAX: usize = 10_000;
pub const VERSION_3: u32 = 3 << 16;
const VERSION_3_2: u32 = VERSION_3 | 2;
pub const CANCEL_REQUEST: u32 = 80_877_102;
pub const SSL_REQUEST: u32 = 80_877_103;
pub const GSS_REQUEST: u32 = 80_877_104;
/// Our own: a cancel request that one gateway passes on to another, and the answer if that has the session.
pub const PASSED_ON_CANCEL: u32 = 0x544d_0001;
pub const SESSION_FOUND: &[u8] = b"!";
/// A type byte, then a length that counts itself.
pub const HEADER_BYTES: usize = 5;
pub const TERMINATE: &[u8] = b"X\0\0\0\x04";

pub const ADMIN_SHUTDOWN: &str = "57P01";
pub const CANNOT_CONNECT_NOW: &str = "57P03";
pub const CONNECTION_FAILURE: &str = "08006";
pub const INVALID_PASSWORD: &str = "28P01";
pub const INVALID_AUTHORIZATION: &str = "28000";
pub const OUTCOME_UNKNOWN: &str = "08007";
pub const PROTOCOL_VIOLATION: &str = "08P01";
pub const TOO_MANY_CONNECTIONS: &str = "53300";

/// A process id and a secret.
pub type CancelKey = [u8; 8];

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct ProcessId(pub i32);

impl ProcessId {
    pub fn of([id @ .., _, _, _, _]: CancelKey) -> ProcessId {
        ProcessId(i32::from_be_bytes(id))
    }
}

/// A role's oid.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct RoleId(pub u32);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct DatabaseId(pub u32);

#[derive(Clone, Copy)]
pub struct Header {
    pub kind: u8,
    /// Of the whole message.
    pub bytes: usize,
}

impl Header {
    /// `None` if too little has arrived.
    pub fn read(input: &[u8]) -> io::Result<Option<Header>> {
        let Some(&[kind, length @ ..]) = input.first_chunk::<HEADER_BYTES>() else {
            return Ok(None);
        };
        match i32::from_be_bytes(length) {
            length @ 4.. => Ok(Some(Header { kind, bytes: 1 + length as usize })),
            _ => Err(violation("a message has an invalid length")),
        }
    }
}

/// A connection's first packet, which has a code where messages have a type.
pub struct Packet {
    pub code: u32,
    pub body: Vec<u8>,
}

impl Packet {
    /// Reads no further, so that nothing sent in the clear is taken to have come inside TLS.
    pub async fn read(client: &mut (impl AsyncRead + Unpin)) -> io::Result<Packet> {
        let length = client.read_u32().await? as usize;
        if !(8..=STARTUP_BYTES_MAX).contains(&length) {
            return Err(violation("the startup packet has an invalid length"));
        }
        let mut packet = Packet { code: client.read_u32().await?, body: vec![0; length - 8] };
        client.read_exact(&mut packet.body).await?;
        Ok(packet)
    }

    pub fn encode(&self) -> Vec<u8> {
        let length = 8 + self.body.len() as u32;
        [&length.to_be_bytes()[..], &self.code.to_be_bytes(), &self.body].concat()
    }
}

/// Appends a message whose body `write` appends.
pub fn put_message<T>(
    output: &mut BytesMut,
    kind: u8,
    write: impl FnOnce(&mut BytesMut) -> T,
) -> T {
    output.put_u8(kind);
    let start = output.len();
    output.put_u32(0);
    let outcome = write(output);
    let length = (output.len() - start) as u32;
    output[start..start + 4].copy_from_slice(&length.to_be_bytes());
    outcome
}

/// The version to ask of a backend for this client, and what the client must be told first.
///
/// Backends speak 3.0, so that their cancel keys have four bytes. 3.2 only allows longer ones, and so holds for the
/// client all the same. A backend that is given an option of the protocol answers for the version too.
pub fn negotiate(startup: &Packet) -> (u32, BytesMut) {
    if startup.code & !0xFFFF != VERSION_3 {
        return (startup.code, BytesMut::new());
    }
    let mut names = startup.body.split(|byte| *byte == 0).step_by(2);
    if [VERSION_3, VERSION_3_2].contains(&startup.code) || names.any(|it| it.starts_with(b"_pq_."))
    {
        return (VERSION_3, BytesMut::new());
    }
    (VERSION_3, message(b'v', [VERSION_3, 0].map(u32::to_be_bytes).as_flattened())[..].into())
}

pub fn user_of(startup: &Packet) -> &[u8] {
    parameter(startup, b"user")
}

/// As in PostgreSQL, the last one counts.
pub fn parameter<'a>(startup: &'a Packet, wanted: &[u8]) -> &'a [u8] {
    let mut words = startup.body.split(|byte| *byte == 0);
    let pairs = std::iter::from_fn(|| words.next().zip(words.next()));
    pairs.filter(|(name, _)| *name == wanted).last().map_or(&[], |(_, value)| value)
}

pub fn message(kind: u8, body: &[u8]) -> BytesMut {
    let mut message = BytesMut::new();
    put_message(&mut message, kind, |output| output.put_slice(body));
    message
}

/// An ErrorResponse that ends the session.
pub fn fatal(sqlstate: &str, text: &str) -> BytesMut {
    message(b'E', format!("SFATAL\0VFATAL\0C{sqlstate}\0M{text}\0\0").as_bytes())
}

/// Whether `message` is an ErrorResponse with this SQLSTATE.
pub fn is_error(message: &[u8], sqlstate: &str) -> bool {
    let mut fields = message.get(HEADER_BYTES..).unwrap_or_default().split(|byte| *byte == 0);
    message.first() == Some(&b'E')
        && fields.any(|field| field.strip_prefix(b"C") == Some(sqlstate.as_bytes()))
}

pub fn violation(text: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, text)
}

/// Why a session ends.
pub enum End {
    /// There is nothing to add, or nobody to tell.
    Quietly,
    /// With this ErrorResponse.
    Saying(BytesMut),
    /// It goes on in the gateway's heir.
    Leaving(Box<crate::heir::Papers>),
}

impl End {
    pub fn fatal(sqlstate: &str, text: &str) -> End {
        End::Saying(fatal(sqlstate, text))
    }

    pub fn terminated() -> End {
        End::fatal(ADMIN_SHUTDOWN, "terminating connection due to administrator command")
    }
}

impl From<io::Error> for End {
    fn from(error: io::Error) -> End {
        match error.kind() {
            ErrorKind::InvalidData => End::fatal(PROTOCOL_VIOLATION, &error.to_string()),
            _ => End::Quietly,
        }
    }
}

/// A client that has no TLS takes an offer of channel binding for an attack.
pub fn offer_without_binding() -> BytesMut {
    message(b'R', b"\0\0\0\x0aSCRAM-SHA-256\0\0")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_is_known_by_its_code_and_not_its_text() {
        assert!(is_error(&fatal(CANNOT_CONNECT_NOW, "starting up"), CANNOT_CONNECT_NOW));
        assert!(!is_error(&fatal(TOO_MANY_CONNECTIONS, "C57P03"), CANNOT_CONNECT_NOW));
        assert!(!is_error(b"E", CANNOT_CONNECT_NOW));
    }
}
