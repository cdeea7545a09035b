//! What the bucket remembers of restores.
//!
//! ```text
//! epochs/restores      every restore so far; not there before the first is about to end
//! epochs/N/NAME        that safekeeper has been made a founder of epoch N
//! epochs/closed/N      a restore has begun to end epoch N
//! epochs/expired/X     every shard has been published up to X, and the log before it is let go
//! ```

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use base::{Epoch, LogEnd, Lsn};
use bytes::Bytes;
use futures::TryStreamExt;
pub use node::bucket::get_versioned as get;
use object_store::path::Path;
use object_store::{Error, ObjectStore, PutMode, UpdateVersion};
use serde::{Deserialize, Serialize};

use crate::archive;
use crate::remote::own;
use crate::sealed::{is_intact, seal, seal_restores, unseal_restores};
use crate::shard::Shard;

pub(super) const KEY: &str = "epochs/restores";
const EXPIRED: &str = "epochs/expired";

/// The bucket may be an older copy that knows of no later restore, and so may the file that was kept with it.
/// So an epoch has two parts. Its first digits order it, and are at least the seconds since 2025. Its
/// last are random, and tell it from another history's whatever the clocks said.
pub(super) fn draw_epoch_after(last: Epoch) -> Epoch {
    // With these an epoch is less than 2^53, so that every reader of JSON gets it exactly.
    const IDS: u64 = 1_000_000;
    const START: Duration = Duration::from_secs(1_735_689_600);
    let seconds = (UNIX_EPOCH + START).elapsed().unwrap_or_default().as_secs();
    let seconds = u64::from(u32::try_from(seconds).unwrap_or(0));
    Epoch(seconds.max(last.0 / IDS + 1) * IDS + rand::random_range(0..IDS))
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    /// The one that it began.
    pub epoch: Epoch,
    /// Up to here, its log is the previous epoch's.
    pub position: Lsn,
    /// The safekeepers begin with the log from here, because some shard has no layers beyond it.
    pub log_start: LogEnd,
    /// The safekeepers that the epoch begins with.
    pub founders: Vec<String>,
}

/// Oldest first.
#[derive(Clone, Default)]
pub struct Restores {
    all: Vec<Restore>,
    version: Option<UpdateVersion>,
}

impl Restores {
    pub async fn read(store: &dyn ObjectStore) -> Result<Restores> {
        let Some((bytes, version)) = get(store, KEY).await? else { return Ok(Restores::default()) };
        let all =
            unseal_restores(&bytes).with_context(|| format!("cannot use {KEY} in the bucket"))?;
        Ok(Restores { all, version: Some(version) })
    }

    /// As it is stored, if there has been a restore.
    pub(super) fn object(&self) -> Option<(Path, Bytes)> {
        self.last().map(|_| (KEY.into(), seal_restores(&self.all).into()))
    }

    pub fn last(&self) -> Option<&Restore> {
        self.all.last()
    }

    pub fn epoch(&self) -> Epoch {
        self.last().map_or(Epoch::default(), |last| last.epoch)
    }

    /// Fails if the record has been lost, as shown by `what`, which is of that epoch.
    pub(crate) fn require(&self, what: &str, epoch: Epoch) -> Result<()> {
        ensure!(
            epoch <= self.epoch(),
            "{what} is of epoch {epoch}, and {KEY} in the bucket is missing or older; put its last \
             version back"
        );
        Ok(())
    }

    /// How much of that epoch's log is part of the cluster's history.
    pub(crate) fn end_of(&self, epoch: Epoch) -> Lsn {
        let later = self.all.iter().filter(|restore| restore.epoch > epoch);
        later.map(|restore| restore.position).fold(Lsn::MAX, Lsn::min)
    }

    /// The same for a disk, which may be of a history that a backup or an older copy has replaced.
    pub(crate) fn shared_with(&self, epoch: Epoch) -> Lsn {
        let is_ours = epoch == Epoch::default() || self.all.iter().any(|it| it.epoch == epoch);
        if is_ours { self.end_of(epoch) } else { Lsn::ZERO }
    }

    /// Whether this log was never archived, since a restore went on from pageservers' layers.
    pub(crate) fn did_without(&self, gap: &Range<Lsn>) -> bool {
        self.all.iter().any(|it| it.log_start.end == gap.end && it.position == gap.end)
    }

    /// Writes the record again if it is lost, damaged or older than `epoch`, whose first shard has been
    /// published up to `published`. It then says that each epoch began where its first run does. That is
    /// no later than it did, or else where the retained log begins. `archive_more` copies this epoch's
    /// log from `published` on, and `own_store` makes sure of the bucket.
    pub(crate) async fn mend<'a>(
        store: &dyn ObjectStore,
        epoch: Epoch,
        published: Lsn,
        archive_more: impl Future<Output = Result<()>>,
        own_store: impl Future<Output = Result<&'a dyn ObjectStore>>,
    ) -> Result<()> {
        let found = get(store, KEY).await?;
        if let Some((bytes, _)) = &found
            && is_intact(bytes)
            && unseal_restores::<Vec<Restore>>(bytes)?
                .last()
                .is_some_and(|last| last.epoch >= epoch)
        {
            return Ok(());
        }
        let runs = archive::list_by(store, async { Ok(Restores::default()) }).await?;
        let reach = |is_own: bool| {
            let runs = runs.iter().filter(|run| (run.epoch == epoch) == is_own).cloned().collect();
            archive::unbroken_runs(runs, published).last().map_or(published, |run| run.range.end)
        };
        // Until then, the record would give up log that only an earlier epoch's runs have.
        let (own, earlier) = (reach(true), reach(false));
        if own < earlier {
            tracing::warn!("{KEY} is lost, and waits for this epoch's log up to {earlier}");
            return archive_more.await;
        }
        let mut starts = BTreeMap::from([(epoch, published)]);
        for run in runs {
            epoch.require("the bucket", run.epoch.max(epoch))?;
            let start = starts.entry(run.epoch).or_insert(Lsn::MAX);
            *start = run.range.start.min(*start);
        }
        starts.remove(&Epoch::default());
        let restore = |(epoch, position)| Restore {
            epoch,
            position,
            log_start: LogEnd::default(),
            founders: Vec::new(),
        };
        let all = Vec::from_iter(starts.into_iter().map(restore));
        // Damage on the way is not the same each time.
        if get(store, KEY).await? == found {
            let mode = found.map_or(PutMode::Create, |(_, version)| PutMode::Update(version));
            if put(own_store.await?, KEY, seal_restores(&all), mode).await? {
                tracing::warn!("{KEY} in the bucket was lost, and has been written again");
            }
        }
        Ok(())
    }

    /// Reaches only the bucket of which `is_ours` holds. The record is first written as it is, with a
    /// random number after it that readers pass over. No other bucket has that version to replace.
    pub(super) async fn add(
        &self,
        store: &dyn ObjectStore,
        restore: Restore,
        is_ours: impl Future<Output = Result<bool>>,
    ) -> Result<()> {
        let problem = "another restore is under way, or the bucket has been exchanged";
        let marked = seal_restores(&(&self.all, rand::random::<u128>()));
        let mode = self.version.clone().map_or(PutMode::Create, PutMode::Update);
        ensure!(put(store, KEY, marked.clone(), mode).await?, problem);
        let (found, is_ours) = tokio::try_join!(get(store, KEY), is_ours)?;
        let (_, version) = found.filter(|it| is_ours && it.0 == marked).context(problem)?;

        let all: Vec<_> = self.all.iter().cloned().chain([restore]).collect();
        ensure!(put(store, KEY, seal_restores(&all), PutMode::Update(version)).await?, problem);
        Ok(())
    }
}

fn ticket(epoch: Epoch, name: &str) -> String {
    format!("epochs/{epoch}/{name}")
}

impl Restore {
    pub(super) fn tickets(&self) -> Vec<String> {
        self.founders.iter().map(|name| ticket(self.epoch, name)).collect()
    }

    /// Whether that safekeeper is a founder that has never started in this epoch.
    pub async fn awaits_founder(&self, store: &dyn ObjectStore, name: &str) -> Result<bool> {
        Ok(self.founders.iter().any(|founder| founder == name)
            && get(store, &ticket(self.epoch, name)).await?.is_none())
    }

    pub async fn admit_founder(&self, store: &dyn ObjectStore, name: &str) -> Result<bool> {
        Ok(self.founders.iter().any(|founder| founder == name)
            && take_founders_ticket(store, self.epoch, name).await?)
    }
}

/// True for the first who asks under each name, and never again. That one cannot have promised or
/// acknowledged anything in this epoch, so its empty disk has forgotten nothing.
pub async fn take_founders_ticket(
    store: &dyn ObjectStore,
    epoch: Epoch,
    name: &str,
) -> Result<bool> {
    let (key, token) = (ticket(epoch, name), rand::random::<u128>());
    put(store, &key, seal(&token), PutMode::Create).await
}

/// Comes before any log up to `position` is deleted, and gives the notes that this makes needless.
/// Each has a name of its own, so a backup that is copied over the bucket leaves the last in place.
pub async fn note_expiry(shard: &Shard, position: Lsn) -> Result<Vec<Path>> {
    let path = Path::from(format!("{EXPIRED}/{:016X}", position.0));
    let write = own::put(shard, &path, seal(&position).into());
    let ((), notes) = tokio::try_join!(write, expiries(shard.bucket.store()))?;
    Ok(notes.into_iter().filter(|(_, at)| *at < position).map(|(path, _)| path).collect())
}

pub async fn expiries(store: &dyn ObjectStore) -> Result<Vec<(Path, Lsn)>> {
    let paths = store.list(Some(&EXPIRED.into())).map_ok(|it| it.location).try_collect::<Vec<_>>();
    let paths = paths.await.with_context(|| format!("cannot list {EXPIRED} in the bucket"))?;
    let parse = |path: Path| {
        let name = path.filename().filter(|_| path.parts().count() == 3)?;
        u64::from_str_radix(name, 16).ok().map(|position| (path.clone(), Lsn(position)))
    };
    Ok(paths.into_iter().filter_map(parse).collect())
}

/// A conditional write. False if someone else's came first.
pub async fn put(
    store: &dyn ObjectStore,
    key: &str,
    bytes: Vec<u8>,
    mode: PutMode,
) -> Result<bool> {
    let outcome = store.put_opts(&key.into(), bytes.clone().into(), mode.into()).await;
    // An error, even a failed condition, may follow a write of ours that succeeded.
    if outcome.is_ok() || get(store, key).await?.is_some_and(|(found, _)| found == bytes) {
        return Ok(true);
    }
    match outcome {
        Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => Ok(false),
        _ => outcome.map(|_| false).with_context(|| format!("cannot write {key} in the bucket")),
    }
}
