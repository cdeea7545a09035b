//! A node's log is its standard error: lines for people, or one JSON object to a line.

use std::io::{self, BufRead, BufReader, Read};
use std::process::Stdio;

/// Set it to `json`. Nodes inherit it from `tidemark up`.
const FORMAT_VARIABLE: &str = "TIDEMARK_LOG_FORMAT";

/// A longer line is logged in pieces, so that the shim can stop it when the disk gets short.
const LINE_BYTES_MAX: u64 = 1 << 20;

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
