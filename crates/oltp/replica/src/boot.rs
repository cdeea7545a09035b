//! Starts a PostgreSQL at the end of the committed log. It reads no page, replays nothing and does not ask the object store.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use base::Lsn;
use pageclient::{Hold, ReadAt};
use pgformat::boot::OPEN_XIDS_MAX;
use pgformat::wal::{self, LOG_PAGE_BYTES};
use postmaster::{Directory, Server, Settings, Standby, stored};
use shim::Channel;

use crate::Replica;

pub struct Incarnation {
    pub server: Server,
    pub channel: Arc<Channel>,
    pub hold: Hold,
    /// Where the real log begins.
    pub position: Lsn,
    /// Transactions were open there, and only the leader knows which tables they had locked.
    pub may_lack_locks: bool,
    pub began_at: Instant,
    pub complaint: Option<String>,
}

impl Replica {
    /// If it `is_wary`, it takes only those of the settings from ALTER SYSTEM that change answers.
    pub async fn boot(&self, is_wary: bool) -> Result<Incarnation> {
        let cluster = &self.config.cluster;
        let committed = self.rounds.committed_position().await;
        let (began_at, hold) = (Instant::now(), self.holder.following(committed));
        let standby = Standby::at(cluster, hold.covering(committed)).await?;
        let (state, position) = (&standby.state.state, standby.state.log_end.end);
        let open = Vec::from_iter(state.open_xids().take(OPEN_XIDS_MAX + 1));
        ensure!(
            open.len() <= OPEN_XIDS_MAX,
            "over {OPEN_XIDS_MAX} subtransactions are open on the primary; it waits for their end"
        );

        let address = &self.config.me()?.address;
        let mut settings = Settings::for_replica(cluster, address, state.limits(), open.len())?;
        if is_wary || stored::are_all_ignored(cluster) {
            settings.left_out = stored::not_for_answers(cluster, state.auto_conf());
        }
        let contents = standby.state.boot_replica(&open, postmaster::unix_seconds());
        let directory = Directory::write(&self.config.dir, contents, &settings).await?;

        // The reader checks the header of the page in which it begins.
        let page = Lsn(position.0 - position.0 % LOG_PAGE_BYTES);
        let channel = Arc::new(Channel::for_replica(position, page, cluster.postgres.cache_bytes)?);
        let mut before = wal::page_header(cluster.id, page, 0);
        before.resize(position.bytes_since(page) as usize, 0);
        channel.feed(&before);

        // The page has not changed since the first position. No later record has been finished than the second.
        let replay = channel.clone();
        let read_at = move |changed_at: Lsn| ReadAt {
            not_before: changed_at,
            not_after: changed_at.max(replay.replayed()),
        };
        let pages = standby.pages.clone();
        let mut server =
            Server::spawn(&standby.postgres, directory, &settings, &channel, pages, read_at)?;
        if let Err(error) = server.ready().await {
            server.stop().await;
            return Err(error.into());
        }
        let (may_lack_locks, complaint) =
            (!open.is_empty(), stored::complaint(cluster, &settings.left_out));
        Ok(Incarnation { server, channel, hold, position, may_lack_locks, began_at, complaint })
    }
}
