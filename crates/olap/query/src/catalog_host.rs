//! What the Iceberg catalog needs of the query node that serves it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use base::Lsn;
use futures::FutureExt;
use futures::future::BoxFuture;
use lake::Cut;
use node::ClusterConfig;
use pageclient::PageClient;
use tokio::time::{Instant, timeout};

use crate::positions::Positions;
use crate::vouched::CATALOG_WAIT;

/// Enough for a failover.
const COMMITTED_WAIT: Duration = Duration::from_secs(20);

pub struct CatalogHost {
    positions: Arc<Positions>,
    pages: PageClient,
    grace: Duration,
}

impl CatalogHost {
    pub fn new(cluster: &ClusterConfig, positions: Arc<Positions>) -> CatalogHost {
        CatalogHost { positions, pages: PageClient::new(cluster), grace: cluster.query.lake_grace }
    }
}

impl lake::rest::Host for CatalogHost {
    fn hold(&self, position: Lsn) {
        self.positions.holder.grace(position, self.grace);
    }

    fn has_expired(&self, position: Lsn) -> BoxFuture<'_, bool> {
        let oldest = timeout(CATALOG_WAIT, self.positions.holder.confirm());
        oldest.map(move |oldest| oldest.is_ok_and(|oldest| position < oldest)).boxed()
    }

    fn vouch<'a>(&'a self, cut: &'a Cut) -> BoxFuture<'a, Result<()>> {
        self.positions.vouched.check_until(cut, Instant::now() + CATALOG_WAIT).boxed()
    }

    fn committed(&self) -> BoxFuture<'_, Result<Lsn>> {
        let latest = self.positions.latest(Instant::now() + COMMITTED_WAIT);
        latest.map(|view| view.map(|it| it.position).map_err(|why| anyhow!(why.message))).boxed()
    }

    fn publish(&self, position: Lsn) -> BoxFuture<'_, Result<()>> {
        self.pages.checkpoint(position, false).map(|outcome| Ok(outcome?)).boxed()
    }
}
