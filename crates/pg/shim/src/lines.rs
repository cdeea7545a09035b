//! Holds lines of the server's log until a majority has the commits that they could show.

use std::fs::File;
use std::io::{self, IoSliceMut, Write};
use std::os::fd::{AsRawFd, FromRawFd, RawFd};
use std::os::unix::net::UnixDatagram;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use nix::errno::Errno;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg};

use crate::Channel;
use crate::layout::{LINE_BYTES_MAX, NOTICE_BYTES_MAX};

const LOOK_INTERVAL: Duration = Duration::from_micros(500);
const FENCE_LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// The socket's buffer bounds what is held. A backend that finds it full waits.
pub(crate) struct Lines {
    pub for_shim: UnixDatagram,
    own: UnixDatagram,
}

impl Lines {
    pub fn new() -> io::Result<Lines> {
        let (for_shim, own) = UnixDatagram::pair()?;
        own.set_read_timeout(Some(FENCE_LOOK_INTERVAL))?;
        Ok(Lines { for_shim, own })
    }

    /// The descriptor is the backend's standard error, which may lead to PostgreSQL's collector.
    fn receive(&self, buffer: &mut [u8]) -> nix::Result<(usize, Option<File>)> {
        let (mut parts, mut rights) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(RawFd));
        let (socket, flags) = (self.own.as_raw_fd(), MsgFlags::MSG_CMSG_CLOEXEC);
        let message = recvmsg::<()>(socket, &mut parts, Some(&mut rights), flags)?;
        let log = match message.cmsgs().ok().and_then(|mut all| all.next()) {
            Some(ControlMessageOwned::ScmRights(all)) => all.first().copied(),
            _ => None,
        };
        // SAFETY: the kernel has just made this descriptor, and nothing else has it.
        Ok((message.bytes, log.map(|it| unsafe { File::from_raw_fd(it) })))
    }
}

impl Channel {
    /// Writes each line in its turn. It blocks until the fence, and only one thread may call it.
    pub fn pass_lines(&self) -> io::Result<()> {
        let words = self.words();
        let mut buffer = vec![0; size_of::<u64>() + NOTICE_BYTES_MAX + LINE_BYTES_MAX];
        loop {
            let (length, log) = match self.lines.receive(&mut buffer) {
                Err(Errno::EAGAIN) if self.is_fenced() => return Ok(()),
                Err(Errno::EAGAIN | Errno::EINTR) => continue,
                received => received?,
            };
            if let Some((needed, notice, line)) = parse(&buffer[..length]) {
                while words.safe_log.get() < needed && !self.is_fenced() {
                    std::thread::sleep(LOOK_INTERVAL);
                }
                let text = if words.safe_log.get() < needed { notice } else { line };
                // There is nowhere else to report a failure.
                let _ = match log {
                    Some(mut log) => log.write_all(text),
                    None => io::stderr().write_all(text),
                };
            }
            words.lines_written.0.fetch_add(1, SeqCst);
        }
    }
}

fn parse(datagram: &[u8]) -> Option<(u64, &[u8], &[u8])> {
    let (needed, texts) = datagram.split_first_chunk()?;
    let mut texts = texts.splitn(2, |byte| *byte == 0);
    Some((u64::from_le_bytes(*needed), texts.next()?, texts.next()?))
}
