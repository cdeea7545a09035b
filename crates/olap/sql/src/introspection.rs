//! Tells a query about the system catalogs, such as psql's `\d`, from one about tables.
//!
//! Only PostgreSQL itself answers the first kind exactly. This finds what such a query names, for a
//! caller who has a PostgreSQL to ask.

use std::collections::BTreeSet;

use serde_json::Value as Json;

use crate::Query;

const SYSTEM_SCHEMAS: [&str; 2] = ["pg_catalog", "information_schema"];

/// A query that names some system catalog, and no table in another schema.
#[derive(Debug, Default)]
pub struct Introspection {
    /// Without their schemas, as are all names here.
    pub relations: BTreeSet<String>,
    /// The relations that were named without one. A table on the search path may be meant instead.
    pub unqualified: BTreeSet<String>,
    pub functions: BTreeSet<String>,
    /// Those that are written or that syntax stands for, with `::` for a cast.
    pub operators: BTreeSet<String>,
    /// Names after a dot. PostgreSQL takes `x.f` for `f(x)` if `x` has no such column.
    pub attributes: BTreeSet<String>,
    pub names_system_schema: bool,
}

#[derive(Default)]
struct Search {
    found: Introspection,
    common_tables: BTreeSet<String>,
    /// Those that have no schema, and are not a catalog's.
    other_relations: BTreeSet<String>,
    names_catalogs: bool,
    names_other_schemas: bool,
}

impl Query {
    /// All that it names, without their schemas.
    pub fn relations(&self) -> BTreeSet<String> {
        let mut search = Search::default();
        serde_json::to_value(self.tree()).iter().for_each(|json| search.visit(json));
        search.found.relations
    }

    pub fn as_introspection(&self) -> Option<Introspection> {
        // As JSON, because that way no kind of node can be overlooked.
        let mut search = Search::default();
        let json = serde_json::to_value(self.tree()).ok()?;
        search.visit(&json);
        let is_closed = search.other_relations.is_subset(&search.common_tables);
        if !search.names_catalogs || search.names_other_schemas || !is_closed {
            return None;
        }
        let names_system_schema = names_system_schema(&json);
        Some(Introspection { names_system_schema, ..search.found })
    }
}

/// Whether it names `pg_catalog`. SQL's own syntax, such as `integer` or `EXTRACT`, does so too.
pub(crate) fn has_system_schema(tree: &impl serde::Serialize) -> bool {
    serde_json::to_value(tree).map_or(true, |tree| names_system_schema(&tree))
}

fn names_system_schema(node: &Json) -> bool {
    match node {
        // A type's name with no place in the text was not written by the user.
        Json::Object(_) if node["names"].is_array() && node["location"] == 0 => false,
        Json::Object(fields) => {
            node["schemaname"] == "pg_catalog" || fields.values().any(names_system_schema)
        }
        Json::Array(items) => {
            matches!(words(node)[..], [.., "pg_catalog", _])
                || items.iter().any(names_system_schema)
        }
        _ => false,
    }
}

impl Search {
    fn visit(&mut self, node: &Json) {
        let fields = match node {
            Json::Object(fields) => fields,
            Json::Array(items) => return items.iter().for_each(|item| self.visit(item)),
            _ => return,
        };
        for (key, value) in fields {
            match (key.as_str(), value.as_str(), &words(value)[..]) {
                ("relname", Some(name), _) => self.relation(node["schemaname"].as_str(), name),
                ("ctename", Some(name), _) => drop(self.common_tables.insert(name.to_owned())),
                ("funcname", _, [schemas @ .., name]) => {
                    self.function(schemas.last().copied(), name)
                }
                ("name" | "oper_name" | "use_op", _, [.., name]) => self.operator(name),
                ("TypeCast", ..) => self.operator("::"),
                ("names", _, [.., ty]) => self.names_catalogs |= ty.starts_with("reg"),
                ("fields", _, [_, names @ ..]) | ("indirection", _, names) => {
                    self.found.attributes.extend(names.iter().map(|name| name.to_string()))
                }
                _ => {}
            }
            self.visit(value);
        }
    }

    fn relation(&mut self, schema: Option<&str>, name: &str) {
        match schema.unwrap_or_default() {
            "" if !name.starts_with("pg_") => drop(self.other_relations.insert(name.to_owned())),
            schema if schema.is_empty() || SYSTEM_SCHEMAS.contains(&schema) => {
                self.names_catalogs = true
            }
            _ => self.names_other_schemas = true,
        }
        self.found.unqualified.extend(schema.is_none_or(str::is_empty).then(|| name.to_owned()));
        self.found.relations.insert(name.to_owned());
    }

    fn operator(&mut self, name: &str) {
        let meant = if name.contains("BETWEEN") { &["<", "<=", ">", ">="][..] } else { &[name] };
        self.found.operators.extend(meant.iter().map(|it| it.to_string()));
    }

    fn function(&mut self, schema: Option<&str>, name: &str) {
        self.names_other_schemas |= schema.is_some_and(|schema| !SYSTEM_SCHEMAS.contains(&schema));
        self.names_catalogs |=
            ["pg_", "has_", "to_reg", "format_type"].iter().any(|it| name.starts_with(it))
                || name.ends_with("_description");
        self.found.functions.insert(name.to_owned());
    }
}

/// The words in a list of nodes.
fn words(list: &Json) -> Vec<&str> {
    let items = list.as_array().into_iter().flatten();
    items.filter_map(|item| item["node"]["String"]["sval"].as_str()).collect()
}

#[cfg(test)]
mod tests {
    use crate::{Statement, parse};

    fn names(sql: &str) -> Option<String> {
        let Some(Statement::Query(query)) = parse(sql).unwrap().pop() else { panic!("{sql}") };
        let found = query.as_introspection()?;
        let names = [found.relations, found.functions, found.attributes];
        Some(names.map(|names| Vec::from_iter(names).join(" ")).join("; "))
    }

    #[test]
    fn a_query_is_about_catalogs_only_if_it_names_nothing_else() {
        let nested = "WITH w AS (SELECT c.oid FROM pg_class c) SELECT (f(x)).g FROM w
                      ORDER BY (SELECT 1 FROM information_schema.tables)";
        assert_eq!(names(nested).unwrap(), "pg_class tables w; f; g oid");
        assert_eq!(names("SELECT 't'::regclass").unwrap(), "; ; ");
        for sql in [
            "SELECT f(1)",
            "SELECT FROM pg_class, t",
            "SELECT FROM pg_class WHERE EXISTS (TABLE public.pg_own)",
            "SELECT public.f() FROM pg_class",
            "WITH d AS (DELETE FROM t RETURNING *) SELECT FROM pg_class",
        ] {
            assert_eq!(names(sql), None, "{sql}");
        }
    }
}
