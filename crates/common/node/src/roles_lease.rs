//! What a query node and the leading primary say to each other about the node's lease on its roles and privileges.

use std::time::Duration;

use anyhow::Result;
use axum::http::{Method, StatusCode};
use base::{Epoch, Lsn};
use serde::{Deserialize, Serialize};

use crate::admin::request;
use crate::service::Process;
use crate::{ClusterConfig, Member};

/// Takes a [`Renewal`], and gives a [`Grant`].
pub const RENEW_PATH: &str = "/roles-lease/3/renew";
/// Gives only the length, and a renewal need not say whether its name is shared. Both sides speak it during an upgrade.
pub const RENEW_PATH_2: &str = "/roles-lease/2/renew";
/// Takes the [`Process`] that has given up its lease for good.
pub const RETURN_PATH: &str = "/roles-lease/3/return";
/// Gives the leader's [`Holder`]s.
pub const HOLDERS_PATH: &str = "/roles-lease/3/holders";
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
    /// As in its last grant. It then does not speak for a lease from an earlier leader.
    #[serde(default)]
    pub shares_name: bool,
    /// By which it can return the lease.
    #[serde(default)]
    pub process: Option<Process>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Grant {
    /// Zero for a node that the leader's file lacks.
    pub length: Duration,
    /// Another process may have a lease under that name.
    pub shares_name: bool,
}

/// A node that may have a lease. The next leader's file may lack it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Holder {
    pub node: Member,
    /// Where it has said that it listens.
    pub asked_from: Option<String>,
}

/// The lease that is granted counts from before this call.
pub async fn renew(cluster: &ClusterConfig, primary: &Member, renewal: &Renewal) -> Result<Grant> {
    let ask = |path| {
        request(cluster, primary, Method::POST, path).json(renewal).timeout(ANSWER_WAIT_MAX).send()
    };
    let answer = ask(RENEW_PATH).await?;
    if answer.status() != StatusCode::NOT_FOUND {
        return Ok(answer.error_for_status()?.json().await?);
    }
    let length = ask(RENEW_PATH_2).await?.error_for_status()?.json().await?;
    Ok(Grant { length, shares_name: renewal.shares_name })
}

pub async fn give_back(cluster: &ClusterConfig, primary: &Member, wait: Duration) -> Result<()> {
    let request = request(cluster, primary, Method::POST, RETURN_PATH).json(&Process::own());
    request.timeout(wait).send().await?.error_for_status()?;
    Ok(())
}

pub async fn holders(cluster: &ClusterConfig, primary: &Member) -> Result<Vec<Holder>> {
    let request = request(cluster, primary, Method::GET, HOLDERS_PATH).timeout(ANSWER_WAIT_MAX);
    Ok(request.send().await?.error_for_status()?.json().await?)
}

pub async fn watch(cluster: &ClusterConfig, primary: &Member, position: Lsn) -> Result<()> {
    let request = request(cluster, primary, Method::POST, WATCH_PATH).json(&position);
    request.timeout(WATCH_TIME * 2).send().await?.error_for_status()?;
    Ok(())
}
