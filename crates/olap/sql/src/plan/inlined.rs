//! A call of a user's function whose body takes its place, but only once the statement is bound. Until
//! then it is one value, as it is to PostgreSQL's rules for `GROUP BY` and for collations.

use std::sync::Arc;

use super::{Column, Op, Scalar};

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
