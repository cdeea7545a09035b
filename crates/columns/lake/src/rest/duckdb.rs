//! The releases of DuckDB, and how each is steered.
//!
//! DuckDB changes how it picks a snapshot and when it skips a file, in a patch release too. So a release is steered
//! only if `tests/regress/engine-versions` has it, which CI runs. Any other gets plain metadata, or a refusal.

use serde::{Deserialize, Serialize};

use super::{Refusal, bad_request};
use crate::iceberg::StandIn;

const TESTED: [(&str, StandIn, Option<Hook>); 5] = [
    ("1.4.4", StandIn::Address, None),
    ("1.5.3", StandIn::Address, Some(Hook::Snapshots)),
    ("1.5.4", StandIn::Address, Some(Hook::Snapshots)),
    ("1.5.5", StandIn::Address, Some(Hook::Snapshots)),
    ("2.0.0", StandIn::Malformed, Some(Hook::MetadataLog)),
];

/// From this release on, the default warehouse has the last commit or is refused. Before, it has cuts.
const FIRST_WITH_LAST_COMMIT: [u32; 3] = [1, 5, 0];

/// Earlier ones skip a file for `IS NULL` if its manifest does not count the field's nulls.
const FIRST_WITH_UNCOUNTED_NULLS: [u32; 3] = [1, 5, 3];

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct DuckDb {
    /// `None` unless it is tested.
    pub stand_in: Option<StandIn>,
    pub hook: Option<Hook>,
    pub expects_last_commit: bool,
    pub needs_null_counts: bool,
}

/// Where a release looks up the time at which its transaction began.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Hook {
    /// Among the snapshots, or in their log. It reads that one's manifest list, by the current schema.
    Snapshots,
    /// In the log of metadata files. It reads that file's current snapshot.
    MetadataLog,
}

impl DuckDb {
    /// By what follows `duckdb/` in its `User-Agent`, such as `v1.5.5(linux_amd64) python/3.11`.
    pub fn of(agent: &str) -> DuckDb {
        let version = agent.trim_start_matches('v').split(['(', ' ']).next().unwrap_or_default();
        let tested = TESTED.iter().find(|it| it.0 == version);
        let release = Vec::from_iter(version.split(['.', '-']).map_while(|it| it.parse().ok()));
        let is_before = |first: [u32; 3]| !release.is_empty() && release[..] < first[..];
        DuckDb {
            stand_in: tested.map(|it| it.1),
            hook: tested.and_then(|it| it.2),
            expects_last_commit: !is_before(FIRST_WITH_LAST_COMMIT),
            needs_null_counts: is_before(FIRST_WITH_UNCOUNTED_NULLS),
        }
    }

    pub fn untested() -> Refusal {
        let steered = TESTED.iter().filter(|it| it.2.is_some()).map(|it| it.0);
        bad_request(format!(
            "only DuckDB {} can be given a position for each transaction; with this release, attach \
             DATABASE@now, as in ATTACH 'postgres@now', which has every commit before the ATTACH",
            Vec::from_iter(steered).join(", ")
        ))
    }

    pub fn would_miss_nulls(table: &str) -> Refusal {
        bad_request(format!(
            "{table}: this release of DuckDB would miss the nulls of an array, an overflow, or a \
             column that was added later; use DuckDB 1.5.3 or later, or the analytic endpoint"
        ))
    }

    pub fn cannot_stand_in(table: &str, column: &str) -> Refusal {
        bad_request(format!(
            "{table}: column {column} is not served under its name, and this release of DuckDB could \
             take something else of that name for it; rename the column, read the table on the \
             analytic endpoint, or use DuckDB {}",
            TESTED.map(|it| it.0).join(", ")
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_release_that_ci_runs_is_steered() {
        let run = include_str!("../../../../../tests/regress/engine-versions");
        for (version, _, hook) in TESTED {
            assert!(run.lines().any(|line| line == format!("duckdb {version}")), "{version}");
            assert_eq!(DuckDb::of(&format!("v{version}(linux_amd64) python/3.11")).hook, hook);
        }
        for agent in ["v1.5.55(linux_amd64)", "v2.0.0-dev7(osx_arm64)", "v2.0.1", "v10.0.0", ""] {
            let DuckDb { stand_in, hook, expects_last_commit, .. } = DuckDb::of(agent);
            assert_eq!((stand_in, hook, expects_last_commit), (None, None, true), "{agent}");
        }
        assert!(!DuckDb::of("v1.4.5(linux_amd64)").expects_last_commit);
    }
}
