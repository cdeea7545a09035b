//! Carries our errors through DataFusion, and gives its own a SQLSTATE.

use datafusion::common::DataFusionError;
use types::{Error, SqlState};

pub fn external(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

pub fn from_datafusion(error: DataFusionError) -> Error {
    let mut causes = std::iter::successors(Some(&error as &dyn std::error::Error), |e| e.source());
    if let Some(ours) = causes.find_map(|cause| cause.downcast_ref::<Error>()) {
        return ours.clone();
    }
    match error.find_root() {
        DataFusionError::NotImplemented(what) | DataFusionError::Plan(what) => unplanned(what),
        DataFusionError::ResourcesExhausted(what) => SqlState::OUT_OF_MEMORY.error(what),
        _ => Error::internal(error.strip_backtrace()),
    }
}

/// A plan that DataFusion cannot make, for whatever reason, is of a query that we do not support.
pub fn from_planning(error: DataFusionError) -> Error {
    match from_datafusion(error) {
        Error { code: SqlState::INTERNAL_ERROR, message } => unplanned(&message),
        other => other,
    }
}

fn unplanned(why: &str) -> Error {
    // The rest of the message may be a whole plan.
    let summary = why.lines().next().unwrap_or_default().chars().take(120).collect::<String>();
    Error::unsupported(format!("the plan of this query (\"{summary}\")"))
}
