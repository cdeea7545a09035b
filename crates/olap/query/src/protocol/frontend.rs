//! What clients send. Every length is checked before it is believed.

use std::collections::BTreeMap;
use std::io;

use bytes::{Buf, Bytes, BytesMut};
use node::Stream;
use sql::Format;
use tokio::io::{AsyncRead, AsyncReadExt};
use types::text::Encoding;
use types::{Error, Result, SqlState};
use wire::ReadHalf;

/// PostgreSQL's own limit for a client that has not yet logged in.
pub const LOGIN_BYTES_MAX: usize = 10_000;
pub const MESSAGE_BYTES_MAX: usize = 64 << 20;
/// A tag and a length.
const HEAD_BYTES: usize = 5;
const READ_BYTES: usize = 8 << 10;
const READ_AHEAD_BYTES_MAX: usize = 64 << 10;

const CANCEL_REQUEST: u32 = 80_877_102;
const SSL_REQUEST: u32 = 80_877_103;
const GSS_REQUEST: u32 = 80_877_104;
/// With which another query node begins. No version of PostgreSQL's protocol has this number.
pub const SHARE_PACKET: &[u8] = b"\0\0\0\x08TMSH";
const SHARE_REQUEST: u32 = u32::from_be_bytes(*b"TMSH");

/// The same, if it asks about sessions.
pub const SESSIONS_PACKET: &[u8] = b"\0\0\0\x08TMSE";
const SESSIONS_REQUEST: u32 = u32::from_be_bytes(*b"TMSE");

/// What another query node has come for.
#[derive(Clone, Copy)]
pub enum Errand {
    Share,
    Sessions,
}

/// A connection's first packet.
pub enum Opening {
    Tls,
    Gss,
    Node(Errand),
    Cancel(CancelKey),
    Startup { minor_version: u16, parameters: BTreeMap<String, String> },
}

impl Opening {
    /// It reads no further, so that nothing sent in the clear can pass for part of an encrypted session.
    pub async fn read(stream: &mut Stream) -> io::Result<Result<Opening>> {
        let mut body = vec![0; body_bytes(stream.read_u32().await?, LOGIN_BYTES_MAX)?];
        stream.read_exact(&mut body).await?;
        Ok(Body::new(body.into()).opening())
    }
}

/// From a length that counts itself.
fn body_bytes(length: u32, bytes_max: usize) -> io::Result<usize> {
    if !(4..=bytes_max).contains(&(length as usize)) {
        let problem = format!("a message's length must be from 4 to {bytes_max}, not {length}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, problem));
    }
    Ok(length as usize - 4)
}

/// What a client must show to cancel a session's statement.
#[derive(Clone, Copy)]
pub struct CancelKey {
    pub process: u32,
    pub secret: u32,
}

pub enum Message {
    Query(String),
    Parse { name: String, sql: String, types: Vec<u32> },
    Bind(Bind),
    Describe(Target),
    Execute { portal: String, rows_max: Option<u64> },
    Close(Target),
    Flush,
    Sync,
    FunctionCall,
    CopyData(Bytes),
    CopyDone,
    CopyFail(String),
    Terminate,
}

pub struct Bind {
    pub portal: String,
    pub statement: String,
    pub parameter_formats: Formats,
    pub parameters: Vec<Option<Bytes>>,
    pub result_formats: Formats,
}

pub enum Target {
    Statement(String),
    Portal(String),
}

/// None for text throughout, one for all values, or one for each.
#[derive(Clone, Default)]
pub struct Formats(Vec<Format>);

impl Formats {
    pub fn all(format: Format) -> Formats {
        Formats(vec![format])
    }

    pub fn for_each_of(&self, count: usize) -> Result<Vec<Format>> {
        match self.0[..] {
            [] => Ok(vec![Format::Text; count]),
            [format] => Ok(vec![format; count]),
            _ if self.0.len() == count => Ok(self.0.clone()),
            _ => Err(violation(format!("{} formats are given for {count} values", self.0.len()))),
        }
    }
}

pub struct Input<S = ReadHalf> {
    socket: S,
    buffer: BytesMut,
}

impl<S: AsyncRead + Unpin> Input<S> {
    pub fn new(socket: S) -> Input<S> {
        Input { socket, buffer: BytesMut::new() }
    }

    /// A tag and a body. Cancelling this loses nothing.
    pub async fn frame(&mut self, bytes_max: usize) -> io::Result<(u8, Body)> {
        self.fill(HEAD_BYTES).await?;
        let tag = self.buffer[0];
        let length = body_bytes((&self.buffer[1..]).get_u32(), bytes_max)?;
        self.fill(HEAD_BYTES + length).await?;
        let frame = self.buffer.split_to(HEAD_BYTES + length).freeze();
        if length > READ_AHEAD_BYTES_MAX {
            // Or the session would keep that much room for the rest of its life.
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        Ok((tag, Body::new(frame.slice(HEAD_BYTES..))))
    }

    /// Completes if the client goes away while it is being answered.
    pub async fn closed(&mut self) {
        if self.fill(READ_AHEAD_BYTES_MAX).await.is_ok() {
            std::future::pending().await
        }
    }

    async fn fill(&mut self, bytes: usize) -> io::Result<()> {
        while self.buffer.len() < bytes {
            self.buffer.reserve(READ_BYTES);
            if self.socket.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }
}

/// What is left of a message.
pub struct Body {
    bytes: Bytes,
    encoding: Encoding,
}

impl Body {
    pub fn new(bytes: Bytes) -> Body {
        Body { bytes, encoding: Encoding::default() }
    }

    pub fn encoded(self, encoding: Encoding) -> Body {
        Body { encoding, ..self }
    }

    pub fn opening(mut self) -> Result<Opening> {
        let version = self.u32()?;
        match version {
            SSL_REQUEST => Ok(Opening::Tls),
            GSS_REQUEST => Ok(Opening::Gss),
            SHARE_REQUEST => Ok(Opening::Node(Errand::Share)),
            SESSIONS_REQUEST => Ok(Opening::Node(Errand::Sessions)),
            CANCEL_REQUEST => {
                Ok(Opening::Cancel(CancelKey { process: self.u32()?, secret: self.u32()? }))
            }
            _ if version >> 16 != 3 => {
                Err(Error::unsupported(format!("protocol {}", version >> 16)))
            }
            _ => {
                let mut parameters = BTreeMap::new();
                while let name = self.string()?
                    && !name.is_empty()
                {
                    parameters.insert(name, self.string()?);
                }
                Ok(Opening::Startup { minor_version: version as u16, parameters })
            }
        }
    }

    /// `None` for a tag that is no message's.
    pub fn message(mut self, tag: u8, encoding: Encoding) -> Result<Option<Message>> {
        self.encoding = encoding;
        let message = match tag {
            b'Q' => Message::Query(self.string()?),
            b'P' => Message::Parse {
                name: self.string()?,
                sql: self.string()?,
                types: self.list(Body::u32)?,
            },
            b'B' => Message::Bind(Bind {
                portal: self.string()?,
                statement: self.string()?,
                parameter_formats: Formats(self.list(Body::format)?),
                parameters: self.list(Body::value)?,
                result_formats: Formats(self.list(Body::format)?),
            }),
            b'D' => Message::Describe(self.target()?),
            b'E' => Message::Execute {
                portal: self.string()?,
                rows_max: u64::try_from(self.u32()?.cast_signed()).ok().filter(|rows| *rows > 0),
            },
            b'C' => Message::Close(self.target()?),
            b'H' => Message::Flush,
            b'S' => Message::Sync,
            b'X' => Message::Terminate,
            b'F' => return Ok(Some(Message::FunctionCall)),
            b'd' => return Ok(Some(Message::CopyData(self.rest()))),
            b'c' => Message::CopyDone,
            b'f' => Message::CopyFail(self.string()?),
            _ => return Ok(None),
        };
        if self.bytes.is_empty() { Ok(Some(message)) } else { Err(malformed()) }
    }

    pub fn rest(self) -> Bytes {
        self.bytes
    }

    pub fn string(&mut self) -> Result<String> {
        let length = self.bytes.iter().position(|byte| *byte == 0).ok_or_else(malformed)?;
        Ok(self.encoding.read(&self.take(length + 1)?[..length])?.into_owned())
    }

    /// `None` is null.
    pub fn value(&mut self) -> Result<Option<Bytes>> {
        match self.u32()? {
            u32::MAX => Ok(None),
            length => self.take(length as usize).map(Some),
        }
    }

    pub fn take(&mut self, bytes: usize) -> Result<Bytes> {
        if bytes <= self.bytes.len() { Ok(self.bytes.split_to(bytes)) } else { Err(malformed()) }
    }

    pub fn u16(&mut self) -> Result<u16> {
        self.bytes.try_get_u16().map_err(|_| malformed())
    }

    pub fn u32(&mut self) -> Result<u32> {
        self.bytes.try_get_u32().map_err(|_| malformed())
    }

    pub fn list<T>(&mut self, item: impl Fn(&mut Body) -> Result<T>) -> Result<Vec<T>> {
        (0..self.u16()?).map(|_| item(self)).collect()
    }

    fn format(&mut self) -> Result<Format> {
        match self.u16()? {
            0 => Ok(Format::Text),
            1 => Ok(Format::Binary),
            code => {
                Err(SqlState::INVALID_PARAMETER_VALUE
                    .error(format!("unsupported format code: {code}")))
            }
        }
    }

    fn target(&mut self) -> Result<Target> {
        match self.take(1)?[0] {
            b'S' => Ok(Target::Statement(self.string()?)),
            b'P' => Ok(Target::Portal(self.string()?)),
            _ => Err(malformed()),
        }
    }
}

pub fn violation(problem: impl Into<String>) -> Error {
    SqlState::PROTOCOL_VIOLATION.error(problem)
}

fn malformed() -> Error {
    violation("invalid message format")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_bytes_cause_a_panic(
            tag in prop::sample::select(b"QPBDECHSXFd?".to_vec()),
            bytes in prop::collection::vec(prop_oneof![0..3u8, any::<u8>()], 0..40),
        ) {
            let _ = Body::new(bytes.clone().into()).message(tag, Encoding::default());
            let _ = Body::new([&[0, 3, 0, 0], &bytes[..]].concat().into()).opening();
        }
    }
}
