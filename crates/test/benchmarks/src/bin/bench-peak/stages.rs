//! The troubles of one run, one after another.

use std::fmt;
use std::ops::Range;

use clap::ValueEnum;

use crate::trouble::Trouble;

#[derive(Clone)]
pub struct Stages(Vec<(Trouble, Option<u64>)>);

impl Stages {
    pub fn parse(text: &str) -> Result<Stages, String> {
        let parse = |stage: &str| {
            let (name, seconds) = stage.split_once(':').unzip();
            let seconds = seconds.map(str::parse).transpose();
            let seconds = seconds.map_err(|error| format!("{stage}: {error}"))?;
            Ok((Trouble::from_str(name.unwrap_or(stage), false)?, seconds))
        };
        text.split(',').map(parse).collect::<Result<_, _>>().map(Stages)
    }

    /// Each trouble, and its seconds of the run.
    pub fn spans(&self, usual_seconds: u64) -> Vec<(Trouble, Range<u64>)> {
        let spans = self.0.iter().scan(0..0, |span, &(trouble, seconds)| {
            *span = span.end..span.end + seconds.unwrap_or(usual_seconds);
            Some((trouble, span.clone()))
        });
        spans.collect()
    }
}

impl fmt::Display for Stages {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.0.iter().map(|(it, _)| it.to_string())).join(","))
    }
}
