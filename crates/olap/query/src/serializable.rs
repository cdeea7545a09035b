//! The position of a serializable transaction. The primary knows nothing of what is read here, so
//! only a safe position will do: one that no later commit can put out of every serial order.

use tokio::time::{Instant, timeout_at};
use types::{Result, SqlState};

use crate::choice::Choice;
use crate::positions::Positions;
use crate::reading::Reading;

impl Positions {
    /// The same if it is safe. Otherwise the next that is, unless the client has named its own.
    pub async fn safe(&self, choice: Choice, first: Reading, deadline: Instant) -> Result<Reading> {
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
}
