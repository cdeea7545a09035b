//! Which rows need a subquery. It becomes a join, below the `CASE` or `COALESCE` that it stands in,
//! and must still not fail for a row that never reaches its branch. A correlated one is run only for the
//! rows that do. Any other keeps its error, which is raised in the place of the call.

use super::subquery::{Subquery, has_subquery};
use super::{Comparison, Named, Op, Scalar};

/// A guard that reads a subquery can be tested only in a later round of joins. So many are spent on that.
const WAITING_ROUNDS_MAX: usize = 3;
/// A guard repeats its conditions.
const GUARD_PARTS_MAX: usize = 200;

pub struct Guarded {
    pub call: Named,
    /// All hold in each row that needs the call. Each may rely on those before it.
    pub guard: Vec<Scalar>,
    /// It is uncorrelated, may fail, and stands where not every row may reach it.
    pub is_attempted: bool,
}

/// Takes the subqueries that can be joined in now, and leaves their columns in their place.
pub fn take_innermost(
    scalars: &mut [&mut Scalar],
    round: usize,
    is_wanted: &dyn Fn(&Guarded) -> bool,
) -> Vec<Guarded> {
    let may_wait = round < WAITING_ROUNDS_MAX;
    let mut search = Search { taken: vec![], may_wait, is_wanted, is_after_operand: false };
    scalars.iter_mut().for_each(|scalar| search.visit(scalar, &mut vec![]));
    search.taken
}

struct Search<'a> {
    taken: Vec<Guarded>,
    may_wait: bool,
    is_wanted: &'a dyn Fn(&Guarded) -> bool,
    /// Inside an operand of `AND` or `OR` other than the first.
    is_after_operand: bool,
}

impl Search<'_> {
    /// `path` has the conditions under which `scalar` is computed.
    fn visit(&mut self, scalar: &mut Scalar, path: &mut Vec<Scalar>) {
        match &scalar.op {
            Op::Subquery(subquery) if !scalar.args.iter().any(has_subquery) => {
                let may_fail =
                    subquery.result.may_fail() || subquery.rel.any_scalar(&Scalar::may_fail);
                let may_be_skipped = !path.is_empty() || self.is_after_operand;
                let is_attempted = may_fail && may_be_skipped && scalar.args.is_empty();
                let path = if may_fail { &path[..] } else { &[] };
                if let Some(column) = self.take(scalar, path, is_attempted) {
                    *scalar = column;
                }
            }
            Op::Case if has_subquery(scalar) => {
                let outside = path.len();
                for branch in scalar.args.chunks_mut(2) {
                    self.visit(&mut branch[0], path);
                    if let [condition, result] = branch {
                        let holds =
                            condition.clone().compare(Comparison::NotDistinct, Scalar::bool(true));
                        path.push(holds);
                        self.visit(result, path);
                        let fails = path.pop().map(Scalar::negated);
                        path.extend(fails);
                    }
                }
                path.truncate(outside);
            }
            Op::And | Op::Or => {
                let outside = self.is_after_operand;
                for operand in &mut scalar.args {
                    self.visit(operand, path);
                    self.is_after_operand = true;
                }
                self.is_after_operand = outside;
            }
            // These read all rows, whatever the row that they give a value to.
            Op::Window(_) | Op::Aggregate(_) => {
                scalar.args.iter_mut().for_each(|arg| self.visit(arg, &mut vec![]))
            }
            _ => scalar.args.iter_mut().for_each(|arg| self.visit(arg, path)),
        }
    }

    /// `None` if it must wait for a later round, or is not wanted.
    fn take(&mut self, call: &Scalar, path: &[Scalar], is_attempted: bool) -> Option<Scalar> {
        let serves = |it: &&Guarded| it.call.value == *call && path.starts_with(&it.guard);
        if let Some(known) = self.taken.iter().find(serves) {
            return Some(known.call.reference());
        }
        // Leaving out the last conditions only lets more rows through.
        let (mut guard, mut parts) = (vec![], 0);
        let coming: Vec<_> = self.taken.iter().map(|it| it.call.column.clone()).collect();
        for condition in path {
            parts += condition.size();
            let is_later = |op: &Op| matches!(op, Op::Window(_) | Op::Unnest | Op::FirstOccurrence);
            if parts > GUARD_PARTS_MAX || condition.is_volatile() || condition.has(is_later) {
                break;
            }
            match has_subquery(condition) || condition.reads_any(&coming) {
                true if self.may_wait => return None,
                true => break,
                false => guard.push(condition.clone()),
            }
        }
        let call = Named::fresh(if is_attempted { Subquery::as_value(call) } else { call.clone() });
        let call = Some(Guarded { call, guard, is_attempted }).filter(self.is_wanted)?;
        Some(self.taken.push_mut(call).call.reference())
    }
}
