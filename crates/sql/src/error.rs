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
        DataFusionError::NotImplemented(what) | DataFusionError::Plan(what) => {
            // The rest of the message may be a whole plan.
            let summary =
                what.lines().next().unwrap_or_default().chars().take(120).collect::<String>();
            Error::unsupported(format!("the plan of this query (\"{summary}\")"))
        }
        DataFusionError::ResourcesExhausted(what) => SqlState::OUT_OF_MEMORY.error(what),
        _ => Error::internal(error.strip_backtrace()),
    }
}
