//! Looks through every shard's manifest for images that should enter the next cut.

use std::sync::Arc;

use anyhow::Result;
use base::Lsn;
use futures::future::join_all;
use lake::{Cut, StripeImage};
use pageclient::Stripe;
use pgformat::relation::Fork;
use publisher::Offer;

use crate::imaging::losses;
use crate::layer::LayerKind;
use crate::layer_map::{Catalog, LayerMap};
use crate::manifest::Manifest;
use crate::remote::all_manifests;
use crate::shard::Shard;

/// What the publisher knows of the shards. Each survey's manifests are no older than the last one's.
#[derive(Default)]
pub struct Survey {
    /// Of all shards, or of none before the first survey.
    pub manifests: Vec<Arc<Manifest>>,
    pub offer: Arc<Offer>,
}

#[derive(Default)]
pub struct Surveyor {
    last: Arc<Survey>,
}

impl Surveyor {
    pub async fn survey(&mut self, shard: &Arc<Shard>) -> Result<Arc<Survey>> {
        let manifests = all_manifests(shard).await?;
        let known = self.last.manifests.iter().map(|it| it.revision);
        let is_known = manifests.iter().map(|it| it.revision).eq(known);
        let Some(cut) = shard.lake.cut_after(is_known.then_some(self.last.offer.cut)).await? else {
            return Ok(self.last.clone());
        };
        let (searched, stamp, newest) = (manifests.clone(), cut.stamp, cut.clone());
        let find = move |_: &Shard| {
            // A parent that has yet to give a stripe up would offer a second image of it.
            let is_of = |shard, stripe: Stripe| stripe.shard(searched.len() as u32) == shard;
            let of_shard = |(shard, it)| wanted(it, &cut, |stripe| is_of(shard, stripe));
            (0..).zip(&searched).flat_map(of_shard).collect()
        };
        let found: Vec<_> = shard.blocking(find).await;

        // One that is lost is imaged again by its shard, and must not hold up the others.
        let loaded =
            join_all(found.iter().map(|image| image.may_enter(&newest, &shard.lake))).await;
        let mut images = Vec::new();
        for (image, loaded) in found.into_iter().zip(loaded) {
            match loaded {
                Ok(may_enter) => images.extend(may_enter.then_some(image)),
                Err(error) if error.is::<lake::Lost>() => tracing::warn!("{error}"),
                Err(error) => return Err(error),
            }
        }
        let offer = Offer { serial: self.last.offer.serial + 1, cut: stamp, images }.into();
        self.last = Arc::new(Survey { manifests, offer });
        Ok(self.last.clone())
    }
}

/// Whether an image would take rows from a file that some node has found lost.
pub async fn mends_a_loss(shard: &Shard, offer: &Offer) -> bool {
    if offer.images.is_empty() {
        return false;
    }
    let lost = losses::reported(shard).await;
    if lost.is_empty() {
        return false;
    }
    let Ok(cut) = shard.lake.cut_at_or_before(Lsn::MAX).await else { return false };
    offer.images.iter().any(|image| {
        let files = cut.tables.get(&image.table).into_iter().flat_map(|table| table.files());
        image.replaces(files).iter().flat_map(|file| file.keys()).any(|key| lost.contains(key))
    })
}

/// Each stripe's newest image, if it would replace rows of the cut.
fn wanted(
    manifest: &Arc<Manifest>,
    cut: &Cut,
    is_own: impl Fn(Stripe) -> bool,
) -> Vec<StripeImage> {
    let all = manifest.layers.iter().map(|published| &published.layer);
    let own = all.filter(|layer| layer.kind == LayerKind::Images).cloned().collect();
    let layers = LayerMap::new(Catalog { own, ..Catalog::default() });
    let mut wanted = Vec::new();
    for (&table, files) in &cut.tables {
        // A table that is being loaded may be slow in every cut.
        let position =
            cut.cursor.position_of(table).filter(|_| cut.cursor.failure(table).is_none());
        let Some(position) = position else { continue };
        let Some(file) = cut.catalog.table(table).and_then(|it| it.file()) else { continue };
        let images_of = |number| {
            let stripe = Stripe { relation: file.fork(Fork::Main), number };
            is_own(stripe).then(|| layers.stripe(stripe))?
        };
        for (number, files) in files.files_by_stripe(|number| images_of(number).is_some()) {
            let image = images_of(number).and_then(|it| it.image(Lsn::ZERO, position));
            let Some(image) = image else { continue };
            let own = image.data_files().filter(|(of, _)| *of == table).map(|(_, it)| it.clone());
            let image = StripeImage {
                table,
                stripe: number,
                position: image.position(),
                files: own.collect(),
            };
            if !image.files.is_empty() && !image.replaces(files).is_empty() {
                wanted.push(image);
            }
        }
    }
    wanted
}
