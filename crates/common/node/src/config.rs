//! A node's configuration file: who it is, and the whole cluster as it is to reach it.

use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use base::{ClusterId, Epoch, Identity, Mark, Owner};
use percent_encoding::utf8_percent_encode;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use wire::{Credentials, Secret, Tls};

use crate::hba::Hba;
use crate::layout::LayoutNumber;
use crate::spares::Spares;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// Which of the cluster's members this is. It listens on that member's addresses.
    pub name: String,
    pub dir: PathBuf,
    pub cluster: ClusterConfig,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub id: ClusterId,
    /// See [`ClusterConfig::owner`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mark: Option<Mark>,
    /// What the last `tidemark restore` named.
    #[serde(default)]
    pub epoch: Epoch,
    /// What nodes prove to each other.
    pub secret: Secret,
    /// How long a safekeeper's acknowledgement keeps it from voting for another primary.
    #[serde(with = "humantime_serde")]
    pub lease: Duration,
    /// How far back positions stay readable.
    #[serde(with = "humantime_serde")]
    pub retention: Duration,
    /// For benchmarks: added to every safekeeper's acknowledgement, in place of a network. It shows on one
    /// machine what zones would cost: 1 ms took a lone read from 0.43 to 1.6 ms (journal/bugs/W31). Zero, since
    /// it only slows commits. Set it to measure, as journal/07 does.
    #[serde(default, with = "humantime_serde")]
    pub ack_delay: Duration,
    /// When the file was written. See [`ClusterConfig::in_service`].
    pub shards: u32,
    #[serde(skip)]
    pub heard: crate::shards::Heard,
    /// The text of a `pg_hba.conf`.
    #[serde(default, skip_serializing_if = "Hba::is_absent")]
    pub hba: Hba,
    #[serde(default)]
    pub pageserver: PageserverConfig,
    #[serde(default)]
    pub query: QueryConfig,
    #[serde(default)]
    pub gateway: GatewayConfig,
    pub postgres: PostgresConfig,
    pub store: StoreConfig,
    #[serde(default, skip_serializing_if = "Tls::is_absent")]
    pub tls: Tls,
    /// The safekeepers that a deployment began with, each of which formats itself once.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub founders: Vec<String>,
    /// Of the layout that these members and spares are from.
    #[serde(default, skip_serializing_if = "LayoutNumber::is_first")]
    pub layout: LayoutNumber,
    /// As the file was written. To find whom to ask, see [`ClusterConfig::nodes`].
    pub members: Vec<Member>,
    #[serde(default, skip_serializing_if = "Spares::is_empty")]
    pub spares: Spares,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PostgresConfig {
    pub superuser: String,
    pub password: Secret,
    /// The bound on a primary's cache of pages on local disk.
    pub cache_bytes: u64,
    /// PostgreSQL settings, on top of Tidemark's defaults.
    #[serde(default)]
    pub settings: BTreeMap<String, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PageserverConfig {
    /// The bound on a pageserver's directory: its layers, and its caches of the lake's files. With none,
    /// each pageserver takes one from its file system when it starts.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk_bytes: Option<u64>,
    /// The one limit on a pageserver's memory, with its workers and its publisher.
    pub memory_bytes: u64,
    /// How much a pageserver gathers in memory before it writes a layer.
    pub memory_table_bytes: u64,
    /// The usual time from one cut of the columnar tables to the next.
    #[serde(with = "humantime_serde")]
    pub cut_interval: Duration,
}

impl PageserverConfig {
    /// With less, a stripe's pages or a layer would not fit their shares.
    pub const MEMORY_BYTES_MIN: u64 = 2_000_000_000;

    /// The part of [`Self::memory_bytes`] that is left for writing cuts.
    pub fn publisher_bytes(&self) -> u64 {
        self.memory_bytes / 4
    }

    /// Until one is given or found, the least that a file system can lead to.
    pub fn directory_bytes(&self) -> u64 {
        self.disk_bytes.unwrap_or(16 << 30)
    }

    /// The part of [`Self::disk_bytes`] for the lake's files that imaging reads back.
    pub fn lake_cache_bytes(&self) -> u64 {
        (self.directory_bytes() / 8).min(2 << 30)
    }

    /// The part for deletion vectors, files' indexes, and the files that the publisher merges.
    pub fn publisher_cache_bytes(&self) -> u64 {
        self.lake_cache_bytes() / 2
    }

    /// The part for layers.
    pub fn layer_bytes(&self) -> u64 {
        self.directory_bytes() - self.lake_cache_bytes() - self.publisher_cache_bytes()
    }

    /// How much of that is for layers that the bucket has too. The rest is for new ones while the store is away.
    pub fn published_layer_bytes(&self) -> u64 {
        self.layer_bytes() - (self.directory_bytes() / 16 * 3).min(128 << 30)
    }
}

impl Default for PageserverConfig {
    fn default() -> PageserverConfig {
        PageserverConfig {
            disk_bytes: None,
            memory_bytes: 16 << 30,
            memory_table_bytes: 64 << 20,
            cut_interval: Duration::from_secs(10),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct QueryConfig {
    /// How long another engine has to read a table that it has loaded from the catalog, if the
    /// retention is shorter.
    #[serde(with = "humantime_serde")]
    pub lake_grace: Duration,
    /// The limit on a node's resident memory. Statements may use all that the tails and caches do not.
    pub memory_bytes: u64,
    /// How much of its tails a node keeps in memory, if that is less than its share. The rest is spilled.
    pub tail_memory_bytes: u64,
    /// The bound on the columns of the lake's files that are kept decoded, if that is less than its share.
    pub decoded_bytes: u64,
    /// The most pages that a step compares for all tables together. A cut's own step has twice as
    /// many, and a transaction that has written a quarter as many is sent ahead of its commit.
    pub step_blocks: u64,
    /// The bound on spilled tails on local disk, and again on what queries spill.
    pub spill_bytes: u64,
    /// The bound on the lake's files on local disk.
    pub cache_bytes: u64,
    /// How far behind a node may be and still answer at `available`, and so how long a withdrawal
    /// of a right may have to wait for it.
    #[serde(with = "humantime_serde")]
    pub roles_age_max: Duration,
    /// Where a restore made this cluster from another. Its first layers reach further back, and are not read there.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub earliest_position: Option<base::Lsn>,
    /// Where a branch had lost its parent's logins, and had no other commit yet. No copy of it is made before that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sealed_position: Option<base::Lsn>,
}

impl QueryConfig {
    /// With less, the program's own code and threads leave statements nothing.
    pub const MEMORY_BYTES_MIN: u64 = 200_000_000;

    /// The same, with the tails and the cache held to their shares of the memory.
    pub fn within_memory(&self) -> QueryConfig {
        QueryConfig {
            tail_memory_bytes: self.tail_memory_bytes.min(self.shared_bytes() / 8),
            decoded_bytes: self.decoded_bytes.min(self.shared_bytes() / 5),
            ..self.clone()
        }
    }

    /// The share of the addresses of changed rows, which are never spilled. An update takes 24 bytes.
    pub fn address_bytes(&self) -> u64 {
        self.shared_bytes() / 8
    }

    /// The limit on a PostgreSQL backend that answers a query for the engine. It is a process
    /// of its own, and so beside the node's limit.
    pub fn catalog_query_bytes(&self) -> u64 {
        (self.memory_bytes / 32).max(64 << 20)
    }

    /// What all sessions' temporary tables may take, out of the statements' share.
    pub fn temporary_bytes(&self) -> u64 {
        self.shared_bytes() / 4
    }

    /// The share of the footers and indexes of the lake's files.
    pub fn index_bytes(&self) -> u64 {
        self.shared_bytes() / 32
    }

    /// The share of the totals that are kept, and again of the recent changes that they are moved by.
    pub fn totals_bytes(&self) -> u64 {
        self.shared_bytes() / 32
    }

    /// What is left of the limit beside the program's code and threads.
    fn shared_bytes(&self) -> u64 {
        self.memory_bytes.saturating_sub(100 << 20)
    }
}

impl Default for QueryConfig {
    fn default() -> QueryConfig {
        QueryConfig {
            lake_grace: Duration::from_secs(60),
            memory_bytes: 16 << 30,
            tail_memory_bytes: 1 << 30,
            roles_age_max: Duration::from_secs(60),
            earliest_position: None,
            sealed_position: None,
            step_blocks: 4096,
            decoded_bytes: 4 << 30,
            spill_bytes: 32 << 30,
            cache_bytes: 16 << 30,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewayConfig {
    /// So many sessions at a time get a backend of their own. Those beyond them share.
    pub own_backends: u32,
    /// How many short transactions of the sharing sessions run at once. By default, it follows from
    /// the cores of the gateway's machine.
    pub pool_size: Option<NonZeroU16>,
}

impl Default for GatewayConfig {
    fn default() -> GatewayConfig {
        GatewayConfig { own_backends: 32, pool_size: None }
    }
}

/// An S3 bucket. What is left out comes from the usual `AWS_` environment variables.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreConfig {
    pub bucket: String,
    #[serde(default)]
    pub prefix: String,
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub access_key: Option<String>,
    pub secret_key: Option<Secret>,
    /// The cluster's own, copied on loading: the local store is known by its certificates.
    #[serde(skip)]
    pub tls: Tls,
    /// Copied on loading too. The bucket is used only while it is this cluster's.
    #[serde(skip)]
    pub owner: Option<Owner>,
    /// The cluster is a branch. Unless the store is local, it reads some objects from other prefixes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_branch: bool,
    #[serde(skip)]
    pub borrowed: crate::bucket::Borrowed,
    /// Present if a member of the cluster serves this bucket.
    pub local: Option<LocalStoreConfig>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LocalStoreConfig {
    /// Holds the objects. It is outside the store node's directory, which can be deleted like any
    /// other, and on the same file system.
    pub dir: PathBuf,
    /// Each request takes between these two, to stand in for a distant store.
    #[serde(default, with = "humantime_serde")]
    pub latency_min: Duration,
    #[serde(default, with = "humantime_serde")]
    pub latency_max: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub name: String,
    pub role: Role,
    /// `host:port` of the role's own service. For a primary, that is PostgreSQL.
    pub address: String,
    /// `host:port` of its status and metrics.
    pub admin_address: String,
    /// For a pageserver, the shard that it is a replica of.
    #[serde(default)]
    pub shard: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Store,
    Safekeeper,
    Pageserver,
    Primary,
    Gateway,
    Query,
    ReadReplica,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Role::Store => "store",
            Role::Safekeeper => "safekeeper",
            Role::Pageserver => "pageserver",
            Role::Primary => "primary",
            Role::Gateway => "gateway",
            Role::Query => "query",
            Role::ReadReplica => "read-replica",
        })
    }
}

impl NodeConfig {
    pub fn load(path: &Path) -> Result<NodeConfig> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        let config = NodeConfig::parse(&text)
            .with_context(|| format!("{} is not a node's configuration", path.display()))?;
        let me = config.me()?;
        for address in [&me.address, &me.admin_address] {
            anyhow::ensure!(
                wire::tls::is_loopback(address) || !config.cluster.tls.is_absent(),
                "{} would listen beyond loopback, on {address}, and {} has no certificates; \
                 copy [cluster.tls] from a file that \"tidemark up\" made",
                me.name,
                path.display()
            );
        }
        Ok(config)
    }

    pub fn parse(text: &str) -> Result<NodeConfig> {
        // The parser's full message quotes the line, which may hold a secret.
        let mut config: NodeConfig =
            toml::from_str(text).map_err(|error| anyhow::anyhow!("{}", error.message()))?;
        config.cluster.inform_store();
        Ok(config)
    }

    /// For a command, to which the node whose file it is given is like any other.
    pub fn into_cluster(self) -> ClusterConfig {
        ClusterConfig { members: self.cluster.layout_in_file().members, ..self.cluster }
    }

    pub fn me(&self) -> Result<&Member> {
        self.cluster.member(&self.name)
    }
}

/// No clue to the secret, and small enough for TOML.
pub fn mark_from(secret: &Secret) -> Mark {
    let digits = secret.derive("the cluster's mark");
    Mark(u64::from_str_radix(&digits.reveal()[..15], 16).expect("it is hexadecimal"))
}

impl ClusterConfig {
    /// The share of one role's definitions in one database, which every query node and pageserver holds in memory.
    pub fn definitions_bytes(&self) -> u64 {
        self.query.shared_bytes().min(self.pageserver.memory_bytes) / 8
    }

    /// A file without a mark has a secret, which all its nodes share and no copy of it has.
    pub fn owner(&self) -> Owner {
        Owner { cluster: self.id, mark: self.mark.unwrap_or_else(|| mark_from(&self.secret)) }
    }

    /// Whether `tidemark deploy` made it, so that its nodes are services.
    pub fn is_deployed(&self) -> bool {
        !self.founders.is_empty()
    }

    pub fn identity(&self) -> Identity {
        Identity { owner: self.owner(), epoch: self.epoch }
    }

    pub fn credentials(&self) -> Credentials {
        Credentials {
            cluster: self.id,
            epoch: self.epoch,
            secret: self.secret.clone(),
            tls: self.tls.clone(),
            server: None,
        }
    }

    /// For either end of a connection on which that member listens.
    pub fn credentials_at(&self, member: &Member) -> Credentials {
        Credentials { server: Some(member.as_server()), ..self.credentials() }
    }

    /// Copies into `store` what its part of the file does not say.
    pub fn inform_store(&mut self) {
        self.store.tls = self.tls.clone();
        self.store.owner = Some(self.owner());
    }

    pub fn use_tls(&mut self, tls: Tls) {
        self.store.tls = tls.clone();
        self.tls = tls;
    }

    pub fn member(&self, name: &str) -> Result<&Member> {
        self.members
            .iter()
            .find(|member| member.name == name)
            .with_context(|| format!("the cluster has no node named {name}"))
    }

    /// In the file, and so without spares. To find whom to ask, see [`ClusterConfig::nodes`].
    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.role == role)
    }
}

impl StoreConfig {
    /// Another cluster's own objects, in the same store.
    pub fn at(&self, place: &loans::Place) -> StoreConfig {
        let loans::Place { bucket, prefix, owner } = place.clone();
        let (is_branch, borrowed) = Default::default();
        StoreConfig { bucket, prefix, owner: Some(owner), is_branch, borrowed, ..self.clone() }
    }

    /// The endpoint. The local store's is `https` wherever nodes encrypt, whatever was written.
    pub fn url(&self) -> Option<String> {
        let endpoint = self.endpoint.as_ref()?;
        Some(match endpoint.strip_prefix("http://").filter(|_| self.local.is_some()) {
            Some(address) => crate::http::url(&self.tls, address.trim_end_matches('/'), ""),
            None => endpoint.clone(),
        })
    }
}

impl Role {
    /// Whether it learns what is committed, and so can tell that safekeepers have forgotten some.
    pub fn is_witness(self) -> bool {
        matches!(self, Role::Pageserver | Role::Query | Role::Gateway | Role::ReadReplica)
    }

    /// Whether it lets clients in, and so must not run by a layout that has no place for it.
    pub fn admits_clients(self) -> bool {
        matches!(self, Role::Primary | Role::Gateway | Role::Query | Role::ReadReplica)
    }

    /// Whether it has a PostgreSQL that clients connect to.
    pub fn has_postmaster(self) -> bool {
        matches!(self, Role::Primary | Role::ReadReplica)
    }
}

impl Member {
    pub fn host(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host)
    }

    pub fn as_server(&self) -> wire::Server {
        wire::Server { name: self.name.clone(), shard: self.shard }
    }

    pub fn safekeeper(name: &str, address: &str, admin_address: &str) -> Member {
        let [name, address, admin_address] = [name, address, admin_address].map(str::to_owned);
        Member { name, role: Role::Safekeeper, address, admin_address, shard: 0 }
    }
}

impl PostgresConfig {
    /// The superuser's URL for the database `postgres` on the server at `address`.
    pub fn url(&self, address: &str) -> String {
        let [user, password] = [self.superuser.as_str(), self.password.reveal()]
            .map(|text| utf8_percent_encode(text, crate::http::RESERVED));
        format!("postgresql://{user}:{password}@{address}/postgres")
    }
}

/// Listens on one of this node's addresses.
pub async fn listen(address: &str) -> Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}
