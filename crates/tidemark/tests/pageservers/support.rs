//! A load that checks itself, and ways to look at one pageserver's answers and files.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use base::Lsn;
use node::{ClusterConfig, Role};
use pageclient::{Error, PageClient, ReadAt};
use pgformat::page::PageBytes;
use pgformat::relation::{Fork, RelFork};
use testkit::{Cluster, patiently, run, wait_for, wait_until};
use tokio::process::Child;

pub const REPLICAS: [&str; 2] = ["pageserver-1", "pageserver-2"];

/// A cluster with pgbench's tables. Its primary keeps so few pages that it reads from pageservers
/// all the time, and its pageservers write a layer for every few megabytes.
pub async fn start(options: &[&str]) -> Cluster {
    let small = ["--set", "shared_buffers=2MB", "--primary-cache", "4MB", "--memory-table", "4MB"];
    let cluster = Cluster::start_with(&[&small, options].concat()).await;
    run(&mut cluster.pgbench(&["--initialize", "--quiet"])).await;
    cluster
}

pub async fn slow_down_store(cluster: &Cluster) {
    cluster.tidemark(&["store-faults", "--latency", "2s..5s"]).await;
}

/// Transfers between accounts, until it is dropped.
pub struct Load(Child);

impl Load {
    pub async fn start(cluster: &Cluster) -> Load {
        let mut pgbench =
            cluster.pgbench(&["--no-vacuum", "--client=4", "--rate=400", "--time=3600"]);
        let mut load = Load(pgbench.stdout(Stdio::null()).spawn().expect("pgbench runs"));
        load.wait_for_progress(cluster).await;
        load
    }

    pub async fn wait_for_progress(&mut self, cluster: &Cluster) {
        let transfers = async || number(cluster, "SELECT count(*) FROM pgbench_history").await;
        let goal = transfers().await + 200;
        wait_until("more transfers", async || transfers().await >= goal).await;
        assert_eq!(self.0.try_wait().unwrap(), None, "pgbench has stopped");
    }
}

pub async fn number(cluster: &Cluster, query: &str) -> u64 {
    cluster.psql(query).await.parse().expect("a number")
}

/// Reads every account, so most of them from a pageserver.
pub async fn audit(cluster: &Cluster) {
    let books =
        "SELECT count(*), sum(abalance) = (SELECT coalesce(sum(delta), 0) FROM pgbench_history)
                 FROM pgbench_accounts";
    assert_eq!(cluster.psql(books).await, "100000|t");
}

/// Writes about so many megabytes of log, which do not compress, to the table `filler`.
pub async fn write_megabytes(cluster: &Cluster, megabytes: u32) {
    let script = format!(
        "SET client_min_messages = error;
         CREATE TABLE IF NOT EXISTS filler (value uuid[]);
         INSERT INTO filler SELECT (SELECT array_agg(gen_random_uuid()) FROM generate_series(n, n + 63))
         FROM generate_series(1, {megabytes} * 1000) n"
    );
    cluster.psql(&script).await;
}

pub async fn main_fork(cluster: &Cluster, table: &str) -> RelFork {
    let database = "SELECT oid FROM pg_database WHERE datname = current_database()";
    let file = pgformat::relation::RelFile {
        database: number(cluster, database).await as u32,
        number: number(cluster, &format!("SELECT pg_relation_filenode('{table}')")).await as u32,
    };
    file.fork(Fork::Main)
}

/// A client that knows of one pageserver only.
pub fn client_of(cluster: &Cluster, name: &str) -> PageClient {
    let mut config: ClusterConfig = cluster.config();
    config.members.retain(|member| member.role != Role::Pageserver || member.name == name);
    PageClient::new(&config)
}

/// Hashes of the boot state, and of every page, at one position.
#[derive(Debug, PartialEq)]
pub struct Fingerprint {
    boot_state: u64,
    forks: BTreeMap<RelFork, u64>,
}

impl Fingerprint {
    pub async fn take(client: &PageClient, at: Lsn) -> Result<Fingerprint, Error> {
        let take = async {
            let state = client.boot_state(at).await?;
            let mut forks = BTreeMap::new();
            for &(fork, blocks) in &state.relations {
                let pages = client.pages(fork, 0, blocks, ReadAt::exactly(at)).await?;
                forks.insert(fork, hash(Vec::from_iter(pages.iter().map(|it| meant(fork, it)))));
            }
            Ok(Fingerprint { boot_state: hash(state.encode()), forks })
        };
        patiently("every page", take).await
    }

    pub async fn of(cluster: &Cluster, name: &str, at: Lsn) -> Fingerprint {
        let taken = Fingerprint::take(&client_of(cluster, name), at).await;
        taken.unwrap_or_else(|error| panic!("cannot read {name} at {at}: {error}"))
    }

    pub async fn assert_served_by(&self, cluster: &Cluster, name: &str, at: Lsn) {
        let found = Fingerprint::of(cluster, name, at).await;
        let differing =
            self.forks.iter().filter(|(fork, hash)| found.forks.get(fork) != Some(hash));
        let differing: Vec<_> = differing.map(|(fork, _)| fork.to_string()).collect();
        assert!(found == *self, "{name} differs at {at}, in its boot state or in {differing:?}");
    }
}

/// A table's page that was rebuilt from its rows has zeros in its free space.
fn meant(fork: RelFork, page: &[u8]) -> PageBytes {
    let mut page: PageBytes = page.try_into().unwrap();
    let has_no_special_space = page[16..18] == (page.len() as u16).to_le_bytes();
    if fork.fork == Fork::Main && has_no_special_space {
        pgformat::heap::clear_free_space(&mut page);
    }
    page
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

pub async fn metric(cluster: &Cluster, name: &str, metric: &str) -> u64 {
    cluster.metric(name, &format!("tidemark_pageserver_{metric}")).await as u64
}

/// The uploader and the follower, once there is just one of each.
pub async fn roles(cluster: &Cluster) -> (&'static str, &'static str) {
    let [first, second] = REPLICAS;
    let uploads = async |name| metric(cluster, name, "generation").await > 0;
    let settled = async || match (uploads(first).await, uploads(second).await) {
        (true, false) => Some((first, second)),
        (false, true) => Some((second, first)),
        _ => None,
    };
    wait_for("one uploader", settled).await
}

pub async fn wait_for_manifest(cluster: &Cluster, name: &str, position: Lsn) {
    let has_it = async || cluster.status_of(name).await.archived >= Some(position);
    wait_until(&format!("{name} to adopt the manifest at {position}"), has_it).await
}

pub async fn bucket_dir(cluster: &Cluster) -> PathBuf {
    cluster.status().await.store.dir.expect("the local store")
}

/// The files under `dir` whose names begin with `prefix`, and their sizes.
pub fn files(dir: &Path, prefix: &str) -> BTreeMap<PathBuf, u64> {
    let mut found = BTreeMap::new();
    for entry in std::fs::read_dir(dir).into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(metadata) if metadata.is_dir() => found.extend(files(&entry.path(), prefix)),
            Ok(metadata) if entry.file_name().to_string_lossy().starts_with(prefix) => {
                found.insert(entry.path(), metadata.len());
            }
            _ => {}
        }
    }
    found
}

/// Whether the bucket has all that its manifests name.
pub async fn has_every_layer(cluster: &Cluster) -> bool {
    let survey = pageserver::restore::Survey::take(&cluster.config()).await;
    async { survey?.missing(&[], false).await }.await.is_ok_and(|it| it.is_empty())
}
