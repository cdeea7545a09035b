//! Finding PostgreSQL's programs, and running them as a user whom they accept.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use base::ClusterId;
use installed::{BIN_DIR_VARIABLE, Installation};
use nix::fcntl::{OFlag, open, openat};
use nix::sys::stat::Mode;
use nix::unistd::{Uid, User};
use pgformat::Version;

/// Names the version for a new cluster. Any test can be run on another version with it.
pub const VERSION_VARIABLE: &str = "TIDEMARK_POSTGRES";

/// If 1, a cluster may be made below a directory that anyone may write to, such as a container's volume.
const SHARED_VARIABLE: &str = "TIDEMARK_ALLOW_SHARED_DIR";

pub struct Postgres {
    built_for: &'static Installation,
    bin_dir: PathBuf,
    /// PostgreSQL refuses to run as root.
    stand_in: Option<User>,
}

impl Postgres {
    /// The one that a new cluster gets, unless it is asked for another.
    pub fn find() -> Result<Postgres> {
        let asked = std::env::var(VERSION_VARIABLE).ok().filter(|it| !it.is_empty());
        Postgres::with_version(asked.map_or(Ok(Version::default()), |it| it.parse())?)
    }

    /// The one that this cluster runs.
    pub fn of(cluster: ClusterId) -> Result<Postgres> {
        Postgres::with_version(Version::of(cluster)?)
    }

    pub fn with_version(version: Version) -> Result<Postgres> {
        let built_for = installed::of(version).map_err(anyhow::Error::msg)?;
        let bin_dir = built_for.bin_dir();
        anyhow::ensure!(
            bin_dir.join("postgres").is_file(),
            "PostgreSQL {version} is not in {}; install postgresql-{version} or set {BIN_DIR_VARIABLE}",
            bin_dir.display()
        );
        Ok(Postgres { built_for, bin_dir, stand_in: stand_in()? })
    }

    pub fn version(&self) -> Version {
        self.built_for.version
    }

    /// A C compiler that finds the server's headers, where the build did.
    pub fn compiler(&self) -> Command {
        let mut compiler = Command::new("cc");
        compiler.args(self.built_for.compiler_flags());
        compiler
    }

    pub fn minor_version(&self) -> Result<u32> {
        let printed = Command::new(self.program("postgres")).arg("--version").output()?.stdout;
        let printed = String::from_utf8_lossy(&printed);
        let minor = printed
            .split_once(&format!(" {}.", self.version()))
            .and_then(|(_, rest)| rest.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok());
        minor.with_context(|| format!("PostgreSQL gives its version as {printed:?}"))
    }

    /// A client program, such as psql, to be run as the current user.
    pub fn program(&self, name: &str) -> PathBuf {
        self.bin_dir.join(name)
    }

    /// A server program, such as initdb, with a clean environment and `/` as its directory.
    pub fn server_command(&self, name: &str) -> Command {
        self.server_user_command(self.program(name))
    }

    /// Any program, in the same way.
    pub(crate) fn server_user_command(&self, program: impl AsRef<std::ffi::OsStr>) -> Command {
        let mut command = Command::new(program);
        command.env_clear().env("PATH", "/usr/bin:/bin").env("LANG", "C.UTF-8").current_dir("/");
        // PostgreSQL must find the same locales as the query nodes do.
        command.envs(std::env::var_os("LOCPATH").map(|path| ("LOCPATH", path)));
        if let Some(user) = &self.stand_in {
            command.uid(user.uid.as_raw()).gid(user.gid.as_raw());
        }
        command
    }

    /// Makes `path`, and all below it, the property of the user that runs server programs. That user
    /// must be unable to write in it until then. Afterwards, use [`open_within`].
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

fn stand_in() -> Result<Option<User>> {
    let unprivileged = || {
        let user = ["postgres", "nobody"]
            .into_iter()
            .find_map(|name| User::from_name(name).ok().flatten());
        user.context("PostgreSQL cannot run as root, and there is no user postgres or nobody")
    };
    Uid::effective().is_root().then(unprivileged).transpose()
}

/// Fails if the user that runs server programs could turn root's work in `path` to other files.
pub fn require_beyond_reach(path: &Path) -> Result<()> {
    let Some(user) = stand_in()? else { return Ok(()) };
    let is_theirs = |dir: &&Path| dir.metadata().is_ok_and(|it| it.uid() == user.uid.as_raw());
    let Some(theirs) = path.ancestors().find(is_theirs) else { return Ok(()) };
    bail!(
        "root cannot work safely in {}, which belongs to {}; choose another directory, or run as that user",
        theirs.display(),
        user.name
    )
}

/// Fails if any user could put a directory of their own in the place of `path`, or of something in it.
///
/// In a sticky directory, such as `/tmp`, only an entry's owner can. That may be anyone who came first.
pub fn require_unshared(path: &Path) -> Result<()> {
    const ANYONE_WRITES: u32 = 0o002;
    const STICKY: u32 = 0o1000;
    if std::env::var_os(SHARED_VARIABLE).is_some_and(|it| it == "1") {
        return Ok(());
    }
    let advice = format!(
        "choose another directory, or set {SHARED_VARIABLE}=1 if you trust all the machine's users"
    );
    let mut strangers: Option<&Path> = None;
    for dir in path.ancestors() {
        let Ok(found) = dir.metadata() else { continue };
        if found.mode() & ANYONE_WRITES != 0 {
            let name = dir.display();
            ensure!(
                found.mode() & STICKY != 0,
                "anyone may write to {name}, and so replace the cluster's files; run chmod o-w or chmod +t on it, {advice}"
            );
            if let Some(theirs) = strangers {
                bail!(
                    "another user has made {}, as anyone may in {name}; {advice}",
                    theirs.display()
                );
            }
        }
        strangers = Some(dir).filter(|_| ![0, Uid::effective().as_raw()].contains(&found.uid()));
    }
    Ok(())
}

/// Opens a file or a directory in `data`, which PostgreSQL's user can write to, and whose parent it cannot.
///
/// The caller may be root, so it gets only what belongs to the owner of `data`, by no symbolic link.
pub fn open_within(data: &Path, path: &str, access: OFlag) -> io::Result<File> {
    // A pipe would otherwise keep it waiting.
    let wary = OFlag::O_NOFOLLOW | OFlag::O_NONBLOCK | OFlag::O_CLOEXEC;
    let mut file = File::from(open(data, wary, Mode::empty())?);
    let owner = file.metadata()?.uid();
    let mut names = path.split_terminator('/').peekable();
    while let Some(name) = names.next() {
        let flags = if names.peek().is_none() { access } else { OFlag::O_DIRECTORY };
        file = openat(&file, name, wary | flags, Mode::empty())?.into();
        let found = file.metadata()?;
        if found.uid() != owner || !(found.is_file() || found.is_dir()) {
            return Err(io::Error::other("it is not a plain file of PostgreSQL's user"));
        }
    }
    Ok(file)
}

/// The lines of `postmaster.pid`, if it can be read.
pub fn lock_file(data: &Path) -> Vec<String> {
    const BYTES_MAX: u64 = 16 << 10;
    let mut text = String::new();
    let file = open_within(data, "postmaster.pid", OFlag::O_RDONLY);
    let _ = file.and_then(|file| file.take(BYTES_MAX).read_to_string(&mut text));
    text.lines().map(|line| line.trim().to_owned()).collect()
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn only_the_owners_plain_files_are_opened() {
        let root = tempfile::tempdir().unwrap();
        let (data, secret) = (root.path().join("data"), root.path().join("secret"));
        fs::create_dir_all(data.join("base")).unwrap();
        fs::write(data.join("base/own"), "").unwrap();
        fs::write(&secret, "").unwrap();
        symlink(&secret, data.join("link")).unwrap();
        symlink(root.path(), data.join("up")).unwrap();
        nix::unistd::mkfifo(&data.join("pipe"), Mode::S_IRWXU).unwrap();
        Postgres::find().unwrap().hand_over(&data).unwrap();
        fs::hard_link(&secret, data.join("hard")).unwrap();

        let opens = |path| open_within(&data, path, OFlag::O_RDONLY).is_ok();
        assert!(["", "base/", "base/own"].into_iter().all(opens));
        assert!(!["link", "up", "up/secret", "pipe"].into_iter().any(opens));
        assert_eq!(opens("hard"), !Uid::effective().is_root());
    }
}
