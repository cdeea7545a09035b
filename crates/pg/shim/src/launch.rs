//! Puts the shim into a data directory, and into the command that starts PostgreSQL there.

use std::ffi::CStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::prctl;
use nix::sys::signal::Signal;
use node::postgres::Postgres;
use pgformat::Version;

use crate::layout::{
    BOOT_FILES_FD, CACHE_FILE, CHANNEL_FD, DIRECTORY_FD, DOOR_SOCKET, DOORBELL_FD, HELD_PAGES_FD,
    HOT_PAGES_FD, LIBRARY_FD, LINES_FD, PAGE_SOCKET, PINNED_VARIABLE, READY_MEMORY_FD,
};
use crate::{BootFiles, Channel};

const LIBRARIES: &[(Version, &[u8])] = include!(concat!(env!("OUT_DIR"), "/libraries.rs"));

/// PostgreSQL without the shim reads this as the directory's version, and refuses to start.
const VERSION_WITHOUT_SHIM: &str = "0-tidemark-placeholders\n";

/// A data directory that is ready for the shim.
///
/// It is reached through a descriptor: PostgreSQL's user may not be allowed through the
/// directories above it, and its path may be too long for a socket's address.
pub struct ShimDirectory {
    directory: File,
    /// In memory, where a bad disk cannot change the code that checks it.
    library: File,
    boot_files: File,
}

impl ShimDirectory {
    pub fn equip(path: &Path, files: &BootFiles, postgres: &Postgres) -> io::Result<ShimDirectory> {
        let library = in_memory(c"tidemark.so", library_for(postgres))?;
        let boot_files = in_memory(c"tidemark-boot-files", &files.0)?;
        fs::write(path.join(CACHE_FILE), [])?;
        fs::write(path.join("PG_VERSION"), VERSION_WITHOUT_SHIM)?;
        Ok(ShimDirectory { directory: File::open(path)?, library, boot_files })
    }

    /// Where the supervisor is to listen for [`crate::PageRequest`]s.
    pub fn page_socket(&self) -> PathBuf {
        format!("/proc/self/fd/{}/{PAGE_SOCKET}", self.directory.as_raw_fd()).into()
    }

    /// Where it is to listen for a new backend's [questions](crate::door).
    pub fn door_socket(&self) -> PathBuf {
        self.page_socket().with_file_name(DOOR_SOCKET)
    }

    /// The shim's entry in `shared_preload_libraries`.
    pub fn library() -> String {
        format!("/proc/self/fd/{LIBRARY_FD}")
    }

    /// Makes `postgres` run in this directory under the shim, with `pinned` beyond anyone's reach.
    ///
    /// The directory and the channel must live until the command is spawned, and PostgreSQL dies
    /// with the thread that spawns it.
    pub fn launch(&self, postgres: &mut Command, channel: &Channel, pinned: &[(&str, String)]) {
        postgres.arg("-D").arg(format!("/proc/self/fd/{DIRECTORY_FD}"));
        postgres.args(pinned.iter().map(|(name, value)| format!("--{name}={value}")));
        postgres.env("LD_PRELOAD", ShimDirectory::library());
        postgres.env(
            PINNED_VARIABLE,
            pinned.iter().map(|(name, _)| *name).collect::<Vec<_>>().join(","),
        );

        let (memory, doorbell) = channel.descriptors();
        let inherited = [
            (self.directory.as_raw_fd(), DIRECTORY_FD),
            (memory.as_raw_fd(), CHANNEL_FD),
            (doorbell.as_raw_fd(), DOORBELL_FD),
            (self.library.as_raw_fd(), LIBRARY_FD),
            (channel.warmth.pages.as_raw_fd(), HOT_PAGES_FD),
            (channel.warmth.memory.0.as_raw_fd(), READY_MEMORY_FD),
            (channel.warmth.held.as_raw_fd(), HELD_PAGES_FD),
            (self.boot_files.as_raw_fd(), BOOT_FILES_FD),
            (channel.lines.for_shim.as_raw_fd(), LINES_FD),
        ];
        // SAFETY: the closure makes only system calls that are allowed between fork and exec.
        unsafe { postgres.pre_exec(move || inherit(inherited)) };
    }
}

fn in_memory(name: &CStr, contents: &[u8]) -> io::Result<File> {
    let mut file = File::from(memfd_create(name, MFdFlags::MFD_CLOEXEC)?);
    file.write_all(contents).map(|()| file)
}

pub(crate) fn library_for(postgres: &Postgres) -> &'static [u8] {
    let found = LIBRARIES.iter().find(|(version, _)| *version == postgres.version());
    found.expect("the shim is built for each PostgreSQL that can be found").1
}

fn inherit(mut descriptors: [(RawFd, usize); 9]) -> io::Result<()> {
    let checked = |result| if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) };
    // A source may have the number that another is to get, so all move out of the way first.
    for (source, _) in &mut descriptors {
        // SAFETY: duplicating a descriptor touches no memory.
        *source = checked(unsafe { libc::fcntl(*source, libc::F_DUPFD_CLOEXEC, LINES_FD + 1) })?;
    }
    for (source, target) in descriptors {
        // SAFETY: what this closes belongs to the parent's copy of the process, which exec discards.
        checked(unsafe { libc::dup2(source, target as RawFd) })?;
    }
    Ok(prctl::set_pdeathsig(Signal::SIGKILL)?)
}
