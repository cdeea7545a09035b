//! Publishes new layers in the place of lost ones whose bytes cannot be made again.

use std::sync::Arc;

use anyhow::{Result, ensure};

use super::{Deposed, Stored, check_fit, check_not_swept, claim_after, lineage};
use crate::layer::Layer;
use crate::manifest::{Generation, Published};
use crate::repair;
use crate::shard::Shard;

/// For a replica that cannot catch up, and is about to be rebuilt: puts its own layers in the manifest
/// in place of the lost changes that they cover.
pub async fn leave_stand_ins(shard: &Arc<Shard>, lost: &[Published]) -> Result<()> {
    loop {
        let latest = shard.bucket.manifest(shard.number).await?;
        check_fit(&latest.manifest, &shard.config.cluster)?;
        check_not_swept(shard, &latest).await?;
        let mut stand_ins = StandIns::after(&latest);
        for lost in lost.iter().filter(|it| it.layer.kind.has_changes()) {
            if latest.manifest.names(lost)
                && !repair::confirm(shard, lost).await
                && let Ok(layer) = repair::stand_in(shard, &lost.layer).await
                && lineage::has_the_changes_of(&layer, &lost.layer)
            {
                stand_ins.upload(shard, lost.clone(), layer).await?;
            }
        }
        match stand_ins.publish(shard).await {
            Err(error) if error.is::<Deposed>() => {}
            outcome => return outcome,
        }
    }
}

/// Layers that are in the bucket under the next generation, each to take the place of a lost one.
pub(super) struct StandIns {
    previous: Stored,
    for_lost: Vec<(Published, Published)>,
}

impl StandIns {
    pub(super) fn after(previous: &Stored) -> StandIns {
        StandIns { previous: previous.clone(), for_lost: Vec::new() }
    }

    /// This cannot wait until others are made, since no catalog names the file, and so eviction does
    /// not keep it.
    pub(super) async fn upload(
        &mut self,
        shard: &Arc<Shard>,
        lost: Published,
        new: Arc<Layer>,
    ) -> Result<()> {
        let generation = Generation(self.previous.manifest.generation.0 + 1);
        let stand_in = Published { generation, layer: new };
        repair::upload(shard, &stand_in).await?;
        self.for_lost.push((lost, stand_in));
        Ok(())
    }

    /// Claims the shard with them. A busy uploader has published again by now. They fit its later
    /// manifests too, and it sweeps nothing of the next generation.
    pub(super) async fn publish(self, shard: &Shard) -> Result<()> {
        let mut previous = self.previous;
        loop {
            let mut claim = claim_after(shard, &previous.manifest);
            for (lost, stand_in) in &self.for_lost {
                if previous.manifest.names(lost) {
                    claim.layers.retain(|it| it.layer.id != lost.layer.id);
                    claim.layers.push(stand_in.clone());
                }
            }
            if claim.layers == previous.manifest.layers {
                return Ok(());
            }
            match shard.bucket.publish(&previous, claim).await {
                Err(error) if error.is::<Deposed>() => {}
                outcome => return outcome.map(drop),
            }
            let later = shard.bucket.manifest(shard.number).await?;
            let (old, new) = (&previous.manifest, &later.manifest);
            check_fit(new, &shard.config.cluster)?;
            ensure!(new.generation == old.generation && new.revision > old.revision, Deposed);
            previous = later;
        }
    }
}
