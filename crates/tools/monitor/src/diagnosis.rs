//! What is wrong with a cluster, and what to do about it.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use node::{Role, State, Status};
use serde::Serialize;

use crate::{Lag, Sighting, Survey};

/// A node that keeps up is some milliseconds behind.
const NODE_LAG_SECONDS_MAX: f64 = 10.0;
/// Uploads and cuts are paced, and a cluster that is nearly idle makes few.
const STORE_LAG_MAX: Lag = Lag { bytes: 16 << 20, seconds: 300.0 };
/// A disk is nearly full with less than a tenth free, and less than this.
const DISK_FREE_BYTES_MIN: u64 = 5 << 30;
/// At 40,000 transactions a second, eight hours are left from here.
const XID_AGE_MAX: u64 = 1_000_000_000;
/// PostgreSQL gives out no further id.
const XID_AGE_AT_STOP: u64 = (1 << 31) - 3_000_001;
/// Each failover copies them.
const MULTIXACT_BYTES_MAX: u64 = 500_000_000;
const VACUUM: &str = "Vacuum is behind";

#[derive(Clone, Debug, Serialize)]
pub struct Problem {
    pub severity: Severity,
    pub what: String,
    pub remedy: String,
    /// A heading of `docs/runbook.md`.
    pub runbook: &'static str,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Clients are being refused or kept waiting.
    Outage,
    Warning,
}

/// What depends on the nodes of one role, or of one shard.
struct Duty {
    outage: &'static str,
    runbook: &'static str,
}

fn duty(role: Role) -> Duty {
    let (outage, runbook) = match role {
        Role::Safekeeper => ("nothing can be committed", "A safekeeper is down"),
        Role::Primary => ("transactions wait for a primary", "No primary leads"),
        Role::Pageserver => ("its pages and fresh queries are unavailable", "A pageserver is down"),
        Role::Query => ("analysts cannot connect", "A query node is down"),
        Role::ReadReplica => ("replica_url takes no connections", "A read replica is down"),
        Role::Gateway => ("applications cannot connect", "A gateway is down"),
        Role::Store => ("uploads and cold reads wait", "The object store is failing"),
    };
    Duty { outage, runbook }
}

pub fn diagnose(survey: &Survey) -> Vec<Problem> {
    if survey.nodes.iter().all(|node| node.status.state == State::Down) {
        return vec![Problem {
            severity: Severity::Outage,
            what: "No node answers.".to_owned(),
            remedy: match survey.is_deployed {
                true => "If their ports can be reached from here, run \"./install\" on each machine, which starts its services.",
                false => "Start the cluster: \"tidemark up\", or each node's service.",
            }
            .to_owned(),
            runbook: "Everything is down",
        }];
    }
    let mut teams = BTreeMap::<_, Vec<_>>::new();
    let is_member = |it: &&Sighting| it.status.problem.as_deref() != Some(Status::NOT_A_MEMBER);
    for node in survey.nodes.iter().filter(is_member).filter(|it| !is_of_new_shard(it)) {
        teams.entry((node.role, node.shard)).or_default().push(node);
    }
    let mut problems: Vec<_> =
        teams.values().filter_map(|team| missing_nodes(team, survey.is_deployed)).collect();
    if survey.leader().is_none() && problems.iter().all(|it| it.severity != Severity::Outage) {
        problems.push(Problem {
            severity: Severity::Outage,
            what: "No primary leads.".to_owned(),
            remedy: "An election takes about 2 s. After that, the primaries' logs say why not."
                .to_owned(),
            runbook: duty(Role::Primary).runbook,
        });
    }
    // During an outage everything waits.
    if problems.iter().all(|it| it.severity != Severity::Outage) {
        problems.extend(crate::causes::causes(survey));
    }
    for node in &survey.nodes {
        problems.extend(
            [complaint(node), lagging(node), full_disk(node), small_disk(node)]
                .into_iter()
                .flatten(),
        );
    }
    problems.extend(survey.nodes.iter().filter_map(|it| unknown_primary(it, survey)));
    problems.extend(teams.values().filter_map(|team| cold_shard(team)));
    problems.extend(unfinished_split(survey));
    problems.extend(survey.slots.iter().filter_map(crate::Slot::problem));
    // One that is catching up knows only of the past.
    let statuses = survey.nodes.iter().map(|it| &it.status).filter(|it| it.xid_age.is_some());
    let newest = statuses.max_by_key(|it| it.consumed);
    problems.extend(newest.and_then(old_xids));
    problems.extend(newest.and_then(many_multixacts));
    problems.extend(backlog("The log in the object store", survey.archived_lag));
    problems.extend(backlog("The newest cut of the columnar tables", survey.columnar_lag));
    problems.sort_by_key(|problem| problem.severity);
    problems
}

fn missing_nodes(team: &[&Sighting], is_deployed: bool) -> Option<Problem> {
    let in_state = |state| -> Vec<_> {
        team.iter().filter(|it| it.status.state == state).map(|it| it.name.as_str()).collect()
    };
    let (down, catching_up) = (in_state(State::Down), in_state(State::CatchingUp));
    let facts = [(&down, "down"), (&catching_up, "catching up")].into_iter();
    let facts = facts.filter(|(names, _)| !names.is_empty()).map(|(names, state)| {
        format!("{} {} {state}", names.join(" and "), if names.len() == 1 { "is" } else { "are" })
    });
    let facts = Some(facts.collect::<Vec<_>>().join(", and ")).filter(|it| !it.is_empty())?;

    let counted = || team.iter().filter(|it| it.counts);
    let works = |it: &&&Sighting| !matches!(it.status.state, State::Down | State::CatchingUp);
    let (role, working) = (team[0].role, counted().filter(works).count());
    let Duty { outage, runbook } = duty(role);
    let needed = if role == Role::Safekeeper { counted().count() / 2 + 1 } else { 1 };
    let (severity, what) = match working.checked_sub(needed) {
        None => (Severity::Outage, format!("{facts}, so {outage}.")),
        Some(0) => (Severity::Warning, format!("{facts}. After one more failure, {outage}.")),
        Some(_) => (Severity::Warning, format!("{facts}.")),
    };
    let first_down = team.iter().find(|it| it.status.state == State::Down);
    let can_be_replaced = role == Role::Safekeeper && severity == Severity::Warning;
    let remedy = first_down.map_or("Wait, and watch the lag fall.".to_owned(), |node| {
        how_to_start(node, is_deployed, can_be_replaced)
    });
    Some(Problem { severity, what, remedy, runbook })
}

fn how_to_start(node: &Sighting, is_deployed: bool, can_be_replaced: bool) -> String {
    let (name, host) = (&node.name, node.address.rsplit_once(':').unwrap_or_default().0);
    let start = match is_deployed {
        true => format!("Start it: \"systemctl start tidemark-{name}\" on {host}."),
        false => format!("Start it: \"tidemark node start {name}\"."),
    };
    let otherwise = match (is_deployed, can_be_replaced) {
        (false, true) => format!("\"tidemark safekeepers replace {name}\""),
        (true, true) => format!(
            "put a safekeeper with a new name in the layout, prepare and install it, and run \"tidemark \
             safekeepers replace {name} --with NEW=HOST:7406 --config DIR/machines/HOST/NEW.toml\""
        ),
        (true, false) if !matches!(node.role, Role::Safekeeper | Role::Store) => {
            "move it in the layout, prepare and install, and run \"tidemark deploy restart\""
                .to_owned()
        }
        _ => return start,
    };
    format!("{start} If its machine is gone: {otherwise}.")
}

/// Such a replica serves, but most of its answers wait for the store.
fn cold_shard(team: &[&Sighting]) -> Option<Problem> {
    let running = team.iter().filter(|it| it.status.state != State::Down);
    let (shard, left) = (team[0].shard?, running.map(|it| it.status.layers_to_fetch).min()??);
    let what = format!(
        "No pageserver of shard {shard} has its pages yet, so reads and fresh queries wait for the object store."
    );
    let remedy = format!("Wait: those in use come first, and {left} files are left.");
    Some(warning(what, &remedy, duty(Role::Pageserver).runbook))
}

pub(crate) fn warning(what: String, remedy: &str, runbook: &'static str) -> Problem {
    Problem { severity: Severity::Warning, what, remedy: remedy.to_owned(), runbook }
}

fn is_of_new_shard(node: &Sighting) -> bool {
    node.role == Role::Pageserver && !node.counts
}

fn unfinished_split(survey: &Survey) -> Option<Problem> {
    let (now, new) = (survey.shards?, || survey.nodes.iter().filter(|it| is_of_new_shard(it)));
    let count = survey.splitting_into.or(new().filter_map(|it| Some(it.shard? + 1)).max())?;
    let what = match (survey.splitting_into, new().find(|it| it.status.state == State::Down)) {
        (None, _) => format!("There are pageservers for {count} shards, and {now} in service."),
        (Some(_), None) => format!("A split from {now} to {count} shards is under way."),
        (Some(_), Some(down)) => format!(
            "A split from {now} to {count} shards waits for {}, which is down. Meanwhile the \
             safekeepers' disks and the bucket fill.",
            down.name
        ),
    };
    let remedy = format!(
        "\"tidemark reshard {count}\" sees the split through, and \"tidemark reshard {now}\" gives it up."
    );
    Some(warning(what, &remedy, duty(Role::Pageserver).runbook))
}

fn unknown_primary(gateway: &Sighting, survey: &Survey) -> Option<Problem> {
    let known = gateway.status.primaries.as_ref()?;
    let is_known = |it: &Sighting| {
        known
            .get(&it.name)
            .is_some_and(|tried| tried.as_ref().is_none_or(|tried| *tried == it.address))
    };
    let primary = survey.nodes.iter().find(|it| it.role == Role::Primary && !is_known(it))?;
    let what = format!(
        "{} does not know where {} is, and could not follow it.",
        gateway.name, primary.name
    );
    Some(warning(
        what,
        "Restart the gateway with its new configuration.",
        "A node reports a problem",
    ))
}

fn complaint(node: &Sighting) -> Option<Problem> {
    let what = format!("{} says: {}.", node.name, node.status.problem.as_ref()?);
    if what.contains(Status::NO_ROOM) {
        let remedy = "Mend the object store, or remove other files from those disks. Reads go on.";
        let problem = warning(what, remedy, "The safekeepers are full");
        return Some(Problem { severity: Severity::Outage, ..problem });
    }
    Some(warning(what, "Its log says more.", "A node reports a problem"))
}

fn lagging(node: &Sighting) -> Option<Problem> {
    let is_late = |lag: &Lag| lag.seconds > NODE_LAG_SECONDS_MAX;
    let lag = node.lag.filter(is_late).filter(|_| node.status.state != State::CatchingUp)?;
    let what = format!("{} is behind by {lag}.", node.name);
    Some(warning(what, "Look at its machine's CPU, disk and network.", "A node lags"))
}

fn full_disk(node: &Sighting) -> Option<Problem> {
    let disk = node.status.disk?;
    (disk.free_bytes < DISK_FREE_BYTES_MIN.min(disk.bytes / 10)).then(|| {
        let what =
            format!("{} has {} of disk left.", node.name, ByteSize(disk.free_bytes).display().si());
        warning(what, "Give it more room. Do not delete its files.", "A disk is filling")
    })
}

fn small_disk(node: &Sighting) -> Option<Problem> {
    let what = format!(
        "The pages of {} exceed its room on disk by {}, so some reads wait for the object store.",
        node.name,
        ByteSize(node.status.overflow_bytes?).display().si()
    );
    Some(warning(what, "Give it a larger disk, or raise --pageserver-disk.", "A disk is filling"))
}

fn old_xids(status: &Status) -> Option<Problem> {
    let age = status.xid_age.filter(|age| *age >= XID_AGE_MAX)?;
    let (severity, outlook) = match XID_AGE_AT_STOP.saturating_sub(age) {
        0 => (Severity::Outage, "Writes have stopped".to_owned()),
        left => (Severity::Warning, format!("Writes stop after {} million more", left / 1_000_000)),
    };
    let what = format!("Vacuum is {} million transactions behind. {outlook}.", age / 1_000_000);
    let remedy =
        "End old and prepared transactions, then VACUUM (INDEX_CLEANUP OFF) the oldest tables.";
    Some(Problem { severity, ..warning(what, remedy, VACUUM) })
}

fn many_multixacts(status: &Status) -> Option<Problem> {
    let bytes = status.multixact_bytes.filter(|bytes| *bytes > MULTIXACT_BYTES_MAX)?;
    let what = format!(
        "Vacuum has {} of multixacts to freeze, which slow a failover.",
        ByteSize(bytes).display().si()
    );
    let remedy =
        "End old transactions, then VACUUM (FREEZE) the tables whose rows are locked together.";
    Some(warning(what, remedy, VACUUM))
}

fn backlog(title: &str, lag: Option<Lag>) -> Option<Problem> {
    let lag =
        lag.filter(|it| it.bytes > STORE_LAG_MAX.bytes && it.seconds > STORE_LAG_MAX.seconds)?;
    let remedy = "Check the object store. Commits go on until most safekeepers' disks are full.";
    Some(warning(format!("{title} is behind by {lag}."), remedy, "The object store is failing"))
}

#[cfg(test)]
mod tests {
    use base::Lsn;
    use node::vitals::Disk;
    use node::{Member, Status};

    use super::*;

    const RUNBOOK: &str = include_str!("../../../../docs/runbook.md");

    /// What is wrong with the default cluster after `change` has been made to each node's status.
    fn problems(change: impl Fn(&str, &mut Status)) -> Vec<(Severity, String)> {
        let roles = [(Role::Safekeeper, 3), (Role::Primary, 2), (Role::Pageserver, 2)];
        let member = |role, number| Member {
            name: format!("{role}-{number}"),
            role,
            address: String::new(),
            admin_address: String::new(),
            shard: 0,
        };
        let members = roles.into_iter().flat_map(|(role, n)| (1..=n).map(move |n| member(role, n)));
        let members: Vec<_> = members.collect();
        let status = |member: &Member| {
            let state = match member.name.as_str() {
                "primary-1" => State::Leading,
                "primary-2" => State::Waiting,
                _ => State::Up,
            };
            let mut status = Status { state, commit: Some(Lsn(1000)), ..Status::default() };
            change(&member.name, &mut status);
            status
        };
        let survey = Survey::of(members.iter().map(|it| (it, status(it))).collect());
        for Problem { runbook, .. } in &survey.problems {
            assert!(RUNBOOK.contains(&format!("## {runbook}\n")), "the runbook lacks: {runbook}");
        }
        survey.problems.into_iter().map(|problem| (problem.severity, problem.what)).collect()
    }

    fn without(names: &[&str]) -> Vec<(Severity, String)> {
        problems(|name, status| {
            if names.contains(&name) {
                *status = Status::default();
            }
        })
    }

    #[test]
    fn only_the_first_shard_says_how_far_the_log_is_in_the_store() {
        let members = [0, 1].map(|shard| Member {
            role: Role::Pageserver,
            shard,
            ..Member::safekeeper("pageserver", "", "")
        });
        let status = |at| Status { state: State::Up, archived: Some(Lsn(at)), ..Status::default() };
        let survey = Survey::of(members.iter().zip([100, 200].map(status)).collect());
        assert_eq!(survey.archived_lsn, Some(Lsn(100)));
    }

    #[test]
    fn lost_redundancy_is_told_from_an_outage() {
        assert_eq!(without(&[]), []);
        let warning = "safekeeper-2 is down. After one more failure, nothing can be committed.";
        assert_eq!(without(&["safekeeper-2"]), [(Severity::Warning, warning.to_owned())]);
        let outage = "safekeeper-1 and safekeeper-3 are down, so nothing can be committed.";
        let found = without(&["pageserver-1", "safekeeper-1", "safekeeper-3"]);
        assert_eq!(found[0], (Severity::Outage, outage.to_owned()));
        assert_eq!(found[1].0, Severity::Warning);
        assert_eq!(without(&["primary-1"])[0], (Severity::Outage, "No primary leads.".to_owned()));
    }

    #[test]
    fn a_safekeeper_that_is_no_member_raises_no_majority() {
        let (up, down) = (Status { state: State::Up, ..Status::default() }, Status::default());
        let problem = Some(Status::NOT_A_MEMBER.to_owned());
        let stranger = Status { state: State::CatchingUp, problem, ..Status::default() };
        let members = ["a", "b", "c", "d"].map(|name| Member::safekeeper(name, "", ""));
        let survey = Survey::of(members.iter().zip([up.clone(), down, up, stranger]).collect());
        let says = |text: &str| survey.problems.iter().any(|it| it.what.contains(text));
        assert!(says("b is down. After one more failure") && says("it is not a member"));
    }

    #[test]
    fn a_stopped_cluster_is_one_problem() {
        assert_eq!(problems(|_, status| *status = Status::default()).len(), 1);
    }

    #[test]
    fn a_full_disk_and_a_complaint_are_passed_on() {
        let found = problems(|name, status| {
            if name == "pageserver-2" {
                status.disk = Some(Disk { bytes: 100 << 30, free_bytes: 1_000_000_000 });
                status.problem = Some("the object store is failing".to_owned());
            }
        });
        assert_eq!(found[0].1, "pageserver-2 says: the object store is failing.");
        assert_eq!(found[1].1, "pageserver-2 has 1.0 GB of disk left.");
    }

    #[test]
    fn refused_writes_are_an_outage() {
        let problem = format!("{} safekeeper-1, safekeeper-2 are full", Status::NO_ROOM);
        let found =
            problems(|name, it| it.problem = (name == "primary-1").then(|| problem.clone()));
        assert_eq!(found, [(Severity::Outage, format!("primary-1 says: {problem}."))]);
    }

    #[test]
    fn the_foremost_pageserver_says_whether_vacuum_is_behind() {
        let at = |age, multixact_bytes| {
            problems(|name, it| {
                (it.consumed, it.xid_age, it.multixact_bytes) = match name {
                    "pageserver-1" => (Some(Lsn(1000)), Some(age), Some(multixact_bytes)),
                    "pageserver-2" => (Some(Lsn(900)), Some(1_500_000_000), Some(1 << 30)),
                    _ => return,
                }
            })
        };
        assert_eq!(at(200_000_000, 280_000_000), []);
        let early =
            "Vacuum is 1000 million transactions behind. Writes stop after 1144 million more.";
        assert_eq!(at(1_000_000_000, 0), [(Severity::Warning, early.to_owned())]);
        assert_eq!(at(2_145_000_000, 0)[0].0, Severity::Outage);
        assert!(at(0, 600_000_000)[0].1.contains("600.0 MB of multixacts"));
    }

    #[test]
    fn a_wait_is_a_cause_only_beside_a_load_that_it_could_explain() {
        use node::waits::{Cause, CommitRate, Holder, Level, OldestSnapshot, Wait};
        let said = |level, per_second, holder| {
            let found = problems(|name, it| {
                if name == "primary-1" {
                    it.waits = vec![Wait { cause: Cause::Locks, level, seconds: 0.25 }];
                    it.commit_rate = Some(CommitRate { per_second, usual_per_second: 600.0 });
                    it.lock_holder = Some(holder);
                    it.oldest_snapshot =
                        Some(OldestSnapshot { holder, transactions: 5000, seconds: 12.0 });
                }
            });
            Vec::from_iter(found.into_iter().map(|(_, what)| what))
        };
        let session = Holder::Session { pid: 7, is_idle: true };
        assert!(said(Level::Doubled, 500.0, session).is_empty());
        assert!(said(Level::Fivefold, 0.0, session).is_empty());
        assert_eq!(said(Level::Fivefold, 500.0, session).len(), 2);
        assert_eq!(said(Level::Long, 0.0, session).len(), 2);
        assert_eq!(
            said(Level::Doubled, 250.0, session)[0],
            "Sessions wait 250 ms for a lock, behind the idle session with pid 7. Commits have fallen from 600 to 250 a second."
        );
        let prepared = said(Level::Doubled, 500.0, Holder::Prepared { transaction: 9 });
        assert!(prepared.len() == 1 && prepared[0].ends_with("that of prepared transaction 9."));
    }

    #[test]
    fn the_runbook_has_each_role() {
        use Role::*;
        for role in [Store, Safekeeper, Pageserver, Primary, Gateway, Query] {
            assert!(RUNBOOK.contains(&format!("## {}\n", duty(role).runbook)), "{role}");
        }
    }
}
