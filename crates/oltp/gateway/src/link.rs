//! One connection, with a client or with a backend, and the bytes on their way in and out.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, BytesMut};
use futures::FutureExt;
use liveness::Watch;
use node::Stream;
use tokio::io::{AsyncWrite, Interest, Ready};
use tokio::net::TcpStream;
use tokio::task::unconstrained;
use tokio_util::either::Either;

use crate::gate::{Gate, Mark, Marks, Need, Shut};
use crate::metrics;
use crate::protocol::{self, Header};
use crate::shortcut::Shortcut;

/// A read that fills its buffer doubles the next, so only bulk transfers take much memory.
const READ_BYTES_MIN: usize = 2 << 10;
const READ_BYTES_MAX: usize = 64 << 10;

pub fn tune(socket: &TcpStream) -> io::Result<()> {
    liveness::keep_alive(socket);
    socket.set_nodelay(true)
}

pub struct Link {
    stream: Stream,
    /// Where the bytes travel instead. The stream stays open, and unused.
    shortcut: Option<Box<Shortcut>>,
    pub input: BytesMut,
    pub output: BytesMut,
    read_bytes: usize,
    is_unflushed: bool,
    written_bytes: u64,
    marks: Marks,
    /// Where the stream ends, once a held reply has been lost.
    last_offset: Option<u64>,
}

impl Link {
    pub fn new(stream: Stream) -> Link {
        let (input, output, is_unflushed, written_bytes, marks, last_offset) = Default::default();
        let (read_bytes, shortcut) = (READ_BYTES_MIN, None);
        Link {
            stream,
            shortcut,
            input,
            output,
            read_bytes,
            is_unflushed,
            written_bytes,
            marks,
            last_offset,
        }
    }

    /// Nothing that is added to the output from now on leaves before `gate` meets that need.
    pub fn hold(&mut self, gate: &Arc<Gate>, need: Need, is_between_messages: bool) {
        let offset = self.written_bytes + self.output.len() as u64;
        self.marks.add(Mark { offset, is_between_messages, gate: gate.clone(), need });
    }

    /// Has the calling thread's poller watch it. If that fails the old one still does, which is only slower.
    pub fn join_this_poller(&mut self) {
        let socket = match &mut self.stream {
            Stream::Plain(socket) => socket,
            Stream::Encrypted(stream, _) => stream.get_mut().0,
        };
        let copy = socket.as_fd().try_clone_to_owned();
        if let Ok(copy) = copy.and_then(|it| TcpStream::from_std(it.into())) {
            *socket = copy;
        }
    }

    /// It must be dropped before this link is, or joins another poller.
    pub fn watch(&self) -> Watch {
        Watch::new(self.stream.socket())
    }

    pub fn socket(&self) -> &TcpStream {
        self.stream.socket()
    }

    pub fn go_on_by(&mut self, shortcut: Shortcut) {
        self.shortcut = Some(Box::new(shortcut));
    }

    pub fn into_stream(self) -> Stream {
        self.stream
    }

    pub fn is_holding(&self) -> bool {
        !self.marks.is_empty()
    }

    pub fn is_encrypted(&self) -> bool {
        self.shortcut.is_none() && self.stream.is_encrypted()
    }

    /// Reads more input. The end of the stream is an error.
    pub fn poll_fill(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.input.reserve(self.read_bytes);
        let stream = way(&mut self.stream, &mut self.shortcut);
        let count = ready!(tokio_util::io::poll_read_buf(pin!(stream), context, &mut self.input))?;
        self.read_bytes = (2 * count).clamp(READ_BYTES_MIN, READ_BYTES_MAX);
        Poll::Ready(if count == 0 { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(()) })
    }

    /// Writes all the output. It is the only place that writes, so nothing gets round a hold.
    pub fn poll_drain(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        if let Some(shortcut) = &mut self.shortcut {
            ready!(shortcut.poll_announce(&mut self.stream, context))?;
        }
        let free_bytes = self.free_bytes(context);
        let held_bytes = self.output.len() - free_bytes;
        while self.output.len() > held_bytes {
            let free = &self.output[..self.output.len() - held_bytes];
            let stream = way(&mut self.stream, &mut self.shortcut);
            let count = ready!(pin!(stream).poll_write(context, free))?;
            self.output.advance(count);
            self.written_bytes += count as u64;
            self.is_unflushed = true;
        }
        if self.is_unflushed {
            ready!(pin!(way(&mut self.stream, &mut self.shortcut)).poll_flush(context))?;
            self.is_unflushed = false;
        }
        match (self.last_offset, held_bytes) {
            (Some(_), _) => Poll::Ready(Err(ErrorKind::ConnectionAborted.into())),
            (None, 0) => Poll::Ready(Ok(())),
            (None, _) => Poll::Pending,
        }
    }

    /// How much of the output may leave. A reply that never may is replaced by an error.
    fn free_bytes(&mut self, context: &Context) -> usize {
        if let Some(offset) = self.last_offset {
            return (offset - self.written_bytes) as usize;
        }
        let Some((mark, shut)) = self.marks.first_barrier(context) else {
            return self.output.len();
        };
        let free_bytes = (mark.offset - self.written_bytes) as usize;
        let Some(Shut) = shut else { return free_bytes };
        metrics::CUT.inc();
        self.output.truncate(free_bytes);
        if mark.is_between_messages {
            let text = "the primary was lost before this session's last reply was safe to send; \
                        a transaction that was being committed either takes effect entirely or not at all";
            self.output.extend_from_slice(&protocol::fatal(protocol::OUTCOME_UNKNOWN, text));
        }
        self.last_offset = Some(self.written_bytes + self.output.len() as u64);
        self.output.len()
    }

    /// Tells the peer that no more will come, and lets it finish with what has.
    pub fn poll_shutdown(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let drained = ready!(self.poll_drain(context));
        let stream = way(&mut self.stream, &mut self.shortcut);
        pin!(stream).poll_shutdown(context).map(|shut| drained.and(shut))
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

    /// Takes in what else has arrived, if the last read may have left some.
    pub fn read_on(&mut self) {
        if self.input.len() >= READ_BYTES_MIN {
            self.read_arrived();
        }
    }

    /// Takes what the peer has sent so far, up to a bound.
    pub fn read_arrived(&mut self) {
        let context = &mut Context::from_waker(Waker::noop());
        while self.input.len() < READ_BYTES_MAX
            && matches!(self.poll_fill(context), Poll::Ready(Ok(())))
        {}
    }

    /// Whether the peer has shut its side, though not all that it said before may have been read.
    pub fn has_peer_left(&mut self) -> bool {
        let readiness =
            unconstrained(self.stream.socket().ready(Interest::READABLE)).now_or_never();
        readiness.is_some_and(|it| it.is_err() || it.is_ok_and(Ready::is_read_closed))
    }

    /// Returns when the peer may have said more, or have left.
    pub async fn until_stirred(&self) {
        unconstrained(self.stream.socket().readable()).await.ok();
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

fn way<'a>(
    stream: &'a mut Stream,
    shortcut: &'a mut Option<Box<Shortcut>>,
) -> Either<&'a mut Stream, &'a mut Shortcut> {
    shortcut.as_deref_mut().map_or(Either::Left(stream), Either::Right)
}

#[cfg(test)]
mod tests {
    use base::Lsn;

    use super::*;
    use crate::fuzz::link;
    use crate::gate::Positions;

    fn drain(link: &mut Link) -> (u64, Poll<bool>) {
        let outcome = link.poll_drain(&mut Context::from_waker(Waker::noop()));
        (link.written_bytes, outcome.map(|it| it.is_ok()))
    }

    async fn holding(gate: &Arc<Gate>, marks: &[(u64, bool)]) -> Link {
        let mut link = link(b"");
        link.send(b"free").await.unwrap();
        for &(needed, is_between_messages) in marks {
            let positions = Positions { full: Lsn(needed), early: Lsn(needed) };
            link.hold(gate, gate.need(positions, 0).unwrap(), is_between_messages);
            link.output.extend_from_slice(b"held");
        }
        link
    }

    #[tokio::test]
    async fn bytes_leave_in_order_and_only_by_their_own_gate() {
        let (gate, other) = (Arc::<Gate>::default(), Arc::<Gate>::default());
        let mut link = holding(&gate, &[(10, true), (5, true), (20, false)]).await;
        other.open(Lsn(100));
        gate.open(Lsn(9));
        assert_eq!(drain(&mut link), (4, Poll::Pending));
        gate.open(Lsn(10));
        assert_eq!(drain(&mut link), (12, Poll::Pending));
        gate.open(Lsn(20));
        gate.shut();
        assert_eq!(drain(&mut link), (16, Poll::Ready(true)));
    }

    #[tokio::test]
    async fn nothing_follows_a_lost_reply_but_an_error_between_messages() {
        for is_between_messages in [true, false] {
            let gate = Arc::<Gate>::default();
            let mut link = holding(&gate, &[(10, true), (20, is_between_messages)]).await;
            gate.open(Lsn(10));
            gate.shut();
            let (written_bytes, outcome) = drain(&mut link);
            assert_eq!((written_bytes > 8, outcome), (is_between_messages, Poll::Ready(false)));

            gate.open(Lsn(20));
            link.output.extend_from_slice(b"more");
            assert_eq!(drain(&mut link), (written_bytes, Poll::Ready(false)));
        }
    }
}
