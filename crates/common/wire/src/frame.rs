//! Frames: a length and a CRC-32C, each 4 bytes in little-endian order, then the payload.

use std::os::fd::{AsRawFd, RawFd};

use bytes::{Buf, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::stream::{ReadHalf, WriteHalf};
use crate::{Error, Protocol};

const HEADER_BYTES: usize = 8;
const READ_BYTES_MIN: usize = 16 << 10;

/// A connection does not keep the room that a larger frame needed. It may be idle for hours.
const KEPT_BYTES_MAX: usize = 2 << 20;
const TRUSTED_BYTES_MAX: usize = 4 << 20;

pub struct Sender {
    stream: WriteHalf,
    /// The stream keeps it open.
    socket: RawFd,
    queued: Vec<u8>,
    written: usize,
    /// TLS may still hold some of what has been written.
    is_unflushed: bool,
    protocol: Protocol,
}

impl Sender {
    pub(crate) fn new(stream: WriteHalf, socket: RawFd, protocol: Protocol) -> Sender {
        Sender { stream, socket, queued: Vec::new(), written: 0, is_unflushed: false, protocol }
    }

    pub fn protocol(&self) -> Protocol {
        self.protocol
    }

    pub async fn send<T: Serialize>(&mut self, message: &T) -> Result<(), Error> {
        self.queue(message)?;
        self.flush().await
    }

    /// Adds a frame to those that the next `flush` writes.
    pub fn queue<T: Serialize>(&mut self, message: &T) -> Result<(), Error> {
        let start = self.queued.len();
        self.queued.extend([0; HEADER_BYTES]);
        postcard::to_io(message, &mut self.queued).expect("messages are plain data");
        let (header, payload) = self.queued[start..].split_at_mut(HEADER_BYTES);
        let (bytes, bytes_max) = (payload.len(), self.protocol.frame_bytes_max);
        if bytes > bytes_max {
            self.queued.truncate(start);
            return Err(Error::Oversized { bytes, bytes_max });
        }
        header[..4].copy_from_slice(&(bytes as u32).to_le_bytes());
        header[4..].copy_from_slice(&crc32c::crc32c(payload).to_le_bytes());
        Ok(())
    }

    /// The bytes that are queued and not yet written. It is 0 only if there is nothing to flush.
    pub fn queued_bytes(&self) -> usize {
        (self.queued.len() - self.written).max(usize::from(self.is_unflushed))
    }

    /// If this is cancelled, the next call goes on where it stopped.
    pub async fn flush(&mut self) -> Result<(), Error> {
        if self.written > self.queued.len() / 2 {
            self.queued.drain(..std::mem::take(&mut self.written));
        }
        while self.written < self.queued.len() {
            self.written += self.stream.write(&self.queued[self.written..]).await?;
            self.is_unflushed = true;
        }
        self.stream.flush().await?;
        self.is_unflushed = false;
        self.queued.clear();
        self.queued.shrink_to(KEPT_BYTES_MAX);
        self.written = 0;
        Ok(())
    }
}

impl AsRawFd for Sender {
    fn as_raw_fd(&self) -> RawFd {
        self.socket
    }
}

pub struct Receiver {
    stream: ReadHalf,
    buffer: BytesMut,
    pub(crate) frame_bytes_max: usize,
}

impl Receiver {
    pub(crate) fn new(stream: ReadHalf, frame_bytes_max: usize) -> Receiver {
        Receiver { stream, buffer: BytesMut::new(), frame_bytes_max }
    }

    /// The next message. Cancelling this loses nothing.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        loop {
            if let Some(message) = self.buffered()? {
                return Ok(message);
            }
            self.buffer.reserve(READ_BYTES_MIN);
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(Error::Closed);
            }
        }
    }

    /// The next message, if it has already been read from the socket.
    pub fn buffered<T: DeserializeOwned>(&mut self) -> Result<Option<T>, Error> {
        let bytes_before = self.buffer.len();
        let message = take_frame(&mut self.buffer, self.frame_bytes_max)?;
        if bytes_before - self.buffer.len() > KEPT_BYTES_MAX {
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        Ok(message)
    }
}

/// Takes the first frame off the buffer, if all of it is there.
pub fn take_frame<T: DeserializeOwned>(
    buffer: &mut BytesMut,
    bytes_max: usize,
) -> Result<Option<T>, Error> {
    let Some((mut header, rest)) = buffer.split_at_checked(HEADER_BYTES) else {
        return Ok(None);
    };
    let (bytes, checksum) = (header.get_u32_le() as usize, header.get_u32_le());
    if bytes > bytes_max {
        return Err(Error::Oversized { bytes, bytes_max });
    }
    let Some(payload) = rest.get(..bytes) else {
        // A length is only a claim, so room grows with what has arrived.
        buffer.reserve((bytes - rest.len()).min(rest.len().max(TRUSTED_BYTES_MAX)));
        return Ok(None);
    };
    if crc32c::crc32c(payload) != checksum {
        return Err(Error::Malformed("its checksum is wrong".into()));
    }
    let message =
        postcard::from_bytes(payload).map_err(|error| Error::Malformed(error.to_string()))?;
    buffer.advance(HEADER_BYTES + bytes);
    Ok(Some(message))
}
