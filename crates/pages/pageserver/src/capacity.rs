//! How much disk a pageserver has, and whether its pages fit.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use node::vitals::Disk;
use node::{Member, NodeConfig, Role};

use crate::eviction;
use crate::shard::Shard;

const WATCH_INTERVAL: Duration = Duration::from_secs(5);

/// What stays free of a volume that a pageserver has to itself.
const FREE_PART: u64 = 10;
const FREE_BYTES_MIN: u64 = 4 << 30;

/// Unless the configuration has a bound. The pageservers of one host are taken to share a file system.
pub fn find_bound(config: &mut NodeConfig) -> anyhow::Result<()> {
    let host = |member: &Member| member.address.rsplit_once(':').map(|it| it.0.to_owned());
    let ours = host(config.me()?);
    let sharing = config.cluster.with_role(Role::Pageserver).filter(|it| host(it) == ours).count();
    let disk = node::vitals::disk_of(&config.dir).unwrap_or(Disk { bytes: 0, free_bytes: 0 });
    let taken = bytes_in(&config.dir.join("layers"));
    let mut found = share(disk.free_bytes, taken, sharing.max(1) as u64);
    if sharing == 1 {
        found = found.max(on_offer(disk, taken));
    }
    let least = config.cluster.pageserver.directory_bytes();
    config.cluster.pageserver.disk_bytes.get_or_insert(found.max(least));
    Ok(())
}

/// What it has taken counts as free, or each start would find a smaller bound.
fn share(free: u64, taken: u64, sharing: u64) -> u64 {
    (free / sharing + taken) / 3 * 2
}

/// How much layers may take of a file system, with the `taken` bytes that they have. They leave as much
/// free as others use, who may go on growing, but half of the room is enough. See journal 353.
fn on_offer(disk: Disk, taken: u64) -> u64 {
    let room = disk.free_bytes.saturating_add(taken);
    let of_others = disk.bytes.saturating_sub(room);
    room - of_others.max(disk.bytes / FREE_PART).max(FREE_BYTES_MIN).min(room.div_ceil(2))
}

/// The same for layers with this bound. One that the file system has room for is kept, whatever else is on it.
pub fn on_offer_for(bound: u64, disk: Disk, taken: u64) -> u64 {
    let room = disk.free_bytes.saturating_add(taken);
    let if_it_fits = if bound <= room { bound.min(room.saturating_sub(FREE_BYTES_MIN)) } else { 0 };
    on_offer(disk, taken).max(if_it_fits)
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
    use super::*;

    #[test]
    fn layers_fill_a_volume_of_their_own_and_leave_room_on_one_that_is_shared() {
        let offer = |all: u64, free: u64, taken: u64| {
            on_offer(Disk { bytes: all << 30, free_bytes: free << 30 }, taken << 30) >> 30
        };
        assert_eq!(
            [offer(2000, 2000, 0), offer(2000, 200, 1800), offer(32, 30, 0)],
            [1800, 1800, 26]
        );
        // Two that cannot tell that they share one stop at a third each.
        assert_eq!([offer(900, 300, 300), offer(900, 100, 0), offer(4, 4, 0)], [300, 50, 2]);
    }

    #[test]
    fn a_bound_that_fits_is_kept_on_a_file_system_that_seems_nearly_full() {
        let offer = |bound: u64, free: u64, taken: u64| {
            let disk = Disk { bytes: 252 << 30, free_bytes: free << 30 };
            on_offer_for(bound << 30, disk, taken << 30) >> 30
        };
        assert_eq!([offer(18, 26, 0), offer(18, 10, 16), offer(24, 26, 0)], [18, 18, 22]);
        assert_eq!([offer(30, 26, 0), offer(18, 2, 14)], [13, 8]);
    }

    #[test]
    fn pageservers_that_have_filled_their_shares_find_the_same_bound_again() {
        assert_eq!((share(900, 0, 2), share(300, 300, 2)), (300, 300));
    }
}
