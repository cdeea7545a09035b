//! The columnar view holds exactly the rows of the row store, at any position.
//!
//! `differences` checks what pageservers send, with no file and no SQL in between.
//! `catalogs` checks that reading only what has changed gives the same catalog as reading all.
//! `cuts` checks what they publish, `outside` what other engines make of that, `endpoint` what
//! query nodes answer, and `fresh` what other engines read from those.

mod catalogs;
mod churn;
mod cold_reads;
mod comparisons;
mod contents;
mod cuts;
mod date_filters;
mod differences;
mod drawn;
mod endpoint;
mod fresh;
mod mirror;
mod older_lake;
mod outside;
mod pruning;
mod published;
mod scattered;
mod skeletons;

/// Multiplies the length of the random tests. `make test-exactness` raises it.
fn scale() -> usize {
    std::env::var("TIDEMARK_SCALE").map_or(1, |scale| scale.parse().expect("a number"))
}
