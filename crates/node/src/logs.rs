//! A node's log is its standard error: lines for people, or one JSON object to a line.

use std::io::{self, BufRead, BufReader};
use std::process::Stdio;

/// Set it to `json`. Nodes inherit it from `tidemark up`.
const FORMAT_VARIABLE: &str = "TIDEMARK_LOG_FORMAT";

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
        for line in BufReader::new(reader).split(b'\n').map_while(Result::ok) {
            tracing::info!(target: "postgres", "{}", String::from_utf8_lossy(&line));
        }
    })?;
    Ok(writer.into())
}
