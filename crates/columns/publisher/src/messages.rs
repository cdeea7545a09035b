//! What a pageserver and its publisher tell each other. Both run the same program.
//!
//! After the [`Start`], each message is all that its sender has to say, so only the last one counts.
//! The exception is [`Orders::commits`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use base::Lsn;
use futures::{SinkExt, StreamExt};
use lake::metrics::Counts;
use lake::{LostMetadata, Stamp, StripeImage};
use rows::TableId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;
use tokio_util::bytes::Bytes;
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use crate::CommitNews;

#[derive(Serialize, Deserialize)]
pub struct Start {
    /// The pageserver's, as in its file.
    pub config: String,
    /// The latest that the pageserver has heard of.
    pub layout: node::layout::Layout,
    pub generation: u64,
    /// Tables that were being written when a publisher died, and how long to leave each alone.
    pub suspects: BTreeMap<TableId, Duration>,
    /// [`Orders::retries`] so far. A table may have ended the last publisher for their sake.
    pub retries: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Orders {
    /// How far the pageserver has applied the log.
    pub applied: Lsn,
    /// A checkpoint waits for all up to here.
    pub wanted: Lsn,
    /// How often a checkpoint has asked for the tables that fail to be tried again.
    pub retries: u64,
    /// A checkpoint waits for a cut after this one, for images to enter.
    pub outdated: Option<Stamp>,
    /// A checkpoint waits for the tables that are slow in this cut, to image them.
    pub incomplete: Option<Stamp>,
    /// The cuts before this have been given up for deletion.
    pub expired: Lsn,
    pub offer: Arc<Offer>,
    /// Some of its images would replace a file that the bucket has lost.
    pub mends_a_loss: bool,
    pub lost_metadata: LostMetadata,
    pub spoiled: Vec<node::admin::SpoiledTable>,
    /// The last [`Report::doubt`] after which the bucket had this uploader's own manifest.
    pub vouched: Option<u64>,
    /// Each is told once.
    pub commits: CommitNews,
}

/// The images in the shards' manifests that should enter the next cut.
#[derive(Default, Serialize, Deserialize)]
pub struct Offer {
    /// A greater one is from manifests that are no older. The default is from none.
    pub serial: u64,
    /// The cut that they were compared with.
    pub cut: Stamp,
    pub images: Vec<StripeImage>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// No cut that is yet to be published takes images from an earlier offer than this, unless the
    /// newest cut says so. `None` until earlier publishers are fenced.
    pub offer: Option<u64>,
    pub published: Option<Published>,
    /// The tables that the newest cut holds back.
    pub held_back: Arc<BTreeSet<TableId>>,
    /// A sentence for each of the first of them.
    pub slow: Vec<String>,
    /// And for each database whose catalogs cannot be read.
    pub failing: Vec<String>,
    /// Why no cut is published at all.
    pub problem: Option<String>,
    pub lost_objects: Vec<String>,
    /// See [`lake::Lake::doubt`].
    pub doubt: Option<u64>,
    pub is_held: bool,
    pub is_deposed: bool,
    pub counts: Counts,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Published {
    pub stamp: Stamp,
    pub position: Lsn,
    pub complete_through: Lsn,
    /// The same for what other engines read.
    pub exported_through: Lsn,
    /// The same again, but that it goes back while a table that had failed is tried again.
    pub settled_through: Lsn,
    /// [`Orders::retries`] when it was begun.
    pub retries: u64,
    /// `None` if it was another publisher's.
    pub took: Option<Duration>,
}

pub struct Link(Framed<UnixStream, LengthDelimitedCodec>);

impl Link {
    pub fn new(socket: std::os::unix::net::UnixStream) -> Result<Link> {
        socket.set_nonblocking(true)?;
        let mut codec = LengthDelimitedCodec::builder();
        Ok(Link(codec.max_frame_length(1 << 30).new_framed(UnixStream::from_std(socket)?)))
    }

    pub async fn send(&mut self, message: &impl Serialize) -> Result<()> {
        Ok(self.0.send(Bytes::from(postcard::to_stdvec(message)?)).await?)
    }

    /// Cancelling it loses nothing.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        Ok(postcard::from_bytes(&self.0.next().await.context("the other process has ended")??)?)
    }
}
