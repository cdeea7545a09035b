//! The file that says which nodes run where, and the members that it makes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use base::Epoch;
use node::spares::{NO_SHARD, Spares};
use node::tls::TlsConfig;
use node::{ClusterConfig, Member, Role};
use serde::Deserialize;

use crate::options::{REPLICAS, UpOptions};

/// In the order of their ports on a machine, so that a firewall can go by role.
const ROLES: [Role; 6] =
    [Role::Gateway, Role::Query, Role::Primary, Role::Safekeeper, Role::Pageserver, Role::Store];

/// Counted from the first. A machine would need eight safekeepers to reach it.
const READ_REPLICAS_PORT: u32 = 90;

/// A restart of a node must not use up a spare.
const REPLACE_AFTER_MIN: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Layout {
    /// Those of `tidemark up`.
    #[serde(default)]
    pub options: Vec<String>,
    /// Where each machine keeps its nodes' directories.
    #[serde(default = "default_data")]
    pub data: PathBuf,
    /// More names under which clients reach the endpoints, such as a load balancer's.
    #[serde(default)]
    names: Vec<String>,
    /// What `tidemark restore` last printed.
    #[serde(default)]
    epoch: Epoch,
    /// Likewise. The bucket may have been from before a split.
    shards: Option<u32>,
    /// Each host, with the names of its nodes.
    machines: BTreeMap<String, Vec<String>>,
    /// Likewise, for the safekeepers and pageservers that wait to replace one.
    #[serde(default)]
    spares: BTreeMap<String, Vec<String>>,
    /// How long that one must have been away.
    #[serde(default, with = "humantime_serde")]
    replace_after: Option<Duration>,
    /// Each zone, with its hosts.
    #[serde(default)]
    zones: BTreeMap<String, Vec<String>>,
}

fn default_data() -> PathBuf {
    "/var/lib/tidemark".into()
}

impl Layout {
    pub fn read(file: &Path) -> Result<Layout> {
        let text = std::fs::read_to_string(file);
        let text = text.with_context(|| format!("cannot read {}", file.display()))?;
        let layout: Layout = toml::from_str(&text).map_err(|error| {
            let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            let line = before.matches('\n').count() + 1;
            anyhow!("{} is not a layout: {}, at line {line}", file.display(), error.message())
        })?;
        // They go into file names, a shell script and systemd's units.
        let is_plain = |text: &str, more: &str| {
            text.chars().all(|it| it.is_ascii_alphanumeric() || more.contains(it))
        };
        for host in layout.hosts() {
            let is_host = is_plain(host, "-._") && host.starts_with(char::is_alphanumeric);
            ensure!(is_host, "\"{host}\" is not a host's name or IPv4 address");
        }
        let mut zoned = BTreeSet::new();
        for (zone, hosts) in &layout.zones {
            ensure!(
                !zone.is_empty() && is_plain(zone, "-._"),
                "{zone:?} is not a zone's name, such as eu-west-1a"
            );
            for host in hosts {
                ensure!(
                    layout.hosts().any(|it| it == host),
                    "zone {zone} has {host:?}, which is not in [machines] or [spares]"
                );
                ensure!(zoned.insert(&**host), "{host} is in [zones] twice");
            }
        }
        if let Some(host) =
            layout.hosts().find(|it| !layout.zones.is_empty() && !zoned.contains(it))
        {
            anyhow::bail!("{host} is in no zone; add it to [zones]");
        }
        ensure!(
            layout.replace_after.is_none_or(|it| it >= REPLACE_AFTER_MIN),
            "replace_after must be at least {REPLACE_AFTER_MIN:?}"
        );
        let data = layout.data.to_string_lossy();
        ensure!(
            data.starts_with('/') && is_plain(&data, "-._/"),
            "data must be a plain, full path"
        );
        Ok(layout)
    }

    pub fn options(&self) -> Result<UpOptions> {
        let options = super::applied::parse(&self.options)?;
        ensure!(!options.counts_nodes(), "the number of nodes follows from [machines]");
        options.check_settings(&options.postgres()?)?;
        Ok(options)
    }

    /// What a restore has had put here, if that has a count of shards.
    pub fn restored(&self) -> Option<(Epoch, u32)> {
        Some((self.epoch, self.shards?))
    }

    /// A restore's count of shards is `taken` once, since a split may have followed.
    pub fn pass_over(&mut self, taken: Option<(Epoch, u32)>) {
        self.shards.take_if(|shards| Some((self.epoch, *shards)) == taken);
    }

    pub fn hosts(&self) -> impl Iterator<Item = &str> {
        BTreeSet::from_iter(self.machines.keys().chain(self.spares.keys()).map(String::as_str))
            .into_iter()
    }

    pub fn nodes_of(&self, host: &str) -> Vec<String> {
        [&self.machines, &self.spares]
            .iter()
            .filter_map(|it| it.get(host))
            .flatten()
            .cloned()
            .collect()
    }

    fn is_spare(&self, name: &str) -> bool {
        self.spares.values().flatten().any(|it| it == name)
    }

    /// `before` has the members that the cluster has had so far: none if it is new.
    pub fn apply(&self, cluster: &mut ClusterConfig, before: &[Member], base: u16) -> Result<()> {
        let (spares, members) =
            self.members(before, base)?.into_iter().partition(|it| self.is_spare(&it.name));
        let hosts =
            self.zones.iter().flat_map(|(zone, hosts)| hosts.iter().map(move |it| (zone, it)));
        let zones = hosts.flat_map(|(zone, host)| {
            self.nodes_of(host).into_iter().map(|name| (name, zone.clone()))
        });
        let replace_after = self.replace_after.unwrap_or(Spares::default().replace_after);
        cluster.spares = Spares { replace_after, members: spares, zones: zones.collect() };
        cluster.members = members;
        let count = |role| cluster.with_role(role).count();
        for role in [Role::Gateway, Role::Primary, Role::Safekeeper] {
            ensure!(count(role) > 0, "no machine has a {role}");
        }
        ensure!(
            count(Role::Store) == usize::from(cluster.store.local.is_some()),
            "give either the option --store, or one machine a store-1"
        );
        let shards: BTreeSet<_> = cluster.with_role(Role::Pageserver).map(|it| it.shard).collect();
        if before.is_empty() {
            crate::safekeepers::check_count(count(Role::Safekeeper))?;
            cluster.shards = shards.last().map_or(1, |last| last + 1);
            cluster.founders =
                cluster.with_role(Role::Safekeeper).map(|it| it.name.clone()).collect();
        }
        if let Some(restored) = self.shards {
            let now = cluster.shards;
            ensure!(
                now.is_multiple_of(restored) || restored > 0 && restored.is_multiple_of(now),
                "{now} shards cannot have been split from {restored}"
            );
            cluster.shards = restored;
        }
        let count = (shards.len() as u32).next_multiple_of(cluster.shards).max(cluster.shards);
        ensure!(
            shards.into_iter().eq(0..count),
            "each of the {} shards needs a pageserver, or each of a multiple for \"tidemark reshard\": \
             pageserver-1 and -2 serve the first, -3 and -4 the second, and so on",
            cluster.shards
        );
        let store =
            cluster.with_role(Role::Store).map(|it| format!("http://{}", it.address)).next();
        cluster.store.endpoint = store.or(cluster.store.endpoint.take());
        cluster.epoch = self.epoch;
        Ok(())
    }

    /// A node that stays on its machine keeps its ports.
    fn members(&self, before: &[Member], base: u16) -> Result<Vec<Member>> {
        let (mut members, mut unplaced, mut names) = (BTreeMap::new(), Vec::new(), BTreeSet::new());
        for (host, name) in
            self.hosts().flat_map(|at| self.nodes_of(at).into_iter().map(move |it| (at, it)))
        {
            let (role, number) = parse_name(&name)?;
            ensure!(names.insert(name.clone()), "{name} is there twice");
            let shard = match (role, self.is_spare(&name)) {
                (Role::Pageserver, false) => (number - 1) / REPLICAS,
                (Role::Pageserver, true) => NO_SHARD,
                (Role::Safekeeper, _) | (_, false) => 0,
                (_, true) => anyhow::bail!(
                    "{name} cannot be a spare; only safekeepers and pageservers need one"
                ),
            };
            let stays =
                |it: &&Member| it.name == name && it.address.starts_with(&format!("{host}:"));
            match before.iter().find(stays) {
                Some(member) => {
                    drop(members.insert((role, number), Member { shard, ..member.clone() }))
                }
                None => unplaced.push((host, name, role, number, shard)),
            }
        }
        for (host, name, role, number, shard) in unplaced {
            let place = ROLES.iter().position(|it| *it == role);
            let first = u32::from(base) + place.map_or(READ_REPLICAS_PORT, |it| 2 * it as u32);
            let is_free =
                |port: &u32| members.values().all(|it| it.address != format!("{host}:{port}"));
            let port = (first..u16::MAX.into()).step_by(2 * ROLES.len()).find(is_free);
            let port = port.with_context(|| format!("{host} has no port left"))?;
            let member = Member {
                name,
                role,
                address: format!("{host}:{port}"),
                admin_address: format!("{host}:{}", port + 1),
                shard,
            };
            members.insert((role, number), member);
        }
        Ok(members.into_values().collect())
    }

    /// Makes certificates that clients can verify under the machines' names.
    pub fn certify(&self, cluster: &mut ClusterConfig) -> Result<()> {
        let names: Vec<_> = self.hosts().chain(self.names.iter().map(String::as_str)).collect();
        let TlsConfig { authority, node, .. } = TlsConfig::generate(&names)?;
        let chosen = cluster.tls.config().context("a new cluster has certificates")?.clone();
        cluster.use_tls(Some(TlsConfig { authority, node, ..chosen }).try_into()?);
        Ok(())
    }
}

fn parse_name(name: &str) -> Result<(Role, u32)> {
    let parse = |role: Role| {
        let number = name.strip_prefix(&format!("{role}-"))?.parse().ok().filter(|it| *it > 0)?;
        (name == format!("{role}-{number}")).then_some((role, number))
    };
    let parsed = ROLES.into_iter().chain([Role::ReadReplica]).find_map(parse);
    parsed.with_context(|| format!("\"{name}\" is not a role and a number, such as safekeeper-2"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn members(machines: &str, before: &[Member]) -> Result<Vec<Member>> {
        toml::from_str::<Layout>(&format!("[machines]\n{machines}"))?.members(before, 7400)
    }

    #[test]
    fn ports_go_by_role_and_stay_when_a_neighbour_leaves() {
        let addresses =
            |all: &[Member]| all.iter().map(|it| it.address.clone()).collect::<Vec<_>>();
        let first = members("a = ['pageserver-1', 'pageserver-3', 'gateway-1']", &[]).unwrap();
        assert_eq!(addresses(&first), ["a:7408", "a:7420", "a:7400"]);
        assert_eq!(first[1].shard, 1);
        let then = members("a = ['pageserver-3']\nb = ['pageserver-1']", &first).unwrap();
        assert_eq!(addresses(&then), ["b:7408", "a:7420"]);
    }

    #[test]
    fn doubtful_names_are_refused() {
        for machines in ["a = ['query']", "a = ['query-01']", "a = ['query-1']\nb = ['query-1']"] {
            assert!(members(machines, &[]).is_err(), "{machines}");
        }
    }
}
