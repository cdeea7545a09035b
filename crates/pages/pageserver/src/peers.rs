//! A replica that warms up copies layers' files from those that have them, and so neither waits for the store
//! nor rebuilds pages from Parquet.
//!
//! Only that: adopting a manifest, and giving up a file, still read the bucket. A peer's copy says nothing of it.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::body::Body;
use axum::extract::Path;
use axum::http::StatusCode;
use axum::routing::get;
use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::join_all;
use node::admin::Method;
use node::{Member, Role, State};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::io::ReaderStream;

use crate::layer::{Layer, LayerKind};
use crate::remote::status_of;
use crate::shard::Shard;
use crate::split::handover;

pub const PATH: &str = "/layers/1";
const CHUNK_BYTES: usize = 256 << 10;

/// A peer serves reads meanwhile.
const COPIES_MAX: usize = 4;

/// For the answer to begin, and for each further piece of it.
const SILENCE_MAX: Duration = Duration::from_secs(3);

pub fn routes(dir: PathBuf) -> Router {
    let send = async move |Path(name): Path<String>| {
        if !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-') {
            return Err(StatusCode::BAD_REQUEST);
        }
        let open = |within| tokio::fs::File::open(dir.join(within).join(&name));
        let file = open("layers").or_else(|_| open(handover::DIRECTORY)).await;
        let file = file.map_err(|_| StatusCode::NOT_FOUND)?;
        Ok(Body::from_stream(ReaderStream::with_capacity(file, CHUNK_BYTES)))
    };
    Router::new().route(&format!("{PATH}/{{name}}"), get(send))
}

pub struct Peers {
    /// Each with whether it has failed. Then it is asked no more.
    members: Vec<(Member, AtomicBool)>,
    turns: Semaphore,
}

impl Peers {
    /// Those that are warm now: the shard's other replicas or, for a shard that is being made, its parent's.
    pub async fn of(shard: &Shard) -> Peers {
        let (cluster, mut number) = (&shard.config.cluster, shard.number);
        if let Some(split) = &shard.layers().catalog.manifest.split {
            number %= cluster.shard_count().max(split.from);
        }
        let is_peer = |it: &&Member| {
            [number, shard.number].contains(&it.shard) && it.name != shard.config.name
        };
        let if_warm = async |member: &Member| {
            let status = status_of(shard, member).await?;
            let is_warm = status.state == State::Up && status.layers_to_fetch.is_none();
            is_warm.then(|| (member.clone(), AtomicBool::new(false)))
        };
        let pageservers = cluster.nodes().with_role(Role::Pageserver);
        let members = pageservers.iter().filter(is_peer);
        let members = join_all(members.map(if_warm)).await.into_iter().flatten().collect();
        Peers { members, turns: Semaphore::new(COPIES_MAX) }
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// Each by itself, since one may have a damaged file.
    pub fn of_other_shards(shard: &Shard) -> Vec<Peers> {
        let pageservers = shard.config.cluster.nodes().in_service().with_role(Role::Pageserver);
        let others = pageservers.iter().filter(|it| it.shard != shard.number);
        let alone = |it: &Member| Peers {
            members: vec![(it.clone(), false.into())],
            turns: Semaphore::new(1),
        };
        others.map(alone).collect()
    }

    /// An image's file may have been rebuilt, and then has no checksum of the whole. The caller checks its blocks.
    pub async fn file_of(&self, shard: &Shard, layer: &Arc<Layer>) -> Option<Bytes> {
        let _turn = self.turns.acquire().await;
        // The last has the least to do, since clients begin with the first.
        for (member, has_failed) in self.members.iter().rev() {
            if has_failed.load(Ordering::Relaxed) {
                continue;
            }
            match ask(shard, member, layer).await {
                Ok(Some(file)) if layer.kind == LayerKind::Images || layer.is_intact(&file) => {
                    return Some(file);
                }
                Ok(_) => {}
                Err(error) => {
                    tracing::warn!("warming up without {}: {error:#}", member.name);
                    has_failed.store(true, Ordering::Relaxed);
                }
            }
        }
        None
    }
}

async fn ask(shard: &Shard, member: &Member, layer: &Layer) -> Result<Option<Bytes>> {
    let path = format!("{PATH}/{}", layer.file_name());
    let request = node::admin::request(&shard.config.cluster, member, Method::GET, &path);
    let answer = timeout(SILENCE_MAX, request.send()).await??;
    if answer.status() == StatusCode::NOT_FOUND {
        return Ok(None);
    }
    let (mut answer, mut file) =
        (answer.error_for_status()?, Vec::with_capacity(layer.bytes as usize));
    while let Some(chunk) = timeout(SILENCE_MAX, answer.chunk()).await?? {
        file.extend_from_slice(&chunk);
    }
    Ok(Some(file.into()))
}
