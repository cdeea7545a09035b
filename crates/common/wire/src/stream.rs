//! A connection that may or may not be encrypted.

use std::io;
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

/// What is written is not sure to leave until it is flushed.
pub enum Stream {
    Plain(TcpStream),
    /// With the digest of the certificate that this end has shown, to which a login can be bound.
    Encrypted(Box<TlsStream<TcpStream>>, Option<Arc<[u8]>>),
}

pub type ReadHalf = Box<dyn AsyncRead + Send + Sync + Unpin>;
/// The peer sees the end of the stream when this is dropped.
pub type WriteHalf = Box<dyn AsyncWrite + Send + Sync + Unpin>;

impl Stream {
    pub fn socket(&self) -> &TcpStream {
        match self {
            Stream::Plain(socket) => socket,
            Stream::Encrypted(stream, _) => stream.get_ref().0,
        }
    }

    pub fn is_encrypted(&self) -> bool {
        matches!(self, Stream::Encrypted(..))
    }

    pub fn into_split(self) -> io::Result<(ReadHalf, WriteHalf)> {
        if let Stream::Plain(socket) = self {
            let (reader, writer) = socket.into_split();
            return Ok((Box::new(reader), Box::new(writer)));
        }
        let socket = self.socket().as_fd().try_clone_to_owned()?.into();
        let (reader, writer) = tokio::io::split(self);
        Ok((Box::new(reader), Box::new(ClosingHalf { writer, socket })))
    }

    fn writer(self: Pin<&mut Self>) -> Pin<&mut (dyn AsyncWrite + Unpin)> {
        match self.get_mut() {
            Stream::Plain(socket) => Pin::new(socket),
            Stream::Encrypted(stream, _) => Pin::new(stream),
        }
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Stream::Plain(socket) => Pin::new(socket).poll_read(context, buffer),
            // Every protocol above has lengths of its own, by which it notices a truncation.
            Stream::Encrypted(stream, _) => match Pin::new(stream).poll_read(context, buffer) {
                Poll::Ready(Err(error)) if error.kind() == io::ErrorKind::UnexpectedEof => {
                    Poll::Ready(Ok(()))
                }
                outcome => outcome,
            },
        }
    }
}

struct ClosingHalf {
    writer: tokio::io::WriteHalf<Stream>,
    socket: std::net::TcpStream,
}

impl ClosingHalf {
    fn writer(self: Pin<&mut Self>) -> Pin<&mut tokio::io::WriteHalf<Stream>> {
        Pin::new(&mut self.get_mut().writer)
    }
}

impl Drop for ClosingHalf {
    fn drop(&mut self) {
        // A peer takes an end that TLS has not announced for an attack.
        let _ = Pin::new(&mut self.writer).poll_shutdown(&mut Context::from_waker(Waker::noop()));
        let _ = self.socket.shutdown(Shutdown::Write);
    }
}

macro_rules! write_through {
    ($($type:ty),*) => {$(
        impl AsyncWrite for $type {
            fn poll_write(
                self: Pin<&mut Self>,
                context: &mut Context,
                bytes: &[u8],
            ) -> Poll<io::Result<usize>> {
                self.writer().poll_write(context, bytes)
            }

            fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
                self.writer().poll_flush(context)
            }

            fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
                self.writer().poll_shutdown(context)
            }
        }
    )*};
}
write_through!(Stream, ClosingHalf);
