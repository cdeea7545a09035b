//! A primary gives way when it is asked to, or when another could serve and it cannot.

use std::fs;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use node::{NodeConfig, Role};
use testkit::{Cluster, run, wait_until};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};
use tokio::task::JoinSet;

use crate::survives;

/// Starts a node again, with its way to those that `is_far` picks through relays. Dropping the
/// relays cuts it off from them.
async fn behind_relays(
    cluster: &Cluster,
    name: &str,
    is_far: impl Fn(&node::Member) -> bool,
) -> (Child, JoinSet<()>) {
    behind_relays_to(cluster, name, is_far, 2).await
}

/// With one port of each, the way to their status stays open.
async fn behind_relays_to(
    cluster: &Cluster,
    name: &str,
    is_far: impl Fn(&node::Member) -> bool,
    ports: usize,
) -> (Child, JoinSet<()>) {
    cluster.stop_node(name).await;
    let file = cluster.config_file(name);
    let (mut config, mut relays) = (NodeConfig::load(&file).unwrap(), JoinSet::new());
    for member in config.cluster.members.iter_mut().filter(|member| is_far(member)) {
        for address in [&mut member.address, &mut member.admin_address].into_iter().take(ports) {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let target = std::mem::replace(address, listener.local_addr().unwrap().to_string());
            relays.spawn(relay(listener, target));
        }
    }
    fs::write(&file, toml::to_string(&config).unwrap()).unwrap();
    let log = fs::File::options().append(true).open(cluster.dir().join(format!("logs/{name}.log")));
    let mut node = Command::new(Cluster::binary());
    node.arg(config.me().unwrap().role.to_string()).arg("--config").arg(file);
    let node = node.stdout(Stdio::null()).stderr(log.unwrap()).spawn().unwrap();
    cluster.wait_until_whole().await;
    (node, relays)
}

async fn relay(listener: TcpListener, target: String) {
    let mut connections = JoinSet::new();
    while let Ok((mut near, _)) = listener.accept().await {
        if let Ok(mut far) = TcpStream::connect(&target).await {
            [&near, &far].iter().for_each(|socket| drop(socket.set_nodelay(true)));
            connections
                .spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    }
}

async fn make_leader(cluster: &Cluster, name: &str) {
    while cluster.leader().await.name != name {
        cluster.tidemark(&["handover"]).await;
    }
}

#[tokio::test]
async fn a_primary_that_reaches_no_pageserver_gives_way_only_to_one_that_does() {
    survives(&[], async |cluster, load| {
        let (_primary, relays) =
            behind_relays(cluster, "primary-1", |it| it.role == Role::Pageserver).await;
        make_leader(cluster, "primary-1").await;
        load.wait_for_more_commits().await;

        let pageservers = ["pageserver-1", "pageserver-2"];
        for name in pageservers {
            cluster.pause(name).await;
        }
        drop(relays);
        let knows = async || {
            cluster
                .status_of("primary-1")
                .await
                .problem
                .is_some_and(|it| it.contains("no pageserver"))
        };
        wait_until("the leader finds no pageserver", knows).await;
        assert!(!cluster.log("primary-1").contains("another primary does"));

        for name in pageservers {
            cluster.resume(name).await;
        }
        cluster.wait_for_state("primary-2", node::State::Leading).await;
        load.wait_for_fresh_read(cluster).await;
    })
    .await;
}

#[tokio::test]
async fn a_primary_that_no_gateway_reaches_gives_way() {
    survives(&[], async |cluster, load| {
        make_leader(cluster, "primary-1").await;
        let (_gateway, relays) =
            behind_relays(cluster, "gateway-1", |it| it.name == "primary-1").await;
        load.wait_for_more_commits().await;
        drop(relays);
        cluster.wait_for_state("primary-2", node::State::Leading).await;
    })
    .await;
}

#[tokio::test]
async fn handovers_and_a_restart_of_every_node_lose_nothing() {
    survives(&[], async |cluster, load| {
        for _ in 0..2 {
            let old = cluster.leader().await;
            assert_ne!(cluster.tidemark(&["handover"]).await, old.name);
            load.wait_for_fresh_read(cluster).await;
        }
        let before = cluster.status().await;
        cluster.tidemark(&["restart"]).await;
        load.wait_for_fresh_read(cluster).await;
        for node in cluster.status().await.nodes {
            assert_ne!(node.pids[0], before.node(&node.name).pids[0], "{} was left out", node.name);
        }

        let leader = cluster.leader().await;
        cluster.stop_node(if leader.name == "primary-1" { "primary-2" } else { "primary-1" }).await;
        for (command, reason) in [("handover", "no other primary"), ("restart", "is down")] {
            assert!(cluster.try_tidemark(&[command]).await.unwrap_err().contains(reason));
        }
    })
    .await;
}

#[tokio::test]
async fn a_restart_that_ended_between_a_stop_and_a_start_can_be_run_again() {
    let cluster = Cluster::start().await;
    cluster.wait_until_whole().await;
    // Each run ends where it cannot open the log of the node that it has just stopped.
    let log = |name| cluster.dir().join(format!("logs/{name}.log"));
    let names = ["safekeeper-2", "store-1"];
    for name in names {
        fs::remove_file(log(name)).unwrap();
        fs::create_dir(log(name)).unwrap();
    }
    for _ in names {
        let error = cluster.try_tidemark(&["restart"]).await.unwrap_err();
        let name = names.iter().find(|name| error.contains(&format!("{name}.log")));
        fs::remove_dir(log(name.expect(&error))).unwrap();
    }
    cluster.tidemark(&["restart"]).await;
    cluster.wait_until_whole().await;
}

#[tokio::test]
async fn a_restart_does_not_wait_for_a_safekeeper_that_has_been_removed() {
    let cluster = Cluster::start_with(&["--safekeepers", "4"]).await;
    cluster.wait_until_whole().await;
    // Like an interrupted command, this leaves it running, and in the cluster's file.
    let config = cluster.config_file("safekeeper-1");
    let remove = ["safekeepers", "remove", "safekeeper-4", "--config", config.to_str().unwrap()];
    cluster.tidemark(&remove).await;
    cluster.psql("CREATE TABLE t AS SELECT 1").await;
    cluster.tidemark(&["restart"]).await;
    assert_eq!(cluster.psql("TABLE t").await, "1");
}

#[tokio::test]
async fn a_planned_stop_discards_no_unlogged_rows_unasked() {
    let cluster = testkit::Cluster::start().await;
    cluster.psql("CREATE UNLOGGED TABLE cart (id serial PRIMARY KEY)").await;
    cluster.tidemark(&["handover"]).await;
    cluster.psql("INSERT INTO cart DEFAULT VALUES").await;
    let leader = cluster.leader().await;
    for command in [&["handover"][..], &["restart"], &["down"], &["node", "stop", &leader.name]] {
        let refusal = cluster.try_tidemark(command).await.unwrap_err();
        assert!(refusal.contains("--discard-unlogged"), "{refusal}");
    }
    assert_eq!(cluster.psql("TABLE cart").await, "1");

    cluster.tidemark(&["handover", "--discard-unlogged"]).await;
    cluster.psql("INSERT INTO cart DEFAULT VALUES; TRUNCATE cart").await;
    let refusal = cluster.try_tidemark(&["down"]).await.expect_err("its sequence would go back");
    assert!(refusal.contains("--discard-unlogged"), "{refusal}");
    cluster.psql("TRUNCATE cart RESTART IDENTITY").await;
    cluster.down().await;
}

#[tokio::test]
async fn a_planned_stop_takes_no_unlogged_sequence_back_unasked() {
    let cluster = testkit::Cluster::start().await;
    let create = "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME s));
                  ALTER SEQUENCE s SET UNLOGGED";
    cluster.psql(create).await;
    cluster.tidemark(&["handover"]).await;
    for statement in [
        "SELECT nextval('s')",
        "BEGIN; SELECT nextval('s'); ROLLBACK",
        "SELECT setval('s', 7, false)",
        "BEGIN; SELECT nextval('s'); DISCARD SEQUENCES; COMMIT",
        "INSERT INTO t DEFAULT VALUES",
    ] {
        cluster.psql(&format!("ALTER SEQUENCE s RESTART; {statement}")).await;
        let refusal = cluster.try_tidemark(&["handover"]).await.expect_err(statement);
        assert!(refusal.contains("--discard-unlogged"), "{refusal}");
    }
    cluster.psql("ALTER SEQUENCE s SET LOGGED").await;
    cluster.tidemark(&["handover"]).await;
    assert_eq!(cluster.psql("SELECT nextval('s') > max(id) FROM t").await, "t");
}

#[tokio::test]
async fn a_planned_stop_takes_no_copy_of_an_unlogged_sequence_back_unasked() {
    let cluster = testkit::Cluster::start().await;
    let template = format!("{}/template1", cluster.url().rsplit_once('/').unwrap().0);
    testkit::psql(&template, "CREATE UNLOGGED SEQUENCE s").await;
    cluster.psql("CREATE DATABASE unused").await;
    testkit::psql(&template, "SELECT nextval('s')").await;
    cluster.psql("CREATE DATABASE used TEMPLATE template1").await;
    testkit::psql(&template, "DROP SEQUENCE s").await;
    let refusal = cluster.try_tidemark(&["handover"]).await.unwrap_err();
    assert!(refusal.contains("--discard-unlogged"), "{refusal}");
    cluster.psql("DROP DATABASE used").await;
    cluster.tidemark(&["handover"]).await;
}

#[tokio::test]
async fn a_planned_stop_sees_a_sequence_that_an_open_or_undone_transaction_has_used() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE UNLOGGED SEQUENCE s").await;
    let client = cluster.connect().await;
    for statement in [
        "DO $$ BEGIN PERFORM nextval('s'); ALTER SEQUENCE s RESTART; PERFORM nextval('s'); ROLLBACK; END $$",
        "BEGIN; SELECT nextval('s')",
    ] {
        cluster.psql("ALTER SEQUENCE s RESTART").await;
        client.batch_execute(statement).await.unwrap();
        let refusal = cluster.try_tidemark(&["handover"]).await.expect_err(statement);
        assert!(refusal.contains("--discard-unlogged"), "{refusal}");
        client.batch_execute("ROLLBACK").await.unwrap();
    }
}

#[tokio::test]
async fn nothing_unlogged_is_acknowledged_between_a_stops_check_and_the_stop() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE UNLOGGED TABLE cart (n int); CREATE UNLOGGED SEQUENCE s").await;
    // After its check, the command opens the cluster's directory and waits for this lock.
    let lock = fs::File::open(cluster.dir()).unwrap();
    lock.lock().unwrap();
    let mut down = cluster.command(&["down"]).kill_on_drop(true).spawn().unwrap();
    let descriptors = format!("/proc/{}/fd", down.id().unwrap());
    wait_until("the check is over", async || {
        let mut open = fs::read_dir(&descriptors).unwrap().flatten();
        open.any(|it| fs::read_link(it.path()).is_ok_and(|path| path == cluster.dir()))
    })
    .await;
    let mut writers = JoinSet::new();
    for statement in [
        "INSERT INTO cart VALUES (1)",
        "CREATE UNLOGGED TABLE made AS SELECT 1",
        "BEGIN; SELECT nextval('s')",
    ] {
        let client = cluster.connect().await;
        writers.spawn(async move { client.batch_execute(statement).await.unwrap() });
    }
    let waiting =
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'Extension' AND query <> ''";
    wait_until("all three wait", async || {
        assert!(writers.try_join_next().is_none(), "the stop would lose what was acknowledged");
        cluster.psql(waiting).await == "3"
    })
    .await;
    cluster.psql("CREATE TABLE logged AS TABLE cart").await;
    let leader = cluster.leader().await;
    wait_until("the status says why", async || {
        let problem = cluster.status_of(&leader.name).await.problem;
        problem.is_some_and(|it| it.contains("writers of unlogged"))
    })
    .await;
    assert!(writers.try_join_next().is_none());
    down.kill().await.unwrap();
    drop(lock);
    testkit::patiently("they go on without the bar", writers.join_all()).await;
}

#[tokio::test]
async fn a_late_request_for_a_handover_discards_no_unlogged_rows() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE UNLOGGED TABLE cart AS SELECT 1").await;
    let (config, leader) = (cluster.config(), cluster.leader().await);
    let term = cluster.status_of(&leader.name).await.term.unwrap();
    let test = async {
        // That nothing happens can only be shown by waiting. It would take half a second.
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert_eq!(cluster.psql("TABLE cart").await, "1");
        let member = config.members.iter().find(|it| it.name == leader.name).unwrap();
        // As of another command, which is about to be refused.
        let bar = node::admin::open_stream(&config, member, primary::UNLOGGED_BAR_PATH).await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert_eq!(cluster.psql("TABLE cart").await, "1");
        drop(bar.unwrap());
        // The handover may cut off the reply.
        let _ = cluster.connect().await.batch_execute("TRUNCATE cart").await;
        cluster.leader_after(&leader).await;
    };
    // As from a command that has been interrupted, whose requests are still on their way.
    tokio::select! {
        () = test => {}
        never = primary::ask_for_handover(&config, term, true) => match never {},
    }
}

#[tokio::test]
async fn a_request_to_discard_unlogged_rows_is_not_revived_by_one_to_keep_them() {
    let cluster = Cluster::start().await;
    let (session, insert) = (cluster.connect().await, "INSERT INTO sale VALUES (1);");
    let tables = "CREATE UNLOGGED TABLE cart AS SELECT 1; CREATE TABLE sale (n int);";
    session.batch_execute(&format!("{tables} {insert}")).await.unwrap();
    let (config, leader) = (cluster.config(), cluster.leader().await);
    let term = cluster.status_of(&leader.name).await.term.unwrap();
    let ask = async |has_bar, seconds| {
        let asking = primary::ask_for_handover(&config, term, has_bar);
        tokio::time::timeout(Duration::from_secs(seconds), asking).await.unwrap_err();
    };
    let pageservers = ["pageserver-1", "pageserver-2"];
    futures::future::join_all(pageservers.map(|name| cluster.pause(name))).await;
    session.batch_execute(insert).await.unwrap();
    ask(false, 1).await;
    ask(true, 1).await;
    // That nothing happens can only be shown by waiting.
    let resume = futures::future::join_all(pageservers.map(|name| cluster.resume(name)));
    tokio::join!(ask(true, 3), resume);
    assert_eq!(cluster.psql("TABLE cart").await, "1");
}

#[tokio::test]
async fn unlogged_rows_are_discarded_only_for_a_command_that_still_answers() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE UNLOGGED TABLE cart AS SELECT 1").await;
    let (config, leader) = (cluster.config(), cluster.leader().await);
    let term = cluster.status_of(&leader.name).await.term.unwrap();
    let member = config.members.iter().find(|it| it.name == leader.name).unwrap();
    let test = async {
        // That nothing happens can only be shown by waiting. It would take half a second.
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert_eq!(cluster.psql("TABLE cart").await, "1");
        // As of a command whose machine has died, so that nothing closes the stream.
        let silent = node::admin::open_stream(&config, member, primary::UNLOGGED_CONSENT_PATH);
        let mut silent = silent.await.unwrap();
        testkit::patiently("the leader asks", silent.read_u8()).await.unwrap();
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert_eq!(cluster.psql("TABLE cart").await, "1");
        tokio::select! {
            _ = cluster.leader_after(&leader) => {}
            never = primary::consent_to_discard(&config, member) => match never {},
        }
    };
    // As from an interrupted `handover --discard-unlogged`, whose requests are still on their way.
    tokio::select! {
        () = test => {}
        never = primary::ask_for_handover(&config, term, false) => match never {},
    }
}

#[tokio::test]
async fn a_signal_stops_a_leader_only_once_no_unlogged_row_would_be_lost() {
    let cluster = Cluster::start().await;
    for is_postmaster in [true, false] {
        cluster.psql("CREATE UNLOGGED TABLE cart AS SELECT 1").await;
        let leader = cluster.leader().await;
        let postmaster = cluster.status_of(&leader.name).await.postmaster_pid.unwrap();
        let pid = if is_postmaster { postmaster } else { leader.pids[0] };
        kill(Pid::from_raw(pid as i32), Signal::SIGTERM).unwrap();
        wait_until("the stop is put off, or the leader is gone", async || {
            let status = cluster.status_of(&leader.name).await;
            status.problem.is_some_and(|it| it.contains("told to stop"))
                || status.postmaster_pid.is_some_and(|it| it != postmaster)
                || cluster.leader().await.name != leader.name
        })
        .await;
        assert_eq!(cluster.psql("TABLE cart").await, "1");
        // Its reply may be cut off by the stop.
        let _ = cluster.connect().await.batch_execute("ALTER TABLE cart SET LOGGED").await;
        cluster.leader_after(&leader).await;
        assert_eq!(cluster.psql("TABLE cart; DROP TABLE cart").await, "1");
    }
}

#[tokio::test]
async fn a_leader_does_not_hand_over_while_no_pageserver_follows_the_log() {
    let cluster = Cluster::start().await;
    let mut cut_off = Vec::new();
    for name in ["pageserver-1", "pageserver-2"] {
        cut_off.push(behind_relays(&cluster, name, |it| it.role == Role::Safekeeper).await);
    }
    let (leader, client) = (cluster.leader().await, cluster.connect().await);
    client.batch_execute("CREATE TABLE t (n int); INSERT INTO t VALUES (1)").await.unwrap();
    for (_, relays) in &mut cut_off {
        relays.shutdown().await;
    }
    client.batch_execute("INSERT INTO t VALUES (2)").await.unwrap();

    let mut handover = cluster.command(&["handover"]).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the leader says what is wrong", async || {
        let status = cluster.status_of(&leader.name).await;
        assert!(!cluster.log(&leader.name).contains("asked to hand over"));
        status.problem.is_some_and(|it| it.contains("do not follow the log"))
    })
    .await;
    handover.kill().await.unwrap();
    client.batch_execute("INSERT INTO t VALUES (3)").await.unwrap();

    // One that has just started has yet to find that they stand still for it too.
    let other = if leader.name == "primary-1" { "primary-2" } else { "primary-1" };
    cluster.stop_node(other).await;
    cluster.start_node(other).await;
    // That nothing happens can only be shown by waiting. It would take two seconds.
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert!(!cluster.log(&leader.name).contains("another primary does"));
}

#[tokio::test]
async fn a_leader_whose_postgres_no_gateway_reaches_gives_way() {
    let cluster = Cluster::start().await;
    make_leader(&cluster, "primary-1").await;
    let (_gateway, relays) =
        behind_relays_to(&cluster, "gateway-1", |it| it.name == "primary-1", 1).await;
    drop(relays);
    cluster.wait_for_state("primary-2", node::State::Leading).await;
}

#[tokio::test]
async fn a_leader_that_reaches_only_a_replica_without_the_log_gives_way() {
    let cluster = Cluster::start().await;
    let (_replica, log) =
        behind_relays(&cluster, "pageserver-1", |it| it.role == Role::Safekeeper).await;
    let (_primary, pages) =
        behind_relays_to(&cluster, "primary-1", |it| it.name == "pageserver-2", 1).await;
    make_leader(&cluster, "primary-1").await;
    let client = cluster.connect().await;
    client.batch_execute("CREATE TABLE t (n int); INSERT INTO t VALUES (1)").await.unwrap();
    for mut relays in [log, pages] {
        relays.shutdown().await;
    }
    client.batch_execute("INSERT INTO t VALUES (2)").await.unwrap();
    cluster.wait_for_state("primary-2", node::State::Leading).await;
}

#[tokio::test]
async fn a_leader_whose_postgres_is_shutting_down_gives_way() {
    let cluster = Cluster::start().await;
    let first = cluster.leader().await;
    let _idle = testkit::connect(&cluster.url_of(&first.name)).await;
    let postmaster = cluster.status_of(&first.name).await.postmaster_pid.unwrap();
    kill(Pid::from_raw(postmaster as i32), Signal::SIGTERM).unwrap();
    cluster.leader_after(&first).await;
}

/// Gives the files that make its disk hang, and full, as `hanging_disk.c` says.
async fn with_faulty_disk(cluster: &Cluster, name: &str) -> [PathBuf; 2] {
    let [library, hangs, full] =
        ["so", "hangs", "full"].map(|it| cluster.dir().join(name).with_extension(it));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/failover/hanging_disk.c");
    run(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library)).await;
    cluster.stop_node(name).await;
    let mut start = cluster.command(&["node", "start", name]);
    start.env("LD_PRELOAD", library).env("HANGS_WHILE", &hangs).env("FULL_WHILE", &full);
    run(start.env("HANGING_DIR", cluster.node_dir(name))).await;
    [hangs, full]
}

#[tokio::test]
async fn a_leader_whose_disk_hangs_gives_way() {
    let cluster = Cluster::start().await;
    let [hangs, _] = with_faulty_disk(&cluster, "primary-1").await;
    make_leader(&cluster, "primary-1").await;

    fs::write(&hangs, "").unwrap();
    cluster.wait_for_state("primary-2", node::State::Leading).await;
    assert!(cluster.log("primary-1").contains("its disk hangs"));
}

/// With `is_full`, the other's disk takes no write. Without, it takes six seconds for each.
async fn stays_until_the_others_disk_is_well(is_full: bool) {
    let cluster = Cluster::start().await;
    let [hangs, _] = with_faulty_disk(&cluster, "primary-1").await;
    let [slow, full] = with_faulty_disk(&cluster, "primary-2").await;
    make_leader(&cluster, "primary-1").await;

    let fault = if is_full { full } else { slow };
    fs::write(&fault, [0; 6]).unwrap();
    fs::write(&hangs, "").unwrap();
    let has_given_way = || cluster.log("primary-1").contains("another primary's does not");
    wait_until("the leader says what is wrong", async || {
        assert!(!has_given_way());
        cluster.status_of("primary-1").await.problem.is_some_and(|it| it.contains("disk hangs"))
    })
    .await;
    // That nothing happens can only be shown by waiting.
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert!(!has_given_way());
    fs::remove_file(fault).unwrap();
    cluster.wait_for_state("primary-2", node::State::Leading).await;
}

#[tokio::test]
async fn a_leader_does_not_give_way_to_a_primary_whose_disk_is_slow() {
    stays_until_the_others_disk_is_well(false).await;
}

#[tokio::test]
async fn a_leader_does_not_give_way_to_a_primary_whose_disk_is_full() {
    stays_until_the_others_disk_is_well(true).await;
}

#[tokio::test]
async fn a_handover_waits_for_a_change_of_leader_that_is_under_way() {
    let cluster = Cluster::start().await;
    let (leader, stopped) = (cluster.leader().await.name, ["safekeeper-1", "safekeeper-2"]);
    for name in stopped {
        cluster.kill(name).await;
    }
    cluster.kill(&leader).await;
    cluster.start_node(&leader).await;
    let bring_back = async {
        for name in stopped {
            cluster.start_node(name).await;
        }
    };
    tokio::join!(cluster.tidemark(&["handover"]), bring_back);
}
