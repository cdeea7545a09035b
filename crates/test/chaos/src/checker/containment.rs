//! Trouble stays where it began: beside a job, another table takes commits, is fresh and is published.

use std::time::Duration;

use super::{Findings, Violation};
use crate::history::{History, Service};

/// `latest` has the same limit by default, and is refused after it.
const COMMIT_WITHIN: Duration = Duration::from_secs(5);

pub(super) fn check(history: &History, findings: &mut Findings) {
    for episode in history.episodes().filter(|episode| episode.is_contained) {
        let name = format!("episode {} ({})", episode.number, episode.kinds.join(", "));
        let waits: Vec<_> = history.waits_in(episode).collect();
        for wait in &waits {
            let is_late = wait.during.end.since(wait.during.start) > COMMIT_WITHIN;
            if wait.failure.is_some() || (wait.service == Service::Commit && is_late) {
                findings.add(Violation::TroubleSpread, format_args!("in {name}: {wait:?}"));
            }
        }
        for service in [Service::Commit, Service::Latest, Service::Cut] {
            if !waits.iter().any(|wait| wait.service == service) {
                findings.add(Violation::Inconclusive, format_args!("no {service:?} in {name}"));
            }
        }
    }
}
