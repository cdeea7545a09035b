//! How deep a plan may be. Plans are walked, compared and dropped recursively, here and in DataFusion.
//!
//! A flat statement can make a deep plan, as a long `FROM` list or a chain of `WITH` queries does. So
//! the bounds are checked by the constructors, which every rewrite uses, and one that is passed
//! unwinds to [`enforced`]. How large a plan may be is left to the limit on memory.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use types::{PgType, Result, SqlState};

use super::{Rel, Scalar};

const SCALAR_DEPTH_MAX: usize = 1200;
const REL_DEPTH_MAX: usize = 1200;
/// A row of two copies of a row shares their type, but is walked as if it did not.
const TYPE_PARTS_MAX: usize = 5000;

struct TooComplex;

pub fn enforced<T>(planning: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(planning)).unwrap_or_else(|reason| {
        match reason.is::<TooComplex>() {
            true => {
                Err(SqlState::STATEMENT_TOO_COMPLEX
                    .error("the statement's plan is nested too deeply"))
            }
            false => resume_unwind(reason),
        }
    })
}

pub fn check_scalar(scalar: &Scalar) {
    check_depth(scalar, |it| &it.args, SCALAR_DEPTH_MAX)
}

pub fn check_rel(rel: &Rel) {
    check_depth(rel, |it| &it.inputs, REL_DEPTH_MAX)
}

pub fn check_joins(count: usize) {
    if count > REL_DEPTH_MAX {
        resume_unwind(Box::new(TooComplex))
    }
}

pub fn check_type(ty: &PgType) {
    let parts = Cell::new(0);
    if ty.has_part(&|_| parts.replace(parts.get() + 1) > TYPE_PARTS_MAX) {
        resume_unwind(Box::new(TooComplex))
    }
}

fn check_depth<T>(tree: &T, branches: fn(&T) -> &[T], depth_max: usize) {
    quota::checkpoint();
    let Some(below) = depth_max.checked_sub(1) else { resume_unwind(Box::new(TooComplex)) };
    branches(tree).iter().for_each(|branch| check_depth(branch, branches, below))
}
