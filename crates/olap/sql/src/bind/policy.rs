//! Row security.

use super::scope::Source;
use super::*;
use crate::plan::Node;
use crate::{Policy, Query};

impl Binder<'_> {
    /// The policy reads the table's columns whatever the reader's grants on them are.
    pub(super) fn under_policy(&self, table: Bound, policy: &Policy) -> Result<Bound> {
        let query = Query::parse(&format!("SELECT WHERE {}", policy.condition))?;
        let (mut inside, name) =
            (self.for_stored_sql(&*policy.catalog), Some(policy.alias.to_owned()));
        inside.scope().sources.push(Source {
            name,
            fields: table.fields.clone(),
            ..Source::default()
        });
        let condition = inside.condition(child(&query.tree().where_clause)?, "POLICY")?;
        let own = table.rel.columns().iter().map(crate::plan::Named::kept).collect();
        Ok(Bound {
            rel: Node::Barrier.over([table.rel.restrict(condition)?.project(own)]),
            ..table
        })
    }
}
