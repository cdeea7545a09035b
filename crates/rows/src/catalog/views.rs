//! Names what a view's query refers to, so that it can be written as SQL.

use std::collections::BTreeMap;

use pgformat::catalog::{FIRST_USER_OID, PgOperator, PgProc};
use pgformat::relation::Oid;
use pgformat::view::{self, Names, Unsupported, quote_name};
use types::{PgType, Zone};

use super::database::{Rows, group, keyed};
use super::scan::Scanner;
use crate::Error;

/// Of a constant in a view, once it is decoded.
const CONSTANT_BYTES_MAX: usize = 16 << 20;

type Result<T = String> = std::result::Result<T, Unsupported>;

pub const PG_CATALOG: Oid = 11;
pub const PSEUDO_TYPE: u8 = b'p';

pub struct Routines {
    pub functions: BTreeMap<Oid, PgProc>,
    pub operators: BTreeMap<Oid, PgOperator>,
}

impl Routines {
    pub fn read(scanner: &mut Scanner) -> std::result::Result<Routines, Error> {
        Ok(Routines {
            functions: keyed(scanner.scan()?, |function: &PgProc| function.oid),
            operators: keyed(scanner.scan()?, |operator: &PgOperator| operator.oid),
        })
    }
}

impl Rows<'_> {
    pub fn view_sql(&self, view: Oid) -> Result {
        let action = found(self.view_queries.get(&view))?;
        let columns: Vec<_> = group(&self.attributes, view).iter().map(|it| &*it.name).collect();
        view::to_sql(action, &columns, self)
    }

    fn qualified(&self, schema: Oid, name: &str) -> Result {
        let schema = &found(self.schemas.get(&schema))?.name;
        Ok(format!("{}.{}", quote_name(schema), quote_name(name)))
    }
}

impl Names for Rows<'_> {
    fn relation(&self, relation: Oid) -> Result {
        let class = found(self.classes.get(&relation))?;
        self.qualified(class.namespace, &class.name)
    }

    fn column(&self, relation: Oid, number: i16) -> Result {
        let column = group(&self.attributes, relation).iter().find(|it| it.number == number);
        Ok(quote_name(&found(column)?.name))
    }

    fn field(&self, type_oid: Oid, number: i16) -> Result {
        self.column(found(self.types.row(type_oid))?.relation, number)
    }

    /// A user's function could have the name of one that a query node knows.
    fn function(&self, function: Oid) -> Result {
        let PgProc { oid, name, namespace, argument_types, .. } =
            found(self.routines.functions.get(&function))?;
        if self.is_of_citext(*oid, argument_types) {
            return Ok(quote_name(name));
        }
        if *oid >= FIRST_USER_OID || *namespace != PG_CATALOG {
            return Err(Unsupported(format!("the user-defined function {name}")));
        }
        self.qualified(*namespace, name)
    }

    fn operator(&self, operator: Oid) -> Result {
        let PgOperator { oid, name, operand_types, .. } =
            found(self.routines.operators.get(&operator))?;
        if *oid >= FIRST_USER_OID && !self.is_of_citext(*oid, operand_types) {
            return Err(Unsupported(format!("the user-defined operator {name}")));
        }
        Ok(name.clone())
    }

    fn collation(&self, collation: Oid) -> Result {
        let row = found(self.collations.get(&collation))?;
        self.qualified(row.namespace, &row.name)
    }

    fn type_name(&self, type_oid: Oid, modifier: i32) -> Result<Option<String>> {
        if let Some(element) = self.types.element(type_oid) {
            return Ok(self.type_name(element, modifier)?.map(|name| name + "[]"));
        }
        let row = found(self.types.row(type_oid))?;
        let arguments = match (row.kind, PgType::builtin(type_oid, modifier)) {
            (PSEUDO_TYPE, _) => return Ok(None),
            _ if modifier < 0 => String::new(),
            (_, Some(PgType::Numeric(Some(it)))) => format!("({}, {})", it.precision, it.scale),
            (_, Some(PgType::Varchar(Some(length)) | PgType::Bpchar(Some(length)))) => {
                format!("({length})")
            }
            (_, Some(PgType::Interval(_)) | None) => {
                return Err(Unsupported(format!("a cast to {} with a modifier", row.name)));
            }
            _ => format!("({modifier})"),
        };
        Ok(Some(self.qualified(row.namespace, &row.name)? + &arguments))
    }

    fn print(&self, type_oid: Oid, contents: &[u8]) -> Result {
        let text = self.types.interpret(type_oid, -1, &self.attributes).and_then(|stored| {
            let value = stored.value(contents, types::disk::Budget::new(CONSTANT_BYTES_MAX));
            types::text::to_string(&value.ok()?, &stored.ty, &Zone::utc()).ok()
        });
        let name = &found(self.types.row(type_oid))?.name;
        text.ok_or_else(|| Unsupported(format!("a constant of type {name}")))
    }
}

fn found<T>(row: Option<T>) -> Result<T> {
    row.ok_or_else(|| Unsupported("an object that is not in the catalog".into()))
}
