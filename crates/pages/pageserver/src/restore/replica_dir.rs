//! A pageserver's directory as a restore reads it: in place, or as a copy that the pageserver gives.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use base::Lsn;
use node::admin::Method;
use node::{ClusterConfig, Member, NodeConfig};
use tempfile::TempDir;

use crate::disk::{Disk, Owner};
use crate::layer::{Layer, LayerKind};
use crate::layer_map::{Catalog, LayerMap};
use crate::ledger::{JournalEntry, Mark};
use crate::peers;
use crate::repair::aside;
use crate::sealed::{seal_manifest, unseal_manifest};

const CATALOG_PATH: &str = "/catalog/1";
const FILE_WITHIN: Duration = Duration::from_secs(120);

/// A running pageserver may merge its layers while they are copied.
const COPY_ATTEMPTS: usize = 3;

pub(crate) fn routes(config: &NodeConfig, shard: u32) -> Router {
    let NodeConfig { cluster, dir, .. } = config.clone();
    let read = move || Some(seal_manifest(&ReplicaDir::open(&cluster, shard, dir)?.layers.catalog));
    let send = async move || {
        tokio::task::spawn_blocking(read).await.ok().flatten().ok_or(StatusCode::NOT_FOUND)
    };
    Router::new().route(CATALOG_PATH, get(send))
}

pub struct ReplicaDir {
    pub(super) shard: u32,
    pub(super) disk: Disk,
    pub(super) layers: LayerMap,
    _copy: Option<TempDir>,
}

impl ReplicaDir {
    /// None unless it has a catalog of this cluster and shard.
    pub fn open(cluster: &ClusterConfig, shard: u32, path: PathBuf) -> Option<ReplicaDir> {
        let owner = Owner { cluster: cluster.id, shard, shards: cluster.shards };
        let disk = path.join("layers").is_dir().then(|| Disk::open(&path, owner, 0))?.ok()?;
        let catalog = disk.catalog.load().ok()?.or_else(|| disk.catalog.load_spare().ok()?)?;
        catalog.manifest.origin.check_owner("the directory", cluster.owner()).ok()?;
        Some(ReplicaDir { shard, disk, layers: LayerMap::new(catalog), _copy: None })
    }

    /// With the change layers that end after `start` or after its manifest. With none for [`Lsn::MAX`].
    pub async fn fetch(cluster: &ClusterConfig, member: &Member, start: Lsn) -> Result<ReplicaDir> {
        let get = async |path: &str| {
            let request = node::admin::request(cluster, member, Method::GET, path);
            request.timeout(FILE_WITHIN).send().await?.error_for_status()?.bytes().await
        };
        let (copy, shard) = (tempfile::tempdir()?, member.shard);
        let disk = Disk::open(
            copy.path(),
            Owner { cluster: cluster.id, shard, shards: cluster.shards },
            0,
        )?;
        let attempt = async || {
            let ((), catalog): (_, Catalog) = unseal_manifest(&get(CATALOG_PATH).await?)?;
            let layers = LayerMap::new(catalog);
            let start =
                if start == Lsn::MAX { start } else { start.min(layers.catalog.manifest.position) };
            for layer in layers.layers() {
                if layer.kind == LayerKind::Changes && layer.span.end > start && !disk.has(layer) {
                    let file = get(&format!("{}/{}", peers::PATH, layer.file_name())).await?;
                    disk.store_fetched(layer, &file).context("cannot write in TMPDIR")?;
                }
            }
            anyhow::Ok(layers)
        };
        let mut layers = attempt().await;
        for _ in 1..COPY_ATTEMPTS {
            if layers.is_err() {
                layers = attempt().await;
            }
        }
        Ok(ReplicaDir { shard, disk, layers: layers?, _copy: Some(copy) })
    }

    /// Whether it is of the cluster's epoch.
    pub fn is_of(&self, cluster: &ClusterConfig) -> bool {
        self.layers.catalog.manifest.epoch == cluster.epoch
    }

    /// By its file, or by those of an earlier catalog, from which the pageserver makes it again.
    pub(super) fn may_put_back(&self, layer: &Layer) -> bool {
        let aside = self.disk.layers_dir().with_file_name(aside::DIRECTORY).read_dir();
        self.disk.has_file(layer)
            || !self.layers.contains(layer.id)
            || aside.is_ok_and(|mut files| files.next().is_some())
    }

    /// Where its layers end.
    pub fn position(&self) -> Lsn {
        self.layers.position()
    }

    /// The whole change layers that lead on from `start` with no gap, and where they end.
    pub(super) fn leading_on(&self, start: Lsn, limit: Lsn) -> (Vec<Arc<Layer>>, Lsn) {
        let (mut found, mut end) = (Vec::new(), start);
        let all = self.layers.layers().filter(|it| it.kind == LayerKind::Changes);
        let mut all = Vec::from_iter(all);
        all.sort_by_key(|it| it.span.start);
        for layer in all {
            let span = layer.span.start..layer.span.end;
            if end < limit && span.contains(&end) && self.disk.object(layer).is_ok() {
                self.disk.admit(layer);
                found.push(layer.clone());
                end = span.end;
            }
        }
        (found, end)
    }

    /// Of the records that end in (start, end].
    pub(super) fn digest(&self, start: Lsn, end: Lsn) -> Result<Digest> {
        let mut digest = Digest { end: start, checksum: 0 };
        for layer in self.leading_on(start, end).0 {
            let Some(reader) = self.disk.reader(&layer)? else { break };
            for note in reader.notes() {
                let journal = reader.read_note(note)?;
                let (mut at, mut rest) = (note.start, &journal[..]);
                while !rest.is_empty() {
                    let entry: JournalEntry;
                    (entry, rest) = postcard::take_from_bytes(rest)?;
                    at = at + entry.log_bytes;
                    if digest.end < at && at <= end {
                        digest.add(at, entry.mark)?;
                    }
                }
            }
        }
        Ok(digest)
    }
}

/// Tells a stretch of the log from another history's.
#[derive(PartialEq)]
pub(super) struct Digest {
    pub end: Lsn,
    pub checksum: u32,
}

impl Digest {
    pub fn add(&mut self, end: Lsn, mark: Mark) -> Result<()> {
        let mut buffer = [0; 32];
        let bytes = postcard::to_slice(&(end.0, mark), &mut buffer)?;
        *self = Digest { end, checksum: crc32c::crc32c_append(self.checksum, bytes) };
        Ok(())
    }
}
