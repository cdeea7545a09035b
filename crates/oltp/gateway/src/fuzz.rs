//! A way in for the crate `fuzz`: a session whose bytes have all arrived, so nothing depends on time.

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use futures::FutureExt;
use node::{Secret, Stream, Tls};
use tokio::net::TcpStream;
use tokio::runtime;

use crate::backend::{Backend, Dialer, Step};
use crate::cancel::Directory;
use crate::leader::Leader;
use crate::link::Link;
use crate::luggage::{Luggage, Report};
use crate::pool::Pool;
use crate::protocol::{self, Packet};
use crate::relay::Relay;
use crate::silence::Wait;

/// A client's `opening` with its answers to the primary's `greeting`, and then `pieces` from the
/// client and from the primary in turn. The session moves to a new backend whenever it may.
pub fn session(mut opening: &[u8], greeting: &[u8], pieces: &[&[u8]]) -> Option<()> {
    let packet = Packet::read(&mut opening).now_or_never()?.ok()?;
    Directory::new(0).cancel(&packet.body).now_or_never()?;
    protocol::is_error(greeting, protocol::CANNOT_CONNECT_NOW);

    let runtime = runtime::Builder::new_current_thread().enable_io().build().expect("a runtime");
    let _entered = runtime.enter();
    let dialer = Arc::new(Dialer { tls: Tls::default(), key: Secret::new("key") });
    let leader = Leader::default();
    let (mut client, mut backend) = (link(opening), Backend::new(link(greeting), &leader));
    let welcome = loop {
        let step = dialer.carry_on(&mut backend, &mut client.output, false);
        match runtime.block_on(step).ok()? {
            Step::Asks => runtime.block_on(client.receive(protocol::STARTUP_BYTES_MAX)).ok()?,
            Step::Done(welcome) => break welcome,
        };
    };

    let (pool, mut luggage) = (Pool::new(dialer, 1), Luggage::default());
    if let Some(report) = &welcome.report {
        let report = Report::parse(report).ok()?;
        luggage.pack(&report, &mut backend.furnishing, &pool.definitions).ok()?;
        let identity = report.identity().ok()?;
        let _ = (
            identity.startup_parameters(),
            identity.role(),
            identity.is_same_login(&identity.with_password_of(&identity)),
        );
    }
    let wait = Wait::default();
    let mut exchanges = pieces.as_chunks().0.iter();
    loop {
        backend.furnishing = Default::default();
        luggage.unpack(&mut backend.furnishing, &mut backend.link.output);
        backend.messages_sent += 1;
        let mut relay = Relay::new(&mut client, &mut backend, &mut luggage, &pool, &wait);
        loop {
            let Some([requests, replies]) = exchanges.next() else { return Some(()) };
            relay.client.input.extend_from_slice(requests);
            relay.pass_requests().ok()?;
            relay.backend.link.input.extend_from_slice(replies);
            if relay.pass_replies().ok()? {
                break;
            }
        }
    }
}

/// Its peer has said `input`, and takes whatever it is sent. A local pair of sockets needs no port.
pub(crate) fn link(input: &[u8]) -> Link {
    let (ours, theirs) = UnixStream::pair().expect("a pair of sockets");
    let [ours, mut theirs] = [ours, theirs].map(|socket| {
        socket.set_nonblocking(true).expect("it need not block");
        TcpStream::from_std(OwnedFd::from(socket).into()).expect("it can be polled")
    });
    tokio::spawn(async move {
        tokio::io::AsyncWriteExt::shutdown(&mut theirs).await?;
        tokio::io::copy(&mut theirs, &mut tokio::io::sink()).await
    });
    let mut link = Link::new(Stream::Plain(ours));
    link.input.extend_from_slice(input);
    link
}
