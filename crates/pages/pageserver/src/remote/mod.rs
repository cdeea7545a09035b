//! A replica's dealings with the bucket: it follows the manifest, or it is the one that writes it.
//!
//! Who uploads is decided by the conditional write alone. Asking whether the other replica is alive
//! only chooses the moment to try, so a wrong guess costs time and nothing else.

mod bucket;
mod isolation;
pub mod lineage;
mod lists;
pub mod own;
mod publish;
pub mod put_back;
pub mod spare;
pub mod staged;
mod stand_ins;
pub mod sweep;
mod swept;
mod trim;

use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base::{Epoch, Lsn, OtherHistory};
use futures::FutureExt;
use node::{ClusterConfig, Member, State, Status};
use pageclient::protocol::Refusal;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};

pub use bucket::{Bucket, Deposed, Stored, Unreadable, manifest_path};
#[cfg(test)]
pub use lists::tests::layer as test_layer;
pub use lists::{List, ListId, Root};
pub use stand_ins::leave_stand_ins;
pub use swept::Swept;

use self::isolation::Isolation;
use self::stand_ins::StandIns;
use crate::health::Concern;
use crate::ingest::Ingest;
use crate::layer::LayerKind;
use crate::manifest::{Generation, Manifest, Published};
use crate::merging::Merger;
use crate::metrics::METRICS;
use crate::restore::Restores;
use crate::shard::Shard;
use crate::{archive, cache, eviction, repair, split};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RECORDS_INTERVAL: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// How long the uploader may be silent. It doubles whenever this replica is deposed, or two that
/// cannot reach each other would take turns too quickly for either to finish an upload.
const PATIENCE_MIN: Duration = Duration::from_secs(3);

/// Also how long an uploader that does answer may publish nothing while there is a backlog.
const PATIENCE_MAX: Duration = Duration::from_secs(300);

/// From the store's taking a manifest until its uploader has heard so.
const PUBLISHED_WITHIN: Duration = Duration::from_secs(60);
const PUBLISHED_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// An uploader that has not put a lost layer back by then does not have it.
const LOSS_PATIENCE: Duration = Duration::from_secs(30);

pub const OLDER_COPY: &str = "the bucket's manifest is older than one that was in it before, and \
    the safekeepers do not give the log since; is this the right bucket?";

const TWIN_REPORTED_FOR: Duration = Duration::from_secs(60);

const CHECKPOINTS_QUEUED_MAX: usize = 64;

/// A wish that all up to `position` be published. Dropping it unanswered refuses it.
struct Checkpoint {
    position: Lsn,
    with_snapshot: bool,
    done: oneshot::Sender<()>,
}

/// A wish that the manifest be edited, between two rounds. Dropping it unanswered refuses it.
struct Amendment {
    edit: Box<Edit>,
    done: oneshot::Sender<Result<(), Refusal>>,
}

type Edit = dyn FnOnce(&Manifest) -> Result<Manifest, Refusal> + Send;

enum Adoption {
    Done,
    /// Ingest is not there yet.
    Early,
    /// These new layers are neither here nor in the bucket, so what they would replace must stay.
    Lacking(Vec<Published>),
}

pub struct Remote {
    shard: Arc<Shard>,
    ingest: Arc<Ingest>,
    /// There only while this replica is the uploader.
    tenure: watch::Sender<Option<Tenure>>,
    /// The last generation that it has tried to begin with stand-ins for lost layers.
    stood_in: parking_lot::Mutex<Generation>,
}

/// One replica's time as the uploader. It may have been deposed without knowing it yet.
#[derive(Clone)]
pub struct Tenure {
    pub generation: Generation,
    checkpoints: mpsc::Sender<Checkpoint>,
    amendments: mpsc::Sender<Amendment>,
}

impl Remote {
    pub fn new(shard: Arc<Shard>, ingest: Arc<Ingest>) -> Remote {
        Remote { shard, ingest, tenure: watch::Sender::new(None), stood_in: Default::default() }
    }

    pub fn tenure(&self) -> watch::Receiver<Option<Tenure>> {
        self.tenure.subscribe()
    }

    pub fn is_uploader(&self) -> bool {
        self.tenure.borrow().is_some()
    }

    /// Publishes the layers up to `position`, which must have been flushed, and lets go of those that
    /// have expired. Only at a snapshot can the oldest position ever come to rest.
    pub async fn checkpoint(&self, position: Lsn, with_snapshot: bool) -> Result<(), Refusal> {
        let Tenure { checkpoints, .. } =
            self.tenure.borrow().clone().ok_or_else(not_the_uploader)?;
        let (done, published) = oneshot::channel();
        let _ = checkpoints.send(Checkpoint { position, with_snapshot, done }).await;
        published.await.map_err(|_| not_the_uploader())
    }

    /// Writes the manifest that `edit` makes of the last one. It must add no layer.
    pub async fn amend(
        &self,
        edit: impl FnOnce(&Manifest) -> Result<Manifest, Refusal> + Send + 'static,
    ) -> Result<(), Refusal> {
        let Tenure { amendments, .. } =
            self.tenure.borrow().clone().ok_or_else(not_the_uploader)?;
        let (done, written) = oneshot::channel();
        let _ = amendments.send(Amendment { edit: Box::new(edit), done }).await;
        written.await.map_err(|_| not_the_uploader())?
    }

    pub async fn run(&self) {
        let (mut patience, mut last_claim) = (PATIENCE_MIN, None);
        loop {
            let Err(error) = self.follow_then_upload(&mut patience, &mut last_claim).await;
            self.tenure.send_replace(None);
            METRICS.generation.set(0);
            if error.is::<Deposed>() {
                tracing::info!("{error}");
                patience = (patience * 2).min(PATIENCE_MAX);
            } else {
                self.shard.health.report(Concern::Upload, format!("cannot upload: {error:#}"));
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    async fn follow_then_upload(
        &self,
        patience: &mut Duration,
        last_claim: &mut Option<Generation>,
    ) -> Result<Infallible> {
        let shard = &self.shard;
        let previous = self.follow(patience).await?;
        let is_from_twin = previous.manifest.uploader == shard.config.name
            && last_claim.is_some_and(|own| previous.manifest.generation > own)
            && previous.manifest.generation > *self.stood_in.lock();
        let (bucket, is_last) = (&shard.bucket, check_not_swept(shard, &previous));
        let is_ours = lineage::check_log_to_claim(shard, previous.manifest.position);
        tokio::try_join!(is_last, is_ours, bucket.check_conditions(), bucket.protection().map(Ok))?;
        let claim = claim_after(shard, &previous.manifest);
        let generation = claim.generation;
        *last_claim = Some(generation);
        let claimed = shard.bucket.publish(&previous, claim).await?;
        // Should the manifest be lost, this is how the replica knows this generation's objects for its own.
        let manifest = claimed.manifest.clone();
        shard.blocking(|shard| shard.change_layers(None, |it| it.manifest = manifest)).await?;
        tracing::info!("uploading for shard {} in generation {}", shard.number, generation.0);
        METRICS.generation.set(generation.0 as i64);

        let (checkpoints, to_reach) = mpsc::channel(CHECKPOINTS_QUEUED_MAX);
        let (amendments, to_make) = mpsc::channel(1);
        self.tenure.send_replace(Some(Tenure { generation, checkpoints, amendments }));
        let merger = Merger::default();
        tokio::select! {
            ended = publish::run(shard, claimed, to_reach, to_make, &merger) => ended,
            never = merger.run(shard) => match never {},
            ended = sweep::run(shard, generation, || sweep::layers(shard, generation), || shard.layers().oldest()) => ended,
            ended = trim::run(shard) => ended,
            never = report_twin(shard, is_from_twin) => match never {},
            never = spare::keep(shard) => match never {},
            never = keep_records(shard) => match never {},
            ended = self.replace_makeshifts() => Err(ended),
            other = until_another_bucket(shard) => Err(other),
        }
    }

    /// Adopts each new manifest, and returns the last one when it is time to take over.
    async fn follow(&self, patience: &mut Duration) -> Result<Stored> {
        let shard = &self.shard;
        let mut latest = Stored::default();
        let mut silent_since: Option<Instant> = None;
        let mut progressed = Instant::now();
        let mut lacking_since: Option<Instant> = None;
        let mut isolation = Isolation::default();
        loop {
            let found = self.read_or_put_back().await?;
            check_fit(&found.manifest, &shard.config.cluster)?;
            if found.manifest.revision != latest.manifest.revision {
                (silent_since, progressed) = (None, Instant::now());
            }
            latest = found;
            let position = latest.manifest.position;
            shard.health.update(|status| status.bucket = status.bucket.map(|it| it.max(position)));

            let uploader = self.uploader(&latest.manifest);
            let is_ours = uploader.as_ref().is_none_or(|member| member.name == shard.config.name);
            if let Some(member) = uploader.filter(|_| !is_ours)
                && let Some(status) = status_of(shard, &member).await
                && status.state == State::Up
            {
                isolation.see(&status, shard.applied());
                (silent_since, *patience) = (None, PATIENCE_MIN);
                shard.health.clear(Concern::Upload);
            } else {
                silent_since.get_or_insert_with(Instant::now);
            }
            if shard.layers().own_changes().next().is_none() {
                progressed = Instant::now();
            }
            let takes_over = is_ours
                || silent_since.is_some_and(|since| since.elapsed() > *patience)
                || lacking_since.is_some_and(|since| since.elapsed() > LOSS_PATIENCE)
                || isolation.has_lasted()
                || progressed.elapsed() > PATIENCE_MAX;
            let takes_over = takes_over && !crate::layout::has_moved(shard).await;
            match self.adopt(&latest.manifest, !takes_over).await? {
                Adoption::Done if takes_over => return Ok(latest),
                Adoption::Done => lacking_since = None,
                Adoption::Early => {}
                Adoption::Lacking(layers) => {
                    if !layers.iter().all(|it| shard.health.losses.contains(it.layer.id)) {
                        // There is a newer manifest, which does without them.
                        lacking_since = None;
                    } else if takes_over {
                        check_not_swept(shard, &latest).await?;
                        if timeout(LOSS_PATIENCE, self.ingest.flush(position)).await.is_ok() {
                            self.stand_in_for(layers, &latest).await?;
                        }
                    } else {
                        lacking_since.get_or_insert_with(Instant::now);
                    }
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn stand_in_for(&self, lost: Vec<Published>, latest: &Stored) -> Result<()> {
        let (shard, mut stand_ins) = (&self.shard, StandIns::after(latest));
        *self.stood_in.lock() = Generation(latest.manifest.generation.0 + 1);
        for lost in lost {
            let layer = repair::stand_in(shard, &lost.layer).await?;
            stand_ins.upload(shard, lost, layer).await?;
        }
        stand_ins.publish(shard).await
    }

    /// Stand-ins begin a new generation, so this ends the uploader's turn. It takes the next one itself.
    async fn replace_makeshifts(&self) -> anyhow::Error {
        let shard = &self.shard;
        loop {
            let lost = repair::unconfirmed(shard, repair::until_makeshifts(shard).await).await;
            if lost.is_empty() {
                continue;
            }
            let replace = async {
                let latest = shard.bucket.manifest(shard.number).await?;
                own_manifest(shard).await?;
                self.stand_in_for(lost, &latest).await
            };
            match replace.await {
                Err(error) if !error.is::<Deposed>() => {
                    tracing::warn!("cannot stand in for lost layers: {error:#}")
                }
                _ => return Deposed.into(),
            }
        }
    }

    /// A lost manifest is left to a replica that has a later one, or else to its uploader, for as
    /// long as that answers.
    async fn read_or_put_back(&self) -> Result<Stored> {
        let (shard, mut heard_at) = (&self.shard, Instant::now());
        loop {
            let read = shard.bucket.manifest(shard.number).await;
            let Err(error) = &read else { return read };
            let Some(vacancy) = Unreadable::vacancy_of(error) else { return read };
            let known = shard.layers().catalog.manifest.clone();
            let uploader = self.uploader(&known).map(|member| member.name);
            for member in replicas(shard).filter(|member| member.name != shard.config.name) {
                let status = status_of(shard, &member).await.filter(|it| it.consumed.is_some());
                let Some(Status { archived, state, .. }) = status else {
                    continue;
                };
                let is_uploader = uploader == Some(member.name) && state == State::Up;
                if archived > Some(known.position)
                    || archived == Some(known.position) && is_uploader
                {
                    heard_at = Instant::now();
                    shard.health.report(Concern::Upload, error.to_string());
                }
            }
            if heard_at.elapsed() > PATIENCE_MIN {
                let why = format!(
                    "{} is lost, and cannot be written from here",
                    manifest_path(shard.number)
                );
                put_back::run(shard, vacancy.into()).await.context(why)?;
            } else {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Before anyone has claimed a shard, it is its first replica's.
    fn uploader(&self, manifest: &Manifest) -> Option<Member> {
        replicas(&self.shard)
            .find(|member| manifest.revision == 0 || member.name == manifest.uploader)
    }

    /// Reads from the manifest's layers in place of own ones.
    async fn adopt(&self, manifest: &Arc<Manifest>, warm_up_first: bool) -> Result<Adoption> {
        let shard = &self.shard;
        let mut catalog = shard.layers().catalog.clone();
        ensure!(
            manifest.revision >= catalog.manifest.revision,
            "the bucket's manifest is older than one that was in it before; is this the right bucket?"
        );
        if !lineage::is_ours(shard, manifest).await? {
            let known = shard.layers();
            let waits = || known.own_changes().next().is_some() && eviction::is_stuck(shard);
            if eviction::is_backlog_too_large(shard, &known) || waits() {
                match shard.health.has(Concern::LastCopy) {
                    true => shard.stranded.cancel(),
                    false => shard.rebuild("the disk is full, and the bucket is ahead"),
                }
            }
            return Ok(Adoption::Early);
        }
        if (manifest.revision, manifest.origin)
            == (catalog.manifest.revision, catalog.manifest.origin)
        {
            return Ok(Adoption::Done);
        }
        let has_more_stripes =
            !manifest.shards_in(&shard.config.cluster).is_multiple_of(shard.shards());
        if manifest.position < catalog.manifest.position || has_more_stripes {
            ensure!(lineage::is_log_kept_from(&shard.config, manifest.position).await, OLDER_COPY);
            shard.rebuild("the manifest was lost, and another replica has put back an earlier one");
            return Ok(Adoption::Early);
        }
        // The older layers may take a new replica hours, and a takeover must not wait for those.
        let known = shard.layers();
        let is_new = |it: &Published| !known.contains(it.layer.id) && !shard.disk.has(&it.layer);
        catalog.adopt(manifest.clone());
        let next = Arc::new(known.with(catalog));
        shard.eviction.expect(&next);
        let mut warmed = cache::heirs_to_keep(shard, &next);
        warmed.retain(|it| warm_up_first && is_new(it));
        let ids: HashSet<_> = warmed.iter().map(|it| it.layer.id).collect();
        let others = manifest.layers.iter().filter(|it| is_new(it) && !ids.contains(&it.layer.id));
        let others = Vec::from_iter(others.cloned());
        let others = async {
            match warm_up_first {
                true => cache::check_heirs(shard, next.clone(), others).await,
                false => repair::unconfirmed(shard, others).await,
            }
        };
        let ((), mut absent) =
            tokio::join!(cache::warm_up(shard, warmed.clone(), None, drop), others);
        warmed.retain(is_new);
        absent.extend(repair::unconfirmed(shard, warmed).await);

        let mut lacking = Vec::new();
        for published in absent {
            let is_lost_image = published.layer.kind == LayerKind::Images
                && shard.health.losses.contains(published.layer.id);
            // Where it cannot be made, this replica has no such pages to keep. The shard still
            // needs an uploader.
            if !is_lost_image || !repair::remake(shard, &published.layer).await? && warm_up_first {
                lacking.push(published);
            }
        }
        if !lacking.is_empty() {
            return Ok(Adoption::Lacking(lacking));
        }
        let manifest = manifest.clone();
        shard
            .blocking(|shard| shard.change_layers(None, |catalog| catalog.adopt(manifest)))
            .await?;
        shard.health.clear(Concern::LastCopy);
        Ok(Adoption::Done)
    }
}

/// Just before each claim. A replica that was emptied or cut off has nothing else by which to know an
/// old manifest.
async fn check_not_swept(shard: &Shard, claimed: &Stored) -> Result<()> {
    let swept = Swept::list(&shard.bucket, shard.number).await;
    // Its uploader may have gone on since it was read, and then the claim fails by itself.
    if swept.check(&claimed.manifest).is_err() {
        swept.check(&*manifest_of(shard, shard.number).await?)?;
    }
    Ok(())
}

fn claim_after(shard: &Shard, previous: &Manifest) -> Manifest {
    Manifest {
        origin: previous.origin.owned_by(shard.config.cluster.owner()),
        revision: previous.revision + 1,
        generation: Generation(previous.generation.0 + 1),
        uploader: shard.config.name.clone(),
        shards: previous.shards_in(&shard.config.cluster),
        ..previous.clone()
    }
}

/// Two processes with one name depose each other again and again, so the report lasts while both run.
async fn report_twin(shard: &Shard, has_met_one: bool) -> Infallible {
    if has_met_one {
        let name = &shard.config.name;
        let problem = format!(
            "another process uploads as {name} too; on the machine that it was moved from, run \
             \"systemctl disable --now tidemark-{name}\""
        );
        shard.health.report(Concern::Twin, problem);
    }
    sleep(TWIN_REPORTED_FOR).await;
    shard.health.clear(Concern::Twin);
    std::future::pending().await
}

/// An uploader would otherwise notice only in its next round, and commits would be taken meanwhile.
async fn until_another_bucket(shard: &Arc<Shard>) -> anyhow::Error {
    loop {
        sleep(RECORDS_INTERVAL).await;
        let published = shard.layers().catalog.manifest.revision;
        let Ok(found) = manifest_of(shard, shard.number).await else { continue };
        if found.revision < published {
            return Deposed.into();
        }
        if found.revision >= shard.layers().catalog.manifest.revision
            && let Err(error) = lineage::is_ours(shard, &found).await
            && error.is::<OtherHistory>()
        {
            return error;
        }
    }
}

/// The bucket's manifest, or [`Deposed`] if this uploader did not write it. The generation does not
/// say, since an older copy of the bucket has it too, and so may another history.
pub async fn own_manifest(shard: &Shard) -> Result<Arc<Manifest>> {
    Ok(own_stored(shard).await?.manifest)
}

async fn own_stored(shard: &Shard) -> Result<Stored> {
    let known = shard.layers().catalog.manifest.clone();
    let stored = shard.bucket.manifest(shard.number).await?;
    let found = &stored.manifest;
    check_fit(found, &shard.config.cluster)?;
    ensure!(found.generation == known.generation, Deposed);
    if (found.revision, found.origin) != (known.revision, known.origin) {
        // A round has ended meanwhile, or is about to. Beside another's manifest none can.
        let published = async {
            while shard.layers().catalog.manifest.revision < found.revision {
                sleep(PUBLISHED_POLL_INTERVAL).await;
            }
        };
        ensure!(found.revision > known.revision, Deposed);
        timeout(PUBLISHED_WITHIN, published).await.map_err(|_| Deposed)?;
    }
    Ok(stored)
}

/// Gives the bucket its deed and its record of restores, whenever it is without one. It also
/// notices when versioning is turned on or off.
async fn keep_records(shard: &Shard) -> Infallible {
    loop {
        let mend =
            || async { write_records(shard).await.context("cannot mend the bucket's records") };
        shard.health.persevere(RECORDS_INTERVAL, mend).await;
        sleep(RECORDS_INTERVAL).await;
        shard.bucket.protection().await;
    }
}

async fn write_records(shard: &Shard) -> Result<()> {
    let (cluster, store) = (&shard.config.cluster, shard.bucket.store());
    // A deed says that every shard has had a manifest.
    if shard.bucket.get(&node::deed::KEY.into()).await.is_none()
        && all_manifests(shard).await?.iter().all(|it| it.revision > 0)
    {
        node::deed::write(store, cluster.owner()).await?;
        node::lending::Lender::new(shard.bucket.store.clone(), cluster.owner()).mend_deed().await?;
    }
    if shard.number == 0 && cluster.epoch > Epoch::default() {
        let published = archived(shard).await?;
        let rest = archive_log(shard, published..shard.applied().max(published));
        Restores::mend(store, cluster.epoch, published, rest, own::store(shard)).await?;
    }
    Ok(())
}

/// Runs count without a manifest, so none may be put in a bucket that another history has gone on in.
async fn archive_log(shard: &Shard, range: Range<Lsn>) -> Result<()> {
    let put = |path, bytes: Vec<u8>, room| own::write(shard, path, bytes.into(), room);
    let note_bare = |run: &archive::Run| shard.bucket.own_bare_runs.lock().push(run.clone());
    let seams = Vec::from_iter(shard.layers().own_changes().map(|layer| layer.span.end));
    archive::upload_with(&shard.config, range, &seams, note_bare, put).await
}

pub fn check_fit(manifest: &Manifest, cluster: &ClusterConfig) -> Result<()> {
    manifest.check_cluster(cluster)?;
    Ok(cluster.epoch.require("the bucket", manifest.epoch)?)
}

pub fn not_the_uploader() -> Refusal {
    Refusal::Unavailable("it is not the uploader".into())
}

/// How far the log is in the bucket.
pub async fn archived(shard: &Shard) -> Result<Lsn> {
    Ok(manifest_of(shard, 0).await?.position)
}

pub async fn is_another_replica_up(shard: &Shard) -> bool {
    let others = replicas(shard).filter(|member| member.name != shard.config.name);
    let statuses =
        futures::future::join_all(others.map(async |it| status_of(shard, &it).await)).await;
    statuses.into_iter().flatten().any(|status| status.state == State::Up)
}

fn replicas(shard: &Shard) -> impl Iterator<Item = Member> {
    shard.config.cluster.nodes().replicas(shard.number).into_iter()
}

pub async fn status_of(shard: &Shard, member: &Member) -> Option<Status> {
    node::admin::status_of(&shard.config.cluster, member, STATUS_TIMEOUT).await.ok()
}

/// The newest manifest of every shard that is in service, in order. This one's is the one that it has adopted.
pub async fn all_manifests(shard: &Shard) -> Result<Vec<Arc<Manifest>>> {
    let read = |number| async move {
        match number == shard.number {
            true => Ok(shard.layers().catalog.manifest.clone()),
            false => manifest_of(shard, number).await,
        }
    };
    split::read_all(&shard.config.cluster, read, |it| it).await
}

pub async fn manifest_of(shard: &Shard, number: u32) -> Result<Arc<Manifest>> {
    let manifest = shard.bucket.manifest(number).await?.manifest;
    check_fit(&manifest, &shard.config.cluster).map(|()| manifest)
}
