//! The live line, and the summary against the job's limits.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;
use tokio::time::sleep_until;

use crate::analysts::QUERIES;
use crate::tally::{Checks, Kind, Silence, Spread};
use crate::usage::{RoleUsage, Usage, stolen_seconds};
use crate::{Job, Run};

const HEADING: &str = "  p50 ms  p99 ms  queries  p95 ms  fresh ms  errors  wrong  late ms  steal";
const LINES_PER_HEADING: u64 = 30;
const SECONDS_PER_USAGE_SAMPLE: u64 = 5;

/// What ended in one second of the run.
#[derive(Serialize)]
pub struct Second {
    writes: Spread,
    lookups: Spread,
    queries: Spread,
    commit_to_answer: Spread,
    lateness: Spread,
    stolen_cores: f64,
    silence: Silence,
    errors_so_far: u64,
    /// For each limit, how many it applied to, and how many of them were over it.
    over_limits: BTreeMap<String, [u64; 2]>,
}

/// So many in a hundred must be within the time.
pub struct Limit {
    pub name: String,
    pub percentile: u8,
    ms: f64,
    kind: Kind,
}

/// The job's limits on latency.
pub fn limits() -> Vec<Limit> {
    let limit = |name, kind, percentile, ms| Limit {
        name: format!("{name} p{percentile}"),
        percentile,
        ms,
        kind,
    };
    let mut limits = vec![
        limit("writes", Kind::Write, 99, 25.0),
        limit("freshness", Kind::FreshnessWait, 50, 100.0),
        limit("freshness", Kind::FreshnessWait, 99, 1000.0),
    ];
    limits.extend(QUERIES.iter().map(|query| {
        let ms = if query.is_scan() { 10_000.0 } else { 1000.0 };
        limit(query.name, Kind::Query(query.name), 95, ms)
    }));
    limits
}

pub async fn each_second(run: &Run, usage: &mut Usage, progress: impl Fn(&str)) -> Vec<Second> {
    let (mut seconds, mut stolen) = (Vec::new(), stolen_seconds());
    for second in 1..=(run.end - run.start).as_secs() {
        sleep_until(run.start + Duration::from_secs(second)).await;
        let (recent, checks) = (run.tally.take_recent(), run.tally.checks());
        let writes = recent.spread(|kind| kind == Kind::Write);
        let lookups = recent.spread(|kind| kind == Kind::Lookup);
        let (counted, name) = if run.mix.counted() == Kind::Write {
            (writes, " writes")
        } else {
            (lookups, "lookups")
        };
        let queries = recent.spread(|kind| matches!(kind, Kind::Query(_)));
        let freshness = recent.spread(|kind| kind == Kind::CommitToAnswer);
        let lateness = recent.spread(|kind| kind == Kind::Lateness);
        let stolen_before = std::mem::replace(&mut stolen, stolen_seconds());
        let stolen_cores = stolen - stolen_before;
        if second % LINES_PER_HEADING == 1 {
            progress(&format!("  time {name}/s{HEADING}"));
        }
        progress(&format!(
            "{second:>5}s {:>9} {:>7.1} {:>7.1} {:>8} {:>7.0} {:>9.0} {:>7} {:>6} {:>8.1} {stolen_cores:>6.1}",
            counted.count,
            counted.p50_ms,
            counted.p99_ms,
            queries.count,
            queries.p95_ms,
            freshness.max_ms,
            checks.errors.count,
            checks.wrong.count,
            lateness.p99_ms
        ));
        seconds.push(Second {
            writes,
            lookups,
            queries,
            commit_to_answer: freshness,
            lateness,
            stolen_cores,
            silence: run.tally.take_silence(),
            errors_so_far: checks.errors.count,
            over_limits: (limits().into_iter())
                .map(|limit| (limit.name, recent.count_over(limit.kind, limit.ms)))
                .collect(),
        });
        if second % SECONDS_PER_USAGE_SAMPLE == 0 {
            usage.sample();
        }
    }
    sleep_until(run.end).await;
    seconds
}

#[derive(Serialize)]
pub struct Report {
    seed: u64,
    seconds: f64,
    rate: u32,
    connections: u32,
    analysts: u32,
    pub(crate) bookings: i64,
    /// The scripts that ran, if not all of the job's did.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    only: Vec<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    real_schema: bool,
    #[serde(skip)]
    counts_writes: bool,
    writes_per_second: f64,
    /// How long the arrivals that were never started had been due.
    backlog_seconds: f64,
    longest_silence: Silence,
    writes: Spread,
    lookups: Spread,
    queries: BTreeMap<&'static str, Spread>,
    freshness_wait: Spread,
    commit_to_answer: Spread,
    /// The load's own share of the writers' latencies.
    lateness: Spread,
    /// The mean of what the host took from the machine that the load ran on.
    stolen_cores: f64,
    checks: Checks,
    /// The job's limits that did not hold.
    pub(crate) missed: Vec<String>,
    roles: BTreeMap<String, RoleUsage>,
    by_second: Vec<Second>,
}

impl Report {
    pub(crate) fn new(
        job: &Job,
        seed: u64,
        run: &Run,
        backlog: Duration,
        roles: BTreeMap<String, RoleUsage>,
        by_second: Vec<Second>,
    ) -> Report {
        let latencies = run.tally.take_all();
        let spread = |wanted| latencies.spread(|kind| kind == wanted);
        let (seconds, writes) = (job.time.as_secs_f64(), spread(Kind::Write));
        let mut report = Report {
            seed,
            seconds,
            rate: job.rate,
            connections: job.connections,
            analysts: job.analysts,
            bookings: run.bookings,
            only: job.only.clone(),
            real_schema: job.real_schema,
            counts_writes: run.mix.counted() == Kind::Write,
            writes_per_second: writes.count as f64 / seconds.max(1e-3),
            backlog_seconds: backlog.as_secs_f64(),
            longest_silence: by_second.iter().fold(run.tally.break_silence(run.end), |most, it| {
                if it.silence.seconds > most.seconds { it.silence } else { most }
            }),
            writes,
            lookups: spread(Kind::Lookup),
            queries: QUERIES
                .iter()
                .map(|query| (query.name, spread(Kind::Query(query.name))))
                .collect(),
            freshness_wait: spread(Kind::FreshnessWait),
            commit_to_answer: spread(Kind::CommitToAnswer),
            lateness: spread(Kind::Lateness),
            stolen_cores: by_second.iter().map(|it| it.stolen_cores).sum::<f64>()
                / seconds.max(1.0),
            checks: run.tally.checks(),
            missed: Vec::new(),
            roles,
            by_second,
        };
        report.missed = report.missed_limits();
        report
    }

    pub(crate) fn counted(&self) -> Spread {
        if self.counts_writes { self.writes } else { self.lookups }
    }

    fn counted_name(&self) -> &'static str {
        if self.counts_writes { "writes" } else { "lookups" }
    }

    /// Words to follow any figure that is not of the job as it is specified.
    pub(crate) fn part(&self) -> String {
        let only = (!self.only.is_empty()).then(|| format!("only {}", self.only.join(", ")));
        let schema = self.real_schema.then(|| "with keys and a long transaction".to_owned());
        match Vec::from_iter(only.into_iter().chain(schema)).join(", ") {
            how if how.is_empty() => how,
            how => format!(" ({how}, which is not Kestrel's job)"),
        }
    }

    fn missed_limits(&self) -> Vec<String> {
        // A standby does not report a wait, so its readers' own is taken.
        let freshness =
            if self.freshness_wait.count > 0 { self.freshness_wait } else { self.commit_to_answer };
        let measure = |Limit { name, percentile, ms, kind }| {
            let spread = match kind {
                Kind::Query(name) => self.queries[name],
                Kind::FreshnessWait => freshness,
                _ => self.counted(),
            };
            let measured_ms = match percentile {
                50 => spread.p50_ms,
                95 => spread.p95_ms,
                _ => spread.p99_ms,
            };
            (name.replace("writes", self.counted_name()), measured_ms, ms)
        };
        let mut limits = Vec::from_iter(limits().into_iter().map(measure));
        limits.insert(1, ("the backlog".to_owned(), self.backlog_seconds * 1e3, 1000.0));
        let over = limits.into_iter().filter(|(_, ms, limit_ms)| ms > limit_ms);
        let over = over.map(|(name, _, limit_ms)| format!("{name} is over {limit_ms} ms"));
        over.chain((self.checks.errors.count > 0).then(|| "there were errors".to_owned())).collect()
    }

    /// A lost commit, a stale read or a wrong answer, if there was any.
    pub fn first_wrong_answer(&self) -> Option<&str> {
        self.checks.wrong.examples.first().map(String::as_str)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { seconds, connections, analysts, bookings, seed, checks, .. } = self;
        let (counted, part) = (self.counted_name(), self.part());
        let per_second = self.counted().count as f64 / seconds.max(1e-3);
        writeln!(
            f,
            "{per_second:.0} {counted} a second for {seconds} s{part}: {connections} connections, {analysts} analysts, {bookings} bookings, seed {seed}"
        )?;

        writeln!(
            f,
            "\n{:<26}{:>10}{:>9}{:>9}{:>9}{:>9}",
            "ms", "count", "p50", "p95", "p99", "max"
        )?;
        let queries = QUERIES.iter().map(|query| (query.name, self.queries[query.name]));
        let freshness =
            [("freshness wait", self.freshness_wait), ("commit to answer", self.commit_to_answer)];
        for (name, spread) in [("writes", self.writes), ("lookups", self.lookups)]
            .into_iter()
            .chain(queries)
            .chain(freshness)
            .chain([("the load's own lateness", self.lateness)])
        {
            let Spread { count, p50_ms, p95_ms, p99_ms, max_ms } = spread;
            if count > 0 {
                writeln!(
                    f,
                    "{name:<26}{count:>10}{p50_ms:>9.1}{p95_ms:>9.1}{p99_ms:>9.1}{max_ms:>9.1}"
                )?;
            }
        }

        writeln!(f, "\n{:<26}{:>10}{:>9}", "role", "cores", "MB")?;
        for (role, usage) in &self.roles {
            writeln!(f, "{role:<26}{:>10.2}{:>9}", usage.cores, usage.memory_mb)?;
        }
        writeln!(f, "{:<26}{:>10.2}", "stolen by the host", self.stolen_cores)?;

        writeln!(
            f,
            "\nChecked: {} acknowledged bookings, {} freshness probes ({} stale), {} audits, {} answers against the row store.",
            checks.acknowledged_bookings,
            self.commit_to_answer.count,
            checks.stale_reads,
            checks.audits,
            checks.answers_compared
        )?;
        for (name, findings) in [("Wrong answers", &checks.wrong), ("Errors", &checks.errors)] {
            writeln!(f, "{name}: {}", findings.count)?;
            findings.examples.iter().try_for_each(|example| writeln!(f, "  {example}"))?;
        }
        match self.missed.as_slice() {
            [] => write!(f, "Every limit of the job held{part}."),
            missed => write!(f, "Limits missed: {}.", missed.join("; ")),
        }
    }
}
