//! A safekeeper's directory, and getting its state back after a crash.
//!
//! | File | Holds | Written |
//! |---|---|---|
//! | `control` | the promise, the term history, the roster, the incarnations | before each vote, new leader or new roster |
//! | `start` | where the log begins | when it is trimmed |
//! | `wal/` | the log, as PostgreSQL's segment files, each followed by the [seal](seals) of its last write | and synced before each acknowledgement |
//! | `progress` | how far the log was synced and committed, under which term, the peers' marks, the [scars](scars), and where the seals are, twice | after each sync of the log. It is synced before the acknowledgement, unless a seal stands in for that |
//! | `spare/`, `reserve/`, `*.spare` | blocks for the next segments, and for a [full disk](room) | ahead of need |
//! | `lock` | which imprint is about this directory | at a start that finds none |
//! | `lease-holders-1.json` | the query nodes that may have a [lease](node::holders) | when that changes, and not synced |
//! | `layout-1.json` | a deployment's latest [layout](node::layout), with the epoch | when that changes |
//! | `unproven/` | the log that was [set aside](aside) when `progress` was lost | once, and read only for a restore |
//! | `epoch-N/` | the log and its files, from before a restore | never again, and not read |
//!
//! The [imprint](imprint) is not in the directory, so that it does not go back with it.

mod aside;
mod files;
pub mod fuzz;
mod imprint;
mod lock;
#[cfg(test)]
mod power_cuts;
mod progress;
mod room;
mod scars;
mod seals;
mod segments;
mod store;
mod sums;
mod syncer;
mod writer;

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use base::{ClusterId, Epoch, LogEnd, Lsn};
use node::NodeConfig;
use node::pinned::PinnedPath;
use pgformat::wal::{LOG_PAGE_BYTES, SEGMENT_BYTES, ScanError, page_header, segment_start};
use quorum::{Imprint, Marks, Recovered, Roster, Saved, Seat};
use serde::{Deserialize, Serialize};

use files::NamedFile;
pub use imprint::ImprintFile;
use lock::DirectoryLock;
use progress::Progress;
use seals::{Place, Reach};
use segments::Segments;
pub use store::{BATCH_BYTES, Records, Store, Unreadable, View};
use syncer::Syncer;
use writer::Writer;

const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct Control {
    cluster: ClusterId,
    epoch: Epoch,
    name: String,
    saved: Saved,
}

fn is_only_voter(saved: &Saved) -> bool {
    saved.known.roster.voters().count() == 1
}

/// The writing side of the directory. After any error, the process must end.
pub struct Disk {
    control: Control,
    store: Arc<Store>,
    writer: Writer,
    progress: Progress,
    progress_file: NamedFile,
    syncer: Syncer,
    /// Of the seals that are written now.
    series: u64,
    /// Something has been written that the synced `progress` does not lead to.
    owes_sync: bool,
    /// The end of an append that found no room, and when that was last tried.
    lacks: Option<(Lsn, Instant)>,
    lock: DirectoryLock,
}

impl Disk {
    pub fn format(
        config: &NodeConfig,
        founders: Vec<Seat>,
        start: LogEnd,
        log: impl Iterator<Item = Result<impl AsRef<[u8]>>>,
    ) -> Result<()> {
        let lock = DirectoryLock::take(config)?;
        ensure!(!lock.dir.join("control").exists(), "it is a safekeeper's directory already");
        let mut disk = Disk::empty(config, lock)?;
        disk.restart(start, &blank_preamble(config.cluster.id, start.end))?;
        for bytes in log {
            disk.writer.append(bytes?.as_ref())?;
            disk.sync()?;
        }
        let (flushed, received) = disk.sync()?;
        ensure!(flushed.end == received, "the log's first bytes end inside a record");
        disk.note_progress(flushed, flushed.end, &disk.progress.marks.clone())?;
        disk.syncer.sync()?;
        disk.save(Saved::founder(Roster::of_founders(founders)))?;
        let (file, found) = ImprintFile::open(config, disk.dir())?;
        file.write(found.or(Some(Imprint::of(&disk.control.saved, flushed.end))))
    }

    pub fn open(config: &NodeConfig) -> Result<(Disk, ImprintFile, Recovered)> {
        let open = || {
            let lock = DirectoryLock::take(config)?;
            Segments::at(config.cluster.id, &lock.dir).drop_unfinished_spare()?;
            Disk::open_locked(config, lock)
        };
        // Even the lock's file may need room.
        match PinnedPath::open(&config.dir) {
            Ok(dir) => Segments::at(config.cluster.id, &dir).with_room(open),
            Err(_) => open(),
        }
    }

    fn open_locked(
        config: &NodeConfig,
        lock: DirectoryLock,
    ) -> Result<(Disk, ImprintFile, Recovered)> {
        let mut disk = match files::load::<Control>(&lock.dir.join("control"))? {
            Some(control) => Disk::recover(config, lock, control)?,
            None => {
                tracing::warn!("the directory is empty: joining as a new member");
                Disk::empty(config, lock)?
            }
        };
        // The last run may have died between writing this and syncing it.
        disk.save(disk.control.saved.clone())?;
        disk.store.publish(|view| {
            view.flushed = disk.progress.flushed;
            // No other has cut its log, or could serve what follows some damage.
            if view.was_alone {
                view.checked = Lsn::MAX;
            }
        });
        let (file, imprint) = ImprintFile::open(config, disk.dir())?;
        let recovered = disk.recovered(imprint);
        Ok((disk, file, recovered))
    }

    fn recovered(&self, imprint: Option<Imprint>) -> Recovered {
        let Progress { flushed, commit, marks, .. } = self.progress.clone();
        Recovered { saved: self.control.saved.clone(), flushed, commit, marks, imprint }
    }

    /// For a disk that has lost writes, and whose log after `end` is not the one that was acknowledged.
    pub fn disown_after(&mut self, end: LogEnd) -> Result<Recovered> {
        self.save(Saved { rejoining: true, ..self.control.saved.clone() })?;
        self.truncate(end)?;
        Ok(self.recovered(None))
    }

    /// For a restore, once the epoch has ended: the log that was set aside becomes this member's again, up to `until`.
    pub fn take_back(&mut self, until: Lsn) -> Result<Recovered> {
        let start = self.store.view().start;
        self.sync()?;
        self.store.scars.lock().trim(Lsn::MAX);
        self.cut(start, Lsn::MAX)?;
        self.store.exchange_log(|aside| aside.give_back())?;
        let end = self.adopt_tail(until)?;
        self.cut(end, Lsn::MAX)?;
        Ok(self.recovered(None))
    }

    /// Clears away whatever is left: without the control file it means nothing.
    fn empty(config: &NodeConfig, lock: DirectoryLock) -> Result<Disk> {
        files::replace(&lock.dir, "start", &LogEnd::default())?;
        let saved = Saved::wiped();
        let (cluster, epoch) = (config.cluster.id, config.cluster.epoch);
        let control = Control { cluster, epoch, name: config.name.clone(), saved };
        let mut disk = Disk::new(config, lock, control)?;
        disk.store.aside.discard()?;
        disk.cut(LogEnd::default(), Lsn::MAX)?;
        Ok(disk)
    }

    fn recover(config: &NodeConfig, lock: DirectoryLock, control: Control) -> Result<Disk> {
        ensure!(
            (control.cluster, &control.name) == (config.cluster.id, &config.name),
            "{} belongs to {} of cluster {}; check the configuration",
            config.dir.display(),
            control.name,
            control.cluster
        );
        config.cluster.epoch.require("the safekeeper's directory", control.epoch)?;
        ensure!(
            lock.dir.join("start").exists(),
            "{} has lost its file \"start\"; if the other safekeepers are well, empty it",
            config.dir.display()
        );
        let mut disk = Disk::new(config, lock, control)?;
        let view = disk.store.view();
        let noted = Progress::load(disk.dir().as_ref(), &disk.control.saved)?;
        // Nobody else has cut the log of an only voter, and nobody could give it another.
        let is_unproven = noted.is_none() && !view.was_alone;
        let mut sealed = None;
        if let Some(noted) = noted {
            let flushed =
                if noted.flushed.end > view.start.end { noted.flushed } else { view.start };
            disk.store.take_scars(noted.scars.clone()).context("cannot read the log")?;
            disk.progress = Progress { flushed, commit: noted.commit.max(view.commit), ..noted };
            sealed = disk.sealed_reach(config)?;
        } else {
            // It was synced before the first control file. Without it a torn tail cannot be told
            // from damage, so the cut below may take what was acknowledged.
            tracing::warn!(
                "the file \"progress\" is missing or damaged, or does not fit \"control\", so acknowledged log may be lost; \
                 this safekeeper will not vote or count until it has caught up"
            );
            disk.save(Saved { rejoining: true, ..disk.control.saved.clone() })?;
        }

        let mut end = disk.adopt_tail(Lsn::MAX)?;
        if let Some(Reach { flushed, commit }) = sealed {
            // What cannot be read of it is damaged, and is fetched again.
            end = std::cmp::max_by_key(end, flushed, |it| it.end);
            disk.progress.commit = disk.progress.commit.max(commit);
        }
        if is_unproven && end != view.start {
            let preamble = disk.store.preamble(view.start.end).context("cannot read the log")?;
            disk.store.exchange_log(|aside| aside.keep(end, &view.history))?;
            Writer::begin(disk.store.clone(), view.start, &preamble)?;
            end = view.start;
        }
        disk.cut(end, Lsn::MAX)?;
        tracing::info!("the log runs from {} to {}", view.start.end, end.end);
        Ok(disk)
    }

    /// What was acknowledged with one sync, if `progress` may lack some of that.
    fn sealed_reach(&mut self, config: &NodeConfig) -> Result<Option<Reach>> {
        let flushed = self.progress.flushed.end;
        let place = self.progress.seals.filter(|it| flushed < it.segment + SEGMENT_BYTES);
        let Some(place) = place else { return Ok(None) };
        // Only the process has ended, and the kernel has kept all that it wrote.
        let noted = Imprint::of(&self.control.saved, flushed);
        if ImprintFile::peek(config, self.dir())?.is_some_and(|it| it.vouches_for(noted)) {
            return Ok(None);
        }
        let reach = seals::reach(&self.store.segments, place).context("cannot read the log")?;
        if reach.is_none() {
            tracing::warn!(
                "the end of the file wal/{} is missing or damaged, so acknowledged log may be lost; \
                 this safekeeper will not vote or count until it has caught up",
                pgformat::wal::segment_name(place.segment)
            );
            self.save(Saved { rejoining: true, ..self.control.saved.clone() })?;
        }
        Ok(reach)
    }

    /// Gives the end of the good records that follow the noted ones.
    ///
    /// They were perhaps never synced. After a failed sync they can even be in the kernel's cache alone
    /// and count as clean, so they are written again. In a scar they may be the dead records.
    fn adopt_tail(&self, until: Lsn) -> Result<LogEnd> {
        let (view, mut end) = (self.store.view(), self.progress.flushed);
        while self.store.scars.lock().around(end.end).is_none() {
            match self.store.read(end, end.end + BATCH_BYTES, until) {
                Ok(records) => {
                    self.store.rewrite(&view, end.end, &records.bytes)?;
                    end = records.end;
                }
                Err(Unreadable::Invalid(_) | Unreadable::Foreign(_)) => break,
                Err(error) => return Err(error).context("cannot read the end of the log"),
            }
        }
        Ok(end)
    }

    fn new(config: &NodeConfig, lock: DirectoryLock, control: Control) -> Result<Disk> {
        let store = Arc::new(Store::open(config, &lock.dir)?);
        store.publish(|view| {
            view.history = control.saved.history.clone();
            view.was_alone = is_only_voter(&control.saved);
        });
        let start = store.view().start;
        Ok(Disk {
            progress: Progress {
                flushed: start,
                commit: start.end,
                marks: control.saved.known.marks.clone(),
                scars: Vec::new(),
                seals: None,
            },
            progress_file: NamedFile::open(&lock.dir.join("progress"))?,
            syncer: Syncer::start(NamedFile::open(&lock.dir.join("progress"))?)?,
            control,
            writer: Writer::new(store.clone(), start),
            store,
            series: rand::random(),
            owes_sync: true,
            lacks: None,
            lock,
        })
    }

    pub fn dir(&self) -> &PinnedPath {
        &self.lock.dir
    }

    pub fn store(&self) -> Arc<Store> {
        self.store.clone()
    }

    pub fn save(&mut self, saved: Saved) -> Result<()> {
        // Should the disk lose this write, the term in `progress` must show that.
        (self.control.saved, self.owes_sync) = (saved, true);
        self.store.segments.with_room(|| files::replace(self.dir(), "control", &self.control))?;
        self.lock.check()
    }

    /// The inner error means that the bytes were not valid log, and were dropped. So are the
    /// bytes that were meant to follow them, and those for which the disk [is full](Disk::is_full).
    pub fn append(&mut self, start: Lsn, bytes: &[u8]) -> Result<Result<(), ScanError>> {
        if start != self.writer.received() {
            return Ok(Ok(()));
        }
        if !self.reaches(start + bytes.len() as u64)? {
            return Ok(Ok(()));
        }
        let appended = self.writer.append(bytes);
        if appended.is_err() {
            self.truncate(self.writer.log_end())?;
        }
        Ok(appended)
    }

    fn reaches(&mut self, end: Lsn) -> Result<bool> {
        let reached = room::unless_lacking(self.writer.reach(end))?;
        self.lacks = reached.is_none().then(|| (end, Instant::now()));
        Ok(reached.is_some())
    }

    /// Whether the last append has found no room, and there still is none.
    pub fn is_full(&mut self) -> Result<bool> {
        match self.lacks {
            Some((end, tried)) if tried.elapsed() > FULL_DISK_RETRY_INTERVAL => {
                Ok(!self.reaches(end)?)
            }
            lacks => Ok(lacks.is_some()),
        }
    }

    pub fn pending_bytes(&self) -> usize {
        self.writer.pending_bytes()
    }

    /// Gives the end of the whole records on disk, and the end of the bytes.
    fn sync(&mut self) -> Result<(LogEnd, Lsn)> {
        self.sync_group(self.progress.commit)
    }

    /// As [`Disk::sync`], when the log is known to be committed up to `commit`.
    pub fn sync_group(&mut self, commit: Lsn) -> Result<(LogEnd, Lsn)> {
        self.syncer.check()?;
        if self.writer.pending_bytes() > 0 {
            // With so few voters, no other could mend a sector that has torn within itself.
            let may_seal = !self.control.saved.known.roster.has_few_voters()
                && !self.store.scars.lock().is_growing();
            let claim = may_seal.then(|| self.writer.claim(self.series, commit));
            let place =
                self.writer.sync(claim)?.map(|it| Place { segment: it, series: self.series });
            self.owes_sync |= place.is_none() || place != self.progress.seals;
            self.progress.seals = place.or(self.progress.seals.filter(|_| may_seal));
        }
        self.lock.check()?;
        Ok((self.writer.log_end(), self.writer.received()))
    }

    pub fn truncate(&mut self, end: LogEnd) -> Result<()> {
        // A new leader's first records may fit where the last one's did not.
        self.lacks = None;
        let (_, written) = self.sync()?;
        if end.end < written {
            self.store.add_scar(end, written)?;
            self.cut(end, written)?;
        }
        Ok(())
    }

    pub fn restart(&mut self, start: LogEnd, preamble: &[u8]) -> Result<()> {
        self.truncate(self.writer.log_end())?;
        self.writer = Writer::begin(self.store.clone(), start, preamble)?;
        self.owes_sync = true;
        self.store.trim(start)
    }

    /// After this, no loss of power can make damage to the log before `flushed` look like a torn tail.
    pub fn note_progress(&mut self, flushed: LogEnd, commit: Lsn, marks: &Marks) -> Result<()> {
        let noted = &self.progress;
        if (noted.flushed, noted.commit, &noted.marks) != (flushed, commit, marks) {
            let has_grown = flushed != noted.flushed;
            let (marks, seals) = (marks.clone(), noted.seals);
            self.progress = Progress { flushed, commit, marks, scars: Vec::new(), seals };
            self.write_progress()?;
            if has_grown && std::mem::take(&mut self.owes_sync) {
                self.syncer.sync()?;
            }
        }
        Ok(())
    }

    fn write_progress(&self) -> Result<()> {
        let (term, scars) =
            (self.control.saved.history.leader_term(), self.store.scars.lock().all());
        // Those of all who were ever members would make it long, and so slow to write.
        let marks = self.progress.marks.beyond(&self.control.saved.known);
        let short = Progress { marks, scars: Vec::new(), ..self.progress };
        short.write(&self.progress_file, term, scars, || self.syncer.sync())
    }

    fn cut(&mut self, end: LogEnd, written: Lsn) -> Result<()> {
        // First, or after a crash the cut would be taken for damage.
        (self.progress.flushed, self.progress.seals, self.series) = (end, None, rand::random());
        self.write_progress()?;
        self.syncer.sync()?;
        self.store.cut(end, written)?;
        self.writer = Writer::new(self.store.clone(), end);
        Ok(())
    }
}

/// What a safekeeper's directory holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Memory {
    /// It is empty, or from before the last restore.
    None,
    /// It was found empty, rolled back or without its `progress`, and has not caught up since.
    Rejoining,
    /// All that the member has promised and acknowledged, as far as it can tell.
    Whole,
}

/// Takes no lock. None if there is no such directory, or it is empty.
fn control_in(directory: &Path) -> Result<Option<Control>> {
    match PinnedPath::open(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        opened => {
            let dir = opened.with_context(|| format!("cannot read {}", directory.display()))?;
            files::load(&dir.join("control"))
        }
    }
}

pub fn memory(config: &NodeConfig) -> Result<Memory> {
    Ok(match control_in(&config.dir)? {
        Some(control) if control.epoch < config.cluster.epoch => Memory::None,
        Some(control) if control.saved.rejoining => Memory::Rejoining,
        Some(control) if Progress::load(&config.dir, &control.saved)?.is_none() => {
            Memory::Rejoining
        }
        Some(_) => Memory::Whole,
        None => Memory::None,
    })
}

/// None if the directory is empty.
pub fn cluster_in(directory: &Path) -> Result<Option<base::ClusterId>> {
    Ok(control_in(directory)?.map(|it| it.cluster))
}

/// None if the directory is empty, or not of this cluster.
pub fn epoch(config: &NodeConfig) -> Result<Option<Epoch>> {
    let control = control_in(&config.dir)?;
    Ok(control.filter(|it| it.cluster == config.cluster.id).map(|it| it.epoch))
}

/// The roster that a directory has saved, and how far its log reaches at least. None if it is empty,
/// or not of this cluster and epoch. The safekeeper may be running.
pub fn last_known(config: &NodeConfig) -> Result<Option<(Roster, Lsn)>> {
    let is_ours =
        |it: &Control| (it.cluster, it.epoch) == (config.cluster.id, config.cluster.epoch);
    let control = control_in(&config.dir)?;
    let Some(Control { saved, .. }) = control.filter(is_ours) else { return Ok(None) };
    let flushed = Progress::load(&config.dir, &saved)?.map_or(Lsn::ZERO, |noted| noted.flushed.end);
    Ok(Some((saved.known.roster, flushed)))
}

/// Empties a directory of another epoch. Its log is kept aside, since it may be the only copy of
/// commits that a restore could not reach. The configuration's epoch must be known to be the cluster's.
pub fn set_aside_old_epoch(config: &NodeConfig) -> Result<()> {
    let lock = DirectoryLock::take(config)?;
    let dir = &lock.dir;
    let control = files::load::<Control>(&dir.join("control"))?;
    let is_old = |it: &Control| it.cluster == config.cluster.id && it.epoch != config.cluster.epoch;
    let Some(Control { epoch, .. }) = control.filter(is_old) else { return Ok(()) };
    let aside = dir.join(format!("epoch-{epoch}"));
    fs::create_dir_all(&aside)?;
    // The control file goes last: without it, what is left would be cleared away.
    for name in ["wal", aside::NAME, "start", "progress", "control"] {
        if fs::exists(dir.join(name))? {
            fs::rename(dir.join(name), aside.join(name))?;
            files::sync_directory(&aside)?;
            files::sync_directory(dir)?;
        }
    }
    tracing::warn!("the log from before the restore is kept in {}", aside.display());
    Ok(())
}

/// Stands in for the log between a segment's start and `start`. Stock tools need its page headers.
fn blank_preamble(cluster: ClusterId, start: Lsn) -> Vec<u8> {
    let mut preamble = Vec::new();
    for page in (segment_start(start).0..start.0).step_by(LOG_PAGE_BYTES as usize) {
        preamble.extend(page_header(cluster, Lsn(page), 0));
        preamble.resize(preamble.len().next_multiple_of(LOG_PAGE_BYTES as usize), 0);
    }
    preamble.truncate(start.bytes_since(segment_start(start)) as usize);
    preamble
}
