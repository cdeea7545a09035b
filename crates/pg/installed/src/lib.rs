//! Where the build found each version of PostgreSQL. The shim is compiled against these, and nodes run them.

use pgformat::Version;

#[derive(Debug)]
pub struct Installation {
    pub version: Version,
    pub programs: &'static str,
    /// The server's.
    pub headers: &'static str,
}

/// The preferred ones first: one that was given, then the distribution's, then conda-forge's.
const FOUND: &[Installation] = include!(concat!(env!("OUT_DIR"), "/found.rs"));

/// The error is a sentence for the user.
pub fn of(version: Version) -> Result<&'static Installation, String> {
    FOUND.iter().find(|it| it.version == version).ok_or_else(|| {
        format!(
            "this tidemark was built without PostgreSQL {version}; install postgresql-server-dev-{version} or \
             micromamba and run \"make build\" again, or run \"make build PG_CONFIG=/path/to/pg_config\""
        )
    })
}
