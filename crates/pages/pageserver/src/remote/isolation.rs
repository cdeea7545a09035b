//! Whether an uploader that answers its follower is cut off from the safekeepers, or from the store.

use base::Lsn;
use node::Status;

/// The follower asks about once a second, and only after the store has answered it.
const ANSWERS_MAX: u32 = 15;

#[derive(Default)]
pub struct Isolation {
    consumed: Option<Lsn>,
    /// How many in a row have shown it.
    answers: u32,
}

impl Isolation {
    /// `applied` is the follower's.
    pub fn see(&mut self, uploader: &Status, applied: Lsn) {
        let Status { commit, consumed, is_store_away, .. } = *uploader;
        // One that knows of more log than it has applied is only busy, perhaps with a long upload.
        let is_deaf = consumed == self.consumed && commit <= consumed && consumed < Some(applied);
        self.answers = if is_deaf || is_store_away { self.answers + 1 } else { 0 };
        self.consumed = consumed;
    }

    pub fn has_lasted(&self) -> bool {
        self.answers > ANSWERS_MAX
    }
}
