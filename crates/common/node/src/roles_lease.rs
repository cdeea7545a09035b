//! What a query node and the leading primary say to each other about the node's lease on its roles and privileges.

use std::time::Duration;

use anyhow::Result;
use axum::http::Method;
use base::{Epoch, Lsn};
use serde::{Deserialize, Serialize};

use crate::admin::request;
use crate::{ClusterConfig, Member};

/// Takes a [`Renewal`], and gives the length of the lease.
pub const RENEW_PATH: &str = "/roles-lease/2/renew";
/// A grant's header, which is `true` if another process may have a lease under that name.
pub const SHARED_NAME: &str = "tidemark-shared-name";
/// Takes a position. It answers once a right has been withdrawn beyond that, or after [`WATCH_TIME`].
pub const WATCH_PATH: &str = "/roles-lease/1/watch";
pub const WATCH_TIME: Duration = Duration::from_millis(500);
/// Where no primary has had the safekeepers' lease for longer than this, a query node may take its own unasked.
pub const LAPSE: Duration = Duration::from_secs(2);

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub struct Renewal {
    pub epoch: Epoch,
    pub name: String,
    /// Where it listens. While a node is being moved, two processes have its name.
    pub address: String,
    /// The node goes by no catalog older than this from now on.
    pub position: Lsn,
    pub length: Duration,
    /// Its last grant came with [`SHARED_NAME`]. It then does not speak for a lease from an earlier leader.
    #[serde(default)]
    pub shares_name: bool,
}

/// The lease that is granted counts from before this call. It comes with whether the name is shared.
pub async fn renew(
    cluster: &ClusterConfig,
    primary: &Member,
    renewal: &Renewal,
) -> Result<(Duration, bool)> {
    let request = request(cluster, primary, Method::POST, RENEW_PATH).json(renewal);
    let grant = request.timeout(ANSWER_WAIT_MAX).send().await?.error_for_status()?;
    let shares_name = grant.headers().get(SHARED_NAME).is_some_and(|it| it == "true");
    Ok((grant.json().await?, shares_name))
}

pub async fn watch(cluster: &ClusterConfig, primary: &Member, position: Lsn) -> Result<()> {
    let request = request(cluster, primary, Method::POST, WATCH_PATH).json(&position);
    request.timeout(WATCH_TIME * 2).send().await?.error_for_status()?;
    Ok(())
}
