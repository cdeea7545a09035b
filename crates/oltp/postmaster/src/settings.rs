//! PostgreSQL's settings: those that nobody may change, and the defaults for the rest.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use bytes::Bytes;
use node::config::PostgresConfig;
use node::hba::Hba;
use node::{ClusterConfig, Secret, Tls};
use pgformat::Version;
use pgformat::control::Limits;
use shim::ShimDirectory;
use shim::pooling::{GATEWAY_KEY_FILE, GATEWAY_KEY_PURPOSE};

use crate::stream;

/// What is off here would give a stock server its own durability, standbys and subscriptions. The
/// safekeepers and pageservers do that work, so none of it is ever to be turned on, and no gain from it was
/// measured. Each group has its reason. See journal/01, and journal/08 for the log's contents.
/// A primary with the change stream has other values for [`stream::SETTINGS`].
const PINNED: &[(&str, &str)] = &[
    // What the log holds. One committed record that pageservers cannot read would stop them all.
    ("wal_level", "replica"),
    ("wal_compression", "lz4"),
    ("wal_log_hints", "off"),
    ("full_page_writes", "off"),
    ("track_commit_timestamp", "off"),
    // The local disk is a cache, and a crash ends the incarnation.
    ("fsync", "off"),
    ("wal_sync_method", "fdatasync"),
    ("wal_recycle", "off"),
    ("restart_after_crash", "off"),
    ("ignore_invalid_pages", "off"),
    ("allow_in_place_tablespaces", "off"),
    // Other ways out for the log, and ways in.
    ("archive_mode", "off"),
    ("max_wal_senders", "0"),
    ("max_replication_slots", "0"),
    ("max_logical_replication_workers", "0"),
    ("synchronous_standby_names", ""),
    // A killed PostgreSQL must leave nothing outside its directory.
    ("dynamic_shared_memory_type", "mmap"),
    ("shared_memory_type", "mmap"),
    (SOCKET_DIRECTORIES, ""),
    ("hba_file", "/proc/self/cwd/pg_hba.conf"),
];

/// Pinned settings that only one version has.
const PINNED_IN: &[(Version, &str, &str)] = &[
    // Each read and write of a relation is a call that the shim replaces, in the process that needs it.
    (Version::V18, "io_method", "sync"),
    (Version::V18, "debug_io_direct", ""),
    (Version::V18, "file_copy_method", "copy"),
    // These read the local copy of the log, or write records that pageservers refuse.
    (Version::V18, "summarize_wal", "off"),
    (Version::V18, "sync_replication_slots", "off"),
    (Version::V18, "max_active_replication_origins", "0"),
];

/// Pinned too, with values that depend on the node. The cluster's configuration may add libraries.
const WAL_CONSISTENCY_CHECKING: &str = "wal_consistency_checking";
const PRELOAD: &str = "shared_preload_libraries";
const LISTEN_ADDRESSES: &str = "listen_addresses";
const PORT: &str = "port";

/// Only 15 has it.
const PROMOTE_TRIGGER_FILE: &str = "promote_trigger_file";

const SOCKET_DIRECTORIES: &str = "unix_socket_directories";

/// The shim's own.
const PREPARE_TRANSACTIONS: &str = "tidemark.prepare_transactions";
const MEMORY_RESERVE: &str = "tidemark.memory_reserve";
const MEMORY_GROUP: &str = "tidemark.memory_group";
const PROCESS_MEMORY_LIMIT: &str = "tidemark.process_memory_limit";

const MAX_PREPARED_TRANSACTIONS: &str = "max_prepared_transactions";

const CERTIFICATE_FILE: &str = "server.crt";
const KEY_FILE: &str = "server.key";

pub const DEFAULTS: &[(&str, &str)] = &[
    ("max_connections", "2200"),
    (MAX_PREPARED_TRANSACTIONS, "200"),
    ("max_worker_processes", "16"),
    ("min_dynamic_shared_memory", "256MB"),
    // A local checkpoint saves nothing, and writes every changed buffer. It frees the local copy of
    // the log, which is holes but for what is written while a transaction is being prepared.
    ("max_wal_size", "16GB"),
    ("checkpoint_timeout", "15min"),
    ("log_checkpoints", "off"),
    // The bucket keeps it. At 40,000 writes a second this lasts about as long as a slot's transaction ids.
    ("max_slot_wal_keep_size", "512GB"),
    // A connection that never logs in holds one of `max_connections` until then.
    ("authentication_timeout", "20s"),
    // A backend whose peer has gone without a word keeps its locks until it finds that out: after
    // four probes if it has any, and otherwise after all.
    ("tcp_keepalives_idle", "2s"),
    ("tcp_keepalives_interval", "1s"),
    ("tcp_keepalives_count", "58"),
    // At 40,000 a second every table is due for freezing each 83 minutes. So new rows are frozen at
    // the first vacuum that meets them, while their pages are cached and not yet imaged.
    ("autovacuum_vacuum_insert_scale_factor", "0.05"),
    ("vacuum_freeze_min_age", "1000000"),
    // Few buffers are ever cleaned, so a page that a vacuum changes and logs mostly counts as a mere hit.
    ("vacuum_cost_page_hit", "20"),
    ("vacuum_cost_page_miss", "20"),
    // A boot copies every multixact that is not frozen.
    ("autovacuum_multixact_freeze_max_age", "20000000"),
    // A miss is a round trip, and several can be under way.
    ("effective_io_concurrency", "16"),
    ("maintenance_io_concurrency", "16"),
    ("timezone", "UTC"),
    ("log_timezone", "UTC"),
    ("datestyle", "iso, mdy"),
    ("default_text_search_config", "pg_catalog.english"),
];

const PRIVATE: &[(&str, &str)] = &[
    ("shared_buffers", "16MB"),
    ("min_dynamic_shared_memory", "0"),
    ("max_connections", "32"),
    ("max_parallel_workers_per_gather", "0"),
    ("jit", "off"),
];

/// Its bounds, which not even a superuser's function may lift.
const PINNED_IN_PRIVATE: &[(&str, &str)] = &[
    (SOCKET_DIRECTORIES, "/proc/self/cwd"),
    ("tidemark.confined", "on"),
    // A query is stopped by closing its connection.
    ("client_connection_check_interval", "200ms"),
    ("max_parallel_workers", "0"),
    ("temp_file_limit", "1GB"),
];

const TRIAL: &[(&str, &str)] = &[
    (LISTEN_ADDRESSES, ""),
    (PORT, "5432"),
    (SOCKET_DIRECTORIES, "/proc/self/cwd"),
    ("hot_standby", "on"),
    ("primary_conninfo", ""),
    ("restore_command", ""),
    (PROMOTE_TRIGGER_FILE, ""),
];

/// A read replica's log comes from the shim alone, which also decides how long the replay waits for a query.
const PINNED_IN_REPLICA: &[(&str, &str)] = &[
    ("hot_standby", "on"),
    ("primary_conninfo", ""),
    ("restore_command", ""),
    ("archive_cleanup_command", ""),
    (PROMOTE_TRIGGER_FILE, ""),
    ("recovery_prefetch", "off"),
    ("recovery_min_apply_delay", "0"),
    ("max_standby_archive_delay", "0"),
];

/// Every read at `latest` waits while the replay does.
const REPLICA_DELAY: (&str, &str) = ("max_standby_streaming_delay", "100ms");

/// A standby can know of so many running transactions for each that may be prepared.
const XIDS_PER_PROCESS: usize = 64;

const ANYONE: &[&str] = &["host all all all"];
const ENCRYPTED: &[&str] = &["hostssl all all all"];
const ENCRYPTED_OR_LOCAL: &[&str] =
    &["hostssl all all all", "host all all 127.0.0.0/8", "host all all ::1/128"];
const OWN_SOCKET: &[&str] = &["local all all"];

/// In megabytes for each gigabyte of memory. 64 MB have the parents of 16 million transactions.
const STATUS_CACHES: [(&str, u64); 3] = [
    ("subtransaction_buffers", 2),
    ("multixact_offset_buffers", 1),
    ("multixact_member_buffers", 2),
];
const STATUS_CACHE_GIGABYTES_MAX: u64 = 32;

const SHARED_BUFFERS_BYTES_MIN: u64 = 16 << 20;

/// Unless they are set.
pub fn shared_buffers_bytes_max() -> Result<u64> {
    Ok(node::container::memory()?.0 / 8)
}

#[derive(Clone)]
pub struct Settings {
    pinned: Vec<(&'static str, String)>,
    /// In order: a later line overrides an earlier one, and ALTER SYSTEM overrides all.
    adjustable: Vec<(String, String)>,
    /// Leave out what ALTER SYSTEM has stored.
    pub ignore_stored: bool,
    /// Lines that ALTER SYSTEM has stored, and that stay stored but take no effect.
    pub left_out: Vec<Bytes>,
    /// The limit on each process's private memory.
    pub memory_bytes_max: Option<u64>,
    /// Who may connect, as the leading fields of the lines of `pg_hba.conf`.
    admission: &'static [&'static str],
    pub tls: Tls,
    /// The user's rules, which the shim asks about after those.
    pub hba: Hba,
    gateway_key: Option<Secret>,
}

/// The names of the pinned settings, of any version.
pub fn fixed() -> impl Iterator<Item = &'static str> {
    let of_versions = PINNED_IN.iter().map(|(_, name, _)| *name);
    PINNED
        .iter()
        .map(|(name, _)| *name)
        .filter(|name| !stream::is_setting(name))
        .chain(of_versions)
        .chain([WAL_CONSISTENCY_CHECKING, LISTEN_ADDRESSES, PORT])
}

/// The shim's settings that a configuration may name, after `tidemark.`.
pub const OWN: [&str; 19] = [
    "all_definitions_limit",
    "definitions_limit",
    "disk_reserve",
    "fallback",
    "fallback_timeout",
    "ignore_stored_settings",
    "keep_totals",
    "logging_access_methods",
    "max_slot_xid_age",
    "max_wait",
    "memory_group",
    "memory_reserve",
    "offload",
    "prepare_transactions",
    "process_memory_limit",
    "read_at",
    "replica_snapshot_time",
    "scatter",
    "time_limit",
];

/// Refuses a cluster's configuration that names a pinned setting.
pub fn check(settings: &BTreeMap<String, String>) -> Result<()> {
    anyhow::ensure!(
        !settings.contains_key("hba_file"),
        "hba_file cannot be changed; give the option --hba-file"
    );
    for name in fixed() {
        anyhow::ensure!(
            !settings.keys().any(|key| key.eq_ignore_ascii_case(name)),
            "the PostgreSQL setting {name} cannot be changed, because Tidemark's safety rests on it"
        );
    }
    stream::check(settings)
}

/// Only for what is newly given. A configuration may have such a name from an earlier release, and PostgreSQL warns of it.
pub fn check_name(name: &str) -> Result<()> {
    let is_known = name.to_lowercase().strip_prefix("tidemark.").is_none_or(|it| OWN.contains(&it));
    anyhow::ensure!(is_known, "Tidemark has no setting {name} that a cluster can be given");
    Ok(())
}

impl Settings {
    pub fn for_primary(config: &PostgresConfig, address: &str) -> Result<Settings> {
        let (host, port) =
            address.rsplit_once(':').with_context(|| format!("{address} has no port"))?;
        // The shim comes last, so that no other library can drop its hooks: one of them asks for passwords.
        let libraries = [
            config.settings.get(PRELOAD).filter(|own| !own.is_empty()).cloned(),
            Some(ShimDirectory::library()),
        ];
        let mut pinned: Vec<_> =
            PINNED.iter().map(|&(name, value)| (name, value.to_owned())).collect();
        pinned.extend([
            (WAL_CONSISTENCY_CHECKING, pgformat::redo::IMAGE_LOGGED.to_owned()),
            (PRELOAD, libraries.into_iter().flatten().collect::<Vec<_>>().join(",")),
            (LISTEN_ADDRESSES, host.trim_matches(['[', ']']).to_owned()),
            (PORT, port.to_owned()),
        ]);

        let mut settings = Settings {
            pinned,
            adjustable: Vec::new(),
            ignore_stored: false,
            left_out: Vec::new(),
            memory_bytes_max: None,
            admission: ANYONE,
            tls: Tls::default(),
            hba: Hba::default(),
            gateway_key: None,
        };
        DEFAULTS.iter().for_each(|(name, value)| settings.set(name, value));
        settings.fit_to_machine(config.cache_bytes)?;
        // Naming it is how any PostgreSQL is opened to prepared transactions.
        let is_opened = config.settings.contains_key(MAX_PREPARED_TRANSACTIONS);
        settings.set(PREPARE_TRANSACTIONS, is_opened);
        let adjustable = config.settings.iter().filter(|(name, _)| !stream::is_setting(name));
        adjustable.for_each(|(name, value)| settings.set(name, value));
        Ok(settings)
    }

    /// For a row store at an old position.
    pub fn for_standby(config: &PostgresConfig, address: &str) -> Result<Settings> {
        let mut settings = Settings::for_primary(config, address)?;
        settings.set("hot_standby", "on");
        // The shim makes room for those that there are.
        settings.set(MAX_PREPARED_TRANSACTIONS, 0);
        // It would say, rightly, that it has nowhere to get more log from. Clients get their errors.
        settings.set("log_min_messages", "fatal");
        Ok(settings)
    }

    /// For a read replica that has at least the primary's `limits`, and room for the transactions that are open at its boot.
    pub fn for_replica(
        cluster: &ClusterConfig,
        address: &str,
        limits: Limits,
        open_xids: usize,
    ) -> Result<Settings> {
        let version = Version::of(cluster.id)?;
        let mut settings = Settings::for_primary(&cluster.postgres, address)?
            .with_status_caches(version)?
            .with_tls(&cluster.tls)
            .with_rules(&cluster.hba)
            .with_gateway(&cluster.secret);
        settings.adjustable.insert(0, (REPLICA_DELAY.0.into(), REPLICA_DELAY.1.into()));
        settings.pinned.extend(PINNED_IN_REPLICA.iter().map(|&(name, it)| (name, it.to_owned())));
        if version == Version::V18 {
            // A read of several blocks could wait for a record that skips one of them, and needs another.
            settings.pinned.push(("io_max_combine_limit", "1".into()));
        }
        for (name, least, more) in [
            ("max_connections", limits.max_connections, 0),
            ("max_worker_processes", limits.max_worker_processes, 0),
            ("max_locks_per_transaction", limits.max_locks_per_transaction, 0),
            (
                MAX_PREPARED_TRANSACTIONS,
                limits.max_prepared_transactions,
                open_xids / XIDS_PER_PROCESS,
            ),
        ] {
            let line = settings.adjustable.iter().rfind(|(it, _)| it.eq_ignore_ascii_case(name));
            let own = line.and_then(|(_, value)| value.parse().ok()).unwrap_or(0);
            settings.adjustable.retain(|(it, _)| !it.eq_ignore_ascii_case(name));
            settings.pinned.push((name, (least.max(own) as usize + more).to_string()));
        }
        Ok(settings)
    }

    /// For a small standby that listens only on a socket in its own directory. Whoever can reach
    /// that could read its pages anyway, and is taken for any role.
    pub fn for_private_standby(config: &PostgresConfig) -> Result<Settings> {
        let mut settings = Settings::for_standby(config, ":5432")?;
        settings.pinned.retain(|(name, _)| *name != SOCKET_DIRECTORIES);
        settings.pinned.extend(PINNED_IN_PRIVATE.iter().map(|&(name, it)| (name, it.to_owned())));
        (settings.admission, settings.ignore_stored) = (OWN_SOCKET, true);
        PRIVATE.iter().for_each(|(name, value)| settings.set(name, value));
        Ok(settings)
    }

    /// The same settings, stored ones included, for a standby that listens only on a socket in its
    /// own directory and calls nobody.
    pub fn for_trial(&self) -> Settings {
        let mut settings = Settings { admission: OWN_SOCKET, ..self.clone() };
        settings.pinned.retain(|(name, _)| TRIAL.iter().all(|(own, _)| own != name));
        settings.pinned.extend(TRIAL.iter().map(|&(name, value)| (name, value.to_owned())));
        settings
    }

    pub fn with_stream(mut self, plan: &stream::Plan) -> Settings {
        if let Some(values) = plan.settings.clone() {
            self.pinned.retain(|(name, _)| !stream::is_setting(name));
            self.pinned.extend(stream::SETTINGS.into_iter().zip(values));
        }
        self
    }

    /// For one role in one database, and twice that for all. Unless the operator has set them.
    pub fn with_definitions_limit(mut self, bytes: u64) -> Settings {
        let limits = [("definitions_limit", bytes), ("all_definitions_limit", 2 * bytes)];
        for (name, bytes) in limits {
            let line = (format!("tidemark.{name}"), (bytes >> 20).max(1).to_string());
            self.adjustable.insert(0, line);
        }
        self
    }

    /// Sizes the caches of subtransactions and multixacts, unless the operator has. 15 has no settings for
    /// them, and the shim enlarges its own. See journal 321.
    pub fn with_status_caches(mut self, version: Version) -> Result<Settings> {
        if version == Version::V15 {
            return Ok(self);
        }
        let gigabytes = (node::container::memory()?.0 >> 30).clamp(1, STATUS_CACHE_GIGABYTES_MAX);
        let lines =
            STATUS_CACHES.map(|(name, each)| (name.into(), format!("{}MB", each * gigabytes)));
        self.adjustable.splice(..0, lines);
        Ok(self)
    }

    pub fn with_rules(self, hba: &Hba) -> Settings {
        Settings { hba: hba.clone(), ..self }
    }

    /// Offers TLS, and insists on it where the gateway does.
    pub fn with_tls(mut self, tls: &Tls) -> Settings {
        let Some(config) = tls.config() else { return self };
        let files =
            [("ssl_cert_file", CERTIFICATE_FILE), ("ssl_key_file", KEY_FILE), ("ssl", "on")];
        self.pinned.extend(files.map(|(name, value)| (name, value.to_owned())));
        self.admission = match (config.plain_clients, config.on_loopback) {
            (true, _) => ANYONE,
            (false, true) => ENCRYPTED,
            (false, false) => ENCRYPTED_OR_LOCAL,
        };
        Settings { tls: tls.clone(), ..self }
    }

    /// Lets a gateway that knows the cluster's secret open backends for the sessions that it pools.
    pub fn with_gateway(self, secret: &Secret) -> Settings {
        Settings { gateway_key: Some(secret.derive(GATEWAY_KEY_PURPOSE)), ..self }
    }

    fn fit_to_machine(&mut self, cache_bytes: u64) -> Result<()> {
        let (memory_bytes, group) = node::container::memory()?;
        if let Some(group) = group {
            self.set(MEMORY_GROUP, group.directory.display());
        }
        let cores = std::thread::available_parallelism()?.get();
        let kilobytes = |bytes: u64| format!("{}kB", bytes >> 10);
        let shared_bytes =
            cache_bytes.min(shared_buffers_bytes_max()?).max(SHARED_BUFFERS_BYTES_MIN);
        self.set("shared_buffers", kilobytes(shared_bytes));
        // A vacuum reads every index again each time that this fills up.
        self.set("maintenance_work_mem", kilobytes((memory_bytes / 128).clamp(64 << 20, 1 << 30)));
        // The kernel would kill a backend, and a crash ends the incarnation.
        self.set(PROCESS_MEMORY_LIMIT, kilobytes((memory_bytes / 4).max(2 << 30)));
        self.set(MEMORY_RESERVE, kilobytes(memory_bytes / 32));
        // Long vacuums of large tables must leave a worker for the small, hot ones.
        self.set("autovacuum_max_workers", (cores / 5).clamp(3, 8));
        // All workers share it. With 800 they go through 160 MB a second. See journal 171.
        self.set("autovacuum_vacuum_cost_limit", (cores * 25).clamp(800, 4000));
        Ok(())
    }

    fn set(&mut self, name: &str, value: impl ToString) {
        self.adjustable.push((name.to_owned(), value.to_string()));
    }

    pub fn pinned_in(&self, version: Version) -> Vec<(&'static str, String)> {
        let own = PINNED_IN.iter().filter(|(of, ..)| *of == version);
        let own = own.map(|&(_, name, value)| (name, value.to_owned()));
        let exists =
            |(name, _): &&(&str, String)| version == Version::V15 || *name != PROMOTE_TRIGGER_FILE;
        self.pinned.iter().filter(exists).cloned().chain(own).collect()
    }

    pub fn files(&self) -> Vec<(&'static str, String)> {
        let line = |(name, value): &(String, String)| {
            format!("{name} = '{}'\n", value.replace('\\', "\\\\").replace('\'', "''"))
        };
        let admit = |who| format!("{who} trust # Tidemark's library asks for the password\n");
        let mut files = vec![
            ("postgresql.conf", self.adjustable.iter().map(line).collect()),
            ("pg_hba.conf", self.admission.iter().map(admit).collect()),
            ("pg_ident.conf", String::new()),
        ];
        if let Some(identity) = self.tls.config().map(|config| &config.node) {
            files.push((CERTIFICATE_FILE, identity.certificate.clone()));
            files.push((KEY_FILE, identity.key.reveal().to_owned()));
        }
        files
            .extend(self.gateway_key.iter().map(|key| (GATEWAY_KEY_FILE, key.reveal().to_owned())));
        files
    }
}
