//! The row store at an old position: the same boot, as a standby that is sent no log.

use std::net::TcpListener;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow};
use base::Lsn;
use node::ClusterConfig;
use node::postgres::Postgres;
use pageclient::{PageClient, ReadAt};
use pgformat::boot::Mode;
use shim::Channel;

use crate::directory::Directory;
use crate::server::{self, Server, StartError};
use crate::settings::Settings;

const POSITION_WAIT_MAX: Duration = Duration::from_secs(30);

/// Another program may take a free port before PostgreSQL has bound it.
const START_ATTEMPTS: u32 = 3;

pub struct RowsAt {
    server: Server,
    url: String,
}

/// Starts a read-only PostgreSQL on loopback that shows the transactions committed at or before
/// `position`. Its cache is a new directory under `scratch_dir`.
pub async fn rows_at(cluster: &ClusterConfig, scratch_dir: &Path, position: Lsn) -> Result<RowsAt> {
    let postgres = Postgres::find()?;
    let pages = PageClient::new(cluster);
    let state = tokio::time::timeout(POSITION_WAIT_MAX, pages.boot_state(position))
        .await
        .map_err(|_| anyhow!("no pageserver has reached {position}; either it is not committed yet or they are down"))??;
    let at = ReadAt::exactly(position);

    let mut attempts_left = START_ATTEMPTS;
    loop {
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string();
        let settings =
            Settings::for_standby(&cluster.postgres, &address, state.state.prepared_count())?;
        let contents = state.boot(Mode::Standby, server::unix_seconds()).directory;
        let directory = Directory::write(scratch_dir, contents, &settings).await?;
        let channel = Channel::read_only(cluster.postgres.cache_bytes)?;
        let mut server =
            Server::spawn(&postgres, directory, &settings, &channel, pages.clone(), move |_| at)?;
        attempts_left -= 1;
        match server.ready().await {
            Ok(()) => return Ok(RowsAt { server, url: cluster.postgres.url(&address) }),
            Err(StartError::Refused) if attempts_left > 0 => {}
            Err(error) => return Err(error.into()),
        }
    }
}

impl RowsAt {
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Returns only if PostgreSQL stops by itself, and then with the reason.
    pub async fn wait(&mut self) -> Result<()> {
        Err(self.server.until_gone().await)
    }

    pub async fn stop(self) {
        self.server.stop().await;
    }
}
