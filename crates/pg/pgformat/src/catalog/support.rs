//! The catalogs that say which functions do the work of an aggregate or an operator class.

use super::{CatalogRow, Row};
use crate::heap::Malformed;
use crate::relation::Oid;

#[derive(PartialEq)]
pub struct PgAggregate {
    pub function: Oid,
    /// The function that makes one value of two, if the aggregate does nothing else.
    pub only_step: Option<Oid>,
    /// Its result is the first value in this operator's order. 0 if there is none.
    pub sort_operator: Oid,
}

impl CatalogRow for PgAggregate {
    const NAME: &str = "pg_aggregate";
    const RELATION: Oid = 2600;

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        let (function, step) = (row.oid("aggfnoid")?, row.oid("aggtransfn")?);
        let is_plain = row.oid("aggfinalfn")? == 0
            && [0, step].contains(&row.oid("aggcombinefn")?)
            && row.oid("aggmtransfn")? == 0;
        let sort_operator = row.oid("aggsortop")?;
        let only_step = (is_plain && row.packed("agginitval")?.is_none()).then_some(step);
        Ok(PgAggregate { function, only_step, sort_operator })
    }
}

#[derive(PartialEq)]
pub struct PgOpClass {
    pub oid: Oid,
    pub method: Oid,
    pub family: Oid,
    pub input_type: Oid,
    pub is_default: bool,
}

impl CatalogRow for PgOpClass {
    const NAME: &str = "pg_opclass";
    const RELATION: Oid = 2616;

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        Ok(PgOpClass {
            oid: row.oid("oid")?,
            method: row.oid("opcmethod")?,
            family: row.oid("opcfamily")?,
            input_type: row.oid("opcintype")?,
            is_default: row.bool("opcdefault")?,
        })
    }
}

#[derive(PartialEq)]
pub struct PgAmProc {
    pub family: Oid,
    pub operand_types: [Oid; 2],
    pub number: i16,
    pub function: Oid,
}

impl CatalogRow for PgAmProc {
    const NAME: &str = "pg_amproc";
    const RELATION: Oid = 2603;

    fn read<E: From<Malformed>>(row: &mut Row<E>) -> Result<Self, E> {
        Ok(PgAmProc {
            family: row.oid("amprocfamily")?,
            operand_types: [row.oid("amproclefttype")?, row.oid("amprocrighttype")?],
            number: row.int2("amprocnum")?,
            function: row.oid("amproc")?,
        })
    }
}
