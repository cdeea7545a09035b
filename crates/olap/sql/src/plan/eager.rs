//! Whether a plan may fail on a row that PostgreSQL would have spared.
//!
//! Within one operator, conditions protect what follows them. But a subquery becomes a join, and a view's or
//! a virtual column is computed beneath its uses, so there a condition may come too late.

use super::{Column, Comparison, JoinKind, Node, Op, Rel, Scalar};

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

    pub fn guards_too_late(&self) -> bool {
        self.fallible_columns().is_none()
    }

    /// One is joined by its parameters' values, and before any condition that has a subquery.
    fn has_fallible_lateral_item(&self) -> bool {
        let is_of_parameter = |it: &Scalar| it.op == Op::Compare(Comparison::NotDistinct);
        std::iter::successors(Some(self), |rel| rel.inputs.first()).any(|rel| {
            matches!(&rel.node, Node::Join { conditions, .. } if conditions.iter().any(is_of_parameter))
                && rel.inputs[1].any_scalar(&Scalar::may_fail)
        })
    }

    /// Those that may still fail once it has given a row. `None` if a condition guards the use of one.
    fn fallible_columns(&self) -> Option<Vec<Column>> {
        quota::checkpoint();
        if matches!(self.node, Node::Aggregate { .. } | Node::Sort(_)) {
            return Some(vec![]);
        }
        let is_subquery = matches!(
            self.node,
            Node::Join { kind: JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_), .. }
        );
        if is_subquery && self.inputs[0].has_fallible_lateral_item() {
            return None;
        }
        let beneath = self.inputs.iter().map(Rel::fallible_columns).collect::<Option<Vec<_>>>()?;
        let mut all = beneath.concat();
        let mut guards = |it: &Scalar| {
            matches!(it.op, Op::Case | Op::And | Op::Or)
                && it.args.iter().skip(1).any(|later| later.reads_any(&all))
        };
        let scalars = self.node.scalars();
        if !all.is_empty() && scalars.iter().any(|it| it.any(&mut guards)) {
            return None;
        }
        let fails = |it: &Scalar| it.may_fail() || it.reads_any(&all);
        let added = match &self.node {
            Node::Project(list) | Node::Window(list) | Node::Unnest(list) => {
                list.iter().filter(|it| fails(&it.value)).map(|it| it.column.clone()).collect()
            }
            Node::Join { kind: JoinKind::Mark(mark), .. }
                if scalars.into_iter().any(fails)
                    || self.inputs[1].any_scalar(&Scalar::may_fail) =>
            {
                vec![mark.clone()]
            }
            Node::Union(columns) => {
                let pairs = self.inputs.iter().flat_map(|it| columns.iter().zip(it.columns()));
                pairs.filter(|(_, own)| all.contains(own)).map(|it| it.0.clone()).collect()
            }
            _ => vec![],
        };
        all.extend(added);
        Some(self.columns().into_iter().filter(|it| all.contains(it)).collect())
    }
}
