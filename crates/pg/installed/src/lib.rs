//! Where the build found each version of PostgreSQL. The shim is compiled against these, and nodes run them.

use std::path::PathBuf;

use pgformat::Version;

/// Names the directory of PostgreSQL's programs, where it is not the one that the build found.
pub const BIN_DIR_VARIABLE: &str = "TIDEMARK_PG_BIN";

#[derive(Debug)]
pub struct Installation {
    pub version: Version,
    programs: &'static str,
    headers: &'static str,
    /// Those of the libraries that came with it, such as ICU.
    other_headers: &'static str,
    /// The static library of what the server shares with its clients.
    pub common_code: Option<&'static str>,
}

impl Installation {
    pub fn bin_dir(&self) -> PathBuf {
        std::env::var_os(BIN_DIR_VARIABLE).unwrap_or(self.programs.into()).into()
    }

    /// What a C compiler needs for the server's headers.
    pub fn compiler_flags(&self) -> Vec<&'static str> {
        let stand_ins = concat!(env!("CARGO_MANIFEST_DIR"), "/include");
        let mut flags =
            vec!["-D_GNU_SOURCE", "-fno-strict-aliasing", "-fwrapv", "-isystem", self.headers];
        flags.extend(["-idirafter", self.other_headers, "-idirafter", stand_ins]);
        flags
    }
}

/// The preferred ones first: one that was given, then the distribution's, then conda-forge's.
const FOUND: &[Installation] = include!(concat!(env!("OUT_DIR"), "/found.rs"));

/// One for each version that was found.
pub fn all() -> impl Iterator<Item = &'static Installation> {
    Version::ALL.into_iter().flat_map(of)
}

/// The error is a sentence for the user.
pub fn of(version: Version) -> Result<&'static Installation, String> {
    FOUND.iter().find(|it| it.version == version).ok_or_else(|| {
        format!(
            "this tidemark was built without PostgreSQL {version}; install postgresql-server-dev-{version} or \
             micromamba and run \"make build\" again, or run \"make build PG_CONFIG=/path/to/pg_config\""
        )
    })
}
