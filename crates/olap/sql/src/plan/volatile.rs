//! A call of `random()` has one value for each row, however often a rewrite has copied it.

use std::collections::HashSet;

use types::{Error, Result};

use super::{Callee, Id, Named, Node, Op, Rel, Scalar};

fn site(scalar: &Scalar) -> Option<Id> {
    match scalar.op {
        Op::Call(Callee { site, .. }) => site,
        _ => None,
    }
}

impl Rel {
    /// Computes the volatile calls in `scalars` first, and leaves their columns there instead. Those
    /// with arguments stay, since they have effects that a `CASE` may be guarding.
    pub fn draw_once<'a>(self, scalars: impl IntoIterator<Item = &'a mut Scalar>) -> Rel {
        let mut drawn: Vec<Named> = vec![];
        for scalar in scalars {
            scalar.replace(&mut |part| {
                let own = site(part).filter(|_| part.args.is_empty())?;
                let known =
                    drawn.iter().find(|it| site(&it.value) == Some(own)).map(Named::reference);
                known.or_else(|| Some(Named::intern(&mut drawn, part)))
            });
        }
        if drawn.is_empty() { self } else { self.extend(drawn) }
    }

    /// Refuses a plan in which copies of one volatile call would be computed apart, whichever rewrite
    /// made them.
    pub(super) fn check_drawn_once(&self) -> Result<()> {
        fn has_copies(rel: &Rel, seen: &mut HashSet<Id>) -> bool {
            if matches!(rel.node, Node::Shared(id) if !seen.insert(id)) {
                return false;
            }
            let mut is_copy = |part: &Scalar| site(part).is_some_and(|site| !seen.insert(site));
            rel.node.scalars().iter().any(|scalar| scalar.any(&mut is_copy))
                || rel.inputs.iter().any(|input| has_copies(input, seen))
        }
        match has_copies(self, &mut HashSet::new()) {
            true => Err(Error::unsupported("a volatile function where it would be computed twice")),
            false => Ok(()),
        }
    }
}
