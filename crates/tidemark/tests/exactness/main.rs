//! The columnar view holds exactly the rows of the row store, at any position.
//!
//! `differences` checks what pageservers send, with no file and no SQL in between.

mod churn;
mod contents;
mod differences;
mod mirror;

/// Multiplies the length of the random tests. `make test-exactness` raises it.
fn scale() -> usize {
    std::env::var("TIDEMARK_SCALE").map_or(1, |scale| scale.parse().expect("a number"))
}
