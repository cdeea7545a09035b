//! Hands the follower the bucket's cuts, each once it is [vouched](crate::vouched) for.

use std::sync::Arc;

use lake::Cut;
use tokio::sync::watch;
use tokio::time::sleep;

use super::RETRY_PAUSE;
use crate::positions::Positions;

pub type Cuts = watch::Receiver<Option<Arc<Cut>>>;

/// The first comes at once, so that the node has roles and can say what it waits for. No statement reads it yet.
pub fn vouched_cuts(positions: Arc<Positions>) -> Cuts {
    let (mut found, (sender, vouched)) = (positions.lake.follow(), watch::channel(None));
    tokio::spawn(async move {
        while found.changed().await.is_ok() {
            let Some(cut) = found.borrow_and_update().clone() else { continue };
            if sender.borrow().is_none() {
                sender.send_replace(Some(cut.clone()));
            }
            let doubt = positions.vouched.check(&cut).await.err();
            positions.set_doubt(doubt.as_ref().map(|error| format!("{error:#}")));
            if doubt.is_none() {
                sender.send_replace(Some(cut));
            } else {
                sleep(RETRY_PAUSE).await;
                found.mark_changed();
            }
        }
    });
    vouched
}
