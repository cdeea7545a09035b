//! Answers clients' questions.

use std::sync::Arc;

use base::Lsn;
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use node::ClusterConfig;
use pageclient::protocol::{
    Answer, HEARTBEAT_INTERVAL, PAGES_PER_REQUEST_MAX, PROTOCOL, Question, Refusal, Reply, Request,
};
use pageclient::{Error, PAGE_BYTES, ReadAt, Stripe};
use pgformat::relation::{BlockNumber, RelFork};
use pgformat::state::Timestamp;
use tokio::sync::watch;

use crate::layer::{Layer, without_waiting};
use crate::metrics::{Counted, METRICS};
use crate::read::{ReadError, Reader};
use crate::remote::not_the_uploader;
use crate::replica::Replica;
use crate::shard::Shard;
use crate::{reclaim, safe, split, unmarked};

/// Beyond either of these, a connection's further requests are not read for the time being.
const REQUESTS_IN_FLIGHT_MAX: usize = 256;
const UNSENT_BYTES_MAX: usize = 16 << 20;

/// Beyond so many requests in flight, a connection's own thread leaves all pages to others. That costs half as much
/// CPU again, so it is only for a connection that one thread cannot keep up with: journal 345.
const CROWD_MIN: usize = 128;

pub async fn converse(
    cluster: Arc<ClusterConfig>,
    serving: watch::Receiver<Option<Arc<Replica>>>,
    mut sender: wire::Sender,
    mut receiver: wire::Receiver,
) -> Result<(), wire::Error> {
    let mut in_flight = FuturesUnordered::new();
    let mut heartbeat = tokio::time::interval(HEARTBEAT_INTERVAL);
    heartbeat.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let (mut told_shards, is_current) = (0, sender.protocol() == PROTOCOL);
    loop {
        let has_room =
            in_flight.len() < REQUESTS_IN_FLIGHT_MAX && sender.queued_bytes() < UNSENT_BYTES_MAX;
        tokio::select! {
            request = receiver.receive(), if has_room => match request {
                Ok(Request { id, question }) if !is_current && !matches!(question, Question::Pages { .. }) => {
                    sender.queue(&Reply::To { id, outcome: Err(not_for_earlier_releases(&question)) })?;
                }
                Ok(request) => {
                    let others = in_flight.len();
                    in_flight.push(reply(serving.borrow().clone(), request, others));
                }
                Err(wire::Error::Closed) => return Ok(()),
                Err(error) => return Err(error),
            },
            Some(mut reply) = in_flight.next() => {
                if is_current && let Some(shards) = cluster.heard_beyond(told_shards) {
                    told_shards = shards.count;
                    sender.queue(&Reply::Shards(shards))?;
                }
                while let Some(part) = reply.take_part() {
                    sender.send(&part).await?;
                }
                sender.queue(&reply)?;
            }
            flushed = sender.flush(), if sender.queued_bytes() > 0 => flushed?,
            _ = heartbeat.tick(), if sender.queued_bytes() == 0 => sender.queue(&Reply::Heartbeat)?,
        }
    }
}

/// A leader of an earlier release needs pages until it has handed over, or it could not save its unlogged rows.
/// It may take this node for another shard's. Only a request for pages shows that, and is refused then.
fn not_for_earlier_releases(question: &Question) -> Refusal {
    let why = "it is of a later release, and gives this one only pages".to_owned();
    match question.is_for_the_uploader() {
        true => Error::Failed(why).into(),
        false => Refusal::Unavailable(why),
    }
}

/// `others` is how many requests were in flight on the connection before it.
async fn reply(
    replica: Option<Arc<Replica>>,
    Request { id, question }: Request,
    others: usize,
) -> Reply {
    let _in_flight = Counted::new(&METRICS.requests_in_flight);
    let outcome = match &replica {
        Some(replica) => {
            replica.shard.closing.run_until_cancelled(answer(replica, question, others)).await
        }
        None => None,
    };
    Reply::To {
        id,
        outcome: outcome.unwrap_or_else(|| Err(Refusal::Unavailable("it is catching up".into()))),
    }
}

/// The future is as large as its largest arm, and is copied for every page. So the rare arms are boxed.
async fn answer(
    replica: &Arc<Replica>,
    question: Question,
    others: usize,
) -> Result<Answer, Refusal> {
    match question {
        Question::Pages { relation, first_block, count, at } => {
            pages(replica, relation, first_block, count, at, others).await.map(Answer::Pages)
        }
        Question::BootState { at } => boot_state(replica, at).await.map(Answer::BootState),
        Question::Changed { files, after, up_to, shards } => {
            replica.reach(up_to).await?;
            let read = move |shard: &Shard, reader: &mut Reader| {
                shard.require_part_of(shards, reader.view)?;
                let changed = crate::feed::changed::blocks_of(shard, reader, &files, after, up_to)?;
                Ok(changed.into_iter().map(|(file, it)| (file, it.iter().collect())).collect())
            };
            replica.shard.read(read).await.map(Answer::Changed)
        }
        Question::Applied => Ok(Answer::Position(replica.shard.applied())),
        Question::PositionAt { time, applied } => {
            replica.reach(applied).await?;
            position_at(&replica.shard, time).boxed().await.map(Answer::Position)
        }
        Question::FirstSafe { from } => {
            replica.reach(from).await?;
            safe::first_from(&replica.shard, from).boxed().await.map(Answer::Safe)
        }
        Question::Upload { at } => upload(replica, at).boxed().await.map(|()| Answer::Checkpointed),
        Question::Checkpoint { at, compact } => {
            let checkpoint = checkpoint(replica, at, compact).boxed();
            if compact { compacting(replica, checkpoint).await } else { checkpoint.await }?;
            Ok(Answer::Checkpointed)
        }
        Question::Hold(claims) => {
            let oldest = replica.shard.retention.hold(claims).max(replica.shard.layers().oldest());
            Ok(Answer::Held { oldest, is_uploader: replica.remote.is_uploader() })
        }
        Question::Expire { at } => {
            compacting(replica, reclaim::expire(replica, at).boxed()).await.map(Answer::Expired)
        }
        Question::Split(shards) => {
            split::plan(replica, shards).boxed().await.map(|()| Answer::Checkpointed)
        }
        Question::Sweep => compacting(replica, reclaim::sweep(replica).boxed())
            .await
            .map(|loss| Answer::Swept { loss }),
        Question::Image { at } => {
            compacting(replica, image(replica, at).boxed()).await.map(|()| Answer::Checkpointed)
        }
        Question::EnterImages => {
            compacting(replica, enter_images(replica).boxed()).await.map(|()| Answer::Checkpointed)
        }
        Question::ImageToast => {
            compacting(replica, image_toast(replica).boxed()).await.map(|()| Answer::Checkpointed)
        }
    }
}

async fn pages(
    replica: &Replica,
    relation: RelFork,
    first_block: BlockNumber,
    count: u32,
    at: ReadAt,
    others: usize,
) -> Result<Vec<Bytes>, Refusal> {
    let _timer = METRICS.read_seconds.start_timer();
    let stripe = Stripe::of(relation.page(first_block));
    let end = first_block.saturating_add(count);
    // After a split the read itself refuses, and the client hears whom to ask.
    let is_stray =
        !replica.shard.holds(stripe) && replica.shard.layers().catalog.manifest.split.is_none();
    if count > PAGES_PER_REQUEST_MAX || stripe.blocks(end).end != end || is_stray {
        let problem = format!("{count} blocks from {first_block} are too many, or another shard's");
        return Err(Error::Failed(problem).into());
    }
    replica.reach(at.not_before).await?;
    let read = move |_: &Shard, reader: &mut Reader| {
        let position = reader.view.applied.min(at.not_after);
        let mut page = [0; PAGE_BYTES];
        let read_page = |block| {
            let chain_length = reader.page(relation.page(block), position, &mut page)?;
            METRICS.chain_length.observe(chain_length as f64);
            Ok(Bytes::copy_from_slice(&page))
        };
        (first_block..end).map(read_page).collect::<Result<Vec<_>, ReadError>>()
    };
    // Waking another thread costs as much as reading a page, so one page is first tried right here. It waits for
    // the disk here only if no other request would wait with it.
    let here = match (count, others) {
        (1, 0) => replica.shard.read_local(read).ok(),
        (1, ..CROWD_MIN) => without_waiting(|| replica.shard.read_local(read)),
        _ => None,
    };
    if let Some(page) = here {
        return Ok(page);
    }
    replica.shard.read_of((count == 1).then(|| relation.page(first_block)), read).await
}

async fn position_at(shard: &Arc<Shard>, time: Timestamp) -> Result<Lsn, Refusal> {
    let (position, until) = shard.read(move |_, reader| reader.position_at_time(time)).await?;
    let layers = shard.layers();
    if until > layers.oldest() {
        let read = |layer: Arc<Layer>| async move {
            if let Some(known) = shard.stamps.lock().get(&layer.id) {
                return Ok::<_, Refusal>(*known);
            }
            let span = layer.span;
            let stamps = shard.read(move |_, reader| reader.stamps(span)).await?;
            shard.stamps.lock().insert(layer.id, stamps);
            Ok(stamps)
        };
        let unmarked = layers.changes_between(layers.oldest(), until).cloned().collect();
        let stamps = unmarked::gather(unmarked, read).await?;
        shard.read(move |_, reader| reader.check_unmarked(time, position, &stamps, until)).await?;
    }
    shard.read(move |_, reader| reader.before_uncommitted_drop(position)).await
}

async fn boot_state(replica: &Arc<Replica>, at: Lsn) -> Result<Bytes, Refusal> {
    replica.reach(at).await?;
    let reading = replica.clone();
    let read = replica.shard.read(move |_, reader| {
        let newest = reading.ingest.newest_ledger();
        let ledger = if newest.position() <= at { newest } else { reader.ledger(at)? };
        Ok(ledger.into_boot_state().encode().into())
    });
    read.await
}

/// A step of `checkpoint --compact`, which reads every layer and would wait for ever for one.
async fn compacting<T>(
    replica: &Replica,
    step: impl Future<Output = Result<T, Refusal>>,
) -> Result<T, Refusal> {
    let (lake, began) = (&replica.shard.lake, std::time::Instant::now());
    let step = async {
        let outcome = step.await;
        if outcome.is_ok() {
            tracing::info!("a step of a compaction took {:.1?}", began.elapsed());
        }
        // Some reads give up, and the step is asked for again, too soon for that wait to end.
        if let Err(Refusal::Unavailable(_)) = outcome
            && let Some(extent) = lake.refused_since(began)
            && replica.remote.is_uploader()
        {
            drop(lake.fetch_uncached(&extent).boxed().await);
        }
        outcome
    };
    let key = tokio::select! {
        biased;
        outcome = step => return outcome,
        key = lake::unreadable_object(replica.shard.bucket.store()) => key,
    };
    let problem = format!(
        "{key} in the bucket cannot be read, though the store answers other requests; keep the \
         pageservers' directories"
    );
    Err(Error::Failed(problem).into())
}

async fn image(replica: &Replica, at: Lsn) -> Result<(), Refusal> {
    if !replica.remote.is_uploader() {
        return Err(not_the_uploader());
    }
    replica.reach(at).await?;
    replica.transcoder.checkpoint(at).await?;
    replica.ingest.flush(at).await;
    replica.imager.image_all(&replica.transcoder).await?;
    replica.remote.checkpoint(replica.shard.layers().position(), false).await
}

async fn enter_images(replica: &Replica) -> Result<(), Refusal> {
    if !replica.remote.is_uploader() {
        return Err(not_the_uploader());
    }
    replica.transcoder.enter_images().await
}

async fn image_toast(replica: &Replica) -> Result<(), Refusal> {
    if !replica.remote.is_uploader() {
        return Err(not_the_uploader());
    }
    replica.imager.image_all_toast(&replica.transcoder).await?;
    replica.remote.checkpoint(replica.shard.layers().position(), false).await
}

async fn upload(replica: &Replica, at: Lsn) -> Result<(), Refusal> {
    if replica.shard.layers().catalog.manifest.position >= at {
        return Ok(());
    }
    flush_to_upload(replica, at).await?;
    replica.remote.checkpoint(at, false).await
}

async fn flush_to_upload(replica: &Replica, at: Lsn) -> Result<(), Refusal> {
    if !replica.remote.is_uploader() {
        return Err(not_the_uploader());
    }
    replica.reach(at).await?;
    replica.ingest.flush(at).await;
    Ok(())
}

async fn checkpoint(replica: &Replica, at: Lsn, compact: bool) -> Result<(), Refusal> {
    let has_layers = replica.shard.layers().catalog.manifest.position >= at;
    // Only the first shard's uploader knows of tables that cannot be published.
    if !compact && has_layers && replica.shard.number != 0 {
        return Ok(());
    }
    flush_to_upload(replica, at).await?;
    if !compact {
        let ((), tables) =
            tokio::try_join!(upload(replica, at), replica.transcoder.publish_all(at))?;
        let explain = |why| format!("the store holds all up to {at} as pages, but {why}");
        return tables.map_err(|why| Error::Failed(explain(why)).into());
    }
    replica.transcoder.enter_images().await?;
    replica.remote.checkpoint(replica.shard.layers().position(), true).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_in_flight_is_smaller_than_its_page() {
        let reply = reply(None, Request { id: 0, question: Question::Applied }, 0);
        assert!(size_of_val(&reply) < PAGE_BYTES, "{} bytes", size_of_val(&reply));
    }
}
