//! Notes of the manifests on whose word objects were deleted: `epochs/swept/<shard>/<epoch>-<revision>`.
//!
//! An earlier manifest may name what is gone, and does not name what took its place, which a sweep on
//! its word would delete. Each note has a name of its own, so a backup that is copied over the bucket
//! leaves the last in place.

use anyhow::{Result, bail};
use base::Epoch;
use object_store::path::Path;

use super::{Bucket, manifest_path, own};
use crate::manifest::Manifest;
use crate::sealed::seal;
use crate::shard::Shard;

/// Of one shard. List them before reading the manifest that is to be checked.
pub struct Swept {
    shard: u32,
    notes: Vec<((Epoch, u64), Path)>,
}

impl Swept {
    pub async fn list(bucket: &Bucket, shard: u32) -> Swept {
        let parse = |path: Path| {
            let name = path.filename().filter(|_| path.parts().count() == 4)?;
            let (epoch, revision) = name.split_once('-')?;
            Some(((Epoch(epoch.parse().ok()?), revision.parse().ok()?), path))
        };
        let paths = bucket.list(&directory(shard)).await;
        Swept { shard, notes: paths.into_iter().filter_map(parse).collect() }
    }

    pub fn check(&self, manifest: &Manifest) -> Result<()> {
        match self.notes.iter().max().filter(|it| it.0 > (manifest.epoch, manifest.revision)) {
            None => Ok(()),
            Some((_, path)) => bail!(
                "{} is older than {path}, and may name what has been deleted since; put its last \
                 version back, or move that away to give up all that came later",
                manifest_path(self.shard)
            ),
        }
    }

    /// Gives the notes that this one makes needless.
    pub async fn note(uploader: &Shard, shard: u32, manifest: &Manifest) -> Result<Vec<Path>> {
        let Manifest { epoch, revision, .. } = *manifest;
        let path = Path::from(format!("{}/{epoch}-{revision}", directory(shard)));
        let write = own::put(uploader, &path, seal(&revision).into());
        let (written, Swept { notes, .. }) =
            tokio::join!(write, Swept::list(&uploader.bucket, shard));
        let earlier = notes.into_iter().filter(|it| it.0 < (epoch, revision));
        written.map(|()| earlier.map(|(_, path)| path).collect())
    }
}

fn directory(shard: u32) -> String {
    format!("epochs/swept/{shard}")
}
