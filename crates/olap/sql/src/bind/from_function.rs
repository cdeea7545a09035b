//! Functions in the `FROM` clause.

use std::sync::Arc;

use types::Array;

use super::from::Item;
use super::scope::{Field, Source};
use super::*;
use crate::functions::aggregate::{field_of, is_row};
use crate::functions::named_cast::to_record;
use crate::functions::{Call, TABLE, cast, json};
use crate::lower::Series;
use crate::plan::{Column, Named, Node, Origin, Rel, Scan, SortKey};

impl Binder<'_> {
    pub(super) fn table_function(&mut self, item: &pb::RangeFunction) -> Result<Item> {
        if let Some(query) = self.sql_function_in_from(item)? {
            return Ok(query);
        }
        let mut calls = vec![];
        for function in &item.functions {
            let node = list(function)?.first().ok_or_else(incomplete)?;
            if list(function)?.get(1).is_some_and(|own| list(own).is_ok_and(|it| !it.is_empty())) {
                return Err(Error::unsupported("a column definition list in ROWS FROM"));
            }
            match ast(node)? {
                _ if !item.coldeflist.is_empty() => {
                    calls.push((self.column_name(node), self.with_columns(node, &item.coldeflist)?))
                }
                Ast::FuncCall(call)
                    if call.args.len() > 1 && builtin_name(&call.funcname) == Ok("unnest") =>
                {
                    for array in &call.args {
                        let one = pb::FuncCall { args: vec![array.clone()], ..(**call).clone() };
                        let elements = self.call(&one)?;
                        calls.push(("unnest".to_owned(), self.untraced(elements)));
                    }
                }
                _ => calls.push((self.column_name(node), self.expr(node)?)),
            }
        }
        let source = Source {
            name: calls.first().map(|(name, _)| name.clone()),
            is_scalar: calls.iter().all(|(_, call)| !is_row(&call.ty)),
            row_type: match calls.iter().map(|(_, call)| &call.ty).collect::<Vec<_>>()[..] {
                [ty @ PgType::Printed(own)] if is_row(ty) && !item.ordinality => {
                    Some((**own).clone())
                }
                [ty @ PgType::Record(_)]
                    if let Some(PgType::Printed(own)) = self.row_type_of(ty)
                        && !item.ordinality =>
                {
                    Some((**own).clone())
                }
                _ => None,
            },
            is_of_domain: matches!(&calls[..], [(_, call)] if call.domain.is_some())
                && !item.ordinality,
            ..Source::default()
        };
        let alias = item.alias.as_ref().filter(|_| calls.len() == 1);
        let (mut arrays, mut elements, mut fields) = (vec![], vec![], vec![]);
        for (name, call) in calls {
            let mut call = self.settle(call)?;
            let element = Named::fresh(call.clone());
            let array = match call.op {
                Op::Unnest => call.args.remove(0),
                _ => {
                    let ty = cast::internal_array(&call.ty);
                    Scalar::total(
                        "array",
                        |call| call.each_row(|one| Ok(Value::Array(Array::list(one)))),
                        vec![call],
                        ty,
                    )
                }
            };
            let declared =
                TABLE.named(&name).and_then(|(_, functions)| functions[0].set_columns?.first());
            let row = to_record(element.reference());
            match &row.ty {
                PgType::Record(parts) => {
                    for (at, (name, _)) in parts.iter().enumerate() {
                        let domain = self.field(&element.value, at)?.domain;
                        let value = field_of(row.clone(), at).of_domain(domain);
                        fields.push(Field { name: name.clone(), value });
                    }
                }
                _ => {
                    let name = declared
                        .map(|(name, _)| (*name).to_owned())
                        .or(alias.map(|alias| alias.aliasname.clone()))
                        .unwrap_or(name);
                    fields.push(Field { name, value: element.reference() });
                }
            }
            arrays.push(Named::fresh(only_plain(array, "FROM")?));
            elements.push(Named { value: arrays[arrays.len() - 1].reference(), ..element });
        }
        // In a subquery it is run for all outer rows at once, and joins then mix their elements.
        let is_correlated = self.scope().sources.is_empty()
            && arrays.iter().any(|array| !array.value.columns().is_empty());
        let mut order = vec![];
        if item.ordinality || is_correlated {
            let value = elements.push_mut(ordinality(&arrays)).column.scalar();
            let sort = SortKey { origin: Origin::Elements, ..SortKey::ascending(value.clone()) };
            order.extend(is_correlated.then_some(sort));
            fields.extend(item.ordinality.then(|| Field { name: "ordinality".to_owned(), value }));
        }
        let rel = match self.series(&arrays, &elements)? {
            Some(series) => series,
            None => {
                let input =
                    Rel::unit().subqueries(arrays.iter_mut().map(|array| &mut array.value))?;
                Node::Unnest(elements).over([input.project(arrays)])
            }
        };
        let bound = Bound { rel, fields, order };
        Item::new(bound.projected(), source, item.alias.as_ref())
    }

    /// The commonest function here needs no array, and so no memory for all its rows.
    fn series(&self, arrays: &[Named], elements: &[Named]) -> Result<Option<Rel>> {
        let ([Named { value: call, .. }], [Named { column, .. }]) = (arrays, elements) else {
            return Ok(None);
        };
        if !matches!(&call.op, Op::Call(callee) if callee.name == "generate_series")
            || !matches!(column.ty, PgType::Int4 | PgType::Int8)
        {
            return Ok(None);
        }
        let mut numbers = [1; 3];
        for (number, argument) in numbers.iter_mut().zip(&call.args) {
            let argument = cast::convert(argument.clone(), &PgType::Int8)?;
            let Ok(Some(Value::Int8(given))) = self.evaluate(argument, "an end") else {
                return Ok(None);
            };
            *number = given;
        }
        Ok(Series::new(numbers, &column.ty).map(|series| {
            let (name, source, columns) =
                ("series".to_owned(), Arc::new(series), vec![(0, column.clone())]);
            Node::Scan(Scan { name, source, columns, hints: vec![], storage: None, unread: vec![] })
                .over([])
        }))
    }

    /// A call with a column definition list.
    fn with_columns(&mut self, node: &AstNode, list: &[AstNode]) -> Result<Scalar> {
        let refusal = || Error::unsupported("this column definition list");
        let Ast::FuncCall(call) = ast(node)? else { return Err(refusal()) };
        let name = builtin_name(&call.funcname)?;
        let (Some(source), [argument]) = (json::record::source_type(name), &call.args[..]) else {
            return Err(refusal());
        };
        if call.funcname.len() == 1 {
            self.check_no_rival(name)?;
        }
        self.check_call(name, &[])?;
        let json = self.expr(argument)?;
        let json = self.coerce(json, &source, name)?;
        let column = |node| match ast(node)? {
            Ast::ColumnDef(column) if column.coll_clause.is_none() => {
                let ty = column.type_name.as_ref().ok_or_else(incomplete)?;
                self.check_type_name(ty)?;
                Ok((column.colname.clone(), type_name::builtin_type(ty)?))
            }
            _ => Err(refusal()),
        };
        let row = json::record::call(name, json, list.iter().map(column).collect::<Result<_>>()?)?;
        self.note_row(&row.ty, vec![None; list.len()]);
        Ok(row)
    }
}

/// What numbers the rows when these arrays are unnested side by side.
pub fn ordinality(arrays: &[Named]) -> Named {
    let (arrays, ty) = (arrays.iter().map(Named::reference), cast::internal_array(&PgType::Int8));
    let value = Scalar::total("ordinality", count_elements, arrays.collect(), ty);
    Named { column: Column::fresh(PgType::Int8), value }
}

fn count_elements(call: &Call) -> Result<datafusion::arrow::array::ArrayRef> {
    call.each_row(|arrays| {
        let length = |value: &Value| {
            if let Value::Array(array) = value { array.elements.len() as i64 } else { 0 }
        };
        Ok(Value::Array(Array::list(
            (1..=arrays.iter().map(length).max().unwrap_or(0)).map(Value::Int8).collect(),
        )))
    })
}
