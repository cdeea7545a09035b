//! The simplest reader of the feed: it keeps every row in memory, as it came.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use base::Lsn;
use feed::{Diff, FeedClient, ReadAt, Request};
use rows::{Batch, Catalog, Changes, Cursor, HeapAddress, Table, TableId};
use testkit::{Cluster, patiently};
use types::disk::{Budget, Withheld};
use types::{PgType, Value, Zone};

use crate::contents::{Contents, Rows, TableName};

#[derive(Clone, Default)]
pub struct Mirror {
    pub cursor: Cursor,
    pub catalog: Arc<Catalog>,
    /// Of the difference that is being read.
    pub taken: Vec<Changes>,
    tables: BTreeMap<TableId, BTreeMap<HeapAddress, (Arc<Batch>, usize)>>,
}

impl Mirror {
    pub fn position(&self) -> Lsn {
        self.cursor.position().unwrap_or_default()
    }

    /// Returns how many rows came.
    pub async fn advance(&mut self, feed: &FeedClient, to: ReadAt) -> usize {
        let diff = self.begin(feed, to).await;
        let (target, behind) = (diff.target(), self.cursor.behind().clone());
        let mut born = self.finish(diff).await;
        for table in behind.into_keys().filter(|table| target.catalog.table(*table).is_some()) {
            let request = Request::only([table].into(), self.cursor.of(table), &target);
            let diff = patiently("a difference", feed.diff(request)).await.unwrap();
            let (own, rows) = self.take(diff).await;
            self.cursor.adopt(table, &own);
            born += rows;
        }
        born
    }

    pub async fn begin(&mut self, feed: &FeedClient, to: ReadAt) -> Diff {
        let diff = patiently("a difference", feed.diff(Request::new(self.cursor.clone(), to)));
        let diff = diff.await.unwrap();
        self.catalog = diff.catalog.clone();
        self.tables.retain(|id, _| diff.catalog.table(*id).is_some_and(|it| it.file().is_some()));
        diff
    }

    pub async fn finish(&mut self, diff: Diff) -> usize {
        let (cursor, born) = self.take(diff).await;
        self.cursor = cursor;
        born
    }

    /// Tables that are left behind keep the rows that they had.
    async fn take(&mut self, mut diff: Diff) -> (Cursor, usize) {
        let (mut all, reset) = (std::mem::take(&mut self.taken), diff.reset.clone());
        while let Some(changes) = patiently("a piece", diff.next()).await.unwrap() {
            all.push(changes);
        }
        let cursor = diff.into_cursor();
        let has_moved = |table: &TableId| !cursor.behind().contains_key(table);
        self.tables.extend(reset.into_iter().filter(has_moved).map(|id| (id, BTreeMap::new())));
        all.retain(|changes| has_moved(&changes.table));
        let born = all.iter().map(|changes| changes.born.len()).sum();
        all.into_iter().for_each(|changes| self.apply(changes));
        (cursor, born)
    }

    fn apply(&mut self, Changes { table, ended, born }: Changes) {
        let rows = self.tables.get_mut(&table).expect("a table begins with a reset");
        for address in ended {
            assert!(rows.remove(&address).is_some(), "{address} of {table} ended twice");
        }
        let born = Arc::new(born);
        for (row, &address) in born.addresses.values().iter().enumerate() {
            let address = HeapAddress::from_bits(address);
            let earlier = rows.insert(address, (born.clone(), row));
            assert!(earlier.is_none(), "{address} of {table} was born twice");
        }
    }

    pub async fn assert_same_as_row_store(&self, cluster: &Cluster) {
        assert_eq!(self.cursor.behind(), &BTreeMap::new());
        let row_store = cluster.rows_at(self.position()).await;
        let expected = Contents::with_addresses(&row_store.url).await;
        self.contents().assert_same_as(&expected, self.position());
    }

    pub fn contents(&self) -> Contents {
        let databases = &self.catalog.databases;
        let table = |table: &Arc<Table>| {
            let database = &databases[&table.id.database];
            let (schema, name) = (table.schema.clone(), table.name.clone());
            let name = TableName { database: database.name.clone(), schema, name };
            database.allows_connections.then(|| (name, self.rows(table)))
        };
        Contents(self.catalog.tables_with_rows().filter_map(table).collect())
    }

    fn rows(&self, table: &Table) -> Rows {
        let mut conformed = HashMap::new();
        let row = |(address, (batch, row)): (&HeapAddress, &(Arc<Batch>, usize))| {
            let batch = conformed
                .entry(Arc::as_ptr(batch))
                .or_insert_with(|| batch.conform(&table.columns).unwrap());
            let values = table.columns.iter().zip(batch.values.columns()).map(|(column, array)| {
                let whole = |it| column.whole_value(it, &mut Budget::new(1 << 30)).unwrap();
                let value = Withheld::at(array, *row).map_or_else(|| array.slice(*row, 1), whole);
                text(&Value::at(&value, 0, &column.pg_type).unwrap(), &column.pg_type)
            });
            std::iter::once(Some(address.to_string())).chain(values).collect()
        };
        let mut rows: Vec<Vec<_>> = self.tables[&table.id].iter().map(row).collect();
        rows.sort();
        let names = table.columns.iter().map(|column| column.name.clone());
        Rows { columns: std::iter::once("ctid".to_owned()).chain(names).collect(), rows }
    }
}

pub fn text(value: &Value, ty: &PgType) -> Option<String> {
    let print = || types::text::to_string(value, ty, &Zone::utc());
    (!value.is_null()).then(|| print().unwrap_or_else(|error| error.to_string()))
}
