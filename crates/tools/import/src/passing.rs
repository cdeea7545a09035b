//! An empty PostgreSQL on this machine, which ends with this process.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use anyhow::{Context, Result};
use backon::{ConstantBuilder, Retryable};
use nix::sys::prctl;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use node::postgres::Postgres;
use pgformat::Version;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::server::{Server, finish};

const START_ATTEMPTS: usize = 60;

pub struct Passing {
    pub server: Server,
    postmaster: Child,
    /// It has the only socket, and nobody else may enter it.
    _folder: TempDir,
}

impl Passing {
    pub async fn start(version: Version) -> Result<Passing> {
        let postgres = Postgres::with_version(version)?;
        let folder =
            tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir()?;
        postgres.hand_over(folder.path())?;
        let command = |name| {
            let mut command = Command::from(postgres.server_command(name));
            command
                .arg("-D")
                .arg(folder.path().join("data"))
                .kill_on_drop(true)
                .stdout(Stdio::null());
            // SAFETY: this makes one system call, and touches no memory.
            #[expect(unsafe_code)]
            unsafe {
                command.pre_exec(|| Ok(prctl::set_pdeathsig(Signal::SIGQUIT)?))
            };
            command
        };
        let options =
            ["--username=postgres", "--auth=trust", "--encoding=UTF8", "--locale=C", "--no-sync"];
        finish(command("initdb").args(options).stderr(Stdio::piped()).spawn()?)
            .await
            .context("initdb failed")?;
        let options = ["-F", "-h", "", "-p", "5432", "-k"];
        let postmaster =
            command("postgres").args(options).arg(folder.path()).stderr(Stdio::null()).spawn()?;
        let server =
            Server::at("postgresql:///postgres?user=postgres&port=5432", "this machine", version)?;
        let server = server.with_parameter("host", &folder.path().to_string_lossy());
        (|| server.execute(""))
            .retry(ConstantBuilder::new().with_max_times(START_ATTEMPTS))
            .await?;
        Ok(Passing { server, postmaster, _folder: folder })
    }

    pub async fn stop(mut self) {
        if let Some(pid) = self.postmaster.id() {
            let _ = kill(Pid::from_raw(pid.cast_signed()), Signal::SIGQUIT);
        }
        let _ = self.postmaster.wait().await;
    }
}
