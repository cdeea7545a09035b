//! `EXPLAIN`, as text or as JSON.

use std::time::Duration;

use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::metrics::MetricValue;
use itertools::Itertools;
use serde_json::{Map, Value as Json, json};
use sql::{ExplainOptions, Field, Legend, Query};
use tokio::sync::oneshot;
use tokio::time::Instant;
use types::{PgType, Result, Value};

use super::Session;
use super::queries::milliseconds;
use super::rows::{Rows, text_column};
use crate::engine::PaceExec;
use crate::scan::{Tally, table_of};

/// One operator, with those that it reads.
#[derive(Default)]
struct Step {
    name: String,
    table: Option<String>,
    /// What follows the name in its line.
    detail: String,
    figures: Vec<MetricValue>,
    inputs: Vec<Step>,
}

struct Explanation {
    position: String,
    /// `None` if it would count rows that the reader may not see.
    tally: Option<Tally>,
    times: Vec<(&'static str, Duration)>,
    root: Step,
}

pub fn explain_columns(options: ExplainOptions) -> Vec<Field> {
    let ty = if options.is_json { PgType::Json } else { PgType::Text };
    vec![Field { ty, ..text_column("QUERY PLAN") }]
}

impl Session {
    pub(super) async fn explain(
        &mut self,
        query: &Query,
        parameters: &[(PgType, Value)],
        options: ExplainOptions,
    ) -> Result<Rows> {
        let (context, planned, wait) = self.plan(query, parameters).await?;
        let (planned, hides_rows) = (planned?, context.tables.hides_rows());
        let (plan, legend) = (planned.plan.clone(), planned.legend.clone());
        let (tally, reading) = ((!hides_rows).then_some(planned.tally), context.tables.reading);
        let (position, mut times) = (reading.position().to_string(), vec![]);
        if options.analyze {
            let (began, (tell, queued)) = (Instant::now(), oneshot::channel());
            self.stream(planned, reading, |wait| _ = tell.send(wait))
                .skip(None, &mut self.output)
                .await?;
            let queued = queued.await.unwrap_or_default();
            let execution = began.elapsed().saturating_sub(queued);
            times = vec![("Wait", wait), ("Queued", queued), ("Execution Time", execution)];
        }
        let step = |plan: &dyn ExecutionPlan| Step::of(plan, &legend, options.analyze, hides_rows);
        let mut root = step(&*plan);
        root.inputs.extend(legend.shared.iter().map(|plan| Step {
            name: "InitPlan".into(),
            inputs: vec![step(&**plan)],
            ..Step::default()
        }));
        let all = Explanation { position, tally, times, root };
        let lines = if options.is_json { vec![format!("{:#}", all.json())] } else { all.lines() };
        Ok(Rows::of_text("EXPLAIN", explain_columns(options), vec![lines]))
    }
}

impl Explanation {
    fn lines(&self) -> Vec<String> {
        let mut lines = vec![format!("Position: {}", self.position)];
        if let Some(Tally { files, files_pruned, tail_rows, tail_rows_pruned, .. }) = self.tally {
            lines.push(format!("Files: {files} read, {files_pruned} pruned"));
            lines.push(format!("Tail Rows: {tail_rows} read, {tail_rows_pruned} pruned"));
        }
        let timed = |(name, time): &(_, _)| format!("{name}: {} ms", milliseconds(*time));
        lines.extend(self.times.iter().map(timed));
        self.root.write(0, &mut lines);
        lines
    }

    fn json(&self) -> Json {
        let mut all = json!({"Position": self.position});
        if let Some(tally) = self.tally {
            all["Files Read"] = tally.files.into();
            all["Files Pruned"] = tally.files_pruned.into();
            all["Tail Rows Read"] = tally.tail_rows.into();
            all["Tail Rows Pruned"] = tally.tail_rows_pruned.into();
        }
        self.times.iter().for_each(|(name, time)| all[*name] = json_milliseconds(*time));
        all["Plan"] = self.root.json();
        Json::Array(vec![all])
    }
}

impl Step {
    /// If it `hides_rows` there are only the operators' names, since figures count hidden rows too.
    fn of(plan: &dyn ExecutionPlan, legend: &Legend, has_run: bool, hides_rows: bool) -> Step {
        let inputs = plan.children().into_iter();
        let mut inputs =
            inputs.map(|it| Step::of(&**it, legend, has_run, hides_rows)).collect_vec();
        let Some(line) = legend.describe(plan).filter(|_| !plan.is::<PaceExec>()) else {
            return inputs.remove(0);
        };
        let (name, detail) = line.split_once(':').unwrap_or((&line, ""));
        let bare = Step { name: name.to_owned(), inputs, ..Step::default() };
        if hides_rows {
            return bare;
        }
        let metrics = plan.metrics().filter(|_| has_run).unwrap_or_default();
        let metrics = metrics.aggregate_by_name().sorted_for_display().timestamps_removed();
        let is_telling = |it: &&MetricValue| {
            !matches!(it.name(), "output_bytes" | "output_batches")
                && !it.name().starts_with("expr_")
        };
        let figures = metrics.iter().map(|it| it.value()).filter(is_telling).cloned().collect();
        Step { table: table_of(plan), detail: detail.trim_start().to_owned(), figures, ..bare }
    }

    fn write(&self, depth: usize, lines: &mut Vec<String>) {
        let mut line = "  ".repeat(depth) + &self.name;
        if !self.detail.is_empty() {
            line += &format!(": {}", self.detail);
        }
        if !self.figures.is_empty() {
            let mut figures = self.figures.iter().map(|it| format!("{}={it}", it.name()));
            line += &format!(", metrics=[{}]", figures.join(", "));
        }
        lines.push(line);
        self.inputs.iter().for_each(|input| input.write(depth + 1, lines));
    }

    /// With PostgreSQL's keys where it has one of that meaning.
    fn json(&self) -> Json {
        let mut own = json!({"Node Type": self.name});
        if let Some(table) = &self.table {
            own["Relation Name"] = table.as_str().into();
        }
        if !self.detail.is_empty() {
            own["Detail"] = self.detail.as_str().into();
        }
        let mut others = Map::new();
        for figure in &self.figures {
            let number = match figure {
                MetricValue::OutputRows(rows) => {
                    own["Actual Rows"] = rows.value().into();
                    continue;
                }
                MetricValue::ElapsedCompute(time) | MetricValue::Time { time, .. } => {
                    json_milliseconds(Duration::from_nanos(time.value() as u64))
                }
                MetricValue::Ratio { .. } => continue,
                _ => figure.as_usize().into(),
            };
            others.insert(figure.name().to_owned(), number);
        }
        if !others.is_empty() {
            own["Metrics"] = others.into();
        }
        if !self.inputs.is_empty() {
            own["Plans"] = self.inputs.iter().map(Step::json).collect();
        }
        own
    }
}

fn json_milliseconds(time: Duration) -> Json {
    (time.as_micros() as f64 / 1000.0).into()
}
