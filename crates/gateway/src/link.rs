//! One connection, with a client or with a backend, and the bytes on their way in and out.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use node::Stream;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::AsyncWrite;
use tokio::net::TcpStream;

use crate::protocol::{self, Header};

/// A read that fills its buffer doubles the next, so only bulk transfers take much memory.
const READ_BYTES_MIN: usize = 2 << 10;
const READ_BYTES_MAX: usize = 64 << 10;

/// Finds peers whose machines died. A client's may be holding locks.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(Duration::from_secs(5));

pub fn tune(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(socket).set_tcp_keepalive(&KEEPALIVE)
}

pub struct Link {
    stream: Stream,
    pub input: BytesMut,
    pub output: BytesMut,
    read_bytes: usize,
    is_unflushed: bool,
}

impl Link {
    pub fn new(stream: Stream) -> Link {
        let (input, output) = Default::default();
        Link { stream, input, output, read_bytes: READ_BYTES_MIN, is_unflushed: false }
    }

    pub fn is_encrypted(&self) -> bool {
        self.stream.is_encrypted()
    }

    /// Reads more input. The end of the stream is an error.
    pub fn poll_fill(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.input.reserve(self.read_bytes);
        let stream = Pin::new(&mut self.stream);
        let count = ready!(tokio_util::io::poll_read_buf(stream, context, &mut self.input))?;
        self.read_bytes = (2 * count).clamp(READ_BYTES_MIN, READ_BYTES_MAX);
        Poll::Ready(if count == 0 { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(()) })
    }

    /// Writes all the output.
    pub fn poll_drain(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while !self.output.is_empty() {
            let count = ready!(Pin::new(&mut self.stream).poll_write(context, &self.output))?;
            self.output.advance(count);
            self.is_unflushed = true;
        }
        if self.is_unflushed {
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
            self.is_unflushed = false;
        }
        Poll::Ready(Ok(()))
    }

    /// Tells the peer that no more will come, and lets it finish with what has.
    pub fn poll_shutdown(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_drain(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }

    pub async fn fill(&mut self) -> io::Result<()> {
        poll_fn(|context| self.poll_fill(context)).await
    }

    pub async fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.output.extend_from_slice(bytes);
        poll_fn(|context| self.poll_drain(context)).await
    }

    /// Under TLS, a peer takes an end that is not announced for an attack.
    pub async fn close_with(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.output.extend_from_slice(bytes);
        poll_fn(|context| self.poll_shutdown(context)).await
    }

    /// Sends as much as can go at once.
    pub fn try_send(&mut self, bytes: &[u8]) {
        self.output.extend_from_slice(bytes);
        let _ = self.poll_drain(&mut Context::from_waker(Waker::noop()));
    }

    /// Whether the peer has neither said anything nor gone. Usually that takes no system call.
    pub fn is_silent(&mut self) -> bool {
        self.input.is_empty()
            && self.poll_fill(&mut Context::from_waker(Waker::noop())).is_pending()
    }

    /// One whole message, with its header.
    pub async fn receive(&mut self, bytes_max: usize) -> io::Result<BytesMut> {
        loop {
            match Header::read(&self.input)? {
                Some(header) if header.bytes > bytes_max => {
                    return Err(protocol::violation("a message is too long"));
                }
                Some(header) if header.bytes <= self.input.len() => {
                    return Ok(self.input.split_to(header.bytes));
                }
                _ => self.fill().await?,
            }
        }
    }
}
