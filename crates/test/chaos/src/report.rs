//! What histories say apart from right and wrong: how much was done, and what each fault cost.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use crate::history::{History, Outcome, Service, Source, Time};

const NOTABLE_SILENCE: Duration = Duration::from_millis(500);
const SLOWEST_SHOWN: usize = 8;

/// When each success came back, in order.
struct Successes(Vec<Time>);

impl Successes {
    fn new(times: impl Iterator<Item = Time>) -> Successes {
        let mut times: Vec<_> = times.collect();
        times.sort_unstable();
        Successes(times)
    }

    fn commits(history: &History) -> Successes {
        let commits = history.transactions().filter(|each| {
            each.source == Source::Gateway
                && each.outcome == Outcome::Acknowledged
                && each.ticket.is_some()
        });
        Successes::new(commits.map(|each| each.during.end))
    }

    fn latest_queries(history: &History) -> Successes {
        let queries = history.queries().filter(|query| query.source == Source::Latest);
        Successes::new(queries.map(|query| query.during.end))
    }

    fn silences(&self) -> impl Iterator<Item = Range<Time>> {
        self.0.windows(2).map(|pair| pair[0]..pair[1])
    }

    fn longest_silence(&self, within: Range<Time>) -> Option<Duration> {
        let clipped = |it: Range<Time>| it.end.min(within.end).since(it.start.max(within.start));
        self.silences().map(clipped).max()
    }
}

/// For each episode of one kind, the longest silence: in all, and after it was healed.
#[derive(Default)]
struct Interruptions {
    commits: Vec<Duration>,
    commits_after_healing: Vec<Duration>,
    queries: Vec<Duration>,
    queries_after_healing: Vec<Duration>,
}

#[derive(Default)]
pub struct Report {
    duration: Duration,
    counts: BTreeMap<String, usize>,
    faults: BTreeMap<String, usize>,
    interruptions: BTreeMap<String, Interruptions>,
    /// For each job that ran alone, the longest wait of each episode.
    waits: BTreeMap<String, BTreeMap<Service, Vec<Duration>>>,
    /// The longest silences after healing, and where to look for their causes.
    slowest: Vec<(Duration, String)>,
}

impl Report {
    pub fn add(&mut self, source: &str, history: &History) {
        let mut count = |what| *self.counts.entry(what).or_default() += 1;
        history.transactions().for_each(|it| count(format!("transactions {:?}", it.outcome)));
        history.queries().for_each(|it| count(format!("queries {:?}", it.source)));
        for refusal in history.refusals() {
            count(format!("errors {}", refusal.sqlstate.as_deref().unwrap_or("without a code")));
        }
        let (commits, queries) = (Successes::commits(history), Successes::latest_queries(history));
        self.duration += commits.0.last().map_or(Duration::ZERO, |last| last.since(Time(0)));

        for episode in history.episodes() {
            for kind in &episode.kinds {
                let kind = kind.split(' ').next().unwrap_or_default();
                *self.faults.entry(kind.to_owned()).or_default() += 1;
            }
            for (service, successes) in [("commit", &commits), ("latest", &queries)] {
                let silence = successes.longest_silence(episode.healed..episode.recovered);
                let (number, kinds) = (episode.number, episode.kinds.join(", "));
                let place = format!("no {service} in {source}, episode {number}: {kinds}");
                self.slowest.extend(silence.map(|silence| (silence, place)));
            }
            let name = match episode.kinds.as_slice() {
                [] => continue,
                [alone] => alone,
                _ => "several at once",
            };
            if episode.is_contained {
                let (row, waits) =
                    (self.waits.entry(name.to_owned()).or_default(), history.waits_in(episode));
                let mut longest = BTreeMap::<_, Duration>::new();
                for wait in waits {
                    let so_far = longest.entry(wait.service).or_default();
                    *so_far = wait.during.end.since(wait.during.start).max(*so_far);
                }
                longest
                    .into_iter()
                    .for_each(|(service, time)| row.entry(service).or_default().push(time));
            }
            let row = self.interruptions.entry(name.to_owned()).or_default();
            let (all, after) =
                (episode.began..episode.recovered, episode.healed..episode.recovered);
            row.commits.extend(commits.longest_silence(all.clone()));
            row.commits_after_healing.extend(commits.longest_silence(after.clone()));
            row.queries.extend(queries.longest_silence(all));
            row.queries_after_healing.extend(queries.longest_silence(after));
        }
        self.slowest.sort_by(|a, b| b.cmp(a));
        self.slowest.truncate(SLOWEST_SHOWN);
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |counts: &BTreeMap<String, usize>| {
            counts
                .iter()
                .map(|(what, count)| format!("{count} {what}"))
                .collect::<Vec<_>>()
                .join(", ")
        };
        writeln!(f, "In {:.0} s: {}.", self.duration.as_secs_f64(), list(&self.counts))?;
        if self.faults.is_empty() {
            return Ok(());
        }
        writeln!(f, "\n{} faults: {}.", self.faults.values().sum::<usize>(), list(&self.faults))?;
        writeln!(f, "\nThe longest silence of each episode in seconds, p50 / maximum:\n")?;
        writeln!(f, "| Fault | Episodes | Commits | once healed | `latest` | once healed |")?;
        writeln!(f, "|---|--:|--:|--:|--:|--:|")?;
        for (name, row) in &self.interruptions {
            let columns = [
                &row.commits,
                &row.commits_after_healing,
                &row.queries,
                &row.queries_after_healing,
            ];
            let columns = columns.map(|times| median_and_maximum(times)).join(" | ");
            writeln!(f, "| {name} | {} | {columns} |", row.commits.len())?;
        }
        if !self.waits.is_empty() {
            writeln!(f, "\nThe longest wait beside each job that ran alone, p50 / maximum:\n")?;
            writeln!(f, "| Job | Episodes | A commit | `latest` | A cut | The job's table |")?;
            writeln!(f, "|---|--:|--:|--:|--:|--:|")?;
        }
        for (name, row) in &self.waits {
            let columns = [Service::Commit, Service::Latest, Service::Cut, Service::JobsTable];
            let columns = columns.map(|service| row.get(&service).map_or(&[][..], Vec::as_slice));
            let times = columns.map(median_and_maximum).join(" | ");
            writeln!(f, "| {name} | {} | {times} |", columns[0].len())?;
        }
        writeln!(f, "\nThe longest once healed:")?;
        for (silence, place) in &self.slowest {
            writeln!(f, "{:6.2} s with {place}", silence.as_secs_f64())?;
        }
        Ok(())
    }
}

fn median_and_maximum(times: &[Duration]) -> String {
    let mut seconds: Vec<_> = times.iter().map(Duration::as_secs_f64).collect();
    seconds.sort_by(f64::total_cmp);
    match seconds.last() {
        Some(maximum) => format!("{:.2} / {maximum:.2}", seconds[(seconds.len() - 1) / 2]),
        None => "-".to_owned(),
    }
}

/// Each notable silence with its time of day, to be matched with faults that were injected by others.
pub fn timeline(history: &History) -> Vec<String> {
    let Some(began_at) = history.began_at() else { return Vec::new() };
    let services =
        [("commit", Successes::commits(history)), ("latest", Successes::latest_queries(history))];
    let mut lines = Vec::new();
    for (service, successes) in services {
        for silence in successes.silences().filter(|it| it.end.since(it.start) > NOTABLE_SILENCE) {
            let from = humantime::format_rfc3339_millis(began_at + silence.start.since(Time(0)));
            let seconds = silence.end.since(silence.start).as_secs_f64();
            lines.push(format!("{from} ({}): no {service} for {seconds:.2} s", silence.start));
        }
    }
    lines.sort();
    lines
}
