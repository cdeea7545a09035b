//! Reduces many of the source's transactions to what they change in the end.
//!
//! They become one transaction of the copy, so nobody sees what lies between. A row that is updated often is then
//! written once, and a table takes all its deletes, then its updates, and then its inserts, each in one statement.
//!
//! That order breaks no unique index, since a delete only makes room and an insert only takes it. So in a table
//! with a second such index, updates keep their order, and only one that leaves its columns alone joins an earlier one.

use std::collections::{BTreeMap, HashMap};
use std::mem::take;

use anyhow::Result;

use super::ahead::Lookups;
use super::changed::{Changed, key_of};
use super::messages::{Change, Row, Value, Verb, Write};
use super::statements::Script;
use super::tables::Table;

/// The more rows a batch has yet to commit, the longer the search for a new row's place takes.
const PARTS_READ_AHEAD: u32 = 4;

pub struct Batch<'a> {
    script: Script,
    nets: BTreeMap<u32, Net<'a>>,
    lookups: Lookups,
    changed: Changed<'a>,
    /// Each change is applied by itself, in the source's order. A check that reads another table can need that.
    is_in_order: bool,
    /// Of the changes since [`Batch::take`].
    pub bytes: usize,
    parts: u32,
}

/// What is yet to be done to one table.
struct Net<'a> {
    table: &'a Table,
    deletes: Vec<Row>,
    /// Inserts and updates. One that a delete has undone is gone.
    writes: Vec<Option<(Verb, Row)>>,
    /// Each key's place among those.
    places: HashMap<String, usize>,
}

impl<'a> Batch<'a> {
    pub fn new(is_in_order: bool, readers: usize) -> Batch<'a> {
        Batch {
            script: Script::default(),
            nets: BTreeMap::new(),
            lookups: Lookups::new(readers),
            changed: Changed::default(),
            is_in_order,
            bytes: 0,
            parts: 0,
        }
    }

    /// A table that is not among the `tables` is a new partition that was dropped before the copy had it.
    pub fn add(&mut self, tables: &'a HashMap<u32, Table>, write: Write) -> Result<()> {
        match (tables.get(&write.table()), write) {
            (Some(table), Write::Change(change)) => self.change(table, change),
            (Some(table), Write::Truncate(_)) => self.truncate(table),
            (None, _) => Ok(()),
        }
    }

    fn change(&mut self, table: &'a Table, mut change: Change) -> Result<()> {
        self.bytes += change.bytes();
        let key = key_of(table, change.old.as_ref().unwrap_or(&change.new), &[]);
        let new_key = match (change.verb, &change.old) {
            (Verb::Update, Some(old)) => Some(key_of(table, &change.new, old)),
            _ => None,
        };
        let new_key = new_key.filter(|it| *it != key);
        self.changed.add(table, change.verb, key.as_deref());
        if let Some(new_key) = &new_key {
            self.changed.add(table, Verb::Update, new_key.as_deref());
        }
        let is_plain = match change.verb {
            Verb::Insert => !table.columns.is_empty(),
            Verb::Delete => key.is_some(),
            Verb::Update => key.is_some() && new_key.is_none() && table.can_update(&change.new),
        };
        if self.is_in_order || !is_plain {
            self.flush(table.oid)?;
            return self.script.change(table, &change);
        }
        let verb = change.verb;
        let mut row = if verb == Verb::Delete { change.old.take() } else { Some(change.new) }
            .unwrap_or_default();
        // A column that was added later is null until then.
        row.resize(table.columns.len(), Value::Null);
        if let Some((verb, row)) = self.net(table).add(verb, row, key.as_ref()) {
            self.flush(table.oid)?;
            self.net(table).add(verb, row, key.as_ref());
        }
        Ok(())
    }

    fn truncate(&mut self, table: &'a Table) -> Result<()> {
        self.changed.truncate(table);
        self.flush(table.oid)?;
        self.script.truncate(table)
    }

    /// Gives the statements for the changes so far, and a script for each session that reads ahead.
    pub fn take(&mut self, is_last: bool) -> Result<(String, Vec<String>)> {
        for table in Vec::from_iter(self.nets.keys().copied()) {
            self.flush(table)?;
        }
        (self.bytes, self.parts) = (0, if is_last { 0 } else { self.parts + 1 });
        Ok((self.script.take() + &take(&mut self.changed).record(), self.lookups.take()))
    }

    fn net(&mut self, table: &'a Table) -> &mut Net<'a> {
        let empty = || Net { table, deletes: vec![], writes: vec![], places: HashMap::new() };
        self.nets.entry(table.oid).or_insert_with(empty)
    }

    fn flush(&mut self, table: u32) -> Result<()> {
        let Some(Net { table, deletes, writes, .. }) = self.nets.remove(&table) else {
            return Ok(());
        };
        let of = |wanted| {
            let rows = writes.iter().flatten().filter(move |(verb, _)| *verb == wanted);
            Vec::from_iter(rows.map(|(_, row)| row))
        };
        let (deletes, mut updates, inserts) =
            (Vec::from_iter(&deletes), of(Verb::Update), of(Verb::Insert));
        self.lookups.find(table, &[&deletes[..], &updates].concat());
        if self.parts < PARTS_READ_AHEAD {
            self.lookups.make_room(table, &inserts);
        }

        if !table.has_second_unique_index() {
            updates.sort_by(|one, other| unchanged(one).cmp(unchanged(other)));
        }
        self.script.change_all(table, Verb::Delete, &deletes)?;
        for alike in updates.chunk_by(|one, other| unchanged(one).eq(unchanged(other))) {
            self.script.change_all(table, Verb::Update, alike)?;
        }
        self.script.change_all(table, Verb::Insert, &inserts)
    }
}

fn unchanged(row: &Row) -> impl Iterator<Item = bool> {
    row.iter().map(|it| *it == Value::Unchanged)
}

impl Net<'_> {
    /// Gives the change back if the earlier ones must be applied first.
    fn add(&mut self, verb: Verb, row: Row, key: Option<&String>) -> Option<(Verb, Row)> {
        let place = key.and_then(|key| self.places.get(key)).copied();
        let earlier = place.and_then(|place| self.writes[place].as_mut());
        match (verb, earlier) {
            (Verb::Delete, None) => self.deletes.push(row),
            (_, None) => {
                self.places.extend(key.map(|key| (key.clone(), self.writes.len())));
                self.writes.push(Some((verb, row)));
            }
            (Verb::Update, Some((_, earlier))) if keeps_unique(self.table, earlier, &row) => {
                let given = earlier.iter_mut().zip(row).filter(|(_, it)| *it != Value::Unchanged);
                given.for_each(|(earlier, value)| *earlier = value);
            }
            (Verb::Delete, Some((earlier, _))) if !self.table.has_second_unique_index() => {
                self.deletes.extend((*earlier == Verb::Update).then_some(row));
                self.writes[place?] = None;
            }
            _ => return Some((verb, row)),
        }
        None
    }
}

fn keeps_unique(table: &Table, earlier: &Row, later: &Row) -> bool {
    let mut values = table.columns.iter().zip(earlier.iter().zip(later));
    values.all(|(column, (earlier, later))| {
        !column.is_unique || *later == Value::Unchanged || earlier == later
    })
}
