//! Judges each trouble by the seconds that it lasted.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use serde::Deserialize;
use serde_json::Value;

use crate::trouble::Trouble;

/// The rate is full when this many seconds in a row each have this share of it.
const STEADY_SECONDS: usize = 3;
const FULL_SHARE: f64 = 0.95;
const P99_LIMIT_MS: f64 = 25.0;
const FILES_PER_MINUTE_MAX: f64 = 100.0;

#[derive(Deserialize)]
struct Report {
    rate: f64,
    by_second: Vec<Second>,
    gauges: Vec<BTreeMap<String, f64>>,
}

#[derive(Default, Deserialize)]
struct Second {
    writes: Writes,
    stolen_cores: f64,
    silence: Silence,
    errors_so_far: u64,
    over_limits: BTreeMap<String, [f64; 2]>,
}

#[derive(Default, Deserialize)]
struct Writes {
    count: f64,
    p99_ms: f64,
}

#[derive(Clone, Copy, Default, Deserialize)]
struct Silence {
    from_second: f64,
    seconds: f64,
}

pub fn table(report: &Value, spans: Vec<(Trouble, Range<u64>)>) -> Result<String> {
    let report = Report::deserialize(report)?;
    let mut lines = vec![
        "trouble: writes/s; the median and the worst second's p99, ms; errors; steal".to_owned(),
    ];
    let mut errors_before = 0;
    for (trouble, span) in spans.into_iter().filter(|(_, span)| !span.is_empty()) {
        let span = span.start as usize..span.end as usize;
        let seconds = &report.by_second[span.clone()];
        let mean = |of: fn(&Second) -> f64| seconds.iter().map(of).sum::<f64>() / span.len() as f64;
        let mut p99s = Vec::from_iter(seconds.iter().map(|it| it.writes.p99_ms));
        p99s.sort_by(f64::total_cmp);
        let errors = seconds[span.len() - 1].errors_so_far - errors_before;
        errors_before += errors;
        lines.push(format!(
            "{trouble}: {:.0}; {:.0}, {:.0}; {errors}; {:.1}",
            mean(|it| it.writes.count),
            p99s[span.len() / 2],
            p99s[span.len() - 1],
            mean(|it| it.stolen_cores)
        ));
        lines.push(match trouble {
            Trouble::KilledPrimary | Trouble::Handover | Trouble::Restart => {
                report.recovery(span.clone())
            }
            _ => missed_limits(seconds),
        });
        lines.extend(report.levels(trouble, span));
    }
    Ok(lines.join("\n"))
}

fn missed_limits(seconds: &[Second]) -> String {
    let missed = Vec::from_iter(kestrel::limits().into_iter().filter_map(|limit| {
        let sum = |at: usize| seconds.iter().map(|it| it.over_limits[&limit.name][at]).sum::<f64>();
        let percent = 100.0 * sum(1) / sum(0).max(1.0);
        (percent > f64::from(100 - limit.percentile))
            .then(|| format!("{} {percent:.1}%", limit.name))
    }));
    match missed.as_slice() {
        [] => "  every limit on latency held".to_owned(),
        _ => format!("  MISSED, with the share over: {}", missed.join(", ")),
    }
}

/// A figure against its goal. There is none if the run ended first.
fn judged(name: &str, figure: Option<f64>, goal: f64) -> String {
    match figure {
        Some(figure) if figure <= goal => format!("{name} {figure:.1}"),
        Some(figure) => format!("{name} {figure:.1} (OVER {goal})"),
        None => format!("{name} NEVER"),
    }
}

impl Report {
    /// Counted from the last commit before the longest time without one, to the end of the first steady second.
    fn recovery(&self, span: Range<usize>) -> String {
        let silences = self.by_second[span.clone()].iter().map(|it| it.silence);
        let longest = silences.max_by(|a, b| a.seconds.total_cmp(&b.seconds)).unwrap_or_default();
        let has_ended = self.by_second[span.end - 1].writes.count > 0.0;
        let steady_after = |p99_max_ms: f64| {
            let is_full = |Second { writes, .. }: &Second| {
                writes.count >= self.rate * FULL_SHARE && writes.p99_ms <= p99_max_ms
            };
            let windows = self.by_second[..span.end].windows(STEADY_SECONDS).enumerate();
            let mut later = windows.skip((longest.from_second + longest.seconds) as usize);
            let (at, _) = later.find(|(_, window)| has_ended && window.iter().all(is_full))?;
            Some((at + 1) as f64 - longest.from_second)
        };
        format!(
            "  seconds to {}, {}, {}",
            judged("the first commit", has_ended.then_some(longest.seconds), 2.0),
            judged("the full rate", steady_after(f64::INFINITY), 5.0),
            judged("the p99", steady_after(P99_LIMIT_MS), 15.0)
        )
    }

    /// What must not pile up.
    fn levels(&self, trouble: Trouble, span: Range<usize>) -> Option<String> {
        let series = |name: &str, span: Range<usize>| {
            let samples = self.gauges.iter().filter(|it| span.contains(&(it["second"] as usize)));
            Vec::from_iter(samples.filter_map(|it| Some((it["second"], *it.get(name)?))))
        };
        let most = |name, span| series(name, span).iter().fold(0.0, |most, it| it.1.max(most));
        let quarter = |at| span.start + span.len() * at / 4..span.start + span.len() * (at + 1) / 4;
        match trouble {
            Trouble::None => Some(format!(
                "  most delete markers in each quarter, thousands: {:.0?}",
                [0, 1, 2, 3].map(|at| most("delete_markers", quarter(at)) / 1e3)
            )),
            Trouble::StoppedTranscoder | Trouble::StalledStore => {
                let files = series("lake_objects_written", quarter(3));
                let (first, last) = (files.first()?, files.last()?);
                let per_minute = 60.0 * (last.1 - first.1) / (last.0 - first.0);
                let gigabytes = |name| most(name, span.clone()) / 1e9;
                Some(format!(
                    "  {}; most GB: memory of pageserver, query {:.1?}; disk of those, safekeeper {:.1?}",
                    judged("files a minute after it", Some(per_minute), FILES_PER_MINUTE_MAX),
                    ["pageserver_memory_bytes", "query_memory_bytes"].map(gigabytes),
                    ["disk_pageserver_bytes", "disk_query_bytes", "disk_safekeeper_bytes"]
                        .map(gigabytes),
                ))
            }
            _ => None,
        }
    }
}

#[test]
fn one_good_second_is_not_the_full_rate() {
    let second = |count: u8| {
        let writes = Writes { count: count.into(), p99_ms: 100.0 };
        Second { writes, ..Second::default() }
    };
    let mut by_second = Vec::from([100, 100, 50, 0, 120, 30, 150, 150, 100, 100].map(second));
    by_second[4].silence = Silence { from_second: 2.5, seconds: 2.1 };
    assert_eq!(
        Report { rate: 100.0, by_second, gauges: Vec::new() }.recovery(1..10),
        "  seconds to the first commit 2.1 (OVER 2), the full rate 4.5, the p99 NEVER"
    );
}
