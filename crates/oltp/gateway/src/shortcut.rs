//! A Unix socket in place of the TCP connection to a backend on this machine.
//!
//! The backend has logged in as ever. The gateway then listens at a name of its own, and tells it that name and a token.
//! Once a connection has come with the token, it says that all else follows there. Neither step is waited for.

use std::io::{self, ErrorKind, Read};
use std::os::fd::{AsFd, AsRawFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{BufMut, BytesMut};
use nix::sys::socket::{MsgFlags, Shutdown, send, shutdown};
use node::{Stream, Tls};
use shim::pooling::{MESSAGE_SESSION, SECTION_SHORTCUT, SHORTCUT_TOKEN_BYTES};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::unix::pipe;

use crate::link::Link;
use crate::luggage::put_section;
use crate::metrics;
use crate::protocol::put_message;

/// Anyone on the machine can connect. Behind more strangers than this, the backend stays on TCP.
const CALLERS_MAX: usize = 8;

/// How far one backend has got with the change.
#[derive(Default)]
pub enum Change {
    #[default]
    Untried,
    Offered(Offer),
    Settled,
}

impl Change {
    /// Takes the next step, just before a request is written for an idle backend.
    pub fn go_on(&mut self, link: &mut Link, tls: &Tls) {
        match std::mem::replace(self, Change::Settled) {
            Change::Untried => {
                if let Some((offer, section)) = Offer::new(link.socket(), tls) {
                    say(&mut link.output, &section);
                    *self = Change::Offered(offer);
                }
            }
            Change::Offered(offer) => {
                if let Some(reader) = offer.accept() {
                    say(&mut link.output, &[]);
                    let last_words = Some(link.output.split());
                    link.go_on_by(Shortcut { reader, full: None, last_words });
                    metrics::SHORTCUTS.inc();
                }
            }
            Change::Settled => {}
        }
    }
}

fn say(output: &mut BytesMut, section: &[u8]) {
    put_message(output, MESSAGE_SESSION, |output| put_section(output, SECTION_SHORTCUT, section));
}

pub struct Offer {
    listener: UnixListener,
    token: [u8; SHORTCUT_TOKEN_BYTES],
}

impl Offer {
    /// With what the backend is told of it. Where even loopback must be encrypted, there is none.
    fn new(socket: &TcpStream, tls: &Tls) -> Option<(Offer, Vec<u8>)> {
        let (ours, theirs) = (socket.local_addr().ok()?, socket.peer_addr().ok()?);
        let is_here = theirs.ip().is_loopback() || theirs.ip() == ours.ip();
        if !is_here || tls.is_required_at("127.0.0.1:0") {
            return None;
        }
        let name = format!("tidemark-shortcut/{:032x}", rand::random::<u128>());
        let listener =
            UnixListener::bind_addr(&SocketAddr::from_abstract_name(&name).ok()?).ok()?;
        listener.set_nonblocking(true).ok()?;
        let offer = Offer { listener, token: rand::random() };
        let mut section = offer.token.to_vec();
        section.put_u16(ours.port());
        section.put_slice(name.as_bytes());
        Some((offer, section))
    }

    /// The backend has answered a request since, so it has connected if it ever will.
    fn accept(self) -> Option<pipe::Receiver> {
        let has_token = |mut caller: &UnixStream| {
            let mut said = [0; SHORTCUT_TOKEN_BYTES];
            caller.set_nonblocking(true).and_then(|()| caller.read_exact(&mut said)).is_ok()
                && said == self.token
        };
        let mut callers = self.listener.incoming().take(CALLERS_MAX).map_while(Result::ok);
        pipe::Receiver::from_owned_fd_unchecked(callers.find(|it| has_token(it))?.into()).ok()
    }
}

/// The poller watches it as the ends of a pipe. As a socket it would be woken whenever the backend has read something.
pub struct Shortcut {
    reader: pipe::Receiver,
    /// Only while there is no room.
    full: Option<pipe::Sender>,
    /// What the old connection has yet to say. The backend looks here only after that.
    last_words: Option<BytesMut>,
}

impl Shortcut {
    pub fn poll_announce(
        &mut self,
        old: &mut Stream,
        context: &mut Context,
    ) -> Poll<io::Result<()>> {
        let Some(words) = &mut self.last_words else { return Poll::Ready(Ok(())) };
        while !words.is_empty() {
            ready!(tokio_util::io::poll_write_buf(Pin::new(&mut *old), context, words))?;
        }
        ready!(Pin::new(old).poll_flush(context))?;
        self.last_words = None;
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Shortcut {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.reader).poll_read(context, buffer)
    }
}

impl AsyncWrite for Shortcut {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        loop {
            if let Some(writer) = &mut self.full {
                let outcome = ready!(Pin::new(writer).poll_write(context, bytes));
                self.full = None;
                return Poll::Ready(outcome);
            }
            match send(self.reader.as_raw_fd(), bytes, MsgFlags::MSG_NOSIGNAL)
                .map_err(io::Error::from)
            {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    let copy = self.reader.as_fd().try_clone_to_owned()?;
                    self.full = Some(pipe::Sender::from_owned_fd_unchecked(copy)?);
                }
                outcome => return Poll::Ready(outcome),
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(shutdown(self.reader.as_raw_fd(), Shutdown::Write)?))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;
    use crate::protocol::HEADER_BYTES;

    /// The gateway's end, the backend's, and the offer that has come there.
    async fn offered() -> (Change, Link, Link, BytesMut) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let ours = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let theirs = listener.accept().await.unwrap().0;
        let [mut ours, mut theirs] = [ours, theirs].map(|it| Link::new(Stream::Plain(it)));
        let mut change = Change::default();
        change.go_on(&mut ours, &Tls::default());
        ours.send(&[]).await.unwrap();
        let offer = theirs.receive(100).await.unwrap().split_off(2 * HEADER_BYTES);
        (change, ours, theirs, offer)
    }

    async fn call(offer: &[u8], token: &[u8]) -> tokio::net::UnixStream {
        let name = SocketAddr::from_abstract_name(&offer[SHORTCUT_TOKEN_BYTES + 2..]).unwrap();
        let socket = UnixStream::connect_addr(&name).unwrap();
        socket.set_nonblocking(true).unwrap();
        let mut socket = tokio::net::UnixStream::from_std(socket).unwrap();
        socket.write_all(token).await.unwrap();
        socket
    }

    #[tokio::test]
    async fn all_that_follows_the_change_goes_to_the_caller_with_the_token() {
        let (mut change, mut ours, mut theirs, offer) = offered().await;
        let mut other = call(&offer, &[0; SHORTCUT_TOKEN_BYTES]).await;
        let mut backend = call(&offer, &offer[..SHORTCUT_TOKEN_BYTES]).await;
        change.go_on(&mut ours, &Tls::default());

        let (request, mut heard) = (vec![7; 4 << 20], Vec::new());
        tokio::try_join!(ours.close_with(&request), backend.read_to_end(&mut heard)).unwrap();
        assert!(heard == request);
        backend.write_all(b"reply").await.unwrap();
        ours.fill().await.unwrap();
        assert_eq!(&ours.input[..], b"reply");
        assert_eq!(other.read(&mut [0]).await.unwrap(), 0);

        drop(ours);
        assert_eq!(theirs.receive(100).await.unwrap().len(), 2 * HEADER_BYTES);
        assert!(theirs.fill().await.is_err() && theirs.input.is_empty());
    }

    #[tokio::test]
    async fn without_such_a_caller_it_stays_on_tcp() {
        let (mut change, mut ours, mut theirs, offer) = offered().await;
        let _silent = call(&offer, b"").await;
        change.go_on(&mut ours, &Tls::default());
        ours.send(b"request").await.unwrap();
        theirs.fill().await.unwrap();
        assert_eq!(&theirs.input[..], b"request");
    }
}
