//! Names what a view's query refers to, so that it can be written as SQL.

use std::iter::successors;

use pgformat::catalog::{
    CatalogRow, FIRST_USER_OID, Packed, PgClass, PgOperator, PgProc, PgRewrite,
};
use pgformat::relation::Oid;
use pgformat::view::{self, Names, Unsupported, quote_name};
use types::PgType;
use types::disk::{Budget, TOO_LARGE};

use super::View;
use super::builder::Builder;
use super::definitions::DOMAIN_LAYERS_MAX;
use super::panics::contain;

type Result<T = String> = std::result::Result<T, Unsupported>;

pub const PG_CATALOG: Oid = 11;
pub const PSEUDO_TYPE: u8 = b'p';

/// A node tree is far longer than its SQL and is not kept, so it costs less.
const TREE_BYTES_PER_BYTE: usize = 2;
/// An expression's text is copied into each one around it.
const COPIES_PER_BYTE: usize = 16;
/// What the primary counts for an expression's constants of users' types (`census.c`). A change
/// to a type can make them print longer.
const CONSTANTS_BYTES: usize = 64 << 10;
const PRINTED_BYTES_PER_BYTE: usize = 32;

impl Builder<'_, '_> {
    pub fn view(&self, class: &PgClass) -> View {
        let rule = self.under(|rows| &rows.rules, class.oid).next();
        let described = || {
            let options = self.options(class)?;
            let tree = found(rule.and_then(|rule| rule.view_query.as_ref()))?;
            let attributes = self.attributes(class.oid);
            let columns = Vec::from_iter(attributes.iter().map(|it| &*it.name));
            let write = |tree: &str, bytes_max| view::to_sql(tree, &columns, self, bytes_max);
            Ok((options, self.sql::<PgRewrite>(tree, write)))
        };
        let (options, sql) = described().unwrap_or_else(|why| (Vec::new(), Err(why)));
        View {
            written_by: rule.filter(|_| sql.is_err()).map(|rule| rule.xmin),
            sql: sql.map_err(|construct| construct.0),
            is_security_invoker: is_on(&options, "security_invoker"),
            is_security_barrier: is_on(&options, "security_barrier"),
        }
    }

    fn options(&self, class: &PgClass) -> Result<Vec<String>> {
        let Some(packed) = &class.options else { return Ok(Vec::new()) };
        self.spend(packed.plain_bytes())?;
        Packed::texts(&self.unpack::<PgClass>(packed)?).map_err(|why| Unsupported(why.to_string()))
    }

    /// `write` is given the text of a node tree from a row of `R`, and the bytes that it may make.
    pub fn sql<R: CatalogRow>(
        &self,
        tree: &Packed,
        write: impl FnOnce(&str, usize) -> Result,
    ) -> Result {
        self.spend(tree.plain_bytes() / TREE_BYTES_PER_BYTE)?;
        let tree = self.unpack::<R>(tree)?;
        self.constants_bytes_left.set(CONSTANTS_BYTES);
        let write = || write(&String::from_utf8_lossy(&tree), self.bytes_left() * COPIES_PER_BYTE);
        match contain(write) {
            Some(Ok(sql)) => self.spend(sql.len()).map(|()| sql),
            Some(Err(why)) if why == Unsupported::too_large() => Err(self.exhaust()),
            Some(Err(why)) => Err(why),
            None => Err(Unsupported("a definition that meets a bug in Tidemark".into())),
        }
    }

    fn qualified(&self, schema: Oid, name: &str) -> Result {
        Ok(format!("{}.{}", quote_name(found(self.schema_name(schema))?), quote_name(name)))
    }
}

/// An option keeps the user's spelling, which may be any prefix of a word for true or false.
fn is_on(options: &[String], name: &str) -> bool {
    let value = options.iter().find_map(|option| option.strip_prefix(name)?.strip_prefix('='));
    value.is_some_and(|it| {
        it.eq_ignore_ascii_case("on") || it.starts_with(['t', 'T', 'y', 'Y', '1'])
    })
}

impl Names for Builder<'_, '_> {
    fn relation(&self, relation: Oid) -> Result {
        let class = found(self.class(relation))?;
        self.qualified(class.namespace, &class.name)
    }

    fn column(&self, relation: Oid, number: i16) -> Result {
        let attributes = self.attributes(relation);
        let index = found(attributes.binary_search_by_key(&number, |it| it.number).ok())?;
        Ok(quote_name(&attributes[index].name))
    }

    fn field(&self, type_oid: Oid, number: i16) -> Result {
        Names::column(self, found(self.type_row(type_oid))?.relation, number)
    }

    fn field_numbers(&self, type_oid: Oid) -> Option<Vec<i16>> {
        let layers = successors(self.type_row(type_oid), |row| self.type_row(row.base.0));
        let composite = layers.take(DOMAIN_LAYERS_MAX).find(|row| row.kind == b'c')?;
        let attributes = self.attributes(composite.relation);
        Some(attributes.iter().filter(|it| !it.is_dropped).map(|it| it.number).collect())
    }

    /// A user's function could have the name of one that a query node knows.
    fn function(&self, function: Oid) -> Result {
        let row @ PgProc { oid, name, namespace, .. } =
            found(self.under(|rows| &rows.functions, function).next())?;
        if self.is_citext_function(row) {
            return Ok(quote_name(name));
        }
        if *oid >= FIRST_USER_OID || *namespace != PG_CATALOG {
            return Err(Unsupported(format!("the user-defined function {name}")));
        }
        self.qualified(*namespace, name)
    }

    fn called_function(&self, function: Oid) -> Result {
        let row = found(self.under(|rows| &rows.functions, function).next())?;
        match self.sql_source(row) {
            Some(_) => {
                self.function(function).or_else(|_| self.qualified(row.namespace, &row.name))
            }
            None => self.function(function),
        }
    }

    fn operator(&self, operator: Oid) -> Result {
        let row @ PgOperator { oid, name, .. } =
            found(self.under(|rows| &rows.operators, operator).next())?;
        if *oid >= FIRST_USER_OID && !self.is_citext_operator(row) {
            return Err(Unsupported(format!("the user-defined operator {name}")));
        }
        Ok(name.clone())
    }

    fn collation(&self, collation: Oid) -> Result {
        let row = found(self.under(|rows| &rows.collations, collation).next())?;
        self.qualified(row.namespace, &row.name)
    }

    fn type_name(&self, type_oid: Oid, modifier: i32) -> Result<Option<String>> {
        if let Some(element) = self.element(type_oid) {
            return Ok(self.type_name(element, modifier)?.map(|name| name + "[]"));
        }
        let row = found(self.type_row(type_oid))?;
        let unwritten = || Unsupported(format!("a cast to {} with a modifier", row.name));
        let arguments = match PgType::builtin(type_oid, modifier) {
            _ if row.kind == PSEUDO_TYPE => return Ok(None),
            _ if modifier < 0 => String::new(),
            builtin => builtin.and_then(|it| it.written_modifier()).ok_or_else(unwritten)?,
        };
        Ok(Some(self.qualified(row.namespace, &row.name)? + &arguments))
    }

    fn print(&self, type_oid: Oid, contents: &[u8]) -> Result {
        let name = &found(self.type_row(type_oid))?.name;
        let unsupported = || Unsupported(format!("a constant of type {name}"));
        let Some(stored) = self.interpret(type_oid, -1) else {
            return Err(if self.is_cut_short() { Unsupported::too_large() } else { unsupported() });
        };
        let value = stored.value(contents, Budget::new(self.bytes_left()));
        let value = value.map_err(|why| {
            if why == TOO_LARGE { Unsupported::too_large() } else { unsupported() }
        })?;
        let text = types::text::to_string(&value, &stored.ty, stored.zone());
        let text = text.map_err(|_| unsupported())?;
        self.spend(text.len())?;
        if type_oid >= FIRST_USER_OID {
            let room = self.constants_bytes_left.get() + contents.len() * PRINTED_BYTES_PER_BYTE;
            let too_long = || Unsupported(format!("so long a constant of type {name}"));
            self.constants_bytes_left.set(room.checked_sub(text.len()).ok_or_else(too_long)?);
        }
        Ok(text)
    }
}

pub fn found<T>(row: Option<T>) -> Result<T> {
    row.ok_or_else(|| Unsupported("an object that is temporary, or not in the catalog".into()))
}
