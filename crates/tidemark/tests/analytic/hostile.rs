//! Statements that would take all of a query node's stack, memory or time cost only themselves.

use futures::{StreamExt, stream};
use testkit::{Cluster, patiently, wait_until};

use crate::answer;

const SESSIONS: usize = 4;

/// The notation is at the top of `hostile.txt`.
fn expand(line: &str) -> String {
    let Some((before, after)) = line.split_once('»') else { return line.to_owned() };
    let (before, text) = before.rsplit_once('«').unwrap();
    let rest = after.trim_start_matches(|it: char| it.is_ascii_digit());
    let copy = |n: usize| text.replace('#', &(n + 1).to_string()).replace('@', &n.to_string());
    let count = after[..after.len() - rest.len()].parse().unwrap();
    let copies: String =
        if text.contains('#') { (0..count).map(copy).collect() } else { text.repeat(count) };
    expand(&format!("{before}{copies}{rest}"))
}

fn read_process(pid: u32, file: &str) -> String {
    std::fs::read_to_string(format!("/proc/{pid}/{file}")).expect("the query node lives")
}

fn peak_bytes(pid: u32) -> u64 {
    let status = read_process(pid, "status");
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim().trim_end_matches(" kB").parse::<u64>().unwrap() << 10
}

/// One that is busy is running or ready to, however loaded the machine is.
fn has_busy_sql_thread(pid: u32) -> bool {
    let mut threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    threads.any(|it| {
        std::fs::read_to_string(it.path().join("stat")).is_ok_and(|it| it.contains("(sql) R"))
    })
}

async fn withstands(limit_bytes: u64) {
    let cluster = Cluster::start_with(&["--query-memory", &limit_bytes.to_string()]).await;
    cluster
        .psql("CREATE TABLE t AS SELECT n, md5(n::text) s FROM generate_series(1, 200000) n")
        .await;
    cluster.checkpoint().await;
    let pid = cluster.status().await.node("query-1").pids[0];
    let bystander = cluster.connect_olap().await;

    let lines =
        include_str!("hostile.txt").lines().filter(|it| !it.is_empty() && !it.starts_with('#'));
    let attack = async |line: &str| {
        let (session, sql) = (cluster.connect_olap().await, expand(line));
        answer(&session, "SET statement_timeout = '1s'").await;
        // One whose message alone is too much for it loses its session.
        if let Err(error) = patiently(line, session.batch_execute(&sql)).await
            && let Some(code) = error.code().map(|code| code.code())
        {
            assert!(["0A", "22", "53", "54", "57"].contains(&&code[..2]), "{line}: {error:?}");
        }
        assert_eq!(
            answer(&bystander, "SELECT s FROM t WHERE n = 1").await.len(),
            32,
            "beside: {line}"
        );
    };
    stream::iter(lines).for_each_concurrent(SESSIONS, attack).await;

    wait_until("all their work to stop", async || !has_busy_sql_thread(pid)).await;
    assert!(peak_bytes(pid) <= limit_bytes, "it had {} bytes", peak_bytes(pid));
    // What they took has come back: on the small node this must spill.
    let sorted = "SELECT count(DISTINCT m) FROM (SELECT left(m, 1) m FROM (SELECT md5(n::text) m
        FROM generate_series(1, 3000000) n ORDER BY 1 OFFSET 1) s) s";
    assert_eq!(answer(&bystander, sorted).await, "16");
    assert!(peak_bytes(pid) <= limit_bytes, "it had {} bytes", peak_bytes(pid));
}

#[tokio::test]
async fn no_statement_takes_a_small_node_past_its_memory() {
    withstands(256_000_000).await
}

/// With room to plan, statements get as far as the stack and the clock allow.
#[tokio::test]
async fn no_statement_ends_a_large_node_or_outlives_its_timeout() {
    withstands(3_000_000_000).await
}
