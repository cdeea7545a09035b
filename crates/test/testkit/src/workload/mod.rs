//! A workload that uses all of PostgreSQL's storage, checks its own answers, and carries on
//! through failovers.
//!
//! It is a set of activities that run side by side. Each is a psql script beside this file, in
//! three parts: what it sets up, a round that is repeated, and a check. A round may be cut off at
//! any point, and the check must hold all the same.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use tokio::task::JoinSet;

use crate::{Cluster, is_crash, postgres_program, psql, run, wait_until};

/// What PostgreSQL says as it is stopped, which libpq prints without its code while a connection is
/// being made. The last comes when a test kills a backend before the postmaster. Only the logs tell
/// that from a real crash.
const FAREWELLS: [&str; 4] = [
    "due to administrator command",
    "due to immediate shutdown command",
    "due to unexpected postmaster exit",
    "because of crash of another server process",
];

/// Each activity's name, and how many sessions run it.
macro_rules! activities {
    ($($name:ident: $sessions:expr),*) => {
        [$(Activity {
            name: stringify!($name),
            sessions: $sessions,
            script: include_str!(concat!(stringify!($name), ".sql")),
        }),*]
    };
}

const ACTIVITIES: [Activity; 10] = activities![
    indexes: 2,
    maintenance: 1,
    cursors: 1,
    accounts: 3,
    prepared: 1,
    toast: 1,
    schema: 1,
    databases: 1,
    scratch: 1,
    settings: 1
];

const RECONNECT_DELAY: Duration = Duration::from_millis(100);

/// Scripts see the number of rounds that they have finished as `:round`.
const BEFORE_ROUND: &str = r"SELECT rounds AS round FROM progress WHERE name = :'activity' \gset";
const AFTER_ROUND: &str = "UPDATE progress SET rounds = rounds + 1 WHERE name = :'activity';";

#[derive(Clone, Copy)]
struct Activity {
    name: &'static str,
    sessions: usize,
    script: &'static str,
}

impl Activity {
    /// The setup, the round and the check.
    fn parts(&self) -> [&'static str; 3] {
        let (setup, rest) = self.script.split_once("\n-- ROUND\n").expect("a round");
        let (round, check) = rest.split_once("\n-- CHECK\n").expect("a check");
        [setup, round, check]
    }

    /// Gives false if the connection was lost, and panics at any other error or warning.
    async fn try_script(&self, url: &str, parts: &[&str]) -> bool {
        let file = tempfile::NamedTempFile::new().expect("a temporary file");
        fs::write(&file, parts.join("\n")).expect("room for the script");
        let mut psql = postgres_program("psql");
        psql.args(["--no-psqlrc", "--quiet", "--output=/dev/null", "--set=ON_ERROR_STOP=1"]);
        psql.args(["--set=VERBOSITY=verbose", &format!("--set=activity={}", self.name)]);
        let output =
            psql.arg("--file").arg(file.path()).arg(url).output().await.expect("psql runs");

        let messages = String::from_utf8_lossy(&output.stderr);
        let is_explained = output.status.success() || messages.contains("connection");
        assert!(is_explained && !messages.lines().any(is_complaint), "{}:\n{messages}", self.name);
        output.status.success()
    }
}

/// Dropping it cuts its sessions off.
pub struct Workload {
    url: String,
    logs: PathBuf,
    sessions: JoinSet<()>,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    is_stopping: AtomicBool,
    acknowledged_rounds: [AtomicU64; ACTIVITIES.len()],
}

impl Workload {
    /// Creates the tables and starts the sessions, as the superuser and through the gateway.
    pub async fn start(cluster: &Cluster) -> Workload {
        let url = &cluster.url();
        psql(url, include_str!("common.sql")).await;
        for activity in ACTIVITIES {
            let [setup, ..] = activity.parts();
            psql(url, &format!("{setup}\nINSERT INTO progress VALUES ('{}');", activity.name))
                .await;
        }
        let (mut sessions, shared) = (JoinSet::new(), Arc::<Shared>::default());
        for (index, activity) in ACTIVITIES.iter().enumerate() {
            for _ in 0..activity.sessions {
                sessions.spawn(repeat(index, url.to_owned(), shared.clone()));
            }
        }
        Workload { url: url.to_owned(), logs: cluster.dir().join("logs"), sessions, shared }
    }

    /// Waits until every activity has finished this many more rounds.
    pub async fn wait_for_rounds(&mut self, rounds: u64) {
        let before = self.acknowledged_rounds();
        for (index, activity) in ACTIVITIES.iter().enumerate() {
            for round in 1..=rounds {
                wait_until(&format!("a round of {}", activity.name), async || {
                    self.sessions.try_join_next().into_iter().for_each(pass_on_panic);
                    self.acknowledged_rounds()[index] >= before[index] + round
                })
                .await;
            }
        }
    }

    /// Lets every session finish a round, so that none is left half done. It fails if any process has crashed.
    pub async fn stop(&mut self) {
        self.shared.is_stopping.store(true, Ordering::Relaxed);
        wait_until("the workload to stop", async || {
            while self.sessions.try_join_next().map(pass_on_panic).is_some() {}
            self.sessions.is_empty()
        })
        .await;
        // The sessions cannot tell a crash from the test's own failovers.
        for file in fs::read_dir(&self.logs).expect("there are logs").flatten() {
            let log = fs::read(file.path()).unwrap_or_default();
            let log = String::from_utf8_lossy(&log);
            assert_eq!(log.lines().find(|line| is_crash(line)), None, "in {file:?}");
        }
    }

    /// Checks a stopped workload's data, and then the structure of every database.
    pub async fn verify(&self) {
        for (activity, acknowledged) in ACTIVITIES.iter().zip(self.acknowledged_rounds()) {
            let [.., check] = activity.parts();
            let none_lost = format!("SELECT expect(:round >= {acknowledged}, 'no round is lost');");
            let script = [BEFORE_ROUND, &none_lost, check];
            assert!(activity.try_script(&self.url, &script).await, "the connection was lost");
        }
        psql(&self.url, include_str!("verify.sql")).await;

        let mut amcheck = postgres_program("pg_amcheck");
        amcheck.args(["--all", "--install-missing", "--heapallindexed", "--parent-check", "-j4"]);
        let report =
            amcheck.arg("--maintenance-db").arg(&self.url).output().await.expect("it runs");
        assert!(report.status.success(), "pg_amcheck: {report:?}");
        run(postgres_program("pg_dump").args(["--file=/dev/null", &self.url])).await;
    }

    fn acknowledged_rounds(&self) -> [u64; ACTIVITIES.len()] {
        self.shared.acknowledged_rounds.each_ref().map(|rounds| rounds.load(Ordering::Relaxed))
    }
}

async fn repeat(index: usize, url: String, shared: Arc<Shared>) {
    let activity = ACTIVITIES[index];
    let [_, round, check] = activity.parts();
    // The check comes first, so that it also sees what a failover left of the round before.
    let script = [BEFORE_ROUND, check, round, AFTER_ROUND];
    loop {
        if !activity.try_script(&url, &script).await {
            tokio::time::sleep(RECONNECT_DELAY).await;
            continue;
        }
        shared.acknowledged_rounds[index].fetch_add(1, Ordering::Relaxed);
        if shared.is_stopping.load(Ordering::Relaxed) {
            return;
        }
    }
}

/// Any error or warning but a [farewell](FAREWELLS), and an internal error that ends the session.
fn is_complaint(line: &str) -> bool {
    let is_farewell = |text: &str| {
        let reason = text.strip_prefix("terminating connection ");
        text.starts_with("57P") || reason.is_some_and(|reason| FAREWELLS.contains(&reason))
    };
    line.contains("FATAL:  XX")
        || ["ERROR:  ", "WARNING:  ", "PANIC:  "]
            .iter()
            .any(|severity| line.split_once(severity).is_some_and(|(_, text)| !is_farewell(text)))
}

fn pass_on_panic(session: Result<(), tokio::task::JoinError>) {
    if let Err(error) = session {
        std::panic::resume_unwind(error.into_panic());
    }
}

#[cfg(test)]
mod tests {
    use super::is_complaint;

    #[test]
    fn only_farewells_are_no_complaints() {
        assert!(!is_complaint(
            "WARNING:  terminating connection due to immediate shutdown command"
        ));
        assert!(is_complaint("WARNING:  terminating connection because of unexpected SIGQUIT"));
        assert!(is_complaint("psql:round.sql:3: FATAL:  XX000: cache lookup failed"));
    }
}
