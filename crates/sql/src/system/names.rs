//! How objects are named in SQL, under a search path.

use std::sync::Arc;

use types::{EnumType, Interval, PgType};

use super::{KeyOutline, Outline, TableOutline};

/// The catalogs that tools name to say which kind of object a comment is on.
const CATALOG_OIDS: [(u32, &str); 5] = [
    (1247, "pg_type"),
    (1249, "pg_attribute"),
    (1259, "pg_class"),
    (2606, "pg_constraint"),
    (2615, "pg_namespace"),
];

pub struct Names<'a> {
    pub outline: &'a Outline,
    pub search_path: Vec<&'a str>,
}

pub struct Object {
    pub oid: u32,
    pub schema: String,
    pub name: String,
    /// Whether its name alone finds it.
    pub is_visible: bool,
}

impl Object {
    pub fn qualified(&self) -> String {
        format!("{}.{}", quote_name(&self.schema), quote_name(&self.name))
    }

    fn shortest(&self) -> String {
        if self.is_visible { quote_name(&self.name) } else { self.qualified() }
    }
}

impl Names<'_> {
    fn objects<'n>(&self, all: impl Iterator<Item = (u32, &'n str, String)>) -> Vec<Object> {
        let all: Vec<_> = all.collect();
        let taken: std::collections::HashSet<(&str, &str)> =
            all.iter().map(|(_, schema, name)| (*schema, name.as_str())).collect();
        let object = |(oid, schema, name): &(u32, &str, String)| {
            let first = self.search_path.iter().find(|schema| taken.contains(&(schema, name)));
            Object {
                oid: *oid,
                schema: (*schema).to_owned(),
                name: name.clone(),
                is_visible: first == Some(schema),
            }
        };
        all.iter().map(object).collect()
    }

    pub fn relations(&self) -> Vec<Object> {
        let own = self.outline.tables.iter().flat_map(|table| {
            let index = table.primary_key.as_ref().map(|key| (key.oid, &key.name));
            let both = [(table.identity.oid, &table.identity.name)].into_iter().chain(index);
            both.map(|(oid, name)| (oid, table.schema.as_str(), name.clone()))
        });
        self.objects(
            CATALOG_OIDS
                .into_iter()
                .map(|(oid, name)| (oid, "pg_catalog", name.to_owned()))
                .chain(own),
        )
    }

    pub fn types(&self) -> Vec<Object> {
        self.objects(
            self.outline
                .types()
                .into_iter()
                .map(|(ty, schema)| (ty.oid(), schema, ty.catalog_name())),
        )
    }

    /// `regclass`, `regtype` or `regnamespace`: like an enum, an oid that prints as a name.
    pub fn alias_type(&self, name: &str) -> Option<PgType> {
        let ((oid, array_oid), mut labels): (_, Vec<_>) = match name {
            "regclass" => {
                ((2205, 2210), self.relations().iter().map(|it| (it.oid, it.shortest())).collect())
            }
            "regtype" => (
                (2206, 2211),
                self.outline.types().iter().map(|(ty, _)| (ty.oid(), ty.to_string())).collect(),
            ),
            "regnamespace" => (
                (4089, 4090),
                self.outline.schemas.iter().map(|it| (it.oid, quote_name(&it.name))).collect(),
            ),
            _ => return None,
        };
        labels.push((0, "-".to_owned()));
        labels.sort();
        Some(PgType::Enum(Arc::new(EnumType { oid, array_oid, name: name.to_owned(), labels })))
    }

    /// The index's and the constraint's definitions, for each primary key.
    pub fn keys(&self) -> Vec<(u32, String, String)> {
        let relations = self.relations();
        let define = |table: &TableOutline, key: &KeyOutline| {
            let columns = key
                .columns
                .iter()
                .filter_map(|number| table.columns.iter().find(|it| it.number == *number));
            let columns =
                columns.map(|column| quote_name(&column.name)).collect::<Vec<_>>().join(", ");
            let on = relations.iter().find(|it| it.oid == table.identity.oid)?.shortest();
            let index = format!(
                "CREATE UNIQUE INDEX {} ON {on} USING btree ({columns})",
                quote_name(&key.name)
            );
            Some((key.oid, index, format!("PRIMARY KEY ({columns})")))
        };
        self.outline
            .tables
            .iter()
            .filter_map(|table| define(table, table.primary_key.as_ref()?))
            .collect()
    }
}

/// `quote_ident`.
pub fn quote_name(name: &str) -> String {
    let is_plain = name.starts_with(|c: char| c.is_ascii_lowercase() || c == '_')
        && name.chars().all(|c| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '_');
    let is_reserved = || {
        use pg_query::protobuf::KeywordKind::{NoKeyword, UnreservedKeyword};
        let tokens = pg_query::scan(name).map(|scanned| scanned.tokens).unwrap_or_default();
        tokens.iter().any(|token| !matches!(token.keyword_kind(), NoKeyword | UnreservedKeyword))
    };
    if is_plain && !is_reserved() {
        name.to_owned()
    } else {
        format!("\"{}\"", name.replace('"', "\"\""))
    }
}

/// A type's name with its modifier.
pub fn format_type(ty: &PgType) -> String {
    match ty {
        PgType::Array(array) => format!("{}[]", format_type(&array.element)),
        PgType::Numeric(Some(shape)) => format!("numeric({},{})", shape.precision, shape.scale),
        PgType::Varchar(Some(length)) | PgType::Bpchar(Some(length)) => format!("{ty}({length})"),
        PgType::Bpchar(None) => "bpchar".to_owned(),
        PgType::Time(Some(digits))
        | PgType::TimeTz(Some(digits))
        | PgType::Timestamp(Some(digits))
        | PgType::Timestamptz(Some(digits)) => {
            ty.to_string().replacen(' ', &format!("({digits}) "), 1)
        }
        PgType::Interval(Some(modifier)) => {
            use Interval as I;
            let all = [
                (I::YEAR, "year"),
                (I::MONTH, "month"),
                (I::DAY, "day"),
                (I::HOUR, "hour"),
                (I::MINUTE, "minute"),
                (I::SECOND, "second"),
            ];
            let named: Vec<&str> = all
                .iter()
                .filter(|(bit, _)| modifier >> 16 & bit != 0)
                .map(|(_, name)| *name)
                .collect();
            let fields = match named[..] {
                [only] => format!(" {only}"),
                [first, .., last] if named.len() < all.len() => format!(" {first} to {last}"),
                _ => String::new(),
            };
            match modifier & 0xffff {
                I::FULL_PRECISION => format!("interval{fields}"),
                digits => format!("interval{fields}({digits})"),
            }
        }
        PgType::Enum(it) => quote_name(&it.name),
        _ => ty.to_string(),
    }
}
