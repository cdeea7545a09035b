//! The supervisor's part in the change stream. The shim's `STREAM.md` has the argument.

mod source;
mod watch;

use std::convert::Infallible;
use std::os::fd::AsRawFd;
use std::path::Path;

use anyhow::{Context, Result};
use node::slots::SlotStatus;
use tokio::net::UnixListener;
use tokio_util::task::AbortOnDropHandle;

pub use source::{Archive, Source};
use watch::SlotWatch;
pub use watch::export as export_slots;

/// Of one incarnation, until it is dropped.
pub struct Stream {
    watch: SlotWatch,
    _source: AbortOnDropHandle<Infallible>,
}

impl Stream {
    /// Before the directory is given to PostgreSQL's user.
    pub fn start(data_dir: &Path, source: Source) -> Result<Stream> {
        // By descriptor, since a socket's path must be short.
        let opened = std::fs::File::open(data_dir)?;
        let path = format!("/proc/self/fd/{}/{}", opened.as_raw_fd(), shim::LOG_SOCKET);
        let listener = UnixListener::bind(path).context("cannot make the decoders' socket")?;
        let _source = AbortOnDropHandle::new(tokio::spawn(source.serve(listener)));
        Ok(Stream { watch: SlotWatch::start(data_dir.to_owned()), _source })
    }

    pub fn slots(&self) -> Vec<SlotStatus> {
        self.watch.slots()
    }
}
