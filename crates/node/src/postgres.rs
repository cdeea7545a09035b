//! Finding PostgreSQL's programs, and running them as a user whom they accept.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use nix::unistd::{Uid, User};
use pgformat::MAJOR_VERSION;

/// Names the directory of PostgreSQL's programs, where it is not the distribution's.
const BIN_DIR_VARIABLE: &str = "TIDEMARK_PG_BIN";

pub struct Postgres {
    bin_dir: PathBuf,
    /// PostgreSQL refuses to run as root.
    stand_in: Option<User>,
}

impl Postgres {
    pub fn find() -> Result<Postgres> {
        let bin_dir = std::env::var_os(BIN_DIR_VARIABLE).map_or_else(
            || format!("/usr/lib/postgresql/{MAJOR_VERSION}/bin").into(),
            PathBuf::from,
        );
        anyhow::ensure!(
            bin_dir.join("postgres").is_file(),
            "PostgreSQL {MAJOR_VERSION} is not in {}; install postgresql-{MAJOR_VERSION} or set {BIN_DIR_VARIABLE}",
            bin_dir.display()
        );
        let unprivileged = || {
            let user = ["postgres", "nobody"]
                .into_iter()
                .find_map(|name| User::from_name(name).ok().flatten());
            user.context("PostgreSQL cannot run as root, and there is no user postgres or nobody")
        };
        let stand_in = Uid::effective().is_root().then(unprivileged).transpose()?;
        Ok(Postgres { bin_dir, stand_in })
    }

    pub fn minor_version(&self) -> Result<u32> {
        let printed = Command::new(self.program("postgres")).arg("--version").output()?.stdout;
        let printed = String::from_utf8_lossy(&printed);
        let minor = printed
            .split_once(&format!(" {MAJOR_VERSION}."))
            .and_then(|(_, rest)| rest.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok());
        minor.with_context(|| format!("PostgreSQL gives its version as {printed:?}"))
    }

    /// A client program, such as psql, to be run as the current user.
    pub fn program(&self, name: &str) -> PathBuf {
        self.bin_dir.join(name)
    }

    /// A server program, such as initdb, with a clean environment and `/` as its directory.
    pub fn server_command(&self, name: &str) -> Command {
        let mut command = Command::new(self.program(name));
        command.env_clear().env("PATH", "/usr/bin:/bin").env("LANG", "C.UTF-8").current_dir("/");
        // PostgreSQL must find the same locales as the query nodes do.
        command.envs(std::env::var_os("LOCPATH").map(|path| ("LOCPATH", path)));
        if let Some(user) = &self.stand_in {
            command.uid(user.uid.as_raw()).gid(user.gid.as_raw());
        }
        command
    }

    /// Makes `path`, and all below it, the property of the user that runs server programs.
    pub fn hand_over(&self, path: &Path) -> Result<()> {
        let Some(user) = &self.stand_in else { return Ok(()) };
        if path.symlink_metadata()?.is_dir() {
            for entry in path.read_dir()? {
                self.hand_over(&entry?.path())?;
            }
        }
        std::os::unix::fs::lchown(path, Some(user.uid.as_raw()), Some(user.gid.as_raw()))
            .with_context(|| format!("cannot give {} to the user {}", path.display(), user.name))
    }
}
