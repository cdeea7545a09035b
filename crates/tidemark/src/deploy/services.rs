//! What `restart` does otherwise when the nodes are services on other machines.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use logclient::Census;
use logclient::protocol::member_id;
use node::service::Process;
use node::spares::NO_SHARD;
use node::{ClusterConfig, Member, Role, State, Status};
use tokio::time::sleep;

use crate::progress;

const BACK_WITHIN: Duration = Duration::from_secs(60);
/// A busy machine can take over a second for its first TLS handshake.
const ANSWER_WITHIN: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Before any is restarted. It leaves out the silent nodes that nothing depends on, and fails for any other.
pub async fn that_run(cluster: &ClusterConfig) -> Result<Vec<(Member, Status)>> {
    let layout = cluster.nodes();
    let (nodes, census) =
        tokio::join!(layout.ask(cluster, ANSWER_WITHIN), Census::take(cluster, Default::default()));
    let (silent, running): (Vec<_>, Vec<_>) =
        nodes.into_iter().partition(|(_, status)| status.state == State::Down);
    let is_missed = |node: &Member| match node.role {
        Role::Safekeeper if census.is_confirmed() => {
            census.roster.duty(member_id(&node.name)).is_some()
        }
        Role::Pageserver => {
            let is_replica = |it: &&(Member, _)| (it.0.role, it.0.shard) == (node.role, node.shard);
            running.iter().filter(is_replica).count() < layout.replicas_wanted(node.shard)
        }
        _ => true,
    };
    if let Some((node, _)) = silent.iter().find(|(node, _)| is_missed(node)) {
        anyhow::bail!(crate::maintenance::is_down(&node.name));
    }
    for (node, _) in &running {
        Process::of(cluster, node).await.map_err(|error| match node::admin::lacks_route(&error) {
            true => anyhow::anyhow!(
                "{} is of a release that cannot be restarted from here; this once, restart each node by its \
                 service, in the order that docs/deploying.md gives for an upgrade",
                node.name
            ),
            false => error.context(format!("{} does not answer", node.name)),
        })?;
    }
    for (node, _) in &silent {
        let kind = if layout.spares().has(node) { "The spare " } else { "The replaced " };
        progress(format_args!("{kind}{} does not answer, and is left out.", node.name));
    }
    Ok(running)
}

/// A spare that was idle may have taken a shard.
pub async fn as_it_runs(cluster: &ClusterConfig, node: Member) -> Result<Member> {
    if node.shard != NO_SHARD {
        return Ok(node);
    }
    let (shard, _) = node::admin::shard_and_status_of(cluster, &node, ANSWER_WITHIN).await?;
    Ok(Member { shard, ..node })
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
