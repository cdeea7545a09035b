//! Brings the roles, and the database's own settings and grants, up to date. Logical replication sends none of them.
//!
//! Roles belong to the whole cluster, so the source's cannot simply overwrite them. Where the two sides differ:
//!
//! | | |
//! |---|---|
//! | It is the database's, and the source has not changed it | It stays: the copy may have replaced an empty database |
//! | It stops all the writers of the source's database | It is left behind |
//! | The source has a new role, membership or grant | The cluster gets it |
//! | The role serves only other databases of the cluster | It stays |
//! | The cluster has what the source had at the first copy, and no other database may need it | It gets what the source has now |
//! | Only the cluster has changed it since, and it is no role's right | It stays |
//! | Anything else | The cutover stops |
//!
//! It also stops if the changes would shut a writer out, since only the operator knows whether that is meant to last.
//! The cluster's own superuser is left out, and so are the roles that the source never had.

mod facts;
mod reach;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use pgformat::Version;
use serde::{Deserialize, Serialize};
use tokio::process::Child;

use super::Sides;
use crate::roles::Origin;
use crate::server::{Server, as_json, ask, run};
use crate::settings::Inherited;
use facts::{EXISTENCE, Fact, PASSWORD, Subject};
use reach::Reach;

const READS_PASSWORDS: &str = "SELECT has_table_privilege('pg_authid', 'SELECT')::text AS name";

/// The source's, at one moment.
pub struct Rights {
    source: Side,
    pub inherited: Inherited,
    origin: Origin,
    /// For the cluster's facts.
    query: String,
    reads_passwords: bool,
}

struct Side {
    facts: Vec<Fact>,
    roles: BTreeMap<String, Reach>,
}

/// The digests of both sides at the first copy.
#[derive(Deserialize, Serialize)]
pub struct Baseline {
    source: Vec<(Subject, String)>,
    cluster: Vec<(Subject, String)>,
}

#[derive(Default)]
struct Changes<'a> {
    script: String,
    /// What the script changes.
    changed: Vec<&'a Subject>,
    /// A sentence for each difference that stays.
    kept: BTreeSet<String>,
    /// What stops the cutover.
    conflicts: Vec<&'a Subject>,
}

pub async fn of_source(sides: &Sides, version: Version) -> Result<Rights> {
    let source = &sides.slot.source;
    let reads_passwords = source.text(READS_PASSWORDS).await?.parse()?;
    let (inherited, origin) =
        (Inherited::of(source, &sides.cluster).await?, Origin::of(source).await?);
    let query = |inherited| facts::query(&sides.database, version, reads_passwords, inherited);
    let read = Side::read(source.psql(&[])?, &query(&inherited.entries), reads_passwords).await;
    let (_, source) = read.context("cannot read the source's roles")?;
    Ok(Rights { source, query: query(&[]), inherited, origin, reads_passwords })
}

impl Side {
    fn operators(&self) -> BTreeSet<&Option<String>> {
        self.facts.iter().filter(|it| it.is_operators).map(|it| &it.subject.role).collect()
    }

    async fn read(session: Child, facts: &str, reads_passwords: bool) -> Result<(Child, Side)> {
        let (session, facts) = ask(session, &format!("SET jit = off; {}", as_json(facts))).await?;
        let (session, roles) =
            ask::<Reach>(session, &as_json(&reach::query(reads_passwords))).await?;
        let roles = roles.into_iter().map(|it| (it.role.clone(), it)).collect();
        Ok((session, Side { facts, roles }))
    }
}

fn lines<'a>(subjects: impl IntoIterator<Item = &'a &'a Subject>) -> String {
    subjects.into_iter().map(|it| format!("\n  {it}")).collect()
}

impl Rights {
    /// For when the roles have been copied. Tells of what would stop the cutover, while there is time to mend it.
    pub async fn baseline(&self, draft: &Server, tell: &dyn Fn(&str)) -> Result<Baseline> {
        let digests = |side: &Side| {
            side.facts.iter().map(|it| (it.subject.clone(), it.digest.clone())).collect()
        };
        let (_, cluster) = Side::read(draft.psql(&[])?, &self.query, true).await?;
        let baseline = Baseline { source: digests(&self.source), cluster: digests(&cluster) };
        for name in self.compare(&cluster, Some(&baseline)).conflicts {
            tell(&format!("Before the cutover, set {name} in the cluster as the source has it."));
        }
        Ok(baseline)
    }

    /// Makes the changes in the transaction of a `session` in the copy. Gives what to tell once that commits.
    pub async fn apply(
        &self,
        baseline: Option<&Baseline>,
        session: Child,
    ) -> Result<(Child, Vec<String>)> {
        let mut copied = baseline.iter().flat_map(|it| &it.source);
        ensure!(
            self.reads_passwords || !copied.any(|(subject, _)| subject.what == PASSWORD),
            "the first copy had the roles' passwords, so cut over as a user that can read them too"
        );
        let (session, before) = Side::read(session, &self.query, true).await?;
        let Changes { script, changed, kept, conflicts } = self.compare(&before, baseline);
        ensure!(
            conflicts.is_empty(),
            "these differ between the source and the cluster, and may be the cluster's own or serve another of its databases. \
             Make them the same, a password by its text in the source's pg_authid, and cut over again:{}",
            lines(&conflicts)
        );
        let new = self.source.roles.keys().filter(|it| !before.roles.contains_key(*it));
        let script = script + &self.origin.note(&Vec::from_iter(new.map(String::as_str)));
        let session = run(session, &script).await.context("cannot change the roles")?;

        let (session, after) = Side::read(session, &self.query, true).await?;
        let Changes { changed: left, conflicts, .. } = self.compare(&after, baseline);
        let left = lines(left.iter().chain(&conflicts));
        ensure!(left.is_empty(), "make these the same as at the source:{left}");
        let is_shut_out =
            |it: &&Reach| after.roles.get(&it.role).is_some_and(|later| it.is_shut_out(later));
        let shut_out =
            Vec::from_iter(before.roles.values().filter(is_shut_out).map(|it| &*it.role));
        ensure!(
            shut_out.is_empty(),
            "the source's changes would keep these roles from writing the copy: {}. If a change is meant to last, make it in the cluster \
             too. If it only stops the source's writers, undo it, and use ALTER DATABASE ... SET default_transaction_read_only = on \
             there, which is not copied. Then cut over again. The source has changed:{}",
            shut_out.join(", "),
            lines(&changed)
        );
        let fences =
            Vec::from_iter(after.facts.iter().filter(|it| it.is_fence).map(|it| &it.subject));
        ensure!(
            fences.is_empty() || after.roles.values().any(Reach::is_ordinary_writer),
            "this would stop all the copy's writers, so undo it in the cluster:{}",
            lines(&fences)
        );
        let changed = without_details(changed)
            .into_iter()
            .map(|it| format!("This is now as at the source: {it}."));
        Ok((session, changed.chain(kept).chain(self.strangers(&after)).collect()))
    }

    /// One of them may have come with an import that left no note, and have been dropped at the source since.
    fn strangers(&self, cluster: &Side) -> Option<String> {
        let operators = cluster.operators();
        let strangers = cluster.roles.values().filter(|it| {
            it.connects
                && !self.source.roles.contains_key(&it.role)
                && !operators.contains(&Some(it.role.clone()))
        });
        let names = Vec::from_iter(strangers.map(|it| &*it.role)).join(", ");
        (!names.is_empty()).then(|| {
            format!("These roles can log in to the copy, and the source has none of them: {names}. Drop any that should not.")
        })
    }

    fn compare<'a>(&'a self, cluster: &'a Side, baseline: Option<&Baseline>) -> Changes<'a> {
        let source = &self.source;
        let [theirs, ours] = [source, cluster]
            .map(|side| BTreeMap::from_iter(side.facts.iter().map(|it| (&it.subject, &it.digest))));
        let [theirs_before, ours_before] =
            [baseline.map(|it| &it.source), baseline.map(|it| &it.cluster)].map(|digests| {
                BTreeMap::from_iter(
                    digests.into_iter().flatten().map(|(subject, digest)| (subject, digest)),
                )
            });
        let operators = cluster.operators();
        let copied =
            BTreeSet::from_iter(theirs.keys().chain(theirs_before.keys()).map(|it| &it.role));
        let reach = |role: &Option<String>| cluster.roles.get(role.as_ref()?);
        let namesakes = Vec::from_iter(copied.difference(&operators).filter_map(|it| reach(it)));
        let brought = cluster.roles.values().filter(|it| {
            self.origin.has_brought(&it.role, it.origin.as_deref())
                || it.is_here && namesakes.iter().any(|other| it.came_with(other))
        });
        let brought = BTreeSet::from_iter(brought.map(|it| &it.role));
        let was_brought = |it: &Reach| brought.contains(&it.role);
        let hidden = Vec::from_iter(
            self.inherited
                .hidden
                .iter()
                .map(|name| Subject { role: None, what: format!("setting {name}") }),
        );
        // The superuser must not lend its powers to the members of an ordinary role of its name.
        let is_compared = |Fact { subject, ordinary_group, .. }: &Fact| {
            (copied.contains(&subject.role) || reach(&subject.role).is_some_and(was_brought))
                && !operators.contains(&subject.role)
                && !operators.contains(ordinary_group)
                && !hidden.contains(subject)
        };
        let is_foreign = |it: &&Reach| {
            it.is_elsewhere
                && !it.is_here
                && !source.roles.get(&it.role).is_some_and(|it| it.is_here)
        };

        // Whatever was set last goes first, but a role only when nothing names it any more.
        let gone = cluster.facts.iter().rev().filter(|it| !theirs.contains_key(&it.subject));
        let (dropped, removed): (Vec<_>, Vec<_>) =
            gone.map(|it| (it, &it.unset)).partition(|(it, _)| it.subject.what == EXISTENCE);
        let steps =
            removed.into_iter().chain(source.facts.iter().map(|it| (it, &it.set))).chain(dropped);

        let mut changes = Changes::default();
        for (fact, statement) in steps.filter(|(it, _)| is_compared(it)) {
            let Fact { subject, is_right, is_fence, ordinary_group, .. } = fact;
            let [theirs, ours, theirs_before, ours_before] =
                [&theirs, &ours, &theirs_before, &ours_before].map(|it| it.get(subject));
            let is_source_unchanged = baseline.is_some() && theirs == theirs_before;
            if ours == theirs || is_source_unchanged && subject.role.is_none() {
                continue;
            }
            let is_new_right = *is_right && ours.is_none() && theirs_before.is_none();
            let foreign =
                [&subject.role, ordinary_group].into_iter().filter_map(reach).find(is_foreign);
            let is_shared =
                reach(&subject.role).is_some_and(|it| it.is_elsewhere || it.may_be_elsewhere);
            if *is_fence && theirs.is_some() {
                changes.kept.insert(format!(
                    "This stops the source's writers, and is not copied: {subject}."
                ));
            } else if let Some(Reach { role, .. }) = foreign.filter(|_| !is_new_right) {
                changes.kept.insert(format!("The role {role} differs from the source's, and stays as it is: it serves only other databases."));
            } else if is_new_right || ours == theirs_before && !is_shared {
                changes.script += &format!("{statement};\n");
                changes.changed.push(subject);
            } else if is_source_unchanged && ours != ours_before && !is_right {
                changes.kept.insert(format!(
                    "This was changed in the cluster, and stays as it is: {subject}."
                ));
            } else {
                changes.conflicts.push(subject);
            }
        }
        Changes { conflicts: without_details(changes.conflicts), ..changes }
    }
}

/// Of a role that one side lacks, only that is worth naming.
fn without_details(mut subjects: Vec<&Subject>) -> Vec<&Subject> {
    let whole =
        BTreeSet::from_iter(subjects.iter().filter(|it| it.what == EXISTENCE).map(|it| &it.role));
    subjects.retain(|it| it.what == EXISTENCE || !whole.contains(&it.role));
    subjects
}
