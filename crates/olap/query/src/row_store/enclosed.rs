//! The row store cannot write, so a query takes its temporary tables along, as `WITH` queries.

use itertools::Itertools;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use sql::{SYSTEM_COLUMNS, TableColumn};
use types::named::Kind;
use types::named::is_more_than_its_text;
use types::{Array, Definitions, Error, PgType, Result, Value, Zone, text};

use super::Request;
use crate::temporary::Temporary;

/// Of one table in memory. PostgreSQL keeps several copies of its text.
const BYTES_MAX: usize = 8 << 20;

impl Request {
    /// One for each that the query names.
    pub(super) fn enclosed_tables(&self, with_rows: bool) -> Result<Vec<String>> {
        if self.tables.temporaries.count() == 0 {
            return Ok(vec![]);
        }
        let enclose = |name: String| {
            let table =
                self.tables.open_temporary(&name, self.tables.temporary("", &name, &self.session)?);
            Some(
                table.and_then(|it| {
                    self.enclosed(&name, &if with_rows { it } else { it.emptied() })
                }),
            )
        };
        let all: Vec<_> = self.query.relations().into_iter().filter_map(enclose).try_collect()?;
        if !all.is_empty() {
            self.check_system_columns_are_qualified()?;
        }
        Ok(all)
    }

    /// A table that is enclosed has none, so in a subquery a bare name would mean the outer table's.
    fn check_system_columns_are_qualified(&self) -> Result<()> {
        match self.query.bare_columns().iter().find(|it| SYSTEM_COLUMNS.contains(&it.as_str())) {
            None => Ok(()),
            Some(name) => Err(Error::unsupported(format!(
                "{name} without its table's name, in a query on a temporary table,"
            ))),
        }
    }

    /// As a type or a `regclass`, the name of a temporary table would mean a lasting one there.
    pub(super) fn check_nothing_hidden(&self) -> Result<()> {
        if self.tables.temporaries.count() == 0 {
            return Ok(());
        }
        let text = self.query.words();
        // One that is enclosed has none, so in a subquery the name would mean the outer table's.
        if text.contains("tableoid") {
            return Err(Error::unsupported("tableoid in this query, beside temporary tables,"));
        }
        for table in self.tables.hidden_by_temporaries() {
            let is_on_path = self.session.search_path.contains(&table.schema);
            if is_on_path && places_of(&table.name.to_lowercase(), &text).next().is_some() {
                let name = &table.name;
                return Err(Error::unsupported(format!(
                    "this query, while a temporary table hides \"{name}\","
                )));
            }
        }
        Ok(())
    }

    fn enclosed(&self, name: &str, table: &Temporary) -> Result<String> {
        let refusal = |what| {
            Error::unsupported(format!(
                "a query that needs both the row store and {what} \"{name}\""
            ))
        };
        if table.bytes() > BYTES_MAX {
            return Err(refusal("so large a temporary table as"));
        }
        let (texts, zone) = (PgType::Text.array().ok_or_else(|| refusal(""))?, self.plain_zone());
        let negative_nan = || Value::Text("-NaN".to_owned());
        let (mut outputs, mut arrays) = (vec![], vec![]);
        for (place, column) in table.shape.columns.iter().enumerate() {
            let ty = type_name(column, sql::Catalog::definitions(&self.tables));
            let ty = ty.ok_or_else(|| refusal("the types or collations of"))?;
            outputs.push(format!("CAST(c{place} AS {ty}) AS {}", escape_identifier(&column.name)));
            let printed = table.values(place).map(|value| match value? {
                Value::Null => Ok(Value::Null),
                // Arithmetic makes this one, and PostgreSQL reads its sign.
                Value::Float4(it) if (-it).to_bits() == f32::NAN.to_bits() => Ok(negative_nan()),
                Value::Float8(it) if (-it).to_bits() == f64::NAN.to_bits() => Ok(negative_nan()),
                value if is_more_than_its_text(&value) => Err(refusal("the bits of a NaN in")),
                value => text::to_string(&value, &column.ty, &zone).map(Value::Text),
            });
            let array =
                text::to_string(&Value::Array(Array::list(printed.try_collect()?)), &texts, &zone)?;
            arrays
                .push(format!("pg_catalog.unnest({}::pg_catalog.text[])", escape_literal(&array)));
        }
        Ok(format!(
            "{} AS MATERIALIZED (SELECT {} FROM ROWS FROM ({}) own ({}))",
            escape_identifier(name),
            outputs.join(", "),
            arrays.join(", "),
            (0..arrays.len()).map(|place| format!("c{place}")).join(", ")
        ))
    }

    /// What is printed so reads the same under any settings.
    pub(super) fn plain_zone(&self) -> Zone {
        let mut zone = Zone::utc();
        zone.style.version = self.session.zone.style.version;
        zone
    }
}

/// Where it is a whole word.
fn places_of(name: &str, text: &str) -> impl Iterator<Item = usize> {
    let is_in_word = |it: char| it.is_alphanumeric() || it == '_';
    text.match_indices(name).map(|(at, _)| at).filter(move |&at| {
        !text[..at].ends_with(is_in_word) && !text[at + name.len()..].starts_with(is_in_word)
    })
}

fn type_name(column: &TableColumn, known: &Definitions) -> Option<String> {
    let ty = column.ty.element().unwrap_or(&column.ty);
    let has_own_cast =
        known.casts.values().any(|it| [ty.oid(), column.ty.oid()].contains(&it.target));
    if has_own_cast || column.domain.is_some() || column.collation.is_some() {
        return None;
    }
    let name = match (ty, ty.kind()) {
        (PgType::Enum(_), _) | (_, Kind::CaseInsensitive) => {
            let own = known.types.get(&ty.oid())?;
            format!("{}.{}", escape_identifier(&own.schema), escape_identifier(&own.name))
        }
        _ => format!("pg_catalog.\"{}\"", ty.catalog_name()?),
    };
    Some(name + &ty.written_modifier()? + if column.ty.element().is_some() { "[]" } else { "" })
}
