//! A cluster's life: a directory and ports of its own, the command, and cleaning up.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use node::{ClusterConfig, NodeConfig, State};
use tokio::process::Command;

use crate::{NodeStatus, Ports, Status, patiently, try_run, wait_for, wait_until};

const LOG_LINES_SHOWN: usize = 30;

/// Dropping it stops the cluster and deletes its directory.
pub struct Cluster {
    dir: PathBuf,
    ports: Ports,
    environment: Vec<(String, String)>,
    is_engine_alone: bool,
    /// Cleans up when its stdin closes, which it does even if this process is killed.
    janitor: Child,
}

impl Cluster {
    /// The default cluster, with every node up.
    pub async fn start() -> Cluster {
        Cluster::start_with(&[]).await
    }

    /// With more options for `up`, such as `["--set", "shared_buffers=1MB"]`.
    pub async fn start_with(options: &[&str]) -> Cluster {
        let cluster = Cluster::prepare().await;
        cluster.up(options).await;
        cluster
    }

    /// For a test that compares the engine with the rows: the row store does not answer in its place.
    pub async fn start_engine_alone(options: &[&str]) -> Cluster {
        let mut cluster = Cluster::prepare().await;
        cluster.is_engine_alone = true;
        cluster.up(options).await;
        cluster
    }

    /// A cluster that is yet to be created.
    pub async fn prepare() -> Cluster {
        Cluster::allocate()
    }

    /// A second cluster for the same test, yet to be created.
    pub fn prepare_another(&self) -> Cluster {
        Cluster::allocate()
    }

    fn allocate() -> Cluster {
        let dir =
            tempfile::Builder::new().prefix("tidemark-").tempdir().expect("a temporary directory");
        let dir = dir.keep().canonicalize().expect("it exists");
        // As root, this is the hard case: PostgreSQL's user cannot reach its directory by name.
        fs::set_permissions(&dir, fs::Permissions::from_mode(0o700)).expect("it is ours");
        let janitor = std::process::Command::new("sh")
            .args([
                "-c",
                r#"read word; "$0" down --now --dir "$1"; [ "$word" = keep ] || rm -rf "$1""#,
            ])
            .args([Cluster::binary(), dir.clone()])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .expect("sh runs");
        Cluster {
            dir,
            ports: Ports::reserve(),
            environment: Vec::new(),
            is_engine_alone: false,
            janitor,
        }
    }

    /// The `tidemark` that was built with the running test or benchmark.
    pub fn binary() -> PathBuf {
        let this = std::env::current_exe().expect("the running program has a path");
        let mut candidates = this.ancestors().skip(1).take(2).map(|dir| dir.join("tidemark"));
        candidates.find(|path| path.is_file()).expect("the tidemark command is not built")
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn port(&self) -> u16 {
        self.ports.base
    }

    /// For every later command, and so for the nodes that those start.
    pub fn set_environment(&mut self, variables: &[(&str, &str)]) {
        self.environment = variables.iter().map(|&(name, it)| (name.into(), it.into())).collect();
    }

    /// `tidemark` with these arguments and this cluster's `--dir`.
    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(Cluster::binary());
        command.args(arguments).arg("--dir").arg(&self.dir).kill_on_drop(true);
        command.envs(self.environment.iter().cloned());
        command
    }

    /// Runs a command. Gives its stdout, or on failure its stderr.
    pub async fn try_tidemark(&self, arguments: &[&str]) -> Result<String, String> {
        patiently(&format!("tidemark {arguments:?}"), try_run(&mut self.command(arguments))).await
    }

    /// Runs a command that must succeed, such as `["store-faults", "--stall"]`, and gives its stdout.
    pub async fn tidemark(&self, arguments: &[&str]) -> String {
        self.try_tidemark(arguments)
            .await
            .unwrap_or_else(|stderr| panic!("tidemark {arguments:?} failed:\n{stderr}"))
    }

    pub async fn try_up(&self, options: &[&str]) -> Result<String, String> {
        let port = self.port().to_string();
        let mut up = [&["up", "--detach", "--port", &port], options].concat();
        if self.is_engine_alone {
            up.extend(["--set", "tidemark.fallback=off"]);
        }
        if std::env::var_os("TIDEMARK_POOL_ALL").is_some() && !up.contains(&"--own-backends") {
            up.extend(["--own-backends", "0"]);
        }
        self.try_tidemark(&up).await
    }

    /// Creates or resumes the cluster, and waits until every node is up.
    pub async fn up(&self, options: &[&str]) {
        self.try_up(options).await.unwrap_or_else(|stderr| panic!("tidemark up failed:\n{stderr}"));
        self.wait_until_whole().await;
    }

    pub async fn down(&self) {
        self.tidemark(&["down"]).await;
    }

    /// A `down` that must stop the cluster, and fail because the bucket lacks the last of the log.
    pub async fn down_unsaved(&self) {
        let said = self.try_tidemark(&["down"]).await.expect_err("the log cannot be saved");
        assert!(said.contains("Stopped the") || said.contains("Nothing was running"), "{said}");
        assert!(said.contains("the last of the log could not be put in the bucket"), "{said}");
    }

    pub async fn checkpoint(&self) {
        self.tidemark(&["checkpoint"]).await;
    }

    /// Takes a second while any node is paused. [`Cluster::status_of`] does not.
    pub async fn status(&self) -> Status {
        serde_json::from_str(&self.tidemark(&["status", "--json"]).await)
            .expect("the documented shape")
    }

    /// Asks one node directly. One that does not answer is down.
    pub async fn status_of(&self, name: &str) -> node::Status {
        let config = self.config();
        let member = config.member(name).expect("a node of this cluster");
        node::admin::status_of(&config, member, std::time::Duration::from_secs(5))
            .await
            .unwrap_or_default()
    }

    /// Waits until a primary leads.
    pub async fn leader(&self) -> NodeStatus {
        wait_for("a leading primary", async || self.status().await.leader().cloned()).await
    }

    pub async fn wait_for_state(&self, name: &str, state: State) {
        wait_until(&format!("{name} to be {state:?}"), async || {
            self.status_of(name).await.state == state
        })
        .await
    }

    /// Waits until a primary leads and no node is down or catching up.
    pub async fn wait_until_whole(&self) {
        let is_whole = |status: Status| {
            let is_ready =
                |node: &NodeStatus| !matches!(node.state, State::Down | State::CatchingUp);
            status.leader().is_some() && status.nodes.iter().all(is_ready)
        };
        wait_until("every node to be up", async || is_whole(self.status().await)).await
    }

    /// For talking to the nodes with their own client libraries.
    pub fn config(&self) -> ClusterConfig {
        NodeConfig::load(&self.config_file("gateway-1"))
            .expect("a cluster that has been up")
            .cluster
    }

    pub fn config_file(&self, name: &str) -> PathBuf {
        self.dir.join(format!("config/{name}.toml"))
    }

    pub fn node_dir(&self, name: &str) -> PathBuf {
        self.dir.join("nodes").join(name)
    }

    /// All that the node has logged, over all its starts.
    pub fn log(&self, name: &str) -> String {
        let log = fs::read(self.dir.join(format!("logs/{name}.log"))).unwrap_or_default();
        String::from_utf8_lossy(&log).into_owned()
    }

    /// The sum of a node's metric over its labels, or of one series if `metric` has its labels.
    /// It waits for the node to report it, so one that is misspelt or gone fails the test.
    pub async fn metric(&self, name: &str, metric: &str) -> f64 {
        let reported = async || self.reported_metric(name, metric).await;
        wait_for(&format!("{name} to report {metric}"), reported).await
    }

    pub async fn reported_metric(&self, name: &str, metric: &str) -> Option<f64> {
        let config = self.config();
        let member = config.member(name).expect("a node");
        let request = node::admin::request(&config, member, reqwest::Method::GET, "/metrics");
        let text = patiently("metrics", async { request.send().await?.text().await }).await;
        let text = text.unwrap_or_else(|error| panic!("{name} gives no metrics: {error}"));
        let series = text
            .lines()
            .filter_map(|line| line.strip_prefix(metric))
            .filter(|rest| rest.starts_with([' ', '{']));
        series.filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok()).reduce(|a, b| a + b)
    }

    fn print_logs(&self) {
        let files = fs::read_dir(self.dir.join("logs")).into_iter().flatten().flatten();
        let mut names: Vec<_> =
            files.filter_map(|file| Some(file.path().file_stem()?.to_str()?.to_owned())).collect();
        names.sort();
        for name in names {
            let log = self.log(&name);
            let lines: Vec<_> = log.lines().collect();
            eprintln!(
                "---- {name}\n{}",
                lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n")
            );
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_logs();
            if let (Some(_), Some(janitor)) =
                (std::env::var_os("TIDEMARK_KEEP"), &mut self.janitor.stdin)
            {
                eprintln!("The cluster's files are kept in {}.", self.dir.display());
                let _ = std::io::Write::write_all(janitor, b"keep\n");
            }
        }
        let _ = self.janitor.wait();
    }
}
