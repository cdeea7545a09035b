//! Making a new cluster's first data directory with PostgreSQL's own programs.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use nix::fcntl::OFlag;
use pgformat::Version;
use pgformat::control::{CONTROL_PATH, Checkpoint, ControlFile};
use pgformat::genesis::{Counters, Genesis};

use crate::postgres::{Postgres, open_within};

/// PostgreSQL takes an id more than 2³¹ behind for one in the future, so rows must be frozen on the
/// way to a far one.
const STEP_MAX: u32 = 1_500_000_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct InitOptions {
    /// `None` for that of [`Postgres::find`].
    pub version: Option<Version>,
    /// Where the counters begin, so that a test can see them wrap around. `None` leaves initdb's value.
    pub first_xid: Option<u64>,
    pub first_multixact: Option<u32>,
    pub first_multixact_offset: Option<u32>,
}

/// Runs initdb in a temporary directory. It blocks for about a second.
pub fn create(superuser: &str, password: &str, options: &InitOptions) -> Result<Genesis> {
    let postgres = options.version.map_or_else(Postgres::find, Postgres::with_version)?;
    crate::postgres::require_beyond_reach(&std::env::temp_dir().canonicalize()?)?;
    let private = Permissions::from_mode(0o700);
    let scratch = tempfile::Builder::new()
        .prefix("tidemark-genesis-")
        .permissions(private.clone())
        .tempdir()?;
    let (password_file, data) = (scratch.path().join("password"), scratch.path().join("data"));
    fs::write(&password_file, password)?;
    fs::create_dir(&data)?;
    for path in [&password_file, &data] {
        fs::set_permissions(path, private.clone())?;
        postgres.hand_over(path)?;
    }
    // It stays ours, so that nothing else can take the name of `data`.
    fs::set_permissions(scratch.path(), Permissions::from_mode(0o711))?;
    let cluster = NewCluster { postgres, data };

    let mut initdb = cluster.command("initdb", &["--no-sync", "--username", superuser]);
    initdb.args(["--encoding=UTF8", "--locale=C.UTF-8", "--auth=scram-sha-256"]);
    initdb.args(cluster.postgres.version().initdb_options());
    run(initdb.arg("--pwfile").arg(password_file), "")?;
    cluster.stamp_version()?;
    cluster.move_counters(options)?;
    // Drops initdb's own log, and starts a new segment with a checkpoint.
    run(&mut cluster.command("pg_resetwal", &[]), "")?;

    let (mut directories, mut files) = Default::default();
    read_tree(&cluster.data, "", &mut directories, &mut files)?;
    Ok(Genesis::new(directories, files)?)
}

/// Writes the data directory out again, as a base backup from which stock PostgreSQL can recover.
pub fn unpack(genesis: &Genesis, data: &Path) -> Result<()> {
    let backup = genesis.base_backup();
    fs::create_dir_all(data)?;
    fs::set_permissions(data, Permissions::from_mode(0o700))?;
    for directory in &backup.directories {
        fs::create_dir(data.join(directory))?;
    }
    for file in &backup.files {
        fs::write(data.join(&file.path), &file.contents)?;
    }
    Postgres::with_version(genesis.version())?.hand_over(data)
}

struct NewCluster {
    postgres: Postgres,
    data: PathBuf,
}

impl NewCluster {
    fn command(&self, program: &str, arguments: &[&str]) -> Command {
        let mut command = self.postgres.server_command(program);
        command.args(arguments).arg("-D").arg(&self.data).env("TZ", "UTC");
        command
    }

    fn checkpoint(&self) -> Result<Checkpoint> {
        Ok(ControlFile::try_from(read(&self.data, CONTROL_PATH)?)?.checkpoint())
    }

    fn stamp_version(&self) -> Result<()> {
        let stamped = ControlFile::try_from(read(&self.data, CONTROL_PATH)?)?.stamped();
        Ok(open_within(&self.data, CONTROL_PATH, OFlag::O_WRONLY)?.write_all(&stamped)?)
    }

    fn move_counters(&self, options: &InitOptions) -> Result<()> {
        loop {
            let now = self.checkpoint()?;
            let now = Counters {
                xid: now.next_xid,
                multixact: now.next_multixact,
                multixact_offset: now.next_multixact_offset,
            };
            let xid = options.first_xid.unwrap_or(0);
            let multixact = options.first_multixact.unwrap_or(0);
            let next = Counters {
                xid: xid.clamp(now.xid, now.xid + u64::from(STEP_MAX)),
                multixact: multixact.clamp(now.multixact, now.multixact.saturating_add(STEP_MAX)),
                multixact_offset: options.first_multixact_offset.unwrap_or(now.multixact_offset),
            };
            if next == now {
                return Ok(());
            }
            self.step_to(next)?;
        }
    }

    fn step_to(&self, next: Counters) -> Result<()> {
        let mut reset = self.command("pg_resetwal", &[]);
        reset.arg(format!("--epoch={}", next.xid >> 32));
        reset.arg(format!("--next-transaction-id={}", next.xid as u32));
        reset.arg(format!("--multixact-ids={0},{0}", next.multixact));
        reset.arg(format!("--multixact-offset={}", next.multixact_offset));
        run(&mut reset, "")?;
        for file in next.files() {
            // A file that is there already may hold the status of rows that are not frozen yet.
            let mut grow = self.postgres.server_user_command("truncate");
            grow.arg(format!("--size=>{}", file.contents.len())).arg(self.data.join(&file.path));
            run(&mut grow, "")?;
        }
        for database in ["template0", "template1", "postgres"] {
            let mut server = self.command("postgres", &["--single", "-F", "--exit_on_error=on"]);
            run(server.arg(database), "VACUUM FREEZE\n")?;
        }
        Ok(())
    }
}

fn run(command: &mut Command, input: &str) -> Result<()> {
    let program = command.get_program().display().to_string();
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot run {program}"))?;
    // If the program has already failed, its own message says more than the broken pipe.
    let fed = child.stdin.take().map_or(Ok(()), |mut stdin| stdin.write_all(input.as_bytes()));
    let output = child.wait_with_output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} failed: {}", complaint.trim());
    Ok(fed?)
}

fn read(data: &Path, path: &str) -> Result<Vec<u8>> {
    let mut contents = Vec::new();
    open_within(data, path, OFlag::O_RDONLY)
        .and_then(|mut file| file.read_to_end(&mut contents))
        .with_context(|| format!("cannot read {path} in the new data directory"))?;
    Ok(contents)
}

fn read_tree(
    root: &Path,
    prefix: &str,
    directories: &mut Vec<String>,
    files: &mut BTreeMap<String, Bytes>,
) -> Result<()> {
    let directory = open_within(root, prefix, OFlag::O_DIRECTORY)?;
    for entry in fs::read_dir(format!("/proc/self/fd/{}", directory.as_raw_fd()))? {
        let entry = entry?;
        let path = format!("{prefix}{}", entry.file_name().display());
        if entry.file_type()?.is_dir() {
            read_tree(root, &format!("{path}/"), directories, files)?;
            directories.push(path);
        } else {
            let contents = read(root, &path)?;
            files.insert(path, contents.into());
        }
    }
    Ok(())
}
