//! `tidemark backup`: a copy of what a restore needs, which the next backup brings up to date.
//!
//! Objects never change, so only those that are new, or damaged in the backup, are copied.
//! The [`index`] is replaced once they are all
//! there and a restore from them has been rehearsed, and only then do the old ones go. So a backup that
//! is interrupted leaves the last one whole.

mod index;
mod place;
pub mod readers;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::future::ready;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use base::Lsn;
use bytesize::ByteSize;
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use node::{ClusterConfig, Role, Secret, State};
use object_store::path::Path;
use object_store::{ObjectMeta, PutMode};
use pageclient::Holder;
use pageserver::restore::{
    Backup, COPIES_MAX, Content, Image, Lost, Receipts, Survey, TRANSFERS_MAX, room_for,
};

use crate::cluster_dir::ClusterDir;
use crate::meter::Meter;
use crate::restore::borrowed::BorrowedStore;
use crate::restore::clean_stop;
use crate::{output, positions, preflight, progress, restore, start_logging, status};
use index::Index;
use place::Destination;
pub use place::Place;

#[derive(Args)]
pub struct BackupOptions {
    /// An empty directory or s3://BUCKET/PREFIX, or one with an earlier backup of this cluster
    destination: Place,
    /// Back up a cluster on other machines, given any of its nodes' configuration
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Copy what the bucket has without asking the nodes, although it may lack the last commits
    // It gains a backup of a cluster that has crashed or is out of reach. Off, so that a nightly job does not
    // take a short backup for a whole one. Give it by hand in an outage. See journal/bugs/W85.
    #[arg(long)]
    bucket_only: bool,
    /// Do not read back what earlier backups brought, which finds and replaces what is damaged there
    // It gains a backup whose time follows the changes, not the database. Off, since one rotten object would then
    // spoil every later backup unnoticed. Give it for a large database, on most nights. See journal/bugs/L47.
    #[arg(long)]
    trust_earlier: bool,
}

pub async fn backup(dir: &ClusterDir, options: BackupOptions) -> Result<()> {
    start_logging("error");
    restore::outlast_throttling();
    let (cluster, place) = (dir.load_unless(options.config.as_deref())?, options.destination);
    if let Place::Directory(path) = &place {
        let path = ClusterDir::at(path)?;
        let mut own = dir.homes().into_iter().chain([dir.bucket()]);
        ensure!(!own.any(|it| path.root().starts_with(it)), "{place} is the cluster's own");
    }
    // Such a backup would seem whole, and its tables could not be read.
    preflight::check_readable(&cluster).await?;
    let destination = Destination::open(&place)?;
    let earlier =
        claim(&destination, &cluster).await.with_context(|| format!("cannot use {place}"))?;

    let mut store = None;
    let run = async {
        let is_here = options.config.is_none() && !dir.is_deployed();
        let lock = if is_here { Some(dir.lock().await?) } else { None };
        let stopped_at = if is_here { clean_stop::position(dir)? } else { None };
        let stored = options.bucket_only.then_some(Lsn::ZERO).or(stopped_at);
        if is_here && stored.is_some() {
            store = BorrowedStore::take(dir, &cluster).await?;
        }
        if let Some(end) = stopped_at.filter(|_| !options.bucket_only) {
            clean_stop::require_still_at(&cluster, end).await?;
        }
        drop(lock);
        let committed = match stored {
            Some(position) => position,
            None => until_stored(&cluster).await?,
        };
        update(&cluster, committed, &destination, earlier, options.trust_earlier).await
    };
    let position = run.await;
    if let Some(store) = store {
        store.give_back(dir).await?;
    }
    output(position?)
}

/// Silence does not show that a cluster is stopped, nor a stop that its bucket has every commit.
pub async fn until_stored(cluster: &ClusterConfig) -> Result<Lsn> {
    // This fails if they refuse the configuration, which must not pass for their being down.
    restore::voters::census(cluster, Default::default()).await?;
    let mut nodes = status::ask_nodes(cluster).await.into_iter();
    ensure!(
        nodes.any(|(member, it)| member.role != Role::Store && it.state != State::Down),
        "the cluster does not answer, and its bucket may lack the last commits; start it, or give --bucket-only"
    );
    positions::until_stored(cluster, async |pages, position| Ok(pages.upload(position).await?))
        .await
}

/// For `restore --from`.
pub async fn survey(place: &Place) -> Result<Survey> {
    let store = place.open()?;
    let index = Index::read(&*store).await.with_context(|| format!("cannot use {place}"))?;
    let (index, _) = index.with_context(|| format!("there is no backup in {place}"))?;
    ensure!(index.position.is_some(), "the first backup to {place} has not been completed");
    ensure!(
        Backup::unused_in(&*store).await?.is_some(),
        "{place} has become a cluster's bucket, and may have later commits than the backup that it \
         began as; put it in that cluster's bucket's place, and run \"tidemark restore\""
    );
    let mut survey = index.survey(store).await?;
    survey.cluster.use_tls(index.tls()?);
    Ok(survey)
}

/// Whether the cluster's configuration is known to have had another password at the time of the backup.
pub async fn had_another_password(
    store: &dyn object_store::ObjectStore,
    password: &Secret,
) -> Result<bool> {
    let verifier = Index::read(store).await?.and_then(|(index, _)| index.verifier);
    Ok(verifier.is_some_and(|it| !query::is_verifier_of(&it, password.reveal().as_bytes())))
}

/// Reads all that a restore to any of its positions could need.
pub async fn check(survey: &Survey) -> Result<()> {
    progress("Reading all of the backup.");
    let Image { contents, .. } = survey.image(std::iter::empty()).await?;
    let read = async |(path, content): (&Path, &Content)| {
        let _room = room_for(content.bytes()).await;
        content.read(survey.store(), path).await.map(|_| content.bytes())
    };
    let mut reads = stream::iter(&contents).map(read).buffer_unordered(COPIES_MAX);
    let (mut meter, mut done, all) =
        (Meter::start(), 0, contents.values().map(Content::bytes).sum());
    while let Some(read) = reads.next().await {
        done += read
            .context("not every position can be restored, until another backup mends this one")?;
        meter.show_bytes(done, all);
    }
    survey.rehearse(survey.reach).await
}

/// What a destination held before this backup.
struct Earlier {
    index: Index,
    condition: PutMode,
    /// Listed before the cluster's bucket is surveyed, so what that does not name is of no later use.
    objects: HashMap<Path, u64>,
}

/// A first backup goes nowhere that holds anything else.
async fn claim(destination: &Destination, cluster: &ClusterConfig) -> Result<Earlier> {
    let store = &*destination.store;
    let found = match Index::read(store).await? {
        Some(found) => found,
        None => {
            let is_other = |it: &ObjectMeta| ready(!destination.is_unfinished(&it.location));
            let is_empty = store.list(None).try_filter(is_other).try_next().await?.is_none();
            ensure!(is_empty, "it holds something other than a backup; give one that is empty");
            let empty = Index::empty(cluster);
            let condition =
                destination.replace(&index::KEY.into(), empty.encode(), PutMode::Create).await?;
            (empty, condition)
        }
    };
    let (index, condition) = found;
    ensure!(index.cluster.owner() == cluster.owner(), "it holds a backup of another cluster");
    let (unused, mut objects) = tokio::try_join!(Backup::unused_in(store), destination.objects())?;
    ensure!(unused.is_some() || index.position.is_none(), "it has become a cluster's bucket");
    let unfinished = objects.extract_if(|path, _| destination.is_unfinished(path));
    node::bucket::delete_all(store, unfinished.map(|(path, _)| path).collect()).await?;
    Ok(Earlier { index, condition, objects })
}

async fn update(
    cluster: &ClusterConfig,
    committed: Lsn,
    to: &Destination,
    mut earlier: Earlier,
    trusts_earlier: bool,
) -> Result<Lsn> {
    let holder = Holder::start(cluster);
    let (mut sizes, mut lost_before) = (earlier.index.sizes.clone(), HashSet::new());
    sizes.retain(|key, size| earlier.objects.get(&Path::from(&**key)) == Some(size));
    let had = Vec::from_iter(sizes.keys().map(|key| Path::from(&**key)));
    sizes.retain(|_, _| trusts_earlier);
    let mut left_out = HashSet::new();
    let (survey, image) = loop {
        let _hold = holder.lasting(holder.confirm().await);
        holder.confirm().await;
        let survey = Survey::take(cluster).await?;
        ensure!(survey.reach >= committed, "the bucket lacks the log from {}", survey.reach);
        survey.check_format().await?;
        if let Some(position) = earlier.index.position {
            let follows =
                async { survey.follows(&earlier.index.survey(to.store.clone()).await?).await };
            ensure!(
                follows
                    .await
                    .context("cannot compare the cluster with the backup that is there")?,
                "the backup that is there reaches {position}, and may have commits that the cluster's \
                 bucket lacks; keep it, and give another destination"
            );
        }
        let mut image =
            survey.image(had.iter().filter(|it| !lost_before.contains(*it)).cloned()).await?;
        // Before the copying, which shows that the bucket with the receipt still had this history.
        // A bucket that takes no writes is all the more in need of a backup.
        match Receipts::add(survey.store(), survey.reach).await {
            Ok(receipts) => image.records.extend([receipts.object()]),
            Err(error) => progress(format_args!(
                "Once the log at {} has expired, the next backup will need a new destination: {error:#}.",
                survey.reach
            )),
        }
        image.contents.retain(|path, _| !left_out.contains(path));
        make_room(to, &image, &mut earlier).await?;
        let new = Vec::from_iter(image.contents.keys().filter(|it| !earlier.index.owns(it)));
        earlier.index.loose.extend(new.into_iter().map(Path::to_string));
        earlier.condition =
            to.replace(&index::KEY.into(), earlier.index.encode(), earlier.condition).await?;
        match copy(&survey, &image, to, &earlier, &mut sizes).await.map_err(|it| it.downcast()) {
            Ok(()) => break (survey, image),
            // It may have expired before the hold took effect. Then the next manifest does without it.
            Err(Ok(Lost(path))) if lost_before.insert(path.clone()) => {}
            Err(Ok(lost @ Lost(_))) => {
                // A table's lost image is replaced by a newer one, so nothing will ever mend it.
                let is_image = matches!(image.contents.get(&lost.0), Some(Content::Extents(_)));
                ensure!(
                    is_image && !survey.at(survey.reach).await?.needs(&lost.0),
                    "{lost} in the cluster's bucket; \"tidemark checkpoint --compact\" may mend it"
                );
                progress(format_args!(
                    "{lost} in the cluster's bucket. The newest rows do without it, but earlier positions may not."
                ));
                left_out.insert(lost.0);
            }
            Err(Err(error)) => return Err(error),
        }
    };
    holder.release().await;

    let mut index = Index::empty(&survey.cluster);
    // Some may have been replaced while they were copied.
    let there =
        Vec::from_iter(earlier.objects.into_keys().chain(sizes.keys().map(|it| Path::from(&**it))));
    sizes.retain(|key, _| image.contents.contains_key(&Path::from(&**key)));
    (index.position, index.sizes) = (Some(survey.reach), sizes);
    index
        .records
        .extend(image.records.iter().map(|(path, it)| (path.to_string(), hex::encode(it))));
    let is_old = |path: &Path| earlier.index.owns(path) && !index.owns(path);
    let old = HashSet::from_iter(there.into_iter().filter(is_old));
    index.loose.extend(old.iter().map(Path::to_string));
    let rehearse = async { index.survey(to.store.clone()).await?.rehearse(survey.reach).await };
    rehearse.await.context("the backup could not be restored")?;
    to.replace(&index::KEY.into(), index.encode(), earlier.condition).await?;

    // With these, the backup can also take the bucket's place.
    let write = |(path, bytes): (_, &bytes::Bytes)| to.put(path, bytes.clone());
    stream::iter(&image.records).map(Ok).try_for_each_concurrent(TRANSFERS_MAX, write).await?;
    if to.is_being_read().await? {
        progress(
            "A restore is reading the last backup, so its objects are left for the next one to delete.",
        );
    } else {
        let deleted = node::bucket::delete_all(&*to.store, old).await;
        deleted.context("the backup is complete, but what it has replaced cannot be deleted")?;
    }
    if let Err(error) = Receipts::note_completion(survey.store()).await {
        progress(format_args!("The alert for an old backup will not know of this one: {error:#}."));
    }
    let bytes = ByteSize(index.sizes.values().sum());
    progress(format_args!("The backup holds the database up to {}, in {bytes}.", survey.reach));
    Ok(survey.reach)
}

/// Deletes what a failed backup left and this one does not need, since that may have filled the disk.
async fn make_room(to: &Destination, image: &Image, earlier: &mut Earlier) -> Result<()> {
    if to.is_being_read().await? {
        return Ok(());
    }
    let Earlier { index, objects, condition } = earlier;
    let left = objects.extract_if(|path, _| {
        index.loose.contains(path.as_ref())
            && !image.contents.contains_key(path)
            && !image.records.contains_key(path)
    });
    let left = HashSet::from_iter(left.map(|(path, _)| path));
    if !left.is_empty() && !to.is_locked() {
        // Only a rival that began earlier may need them. It cannot finish once the index has other bytes.
        index.loose.insert(format!("pages/{:032x}", rand::random::<u128>()));
        *condition = to.replace(&index::KEY.into(), index.encode(), condition.clone()).await?;
    }
    Ok(node::bucket::delete_all(&*to.store, left).await?)
}

/// Copies the objects that `sizes` lacks, and enters each there.
async fn copy(
    survey: &Survey,
    image: &Image,
    to: &Destination,
    earlier: &Earlier,
    sizes: &mut BTreeMap<String, u64>,
) -> Result<()> {
    let new = Vec::from_iter(image.contents.iter().filter(|it| !sizes.contains_key(it.0.as_ref())));
    let absent = new.iter().filter(|it| !earlier.objects.contains_key(it.0)).count();
    let kept = image.contents.len() - absent;
    progress(format_args!("Copying {absent} objects. The backup has {kept} already."));
    let copy = async |(path, content): (&Path, &Content)| {
        let _room = room_for(content.bytes()).await;
        if earlier.objects.contains_key(path) {
            match content.read(&*to.store, path).await {
                Ok(bytes) => return Ok((path.to_string(), bytes.len() as u64)),
                Err(error) => progress(format_args!("In the backup, {error:#}. Copying it again.")),
            }
        }
        let bytes = content.read(survey.store(), path).await?;
        to.put(path, bytes.clone()).await.map(|()| (path.to_string(), bytes.len() as u64))
    };
    let (mut meter, mut done, all) = (Meter::start(), 0, new.iter().map(|it| it.1.bytes()).sum());
    let copy = async |it @ (_, content): (&Path, &Content)| (copy(it).await, content.bytes());
    let mut copies = stream::iter(new).map(copy).buffer_unordered(COPIES_MAX);
    while let Some((copied, bytes)) = copies.next().await {
        sizes.extend([copied?]);
        done += bytes;
        meter.show_bytes(done, all);
    }
    Ok(())
}
