//! A node's log is its standard error: lines for people, or one JSON object to a line.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::OpenOptionsExt;
use std::process::Stdio;
use std::time::Duration;

/// Set it to `json`. Nodes inherit it from `tidemark up`. A collector then gets each line's fields without
/// parsing; the cost is not measured. Off, since people read the files. Turn it on where logs are shipped.
/// It was no decision of design, and has no entry in the journal.
const FORMAT_VARIABLE: &str = "TIDEMARK_LOG_FORMAT";

/// A longer line is logged in pieces, so that the shim can stop it when the disk gets short.
const LINE_BYTES_MAX: u64 = 1 << 20;

/// A file that is longer begins again, and so much of its end is kept beside it.
const FILE_BYTES_MAX: u64 = 256 << 20;
const KEPT_BYTES: u64 = 32 << 20;
const SIZE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub fn are_json() -> bool {
    std::env::var_os(FORMAT_VARIABLE).is_some_and(|format| format == "json")
}

/// A standard error for PostgreSQL, by which its lines keep to the log's format.
pub fn for_postgres() -> io::Result<Stdio> {
    if !are_json() {
        return Ok(Stdio::inherit());
    }
    let (reader, writer) = io::pipe()?;
    std::thread::Builder::new().name("postgres-log".into()).spawn(|| {
        let (mut reader, mut line) = (BufReader::new(reader), Vec::new());
        while let Ok(1..) = reader.by_ref().take(LINE_BYTES_MAX).read_until(b'\n', &mut line) {
            let text = String::from_utf8_lossy(line.strip_suffix(b"\n").unwrap_or(&line));
            tracing::info!(target: "postgres", "{text}");
            line.clear();
        }
    })?;
    Ok(writer.into())
}

/// For a standard error that `tidemark up` has opened. A service manager bounds its own journal.
pub fn keep_bounded() -> io::Result<()> {
    let watch = || {
        loop {
            std::thread::sleep(SIZE_CHECK_INTERVAL);
            // There is nowhere else to report it.
            let _ = cut_if_long();
        }
    };
    std::thread::Builder::new().name("log-bound".into()).spawn(watch).map(drop)
}

/// In place, since the node's children append to the same file.
fn cut_if_long() -> io::Result<()> {
    const OWN: &str = "/proc/self/fd/2";
    let status = fs::metadata(OWN)?;
    if !status.is_file() || status.len() <= FILE_BYTES_MAX {
        return Ok(());
    }
    let mut log = File::options().read(true).write(true).open(OWN)?;
    let mut keep_end = || {
        let mut path = fs::read_link(OWN)?.into_os_string();
        path.push(".1");
        let mut older =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
        log.seek(SeekFrom::Start(status.len() - KEPT_BYTES))?;
        io::copy(&mut (&log).take(2 * KEPT_BYTES), &mut older)
    };
    // On a full disk the log is cut all the same.
    keep_end().and(log.set_len(0))
}
