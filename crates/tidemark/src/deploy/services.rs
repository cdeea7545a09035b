//! What `restart` does otherwise when the nodes are services on other machines.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use node::service::Process;
use node::{ClusterConfig, Member, Role};
use tokio::time::sleep;

use crate::progress;

const BACK_WITHIN: Duration = Duration::from_secs(60);
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Before any is restarted. Gives the spares that answer.
pub async fn check(cluster: &ClusterConfig) -> Result<Vec<&Member>> {
    for member in &cluster.members {
        Process::of(cluster, member).await.map_err(|error| match node::admin::lacks_route(&error) {
            true => anyhow::anyhow!(
                "{} is of a release that cannot be restarted from here; this once, restart each node by its \
                 service, in the order that docs/deploying.md gives for an upgrade",
                member.name
            ),
            false => error.context(format!("{} does not answer", member.name)),
        })?;
    }
    let mut spares = Vec::new();
    for spare in &cluster.spares.members {
        match as_it_runs(cluster, spare).await {
            Ok(_) => spares.push(spare),
            Err(_) => {
                progress(format_args!("The spare {} does not answer, and is left out.", spare.name))
            }
        }
    }
    Ok(spares)
}

/// A spare may have taken a shard.
pub async fn as_it_runs(cluster: &ClusterConfig, spare: &Member) -> Result<Member> {
    let (shard, _) = node::admin::shard_and_status_of(cluster, spare, ANSWER_WITHIN).await?;
    Ok(Member { shard, ..spare.clone() })
}

/// Whether a gateway was started with other primaries, and so might not follow a handover.
pub async fn have_stale_gateway(cluster: &ClusterConfig) -> Result<bool> {
    for gateway in cluster.with_role(Role::Gateway) {
        let known = node::admin::members_known_to(cluster, gateway, ANSWER_WITHIN).await?;
        if cluster.with_role(Role::Primary).any(|it| !known.contains(it)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns once another process answers.
pub async fn restart(cluster: &ClusterConfig, member: &Member) -> Result<()> {
    let (name, deadline) = (&member.name, Instant::now() + BACK_WITHIN);
    let old =
        Process::of(cluster, member).await.with_context(|| format!("{name} does not answer"))?;
    let mut is_asked = false;
    while !Process::of(cluster, member).await.is_ok_and(|now| now != old) {
        is_asked = is_asked || old.ask_to_end(cluster, member).await.is_ok();
        ensure!(
            Instant::now() < deadline,
            "{name} has not come back, so no more nodes are restarted; see \"journalctl -u tidemark-{name}\" on {}",
            member.host()
        );
        sleep(LOOK_EVERY).await;
    }
    progress(format_args!("Restarted {name}."));
    Ok(())
}
