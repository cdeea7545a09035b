//! A table that a shard has found to differ from its pages is written anew from them.

use lake::{Cut, Table};
use node::admin::SpoiledTable;
use rows::TableId;

pub fn as_spoiled(TableId { database, oid }: TableId, table: &Table) -> SpoiledTable {
    SpoiledTable { database, oid, rewritten: table.rewritten.time() }
}

/// The table, unless the cut has it written anew since the find.
pub fn spoiled_in(cut: &Cut, find: &SpoiledTable) -> Option<TableId> {
    let id = TableId { database: find.database, oid: find.oid };
    (as_spoiled(id, cut.tables.get(&id)?) == *find).then_some(id)
}
