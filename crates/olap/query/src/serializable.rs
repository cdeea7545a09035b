//! The position of a serializable transaction. The primary knows nothing of what is read here, so
//! only a safe position will do: one that no later commit can put out of every serial order.

use base::Lsn;
use tokio::time::{Instant, timeout_at};
use types::{Result, SqlState};

use crate::choice::Choice;
use crate::positions::Positions;
use crate::reading::Reading;

impl Positions {
    /// The same if it is safe. Otherwise the next that is, unless the client has named its own.
    pub async fn safe(&self, choice: Choice, first: Reading, deadline: Instant) -> Result<Reading> {
        let first = match choice {
            // The running primary's word is good, whichever release made the cut.
            Choice::Latest => first,
            _ if !self.is_safety_in_doubt(&first).await? => first,
            Choice::Available => self.read(Choice::Latest, deadline).await?,
            Choice::Exactly(_) | Choice::AtTime(_) => {
                return Err(SqlState::SERIALIZATION_FAILURE.error(format!(
                    "could not serialize access at {choice}: it is from before the upgrade, and \
                     not known to be safe; read at a later position, or use REPEATABLE READ"
                )));
            }
        };
        if first.view.is_known_safe {
            return Ok(first);
        }
        let position = first.position();
        let found =
            timeout_at(deadline, self.first_safe_from(position)).await.map_err(|_| {
                SqlState::SERIALIZATION_FAILURE.error(format!(
                "could not serialize access: no position from {position} on is known to be safe, \
                 since a serializable transaction that may write is still open or prepared, or the \
                 pageservers are slow; try again, raise tidemark.max_wait, or use REPEATABLE READ"
            ))
            })??;
        match choice {
            _ if found == position => Ok(first),
            Choice::Latest | Choice::Available => self.read(Choice::Exactly(found), deadline).await,
            Choice::Exactly(_) | Choice::AtTime(_) => {
                Err(SqlState::SERIALIZATION_FAILURE.error(format!(
                    "could not serialize access at {choice}: serializable transactions were under \
                     way there; read at {found}, the next safe position, or use REPEATABLE READ"
                )))
            }
        }
    }

    /// A release could note a still earlier one's log as safe, in the very bytes of a note that is
    /// right. Only the cuts tell which release was running.
    async fn is_safety_in_doubt(&self, reading: &Reading) -> Result<bool> {
        let (cut, position) = (&reading.view.start.cut, reading.position());
        if cut.position > Lsn::ZERO {
            return Ok(cut.doubts_safety);
        }
        let next = self.lake.cut_at_or_after(position).await;
        Ok(next.map_err(|error| self.explain(position, error))?.is_some_and(|it| it.doubts_safety))
    }
}
