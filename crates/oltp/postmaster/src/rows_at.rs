//! The row store at an old position: the same boot, as a standby that is sent no log.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use base::Lsn;
use node::{ClusterConfig, Secret};
use pageclient::{Error, Held, Hold, Holder};
use pgformat::relation::{BlockNumber, Fork, RelFile, RelFork};
use shim::pooling::GATEWAY_KEY_PURPOSE;
use tokio::net::TcpSocket;

use crate::directory::SocketDir;
use crate::server::{Server, StartError};
use crate::settings::Settings;
use crate::standby::Standby;
use crate::stored;

/// Another program may ask for that very port before PostgreSQL has bound it.
const START_ATTEMPTS: u32 = 3;

const PRIVATE_CACHE_BYTES: u64 = 256 << 20;

pub struct RowsAt {
    server: Server,
    url: String,
    sizes: BTreeMap<RelFork, BlockNumber>,
    holder: Holder,
    _hold: Hold,
}

/// Starts a read-only PostgreSQL on loopback that shows the transactions committed at or before
/// `position`, and keeps that position retained. Its cache is a new directory under `scratch_dir`.
pub async fn rows_at(cluster: &ClusterConfig, scratch_dir: &Path, position: Lsn) -> Result<RowsAt> {
    let holder = Holder::start(cluster);
    let (_hold, oldest) = (holder.lasting(position), holder.confirm().await);
    anyhow::ensure!(position >= oldest, Error::OutsideRetention { at: position, oldest });
    let standby = Standby::at(cluster, _hold.covering(position)).await?;
    // The passwords of then may have been withdrawn. It takes only this one, which ends with it.
    let (secret, mut login) = (Secret::generate(), cluster.postgres.clone());
    login.password = secret.derive(GATEWAY_KEY_PURPOSE);
    let mut attempts_left = START_ATTEMPTS;
    loop {
        let reserved = reserve_port()?;
        let address = reserved.local_addr()?.to_string();
        let mut settings =
            Settings::for_standby(&cluster.postgres, &address)?.with_gateway(&secret);
        settings.left_out = stored::not_for_answers(cluster, standby.state.state.auto_conf());
        if cluster.tls.is_required_at(&address) {
            settings = settings.with_tls(&cluster.tls);
        }
        let directory = standby.directory(scratch_dir, &settings).await?;
        let mut server = standby.spawn(directory, &settings, cluster.postgres.cache_bytes)?;
        attempts_left -= 1;
        match server.ready().await {
            Ok(()) => {
                let sizes = standby.state.relations.into_iter().collect();
                return Ok(RowsAt { server, url: login.url(&address), sizes, holder, _hold });
            }
            Err(StartError::Refused) if attempts_left > 0 => {}
            Err(error) => return Err(error.into()),
        }
    }
}

/// While this is open the kernel gives the port to nobody else, but PostgreSQL can ask for it by number.
fn reserve_port() -> std::io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.bind(([127, 0, 0, 1], 0).into())?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

impl RowsAt {
    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn blocks(&self, file: RelFile) -> BlockNumber {
        self.sizes.get(&file.fork(Fork::Main)).copied().unwrap_or(0)
    }

    /// Returns only if PostgreSQL stops by itself, and then with the reason.
    pub async fn wait(&mut self) -> Result<()> {
        Err(self.server.until_gone().await)
    }

    pub async fn stop(self) {
        tokio::join!(self.server.stop(), self.holder.release());
    }
}

/// A small row store for this process alone, which may connect to it as any role.
/// Each query holds the position for as long as it uses the server.
pub struct PrivateRows {
    /// `None` only while it is dropped.
    server: Option<Server>,
    socket_dir: SocketDir,
}

impl PrivateRows {
    pub async fn start(
        cluster: &ClusterConfig,
        scratch_dir: &Path,
        position: Held<'_>,
    ) -> Result<PrivateRows> {
        let standby = Standby::at(cluster, position).await?;
        let mut settings = Settings::for_private_standby(&cluster.postgres)?;
        settings.memory_bytes_max = Some(cluster.query.catalog_query_bytes());
        let directory = standby.directory(scratch_dir, &settings).await?;
        let mut server = standby.spawn(directory, &settings, PRIVATE_CACHE_BYTES)?;
        server.ready().await?;
        Ok(PrivateRows { socket_dir: server.socket_dir()?, server: Some(server) })
    }

    pub fn socket_dir(&self) -> PathBuf {
        self.socket_dir.path()
    }
}

impl Drop for PrivateRows {
    fn drop(&mut self) {
        self.server.take().map(|server| tokio::spawn(server.stop()));
    }
}
