//! What a read replica asks of the leading primary, besides its [lease on rights](crate::roles_lease).

use std::time::Duration;

use anyhow::{Result, ensure};
use axum::http::Method;
use base::Lsn;
use futures::future::select_ok;
use serde::{Deserialize, Serialize};

use crate::admin::request;
use crate::{ClusterConfig, Member, Role};

/// Takes a [`Need`].
pub const NEED_PATH: &str = "/replicas/1/need";
/// Logs the exclusive locks that are held, and gives a committed position beyond that record.
pub const LOCKS_PATH: &str = "/replicas/1/locks";

/// A need counts for so long, and only if its replica is no further behind.
pub const NEED_TIME: Duration = Duration::from_secs(1);

const LOCKS_WAIT_MAX: Duration = Duration::from_secs(3);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Need {
    pub name: String,
    /// Its queries may not see the deletions of this transaction and later ones.
    pub xmin: u32,
    /// How far it had replayed then.
    pub position: Lsn,
}

/// Tells whichever of these primaries leads, and gives that one.
pub async fn tell<'a>(
    cluster: &ClusterConfig,
    primaries: &[&'a Member],
    need: &Need,
) -> Result<&'a Member> {
    let tell = async |primary| {
        let request = request(cluster, primary, Method::POST, NEED_PATH).json(need);
        request.timeout(NEED_TIME / 2).send().await?.error_for_status()?;
        Ok(primary)
    };
    first_of(primaries.iter().copied().map(tell)).await
}

pub async fn ask_for_locks(cluster: &ClusterConfig) -> Result<Lsn> {
    let ask = async |primary| {
        let request = request(cluster, primary, Method::POST, LOCKS_PATH).timeout(LOCKS_WAIT_MAX);
        Ok(request.send().await?.error_for_status()?.json().await?)
    };
    first_of(cluster.with_role(Role::Primary).map(ask)).await
}

async fn first_of<T>(answers: impl Iterator<Item: Future<Output = Result<T>>>) -> Result<T> {
    let answers = Vec::from_iter(answers.map(Box::pin));
    ensure!(!answers.is_empty(), "there is no primary");
    Ok(select_ok(answers).await?.0)
}
