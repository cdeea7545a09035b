//! The objects that a manifest stands on, and how each is known to be whole.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use lake::Extent;
use object_store::ObjectStore;
use object_store::path::Path;
use pgformat::genesis::Genesis;

use crate::archive::Run;
use crate::layer::Layer;
use crate::manifest::Manifest;
use crate::remote::Bucket;
use crate::repair::{self, READ_ATTEMPTS};

pub type Contents = BTreeMap<Path, Content>;

#[derive(Clone)]
pub enum Content {
    Layer(Arc<Layer>),
    /// Parts of a file of the lake.
    Extents(Vec<Extent>),
    Run(Run),
    Genesis,
}

#[derive(Debug, thiserror::Error)]
#[error("{0} is missing or damaged")]
pub struct Lost(pub Path);

pub fn of_layers(bucket: &Bucket, manifest: &Manifest) -> Contents {
    let mut contents = Contents::new();
    for published in &manifest.layers {
        let Some(part) = published.layer.table_part() else {
            contents.insert(bucket.layer_path(published), Content::Layer(published.layer.clone()));
            continue;
        };
        for extent in part.all_extents() {
            let file = contents.entry(Path::from(&*extent.key));
            if let Content::Extents(extents) = file.or_insert(Content::Extents(Vec::new()))
                && !extents.contains(extent)
            {
                extents.push(extent.clone());
            }
        }
    }
    contents
}

impl Content {
    /// About the object's size.
    pub fn bytes(&self) -> u64 {
        match self {
            Content::Layer(layer) => layer.bytes,
            Content::Extents(extents) => extents.iter().map(|it| it.range().end).max().unwrap_or(0),
            Content::Run(run) => run.range.end.bytes_since(run.range.start),
            Content::Genesis => 0,
        }
    }

    fn is_in(&self, object: &[u8]) -> bool {
        let has = |extent: &Extent| {
            let range = extent.range();
            object
                .get(range.start as usize..range.end as usize)
                .is_some_and(|it| extent.matches(it))
        };
        match self {
            Content::Layer(layer) => repair::is_object_of(layer, object),
            Content::Extents(extents) => extents.iter().all(has),
            Content::Run(run) => run.is_intact(object),
            Content::Genesis => Genesis::decode(object).is_ok(),
        }
    }

    /// Fails with [`Lost`], or with the store's error.
    pub async fn read(&self, store: &dyn ObjectStore, path: &Path) -> Result<Bytes> {
        for _ in 0..READ_ATTEMPTS {
            let object = node::bucket::get(store, path).await;
            let Some(object) = object.with_context(|| format!("cannot read {path}"))? else {
                break;
            };
            let (content, bytes) = (self.clone(), object.clone());
            if tokio::task::spawn_blocking(move || content.is_in(&bytes)).await? {
                return Ok(object);
            }
        }
        Err(Lost(path.clone()).into())
    }
}
