//! A parent's files of the stripes that it has given up. Each stays until the object that the new shard has in its
//! place has been read back, and that shard copies it from here if the object is lost.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use tokio::time::sleep;

use crate::cache;
use crate::disk::Disk;
use crate::layer::LayerId;
use crate::manifest::{Manifest, Published};
use crate::remote::all_manifests;
use crate::repair::aside::names_in;
use crate::repair::{self, CHECKS_MAX, Fault};
use crate::shard::Shard;

pub const DIRECTORY: &str = "handed-over";

/// Between two readings of what was found lost. It doubles.
const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(60);

/// To be called before a directory goes from one manifest to the other. Durable once it returns.
pub fn keep(disk: &Disk, dir: &Path, old: &Manifest, new: &Manifest) -> io::Result<()> {
    if old.layers.is_empty() || old.shards >= new.shards {
        return Ok(());
    }
    let kept = dir.join(DIRECTORY);
    fs::create_dir_all(&kept)?;
    for Published { layer, .. } in &old.layers {
        if layer.stripes.iter().any(|it| new.has_given_up(it.stripe)) {
            let name = layer.file_name();
            use io::ErrorKind::{AlreadyExists, NotFound};
            match fs::hard_link(disk.layers_dir().join(&name), kept.join(&name)) {
                Err(error) if matches!(error.kind(), AlreadyExists | NotFound) => {}
                outcome => outcome?,
            }
        }
    }
    [&kept, dir].into_iter().try_for_each(|dir| File::open(dir)?.sync_all())
}

pub async fn run(shard: &Arc<Shard>) {
    let (dir, mut pause) = (shard.config.dir.join(DIRECTORY), PAUSE_MIN);
    loop {
        let shards = shard.shards();
        let faults = release(shard, &dir).await;
        let is_over = faults.as_ref().is_ok_and(Vec::is_empty);
        match faults {
            Ok(faults) => shard.health.losses.set_of_relatives(faults),
            Err(error) => tracing::warn!("cannot let go of the stripes that have moved: {error:#}"),
        }
        tokio::select! {
            () = shard.until_layers(|it| it.catalog.manifest.shards > shards) => pause = PAUSE_MIN,
            () = sleep(pause), if !is_over => pause = PAUSE_MAX.min(pause * 2),
        }
    }
}

/// Deletes the files that no shard needs, and says what is wrong with the others' objects.
async fn release(shard: &Arc<Shard>, dir: &Path) -> Result<Vec<Fault>> {
    let names = if dir.exists() { names_in(dir)? } else { Vec::new() };
    if names.is_empty() {
        return Ok(Vec::new());
    }
    shard.disk.count_aside(dir, &names);
    let manifests = all_manifests(shard).await?;
    let mut unneeded = HashSet::<LayerId>::from_iter(names.iter().filter_map(|it| it.parse().ok()));
    let mut heirs = Vec::new();
    for (number, manifest) in (0..).zip(&manifests) {
        let named = manifest.layers.iter().filter(|it| unneeded.contains(&it.layer.id));
        heirs.extend(named.map(|it| (number, it.clone())));
    }
    let check = |(number, heir): (u32, Published)| async move {
        let _room = cache::room_to_check(shard, &heir.layer).await;
        let read = repair::read_all_of(&shard.bucket.of_shard(number), &shard.lake, &heir).await;
        read.err().map(|fault| (heir.layer.id, fault))
    };
    let checks = futures::stream::iter(heirs).map(check).buffer_unordered(CHECKS_MAX);
    let (lost, faults): (Vec<_>, _) = checks.filter_map(std::future::ready).unzip().await;
    unneeded.retain(|id| !lost.contains(id));
    let dir = dir.to_owned();
    let delete = move |shard: &Shard| {
        let mut gone = names.iter().filter(|it| it.parse().is_ok_and(|id| unneeded.contains(&id)));
        let deleted = gone.try_for_each(|name| fs::remove_file(dir.join(name)));
        shard.disk.count_aside(&dir, &names);
        deleted
    };
    shard.blocking(delete).await?;
    Ok(faults)
}
