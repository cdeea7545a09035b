//! Virtual generated columns, which are computed above the scan as a view's are.

use super::scope::{Field, Source};
use super::*;
use crate::plan::{Collated, Named};
use crate::{Query, VirtualColumn};

impl Binder<'_> {
    /// Adds them after the stored ones. One that cannot be computed here fails only a query that names it.
    pub(super) fn with_virtual_columns(
        &mut self,
        mut table: Bound,
        all: &[VirtualColumn],
    ) -> Bound {
        let (stored, mut computed) = (table.fields.len(), vec![]);
        for own @ VirtualColumn { column, .. } in all {
            let value = self.virtual_column(own, &table.fields[..stored]);
            let refusal = value.as_ref().err().cloned();
            let named = Named::fresh(value.unwrap_or_else(|_| Scalar::null(column.ty.clone())));
            let collated = column.collation.clone().map_or(Collated::Default, Collated::from);
            let domain = self.domain_of_column(&column.ty, column.domain);
            let value = named.reference().collate(collated, false).of_domain(domain);
            self.denied_columns.extend(value.columns().iter().map(|it| it.id).zip(refusal));
            table.fields.push(Field { name: column.name.clone(), value });
            computed.push(named);
        }
        if computed.is_empty() { table } else { Bound { rel: table.rel.extend(computed), ..table } }
    }

    fn virtual_column(&self, own: &VirtualColumn, stored: &[Field]) -> Result<Scalar> {
        let VirtualColumn { column, sql, .. } = own;
        let refusal = |construct| {
            Error::unsupported(format!("{construct}, in the generated column \"{}\",", column.name))
        };
        let sql = format!("SELECT WHERE {}", sql.as_ref().map_err(refusal)?);
        let query = Query::parse(&sql)?;
        let mut inside = self.for_stored_sql(self.catalog);
        inside.scope().sources.push(Source { fields: stored.to_vec(), ..Source::default() });
        let value = inside.expr(child(&query.tree().where_clause)?)?;
        inside.stored(value, column)
    }
}
