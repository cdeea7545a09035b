//! All that can refuse a restore. A dry run ends after these, and a restore writes nothing before.

use anyhow::{Result, anyhow};
use base::Lsn;
use logclient::LogReader;
use pageserver::restore::{Lost, Missing, ReplicaDir, Survey};
use quorum::Roster;

use super::{as_client, check_surveyed, with_survivors};
use crate::progress;

/// Any more are only counted.
const NAMED_MAX: usize = 5;

/// What becomes of an object that the newest pages need, and the bucket has lost.
#[derive(Clone, Copy)]
pub struct Losses<'a> {
    pub are_accepted: bool,
    /// These may put it back.
    pub replicas: &'a [ReplicaDir],
    /// Whether objects are read, which finds damage too, or only listed.
    pub are_sought: bool,
}

/// The safekeepers of `roster` have the log from the survey's reach up to `reach`.
pub async fn all(survey: &Survey, reach: Lsn, roster: &Roster, losses: Losses<'_>) -> Result<()> {
    let cluster = &survey.cluster;
    if reach > survey.reach {
        let leads_on = async {
            check_surveyed(survey, reach).await?;
            Ok(LogReader::new(&as_client(cluster), survey.reach).next().await.map(drop)?)
        };
        with_survivors(cluster, roster, leads_on).await?;
    }
    let is_read = losses.are_sought && !losses.are_accepted;
    if is_read {
        progress("Reading all that the newest pages need.");
    }
    let (rehearsed, missing) =
        tokio::join!(survey.rehearse(reach), survey.missing(losses.replicas, is_read));
    rehearsed.map_err(|error| match error.is::<Lost>() {
        true => anyhow!("{error:#}; {}", EARLIER),
        false => error,
    })?;
    if let Some(end) = survey.backup_end().filter(|end| *end > reach) {
        anyhow::ensure!(
            losses.are_accepted,
            "the backup reaches {end}, and its log from {reach} is missing; put that back, or give \
             \"tidemark restore\" --accept-losses to give up those commits"
        );
    }
    let missing = missing?;
    for Missing { path, is_vital, is_on_a_disk } in missing.iter().take(NAMED_MAX) {
        match is_vital {
            true => decide(Lost(path.clone()), losses.are_accepted || *is_on_a_disk)?,
            false => progress(format_args!("{path} is missing. The newest rows do without it.")),
        }
    }
    if missing.len() > NAMED_MAX {
        progress(format_args!("{} more objects are missing.", missing.len() - NAMED_MAX));
    }
    if cluster.store.local.is_none() {
        node::bucket::try_conditions(&*node::bucket::open(&cluster.store)?).await?;
    }
    if survey.deleted_objects() > 0 {
        progress(format_args!("A restore undeletes {} objects.", survey.deleted_objects()));
    }
    Ok(())
}

const EARLIER: &str = "put it back, or try an earlier position with \"tidemark restore --to\"";

pub fn decide(lost: Lost, accepts_losses: bool) -> Result<()> {
    anyhow::ensure!(
        accepts_losses,
        "{lost}; {EARLIER}, or give \"tidemark restore\" --accept-losses to do without it"
    );
    progress(format_args!("{lost}. The pages in it cannot be read until it is put back."));
    Ok(())
}
