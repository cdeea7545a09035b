//! The way to the pageservers: pages and boot state at a position, from whichever replica answers.
//!
//! Every call waits for as long as no replica can answer, and may be cancelled by dropping it.

mod connection;
mod holder;
pub mod protocol;
mod replicas;
mod routes;

use std::sync::Arc;

use base::Lsn;
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use node::{ClusterConfig, Shards};
use pgformat::boot::BootState;
use pgformat::relation::{BlockNumber, RelFile, RelFork};
use pgformat::state::Timestamp;

pub use holder::{Held, Hold, Holder};
pub use pgformat::stripe::{STRIPE_BLOCKS, Stripe};
use protocol::{Answer, PAGES_PER_REQUEST_MAX, Question};
pub use protocol::{Error, ReadAt};
use replicas::Replicas;
pub use routes::Routes;

pub const PAGE_BYTES: usize = 8192;

/// How many there are beside the usual one. See [`PageClient::in_lane`].
pub const LANES: usize = 8;

/// How many requests one long read has under way.
const REQUESTS_PER_READ_MAX: usize = 8;

#[derive(Clone)]
pub struct PageClient {
    shards: Arc<Routes<Replicas>>,
    lane: usize,
}

impl PageClient {
    /// Connections are opened on first use, and run on the runtime of that call.
    pub fn new(cluster: &ClusterConfig) -> PageClient {
        PageClient { shards: Routes::new(cluster, Replicas::new), lane: 0 }
    }

    /// The same client, with connections for pages that only this lane uses. They run where they are first
    /// used, so a thread that has a lane to itself gets its pages without waking another.
    pub fn in_lane(&self, lane: usize) -> PageClient {
        assert!(lane < LANES);
        PageClient { lane: 1 + lane, ..self.clone() }
    }

    /// `count` consecutive pages. Blocks that were never logged, or are past the end, are zeros,
    /// and so is a missing fork of a relation that exists.
    pub async fn pages(
        &self,
        relation: RelFork,
        first_block: BlockNumber,
        count: u32,
        at: ReadAt,
    ) -> Result<Vec<Bytes>, Error> {
        let end = first_block.checked_add(count);
        let end = end.ok_or_else(|| Error::Failed("no relation has so many blocks".into()))?;
        if count == 1 {
            return self.pages_of_one_stripe(relation, first_block, 1, at).await;
        }
        let mut reads = Vec::new();
        let mut block = first_block;
        while block < end {
            let stripe = Stripe::of(relation.page(block));
            let count = (stripe.blocks(end).end - block).min(PAGES_PER_REQUEST_MAX);
            reads.push(self.pages_of_one_stripe(relation, block, count, at));
            block += count;
        }
        futures::stream::iter(reads).buffered(REQUESTS_PER_READ_MAX).try_concat().await
    }

    async fn pages_of_one_stripe(
        &self,
        relation: RelFork,
        first_block: BlockNumber,
        count: u32,
        at: ReadAt,
    ) -> Result<Vec<Bytes>, Error> {
        let stripe = Stripe::of(relation.page(first_block));
        let question = &Question::Pages { relation, first_block, count, at };
        let ask = |shards| self.ask(stripe.shard(shards), question);
        match self.shards.cluster.with_shard_count(ask).await? {
            Answer::Pages(pages)
                if pages.len() == count as usize
                    && pages.iter().all(|page| page.len() == PAGE_BYTES) =>
            {
                Ok(pages)
            }
            _ => Err(unexpected(question)),
        }
    }

    /// The blocks of these files' main forks that a record in (after, up_to] changed, on all shards
    /// but one.
    pub async fn changed(
        &self,
        files: &[RelFile],
        after: Lsn,
        up_to: Lsn,
        except_shard: u32,
    ) -> Result<Vec<(RelFile, Vec<BlockNumber>)>, Error> {
        let ask = |shard, shards| async move {
            let question = &Question::Changed { files: files.to_vec(), after, up_to, shards };
            match self.ask(shard, question).await? {
                Answer::Changed(blocks) => Ok(blocks),
                _ => Err(unexpected(question)),
            }
        };
        let ask_others = |shards| {
            let others = (0..shards).filter(|shard| *shard != except_shard);
            try_join_all(others.map(|shard| ask(shard, shards)))
        };
        Ok(self.shards.cluster.with_shard_count(ask_others).await?.concat())
    }

    /// All that a boot needs, at the last record end at or before `at`. Waits until `at` is applied.
    pub async fn boot_state(&self, at: Lsn) -> Result<BootState, Error> {
        let question = &Question::BootState { at };
        match self.ask(0, question).await? {
            Answer::BootState(bytes) => {
                BootState::decode(&bytes).map_err(|error| Error::Failed(error.to_string()))
            }
            _ => Err(unexpected(question)),
        }
    }

    /// The position before the first commit after `time`. Without one, it is `applied` or later.
    pub async fn position_at(&self, time: Timestamp, applied: Lsn) -> Result<Lsn, Error> {
        let question = &Question::PositionAt { time, applied };
        match self.ask(0, question).await? {
            Answer::Position(position) => Ok(position),
            _ => Err(unexpected(question)),
        }
    }

    /// The first position from there on that is safe for a serializable reader. Waits for one.
    pub async fn first_safe(&self, from: Lsn) -> Result<Lsn, Error> {
        let question = &Question::FirstSafe { from };
        loop {
            match self.ask(0, question).await? {
                Answer::Safe(Some(position)) => return Ok(position),
                Answer::Safe(None) => {}
                _ => return Err(unexpected(question)),
            }
        }
    }

    /// A position that some replica of every shard has applied.
    pub async fn applied(&self) -> Result<Lsn, Error> {
        self.ask_every_shard(&Question::Applied).await?.into_iter().try_fold(
            Lsn::MAX,
            |least, answer| match answer {
                Answer::Position(applied) => Ok(least.min(applied)),
                _ => Err(unexpected(&Question::Applied)),
            },
        )
    }

    /// Returns once some replica of every shard has said, since this call, that it has applied `at`.
    pub async fn until_applied(&self, at: Lsn) {
        let applied = |shard| async move { self.shards.to(shard).until_applied(at).await };
        self.shards.cluster.with_shard_count(|shards| join_all((0..shards).map(applied))).await;
    }

    /// How many shards a pageserver of the first knows of.
    pub async fn shard_count(&self) -> Result<u32, Error> {
        self.ask(0, &Question::Applied).await.map(|_| self.shards.cluster.shard_count())
    }

    /// Returns once the bucket says that these are to be the shards. The pageservers do the rest.
    pub async fn split(&self, shards: Shards) -> Result<(), Error> {
        let question = &Question::Split(shards);
        checkpointed(self.ask(0, question).await?, question)
    }

    /// Returns once the bucket alone holds everything up to `at`. With `compact`, every changed
    /// stripe has also been imaged. A table that cannot be published is an error, once the rest is done.
    pub async fn checkpoint(&self, at: Lsn, compact: bool) -> Result<(), Error> {
        let question = Question::Checkpoint { at, compact: false };
        let ask_all = |shards| join_all((0..shards).map(|shard| self.ask(shard, &question)));
        let published = self.shards.cluster.with_shard_count(ask_all).await;
        if compact {
            // Images are made at a cut, and the cut that they enter must wait for every shard's.
            self.await_every_shard(&Question::Image { at }).await?;
            self.await_every_shard(&Question::EnterImages).await?;
            self.await_every_shard(&Question::ImageToast).await?;
            self.await_every_shard(&Question::Checkpoint { at, compact }).await?;
        }
        published.into_iter().try_for_each(|answer| checkpointed(answer?, &question))
    }

    /// Waits until the bucket has the log and the pages up to `at`, whatever tables are held back.
    pub async fn upload(&self, at: Lsn) -> Result<(), Error> {
        self.await_every_shard(&Question::Upload { at }).await
    }

    async fn await_every_shard(&self, question: &Question) -> Result<(), Error> {
        let answers = self.ask_every_shard(question).await?;
        answers.into_iter().try_for_each(|answer| checkpointed(answer, question))
    }

    /// Deletes what retention no longer needs. If it is about to let go of all before `at`, that is
    /// waited for. Gives the position of a reader that has kept it from doing so.
    /// Fails if the bucket is left without an object that the newest pages need.
    pub async fn reclaim(&self, at: Lsn) -> Result<Option<Lsn>, Error> {
        let answers = self.ask_every_shard(&Question::Expire { at }).await?;
        // Only now, because the first shard deletes what all of them share.
        if self.sweep().await?.is_some() {
            // A table's image is made anew once it is known to be lost.
            self.checkpoint(at, true).await?;
            if let Some(loss) = self.sweep().await? {
                let advice =
                    "no pageserver has mended it, so put it back, and keep their directories";
                return Err(Error::Failed(format!("{loss}; {advice}")));
            }
        }
        let held_at = |answer| if let Answer::Expired(held_at) = answer { held_at } else { None };
        Ok(answers.into_iter().filter_map(held_at).min())
    }

    async fn sweep(&self) -> Result<Option<String>, Error> {
        let loss = |answer| if let Answer::Swept { loss } = answer { loss } else { None };
        Ok(self.ask_every_shard(&Question::Sweep).await?.into_iter().find_map(loss))
    }

    async fn ask_every_shard(&self, question: &Question) -> Result<Vec<Answer>, Error> {
        let ask_all = |shards| try_join_all((0..shards).map(|shard| self.ask(shard, question)));
        self.shards.cluster.with_shard_count(ask_all).await
    }

    async fn ask(&self, shard: u32, question: &Question) -> Result<Answer, Error> {
        self.shards.to(shard).ask(question, self.lane).await
    }
}

/// Fails if the first pageserver to answer speaks another version. A client would wait for its upgrade.
pub async fn require_same_release(cluster: &ClusterConfig) -> Result<(), wire::Error> {
    let greet = |it: &'_ node::Member| {
        let (address, credentials) = (it.address.clone(), cluster.credentials_at(it));
        async move { wire::connect(&address, &credentials, protocol::PROTOCOL).await.map(drop) }
    };
    let pageservers = cluster.nodes().with_role(node::Role::Pageserver);
    let mut answers = FuturesUnordered::from_iter(pageservers.iter().map(greet));
    while let Some(answer) = answers.next().await {
        if let Ok(()) | Err(wire::Error::OtherProtocol { .. }) = answer {
            return answer;
        }
    }
    Ok(())
}

fn checkpointed(answer: Answer, question: &Question) -> Result<(), Error> {
    if matches!(answer, Answer::Checkpointed) { Ok(()) } else { Err(unexpected(question)) }
}

fn unexpected(question: &Question) -> Error {
    Error::Failed(format!("a pageserver's answer does not fit {question:?}"))
}
