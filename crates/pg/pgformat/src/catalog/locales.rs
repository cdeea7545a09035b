//! The columns that say how a collation or a database orders text.

use super::Row;
use crate::heap::Malformed;

const BUILT_IN_PROVIDER: u8 = b'b';

/// Of a collation or a database.
#[derive(PartialEq)]
pub struct Locales {
    pub collate: String,
    pub ctype: String,
    /// If there is one, ICU is used in place of the C library.
    pub icu: Option<String>,
    /// Likewise, for PostgreSQL's own provider.
    pub built_in: Option<String>,
    pub version: Option<String>,
}

pub(super) struct LocaleColumns {
    collate: &'static str,
    ctype: &'static str,
    /// The first name is 15's, which has no other provider that needs a locale.
    locale: [&'static str; 2],
    icu_rules: &'static str,
    version: &'static str,
}

impl LocaleColumns {
    pub const OF_COLLATION: LocaleColumns = LocaleColumns {
        collate: "collcollate",
        ctype: "collctype",
        locale: ["colliculocale", "colllocale"],
        icu_rules: "collicurules",
        version: "collversion",
    };

    pub const OF_DATABASE: LocaleColumns = LocaleColumns {
        collate: "datcollate",
        ctype: "datctype",
        locale: ["daticulocale", "datlocale"],
        icu_rules: "daticurules",
        version: "datcollversion",
    };
}

impl Locales {
    pub(super) fn read<E: From<Malformed>>(
        row: &mut Row<E>,
        provider: u8,
        columns: &LocaleColumns,
    ) -> Result<Self, E> {
        let (collate, ctype) = (row.text(columns.collate)?, row.text(columns.ctype)?);
        let [old_name, new_name] = columns.locale;
        let locale = row.text(if row.has(old_name) { old_name } else { new_name })?;
        let has_rules = row.has(columns.icu_rules) && row.packed(columns.icu_rules)?.is_some();
        let version = row.text(columns.version)?;
        let (Ok(collate), Ok(ctype), Ok(locale), Ok(version)) = (collate, ctype, locale, version)
        else {
            return Ok(Locales::unknown("one whose name or version is too long"));
        };
        Ok(match (provider, locale) {
            (BUILT_IN_PROVIDER, Some(locale)) if locale == "C" => Locales::of_c_library(locale),
            _ if has_rules => Locales::unknown("one with ICU rules of its own"),
            (_, locale) => {
                let (collate, ctype) = (collate.unwrap_or_default(), ctype.unwrap_or_default());
                let (icu, built_in) =
                    if provider == BUILT_IN_PROVIDER { (None, locale) } else { (locale, None) };
                Locales { collate, ctype, icu, built_in, version }
            }
        })
    }

    /// The C library has no such locale, so whatever needs the collation is refused.
    fn unknown(description: &str) -> Locales {
        Locales::of_c_library(format!("({description})"))
    }

    fn of_c_library(name: String) -> Locales {
        Locales { collate: name.clone(), ctype: name, icu: None, built_in: None, version: None }
    }
}
