//! Whether a plan may fail on a row that PostgreSQL would have spared.
//!
//! Within one operator, conditions protect what follows them. But a subquery becomes a join, and a view's or
//! a virtual column is computed beneath its uses, so there a condition may come too late.

use super::{Node, Op, Rel, Scalar};

impl Rel {
    pub fn may_fail_needlessly(&self) -> bool {
        let is_conditional = |it: &Scalar| it.has(|op| matches!(op, Op::Case | Op::And | Op::Or));
        let spares = matches!(self.node, Node::Limit { .. })
            || self.node.scalars().into_iter().any(is_conditional);
        match self.node {
            Node::Join { .. } => self.any_scalar(&Scalar::may_fail),
            _ if spares => self.inputs.iter().any(|input| input.any_scalar(&Scalar::may_fail)),
            _ => self.inputs.iter().any(Rel::may_fail_needlessly),
        }
    }
}
