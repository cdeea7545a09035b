//! The supervisor's part in the change stream. The shim's `STREAM.md` has the argument.

mod source;
mod watch;

use std::convert::Infallible;
use std::path::Path;

use anyhow::Result;
use node::slots::SlotStatus;
use tokio_util::task::AbortOnDropHandle;

pub use source::Source;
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
        let listener = crate::sockets::listen(data_dir, shim::LOG_SOCKET)?;
        let _source = AbortOnDropHandle::new(tokio::spawn(source.serve(listener)));
        Ok(Stream { watch: SlotWatch::start(data_dir.to_owned()), _source })
    }

    pub fn slots(&self) -> Vec<SlotStatus> {
        self.watch.slots()
    }
}
