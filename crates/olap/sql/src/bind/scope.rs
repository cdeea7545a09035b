//! What the names in an expression refer to.

use types::named::Kind;
use types::{Error, NamedType, PgType, Result, SqlState};

use super::sublink::KnownSubquery;
use super::{Binder, pb};
use crate::functions::aggregate::record;
use crate::functions::named_cast;
use crate::plan::{Named, Scalar, SortKey};

#[derive(Clone, Debug)]
pub struct Field {
    pub name: String,
    pub value: Scalar,
}

impl Field {
    /// It is of a type that only PostgreSQL can read, such as an extension's. A select list may hand it on, and no more.
    pub fn is_opaque(&self) -> bool {
        matches!(self.value.ty, PgType::Opaque(_))
    }

    pub fn check_usable(&self) -> Result<()> {
        let Field { name, value } = self;
        match self.is_opaque() {
            true => Err(Error::unsupported(format!("column \"{name}\" of type {}", value.ty))),
            false => Ok(()),
        }
    }
}

/// A table, subquery or join of a `FROM` clause.
#[derive(Clone, Debug, Default)]
pub struct Source {
    /// `None` for a join without an alias.
    pub name: Option<String>,
    pub schema: Option<String>,
    pub fields: Vec<Field>,
    /// Inside a join, whose own fields stand for these unless they are qualified.
    pub joined: bool,
    /// A function that returns no rows but single values, which its name then stands for.
    pub is_scalar: bool,
    /// Its fields' values, if it is a table with a primary key.
    pub primary_key: Vec<Scalar>,
    /// `tableoid`, if it is a table.
    pub table_oid: Option<Scalar>,
    pub denies_table_oid: bool,
    /// If it is a table or a view, the type of its rows. Aliases do not rename their fields.
    pub row_type: Option<NamedType>,
    /// Its whole row is of a domain over that type.
    pub is_of_domain: bool,
    /// On the optional side of an outer join, a column that is null where it has no row.
    pub presence: Option<Scalar>,
}

impl Source {
    fn where_present(&self, value: Scalar) -> Scalar {
        match &self.presence {
            Some(presence) => presence.clone().only(value),
            None => value,
        }
    }
}

#[derive(Clone, Default)]
pub struct Scope {
    pub sources: Vec<Source>,
    /// The `WINDOW` clause.
    pub windows: Vec<pb::WindowDef>,
    /// The windows that have not been read yet, as written: without what they inherit.
    pub put_off_windows: Vec<pb::WindowDef>,
    /// The order of the only source, if it is a sorted subquery. PostgreSQL does not promise to
    /// keep it, but it does, and queries rely on that.
    pub order: Vec<SortKey>,
    /// While expressions are bound that may have to match a `GROUP BY` or a `DISTINCT`: the subqueries in
    /// them.
    pub subqueries: Option<Vec<KnownSubquery>>,
    /// Its aggregates in the subquery that is being bound, each with the column that stands for it there.
    pub lent: Vec<Named>,
    /// The columns of `USING` that are computed from those of a join's sides.
    pub merged: Vec<Named>,
}

pub fn find<'a>(
    fields: impl IntoIterator<Item = &'a Field>,
    name: &str,
) -> Result<Option<&'a Field>> {
    let mut matching = fields.into_iter().filter(|field| field.name == name);
    match (matching.next(), matching.next()) {
        (_, Some(_)) => {
            Err(SqlState::AMBIGUOUS_COLUMN
                .error(format!("column reference \"{name}\" is ambiguous")))
        }
        (found, None) => Ok(found),
    }
}

pub fn visible_fields(sources: &[Source]) -> impl Iterator<Item = &Field> {
    sources.iter().filter(|source| !source.joined).flat_map(|source| &source.fields)
}

impl Binder<'_> {
    /// A field's value, for a query that uses it.
    pub(super) fn read(&self, field: &Field) -> Result<Scalar> {
        self.check_granted(field).and_then(|()| field.check_usable()).map(|()| field.value.clone())
    }

    /// Naming a field takes the privilege, even if it is never scanned.
    pub(super) fn check_granted(&self, field: &Field) -> Result<()> {
        let denial = field.value.columns().iter().find_map(|it| self.denied_columns.get(&it.id));
        denial.cloned().map_or(Ok(()), Err)
    }

    /// The field that a column's name stands for, with or without its table's.
    pub(super) fn field_named(&self, table: &[&str], name: &str) -> Result<Option<&Field>> {
        if !table.is_empty() {
            return find(&self.source(table)?.fields, name);
        }
        let mut each = self.scopes.iter().rev().map(|it| find(visible_fields(&it.sources), name));
        each.find_map(Result::transpose).transpose()
    }

    pub(super) fn scope(&mut self) -> &mut Scope {
        if self.scopes.is_empty() {
            self.scopes.push(Scope::default());
        }
        let innermost = self.scopes.len() - 1;
        &mut self.scopes[innermost]
    }

    pub(super) fn column(&mut self, path: &[&str]) -> Result<Scalar> {
        let undefined = || {
            SqlState::UNDEFINED_COLUMN
                .error(format!("column \"{}\" does not exist", path.join(".")))
        };
        let (name, table) = path.split_last().ok_or_else(undefined)?;
        match self.field_named(table, name)? {
            Some(field) => self.read(field),
            None if let ("tableoid", Some(oid)) = (*name, self.table_oid(table)) => oid,
            None if ["ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"].contains(name) => {
                Err(Error::unsupported(format!("system column \"{name}\"")))
            }
            None if self.source(path).is_ok() => self.whole_row(path),
            None => Err(undefined()),
        }
    }

    fn table_oid(&self, path: &[&str]) -> Option<Result<Scalar>> {
        let source = match (path, &self.scopes.last()?.sources[..]) {
            ([], [only]) => only,
            ([], _) => return None,
            _ => self.source(path).ok()?,
        };
        // As a constant it would not tell which query an aggregate of it belongs to.
        let is_own = self.scopes.last()?.sources.iter().any(|own| std::ptr::eq(own, source));
        let oid = source.table_oid.clone().filter(|oid| is_own || oid.value().is_none())?;
        Some(match source.denies_table_oid {
            true => {
                Err(SqlState::INSUFFICIENT_PRIVILEGE.error("permission denied for column tableoid"))
            }
            false => Ok(source.where_present(oid)),
        })
    }

    pub(super) fn whole_row(&mut self, path: &[&str]) -> Result<Scalar> {
        let source = self.source(path)?;
        if let (true, [only]) = (source.is_scalar, &source.fields[..]) {
            return self.read(only);
        }
        let fields = source.fields.iter().map(|field| Ok((field.name.clone(), self.read(field)?)));
        let mut row = source.where_present(record(fields.collect::<Result<_>>()?));
        let (row_type, is_of_domain) = (source.row_type.clone(), source.is_of_domain);
        let domains = Vec::from_iter(source.fields.iter().map(|field| field.value.domain));
        self.note_row(&row.ty, domains.clone());
        if let Some(NamedType { kind: Kind::Composite { fields, .. }, .. }) = &row_type {
            let declared = PgType::Record(fields.clone());
            if declared != row.ty {
                self.note_row(&declared, domains);
                row = row.relabel(declared);
            }
        }
        self.row_types.extend(row_type.map(|it| (row.ty.clone(), PgType::Printed(it.into()))));
        Ok(row.of_domain(is_of_domain.then_some(super::domain::UNKNOWN_DOMAIN)))
    }

    /// A result column as the client gets it. A table's whole row is computed on as a record, and takes
    /// the table's type only here. It is known by its list of fields, which all copies of its type share.
    pub fn with_row_type(&self, value: Scalar) -> Result<Scalar> {
        match self.row_type_of(&value.ty) {
            Some(ty) => named_cast::to_row_type(value, ty),
            None => Ok(value),
        }
    }

    /// The table's type, if these are its whole rows or arrays of them.
    pub(super) fn row_type_of(&self, ty: &PgType) -> Option<&PgType> {
        let is_its_type = |(record, _): &&(PgType, PgType)| {
            super::domain::is_same_record(record, ty.element().unwrap_or(ty))
        };
        self.row_types.iter().find(is_its_type).map(|(_, named)| named)
    }

    /// For values that are to have one type. Tables' rows are all records here, but not to PostgreSQL.
    pub(super) fn check_one_row_type<'v>(
        &self,
        values: impl IntoIterator<Item = &'v Scalar>,
    ) -> Result<()> {
        let is_record = |ty: &&PgType| matches!(ty.element().unwrap_or(ty), PgType::Record(_));
        let records = Vec::from_iter(values.into_iter().map(|value| &value.ty).filter(is_record));
        if records.len() > 1 && records.iter().any(|ty| self.may_have_literal(ty)) {
            self.mixes_literal_rows.set(true);
        }
        let mut tables = records.into_iter().map(|ty| self.row_type_of(ty).map(PgType::oid));
        match tables.next() {
            Some(first) if tables.any(|table| table != first) => {
                Err(Error::unsupported("mixing a table's rows with other rows"))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn source(&self, path: &[&str]) -> Result<&Source> {
        let (name, schema) = (path.last().copied(), path.iter().rev().nth(1).copied());
        let is_meant = |s: &&Source| {
            s.name.as_deref() == name && (schema.is_none() || s.schema.as_deref() == schema)
        };
        let mut scopes =
            self.scopes.iter().rev().map(|scope| scope.sources.iter().filter(is_meant));
        let (found, is_ambiguous) =
            scopes.find_map(|mut all| Some((all.next()?, all.next().is_some()))).unzip();
        if is_ambiguous == Some(true) {
            let message = format!("table reference \"{}\" is ambiguous", path.join("."));
            return Err(SqlState::AMBIGUOUS_ALIAS.error(message));
        }
        found.ok_or_else(|| {
            SqlState::UNDEFINED_TABLE
                .error(format!("missing FROM-clause entry for table \"{}\"", path.join(".")))
        })
    }
}
