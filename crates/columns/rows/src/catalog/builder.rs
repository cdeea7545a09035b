//! Makes one object from the catalogs' rows, noting all that it looks up and paying for all that it makes.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use pgformat::catalog::{CatalogRow, FIRST_USER_OID, Packed, PgAttribute, PgClass, PgProc, PgType};
use pgformat::relation::Oid;
use pgformat::view::Unsupported;

use super::database::Rows;
use super::derived::Trace;
use super::scan::{Kept, Scanner};
use crate::Error;

/// What a column or a parameter may make besides, since it has taken room in the catalog itself.
const BYTES_PER_COLUMN: usize = 1024;

pub struct Builder<'a, 's> {
    pub database: Oid,
    pub owner: Cell<Oid>,
    /// What the constants of users' types in the expression at hand may still print as.
    pub constants_bytes_left: Cell<usize>,
    rows: &'a Rows,
    scanner: RefCell<&'a mut Scanner<'s>>,
    reads: RefCell<BTreeSet<Oid>>,
    attributes: RefCell<BTreeMap<Oid, Rc<[&'a PgAttribute]>>>,
    bytes_left: Cell<usize>,
    spent_bytes: Cell<usize>,
    is_cut_short: Cell<bool>,
    /// A page could not be had, so what is made is of no use.
    trouble: RefCell<Option<Error>>,
}

impl<'a, 's> Builder<'a, 's> {
    pub fn run<T>(
        rows: &'a Rows,
        scanner: &'a mut Scanner<'s>,
        bytes_max: usize,
        make: impl FnOnce(&Builder) -> T,
    ) -> Result<(T, Trace), Error> {
        let builder = Builder {
            database: scanner.database,
            owner: Cell::default(),
            constants_bytes_left: Cell::default(),
            rows,
            scanner: scanner.into(),
            reads: RefCell::default(),
            attributes: RefCell::default(),
            bytes_left: bytes_max.into(),
            spent_bytes: Cell::default(),
            is_cut_short: Cell::default(),
            trouble: RefCell::default(),
        };
        let object = make(&builder);
        let trace = Trace {
            owner: builder.owner.get(),
            reads: builder.reads.take(),
            spent_bytes: builder.spent_bytes.get(),
            is_cut_short: builder.is_cut_short.get(),
        };
        builder.trouble.take().map_or(Ok((object, trace)), Err)
    }

    pub fn has_infinite_intervals(&self) -> bool {
        self.scanner.borrow().state().version().formats().has_infinite_intervals
    }

    pub fn under<R: 'a>(
        &self,
        catalog: fn(&Rows) -> &Kept<R>,
        oid: Oid,
    ) -> impl Iterator<Item = &'a R> + use<'a, R> {
        self.reads.borrow_mut().extend((oid != 0).then_some(oid));
        catalog(self.rows).under(oid)
    }

    /// They last as long as the database, so no lookup need be noted.
    pub fn builtin_functions(&self) -> impl Iterator<Item = &'a PgProc> + use<'a> {
        self.rows.functions.all().take_while(|row| row.oid < FIRST_USER_OID)
    }

    pub fn class(&self, oid: Oid) -> Option<&'a PgClass> {
        self.under(|rows| &rows.classes, oid).next()
    }

    pub fn schema_name(&self, oid: Oid) -> Option<&'a str> {
        self.reads.borrow_mut().insert(oid);
        self.rows.schema(oid).map(|schema| &*schema.name)
    }

    pub fn type_row(&self, oid: Oid) -> Option<&'a PgType> {
        self.under(|rows| &rows.types, oid).find(|row| row.oid == oid)
    }

    /// With that of arrays of it. Both last as long as the relation, so no lookup need be noted.
    pub fn row_type(&self, class: &PgClass) -> [Oid; 2] {
        let row = self.rows.types.under(class.row_type).find(|row| row.oid == class.row_type);
        [class.row_type, row.map_or(0, |row| row.array)]
    }

    /// `None` unless it is an array type.
    pub fn element(&self, oid: Oid) -> Option<Oid> {
        self.under(|rows| &rows.types, oid).find(|row| row.array == oid).map(|row| row.oid)
    }

    /// In order, with the dropped ones and without the system's.
    pub fn attributes(&self, relation: Oid) -> Rc<[&'a PgAttribute]> {
        let read = || {
            let all = self.under(|rows| &rows.attributes, relation);
            let mut attributes = Vec::from_iter(all.filter(|it| it.number > 0));
            attributes.sort_by_key(|attribute| attribute.number);
            attributes.into()
        };
        self.attributes.borrow_mut().entry(relation).or_insert_with(read).clone()
    }

    pub fn bytes_left(&self) -> usize {
        self.bytes_left.get()
    }

    pub fn is_cut_short(&self) -> bool {
        self.is_cut_short.get()
    }

    pub fn begin_column(&self) {
        self.bytes_left.update(|left| left + BYTES_PER_COLUMN);
    }

    /// Comes before the work that it pays for.
    pub fn spend(&self, bytes: usize) -> Result<(), Unsupported> {
        let Some(left) = self.bytes_left().checked_sub(bytes) else {
            self.is_cut_short.set(true);
            return Err(Unsupported::too_large());
        };
        self.bytes_left.set(left);
        self.spent_bytes.update(|spent| spent + bytes);
        Ok(())
    }

    /// For work that was let have all that is left, and found it too little.
    pub fn exhaust(&self) -> Unsupported {
        self.spent_bytes.update(|spent| spent + self.bytes_left.take());
        self.is_cut_short.set(true);
        Unsupported::too_large()
    }

    /// The contents of a value from a row of `R`, which have been paid for.
    pub fn unpack<R: CatalogRow>(&self, value: &Packed) -> Result<Vec<u8>, Unsupported> {
        self.scanner.borrow_mut().unpack::<R>(value).map_err(|error| {
            let why = Unsupported(format!("a definition that cannot be read ({error})"));
            if matches!(error, Error::Source(_)) {
                self.trouble.replace(Some(error));
            }
            why
        })
    }

    /// As it is stored: the value in the rows that were written before the column was added.
    pub fn missing_value(&self, column: &PgAttribute) -> Result<Option<Vec<u8>>, Unsupported> {
        let Some(packed) = &column.missing else { return Ok(None) };
        self.spend(packed.plain_bytes())?;
        let array = self.unpack::<PgAttribute>(packed)?;
        Packed::only_element(&array, column.layout).map_err(|why| Unsupported(why.to_string()))
    }
}
