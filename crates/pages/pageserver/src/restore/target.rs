//! Finds the position that a copy is to be made at, and what the manifests were there.

use anyhow::{Context, Result, ensure};
use base::{LogEnd, Lsn};
use futures::TryStreamExt;
use pageclient::Stripe;
use pgformat::record::{Record, Rmgr};
use pgformat::state::{AUTO_CONF_TAG, Timestamp};
use pgformat::wal::Scanner;

use super::Survey;
use crate::hindsight::{Hindsight, Marking};
use crate::layer_map::{Catalog, LayerMap};
use crate::ledger::{Mark, Until};
use crate::manifest::Manifest;
use crate::read::Reader;
use crate::{archive, retention, unmarked};

/// Beyond about this age of the oldest transaction id, `ALTER SYSTEM` takes none, and so has no commit.
const STAMPED_AGE_MAX: u64 = (1 << 31) - 41_000_000;

#[derive(Clone, Copy, Debug)]
pub enum Target {
    Position(Lsn),
    /// The last commit before the first that is stamped later, and what was prepared by then.
    Time(Timestamp),
}

impl Survey {
    /// The end of the last record that belongs to the target. In a branch that includes its seal.
    pub async fn position_of(&self, target: Target) -> Result<Lsn> {
        let found = self.locate(target).await?;
        match self.cluster.query.sealed_position.filter(|sealed| found < *sealed) {
            Some(sealed) => self.locate(Target::Position(sealed)).await,
            None => Ok(found),
        }
    }

    async fn locate(&self, target: Target) -> Result<Lsn> {
        let manifest = &self.shards[0].1.manifest;
        let until = match target {
            Target::Position(position) => position.into(),
            Target::Time(time) => Until { position: Lsn::MAX, time },
        };
        let read = |reader: &Reader| match target {
            Target::Position(position) => reader.ledger(position.min(manifest.position)),
            Target::Time(time) => reader.ledger_at_first_coming(time),
        };
        let (in_layers, marking, unmarked_until) = match manifest.layers.is_empty() {
            true => (self.genesis, Marking::Unproven, Lsn::ZERO),
            false => {
                let ledger = self.read(0, manifest, read).await?;
                (ledger.log_end, ledger.marking, ledger.unmarked_until)
            }
        };
        let is_in_layers = in_layers.end < manifest.position || in_layers.end == until.position;
        let found = match (is_in_layers, target) {
            (true, Target::Position(_)) => Some(in_layers.end),
            (true, Target::Time(time)) => {
                self.check_came_once(time, in_layers, marking).await?;
                Some(in_layers.end)
            }
            (false, _) => self.find_in_log(in_layers, marking, until, None).await?,
        };
        if let (Target::Time(time), Some(found), false) =
            (target, found, manifest.layers.is_empty())
        {
            self.check_unmarked(time, found, unmarked_until).await?;
        }
        let oldest =
            self.shards.iter().map(|(_, it)| it.manifest.oldest()).fold(self.genesis.end, Lsn::max);
        let earliest = self.cluster.query.earliest_position.unwrap_or_default();
        let oldest = oldest.max(earliest);
        let found =
            found.filter(|found| (oldest..=until.position).contains(found)).with_context(|| {
                format!(
                    "the bucket does not reach to there; it holds {oldest} to {}, and \"tidemark \
                 checkpoint\" brings it up to date",
                    self.reach
                )
            })?;
        match target {
            Target::Position(_) => Ok(found),
            Target::Time(time) => self.last_stamped(time, oldest, found).await,
        }
    }

    /// Of the log before the next commit, which ends at `end`, the part that is known to be from before `time`.
    ///
    /// The rest may be from long after it, and not all of it waits for a commit: `DROP DATABASE`, `setval`
    /// and `ALTER SYSTEM` take effect at once.
    async fn last_stamped(&self, time: Timestamp, oldest: Lsn, end: Lsn) -> Result<Lsn> {
        let manifest = &self.shards[0].1.manifest;
        // A cluster that was made by a restore has no log from before its last layer's end.
        let oldest = oldest.max(self.runs.iter().map(|it| it.range.start).min().unwrap_or(oldest));
        let at_last_commit = |reader: &Reader| {
            let ledger = reader.ledger(end.min(manifest.position))?;
            match ledger.last_commit_end() {
                Some(commit) => reader.ledger(commit.max(oldest).min(ledger.position())),
                None => Ok(ledger),
            }
        };
        let (from, mut marking, mut unmarked_until, xid_age) = match manifest.layers.is_empty() {
            true => (self.genesis, Marking::Unproven, Lsn::ZERO, 0),
            false => {
                let ledger = self.read(0, manifest, at_last_commit).await?;
                (ledger.log_end, ledger.marking, ledger.unmarked_until, ledger.state.xid_age())
            }
        };
        let (mut scanner, mut stamped) = (Scanner::new(self.cluster.id, from), from.end);
        let (mut last_commit, mut setting) = (from.end, Lsn::ZERO);
        let pieces = archive::read(&*self.store, from.end..end).await.with_context(|| {
            format!(
                "the last commit before that time ends at {}; give that position instead",
                from.end
            )
        });
        let mut pieces = Box::pin(pieces?);
        while let Some(piece) = pieces.try_next().await? {
            let mut bytes = &piece[..];
            while let Some(record) = scanner.next(&mut bytes)? {
                let parsed = Record::parse(&record)?;
                let stamp = Timestamp::of_commit(&parsed).or(Timestamp::of_two_phase(&parsed));
                if stamp.is_some_and(|stamp| stamp <= time) {
                    stamped = record.end;
                }
                let mark = Mark::of_commit(&parsed);
                marking.pass(mark.unwrap_or(Mark::Unknown), Timestamp::is_boot(&parsed));
                if mark.is_some() {
                    last_commit = record.end;
                    if marking == Marking::Unproven {
                        unmarked_until = record.end;
                    }
                } else if parsed.rmgr == Rmgr::Xlog && parsed.main_data.starts_with(AUTO_CONF_TAG) {
                    setting = record.end;
                }
            }
        }
        if setting > stamped {
            // The releases that do not mark their commits are those whose ALTER SYSTEM has none.
            let newest = self.read(0, manifest, |reader| reader.ledger(manifest.position)).await;
            let until = newest.map_or(Lsn::ZERO, |it| it.unmarked_until).max(unmarked_until);
            ensure!(
                until < last_commit && xid_age < STAMPED_AGE_MAX,
                "the log cannot tell whether an ALTER SYSTEM came before that time; give --to \
                 {setting} for the same rows with that setting, or {stamped} without it"
            );
        }
        Ok(stamped)
    }

    /// Later layers may be damaged, which may be why an earlier time is wanted. The log tells as much.
    async fn check_came_once(
        &self,
        time: Timestamp,
        first: LogEnd,
        marking: Marking,
    ) -> Result<()> {
        let manifest = &self.shards[0].1.manifest;
        let read = |reader: &Reader| {
            let last = reader.ledger(manifest.position)?;
            Ok((last.log_end, reader.hindsight(time, first.end, marking, &last)?))
        };
        let in_layers = self.read(0, manifest, read).await;
        let (from, hindsight) =
            in_layers.unwrap_or((first, Hindsight::new(time, first.end, marking)));
        let until = Until { position: Lsn::MAX, time };
        self.find_in_log(from, marking, until, Some(hindsight)).await.map(drop)
    }

    /// If the newest ledger is damaged, the later log has been read, and `until` is as far as is left.
    async fn check_unmarked(&self, time: Timestamp, position: Lsn, until: Lsn) -> Result<()> {
        let manifest = &self.shards[0].1.manifest;
        let last = self.read(0, manifest, |reader| reader.ledger(manifest.position)).await;
        let until = last.map_or(until, |it| it.unmarked_until);
        if until <= manifest.oldest() {
            return Ok(());
        }
        let layers = LayerMap::new(Catalog { manifest: manifest.clone(), own: Vec::new() });
        let unmarked = layers.changes_between(layers.oldest(), until).cloned().collect();
        let stamps = unmarked::gather(unmarked, |layer| {
            self.read(0, manifest, move |reader| reader.stamps(layer.span))
        });
        let stamps = stamps.await.with_context(|| {
            format!(
                "that time is at {position}, but the log from before the upgrade cannot tell \
                 whether it came twice; give that position instead"
            )
        })?;
        self.read(0, manifest, |reader| reader.check_unmarked(time, position, &stamps, until)).await
    }

    /// `None` if the archive ends first. For a time, that is unless it has a later commit.
    async fn find_in_log(
        &self,
        from: LogEnd,
        mut marking: Marking,
        until: Until,
        mut hindsight: Option<Hindsight>,
    ) -> Result<Option<Lsn>> {
        let (mut scanner, mut end) = (Scanner::new(self.cluster.id, from), from.end);
        let scan = async {
            let mut pieces = Box::pin(archive::read(&*self.store, from.end..self.reach).await?);
            while let Some(piece) = pieces.try_next().await? {
                let mut bytes = &piece[..];
                while let Some(record) = scanner.next(&mut bytes)? {
                    let parsed = Record::parse(&record)?;
                    let mark = Mark::of_commit(&parsed).unwrap_or(Mark::Unknown);
                    if record.end > until.position {
                        return Ok(true);
                    } else if hindsight.is_some() || until.excludes(record.end, mark.commit()) {
                        hindsight.get_or_insert(Hindsight::new(until.time, end, marking)).see(
                            record.end,
                            mark,
                            Timestamp::is_boot(&parsed),
                        );
                    } else {
                        end = record.end;
                        marking.pass(mark, Timestamp::is_boot(&parsed));
                    }
                }
            }
            anyhow::Ok(false)
        };
        let is_passed = scan.await;
        hindsight.iter().try_for_each(Hindsight::verdict)?;
        let is_passed = match &hindsight {
            None => is_passed?,
            Some(Hindsight { position, .. }) => is_passed.map(|_| true).with_context(|| {
                format!(
                    "that time is at {position}, but the later log cannot tell whether it came \
                     again; give that position instead"
                )
            })?,
        };
        Ok(Some(end).filter(|end| is_passed || *end == until.position))
    }

    /// With as little history as it takes to read `from` there on.
    pub(super) async fn manifest_at(
        &self,
        number: usize,
        from: Lsn,
        position: Lsn,
    ) -> Result<Manifest> {
        let mut manifest = self.rewound(number, self.cluster.epoch, position)?;
        if manifest.layers.is_empty() {
            return Ok(manifest);
        }
        let ledger =
            self.read(number, &manifest, |reader| reader.ledger(manifest.position)).await?;
        let lifetimes = &ledger.relations.lifetimes;
        let layers = LayerMap::new(Catalog { manifest: manifest.clone().into(), own: Vec::new() });
        let holds = |stripe: Stripe| stripe.shard(manifest.shards) as usize == number;
        let oldest = retention::oldest_position(&layers, lifetimes, from, holds);
        let needed = retention::needed_layers(&layers, lifetimes, oldest);
        manifest.layers.retain(|published| needed.contains(&published.layer.id));
        Ok(manifest)
    }
}
