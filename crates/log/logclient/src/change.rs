//! Asks the leader for other safekeepers, and waits while it makes the change.
//!
//! All that is asked for is saved in the roster, so nothing depends on the asker staying alive.

use std::time::Duration;

use anyhow::{Result, ensure};
use quorum::{MemberId, Note, Roster, Seat, Wish};
use tokio::time::sleep;

use crate::{Census, Directory, Messenger};

const LOOK_INTERVAL: Duration = Duration::from_millis(50);

/// Making it twice is the same as making it once.
#[derive(Clone, Debug, Default)]
pub struct Change {
    pub add: Vec<Seat>,
    pub remove: Vec<MemberId>,
}

impl Change {
    /// None if the roster's goal has this change already.
    fn wish(&self, roster: &Roster) -> Option<Wish> {
        let mut seats: Vec<_> = roster.goal().cloned().collect();
        seats.retain(|seat| !self.remove.contains(&seat.id));
        for new in &self.add {
            if seats.iter().all(|seat| seat.id != new.id) {
                seats.push(new.clone());
            }
        }
        seats.iter().ne(roster.goal()).then(|| Wish { edition: roster.edition(), seats })
    }

    /// Returns once those who were removed are not needed any more. `show` is called meanwhile.
    pub async fn make(
        &self,
        directory: &Directory,
        mut show: impl FnMut(&Census),
    ) -> Result<Roster> {
        let messenger = Messenger::start(directory);
        let (mut granted_in, mut committed_before) = (None, None);
        loop {
            let census = directory.census();
            show(&census);
            let (roster, wish) = (&census.roster, self.wish(&census.roster));
            if let Some(wish) = wish {
                // A leader that dies may take a wish with it. One that lives does not forget.
                ensure!(
                    granted_in != Some(roster.edition().term),
                    "another command has undone this change"
                );
                ensure!(
                    !census.is_confirmed() || !wish.seats.is_empty(),
                    "that would leave no safekeeper"
                );
                messenger.send(Note::Wish(wish));
            } else if census.is_confirmed() {
                granted_in = Some(roster.edition().term);
                if roster.is_settled() {
                    let commit = census.reports.values().map(|report| report.commit).max();
                    let commit = *committed_before.get_or_insert(commit.unwrap_or_default());
                    // A later leader could otherwise have been elected with the roster before.
                    let term = roster.edition().term;
                    if census.majority_has(|it| it.commit >= commit && it.promised == term) {
                        return Ok(census.roster);
                    }
                }
            }
            sleep(LOOK_INTERVAL).await;
        }
    }
}
