//! Where a cluster on one machine keeps its files.
//!
//! ```text
//! cluster.toml       the cluster and its secrets; it exists once the cluster does
//! authority.pem      the certificate by which clients verify the endpoints
//! config/NAME.toml   made from it whenever a node starts
//! logs/NAME.log
//! nodes/NAME/        a node's own; may be deleted while the node is down
//! bucket/            the local store's objects
//! scratch/           for rows-at
//! stopped            where the log ends, while the bucket is known to have all of it
//! home               says that the cluster runs in this very directory, and not in a copy's original
//! new-password       there until a restored database has the superuser's password of cluster.toml
//! unsealed           there until a new branch is finished; its nodes admit nobody meanwhile
//! detaching          there while `branch detach` owes the branch a start
//! restarting         the node that `restart` is about to stop, until it answers again
//! machines/HOST/     only for a deployment: what is installed on that machine
//! creating/          only until the cluster exists
//! ```

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use node::hba::Hba;
use node::{ClusterConfig, NodeConfig};

/// For directories that nobody else has any business in.
pub const PRIVATE: u32 = 0o700;
/// For directories on the way to PostgreSQL's, since it may run as another user.
pub const PASSABLE: u32 = 0o711;

/// What only one command may do at a time.
pub enum Job {
    Reshard,
    Safekeepers,
}

pub struct ClusterDir {
    root: PathBuf,
}

impl ClusterDir {
    /// The directory need not exist. Its name is made canonical all the same, because the cluster's
    /// processes are recognised by it.
    pub fn at(path: &Path) -> Result<ClusterDir> {
        let absolute = std::path::absolute(path).context("--dir is not a usable path")?;
        let resolve = |known: &Path| {
            Some(known.canonicalize().ok()?.join(absolute.strip_prefix(known).ok()?))
        };
        let root = absolute.ancestors().find_map(resolve).unwrap_or_else(|| absolute.clone());
        Ok(ClusterDir { root: root.components().collect() })
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.root.join("cluster.toml")
    }

    pub fn authority_file(&self) -> PathBuf {
        self.root.join("authority.pem")
    }

    pub fn configs(&self) -> PathBuf {
        self.root.join("config")
    }

    pub fn config_file(&self, name: &str) -> PathBuf {
        self.configs().join(format!("{name}.toml"))
    }

    pub fn logs(&self) -> PathBuf {
        self.root.join("logs")
    }

    pub fn log_file(&self, name: &str) -> PathBuf {
        self.logs().join(format!("{name}.log"))
    }

    pub fn nodes(&self) -> PathBuf {
        self.root.join("nodes")
    }

    pub fn node_dir(&self, name: &str) -> PathBuf {
        self.nodes().join(name)
    }

    pub fn bucket(&self) -> PathBuf {
        self.root.join("bucket")
    }

    pub fn scratch(&self) -> PathBuf {
        self.root.join("scratch")
    }

    pub fn stopped_file(&self) -> PathBuf {
        self.root.join("stopped")
    }

    pub fn store_users_file(&self) -> PathBuf {
        self.root.join("store.lock")
    }

    /// Held by the command that does this job.
    pub fn lock_file(&self, job: Job) -> PathBuf {
        self.root.join(match job {
            Job::Reshard => "reshard.lock",
            Job::Safekeepers => "safekeepers.lock",
        })
    }

    pub fn home_file(&self) -> PathBuf {
        self.root.join("home")
    }

    pub fn new_password_file(&self) -> PathBuf {
        self.root.join("new-password")
    }

    pub fn unsealed_file(&self) -> PathBuf {
        self.root.join("unsealed")
    }

    pub fn detaching_file(&self) -> PathBuf {
        self.root.join("detaching")
    }

    pub fn restarting_file(&self) -> PathBuf {
        self.root.join("restarting")
    }

    pub fn machines(&self) -> PathBuf {
        self.root.join("machines")
    }

    pub fn is_deployed(&self) -> bool {
        self.machines().is_dir()
    }

    pub fn creating(&self) -> PathBuf {
        self.root.join("creating")
    }

    /// The paths by which a node's processes are recognised. Its directory may be a link to another disk.
    pub fn homes_of(&self, name: &str) -> [PathBuf; 2] {
        let dir = self.node_dir(name);
        [self.config_file(name), dir.canonicalize().unwrap_or(dir)]
    }

    /// The paths by which all the cluster's processes are recognised.
    pub fn homes(&self) -> Vec<PathBuf> {
        let linked = self.started_nodes().into_iter().flat_map(|name| self.homes_of(&name));
        [self.configs(), self.nodes(), self.scratch()].into_iter().chain(linked).collect()
    }

    /// The names of the nodes that have been started, the latest first.
    fn started_nodes(&self) -> Vec<String> {
        let mut files =
            Vec::from_iter(fs::read_dir(self.configs()).into_iter().flatten().flatten());
        files.sort_by_cached_key(|file| file.metadata().and_then(|it| it.modified()).ok());
        let name = |file: &fs::DirEntry| {
            Some(file.file_name().to_str()?.strip_suffix(".toml")?.to_owned())
        };
        files.iter().rev().filter_map(name).collect()
    }

    /// Keeps other commands from starting or stopping nodes until it is dropped.
    pub async fn lock(&self) -> Result<File> {
        anyhow::ensure!(
            !self.is_deployed(),
            "this cluster's nodes are on other machines; start and stop them by their services, \
             restart all with \"tidemark deploy restart\", and give other commands a node's configuration with --config"
        );
        let root = self.root.clone();
        let lock = move || File::open(root).and_then(|root| root.lock().map(|()| root));
        let locked = tokio::task::spawn_blocking(lock).await?;
        locked.with_context(|| format!("cannot lock {}", self.root.display()))
    }

    /// Only the command that began a branch may finish it, so an unfinished one never has a user's commit.
    pub fn require_finished(&self) -> Result<()> {
        anyhow::ensure!(
            !self.unsealed_file().exists(),
            "the branch in {} has not finished; run its \"tidemark branch create\" again, or \"tidemark branch delete\"",
            self.root.display()
        );
        Ok(())
    }

    pub fn load(&self) -> Result<ClusterConfig> {
        self.require_finished()?;
        self.load_if_created()?.with_context(|| {
            format!("there is no cluster in {}; \"tidemark up\" creates one", self.root.display())
        })
    }

    /// For stopping nodes. The file may be half edited for the next start, and they run by their own.
    pub fn load_as_running(&self) -> Result<ClusterConfig> {
        self.started_configs().next().map_or_else(|| self.load(), |node| Ok(node.cluster))
    }

    /// What each node was last started with, the latest first.
    pub fn started_configs(&self) -> impl Iterator<Item = NodeConfig> {
        self.started_nodes().into_iter().flat_map(|name| NodeConfig::load(&self.config_file(&name)))
    }

    /// The cluster in a node's configuration file, if one is named, and otherwise this one.
    pub fn load_unless(&self, node_config: Option<&Path>) -> Result<ClusterConfig> {
        node_config.map_or_else(|| self.load(), |path| Ok(NodeConfig::load(path)?.into_cluster()))
    }

    pub fn load_if_created(&self) -> Result<Option<ClusterConfig>> {
        let path = self.cluster_file();
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            text => text.with_context(|| format!("cannot read {}", path.display()))?,
        };
        // The parser's full message quotes the line, which may hold a secret.
        let mut cluster: ClusterConfig = toml::from_str(&text).map_err(|error| {
            anyhow::anyhow!("{} is damaged: {}", path.display(), error.message())
        })?;
        cluster.inform_store();
        // A cluster that was moved or copied must not reach back to where it was.
        if let Some(local) = &mut cluster.store.local {
            local.dir = self.bucket();
        }
        Ok(Some(cluster))
    }

    pub fn save(&self, cluster: &ClusterConfig) -> Result<()> {
        if let Some(tls) = cluster.tls.config() {
            write_private(&self.authority_file(), tls.authority.as_bytes())?;
        }
        write_private(&self.cluster_file(), toml::to_string(cluster)?.as_bytes())
    }

    pub fn node_config(&self, cluster: &ClusterConfig, name: &str) -> NodeConfig {
        let mut cluster = cluster.clone();
        if self.unsealed_file().exists() {
            cluster.hba = Hba::read(b"host all all all reject").expect("it is well formed");
        }
        NodeConfig { name: name.to_owned(), dir: self.node_dir(name), cluster }
    }
}

/// Makes the directory with `mode`, whatever the umask. One that exists is left as it is.
pub fn ensure_dir(path: &Path, mode: u32) -> Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    fs::create_dir_all(path)
        .and_then(|()| fs::set_permissions(path, Permissions::from_mode(mode)))
        .and_then(|()| sync_parent(path))
        .with_context(|| format!("cannot create {}", path.display()))
}

pub fn remove_dir(path: &Path) -> Result<()> {
    make_removal_durable(path, fs::remove_dir_all(path))
}

pub fn remove_file(path: &Path) -> Result<()> {
    make_removal_durable(path, fs::remove_file(path))
}

fn make_removal_durable(path: &Path, outcome: io::Result<()>) -> Result<()> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome
            .and_then(|()| sync_parent(path))
            .with_context(|| format!("cannot delete {}", path.display())),
    }
}

/// Replaces a file atomically and durably. Only its owner can read it.
pub fn write_private(path: &Path, contents: &[u8]) -> Result<()> {
    let write = || {
        if fs::read(path).is_ok_and(|existing| existing == contents) {
            return Ok(());
        }
        let mut file =
            tempfile::NamedTempFile::new_in(path.parent().ok_or(ErrorKind::InvalidInput)?)?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        sync_parent(path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

fn sync_parent(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    File::open(path.parent().unwrap_or(&path))?.sync_all()
}
