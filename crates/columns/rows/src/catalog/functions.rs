//! The bodies of users' functions in SQL, for a query node to put in the place of their calls.

use pgformat::catalog::{CatalogRow, Packed, PgProc, SqlSource};
use pgformat::relation::Oid;
use pgformat::view::{self, Unsupported};
use types::PgType;
use types::definitions::SqlBody;

use super::builder::Builder;
use super::views::{PSEUDO_TYPE, found};

type Result<T = String> = std::result::Result<T, Unsupported>;

const DOMAIN: u8 = b'd';
/// `IN` and `INOUT`.
const PARAMETER_MODES: &[u8] = b"ib";
/// `OUT`, `INOUT` and `TABLE`.
const RESULT_MODES: &[u8] = b"obt";

impl Builder<'_, '_> {
    pub fn sql_body(&self, row: &PgProc) -> Result<SqlBody> {
        let source = found(self.sql_source(row))?;
        let builtins = self.builtin_functions().filter(|it| it.name == row.name);
        let namesakes = Vec::from_iter(builtins.map(|it| &it.argument_types));
        found((!namesakes.contains(&&row.argument_types)).then_some(()))?;

        let search_path = match &self.texts(&source.settings)?[..] {
            [] => None,
            [only] => Some(found(only.strip_prefix("search_path="))?.to_owned()),
            _ => return found(None),
        };
        let names = self.texts(&source.names)?;
        let name = |place| names.get(place).cloned().unwrap_or_default();
        let has_mode =
            |place, modes: &[u8]| modes.contains(source.modes.get(place).unwrap_or(&b'i'));
        let results = (0..source.all_types.len()).filter(|place| has_mode(*place, RESULT_MODES));
        let result = |place: usize| Ok((name(place), self.plain_type(source.all_types[place])?));
        let mut results: Vec<(String, _)> = results.map(result).collect::<Result<_>>()?;
        let (result_name, result) = match results.len() {
            0 => (String::new(), self.plain_type(source.result_type)?),
            1 => results.remove(0),
            _ if results.iter().any(|(name, _)| name.is_empty()) => return found(None),
            _ => (String::new(), PgType::Record(results.into())),
        };
        let written = |tree, write: fn(&str, &dyn view::Names, usize) -> Result| {
            self.short_sql::<PgProc>(tree, |tree, bytes_max| write(tree, self, bytes_max))
        };
        let defaults = source.defaults.as_ref().map(|list| written(list, view::defaults_to_sql));
        let parameters = (0..names.len()).filter(|place| has_mode(*place, PARAMETER_MODES));
        Ok(SqlBody {
            sql: match &source.tree {
                Some(tree) => written(tree, view::body_to_sql)?,
                None => {
                    found(String::from_utf8(self.paid_for(found(source.text.as_ref())?)?).ok())?
                }
            },
            is_resolved: source.tree.is_some(),
            parameter_names: parameters.map(name).collect(),
            defaults: defaults.transpose()?.unwrap_or_default(),
            result,
            result_name: Some(result_name).filter(|name| !name.is_empty()),
            returns_set: source.returns_set,
            is_strict: source.is_strict,
            has_builtin_namesake: !namesakes.is_empty(),
            definer: row.is_security_definer.then_some(row.owner),
            search_path,
        })
    }

    /// `None` unless the types of a call's arguments tell this function from all others of its name.
    pub fn sql_source<'r>(&self, row: &'r PgProc) -> Option<&'r SqlSource> {
        let source = row.source.as_deref()?;
        let is_hidden = row.namespace == super::views::PG_CATALOG;
        (!is_hidden && row.argument_types.iter().all(|oid| self.is_plain(*oid))).then_some(source)
    }

    /// As [`Builder::sql`], but no longer than the tree, which is what the primary counts for it.
    pub fn short_sql<R: CatalogRow>(
        &self,
        tree: &Packed,
        write: impl FnOnce(&str, usize) -> Result,
    ) -> Result {
        let sql = self.sql::<R>(tree, write)?;
        let too_long = || Unsupported("a constant that prints very long".into());
        (sql.len() <= tree.plain_bytes()).then_some(sql).ok_or_else(too_long)
    }

    fn is_plain(&self, oid: Oid) -> bool {
        let row = self.type_row(self.element(oid).unwrap_or(oid));
        row.is_some_and(|it| ![PSEUDO_TYPE, DOMAIN].contains(&it.kind))
    }

    fn plain_type(&self, oid: Oid) -> Result<PgType> {
        self.begin_column();
        let described = self.is_plain(oid).then(|| self.describe(oid, -1)).flatten();
        found(described.map(|(_, ty)| ty))
    }

    fn texts(&self, array: &Option<Packed>) -> Result<Vec<String>> {
        array.as_ref().map_or(Ok(vec![]), |it| found(Packed::texts(&self.paid_for(it)?).ok()))
    }

    fn paid_for(&self, value: &Packed) -> Result<Vec<u8>> {
        self.spend(value.plain_bytes())?;
        self.unpack::<PgProc>(value)
    }
}
