//! A call of a user's function whose body takes its place, but only once the statement is bound. Until
//! then it is one value, as it is to PostgreSQL's rules for `GROUP BY` and for collations.

use std::sync::Arc;

use super::filters::is_null_with;
use super::{Column, Named, Node, Op, Rel, Scalar};

#[derive(Debug)]
pub struct Inlined {
    function: u32,
    /// Each with the number of its uses.
    parameters: Vec<(Column, usize)>,
    body: Scalar,
    body_size: usize,
    pub may_fail: bool,
}

impl PartialEq for Inlined {
    fn eq(&self, other: &Inlined) -> bool {
        self.function == other.function
    }
}

impl Inlined {
    /// `body` reads only `parameters`, and has no subquery.
    pub fn call(
        function: u32,
        parameters: Vec<Column>,
        body: Scalar,
        arguments: Vec<Scalar>,
    ) -> Scalar {
        let with_uses = |column: Column| {
            let size = |weight| {
                body.weighed(&|it| if it.op == Op::Column(column.id) { weight } else { 1 })
            };
            let uses = size(2) - size(1);
            (column, uses)
        };
        let (parameters, ty) = (parameters.into_iter().map(with_uses).collect(), body.ty.clone());
        let (body_size, may_fail) = (body.size(), body.may_fail());
        let inlined = Inlined { function, parameters, body, body_size, may_fail };
        Scalar::new(Op::Inlined(Arc::new(inlined)), arguments, ty)
    }

    pub fn expanded(&self, arguments: Vec<Scalar>) -> Scalar {
        let mut body = self.body.clone();
        body.substitute(&self.parameters.iter().map(|it| it.0.id).zip(arguments).collect());
        body
    }

    /// Only for comparing, since it also leaves out what PostgreSQL has no node for.
    pub fn all_expanded(mut value: Scalar) -> Scalar {
        match &value.op {
            Op::Inlined(function) => Inlined::all_expanded(function.expanded(value.args)),
            Op::Collate { explicit: false, .. } => Inlined::all_expanded(value.args.remove(0)),
            _ => Scalar {
                args: value.args.into_iter().map(Inlined::all_expanded).collect(),
                ..value
            },
        }
    }

    /// About that of the expansion, given those of the arguments.
    pub fn size(&self, arguments: impl Iterator<Item = usize>) -> usize {
        let copies =
            arguments.zip(&self.parameters).map(|(size, it)| size.saturating_mul(it.1.max(1)));
        copies.fold(self.body_size, usize::saturating_add)
    }
}

impl Rel {
    /// For `SELECT $1 * rate FROM ... WHERE code = $2`, whose result is `value`. A subquery is run for each
    /// combination of its parameters, so this makes it give only `rate`, and no longer read `$1`.
    ///
    /// Gives the new column, and the result in terms of it. That is null if the column is.
    pub fn leave_out(&mut self, value: &Scalar, parameters: &[Column]) -> Option<(Column, Scalar)> {
        let (Op::Column(id), [input]) = (&value.op, &mut self.inputs[..]) else { return None };
        let outputs = match &mut self.node {
            Node::Sort(keys) if keys.iter().any(|it| it.key.reads_any(&value.columns())) => {
                return None;
            }
            Node::Sort(_) | Node::Limit { .. } => return input.leave_out(value, parameters),
            Node::Project(outputs) => outputs,
            _ => return None,
        };
        let place = outputs.iter().position(|it| it.column.id == *id)?;
        let mut result = outputs[place].value.clone();
        let part = if result.reads_any(parameters) {
            let mut parts = vec![];
            result.replace(&mut |part| {
                let is_inner = !part.reads_any(parameters) && !part.columns().is_empty();
                is_inner.then(|| Named::intern(&mut parts, part))
            });
            let [only] = <[Named; 1]>::try_from(parts).ok()?;
            is_null_with(&result, std::slice::from_ref(&only.column)).then_some(only)?
        } else {
            let readers = outputs.iter().filter(|it| it.value.reads_any(&result.columns()));
            let below;
            (below, result) =
                (readers.count() == 1).then(|| input.leave_out(&result, parameters))??;
            Named::kept(&below)
        };
        outputs[place] = part;
        Some((outputs[place].column.clone(), result))
    }
}
