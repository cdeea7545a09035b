//! Holds the file and socket calls that a server imports against those that have been considered.
//!
//! The shim works by replacing calls of the C library. A build of PostgreSQL that reached its files or its clients by
//! another call would pass the cache or the gate by, and nothing would say so.

use std::collections::BTreeSet;
use std::fs;

use anyhow::{Context, Result, ensure};
use node::postgres::Postgres;
use object::read::elf::ElfFile64;
use object::{Endianness, Object, ObjectSymbol};

use crate::launch::library_for;

/// The C library's ways to name, read, write or map a file, and to use a socket. See [`plain_name`].
const FILE_AND_SOCKET_CALLS: &str = "\
    accept accept4 access aio_read aio_write close close_range closefrom copy_file_range creat dup dup2 dup3 \
    epoll_pwait epoll_pwait2 epoll_wait faccessat fallocate fcntl fdopen fdopendir fopen fork freopen fstatat fts_open \
    ftruncate ftw fxstatat io_submit io_uring_queue_init ioctl link linkat lio_listio lseek lstat lxstat mkostemp mkstemp mmap \
    mremap nftw open openat opendir poll popen posix_fadvise posix_fallocate posix_spawn posix_spawnp ppoll pread preadv \
    preadv2 pselect pwrite pwritev pwritev2 read readv recv recvfrom recvmmsg recvmsg remove rename renameat renameat2 \
    scandir select send sendfile sendmmsg sendmsg sendto splice stat statx syscall tee truncate unlink unlinkat vfork \
    vmsplice write writev xstat";

/// Those that the shim leaves alone, and why it can.
const HARMLESS: &[(&str, &str)] = &[
    ("dup dup2 freopen", "for the standard streams, and to count free descriptors"),
    ("fcntl", "sets flags"),
    ("io_uring_queue_init", "io_method is pinned to sync"),
    ("link", "puts a new log segment or timeline history in place, and neither is ever made"),
    ("recvfrom sendto", "for RADIUS, which pg_hba.conf never asks for"),
];

/// Fails unless the shim replaces each of the server's file and socket calls, or knows it to be harmless.
pub fn check_imports(postgres: &Postgres) -> Result<()> {
    let path = postgres.program("postgres");
    let unknown = fs::read(&path)
        .map_err(anyhow::Error::from)
        .and_then(|program| unconsidered(&program, library_for(postgres)))
        .with_context(|| format!("cannot tell which calls {} makes", path.display()))?;
    ensure!(
        unknown.is_empty(),
        "{} calls {}, which would get past Tidemark's library; use the distribution's, the PostgreSQL project's or conda-forge's build",
        path.display(),
        unknown.join(", ")
    );
    Ok(())
}

fn unconsidered(program: &[u8], library: &[u8]) -> Result<Vec<String>> {
    let replaced = symbols(library, |is_defined| is_defined)?;
    let imported = symbols(program, |is_defined| !is_defined)?;
    ensure!(imported.contains("close"), "it is not linked to the C library dynamically");
    let is_among = |names: &str, name: &str| names.split(' ').any(|it| it == name);
    let needs_thought = |name: &&&str| {
        is_among(FILE_AND_SOCKET_CALLS, &plain_name(name))
            && !HARMLESS.iter().any(|(names, _)| is_among(names, &plain_name(name)))
    };
    Ok(imported.difference(&replaced).filter(needs_thought).map(|name| name.to_string()).collect())
}

fn symbols(file: &[u8], is_wanted: fn(bool) -> bool) -> Result<BTreeSet<&str>> {
    let file = ElfFile64::<Endianness>::parse(file)?;
    let wanted = file.dynamic_symbols().filter(|symbol| is_wanted(!symbol.is_undefined()));
    Ok(wanted.map(|symbol| symbol.name()).collect::<Result<_, _>>()?)
}

/// Without what marks a variant that is fortified or for large files: `__pread64_chk` is `pread`.
fn plain_name(name: &str) -> String {
    let name = name.trim_start_matches('_').replace("64", "");
    ["_chk", "_2", "_time"]
        .iter()
        .fold(&*name, |name, suffix| name.trim_end_matches(suffix))
        .to_owned()
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use pgformat::Version;

    use super::*;

    #[test]
    fn every_installed_server_makes_only_calls_that_were_considered() {
        for version in Version::ALL {
            check_imports(&Postgres::with_version(version).unwrap()).unwrap();
        }
    }

    #[test]
    fn a_call_that_would_get_past_the_shim_is_named() {
        let directory = tempfile::tempdir().unwrap();
        let source = "#include <unistd.h>\n#include <sys/socket.h>\n\
            int main() { return close(0) + dup(0) + pread(0, 0, 0, 0) + pwrite64(0, 0, 0, 0) + sendmsg(0, 0, 0); }";
        fs::write(directory.path().join("server.c"), source).unwrap();
        let mut compiler = Command::new("cc");
        compiler.args(["-w", "-D_GNU_SOURCE", "server.c", "-o", "server"]).current_dir(&directory);
        assert!(compiler.status().unwrap().success());

        let program = fs::read(directory.path().join("server")).unwrap();
        let unknown = unconsidered(&program, library_for(&Postgres::find().unwrap())).unwrap();
        assert_eq!(unknown, ["pwrite64", "sendmsg"]);
    }
}
