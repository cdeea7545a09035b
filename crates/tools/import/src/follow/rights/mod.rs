//! Brings the roles, and the database's own settings and grants, up to date. Logical replication sends none of them.
//!
//! Roles belong to the whole cluster, so the source's cannot simply overwrite them. Where the two sides differ:
//!
//! | | |
//! |---|---|
//! | The cluster has what the source had at the first copy | It gets what the source has now |
//! | Only the cluster has changed it since, and it is no role's right | It stays |
//! | It is the database's, and the source has not changed it | It stays: the copy may have replaced an empty database |
//! | Anything else | The cutover stops |
//!
//! The cluster's own superuser is left out.

mod facts;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use pgformat::Version;
use serde::{Deserialize, Serialize};
use tokio::process::Child;

use crate::server::{Server, as_json, ask};
use facts::{EXISTENCE, Fact, PASSWORD, Subject};

const READS_PASSWORDS: &str = "SELECT has_table_privilege('pg_authid', 'SELECT')::text AS name";

/// The source's, at one moment.
pub struct Rights {
    facts: Vec<Fact>,
    query: String,
    reads_passwords: bool,
}

/// The digests of both sides at the first copy.
#[derive(Deserialize, Serialize)]
pub struct Baseline {
    source: Vec<(Subject, String)>,
    cluster: Vec<(Subject, String)>,
}

#[derive(Default)]
pub struct Changes {
    pub script: String,
    /// What the script changes.
    pub names: Vec<String>,
    /// What the cluster has changed in a role, and keeps.
    pub kept: Vec<String>,
    /// What stops the cutover.
    conflicts: Vec<String>,
}

pub async fn of_source(source: &Server, copy: &str, cluster: Version) -> Result<Rights> {
    let reads_passwords = source.text(READS_PASSWORDS).await?.parse()?;
    let query = facts::query(copy, cluster, reads_passwords);
    let facts = source.query(&query).await.context("cannot read the source's roles")?;
    Ok(Rights { facts, query, reads_passwords })
}

impl Rights {
    /// For when the roles have been copied. Tells of what would stop the cutover, while there is time to mend it.
    pub async fn baseline(&self, cluster: &Server, tell: &dyn Fn(&str)) -> Result<Baseline> {
        let digests = |facts: &[Fact]| {
            facts.iter().map(|it| (it.subject.clone(), it.digest.clone())).collect()
        };
        let present = cluster.query(&self.query).await?;
        let baseline = Baseline { source: digests(&self.facts), cluster: digests(&present) };
        for name in compare(&self.facts, &present, Some(&baseline)).conflicts {
            tell(&format!("Before the cutover, set {name} in the cluster as the source has it."));
        }
        Ok(baseline)
    }

    /// What the copy needs, as a `session` in it sees it.
    pub async fn changes(
        &self,
        baseline: Option<&Baseline>,
        session: Child,
    ) -> Result<(Child, Changes)> {
        let mut copied = baseline.iter().flat_map(|it| &it.source);
        ensure!(
            self.reads_passwords || !copied.any(|(subject, _)| subject.what == PASSWORD),
            "the first copy had the roles' passwords, so cut over as a user that can read them too"
        );
        let (session, present) = ask(session, &as_json(&self.query)).await?;
        let changes = compare(&self.facts, &present, baseline);
        ensure!(
            changes.conflicts.is_empty(),
            "these differ between the source and the cluster, and may be the cluster's own. Make them the same, \
             a password by its text in the source's pg_authid, and cut over again:\n  {}",
            changes.conflicts.join("\n  ")
        );
        Ok((session, changes))
    }
}

fn compare(source: &[Fact], cluster: &[Fact], baseline: Option<&Baseline>) -> Changes {
    let [theirs, ours] = [source, cluster]
        .map(|facts| BTreeMap::from_iter(facts.iter().map(|it| (&it.subject, &it.digest))));
    let [theirs_before, ours_before] =
        [baseline.map(|it| &it.source), baseline.map(|it| &it.cluster)].map(|digests| {
            BTreeMap::from_iter(
                digests.into_iter().flatten().map(|(subject, digest)| (subject, digest)),
            )
        });
    let operators =
        BTreeSet::from_iter(cluster.iter().filter(|it| it.is_operators).map(|it| &it.subject.role));
    let copied = BTreeSet::from_iter(theirs.keys().chain(theirs_before.keys()).map(|it| &it.role));
    // The superuser must not lend its powers to the members of an ordinary role of its name.
    let is_compared = |Fact { subject, ordinary_group, .. }: &Fact| {
        copied.contains(&subject.role)
            && !operators.contains(&subject.role)
            && !operators.contains(ordinary_group)
    };

    // Whatever was set last goes first, but a role only when nothing names it any more.
    let gone = cluster.iter().rev().filter(|it| !theirs.contains_key(&it.subject));
    let (dropped, removed): (Vec<_>, Vec<_>) =
        gone.map(|it| (it, &it.unset)).partition(|(it, _)| it.subject.what == EXISTENCE);
    let steps = removed.into_iter().chain(source.iter().map(|it| (it, &it.set))).chain(dropped);

    let mut changes = Changes::default();
    for (Fact { subject, is_right, .. }, statement) in steps.filter(|(it, _)| is_compared(it)) {
        let [theirs, ours, theirs_before, ours_before] =
            [&theirs, &ours, &theirs_before, &ours_before].map(|it| it.get(subject));
        let is_source_unchanged = baseline.is_some() && theirs == theirs_before;
        if ours == theirs || is_source_unchanged && subject.role.is_none() {
            continue;
        }
        if ours == theirs_before {
            changes.script += &format!("{statement};\n");
            changes.names.push(subject.to_string());
        } else if is_source_unchanged && ours != ours_before && !is_right {
            changes.kept.push(subject.to_string());
        } else {
            changes.conflicts.push(subject.to_string());
        }
    }
    changes
}
