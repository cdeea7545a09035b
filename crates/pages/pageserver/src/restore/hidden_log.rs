//! Which of the runs that a bucket's delete markers hide are of the cluster's history.
//!
//! A run's name does not say. The prefix may have had another cluster, or this one before it went back
//! to a backup, and those used the same epochs and positions. So a hidden run counts only if
//!
//! 1. it was deleted after this history had begun in the bucket, and
//! 2. the log that led to it has the same bytes as ours.

use std::collections::HashMap;
use std::time::SystemTime;

use anyhow::{Context, Result};
use base::Lsn;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use node::bucket::{History, Version, Versions};
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore};

use super::Survey;
use crate::archive::{DOWNLOADS_MAX, Run};
use crate::repair::READ_ATTEMPTS;

pub(super) struct HiddenLog<'a> {
    pub survey: &'a Survey,
    pub store: &'a dyn ObjectStore,
    pub versions: &'a Versions,
    pub histories: &'a HashMap<Path, History>,
}

impl HiddenLog<'_> {
    /// The runs that hold the retained log and lead on from its end, hidden or not.
    pub async fn own_runs(&self) -> Result<Vec<Run>> {
        let survey = self.survey;
        let mut runs = Vec::from_iter(self.ever_written().filter(|it| self.is_hidden(it)));
        runs.retain(|run| run.range.end > survey.oldest().max(run.range.start));
        if runs.is_empty() {
            return Ok(runs);
        }
        let began = self.began().await?;
        runs.retain(|run| self.deleted_at(run) > began);
        runs.extend(survey.runs.iter().cloned());
        loop {
            let chain = self.chain(&mut runs).await?;
            let damaged = self.deleted_for_damage(&chain).await?;
            if damaged.is_empty() {
                return Ok(chain);
            }
            runs.retain(|run| !damaged.contains(&run));
        }
    }

    /// The latest of these: the cluster took the prefix, its epoch was founded, a backup was put there.
    async fn began(&self) -> Result<Option<SystemTime>> {
        let owner = self.survey.cluster.owner();
        let is_ours = |deed: &[u8], _: &[u8]| !node::deed::is_anothers(deed, owner);
        let taken = self.unchanged_since(node::deed::KEY, is_ours).await?;
        let mut founded = Vec::new();
        for ticket in self.survey.restores.last().into_iter().flat_map(|it| it.tickets()) {
            founded.extend(self.unchanged_since(&ticket, |it, last| it == last).await?);
        }
        let put_back = self.survey.backup.as_ref().map(|backup| backup.written);
        Ok(taken.max(founded.into_iter().min()).max(put_back))
    }

    /// An object that was deleted and put back by a copy is as old as its original.
    async fn unchanged_since(
        &self,
        key: &str,
        is_like: impl Fn(&[u8], &[u8]) -> bool,
    ) -> Result<Option<SystemTime>> {
        let (path, mut since, mut last) = (Path::from(key), None, None);
        let history = self.versions.histories(key).await?.remove(&path).unwrap_or_default();
        for version in &history.versions {
            let bytes = self.get(&path, Some(version)).await?;
            if !is_like(&bytes, last.get_or_insert(bytes.clone())) {
                break;
            }
            since = Some(version.last_modified);
        }
        Ok(since)
    }

    /// Takes those of another history out of `runs`. Where two part, the later one is ours.
    async fn chain(&self, runs: &mut Vec<Run>) -> Result<Vec<Run>> {
        let (oldest, published) = (self.survey.oldest(), self.survey.shards[0].1.manifest.position);
        let (mut chain, mut reached) = (Vec::<Run>::new(), oldest);
        loop {
            let has_next = |run: &&Run| run.range.contains(&reached);
            let written = |run| self.versions_of(run).first().map(|it| it.last_modified);
            let candidates = runs.iter().filter(has_next);
            let best = candidates.max_by_key(|it| (!self.is_hidden(it), written(it), it.range.end));
            let Some(next) = best.cloned() else {
                let starts = runs.iter().map(|run| run.range.start);
                match starts.filter(|start| (reached + 1..=published).contains(start)).min() {
                    Some(start) => reached = start,
                    None => return Ok(chain),
                }
                continue;
            };
            match chain.last() {
                Some(last) if !self.leads_to(last, &next).await? => {
                    let stranger = if self.is_hidden(&next) { Some(next) } else { chain.pop() };
                    runs.retain(|run| Some(run) != stranger.as_ref());
                }
                _ => chain.push(next),
            }
            reached = chain.last().map_or(oldest, |last| last.range.end);
        }
    }

    async fn leads_to(&self, last: &Run, next: &Run) -> Result<bool> {
        if !self.is_hidden(last) && !self.is_hidden(next) || last.range.end < next.range.start {
            return Ok(true);
        }
        let ours = (last, self.versions_of(last).first());
        if next.range.start < last.range.end {
            return self.agree(ours, (next, self.versions_of(next).first())).await;
        }
        let Some(deleted_at) = self.deleted_at(next) else { return Ok(true) };
        let was_there = |it: &&Version| it.last_modified <= deleted_at;
        if ours.1.filter(was_there).is_some() {
            return Ok(true);
        }
        // Ours has been put back or archived again since, so it is compared with what `next` followed.
        let end = last.range.end;
        let before = self.ever_written().filter(|it| it.range.start < end && end <= it.range.end);
        let before =
            before.filter_map(|it| Some((self.versions_of(&it).iter().find(was_there)?, it)));
        match before.max_by_key(|(version, _)| version.last_modified) {
            Some((version, run)) => self.agree(ours, (&run, Some(version))).await,
            None => Ok(false),
        }
    }

    /// Where they overlap. One that is damaged shows nothing.
    async fn agree(
        &self,
        one: (&Run, Option<&Version>),
        other: (&Run, Option<&Version>),
    ) -> Result<bool> {
        let start = one.0.range.start.max(other.0.range.start);
        let from = |run: &Run| start.bytes_since(run.range.start) as usize;
        let logs = tokio::try_join!(self.log_of(one.0, one.1), self.log_of(other.0, other.1))?;
        Ok(logs.0.zip(logs.1).is_none_or(|(ours, theirs)| {
            ours[from(one.0)..].iter().zip(&theirs[from(other.0)..]).all(|(a, b)| a == b)
        }))
    }

    /// An operator deletes a run of which no version is whole. Only those are read that a restore
    /// needs or that end a gap, since a stray deletion may have hidden a day of log.
    async fn deleted_for_damage<'a>(&self, chain: &'a [Run]) -> Result<Vec<&'a Run>> {
        let positions = self.survey.shards.iter().map(|(_, stored)| stored.manifest.position);
        let in_layers = positions.fold(Lsn::MAX, Lsn::min);
        let suspects = chain.iter().enumerate().filter(|(at, run)| {
            let ends_gap = chain.get(at + 1).is_none_or(|next| !self.is_hidden(next));
            self.is_hidden(run) && (run.range.end > in_layers || ends_gap)
        });
        let check = async |run: &'a Run| {
            for version in self.versions_of(run) {
                if self.log_of(run, Some(version)).await?.is_some() {
                    return anyhow::Ok(Vec::new());
                }
            }
            Ok(vec![run])
        };
        let checks = Vec::from_iter(suspects.map(|(_, run)| check(run)));
        stream::iter(checks).buffered(DOWNLOADS_MAX).try_concat().await
    }

    /// None if it is damaged.
    async fn log_of(&self, run: &Run, version: Option<&Version>) -> Result<Option<Vec<u8>>> {
        let length = run.range.end.bytes_since(run.range.start) as usize;
        for _ in 0..READ_ATTEMPTS {
            let object = self.get(&run.path, version).await?;
            let log = tokio::task::spawn_blocking(move || zstd::decode_all(&object[..])).await?;
            if let Some(mut log) = log.ok().filter(|log| log.len() >= length) {
                log.truncate(length);
                return Ok(Some(log));
            }
        }
        Ok(None)
    }

    async fn get(&self, path: &Path, version: Option<&Version>) -> Result<Bytes> {
        let version = version.map(|it| it.version_id.clone());
        let options = GetOptions { version, ..GetOptions::default() };
        let read = async { self.store.get_opts(path, options).await?.bytes().await };
        read.await.with_context(|| format!("cannot read {path} in the bucket"))
    }

    fn ever_written(&self) -> impl Iterator<Item = Run> {
        self.histories.keys().filter_map(|path| Run::parse(path, &self.survey.restores))
    }

    fn versions_of(&self, run: &Run) -> &[Version] {
        self.histories.get(&run.path).map_or(&[], |history| &history.versions)
    }

    fn deleted_at(&self, run: &Run) -> Option<SystemTime> {
        self.histories.get(&run.path)?.deleted_at()
    }

    fn is_hidden(&self, run: &Run) -> bool {
        self.deleted_at(run).is_some()
    }
}
