//! The `tidemark` command as scripts rely on it: starting, stopping, reporting and failing.

use std::fs::{self, Permissions};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, Uid, User};
use node::processes::Processes;
use node::{Role, State};
use testkit::{Cluster, patiently, wait_until};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

fn process_count(cluster: &Cluster) -> usize {
    Processes::scan().belonging_to(&[cluster.dir().to_owned()]).len()
}

fn signal(pid: u32, signal: Signal) {
    kill(Pid::from_raw(pid.cast_signed()), signal).unwrap();
}

/// The command must have failed with one sentence, after any lines of progress.
#[track_caller]
fn assert_fails(outcome: Result<String, String>, expected: &str) {
    let stderr = outcome.expect_err("the command succeeded");
    let last_line = stderr.lines().last().unwrap();
    assert!(last_line.starts_with("error: ") && last_line.contains(expected), "{stderr}");
}

fn files_below(dir: &Path) -> Vec<PathBuf> {
    let entries = dir.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files_below(&path) } else { vec![path] }).collect()
}

fn spawn_up(cluster: &Cluster) -> Child {
    let mut up = cluster.command(&["up", "--port", &cluster.port().to_string()]);
    up.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap()
}

async fn first_line(child: &mut Child) -> String {
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    patiently("a line of output", lines.next_line()).await.unwrap().expect("the command failed")
}

/// glibc can crash in detaching a thread that is just ending. `late_detach.c` makes sure of that.
#[tokio::test]
async fn a_command_detaches_no_thread_that_it_has_told_to_end() {
    let (cluster, dir) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/late_detach.c");
    let library = dir.path().join("late_detach.so");
    testkit::run(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library)).await;
    testkit::run(cluster.command(&["status", "--json"]).env("LD_PRELOAD", &library)).await;
}

#[tokio::test]
async fn status_describes_the_default_cluster() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t ()").await;
    let committed = cluster.position().await;
    let status = cluster.status().await;

    let mut names: Vec<_> = status.nodes.iter().map(|node| node.name.as_str()).collect();
    names.sort();
    assert_eq!(
        names.join(" "),
        "gateway-1 pageserver-1 pageserver-2 primary-1 primary-2 query-1 safekeeper-1 safekeeper-2 safekeeper-3 store-1"
    );
    for node in &status.nodes {
        let port: u16 = node.address.strip_prefix("127.0.0.1:").unwrap().parse().unwrap();
        assert!((cluster.port()..cluster.port() + 100).contains(&port));
        assert_eq!(node.pids.len(), if node.state == State::Leading { 2 } else { 1 }, "{node:?}");
        assert_eq!(node.url.is_some(), matches!(node.role, Role::Primary | Role::Query));
        assert!(node.dir.is_dir() && node.metrics_url.starts_with("http://127.0.0.1:"));
    }
    // Nodes refresh what they report now and then, not at every commit.
    let is_reported = async || cluster.status().await.commit_lsn >= Some(committed);
    wait_until("the commit to be reported", is_reported).await;
    assert!(status.store.dir.as_ref().unwrap().join("genesis").is_file());
    for url in [&status.oltp_url, status.leader().unwrap().url.as_ref().unwrap()] {
        assert_eq!(
            testkit::psql(url, "SELECT current_database(), count(*) FROM t").await,
            "postgres|0"
        );
    }
    assert!(cluster.tidemark(&["status", "--secrets"]).await.contains(&status.oltp_url));
}

#[tokio::test]
async fn secrets_are_required_and_stay_in_private_files() {
    let cluster = Cluster::start().await;
    cluster.checkpoint().await;
    let config = cluster.config();
    let secrets =
        [&config.secret, &config.postgres.password, config.store.secret_key.as_ref().unwrap()];
    let has_secret = |path: &Path| {
        let contents = fs::read(path).unwrap_or_default();
        let contents = String::from_utf8_lossy(&contents);
        secrets.iter().any(|secret| contents.contains(secret.reveal()))
    };

    let wrong = cluster.url().replace(config.postgres.password.reveal(), "guess");
    assert_eq!(testkit::try_connect(&wrong).await.unwrap_err().code().unwrap().code(), "28P01");
    for process in Processes::scan().belonging_to(&[cluster.dir().to_owned()]) {
        for file in ["cmdline", "environ"] {
            assert!(!has_secret(Path::new(&format!("/proc/{}/{file}", process.pid))));
        }
    }
    cluster.down().await;
    for file in files_below(cluster.dir()).iter().filter(|file| has_secret(file)) {
        assert_eq!(file.extension().unwrap_or_default(), "toml", "{file:?}");
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600, "{file:?}");
    }
}

#[tokio::test]
async fn down_ends_paused_and_orphaned_processes_and_no_others() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    let leader = cluster.leader().await;
    let mut bystander = Command::new("sleep")
        .arg("1000")
        .current_dir(&leader.dir)
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let _session = cluster.connect().await;
    let before = cluster.status().await;
    // The spare primary first and the leader next, so that neither reacts to the others' silence.
    let mut names: Vec<_> = before.nodes.iter().map(|node| &node.name).collect();
    names.sort_by_key(|name| (!name.starts_with("primary"), **name == leader.name));
    for name in names {
        cluster.pause(name).await;
    }
    for (paused, before) in cluster.status().await.nodes.iter().zip(&before.nodes) {
        assert_eq!((paused.state, &paused.pids), (State::Down, &before.pids));
    }

    let orphans = cluster.processes(&leader.name);
    leader.pids.iter().rev().for_each(|pid| signal(*pid, Signal::SIGKILL));
    cluster.down_unsaved().await;
    assert!(orphans.iter().all(|process| !process.is_alive()));
    assert_eq!(process_count(&cluster), 0);
    assert!(bystander.try_wait().unwrap().is_none());
    assert!(
        cluster
            .status()
            .await
            .nodes
            .iter()
            .all(|node| node.state == State::Down && node.pids.is_empty())
    );

    cluster.down_unsaved().await;
    cluster.up(&[]).await;
    assert_eq!(cluster.psql("SELECT n FROM t").await, "1");
}

#[tokio::test]
async fn down_ends_a_paused_orphan_without_the_right_to_trace() {
    let cluster = Cluster::start().await;
    let leader = cluster.leader().await;
    let orphans = cluster.processes(&leader.name);
    cluster.pause(&leader.name).await;
    leader.pids.iter().rev().for_each(|pid| signal(*pid, Signal::SIGKILL));
    let mut down = Command::new("setpriv");
    if Uid::effective().is_root() {
        down.args(["--bounding-set=-sys_ptrace", "--inh-caps=-sys_ptrace"]);
    }
    down.arg(Cluster::binary()).args(["down", "--now", "--dir"]).arg(cluster.dir());
    patiently("down", testkit::run(&mut down)).await;
    let left = Vec::from_iter(orphans.iter().filter(|process| process.is_alive()));
    left.iter().for_each(|process| process.signal(Signal::SIGKILL));
    assert_eq!(left.len(), 0);
}

#[tokio::test]
async fn down_ends_orphans_whose_directory_is_a_link() {
    let cluster = Cluster::start().await;
    cluster.down().await;
    let (nodes, disk) = (cluster.dir().join("nodes"), cluster.dir().join("another disk"));
    fs::rename(&nodes, &disk).unwrap();
    std::os::unix::fs::symlink(&disk, &nodes).unwrap();
    cluster.up(&[]).await;
    let leader = cluster.leader().await;
    let orphans = cluster.processes(&leader.name);
    cluster.pause(&leader.name).await;
    leader.pids.iter().rev().for_each(|pid| signal(*pid, Signal::SIGKILL));
    cluster.tidemark(&["down", "--now"]).await;
    let left = Vec::from_iter(orphans.iter().filter(|process| process.is_alive()));
    left.iter().for_each(|process| process.signal(Signal::SIGKILL));
    assert!(orphans.len() > 2 && left.is_empty(), "{} of {} are left", left.len(), orphans.len());
}

#[tokio::test]
async fn down_stops_cleanly_although_the_file_has_a_slip() {
    let cluster = Cluster::start().await;
    let file = cluster.dir().join("cluster.toml");
    let good = fs::read_to_string(&file).unwrap();
    cluster.psql("CREATE UNLOGGED TABLE cart AS SELECT 1 AS n").await;
    let new_secret = good.replace(cluster.config().secret.reveal(), &"0".repeat(32));
    for edited in [new_secret, format!("retention = 48h\n{good}")] {
        fs::write(&file, edited).unwrap();
        assert_fails(cluster.try_tidemark(&["down"]).await, "unlogged tables have rows");
    }
    cluster.psql("DROP TABLE cart; CREATE TABLE t AS SELECT 1 AS n").await;
    cluster.down().await;

    fs::write(&file, good).unwrap();
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    cluster.up(&[]).await;
    assert_eq!(cluster.psql("SELECT n FROM t").await, "1");
}

#[tokio::test]
async fn creation_follows_no_link_that_postgresqls_user_has_made() {
    let cluster = Cluster::prepare().await;
    let (programs, secret) = (cluster.dir().join("programs"), cluster.dir().join("secret"));
    fs::write(&secret, "root's").unwrap();
    fs::create_dir(&programs).unwrap();
    let postgres = node::postgres::Postgres::find().unwrap();
    for name in ["postgres", "initdb"] {
        std::os::unix::fs::symlink(postgres.program(name), programs.join(name)).unwrap();
    }
    // It stands for any process of that user. Its last argument is the data directory.
    let planter = format!(
        "#!/bin/sh\nfor data; do :; done; {:?} \"$@\" && ln -sf {secret:?} \"$data\"/planted",
        postgres.program("pg_resetwal")
    );
    // By another process, as in `an_ordinary_user_can_run_a_cluster`.
    let install = ["-c", r#"printf %s "$0" >pg_resetwal; chmod 755 pg_resetwal . .."#, &planter];
    testkit::run(Command::new("sh").args(install).current_dir(&programs)).await;
    let mut up = cluster.command(&["up", "--detach", "--port", &cluster.port().to_string()]);
    let outcome = patiently("up", testkit::try_run(up.env("TIDEMARK_PG_BIN", &programs))).await;
    assert_fails(outcome, "cannot read planted");

    if Uid::effective().is_root() {
        postgres.hand_over(cluster.dir()).unwrap();
        assert_fails(cluster.try_up(&[]).await, "root cannot work safely in");
    }
}

#[tokio::test]
async fn no_cluster_is_made_below_a_directory_that_anyone_may_write_to() {
    let cluster = Cluster::prepare().await;
    let (shared, port) = (cluster.dir().join("shared"), cluster.port().to_string());
    let inner = shared.join("inner");
    fs::create_dir_all(&inner).unwrap();
    // Data that belongs to no cluster is the next thing that is refused.
    fs::create_dir_all(inner.join("cluster/bucket/data")).unwrap();
    let up = async |mode: u32, is_allowed: &str| {
        fs::set_permissions(&shared, Permissions::from_mode(mode)).unwrap();
        let mut up = Command::new(Cluster::binary());
        up.args(["up", "--detach", "--port", &port, "--dir"]).arg(inner.join("cluster"));
        patiently("up", testkit::try_run(up.env("TIDEMARK_ALLOW_SHARED_DIR", is_allowed))).await
    };
    assert_fails(up(0o777, "").await, "anyone may write to");
    assert_fails(up(0o777, "1").await, "holds data but no cluster.toml");
    assert_fails(up(0o1777, "").await, "holds data but no cluster.toml");
    if Uid::effective().is_root() {
        std::os::unix::fs::chown(&inner, Some(54321), None).unwrap();
        assert_fails(up(0o1777, "").await, "another user has made");
    }
}

#[tokio::test]
async fn each_node_comes_back_from_a_deleted_directory() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE visited (name text)").await;
    cluster.checkpoint().await;
    let nodes = cluster.status().await.nodes;
    for node in &nodes {
        cluster.stop_node(&node.name).await;
        assert!(cluster.processes(&node.name).is_empty());
        fs::remove_dir_all(&node.dir).unwrap();
        // The second finds it running.
        cluster.start_node(&node.name).await;
        cluster.start_node(&node.name).await;
        cluster.wait_until_whole().await;
        cluster.psql(&format!("INSERT INTO visited VALUES ('{}')", node.name)).await;
    }
    cluster.checkpoint().await;
    assert_eq!(cluster.psql("SELECT count(*) FROM visited").await, nodes.len().to_string());
}

#[tokio::test]
async fn up_in_the_foreground_restarts_nothing_and_stops_all_when_interrupted() {
    let cluster = Cluster::prepare().await;
    let mut up = spawn_up(&cluster);
    let url = first_line(&mut up).await;
    cluster.kill("safekeeper-2").await;
    testkit::psql(&url, "CREATE TABLE t ()").await;
    cluster.failover().await;
    assert!(cluster.processes("safekeeper-2").is_empty());

    signal(up.id().unwrap(), Signal::SIGINT);
    assert!(patiently("up to end", up.wait()).await.unwrap().success());
    assert_eq!(process_count(&cluster), 0);

    let mut up = spawn_up(&cluster);
    first_line(&mut up).await;
    cluster.down().await;
    assert!(patiently("up to notice down", up.wait()).await.unwrap().success());
}

#[tokio::test]
async fn creation_can_be_killed_at_each_step() {
    let cluster = Cluster::prepare().await;
    for step in ["creating/genesis", "nodes/safekeeper-2", "bucket/genesis", "cluster.toml"] {
        let mut up = spawn_up(&cluster);
        // Steps follow each other too quickly for the usual pace of polling.
        let reached = async {
            while !cluster.dir().join(step).exists() {
                tokio::task::yield_now().await;
            }
        };
        patiently(step, reached).await;
        up.kill().await.unwrap();
    }
    cluster.up(&[]).await;
    cluster.psql("CREATE TABLE t ()").await;
    cluster.checkpoint().await;
}

#[tokio::test]
async fn a_bucket_on_another_disk_is_used_and_no_unfinished_cluster_clears_it() {
    let cluster = Cluster::prepare().await;
    let disk = cluster.dir().join("disk");
    fs::create_dir_all(disk.join("lost+found")).unwrap();
    std::os::unix::fs::symlink(&disk, cluster.dir().join("bucket")).unwrap();
    cluster.up(&[]).await;
    cluster.down().await;
    assert!(disk.join("genesis").exists());

    for (volume, name) in [(disk, "bucket"), (cluster.dir().join("nodes"), "nodes")] {
        let unfinished = cluster.prepare_another();
        fs::create_dir_all(unfinished.dir().join("creating")).unwrap();
        fs::write(unfinished.dir().join("creating/mark"), "1").unwrap();
        fs::rename(volume, unfinished.dir().join(name)).unwrap();
        assert_fails(unfinished.try_up(&[]).await, "holds data but no cluster.toml");
    }
}

#[tokio::test]
async fn a_cluster_that_has_existed_is_never_made_anew() {
    let cluster = Cluster::start_with(&["--set", "work_mem=7MB"]).await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    cluster.up(&["--set", "work_mem=7MB"]).await;
    assert_fails(cluster.try_up(&["--retention", "1h"]).await, "running with other options");
    cluster.down().await;
    assert_fails(cluster.try_up(&["--safekeepers", "5"]).await, "has 3 safekeepers");

    let (file, aside) = (cluster.dir().join("cluster.toml"), cluster.dir().join("aside"));
    fs::rename(&file, &aside).unwrap();
    assert_fails(cluster.try_up(&[]).await, "holds data but no cluster.toml");
    fs::write(&file, "secret = \"unfinished").unwrap();
    assert_fails(cluster.try_up(&[]).await, "is damaged");

    // It can be moved, though, and keeps its options.
    fs::rename(&aside, &file).unwrap();
    let moved = cluster.prepare_another();
    fs::rename(cluster.dir(), moved.dir()).unwrap();
    moved.up(&[]).await;
    moved.checkpoint().await;
    assert_eq!(moved.psql("SELECT n, current_setting('work_mem') FROM t").await, "1|7MB");
    assert!(!cluster.dir().exists());
}

#[tokio::test]
async fn failures_give_one_sentence_and_leave_no_process() {
    let cluster = Cluster::prepare().await;
    assert_fails(cluster.try_tidemark(&["status"]).await, "there is no cluster in");
    assert_fails(
        cluster.try_up(&["--set", "wal_level=minimal"]).await,
        "wal_level cannot be changed",
    );
    assert_fails(cluster.try_up(&["--set", "work_mem=plenty"]).await, "\"work_mem\"");
    assert_fails(cluster.try_up(&["--shards", "30"]).await, "do not fit");

    let squatter = TcpListener::bind(("127.0.0.1", cluster.port())).unwrap();
    assert_fails(cluster.try_up(&[]).await, "gateway-1 cannot listen on");
    assert_eq!(process_count(&cluster), 0);
    drop(squatter);

    cluster.up(&[]).await;
    assert_fails(
        cluster.try_tidemark(&["node", "stop", "primary-9"]).await,
        "no node named primary-9",
    );
    let config_file = cluster.config_file("store-1");
    let wrong_role =
        cluster.try_tidemark(&["gateway", "--config", config_file.to_str().unwrap()]).await;
    assert_fails(wrong_role, "store-1 is a store, not a gateway");
    cluster.stop_node("store-1").await;
    assert_fails(cluster.try_tidemark(&["store-faults", "--stall"]).await, "store-1 is down");

    // A node that stops at once says why, and takes with it those that `up` had started.
    cluster.down_unsaved().await;
    let staging = cluster.node_dir("store-1").join("staging");
    fs::remove_dir_all(&staging).unwrap();
    fs::write(&staging, "").unwrap();
    assert_fails(cluster.try_up(&[]).await, "store-1 stopped: cannot open the bucket");
    assert_eq!(process_count(&cluster), 0);
}

#[tokio::test]
async fn a_stalled_store_holds_up_a_checkpoint_but_no_commit() {
    let cluster = Cluster::start().await;
    cluster.tidemark(&["store-faults", "--stall"]).await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    let mut checkpoint = cluster
        .command(&["checkpoint"])
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    cluster.failover().await;
    cluster.psql("INSERT INTO t VALUES (2)").await;
    assert!(checkpoint.try_wait().unwrap().is_none());

    cluster
        .tidemark(&["store-faults", "--clear", "--latency", "1ms..20ms", "--errors", "20%"])
        .await;
    assert!(patiently("the checkpoint", checkpoint.wait()).await.unwrap().success());
}

#[tokio::test]
async fn rows_at_serves_the_past_until_interrupted() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t AS SELECT 'past' AS tense").await;
    let past = cluster.position().await;
    cluster.psql("UPDATE t SET tense = 'present'").await;

    let rows = cluster.rows_at(past).await;
    assert_eq!(rows.psql("SELECT tense FROM t").await, "past");
    let refusal = rows.connect().await.batch_execute("DELETE FROM t").await.unwrap_err();
    assert_eq!(refusal.code().unwrap().code(), "25006");
    drop(rows);
    let scratch = [cluster.dir().join("scratch")];
    let is_gone = async || {
        Processes::scan().belonging_to(&scratch).is_empty() && files_below(&scratch[0]).is_empty()
    };
    wait_until("rows-at to clear up", is_gone).await;

    let _rows = cluster.rows_at(past).await;
    cluster.down().await;
    assert_eq!(process_count(&cluster), 0);
}

/// One cluster's local store plays the cloud for two others.
#[tokio::test]
async fn another_store_can_be_used_but_not_shared() {
    let host = Cluster::start().await;
    let store = host.status().await.store;
    let up = async |guest: &Cluster| {
        let url = format!("s3://{}/guest", store.bucket);
        let mut up = guest.command(&[
            "up",
            "--detach",
            "--port",
            &guest.port().to_string(),
            "--store",
            &url,
        ]);
        up.env("AWS_ENDPOINT", store.endpoint.as_ref().unwrap()).env("AWS_ALLOW_HTTP", "true");
        up.env("AWS_ACCESS_KEY_ID", store.access_key.as_ref().unwrap());
        up.env("AWS_SECRET_ACCESS_KEY", store.secret_key.as_ref().unwrap())
            .env("NO_PROXY", "127.0.0.1");
        patiently("up", testkit::try_run(&mut up)).await
    };
    let guest = host.prepare_another();
    up(&guest).await.unwrap();
    guest.checkpoint().await;
    assert!(!files_below(&store.dir.as_ref().unwrap().join("guest/log")).is_empty());
    assert_fails(guest.try_tidemark(&["store-faults", "--stall"]).await, "does not use the local");

    assert_fails(up(&host.prepare_another()).await, "already holds a cluster");
}

/// Where the tests run as an ordinary user, all the others show this too.
#[tokio::test]
async fn an_ordinary_user_can_run_a_cluster() {
    let cluster = Cluster::prepare().await;
    let user = if Uid::effective().is_root() {
        User::from_name("nobody")
    } else {
        User::from_uid(Uid::effective())
    };
    let (uid, gid) = user
        .unwrap()
        .map_or((Uid::effective(), nix::unistd::getegid()), |user| (user.uid, user.gid));
    std::os::unix::fs::chown(cluster.dir(), Some(uid.as_raw()), Some(gid.as_raw())).unwrap();
    // By another process: a file that this one had open for writing could leak into a fork, and be
    // too busy to execute.
    let binary = cluster.dir().join("tidemark");
    testkit::run(Command::new("cp").args([&Cluster::binary(), &binary])).await;
    fs::set_permissions(&binary, Permissions::from_mode(0o755)).unwrap();

    let tidemark = async |arguments: &[&str]| {
        let mut command = Command::new(&binary);
        command.args(arguments).args(["--dir", "."]).current_dir(cluster.dir()).env_clear();
        patiently("the command", testkit::run(command.uid(uid.as_raw()).gid(gid.as_raw()))).await
    };
    let url = tidemark(&["up", "--detach", "--port", &cluster.port().to_string()]).await;
    testkit::psql(&url, "CREATE TABLE t AS SELECT 1 AS n").await;
    tidemark(&["node", "stop", &cluster.leader().await.name]).await;
    cluster.leader().await;
    assert_eq!(testkit::psql(&url, "SELECT n FROM t").await, "1");
    tidemark(&["down"]).await;
    assert_eq!(process_count(&cluster), 0);
}
