//! A hot standby's boot at a position.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow};
use base::Lsn;
use node::ClusterConfig;
use node::postgres::Postgres;
use pageclient::{Held, PageClient, ReadAt};
use pgformat::boot::{BootState, Mode};
use shim::Channel;

use crate::directory::Directory;
use crate::server::{self, Server};
use crate::settings::Settings;

const POSITION_WAIT_MAX: Duration = Duration::from_secs(30);

/// What a boot at a position needs.
pub struct Standby {
    pub postgres: Postgres,
    pub pages: PageClient,
    pub state: BootState,
    pub position: Lsn,
}

impl Standby {
    pub async fn at(cluster: &ClusterConfig, held: Held<'_>) -> Result<Standby> {
        let position = held.position();
        let (postgres, pages) = (Postgres::of(cluster.id)?, PageClient::new(cluster));
        let mut state = tokio::time::timeout(POSITION_WAIT_MAX, pages.boot_state(position))
            .await
            .map_err(|_| anyhow!("no pageserver has reached {position}; either it is not committed yet or they are down"))??;
        state.state.set_auto_conf(state.state.settings_in_force());
        Ok(Standby { postgres, pages, state, position })
    }

    pub async fn directory(&self, parent: &Path, settings: &Settings) -> Result<Directory> {
        let contents = self.state.boot(Mode::Standby, server::unix_seconds()).directory;
        Directory::write(parent, contents, settings).await
    }

    pub fn spawn(
        &self,
        directory: Directory,
        settings: &Settings,
        cache_bytes: u64,
    ) -> Result<Server> {
        let (channel, at) = (Channel::read_only(cache_bytes)?, ReadAt::exactly(self.position));
        Server::spawn(
            &self.postgres,
            directory,
            settings,
            &channel,
            self.pages.clone(),
            move |_| at,
        )
    }
}
