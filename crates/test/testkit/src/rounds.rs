//! Waiting for a round of a pageserver's background work, in place of a sleep that should cover one.

use crate::{Cluster, wait_until};

/// What a pageserver does over and over.
#[derive(Clone, Copy, Debug)]
pub enum Job {
    /// The uploader publishes new layers and log, and lets old ones expire.
    Upload,
    /// The uploader deletes the garbage that its last sweep found, and looks for more.
    Sweep,
    /// A replica that has set files aside deletes them, if the loss is over.
    Aside,
}

impl Cluster {
    /// Waits until a round that began after this call has ended, without asking for one. So it has
    /// seen all that the test did before, and what it has not done, it decided not to do.
    pub async fn wait_for_round(&self, pageserver: &str, job: Job) {
        let label = format!("{job:?}").to_lowercase();
        let series = format!(r#"tidemark_pageserver_rounds_total{{job="{label}"}}"#);
        let ended = async || self.reported_metric(pageserver, &series).await.unwrap_or(0.0);
        // The next to end may be under way already.
        let wanted = ended().await + 2.0;
        let what = format!("a whole round of {job:?} on {pageserver}");
        wait_until(&what, async || ended().await >= wanted).await
    }
}
