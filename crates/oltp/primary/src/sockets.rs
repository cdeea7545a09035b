//! Where backends reach their supervisor.

use std::os::fd::AsRawFd;
use std::path::Path;

use anyhow::{Context, Result};
use tokio::net::UnixListener;

pub fn listen(data_dir: &Path, name: &str) -> Result<UnixListener> {
    // By descriptor, since a socket's path must be short.
    let opened = std::fs::File::open(data_dir)?;
    let path = format!("/proc/self/fd/{}/{name}", opened.as_raw_fd());
    UnixListener::bind(path).with_context(|| format!("cannot make the socket {name}"))
}
