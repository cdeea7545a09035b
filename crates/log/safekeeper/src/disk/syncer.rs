//! Syncs the file `progress` on a thread of its own, when asked and while idle.
//!
//! The kernel reports a failed write only once, so nothing else may sync that file.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use anyhow::{Context, Result};

use super::files::NamedFile;

/// The most of the commit position and the peers' marks that a loss of power takes with it.
const IDLE_INTERVAL: Duration = Duration::from_millis(500);

pub struct Syncer {
    requests: Sender<()>,
    /// One for each request. The first failure is the last, and comes also if nobody has asked.
    outcomes: Receiver<Result<()>>,
    #[cfg(test)]
    pub was_asked: std::cell::Cell<bool>,
}

impl Syncer {
    pub fn start(file: NamedFile) -> Result<Syncer> {
        let ((requests, asked), (tell, outcomes)) = (mpsc::channel(), mpsc::channel());
        let keep_syncing = move || {
            while let request = asked.recv_timeout(IDLE_INTERVAL)
                && request != Err(RecvTimeoutError::Disconnected)
            {
                match file.sync() {
                    Ok(()) if request.is_ok() => drop(tell.send(Ok(()))),
                    Ok(()) => {}
                    failure => return drop(tell.send(failure)),
                }
            }
        };
        std::thread::Builder::new().name("progress".into()).spawn(keep_syncing)?;
        Ok(Syncer {
            requests,
            outcomes,
            #[cfg(test)]
            was_asked: false.into(),
        })
    }

    pub fn sync(&self) -> Result<()> {
        #[cfg(test)]
        self.was_asked.set(true);
        self.requests.send(()).ok();
        self.outcomes.recv().context("an earlier sync has failed")?
    }

    /// Fails if a sync has that nobody waited for.
    pub fn check(&self) -> Result<()> {
        self.outcomes.try_recv().unwrap_or(Ok(()))
    }
}
