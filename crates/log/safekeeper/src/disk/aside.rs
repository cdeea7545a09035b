//! The log of a member that has lost `progress`, kept in `unproven/` until the member has rejoined.
//!
//! Without the scars' checksums nothing tells it from a log in which a lost write has brought a dead
//! primary's records back, so no reader or peer is given any of it. But should most other disks be lost
//! meanwhile, it may be the last copy of some commits, and a restore takes it back.

use std::fs;
use std::io::ErrorKind;

use anyhow::{Context, Result};
use base::{LogEnd, Lsn};
use node::pinned::PinnedPath;
use parking_lot::Mutex;
use quorum::TermHistory;
use serde::{Deserialize, Serialize};

use super::files::{self, sync_directory};

pub const NAME: &str = "unproven";

#[derive(Clone, Serialize, Deserialize)]
struct Extent {
    end: LogEnd,
    history: TermHistory,
}

pub struct Aside {
    home: PinnedPath,
    extent: Mutex<Option<Extent>>,
}

impl Aside {
    pub fn open(home: &PinnedPath) -> Aside {
        let dir = home.join(NAME);
        // A member can do without it, so damage here must not keep it from starting.
        let extent = files::load(&dir.join("extent")).unwrap_or_else(|error| {
            tracing::warn!("{error:#}");
            None
        });
        let extent = extent.filter(|_| dir.join("wal").as_ref().is_dir());
        Aside { home: home.clone(), extent: Mutex::new(extent) }
    }

    /// How far it reaches, without what a leader with this history would cut off.
    pub fn end_in(&self, history: &TermHistory) -> Option<Lsn> {
        self.extent.lock().as_ref().map(|it| it.history.fetchable_by(history, it.end))
    }

    /// Takes the directory `wal`, whose log reaches `end`, unless it holds a longer log already.
    pub(super) fn keep(&self, end: LogEnd, history: &TermHistory) -> Result<()> {
        if self.end_in(history) >= Some(end.end) {
            return Ok(());
        }
        self.discard()?;
        let (dir, extent) = (self.home.join(NAME), Extent { end, history: history.clone() });
        fs::create_dir(&dir).with_context(|| format!("cannot create {}", dir.display()))?;
        files::replace(&dir, "extent", &extent)?;
        self.move_log(&self.home, &dir)?;
        *self.extent.lock() = Some(extent);
        tracing::warn!("the log up to {} is kept in {} meanwhile", end.end, dir.display());
        Ok(())
    }

    /// Puts it in the place of the directory `wal`.
    pub(super) fn give_back(&self) -> Result<()> {
        remove_all(&self.home.join("wal"))?;
        self.move_log(&self.home.join(NAME), &self.home)?;
        self.discard()
    }

    pub fn discard(&self) -> Result<()> {
        self.extent.lock().take();
        remove_all(&self.home.join(NAME))
    }

    fn move_log(&self, from: &PinnedPath, to: &PinnedPath) -> Result<()> {
        fs::rename(from.join("wal"), to.join("wal"))
            .with_context(|| format!("cannot move the log in {}", self.home.display()))?;
        sync_directory(to)?;
        sync_directory(from)
    }
}

fn remove_all(dir: &PinnedPath) -> Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {}", dir.display())),
    }
}
