//! Makes the extensions whose scripts go by the search path that their session logged in with.
//!
//! The operator's has only `pg_catalog`, so that no user's code is found by name. These are made before any user's object is.

use std::path::Path;

use anyhow::Result;
use tokio::process::Command;

use crate::Name;
use crate::server::{Server, finish};

/// The schemas of all extensions, if there is such a one.
pub const SCHEMAS: &str = "
    SELECT DISTINCT extnamespace::regnamespace::text AS name FROM pg_extension
    WHERE EXISTS (SELECT FROM pg_extension WHERE extname IN ('postgis_topology', 'postgis_tiger_geocoder'))";

/// Of `pg_namespace` and `pg_extension`, by which `pg_restore --list` tells an entry's kind.
const FIRST_CATALOGS: [&str; 2] = ["2615", "3079"];

pub fn logging_in_with(server: &Server, schemas: &[Name]) -> Server {
    if schemas.is_empty() {
        return server.clone();
    }
    let path = String::from_iter(schemas.iter().map(|it| format!(",{}", it.name)));
    let escape = |it: char| match it == '\\' || it.is_ascii_whitespace() {
        true => format!("\\{it}"),
        false => it.to_string(),
    };
    server.with_options(&format!(
        "-c search_path=pg_catalog{}",
        String::from_iter(path.chars().map(escape))
    ))
}

/// Writes two lists beside the `dump`: of its schemas and extensions, and of the rest. Gives the option for each.
pub async fn split(mut pg_restore: Command, dump: &Path) -> Result<[String; 2]> {
    let entries = finish(pg_restore.arg("--list").arg(dump).spawn()?).await?;
    let entries = String::from_utf8_lossy(&entries);
    let is_first =
        |line: &&str| line.split(' ').nth(1).is_some_and(|it| FIRST_CATALOGS.contains(&it));
    let (first, rest): (Vec<_>, Vec<_>) = entries.lines().partition(is_first);
    let write = |name, lines: Vec<&str>| {
        let list = dump.with_extension(name);
        std::fs::write(&list, lines.join("\n") + "\n")
            .map(|()| format!("--use-list={}", list.display()))
    };
    Ok([write("first", first)?, write("rest", rest)?])
}
