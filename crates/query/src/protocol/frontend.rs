//! What clients send. Every length is checked before it is believed.

use std::collections::BTreeMap;
use std::io;

use bytes::{Buf, Bytes, BytesMut};
use sql::Format;
use tokio::io::AsyncReadExt;
use tokio::net::tcp::OwnedReadHalf;
use types::{Error, Result, SqlState};

/// PostgreSQL's own limit for a client that has not yet logged in.
pub const LOGIN_BYTES_MAX: usize = 10_000;
pub const MESSAGE_BYTES_MAX: usize = 64 << 20;
const READ_BYTES: usize = 8 << 10;
const READ_AHEAD_BYTES_MAX: usize = 64 << 10;

const CANCEL_REQUEST: u32 = 80_877_102;
const SSL_REQUEST: u32 = 80_877_103;
const GSS_REQUEST: u32 = 80_877_104;

/// A connection's first packet.
pub enum Opening {
    Encryption,
    Cancel(CancelKey),
    Startup { minor_version: u16, parameters: BTreeMap<String, String> },
}

/// What a client must show to cancel a session's statement.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct CancelKey {
    pub process: u32,
    pub secret: u32,
}

pub enum Message {
    Query(String),
    Parse {
        name: String,
        sql: String,
        types: Vec<u32>,
    },
    Bind(Bind),
    Describe(Target),
    Execute {
        portal: String,
        rows_max: Option<u64>,
    },
    Close(Target),
    Flush,
    Sync,
    FunctionCall,
    /// The rest of a `COPY FROM` that was refused.
    CopyInput,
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

pub struct Input {
    socket: OwnedReadHalf,
    buffer: BytesMut,
}

impl Input {
    pub fn new(socket: OwnedReadHalf) -> Input {
        Input { socket, buffer: BytesMut::new() }
    }

    /// The body of the first packet, which has no tag.
    pub async fn opening(&mut self) -> io::Result<Body> {
        self.body(0, LOGIN_BYTES_MAX).await
    }

    /// A tag and a body. Cancelling this loses nothing.
    pub async fn frame(&mut self, bytes_max: usize) -> io::Result<(u8, Body)> {
        self.fill(1).await?;
        Ok((self.buffer[0], self.body(1, bytes_max).await?))
    }

    /// Completes if the client goes away while it is being answered.
    pub async fn closed(&mut self) {
        if self.fill(READ_AHEAD_BYTES_MAX).await.is_ok() {
            std::future::pending().await
        }
    }

    async fn body(&mut self, tag_bytes: usize, bytes_max: usize) -> io::Result<Body> {
        self.fill(tag_bytes + 4).await?;
        let length = (&self.buffer[tag_bytes..]).get_u32() as usize;
        if !(4..=bytes_max).contains(&length) {
            let problem = format!("a message's length must be from 4 to {bytes_max}, not {length}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, problem));
        }
        self.fill(tag_bytes + length).await?;
        let frame = self.buffer.split_to(tag_bytes + length).freeze();
        if length > READ_AHEAD_BYTES_MAX {
            // Or the session would keep that much room for the rest of its life.
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        Ok(Body(frame.slice(tag_bytes + 4..)))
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
pub struct Body(Bytes);

impl Body {
    pub fn opening(mut self) -> Result<Opening> {
        let version = self.u32()?;
        match version {
            SSL_REQUEST | GSS_REQUEST => Ok(Opening::Encryption),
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
    pub fn message(mut self, tag: u8) -> Result<Option<Message>> {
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
            b'd' | b'c' | b'f' => return Ok(Some(Message::CopyInput)),
            _ => return Ok(None),
        };
        if self.0.is_empty() { Ok(Some(message)) } else { Err(malformed()) }
    }

    pub fn rest(self) -> Bytes {
        self.0
    }

    pub fn string(&mut self) -> Result<String> {
        let length = self.0.iter().position(|byte| *byte == 0).ok_or_else(malformed)?;
        String::from_utf8(self.take(length + 1)?[..length].to_vec()).map_err(|_| {
            SqlState::NOT_IN_REPERTOIRE.error("invalid byte sequence for encoding \"UTF8\"")
        })
    }

    /// `None` is null.
    pub fn value(&mut self) -> Result<Option<Bytes>> {
        match self.u32()? {
            u32::MAX => Ok(None),
            length => self.take(length as usize).map(Some),
        }
    }

    fn take(&mut self, bytes: usize) -> Result<Bytes> {
        if bytes <= self.0.len() { Ok(self.0.split_to(bytes)) } else { Err(malformed()) }
    }

    fn u16(&mut self) -> Result<u16> {
        self.0.try_get_u16().map_err(|_| malformed())
    }

    fn u32(&mut self) -> Result<u32> {
        self.0.try_get_u32().map_err(|_| malformed())
    }

    fn list<T>(&mut self, item: impl Fn(&mut Body) -> Result<T>) -> Result<Vec<T>> {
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
            let _ = Body(bytes.clone().into()).message(tag);
            let _ = Body([&[0, 3, 0, 0], &bytes[..]].concat().into()).opening();
        }
    }
}
