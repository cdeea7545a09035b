//! `UNION`, `INTERSECT` and `EXCEPT`: all are `UNION ALL`, and then counting.

use pb::SetOperation;

use super::group::{distinct, group};
use super::scope::Field;
use super::*;
use crate::functions::aggregate::Input;
use crate::functions::compare;
use crate::plan::{Collated, Column, Comparison, Named, Over, Rel, SortKey};

/// Both sides of a set operation with the same types, and the fields that read the result.
pub struct Aligned {
    pub sides: [Rel; 2],
    pub columns: Vec<Column>,
    pub fields: Vec<Field>,
}

/// In PostgreSQL a set operation gives no type to a parameter beneath `COLLATE`.
pub fn check_can_be_typed(column: &Scalar) -> Result<()> {
    let is_collated = column.ty == PgType::Unknown && matches!(column.op, Op::Collate { .. });
    if is_collated && column.has(|op| matches!(op, Op::Parameter(_))) {
        return Err(Error::unsupported("a parameter with COLLATE and no cast in a set operation"));
    }
    Ok(())
}

impl Binder<'_> {
    /// `hidden` are further columns, with their values on either side.
    fn align(
        &mut self,
        [left, right]: [Bound; 2],
        hidden: Vec<(Column, [Scalar; 2])>,
        construct: &str,
    ) -> Result<Aligned> {
        if left.fields.len() != right.fields.len() {
            return Err(SqlState::SYNTAX_ERROR
                .error(format!("each {construct} query must have the same number of columns")));
        }
        let (mut outputs, mut columns, mut fields) = ([vec![], vec![]], vec![], vec![]);
        for (a, b) in left.fields.into_iter().zip(right.fields) {
            [&a.value, &b.value].into_iter().try_for_each(check_can_be_typed)?;
            // PostgreSQL looks for a row's fields on the left.
            let is_traced = self.has_fields_of(&a.value.ty, &b.value.ty);
            let pair = self.unify(vec![a.value, b.value], construct)?;
            if self.names_default_collation && Collated::of(&pair) != Collated::Default {
                let both = "COLLATE \"default\" and another collation";
                return Err(Error::unsupported(format!("{construct} with {both}")));
            }
            let column = Column::fresh(pair[0].ty.clone());
            let value = column.scalar().of_domain(pair[0].domain).collated_as(&pair);
            let value = if is_traced { value } else { self.untraced(value) };
            fields.push(Field { name: a.name, value });
            columns.push(column);
            outputs.iter_mut().zip(pair).for_each(|(side, value)| side.push(Named::fresh(value)));
        }
        for (column, pair) in hidden {
            columns.push(column);
            outputs.iter_mut().zip(pair).for_each(|(side, value)| side.push(Named::fresh(value)));
        }
        let [left_outputs, right_outputs] = outputs;
        Ok(Aligned {
            sides: [left.rel.project(left_outputs), right.rel.project(right_outputs)],
            columns,
            fields,
        })
    }

    pub(super) fn set_operation(
        &mut self,
        operation: SetOperation,
        all: bool,
        left: Bound,
        right: Bound,
    ) -> Result<Bound> {
        let construct = operation.as_str_name().trim_start_matches("SETOP_");
        let is_union_all = operation == SetOperation::SetopUnion && all;
        let (order, hidden) = match is_union_all {
            true => branch_order::of_union(&left.order, &right.order),
            false => Default::default(),
        };
        let Aligned { sides: [left, right], mut columns, mut fields } =
            self.align([left, right], hidden, construct)?;
        if fields.is_empty() {
            return Err(Error::unsupported(format!("{construct} of no columns")));
        }
        if is_union_all {
            return Ok(Bound { rel: Rel::union(columns, vec![left, right]), fields, order });
        }

        self.check_equality(fields.iter().map(|field| &field.value))?;

        // With ALL, the nth copy of a row on one side is matched with the nth on the other.
        let tag = |side: Rel, is_left: bool| -> Result<Rel> {
            let own = side.columns();
            let key = |(column, field): (&Column, &Field)| {
                compare::equality_key(
                    column.scalar().collated_as(std::slice::from_ref(&field.value)),
                )
            };
            let keys = own.iter().zip(&fields).map(key).collect::<Result<_>>()?;
            let mut copy = if all { Over::row_number(keys, vec![]) } else { Scalar::int8(1) };
            let side = side.windows([&mut copy]);
            Ok(side.project(
                own.iter()
                    .map(Named::kept)
                    .chain([copy, Scalar::bool(is_left)].map(Named::fresh))
                    .collect(),
            ))
        };
        let (copy, is_left) = (Column::fresh(PgType::Int8), Column::fresh(PgType::Bool));
        columns.extend([copy.clone(), is_left.clone()]);
        let both = Rel::union(columns, vec![tag(left, true)?, tag(right, false)?]);
        // Of equal values that look different, such as 1.0 and 1.00, the left side's is shown.
        let left_first = [SortKey::ascending(is_left.scalar().negated())];
        if operation == SetOperation::SetopUnion {
            let values = fields.iter_mut().map(|field| &mut field.value).collect();
            return Ok(Bound { rel: distinct(both, values, &left_first)?, fields, order: vec![] });
        }
        let mut keys = vec![Named::kept(&copy)];
        for field in &mut fields {
            field.value = Named::intern(&mut keys, &field.value);
        }
        let counts = [is_left.scalar(), is_left.scalar().negated()]
            .map(|side| Named::fresh(Input::default().narrowed(side).count_rows()));
        let [in_left, in_right] = counts
            .each_ref()
            .map(|count| count.reference().compare(Comparison::Greater, Scalar::int8(0)));
        let wanted = vec![
            in_left,
            if operation == SetOperation::SetopIntersect { in_right } else { in_right.negated() },
        ];
        Ok(Bound {
            rel: group(both, keys, counts.to_vec(), &left_first)?.filter(wanted),
            fields,
            order: vec![],
        })
    }
}
