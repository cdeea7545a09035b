//! An object in the bucket that lists the safekeepers, where each last had its log, and a deployment's layout.
//!
//! It is for a node that knows none of those now alive, and for a restore, whose file may name other machines.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base::Epoch;
use node::ClusterConfig;
use node::bucket::SAFEKEEPERS;
use node::layout::Layout;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use quorum::{Report, Roster, Seat};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{Census, Directory, Link};

const FORMAT: u32 = 1;
const STORE_WAIT_MAX: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Signpost {
    format: u32,
    /// A restore begins the editions again.
    epoch: Epoch,
    roster: Roster,
    /// A deployment's latest. Earlier releases pass over it, and leave it out when they write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    layout: Option<Layout>,
}

/// Nothing if no primary has listed them yet, or the store does not answer.
pub(crate) async fn read(cluster: &ClusterConfig) -> Vec<Seat> {
    let reading = async { load(&node::bucket::open(&cluster.store)?).await };
    let Ok(Ok((Signpost { roster, .. }, _))) = timeout(STORE_WAIT_MAX, reading).await else {
        return Vec::new();
    };
    roster.seats().iter().map(|(seat, _)| seat.clone()).collect()
}

/// The roster that is listed for this epoch. It is empty until a primary has listed it.
pub async fn roster(cluster: &ClusterConfig) -> Result<Roster> {
    let read = load(&node::bucket::open(&cluster.store)?).await;
    let (listed, _) = read.context("cannot read the list of safekeepers in the bucket")?;
    Ok(if listed.epoch == cluster.epoch { listed.roster } else { Roster::default() })
}

/// The layout that is listed for this epoch.
pub async fn layout(cluster: &ClusterConfig) -> Result<Option<Layout>> {
    let read = load(&node::bucket::open(&cluster.store)?).await;
    let (listed, _) = read.context("cannot read the list of nodes in the bucket")?;
    Ok(listed.layout.filter(|_| listed.epoch == cluster.epoch))
}

/// Does nothing if the bucket has a newer roster. The list does not say of which history it is, so
/// `check_bucket` comes between reading it and replacing that version.
pub async fn write<F: Future<Output = Result<()>>>(
    cluster: &ClusterConfig,
    roster: &Roster,
    check_bucket: impl Fn(ClusterConfig) -> F,
) -> Result<()> {
    write_seen(cluster, roster, &[], check_bucket).await
}

/// A member keeps the address that is listed, unless it has been `seen` with its log at another.
async fn write_seen<F: Future<Output = Result<()>>>(
    cluster: &ClusterConfig,
    roster: &Roster,
    seen: &[Seat],
    check_bucket: impl Fn(ClusterConfig) -> F,
) -> Result<()> {
    let bucket = node::bucket::open(&cluster.store)?;
    let (key, silent) = (SAFEKEEPERS.into(), "the store does not answer");
    let writing = async {
        loop {
            let (listed, mode) = timeout(STORE_WAIT_MAX, load(&bucket)).await.context(silent)??;
            let mut places = seen.to_vec();
            if listed.epoch == cluster.epoch {
                places.extend(listed.roster.seats().iter().map(|(seat, _)| seat.clone()));
            }
            let roster = roster.relocated(places.iter());
            let ours = cluster.is_deployed().then(|| cluster.latest_layout());
            let theirs = listed.layout.clone().filter(|_| listed.epoch == cluster.epoch);
            let layout = ours.into_iter().chain(theirs).max_by_key(|it| it.number);
            let new = Signpost { format: FORMAT, epoch: cluster.epoch, roster, layout };
            if (listed.epoch, listed.roster.edition()) > (new.epoch, new.roster.edition())
                || listed == new
            {
                return anyhow::Ok(());
            }
            check_bucket(cluster.clone()).await?;
            let put = bucket.put_opts(&key, serde_json::to_vec(&new)?.into(), mode.into());
            match timeout(STORE_WAIT_MAX, put).await.context(silent)? {
                Err(
                    object_store::Error::Precondition { .. }
                    | object_store::Error::AlreadyExists { .. },
                ) => {}
                outcome => return Ok(outcome.map(drop)?),
            }
        }
    };
    writing.await.context("cannot list the safekeepers in the bucket")
}

/// For the primaries, so that a change is recorded though its command has died.
pub async fn keep_up_to_date<F: Future<Output = Result<()>>>(
    cluster: ClusterConfig,
    directory: Directory,
    check_bucket: fn(ClusterConfig) -> F,
) {
    let (mut written, mut placed) = (Roster::default(), Vec::new());
    let mut laid_out = cluster.layout;
    loop {
        let is_news = |census: &Census| {
            let (roster, seen) = sighting(&cluster, census);
            roster != written
                || laid_out != cluster.latest_layout_number()
                || seen.iter().any(|seat| !placed.contains(seat))
        };
        let (roster, seen) = sighting(&cluster, &directory.census_when(is_news).await);
        let number = cluster.latest_layout_number();
        match write_seen(&cluster, &roster, &seen, check_bucket).await {
            Ok(()) => (written, placed, laid_out) = (roster, seen, number),
            Err(error) => {
                tracing::warn!("{error:#}");
                sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

/// The roster to list, and where the members that have their log answer.
fn sighting(cluster: &ClusterConfig, census: &Census) -> (Roster, Vec<Seat>) {
    let seats = || census.roster.seats().iter().map(|(seat, _)| seat);
    let has_log = |seat: &&Seat| census.reports.get(&seat.id).is_some_and(Report::remembers);
    let seen = seats().filter(has_log).map(|seat| Link::to(cluster, seat).seat().clone());
    // Each leader reissues the founders' roster, which is no news.
    let roster = match census.roster.edition().number {
        1 => Roster::of_founders(seats().cloned()),
        _ => census.roster.clone(),
    };
    (roster, seen.collect())
}

/// Also gives the condition on which it may be replaced. One that is damaged lists nobody.
async fn load(bucket: &impl ObjectStore) -> Result<(Signpost, PutMode)> {
    let object = match bucket.get(&SAFEKEEPERS.into()).await {
        Err(object_store::Error::NotFound { .. }) => {
            return Ok((Signpost::default(), PutMode::Create));
        }
        object => object?,
    };
    let version =
        UpdateVersion { e_tag: object.meta.e_tag.clone(), version: object.meta.version.clone() };
    let signpost = serde_json::from_slice(&object.bytes().await?)
        .unwrap_or(Signpost { format: FORMAT, ..Signpost::default() });
    ensure!(
        signpost.format == FORMAT,
        "cannot use {SAFEKEEPERS} in the bucket: its format is {}, and this version reads {FORMAT}",
        signpost.format
    );
    Ok((signpost, PutMode::Update(version)))
}
