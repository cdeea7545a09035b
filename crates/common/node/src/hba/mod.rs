//! Who may connect: the rules of a `pg_hba.conf`. Every endpoint asks [`Hba::check`].

mod parse;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;
use parking_lot::RwLock;
use regex_automata::meta::Regex;
use serde::{Deserialize, Serialize};

/// The rules in force. Clones see a [replacement](Hba::replace). Without any, every role may connect from anywhere.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "Option<String>", into = "Option<String>")]
pub struct Hba(Arc<RwLock<Option<Arc<Rules>>>>);

#[derive(Clone, Copy)]
pub struct Login<'a> {
    /// The client's own, and not its gateway's. So is `is_encrypted`.
    pub address: IpAddr,
    pub is_encrypted: bool,
    pub database: &'a str,
    pub user: &'a str,
}

#[derive(Debug)]
struct Rules {
    text: String,
    digest: String,
    all: Vec<Rule>,
}

#[derive(Debug)]
struct Rule {
    line: usize,
    /// `None` for either.
    is_encrypted: Option<bool>,
    databases: Vec<Name>,
    users: Vec<Name>,
    networks: Vec<IpNet>,
    method: Method,
}

#[derive(Debug)]
enum Name {
    All,
    Exactly(String),
    Like(Regex),
    /// For a user.
    MemberOf(String),
    /// For a database, as is the next.
    SameUser,
    SameRole,
}

#[derive(Debug, PartialEq)]
enum Method {
    Password,
    /// The password is asked for all the same.
    Trust,
    Reject,
}

impl Hba {
    /// From a file's bytes. An error names the line.
    pub fn read(bytes: &[u8]) -> anyhow::Result<Hba> {
        Some(parse::decode(bytes)).try_into()
    }

    pub fn is_absent(&self) -> bool {
        self.0.read().is_none()
    }

    pub fn text(&self) -> Option<String> {
        self.rules().map(|rules| rules.text.clone())
    }

    pub(crate) fn digest(&self) -> Option<String> {
        self.rules().map(|rules| rules.digest.clone())
    }

    /// The numbers of the lines that say `trust`.
    pub fn trusting_lines(&self) -> Vec<usize> {
        let rules = self.rules();
        let all = rules.iter().flat_map(|rules| &rules.all);
        all.filter(|rule| rule.method == Method::Trust).map(|rule| rule.line).collect()
    }

    pub fn replace(&self, other: &Hba) {
        let rules = other.rules();
        *self.0.write() = rules;
    }

    /// A copy that is never replaced.
    pub fn as_of_now(&self) -> Hba {
        Hba(Arc::new(RwLock::new(self.rules())))
    }

    /// The roles that [`Hba::check`] may ask about, for a caller that must find out beforehand.
    pub fn groups(&self, login: Login) -> BTreeSet<String> {
        let mut groups = BTreeSet::new();
        let rules = self.rules();
        for rule in rules.iter().flat_map(|it| &it.all).filter(|rule| rule.covers(login)) {
            groups.extend(rule.databases.iter().chain(&rule.users).filter_map(|name| match name {
                Name::MemberOf(group) => Some(group.clone()),
                Name::SameRole => Some(login.database.to_owned()),
                _ => None,
            }));
        }
        groups
    }

    /// Whether the login may go on to its password. A refusal is in PostgreSQL's words, for SQLSTATE 28000.
    ///
    /// `is_member` says whether the user is that role or has been granted it in any way. A superuser is no exception.
    pub fn check(&self, login: Login, is_member: impl Fn(&str) -> bool) -> Result<(), String> {
        let Some(rules) = self.rules() else { return Ok(()) };
        let Login { address, is_encrypted, database, user } = login;
        let has = |names: &[Name], given: &str| {
            names.iter().any(|name| match name {
                Name::All => true,
                Name::Exactly(name) => name == given,
                Name::Like(pattern) => pattern.is_match(given),
                Name::MemberOf(group) => is_member(group),
                Name::SameUser => database == user,
                Name::SameRole => is_member(database),
            })
        };
        let applies = |rule: &&Rule| {
            rule.covers(login) && has(&rule.databases, database) && has(&rule.users, user)
        };
        let verdict = match rules.all.iter().find(applies).map(|rule| &rule.method) {
            Some(Method::Password | Method::Trust) => return Ok(()),
            Some(Method::Reject) => "pg_hba.conf rejects connection",
            None => "no pg_hba.conf entry",
        };
        let encryption = if is_encrypted { "SSL encryption" } else { "no encryption" };
        Err(format!(
            "{verdict} for host \"{}\", user \"{user}\", database \"{database}\", {encryption}",
            address.to_canonical()
        ))
    }

    fn rules(&self) -> Option<Arc<Rules>> {
        self.0.read().clone()
    }
}

impl Rule {
    fn covers(&self, login: Login) -> bool {
        self.is_encrypted.is_none_or(|it| it == login.is_encrypted)
            && self.networks.iter().any(|it| it.contains(&login.address.to_canonical()))
    }
}

impl TryFrom<Option<String>> for Hba {
    type Error = anyhow::Error;

    fn try_from(text: Option<String>) -> anyhow::Result<Hba> {
        let rules = text.map(|text| {
            anyhow::Ok(Arc::new(Rules {
                all: parse::rules(&text)?,
                digest: crate::access::digest(&text),
                text,
            }))
        });
        Ok(Hba(Arc::new(RwLock::new(rules.transpose()?))))
    }
}

impl From<Hba> for Option<String> {
    fn from(hba: Hba) -> Option<String> {
        hba.text()
    }
}
