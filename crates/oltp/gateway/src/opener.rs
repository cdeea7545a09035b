//! A session's `BEGIN`, which the gateway can answer itself once it has seen the backend do so.
//!
//! The gateway knows no SQL. It knows that these very bytes, between two transactions, were answered with nothing
//! but the tag of a `BEGIN`. They will be again, for as long as the session's settings and statements are the same.

use std::sync::Arc;

use bytes::{BufMut, BytesMut};
use nix::time::ClockId;
use shim::pooling::{BEGUN_VERSION, MESSAGE_SESSION, SECTION_BEGUN};
use tokio::time::Instant;

use crate::backend::Backend;
use crate::protocol::{self, CONNECTION_FAILURE, End, HEADER_BYTES};
use crate::shape::{count_if_whole_requests, messages};

const REQUEST_BYTES_MAX: usize = 256;

pub struct Opener {
    pub request: Box<[u8]>,
    pub reply: Box<[u8]>,
}

/// A `BEGIN` that has been answered, and has reached no backend yet.
pub struct Begun {
    opener: Arc<Opener>,
    at: Instant,
    /// The same moment, by the clock that the machine's processes share.
    monotonic_ns: u64,
}

impl Opener {
    /// Whether the request runs one statement, and depends on no other than a named one.
    pub fn may_be(request: &[u8]) -> bool {
        if request.len() > REQUEST_BYTES_MAX || count_if_whole_requests(request).is_none() {
            return false;
        }
        let word = |message: &[u8]| match (message[0], &message[HEADER_BYTES..]) {
            (b'B', [0, 0, ..]) => b'b',
            (kind @ (b'P' | b'B' | b'E'), [0, ..]) | (kind @ b'D', b"P\0") => kind,
            (kind @ (b'Q' | b'S'), _) => kind,
            _ => b'?',
        };
        let words = Vec::from_iter(messages(request).map(word));
        matches!(&words[..], b"Q" | b"BES" | b"BDES" | b"PbES" | b"PbDES")
    }

    /// `reply` is all that the backend has said to a `request` that [may be](Opener::may_be) one.
    pub fn learn(request: Box<[u8]>, reply: &[u8], backend: &Backend) -> Option<Arc<Opener>> {
        let mut rest = reply;
        for empty in [b"1\0\0\0\x04", b"2\0\0\0\x04", b"n\0\0\0\x04"] {
            rest = rest.strip_prefix(empty).unwrap_or(rest);
        }
        let tag = rest.strip_suffix(b"Z\0\0\0\x05T")?;
        let is_begin = matches!(tag, b"C\0\0\0\x0aBEGIN\0" | b"C\0\0\0\x16START TRANSACTION\0");
        (is_begin && backend.pooling_version >= BEGUN_VERSION && is_beside(backend))
            .then(|| Arc::new(Opener { request, reply: reply.into() }))
    }
}

/// Only then can the backend tell exactly when the transaction began.
fn is_beside(backend: &Backend) -> bool {
    node::tls::is_loopback(&backend.leader.address)
}

impl Begun {
    pub fn now(opener: Arc<Opener>) -> Begun {
        let now = ClockId::CLOCK_MONOTONIC.now().map(std::time::Duration::from);
        Begun { opener, at: Instant::now(), monotonic_ns: now.map_or(0, |it| it.as_nanos() as u64) }
    }

    /// It must follow the message that moves its session in.
    pub fn send(self, backend: &mut Backend) -> Result<(), End> {
        if backend.pooling_version < BEGUN_VERSION {
            let text = "a primary of an earlier release has taken over; this transaction had done nothing yet";
            return Err(End::fatal(CONNECTION_FAILURE, text));
        }
        let count = messages(&self.opener.request).count() as u32;
        let mut section = BytesMut::new();
        section.put_u32(count);
        section.put_u64(self.at.elapsed().as_nanos() as u64);
        section.put_u64(if is_beside(backend) { self.monotonic_ns } else { 0 });
        protocol::put_message(&mut backend.link.output, MESSAGE_SESSION, |output| {
            crate::luggage::put_section(output, SECTION_BEGUN, &section)
        });
        backend.link.output.put_slice(&self.opener.request);
        backend.messages_sent += 1 + u64::from(count);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_could_mean_something_else_next_time_is_none() {
        let may_be = |messages: &[&str]| {
            let encode = |it: &&str| protocol::message(it.as_bytes()[0], &it.as_bytes()[1..]);
            Opener::may_be(&Vec::from_iter(messages.iter().flat_map(encode)))
        };
        assert!(may_be(&["QBEGIN\0"]) && may_be(&["B\0s\0", "DP\0", "E\0", "S"]));
        assert!(may_be(&["P\0BEGIN\0", "B\0\0", "E\0", "S"]));
        assert!(!may_be(&["B\0\0", "E\0", "S"]), "the unnamed statement changes");
        assert!(!may_be(&["Ps\0BEGIN\0", "B\0s\0", "E\0", "S"]), "it exists the second time");
        assert!(!may_be(&["B\0s\0", "E\0"]) && !may_be(&["QBEGIN\0", "Q\0"]));
    }
}
