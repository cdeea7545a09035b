//! The little of PostgreSQL's wire protocol that the gateway has to understand.

use std::io::{self, ErrorKind};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// PostgreSQL's own limit.
const STARTUP_BYTES_MAX: u32 = 10_000;
const CANCEL_REQUEST: u32 = 80_877_102;
const SSL_REQUEST: u32 = 80_877_103;
const GSS_REQUEST: u32 = 80_877_104;
/// A type byte, then a length that counts itself.
const HEADER_BYTES: usize = 5;

pub const CANNOT_CONNECT_NOW: &str = "57P03";
pub const CONNECTION_FAILURE: &str = "08006";
pub const PROTOCOL_VIOLATION: &str = "08P01";
pub const TOO_MANY_CONNECTIONS: &str = "53300";

/// What a client opens a connection for. Each holds the whole packet, to be passed on as it is.
pub enum Opening {
    Session(Vec<u8>),
    Cancel(Vec<u8>),
}

/// Reads a client's first packet, declining the two kinds of encryption that it may ask for first.
pub async fn read_opening(
    client: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<Opening> {
    for _ in 0..3 {
        let length = client.read_u32().await?;
        if !(8..=STARTUP_BYTES_MAX).contains(&length) {
            return Err(io::Error::new(
                ErrorKind::InvalidData,
                "the startup packet has an invalid length",
            ));
        }
        let code = client.read_u32().await?;
        let mut packet = [length.to_be_bytes(), code.to_be_bytes()].concat();
        packet.resize(length as usize, 0);
        client.read_exact(&mut packet[8..]).await?;
        match code {
            SSL_REQUEST | GSS_REQUEST => client.write_all(b"N").await?,
            CANCEL_REQUEST => return Ok(Opening::Cancel(packet)),
            _ => return Ok(Opening::Session(packet)),
        }
    }
    Err(io::Error::new(
        ErrorKind::InvalidData,
        "encryption was asked for again after it was declined",
    ))
}

/// Reads one whole message of the server's handshake.
pub async fn read_greeting(server: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut message = vec![0; HEADER_BYTES];
    server.read_exact(&mut message).await?;
    let length = u32::from_be_bytes([message[1], message[2], message[3], message[4]]);
    if !(4..=STARTUP_BYTES_MAX).contains(&length) {
        return Err(io::Error::new(
            ErrorKind::InvalidData,
            "the primary's first message has an invalid length",
        ));
    }
    message.resize(1 + length as usize, 0);
    server.read_exact(&mut message[HEADER_BYTES..]).await?;
    Ok(message)
}

/// Whether `message` is an ErrorResponse with this SQLSTATE.
pub fn is_error(message: &[u8], sqlstate: &str) -> bool {
    let mut fields = message.get(HEADER_BYTES..).unwrap_or_default().split(|byte| *byte == 0);
    message.first() == Some(&b'E')
        && fields.any(|field| field.strip_prefix(b"C") == Some(sqlstate.as_bytes()))
}

/// An ErrorResponse that ends the session.
pub fn fatal(sqlstate: &str, text: &str) -> Vec<u8> {
    let fields = format!("SFATAL\0VFATAL\0C{sqlstate}\0M{text}\0\0");
    [b"E", &(4 + fields.len() as u32).to_be_bytes()[..], fields.as_bytes()].concat()
}

/// Follows a stream of messages far enough to know where one ends.
#[derive(Default)]
pub struct Framing {
    header: [u8; HEADER_BYTES],
    header_bytes_seen: usize,
    body_bytes_left: usize,
}

impl Framing {
    pub fn advance(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let taken;
            if self.body_bytes_left > 0 {
                taken = self.body_bytes_left.min(bytes.len());
                self.body_bytes_left -= taken;
            } else {
                taken = (HEADER_BYTES - self.header_bytes_seen).min(bytes.len());
                self.header[self.header_bytes_seen..][..taken].copy_from_slice(&bytes[..taken]);
                self.header_bytes_seen = (self.header_bytes_seen + taken) % HEADER_BYTES;
                if self.header_bytes_seen == 0 {
                    let [_, length @ ..] = self.header;
                    self.body_bytes_left = (u32::from_be_bytes(length) as usize).saturating_sub(4);
                }
            }
            bytes = &bytes[taken..];
        }
    }

    pub fn is_between_messages(&self) -> bool {
        self.header_bytes_seen == 0 && self.body_bytes_left == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn boundaries_are_found_however_the_stream_is_cut() {
        let messages = [&b"1\0\0\0\x04"[..], b"Z\0\0\0\x05I", &fatal(CONNECTION_FAILURE, "gone")];
        let stream = messages.concat();
        let boundaries = [0, 5, 11, stream.len()];
        for first in 0..=stream.len() {
            for second in first..=stream.len() {
                let mut framing = Framing::default();
                framing.advance(&stream[..first]);
                framing.advance(&stream[first..second]);
                assert_eq!(
                    framing.is_between_messages(),
                    boundaries.contains(&second),
                    "{first}, {second}"
                );
            }
        }
    }

    #[test]
    fn an_error_is_known_by_its_code_and_not_its_text() {
        assert!(is_error(&fatal(CANNOT_CONNECT_NOW, "starting up"), CANNOT_CONNECT_NOW));
        assert!(!is_error(&fatal(TOO_MANY_CONNECTIONS, "C57P03"), CANNOT_CONNECT_NOW));
        assert!(!is_error(b"E", CANNOT_CONNECT_NOW));
    }
}
