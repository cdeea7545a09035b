//! A running PostgreSQL with the shim in it, and the page service that it reads from.

use std::fs;
use std::os::unix::process::CommandExt;
use std::process::{ExitStatus, Stdio};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use node::postgres::Postgres;
use pageclient::PageClient;
use shim::{Channel, ShimDirectory};
use tokio::net::UnixListener;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::directory::{Directory, SocketDir};
use crate::pages::{PageService, Positions};
use crate::settings::Settings;

const READY_POLL_INTERVAL: Duration = Duration::from_millis(2);
const READY_WAIT_MAX: Duration = Duration::from_secs(60);
const QUIT_WAIT_MAX: Duration = Duration::from_millis(500);

/// A postmaster that is found stopped this many times in a row is taken for dead.
const STOPPED_LOOKS_MAX: u32 = 10;
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

pub struct Server {
    postmaster: Child,
    pid: Pid,
    _page_service: AbortOnDropHandle<()>,
    _door: AbortOnDropHandle<()>,
    directory: Directory,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("PostgreSQL refused to start; its reason is in the log")]
    Refused,
    #[error("PostgreSQL ended while it was starting ({0})")]
    Ended(ExitStatus),
    #[error("PostgreSQL has not started in {READY_WAIT_MAX:?}")]
    TimedOut,
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl Server {
    /// PostgreSQL dies with the calling thread, so that must be one of the runtime's own.
    pub fn spawn(
        postgres: &Postgres,
        mut directory: Directory,
        settings: &Settings,
        channel: &Channel,
        pages: PageClient,
        positions: impl Positions,
    ) -> Result<Server> {
        let files = std::mem::take(&mut directory.files);
        let shim = ShimDirectory::equip(directory.path(), &files, postgres)
            .context("cannot install the shim")?;
        let placeholders = std::mem::take(&mut directory.placeholders);
        channel.list_placeholders(&placeholders).context("cannot list the relations")?;
        let listener =
            UnixListener::bind(shim.page_socket()).context("cannot make the page socket")?;
        let door =
            UnixListener::bind(shim.door_socket()).context("cannot make the door's socket")?;
        let door = crate::door::serve(door, settings.tls.clone(), settings.hba.clone());
        postgres.hand_over(directory.path())?;
        let service = PageService { pages, positions };

        let mut command = postgres.server_command("postgres");
        // In a group of its own, it is not told of a Ctrl-C before the gate has been shut.
        command.stdin(Stdio::null()).stdout(Stdio::null()).process_group(0);
        command.stderr(node::logs::for_postgres()?);
        if let Some(bytes) = settings.memory_bytes_max {
            node::memory::limit_child(&mut command, bytes);
        }
        shim.launch(&mut command, channel, &settings.pinned_in(postgres.version()));
        let postmaster =
            Command::from(command).kill_on_drop(true).spawn().context("cannot run PostgreSQL")?;
        Ok(Server {
            pid: Pid::from_raw(postmaster.id().context("PostgreSQL has no process id")? as i32),
            postmaster,
            _page_service: AbortOnDropHandle::new(tokio::spawn(service.serve(listener))),
            _door: AbortOnDropHandle::new(tokio::spawn(door)),
            directory,
        })
    }

    pub fn pid(&self) -> u32 {
        self.pid.as_raw() as u32
    }

    /// Returns once PostgreSQL accepts connections.
    pub async fn ready(&mut self) -> Result<(), StartError> {
        let polling = async {
            // pg_ctl waits for the same line.
            while !matches!(self.state().as_deref(), Some("ready" | "standby")) {
                match self.postmaster.try_wait()? {
                    Some(status) if status.code().is_some() => return Err(StartError::Refused),
                    Some(status) => return Err(StartError::Ended(status)),
                    None => sleep(READY_POLL_INTERVAL).await,
                }
            }
            Ok(())
        };
        timeout(READY_WAIT_MAX, polling).await.map_err(|_| StartError::TimedOut)?
    }

    /// Returns when PostgreSQL can no longer serve, with the reason.
    pub async fn until_gone(&mut self) -> anyhow::Error {
        let mut stopped_looks = 0;
        while stopped_looks < STOPPED_LOOKS_MAX {
            match timeout(LOOK_INTERVAL, self.postmaster.wait()).await {
                Ok(Ok(status)) => return anyhow!("PostgreSQL has ended ({status})"),
                Ok(Err(error)) => return error.into(),
                Err(_) if !self.directory.path().exists() => {
                    return anyhow!("the data directory is gone");
                }
                // After a SIGTERM it takes no logins, and waits for ever for the sessions to leave.
                Err(_) if self.state().as_deref() == Some("stopping") => {
                    return anyhow!("PostgreSQL has been told to shut down");
                }
                Err(_) => stopped_looks = if self.is_stopped() { stopped_looks + 1 } else { 0 },
            }
        }
        anyhow!("the postmaster has been frozen")
    }

    /// There is nothing to save, so PostgreSQL is given only the time to end its backends.
    pub async fn stop(mut self) {
        // A process that has been waited for may have passed its id on to another.
        if self.postmaster.id().is_some() {
            let _ = kill(self.pid, Signal::SIGQUIT).and_then(|()| kill(self.pid, Signal::SIGCONT));
        }
        if timeout(QUIT_WAIT_MAX, self.postmaster.wait()).await.is_err() {
            let _ = self.postmaster.kill().await;
        }
        // A postmaster that was killed leaves its backends, and they panic if their directory goes.
        if let Err(error) = node::processes::end(&[self.directory.path().to_owned()]).await {
            tracing::warn!("{error:#}");
        }
    }

    fn is_stopped(&self) -> bool {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.pid)).unwrap_or_default();
        stat.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with('T'))
    }

    fn state(&self) -> Option<String> {
        node::postgres::lock_file(self.directory.path()).into_iter().nth(7)
    }

    /// Of a server that is ready, and listens in its own directory.
    pub fn socket_dir(&self) -> Result<SocketDir> {
        SocketDir::of(&self.directory).context("cannot use PostgreSQL's socket")
    }
}

pub fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs())
}
