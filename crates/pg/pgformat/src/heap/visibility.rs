//! Whether a version of a row is in the state at a position.
//!
//! The commit status at that position decides. Hint bits reach a pageserver's pages only by chance,
//! inside page images, and nothing orders them against the log, so they are not believed. Freezing
//! is logged, and is.

use super::{Malformed, Tuple};
use crate::state::{ClusterState, Outcome, Xid, XidStatus};

// In the infomask.
const KEY_SHARE_LOCK: u16 = 0x0010;
const EXCLUSIVE_LOCK: u16 = 0x0040;
const LOCK_ONLY: u16 = 0x0080;
const XMIN_FROZEN: u16 = 0x0300;
const XMAX_IS_MULTI: u16 = 0x1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Visibility {
    pub is_visible: bool,
    /// The transaction whose commit could change that without touching the page. No other can.
    pub awaits: Option<Xid>,
}

#[derive(Clone, Copy)]
enum Fate {
    Committed,
    Never,
    Open(Xid),
}

impl Tuple<'_> {
    /// `state` and the tuple's page must be of the same position.
    #[inline]
    pub fn visibility(self, state: &ClusterState) -> Result<Visibility, Malformed> {
        let is_frozen = self.infomask() & XMIN_FROZEN == XMIN_FROZEN;
        let (is_visible, awaits) = match fate(if is_frozen { FROZEN } else { self.xmin() }, state)?
        {
            Fate::Never => (false, None),
            // Until this commits, only the same transaction can have ended the version.
            Fate::Open(creator) => (false, Some(creator)),
            Fate::Committed => match fate(self.ender(state)?, state)? {
                Fate::Committed => (false, None),
                Fate::Never => (true, None),
                Fate::Open(ender) => (true, Some(ender)),
            },
        };
        Ok(Visibility { is_visible, awaits })
    }

    /// The transaction that updated or deleted this version, or [`NONE`].
    #[inline]
    fn ender(self, state: &ClusterState) -> Result<u32, Malformed> {
        if self.xmax() == NONE || is_only_locked(self.infomask()) {
            return Ok(NONE);
        }
        if self.infomask() & XMAX_IS_MULTI == 0 {
            return Ok(self.xmax());
        }
        let members = state.multixact_members(self.xmax());
        let members = members.ok_or(Malformed("a tuple names a multixact that is not known"))?;
        Ok(members.iter().find(|member| member.lock.ends_the_version()).map_or(NONE, |it| it.xid))
    }
}

/// As xmin, it marks a speculative insert that lost the race for its key.
const NONE: u32 = 0;
const FROZEN: u32 = 2;

#[inline]
fn fate(xid: u32, state: &ClusterState) -> Result<Fate, Malformed> {
    let Some(xid) = state.widen(xid) else {
        return Ok(if xid == NONE { Fate::Never } else { Fate::Committed });
    };
    match state.status(xid) {
        XidStatus::Ended(Outcome::Committed) => Ok(Fate::Committed),
        XidStatus::Ended(Outcome::Aborted) => Ok(Fate::Never),
        XidStatus::Undecided if state.is_abandoned(xid) => Ok(Fate::Never),
        XidStatus::Undecided => Ok(Fate::Open(xid)),
        XidStatus::Forgotten => {
            Err(Malformed("a tuple names a transaction that vacuum should have frozen"))
        }
    }
}

/// Whether xmax holds locks and has neither updated nor deleted the tuple.
pub(crate) fn is_only_locked(infomask: u16) -> bool {
    let lock_kind = infomask & (XMAX_IS_MULTI | KEY_SHARE_LOCK | EXCLUSIVE_LOCK);
    infomask & LOCK_ONLY != 0 || lock_kind == EXCLUSIVE_LOCK
}
