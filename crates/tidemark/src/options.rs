//! The options of `up`, and the cluster that they describe.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base::ClusterId;
use bytesize::ByteSize;
use clap::{Args, value_parser};
use humantime::parse_duration;
use node::config::{
    GatewayConfig, LocalStoreConfig, PageserverConfig, PostgresConfig, QueryConfig, StoreConfig,
};
use node::genesis::InitOptions;
use node::postgres::Postgres;
use node::tls::TlsConfig;
use node::{ClusterConfig, Member, Role, Secret, Tls};
use pgformat::Version;

use crate::access;
use crate::cluster_dir::ClusterDir;

pub const SUPERUSER: &str = "postgres";
/// Pageservers for each shard.
pub const REPLICAS: u32 = 2;
const PORT_BASE: u16 = 7400;
const PORTS: usize = 100;
const LEASE: Duration = Duration::from_secs(1);
const RETENTION: Duration = Duration::from_secs(24 * 3600);
const PRIMARY_CACHE: ByteSize = ByteSize::gb(4);

/// An option that is left out keeps the value that the cluster has, or else takes its default.
#[derive(Args, Default)]
pub struct UpOptions {
    /// Return once the cluster answers, and leave it running
    #[arg(long, overrides_with = "detach")]
    pub detach: bool,
    // 18 gains years of support; its speed is not measured. It is not the default, since 18.6 fails a suite by a bug of its own.
    // Choose it to try it out, at best with 18.7. See journal/109.
    /// The major version of PostgreSQL, 15 or 18, which is fixed when the cluster is made [default: 15]
    #[arg(long, value_name = "VERSION")]
    postgres: Option<Version>,
    /// Use the ports BASE to BASE+99 [default: 7400]
    #[arg(long, value_name = "BASE", value_parser = value_parser!(u16).range(1..=65436))]
    port: Option<u16>,
    /// How many safekeepers vote on the log [default: 3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=9))]
    safekeepers: Option<u32>,
    /// How many shards the pages are spread over, each on two pageservers [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=64))]
    shards: Option<u32>,
    /// How many query nodes serve the analytic endpoint. It can be changed while the cluster runs [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(0..=32))]
    pub query_nodes: Option<u32>,
    /// How many read replicas there are. It can be changed while the cluster runs [default: 0]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(0..=32))]
    pub read_replicas: Option<u32>,
    /// Use this bucket, with credentials from the AWS_ variables [default: a local store]
    #[arg(long, value_name = "s3://BUCKET/PREFIX")]
    store: Option<BucketUrl>,
    // It shows on one machine what a cloud's store would cost, and gains no speed. Zero, since it only slows
    // uploads and cold reads. Set it for tests and benchmarks; Kestrel's job has 2s..5s. See journal/13.
    /// How long each request to the local store takes, such as 2s..5s [default: 0s]
    #[arg(long, value_name = "RANGE", conflicts_with = "store")]
    store_latency: Option<Latency>,
    /// How far back positions stay readable [default: 24h]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    retention: Option<Duration>,
    /// The bound on each primary's cache of pages on disk [default: 4GB]
    #[arg(long, value_name = "SIZE")]
    primary_cache: Option<ByteSize>,
    /// The bound on what each pageserver keeps on disk [default: its share of two thirds of the free
    /// space, or nine tenths of a volume of its own, and at least 16GiB]
    #[arg(long, value_name = "SIZE")]
    pageserver_disk: Option<ByteSize>,
    /// The limit on each pageserver's memory, with all its processes; at least 2GB [default: 16GiB]
    #[arg(long, value_name = "SIZE")]
    pageserver_memory: Option<ByteSize>,
    /// The limit on each query node's memory, for queries, caches and all else [default: 16GiB]
    #[arg(long, value_name = "SIZE")]
    query_memory: Option<ByteSize>,
    /// The bound on each query node's cache of Parquet on local disk [default: 16GiB]
    #[arg(long, value_name = "SIZE")]
    query_cache: Option<ByteSize>,
    /// How many sessions at a time get a backend of their own; those beyond share [default: 32]
    #[arg(long, value_name = "N")]
    own_backends: Option<u32>,
    /// How many short transactions of the sharing sessions run at once [default: 4 a core]
    #[arg(long, value_name = "N")]
    pool_size: Option<NonZeroU16>,
    /// A PostgreSQL setting; may be repeated
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_setting)]
    set: Vec<(String, String)>,
    /// Delay each safekeeper's acknowledgements, as a network would [default: 0s]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    ack_delay: Option<Duration>,
    /// Who may connect, as a pg_hba.conf. It can be changed while the cluster runs [default: every role, from anywhere]
    #[arg(long, value_name = "FILE")]
    hba_file: Option<PathBuf>,
    /// The endpoints' certificate chain, in PEM. It can be changed while the cluster runs [default: one from the cluster's own authority]
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// That certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// Insist on TLS on loopback too, as everywhere else [default: false]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    tls_on_loopback: Option<bool>,

    #[arg(long, hide = true, value_parser = parse_duration)]
    lease: Option<Duration>,
    #[arg(long, hide = true, value_parser = value_parser!(u32).range(1..=9))]
    primaries: Option<u32>,
    /// Pageservers for each shard.
    #[arg(long, hide = true, value_parser = value_parser!(u32).range(1..=9))]
    replicas: Option<u32>,
    #[arg(long, hide = true, value_parser = parse_duration)]
    cut_interval: Option<Duration>,
    #[arg(long, hide = true, value_parser = parse_duration)]
    lake_grace: Option<Duration>,
    #[arg(long, hide = true)]
    memory_table: Option<ByteSize>,
    #[arg(long, hide = true)]
    tail_memory: Option<ByteSize>,
    #[arg(long, hide = true)]
    step_blocks: Option<u64>,
    #[arg(long, hide = true)]
    first_xid: Option<u64>,
    #[arg(long, hide = true)]
    first_multixact: Option<u32>,
    #[arg(long, hide = true)]
    first_multixact_offset: Option<u32>,
    /// A copy cannot choose its count of shards, so it takes as many ports as those need.
    #[arg(skip)]
    is_copy: bool,
    /// No empty cluster may take the place of one that has just been deleted.
    #[arg(skip)]
    pub must_exist: bool,
}

impl UpOptions {
    pub fn for_branch(port: Option<u16>) -> UpOptions {
        UpOptions { detach: true, port, must_exist: true, ..UpOptions::default() }
    }

    /// Refuses settings with which no primary could start, before they are saved.
    pub fn check_settings(&self, postgres: &Postgres) -> Result<()> {
        if self.set.is_empty() {
            return Ok(());
        }
        postmaster::settings::check(&self.set.iter().cloned().collect())?;
        self.set.iter().try_for_each(|(name, _)| postmaster::settings::check_name(name))?;
        let mut show_port = postgres.server_command("postgres");
        show_port.args(["-C", "port", "-D", "/", "--config-file=/dev/null"]);
        show_port.args(self.set.iter().map(|(name, value)| format!("--{name}={value}")));
        let stderr = show_port.output().context("cannot run PostgreSQL")?.stderr;
        match String::from_utf8_lossy(&stderr).lines().find_map(|line| line.split_once("FATAL:")) {
            Some((_, complaint)) => bail!("PostgreSQL refuses --set: {complaint}"),
            None => Ok(()),
        }
    }

    /// The one for a new cluster.
    pub fn postgres(&self) -> Result<Postgres> {
        self.postgres.map_or_else(Postgres::find, Postgres::with_version)
    }

    pub fn port_base(&self) -> u16 {
        self.port.unwrap_or(PORT_BASE)
    }

    pub fn counts_nodes(&self) -> bool {
        let counts = [
            self.safekeepers,
            self.shards,
            self.query_nodes,
            self.read_replicas,
            self.primaries,
            self.replicas,
        ];
        counts.iter().any(Option::is_some)
    }

    pub fn init_options(&self) -> InitOptions {
        InitOptions {
            version: self.postgres,
            first_xid: self.first_xid,
            first_multixact: self.first_multixact,
            first_multixact_offset: self.first_multixact_offset,
        }
    }

    pub fn new_cluster(
        &self,
        dir: &ClusterDir,
        id: ClusterId,
        password: Secret,
    ) -> Result<ClusterConfig> {
        crate::safekeepers::check_count(self.safekeepers.unwrap_or(3) as usize)?;
        let shards = self.shards.unwrap_or(1);
        let replicas = self.replicas.unwrap_or(REPLICAS);
        let mut members = Vec::new();
        for (role, count) in [
            (Role::Gateway, 1),
            (Role::Primary, self.primaries.unwrap_or(2)),
            (Role::Safekeeper, self.safekeepers.unwrap_or(3)),
            (Role::Pageserver, shards * replicas),
            (Role::Store, u32::from(self.store.is_none())),
            (Role::Query, self.query_nodes.unwrap_or(1)),
            (Role::ReadReplica, self.read_replicas.unwrap_or(0)),
        ] {
            members.extend((0..count).map(|index| Member {
                name: format!("{role}-{}", index + 1),
                role,
                address: String::new(),
                admin_address: String::new(),
                shard: if role == Role::Pageserver { index / replicas } else { 0 },
            }));
        }
        ensure!(
            2 * members.len() <= PORTS || self.is_copy,
            "{} nodes do not fit in {PORTS} ports; use fewer shards",
            members.len()
        );

        let store = match self.store.clone() {
            Some(url) => url.into(),
            None => StoreConfig {
                bucket: "tidemark".to_owned(),
                region: Some("us-east-1".to_owned()),
                access_key: Some("tidemark".to_owned()),
                secret_key: Some(Secret::generate()),
                local: Some(LocalStoreConfig {
                    dir: dir.bucket(),
                    latency_min: Duration::ZERO,
                    latency_max: Duration::ZERO,
                }),
                ..StoreConfig::default()
            },
        };
        let postgres = PostgresConfig {
            superuser: SUPERUSER.to_owned(),
            password,
            cache_bytes: PRIMARY_CACHE.as_u64(),
            settings: BTreeMap::new(),
        };
        let mut cluster = ClusterConfig {
            id,
            mark: Some(crate::create::make_or_reuse_mark(dir)?),
            epoch: Default::default(),
            secret: Secret::generate(),
            lease: LEASE,
            retention: RETENTION,
            ack_delay: Duration::ZERO,
            shards,
            heard: Default::default(),
            hba: Default::default(),
            postgres,
            pageserver: PageserverConfig::default(),
            query: QueryConfig::default(),
            gateway: GatewayConfig::default(),
            store,
            tls: Tls::default(),
            founders: Vec::new(),
            layout: Default::default(),
            spares: Default::default(),
            members,
        };
        for (member, port) in cluster.members.iter_mut().zip((u32::from(PORT_BASE)..).step_by(2)) {
            (member.address, member.admin_address) = addresses(port);
        }
        move_ports(&mut cluster, PORT_BASE)?;
        self.adjust(&mut cluster)?;
        cluster.tls.check_may_follow(&Tls::default())?;
        cluster.inform_store();
        Ok(cluster)
    }

    /// A cluster on this machine for a copy of `source`'s database, with the same settings.
    pub fn cluster_like(
        source: &ClusterConfig,
        dir: &ClusterDir,
        port: Option<u16>,
        store: Option<BucketUrl>,
    ) -> Result<ClusterConfig> {
        let options = UpOptions {
            port,
            store,
            shards: Some(source.shards),
            is_copy: true,
            ..UpOptions::default()
        };
        let mut cluster = options.new_cluster(dir, source.id, source.postgres.password.clone())?;
        // Its certificates are its own: the source's are for other addresses, and their keys are secrets.
        if let (Some(own), Some(tls)) = (cluster.tls.config(), source.tls.config()) {
            let TlsConfig { on_loopback, plain_clients, .. } = *tls;
            let own = TlsConfig { on_loopback, plain_clients, ..own.clone() };
            cluster.use_tls(Some(own).try_into()?);
        }
        let ClusterConfig { lease, retention, postgres, pageserver, query, gateway, hba, .. } =
            source.clone();
        Ok(ClusterConfig { lease, retention, postgres, pageserver, query, gateway, hba, ..cluster })
    }

    /// Applies the options that can change in a cluster's life, and refuses changes to the others.
    pub fn adjust(&self, cluster: &mut ClusterConfig) -> Result<()> {
        let count = |role| cluster.with_role(role).count() as u32;
        let safekeepers = count(Role::Safekeeper);
        ensure!(
            self.safekeepers.is_none_or(|asked| asked == safekeepers),
            "this cluster has {safekeepers} safekeepers; \"tidemark safekeepers resize\" changes that"
        );
        ensure!(
            self.shards.is_none_or(|asked| asked == cluster.shards),
            "this cluster has --shards {}; \"tidemark reshard\" changes that",
            cluster.shards
        );
        for (option, asked, actual) in [
            ("postgres", self.postgres.map(Version::major), Version::of(cluster.id)?.major()),
            ("primaries", self.primaries, count(Role::Primary)),
            ("replicas", self.replicas, replicas_in(cluster)),
        ] {
            ensure!(
                asked.is_none_or(|asked| asked == actual),
                "this cluster was created with --{option} {actual}, which cannot be changed"
            );
        }
        let store = &mut cluster.store;
        if let Some(url) = &self.store {
            ensure!(
                store.local.is_none() && url.bucket == store.bucket && url.prefix == store.prefix,
                "this cluster was created with another object store, which cannot be changed"
            );
        }
        if let Some(latency) = self.store_latency {
            let local =
                store.local.as_mut().context("--store-latency applies only to the local store")?;
            (local.latency_min, local.latency_max) = (latency.min, latency.max);
        }
        if let Some(base) = self.port {
            move_ports(cluster, base)?;
        }
        let gateway = &mut cluster.gateway;
        gateway.own_backends = self.own_backends.unwrap_or(gateway.own_backends);
        gateway.pool_size = self.pool_size.or(gateway.pool_size);
        cluster.lease = self.lease.unwrap_or(cluster.lease);
        cluster.retention = self.retention.unwrap_or(cluster.retention);
        cluster.ack_delay = self.ack_delay.unwrap_or(cluster.ack_delay);
        cluster.query.lake_grace = self.lake_grace.unwrap_or(cluster.query.lake_grace);
        let cut_interval = &mut cluster.pageserver.cut_interval;
        *cut_interval = self.cut_interval.unwrap_or(*cut_interval);
        let disk_bytes = &mut cluster.pageserver.disk_bytes;
        *disk_bytes = self.pageserver_disk.map(|size| size.as_u64()).or(*disk_bytes);
        for (asked, bytes) in [
            (self.primary_cache, &mut cluster.postgres.cache_bytes),
            (self.pageserver_memory, &mut cluster.pageserver.memory_bytes),
            (self.memory_table, &mut cluster.pageserver.memory_table_bytes),
            (self.query_memory, &mut cluster.query.memory_bytes),
            (self.query_cache, &mut cluster.query.cache_bytes),
            (self.tail_memory, &mut cluster.query.tail_memory_bytes),
        ] {
            *bytes = asked.map_or(*bytes, |size| size.as_u64());
        }
        ensure!(
            cluster.pageserver.memory_bytes >= PageserverConfig::MEMORY_BYTES_MIN,
            "--pageserver-memory must be at least 2GB"
        );
        ensure!(
            cluster.query.memory_bytes >= QueryConfig::MEMORY_BYTES_MIN,
            "--query-memory must be at least 200MB"
        );
        cluster.query.step_blocks = self.step_blocks.unwrap_or(cluster.query.step_blocks);
        cluster.postgres.settings.extend(self.set.iter().cloned());
        if let Some(file) = &self.hba_file {
            cluster.hba = access::read_rules(file)?;
        }
        cluster.use_tls(self.adjusted_tls(&cluster.tls)?);
        Ok(())
    }

    /// Gives the documented options among these their defaults again.
    pub fn undo(&self, cluster: &mut ClusterConfig) -> Result<()> {
        let (pageserver, query) = (PageserverConfig::default(), QueryConfig::default());
        let defaults = UpOptions {
            store_latency: self.store_latency.and(Some(Latency::default())),
            retention: self.retention.and(Some(RETENTION)),
            primary_cache: self.primary_cache.and(Some(PRIMARY_CACHE)),
            pageserver_memory: self.pageserver_memory.and(Some(ByteSize(pageserver.memory_bytes))),
            query_memory: self.query_memory.and(Some(ByteSize(query.memory_bytes))),
            query_cache: self.query_cache.and(Some(ByteSize(query.cache_bytes))),
            own_backends: self.own_backends.and(Some(GatewayConfig::default().own_backends)),
            ack_delay: self.ack_delay.and(Some(Duration::ZERO)),
            tls_on_loopback: self.tls_on_loopback.and(Some(false)),
            ..UpOptions::default()
        };
        cluster.pageserver.disk_bytes.take_if(|_| self.pageserver_disk.is_some());
        cluster.gateway.pool_size.take_if(|_| self.pool_size.is_some());
        cluster.postgres.settings.retain(|name, _| self.set.iter().all(|it| it.0 != *name));
        if let (Some(_), Some(tls)) = (&self.tls_certificate, cluster.tls.config()) {
            cluster.use_tls(Some(TlsConfig { endpoint: None, ..tls.clone() }).try_into()?);
        }
        if self.hba_file.is_some() {
            cluster.hba = Default::default();
        }
        defaults.adjust(cluster)
    }

    fn adjusted_tls(&self, tls: &Tls) -> Result<Tls> {
        let mut config = match tls.config() {
            Some(config) => config.clone(),
            None => TlsConfig::generate(&["localhost", "127.0.0.1", "::1"])?,
        };
        if let (Some(certificate), Some(key)) = (&self.tls_certificate, &self.tls_key) {
            config.endpoint = Some(access::read_identity(certificate, key)?);
        }
        config.on_loopback = self.tls_on_loopback.unwrap_or(config.on_loopback);
        Ok(Some(config).try_into()?)
    }
}

/// Each member has two ports.
fn addresses(port: u32) -> (String, String) {
    (format!("127.0.0.1:{port}"), format!("127.0.0.1:{}", port + 1))
}

fn port_of(member: &Member) -> Result<u32> {
    let port = member.address.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
    port.with_context(|| format!("the address of {} has no port", member.name))
}

/// The gateway is the first member, so applications connect to the base itself.
fn port_base(cluster: &ClusterConfig) -> Result<u32> {
    port_of(cluster.members.first().context("the cluster has no nodes")?)
}

/// How many pageservers each shard has.
pub fn replicas_in(cluster: &ClusterConfig) -> u32 {
    cluster.with_role(Role::Pageserver).filter(|member| member.shard == 0).count() as u32
}

/// For a new member.
pub fn free_addresses(cluster: &ClusterConfig) -> Result<(String, String)> {
    let mut pairs = (port_base(cluster)?..).take(PORTS).step_by(2).map(addresses);
    let for_readers = [Role::Query, Role::ReadReplica]
        .map(|role| cluster.readers_address(&cluster.members[0], role));
    let taken = || cluster.members.iter().map(|it| &it.address).chain(for_readers.iter().flatten());
    let free = pairs.find(|(address, _)| taken().all(|it| it != address));
    free.with_context(|| format!("another node does not fit in the cluster's {PORTS} ports"))
}

/// Whether [`free_addresses`] could have given this address.
pub fn is_own_address(cluster: &ClusterConfig, address: &str) -> bool {
    port_base(cluster)
        .is_ok_and(|base| (base..).take(PORTS).step_by(2).any(|it| addresses(it).0 == address))
}

/// The second of the pair that [`free_addresses`] gave.
pub fn admin_address(address: &str) -> Result<String> {
    let port = address.rsplit(':').next().and_then(|port| port.parse().ok());
    Ok(addresses(port.with_context(|| format!("{address} has no port"))?).1)
}

fn move_ports(cluster: &mut ClusterConfig, base: u16) -> Result<()> {
    let old_base = port_base(cluster)?;
    for member in &mut cluster.members {
        let offset = port_of(member)?.saturating_sub(old_base);
        (member.address, member.admin_address) = addresses(u32::from(base) + offset);
    }
    let store =
        cluster.with_role(Role::Store).next().map(|store| format!("http://{}", store.address));
    cluster.store.endpoint = store.or(cluster.store.endpoint.take());
    Ok(())
}

/// `2s..5s`, or one duration.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Latency {
    pub min: Duration,
    pub max: Duration,
}

impl FromStr for Latency {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Latency> {
        let (min, max) = text.split_once("..").unwrap_or((text, text));
        let latency = Latency { min: parse_duration(min)?, max: parse_duration(max)? };
        ensure!(latency.min <= latency.max, "the shorter time comes first");
        Ok(latency)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct BucketUrl {
    bucket: String,
    prefix: String,
}

impl From<BucketUrl> for StoreConfig {
    fn from(BucketUrl { bucket, prefix }: BucketUrl) -> StoreConfig {
        StoreConfig { bucket, prefix, ..StoreConfig::default() }
    }
}

impl std::fmt::Display for BucketUrl {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "s3://{}/{}", self.bucket, self.prefix)
    }
}

impl FromStr for BucketUrl {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<BucketUrl> {
        let path = text.strip_prefix("s3://").context("it must start with s3://")?;
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        ensure!(!bucket.is_empty(), "it must name a bucket");
        Ok(BucketUrl { bucket: bucket.to_owned(), prefix: prefix.trim_matches('/').to_owned() })
    }
}

/// `5%` is 0.05.
pub fn parse_percent(text: &str) -> Result<f64> {
    match text.strip_suffix('%').map(str::parse::<f64>) {
        Some(Ok(percent @ 0.0..=100.0)) => Ok(percent / 100.0),
        _ if text == "0" => Ok(0.0),
        _ => bail!("it must be from 0% to 100%"),
    }
}

fn parse_setting(text: &str) -> Result<(String, String)> {
    let (name, value) = text.split_once('=').context("it must look like shared_buffers=1GB")?;
    let is_name = |letter: char| letter.is_ascii_alphanumeric() || "_.".contains(letter);
    ensure!(!name.is_empty() && name.chars().all(is_name), "\"{name}\" is not a setting's name");
    ensure!(!value.contains(char::is_control), "the value has a control character");
    Ok((name.to_ascii_lowercase(), value.to_owned()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_read_as_they_are_documented() {
        let (min, max) = (Duration::from_millis(200), Duration::from_secs(5));
        assert_eq!("200ms..5s".parse::<Latency>().unwrap(), Latency { min, max });
        assert_eq!("5s".parse::<Latency>().unwrap(), Latency { min: max, max });
        assert_eq!(parse_percent("5%").unwrap(), 0.05);
        assert_eq!("s3://lake/a/b/".parse::<BucketUrl>().unwrap().prefix, "a/b");
        assert_eq!(parse_setting("Search_Path=a=b").unwrap(), ("search_path".into(), "a=b".into()));
    }

    #[test]
    fn doubtful_values_are_refused() {
        assert!(["5s..2s", "2..5s", "..", ""].iter().all(|text| text.parse::<Latency>().is_err()));
        assert!(
            ["5", "0.05", "101%", "-1%", "NaN%"].iter().all(|text| parse_percent(text).is_err())
        );
        assert!(["lake", "s3://", "s3:///a"].iter().all(|text| text.parse::<BucketUrl>().is_err()));
        assert!(
            ["fsync", "=1", "a b=1", "a=1\nfsync=off"]
                .iter()
                .all(|text| parse_setting(text).is_err())
        );
    }
}
