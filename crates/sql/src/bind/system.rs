//! The system catalogs, and the functions and casts that look things up in them.

use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use types::{Array, ColumnBuilder};

use super::scope::Field;
use super::*;
use crate::functions::{Call, cast, form};
use crate::plan::{Column, Named, Node};
use crate::system::{self, Names, Outline, format_type, quote_name};

impl Binder<'_> {
    fn outline(&self) -> Result<&Outline> {
        let outline = self.outline.get_or_init(|| self.catalog.outline()).as_ref();
        outline.ok_or_else(|| Error::unsupported("reading the system catalogs"))
    }

    fn names(&self) -> Result<Names<'_>> {
        Ok(Names { outline: self.outline()?, search_path: self.schemas("") })
    }

    pub(super) fn system_table(&mut self, definition: &Ast) -> Result<Bound> {
        let table = match definition {
            Ast::CreateStmt(table) => table,
            Ast::ViewStmt(view) => {
                let mut bound = self.apart(select_statement(child(&view.query)?)?)?;
                return from::rename(&mut bound.fields, &view.aliases, "a system view")
                    .map(|()| bound);
            }
            _ => return Err(incomplete()),
        };
        let (mut columns, mut outputs, mut fields) = (vec![], vec![], vec![]);
        for element in &table.table_elts {
            let Ast::ColumnDef(column) = ast(element)? else { return Err(incomplete()) };
            let ty = self.named_type(column.type_name.as_ref().ok_or_else(incomplete)?)?;
            let value = match column.constraints.first().map(ast).transpose()? {
                Some(Ast::Constraint(default)) => {
                    let value = self.expr(child(&default.raw_expr)?)?;
                    self.cast(value, &ty)?
                }
                _ => {
                    columns.push(Column::fresh(ty));
                    columns[columns.len() - 1].scalar()
                }
            };
            outputs.push(Named::fresh(value));
            fields.push(Field {
                name: column.colname.clone(),
                value: outputs[outputs.len() - 1].reference(),
            });
        }
        let rows =
            system::rows(&table.relation.as_ref().ok_or_else(incomplete)?.relname, self.outline()?);
        Ok(Bound {
            rel: Node::Values { columns, rows }.over([]).project(outputs),
            fields,
            order: vec![],
        })
    }

    pub(super) fn alias_type(&self, name: &str) -> Option<PgType> {
        name.starts_with("reg").then(|| self.names().ok()?.alias_type(name))?
    }

    /// The oid of the object that a literal of an alias type names.
    pub(super) fn find_object(&self, text: &str, ty: &PgType) -> Result<Option<u32>> {
        let PgType::Enum(alias) = ty else { return Ok(None) };
        let objects = match alias.name.as_str() {
            "regclass" => self.names()?.relations(),
            "regtype" => self.names()?.types(),
            _ => vec![],
        };
        let parts = text.split('.').map(|part| {
            match part.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
                Some(quoted) => quote_name(quoted),
                None => quote_name(&part.trim().to_lowercase()),
            }
        });
        let wanted = parts.collect::<Vec<_>>().join(".");
        let found = objects
            .iter()
            .find(|it| it.qualified() == wanted || it.is_visible && quote_name(&it.name) == wanted);
        Ok(text.parse().ok().or(found.map(|it| it.oid)).or_else(|| alias.oid_of(text)))
    }

    /// `None` if it is no function of the catalogs.
    pub(super) fn system_function(
        &mut self,
        name: &str,
        arguments: &[Scalar],
    ) -> Result<Option<Scalar>> {
        let visibility = |objects: Vec<_>| -> Vec<_> {
            objects
                .into_iter()
                .map(|it: system::Object| (it.oid, Value::Bool(it.is_visible)))
                .collect()
        };
        let (pairs, ty): (Vec<(u32, Value)>, _) = match (name, arguments) {
            ("pg_table_is_visible", [_]) => (visibility(self.names()?.relations()), PgType::Bool),
            ("pg_type_is_visible", [_]) => (visibility(self.names()?.types()), PgType::Bool),
            ("pg_get_userbyid", [_]) => (
                self.outline()?
                    .roles
                    .iter()
                    .map(|(oid, name)| (*oid, Value::Text(name.clone())))
                    .collect(),
                PgType::Name,
            ),
            ("pg_get_indexdef", [_, ..]) => (
                self.names()?
                    .keys()
                    .into_iter()
                    .map(|(oid, index, _)| (oid, Value::Text(index)))
                    .collect(),
                PgType::Text,
            ),
            ("pg_get_constraintdef", [_, ..]) => (
                self.names()?
                    .keys()
                    .into_iter()
                    .map(|(oid, _, key)| (oid, Value::Text(key)))
                    .collect(),
                PgType::Text,
            ),
            ("pg_collation_is_visible", [_]) => return Ok(Some(Scalar::bool(true))),
            ("pg_relation_is_publishable", [_]) => return Ok(Some(Scalar::bool(false))),
            // They tell of what this endpoint does not keep.
            (
                "pg_get_expr"
                | "pg_get_partkeydef"
                | "pg_get_serial_sequence"
                | "pg_get_statisticsobjdef_columns"
                | "obj_description"
                | "col_description",
                [_, ..],
            ) => {
                arguments
                    .iter()
                    .try_for_each(|argument| self.settle(argument.clone()).map(drop))?;
                return Ok(Some(Scalar::null(PgType::Text)));
            }
            ("format_type", [oid, modifier]) => {
                let all = self.outline()?.types().into_iter().map(|(ty, _)| (String::new(), ty));
                // The types travel to the kernel as the type of a null.
                let types = Scalar::null(PgType::Record(all.collect()));
                let arguments = vec![
                    self.coerce(oid.clone(), &PgType::Oid, name)?,
                    self.coerce(modifier.clone(), &PgType::Int4, name)?,
                    types,
                ];
                return Ok(Some(Scalar::total(
                    "format_type",
                    format_types,
                    arguments,
                    PgType::Text,
                )));
            }
            ("to_regclass" | "to_regtype" | "to_regnamespace", [text]) => {
                let ty = self
                    .alias_type(&name["to_".len()..])
                    .ok_or_else(|| Error::unsupported(name))?;
                let text = self.coerce(text.clone(), &PgType::Text, name)?;
                let oid = match self.evaluate(text, &format!("an argument of {name}"))? {
                    Some(Value::Text(text)) => self.find_object(&text, &ty)?,
                    _ => None,
                };
                return Ok(Some(Scalar::constant(oid.map_or(Value::Null, Value::Oid), ty)));
            }
            _ => return Ok(None),
        };
        let oid = self.coerce(arguments[0].clone(), &PgType::Oid, name)?;
        let pairs =
            pairs.into_iter().map(|(oid, value)| Value::Record(vec![Value::Oid(oid), value]));
        let pair =
            PgType::Record(Arc::new([(String::new(), PgType::Oid), (String::new(), ty.clone())]));
        let table = Scalar::constant(
            Value::Array(Array::list(pairs.collect())),
            cast::internal_array(&pair),
        );
        Ok(Some(Scalar::total("look_up", look_up, vec![oid, table], ty)))
    }
}

/// The value for an oid, in a constant array of pairs.
fn look_up(call: &Call) -> Result<ArrayRef> {
    let mut out = ColumnBuilder::new(call.result, call.rows);
    let pairs =
        if call.rows > 0 { call.argument::<form::AnyArray>(1).get(0)?.elements } else { vec![] };
    let table: std::collections::HashMap<u32, &Value> = pairs
        .iter()
        .filter_map(|pair| match pair {
            Value::Record(pair) if let [Value::Oid(oid), value] = &pair[..] => Some((*oid, value)),
            _ => None,
        })
        .collect();
    let oids = call.argument::<form::Any>(0);
    for row in 0..call.rows {
        let found =
            if let Value::Oid(oid) = oids.get(row)? { table.get(&oid).copied() } else { None };
        out.push(found.unwrap_or(&Value::Null))?;
    }
    Ok(out.finish())
}

fn format_types(call: &Call) -> Result<ArrayRef> {
    let PgType::Record(types) = &call.types[2] else { return Err(incomplete()) };
    call.each_row(|arguments| {
        let Value::Oid(oid) = arguments[0] else { return Ok(Value::Null) };
        let ty = types.iter().map(|(_, ty)| ty).find(|ty| ty.oid() == oid);
        let ty = ty.ok_or_else(|| Error::unsupported(format!("the name of type {oid}")))?;
        Ok(Value::Text(match arguments[1] {
            Value::Int4(modifier) => format_type(&ty.with_modifier(modifier)),
            _ => ty.to_string(),
        }))
    })
}
