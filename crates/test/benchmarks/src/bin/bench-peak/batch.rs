//! Large jobs that run beside Kestrel's, and how fresh the tables stay meanwhile.

use std::process::Stdio;
use std::time::Duration;

use serde::Serialize;
use testkit::{Cluster, postgres_program};
use tokio::io::AsyncReadExt;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

const PROBE_EVERY: Duration = Duration::from_millis(50);
const TEMPORARY_TABLE_EVERY: Duration = Duration::from_millis(10);

pub const SETUP: &str = "
    CREATE TABLE probe AS SELECT 0::bigint AS n;
    CREATE TABLE backfill (n bigint, digest text, at timestamptz);
    CREATE TABLE batch (n integer)";

/// A job's statement, and a query that it changes the answer of.
pub struct Batch(pub &'static str, pub &'static str);

pub const LOAD: Batch = Batch(
    "INSERT INTO backfill SELECT n, md5(n::text), now() FROM generate_series(1, 20000000) n",
    "SELECT count(*) FROM backfill",
);
pub const LOAD_NEW: Batch = Batch(
    "DROP TABLE IF EXISTS copied;
     CREATE TABLE copied AS SELECT n, md5(n::text), now() FROM generate_series(1, 20000000) n",
    "SELECT count(*) FROM copied",
);
pub const UPDATE: Batch =
    Batch("UPDATE backfill SET at = now() WHERE n % 4 = 0", "SELECT count(*) FROM backfill");
pub const UPDATE_BOOKINGS: Batch = Batch(
    "UPDATE booking SET reference = gen_random_uuid() WHERE id <= 5000000",
    "SELECT count(*) FROM booking WHERE id = 1",
);
pub const INDEX: Batch = Batch(
    "CREATE INDEX CONCURRENTLY ON backfill (digest)",
    "SELECT count(*) FROM backfill WHERE n = 1",
);
pub const VACUUM_FULL: Batch = Batch("VACUUM FULL backfill", "SELECT count(*) FROM backfill");
pub const SUBTRANSACTIONS: Batch = Batch(
    "DO $$ BEGIN FOR n IN 1..3000000 LOOP
         BEGIN INSERT INTO batch VALUES (n); EXCEPTION WHEN others THEN END;
     END LOOP; END $$",
    "SELECT count(*) FROM batch",
);

/// What a run adds to Kestrel's own report.
#[derive(Default, Serialize)]
pub struct Findings {
    /// From a commit in a table that nothing else touches until a query shows it.
    probe_ms: Vec<f64>,
    job_seconds: Option<f64>,
    /// From the job's commit until a query on its table has been answered.
    fresh_after_seconds: Option<f64>,
}

impl Batch {
    /// Gives how long it took, and how long its table then took.
    pub async fn run(&self, cluster: &Cluster) -> (f64, f64) {
        let (writer, reader) = (cluster.connect().await, cluster.connect_olap().await);
        let began = Instant::now();
        writer.batch_execute(self.0).await.expect("the job succeeds");
        let committed = Instant::now();
        reader.batch_execute(self.1).await.expect("its table becomes fresh");
        ((committed - began).as_secs_f64(), committed.elapsed().as_secs_f64())
    }
}

/// Never ends. Its reader takes a little now and then, as a slow backup does.
pub async fn hold_a_dump(cluster: &Cluster) {
    let mut dump = postgres_program("pg_dump");
    let dump = dump.arg(cluster.url()).stdout(Stdio::piped()).kill_on_drop(true).spawn();
    let mut dump = dump.expect("pg_dump is installed");
    let (mut output, mut buffer) = (dump.stdout.take().expect("it is piped"), vec![0; 1 << 16]);
    loop {
        output.read_exact(&mut buffer).await.expect("the dump outlasts the run");
        sleep(Duration::from_millis(100)).await;
    }
}

/// Never ends.
pub async fn make_temporary_tables(cluster: &Cluster) {
    let work = async || {
        let (client, mut ticks) = (cluster.connect().await, interval(TEMPORARY_TABLE_EVERY * 4));
        loop {
            ticks.tick().await;
            let job = "CREATE TEMP TABLE scratch ON COMMIT DROP AS SELECT 1 AS n, 'a' AS note";
            client.batch_execute(job).await.expect("a temporary table is made");
        }
    };
    tokio::join!(work(), work(), work(), work());
}

/// Never ends.
pub async fn probe(cluster: &Cluster, waits_ms: &mut Vec<f64>) {
    let mut ticks = interval(PROBE_EVERY);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        // Other troubles end connections, and Kestrel's own clients say what that costs.
        let urls = [cluster.url(), cluster.olap_url()];
        let clients =
            tokio::try_join!(testkit::try_connect(&urls[0]), testkit::try_connect(&urls[1]));
        ticks.tick().await;
        let Ok((writer, reader)) = clients else { continue };
        while let Ok(row) = writer.query_one("UPDATE probe SET n = n + 1 RETURNING n", &[]).await {
            let began = Instant::now();
            let seen = reader.query_one("TABLE probe", &[]).await;
            waits_ms.push(began.elapsed().as_secs_f64() * 1000.0);
            let Ok(seen) = seen else { break };
            assert_eq!(seen.get::<_, i64>(0), row.get::<_, i64>(0), "a stale answer");
            ticks.tick().await;
        }
    }
}

impl Findings {
    pub fn new(mut probe_ms: Vec<f64>, job: Option<(f64, f64)>) -> Findings {
        probe_ms.sort_by(f64::total_cmp);
        let (job_seconds, fresh_after_seconds) = job.unzip();
        Findings { probe_ms, job_seconds, fresh_after_seconds }
    }

    pub fn summary(&self) -> String {
        let at = |share: f64| {
            let index = (self.probe_ms.len().saturating_sub(1) as f64 * share).round() as usize;
            self.probe_ms.get(index).copied().unwrap_or(f64::NAN)
        };
        let (p50, p99, most) = (at(0.5), at(0.99), at(1.0));
        let untouched =
            format!("An untouched table: p50 {p50:.0} ms, p99 {p99:.0} ms, at most {most:.0} ms.");
        match self.job_seconds.zip(self.fresh_after_seconds) {
            Some((job, fresh)) => {
                format!(
                    "{untouched} The job took {job:.1} s, and its table was read {fresh:.2} s later."
                )
            }
            None => untouched,
        }
    }
}
