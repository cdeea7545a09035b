//! How much disk a pageserver has, and whether its pages fit.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use node::{Member, NodeConfig, Role};

use crate::eviction;
use crate::shard::Shard;

const WATCH_INTERVAL: Duration = Duration::from_secs(5);

/// Unless the configuration has a bound. The pageservers of one host are taken to share a file system.
pub fn find_bound(config: &mut NodeConfig) -> anyhow::Result<()> {
    let host = |member: &Member| member.address.rsplit_once(':').map(|it| it.0.to_owned());
    let ours = host(config.me()?);
    let sharing = config.cluster.with_role(Role::Pageserver).filter(|it| host(it) == ours).count();
    let free = node::vitals::disk_of(&config.dir).map_or(0, |disk| disk.free_bytes);
    let found = share(free, bytes_in(&config.dir.join("layers")), sharing.max(1) as u64);
    let least = config.cluster.pageserver.directory_bytes();
    config.cluster.pageserver.disk_bytes.get_or_insert(found.max(least));
    Ok(())
}

/// What it has taken counts as free, or each start would find a smaller bound.
fn share(free: u64, taken: u64, sharing: u64) -> u64 {
    (free / sharing + taken) / 3 * 2
}

fn bytes_in(dir: &Path) -> u64 {
    let files = fs::read_dir(dir).into_iter().flatten().flatten();
    files.filter_map(|file| file.metadata().ok()).map(|it| it.len()).sum()
}

/// Says in the status by how much the newest pages exceed the room.
pub async fn watch(shard: &Arc<Shard>) {
    let overflow = |shard: &Shard| {
        let (view, room) = (shard.view(), eviction::published_bytes_max(shard));
        view.layers.layers().map(|it| it.bytes).sum::<u64>().checked_sub(room)?;
        let current = view.layers.current(&view.lifetimes);
        let published = view.layers.catalog.manifest.layers.iter().map(|it| &it.layer);
        published
            .filter(|it| current.contains(&it.id))
            .map(|it| it.bytes)
            .sum::<u64>()
            .checked_sub(room)
    };
    loop {
        let overflow_bytes = shard.blocking(overflow).await;
        shard.health.update(|status| status.overflow_bytes = overflow_bytes);
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::share;

    #[test]
    fn pageservers_that_have_filled_their_shares_find_the_same_bound_again() {
        assert_eq!((share(900, 0, 2), share(300, 300, 2)), (300, 300));
    }
}
