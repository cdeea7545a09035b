//! Why commits are slow, from what each node has waited for. `deploy/alerts.yml` has the same rules.

use node::waits::{Cause, CommitRate, Holder, Level, OldestSnapshot, Wait};

use crate::diagnosis::{Problem, warning};
use crate::{Sighting, Survey};

const RUNBOOK: &str = "Commits are slow";

/// A younger snapshot keeps too few dead rows to matter.
const SNAPSHOT_TRANSACTIONS_MIN: u64 = 1000;
const SNAPSHOT_SECONDS_MIN: f64 = 10.0;
/// Such a one is named though nothing is slow yet.
const OLD_SNAPSHOT_TRANSACTIONS: u64 = 100_000;
const OLD_SNAPSHOT_SECONDS: f64 = 300.0;

/// Those that can bring others about come first.
pub fn causes(survey: &Survey) -> Vec<Problem> {
    let leader = survey.leader().map(|it| &it.status);
    let rate = leader.and_then(|it| it.commit_rate);
    let least = match rate {
        Some(rate) if rate.has_halved() => Level::Doubled,
        Some(rate) if rate.is_steady() => Level::Fivefold,
        _ => Level::Long,
    };
    let waits =
        survey.nodes.iter().flat_map(|node| node.status.waits.iter().map(move |it| (node, *it)));
    let mut waits = Vec::from_iter(waits.filter(|(_, wait)| wait.level >= least));
    waits.sort_by_key(|(_, wait)| wait.cause);
    let mut problems = Vec::from_iter(waits.iter().filter_map(|(node, wait)| waiting(node, *wait)));
    let is_slow = !problems.is_empty() || rate.is_some_and(CommitRate::has_halved);
    problems.extend(leader.and_then(|it| old_snapshot(it.oldest_snapshot?, is_slow)));
    if let (Some(first), Some(rate)) = (problems.first_mut(), rate.filter(|it| it.has_halved())) {
        let CommitRate { per_second, usual_per_second } = rate;
        first.what += &format!(
            " Commits have fallen from {usual_per_second:.0} to {per_second:.0} a second."
        );
    }
    problems
}

fn waiting(node: &Sighting, Wait { cause, seconds, .. }: Wait) -> Option<Problem> {
    let name = &node.name;
    let time =
        if seconds < 1.0 { format!("{:.0} ms", seconds * 1e3) } else { format!("{seconds:.1} s") };
    let machine = "Look at its machine.";
    let (what, remedy) = match cause {
        Cause::Core => (format!("{name} is slow: it waits {time} for a core."), machine),
        Cause::Disk => (format!("{name} is slow: it waits {time} for its disk."), machine),
        Cause::Network => (
            format!("{name} is slow: a round trip to most safekeepers takes {time}."),
            "Look at the network, and at their machines.",
        ),
        Cause::Safekeepers => (
            format!("Commits wait {time} for a majority of the safekeepers."),
            "Look at their disks and network.",
        ),
        Cause::Pages => (
            format!("Statements wait {time} for a page that is not in the cache of {name}."),
            "Look at the pageservers and the object store, or raise --primary-cache.",
        ),
        Cause::Locks => {
            let what = format!("Sessions wait {time} for a lock");
            let Some(holder) = node.status.lock_holder else {
                return Some(warning(format!("{what}."), "Look at pg_locks.", RUNBOOK));
            };
            let what = format!("{what}, behind {}.", describe(holder));
            return Some(warning(what, &way_to_end(holder), RUNBOOK));
        }
        Cause::Queue => (
            format!("Requests wait {time} in the queue of {name}."),
            "If no other cause is named, the primary has more work than it can do.",
        ),
        Cause::Other => return None,
    };
    Some(warning(what, remedy, RUNBOOK))
}

fn old_snapshot(oldest: OldestSnapshot, is_slow: bool) -> Option<Problem> {
    let OldestSnapshot { holder, transactions, seconds } = oldest;
    let is_suspect = is_slow || matches!(holder, Holder::Prepared { .. });
    let matters =
        is_suspect && transactions >= SNAPSHOT_TRANSACTIONS_MIN && seconds >= SNAPSHOT_SECONDS_MIN
            || transactions >= OLD_SNAPSHOT_TRANSACTIONS && seconds >= OLD_SNAPSHOT_SECONDS;
    let what = format!(
        "The dead rows of {transactions} transactions are kept for the oldest snapshot, that of {}.",
        describe(holder)
    );
    matters.then(|| warning(what, &way_to_end(holder), RUNBOOK))
}

fn describe(holder: Holder) -> String {
    match holder {
        Holder::Session { pid, is_idle: true } => format!("the idle session with pid {pid}"),
        Holder::Session { pid, is_idle: false } => format!("the session with pid {pid}"),
        Holder::Prepared { transaction } => format!("prepared transaction {transaction}"),
    }
}

fn way_to_end(holder: Holder) -> String {
    match holder {
        Holder::Session { pid, .. } => {
            format!("It is in pg_stat_activity, and pg_terminate_backend({pid}) ends it.")
        }
        Holder::Prepared { .. } => {
            "It is in pg_prepared_xacts. Commit it, or roll it back.".to_owned()
        }
    }
}
