//! Holds a conversation among several sessions, in the form that `conversations.txt` describes.

use std::collections::{HashMap, HashSet};

use testkit::Cluster;

use crate::raw::{Raw, encode};
use crate::together::{Pilot, encode_all};
use crate::{TIGHT, gauge};

/// All that a session can leave behind, under the names that the conversations use.
const NOISE: &str = "Q DEALLOCATE ALL; PREPARE s AS SELECT 'noise'; PREPARE s2 AS SELECT 'noise';
    SET TimeZone = 'Pacific/Chatham'; SET app.who = 'noise'; SET work_mem = '77MB';
    SELECT nextval('noise') | P _ SELECT 'noise' | B _ | E | S";

/// The same without the settings, which would keep its session out of the others' batches.
const QUIET_NOISE: &str = "Q DEALLOCATE ALL; PREPARE s AS SELECT 'noise'; SELECT nextval('noise') | \
    P s2 SELECT 'noise' | P _ SELECT 'noise' | B _ | E | S";

/// What other sessions do between the lines of a conversation.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Company {
    None,
    /// They leave all that they can behind.
    Noisy,
    /// One of them sits in the backend that a session used last, so that it must go to another.
    Displacing,
    /// Each line goes in a batch between two of theirs, for as long as its session has their settings.
    Batched,
    /// Each session but `admin` has a twin, which says the same in the same batch. The transcript has their answers in turn.
    Twins,
}

struct Stage<'a> {
    address: &'a str,
    password: &'a str,
    sessions: HashMap<String, Raw>,
    /// For each role, sessions that take the backend which was used last.
    bystanders: Vec<[Raw; 2]>,
    twins: HashMap<String, Raw>,
    pilot: Option<Pilot>,
    lines_spoken: usize,
    company: Company,
    /// Each session's role, as an index into `bystanders`.
    roles: HashMap<String, usize>,
    /// For each role, the sessions that have spoken in its one free backend.
    in_free_backend: [HashSet<String>; 2],
}

impl Stage<'_> {
    async fn log_in(&self, parameters: &str) -> (Raw, Vec<String>) {
        let mut all = vec!["user", "postgres", "database", "postgres"];
        all.extend(parameters.split(';').flat_map(|it| it.trim().splitn(2, '=')));
        all.retain(|word| !word.is_empty());
        Raw::log_in(self.address, self.password, &all).await
    }

    /// In turn: a bystander uses the backend and leaves it, or stays in it so that another is needed.
    async fn interfere(&mut self) {
        self.lines_spoken += 1;
        for [passing, staying] in &mut self.bystanders {
            passing.send(&NOISE.split(" | ").flat_map(encode).collect::<Vec<_>>()).await;
            passing.until(b'Z', 2).await;
            match self.lines_spoken % 3 {
                0 => drop(staying.query("BEGIN").await),
                1 => drop(staying.query("COMMIT").await),
                _ => {}
            }
        }
    }

    /// A role has two backends, and a bystander in one of them.
    async fn displace(&mut self, name: &str) {
        let role = self.roles.get(name).copied().unwrap_or(0);
        if self.in_free_backend[role].contains(name) {
            let [coming, going] = &mut self.bystanders[role];
            coming.query("BEGIN").await;
            going.query("COMMIT").await;
            std::mem::swap(coming, going);
            self.in_free_backend[role].clear();
        }
        self.in_free_backend[role].insert(name.to_owned());
    }

    async fn speak(&mut self, line: &str) -> Vec<String> {
        let (name, rest) = line.split_once(' ').expect("a session and its messages");
        if let Some(parameters) = rest.strip_prefix("logs in") {
            let (session, said) = self.log_in(parameters).await;
            self.sessions.insert(name.to_owned(), session);
            if self.company == Company::Twins && name != "admin" {
                self.twins.insert(name.to_owned(), self.log_in(parameters).await.0);
            }
            self.roles.insert(name.to_owned(), parameters.contains("user=visitor").into());
            return said;
        }
        if !self.sessions.contains_key(name) {
            self.sessions.insert(name.to_owned(), self.log_in("").await.0);
        }
        match self.company {
            Company::None | Company::Batched | Company::Twins => {}
            Company::Noisy => self.interfere().await,
            Company::Displacing => self.displace(name).await,
        }
        let (messages, last) =
            rest.split_once(" => ").map_or((rest, None), |it| (it.0, Some(it.1)));
        let messages: Vec<_> = messages.split(" | ").map(encode).collect();
        let session = self.sessions.get_mut(name).expect("it has logged in");
        let answered = messages.iter().filter(|it| matches!(it.first(), Some(b'Q' | b'S'))).count();
        let (last, count) = last.map_or((b'Z', answered), |it| (it.as_bytes()[0], 1));
        let (bytes, mut twin) = (messages.concat(), self.twins.get_mut(name));
        let Some(pilot) = &mut self.pilot else {
            session.send(&bytes).await;
            return session.until(last, count).await;
        };

        let role = self.roles.get(name).copied().unwrap_or(0);
        let mut around = self.bystanders.get_mut(role).filter(|_| self.company == Company::Batched);
        let noise = encode_all(QUIET_NOISE);
        let send_all = async || {
            if let Some([before, _]) = &mut around {
                before.send(&noise).await;
            }
            if let Some(twin) = &mut twin {
                twin.send(&bytes).await;
            }
            session.send(&bytes).await;
            if let Some([_, after]) = &mut around {
                after.send(&noise).await;
            }
        };
        pilot.lead(send_all).await;
        pilot.await_own_reply().await;
        for bystander in around.into_iter().flatten() {
            let said = bystander.until(b'Z', 2).await;
            assert!(said[said.len() - 3].ends_with("noise"), "{line}: {said:?}");
        }
        let mut said = session.until(last, count).await;
        if let Some(twin) = twin {
            let to_twin = twin.until(last, count).await;
            self.lines_spoken += 1;
            if self.lines_spoken.is_multiple_of(2) {
                said = to_twin;
            }
        }
        said
    }
}

/// What `node` answers to each line, after `schema` has been run.
pub async fn transcript(
    cluster: &Cluster,
    node: &str,
    schema: &str,
    company: Company,
    lines: &[&str],
) -> Vec<Vec<String>> {
    let config = cluster.config();
    let (address, password) = (&config.member(node).unwrap().address, &config.postgres.password);
    let (sessions, bystanders, twins, roles, in_free_backend) = Default::default();
    let pilot = match company {
        Company::Batched | Company::Twins => Some(Pilot::new(cluster).await),
        _ => None,
    };
    let mut stage = Stage {
        address,
        password: password.reveal(),
        sessions,
        bystanders,
        twins,
        pilot,
        lines_spoken: 0,
        company,
        roles,
        in_free_backend,
    };
    let outcome = stage.log_in("").await.0.query(schema).await;
    assert!(!outcome.iter().any(|line| line.starts_with('E')), "{outcome:?}");
    for role in ["", "user=visitor"]
        .into_iter()
        .filter(|_| ![Company::None, Company::Twins].contains(&company))
    {
        let mut pair = [stage.log_in(role).await.0, stage.log_in(role).await.0];
        if company == Company::Displacing {
            pair[1].query("BEGIN").await;
        }
        stage.bystanders.push(pair);
    }
    let mut said = Vec::new();
    for line in lines {
        if *line == "all are pooled" {
            // There is one turn, so whoever has kept a backend has had to give it up for these.
            for [_, staying] in &mut stage.bystanders {
                staying.query("COMMIT").await;
            }
            for name in ["long_visits", "kept_sessions"] {
                assert_eq!(gauge(cluster, name).await, 0, "after {:?}", lines[said.len() - 1]);
            }
            said.push(Vec::new());
        } else {
            said.push(stage.speak(line).await);
        }
    }
    for session in stage.sessions.values_mut().chain(stage.twins.values_mut()) {
        session.send(&encode("X")).await;
    }
    drop(stage);
    let others = "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend'";
    let observer = cluster.connect().await;
    let is_alone = async || observer.query_one(others, &[]).await.unwrap().get::<_, i64>(0) == 1;
    testkit::wait_until("the sessions' backends to end", is_alone).await;
    let are_gone = async || gauge(cluster, "kept_sessions").await == 0;
    testkit::wait_until("the gateway to notice", are_gone).await;
    said
}

/// Each line that was answered differently, with the first message that differs.
pub fn differences(lines: &[&str], direct: &[Vec<String>], pooled: &[Vec<String>]) -> Vec<String> {
    let both = lines.iter().zip(direct.iter().zip(pooled));
    let describe = |(line, (direct, pooled)): (&&str, (&Vec<String>, &Vec<String>))| {
        let at = direct.iter().zip(pooled).take_while(|(a, b)| a == b).count();
        format!("{line:.200}\n  direct {:?}\n  pooled {:?}", direct.get(at), pooled.get(at))
    };
    both.filter(|(_, (direct, pooled))| direct != pooled).map(describe).collect()
}

pub async fn start() -> (Cluster, String) {
    let cluster = Cluster::start_with(&[&TIGHT[..], &["--query-nodes", "0"]].concat()).await;
    let password = cluster.config().postgres.password;
    let roles = format!("CREATE ROLE other; CREATE USER visitor PASSWORD '{}'", password.reveal());
    cluster.psql(&format!("{roles}; GRANT other TO visitor")).await;
    let primary = cluster.leader().await.name;
    (cluster, primary)
}

/// How many there are depends on the machine, since requests that have lately been slow go by themselves.
pub async fn assert_has_batched(cluster: &Cluster) {
    let batches = gauge(cluster, "batches_total").await;
    let requests = gauge(cluster, "batched_requests_total").await;
    println!("{requests} requests were begun in {batches} batches");
    assert!(requests > batches, "no session has followed another in a batch");
}
