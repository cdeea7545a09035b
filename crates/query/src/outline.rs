//! A database as the system catalogs of the analytic endpoint describe it.

use rows::{Catalog, Column, Database, Table, TableKind};
use sql::{ColumnOutline, KeyOutline, Outline, Owned, TableOutline};

pub fn outline(catalog: &Catalog, database: &Database) -> Outline {
    Outline {
        roles: catalog.roles.all().map(|role| (role.oid, role.name.clone())).collect(),
        databases: catalog.databases.values().map(|it| owned(it.oid, &it.name, it.owner)).collect(),
        schemas: database.schemas.values().map(|it| owned(it.oid, &it.name, it.owner)).collect(),
        tables: database.tables.values().map(|it| table(it)).collect(),
    }
}

fn owned(oid: u32, name: &str, owner: u32) -> Owned {
    Owned { oid, name: name.to_owned(), owner }
}

fn table(table: &Table) -> TableOutline {
    let column = |it: &Column| ColumnOutline {
        number: it.number,
        name: it.name.clone(),
        ty: it.pg_type.clone(),
        not_null: it.not_null,
    };
    let key = table.indexes.iter().find(|index| index.is_primary);
    TableOutline {
        identity: owned(table.id.oid, &table.name, table.access.owner),
        schema: table.schema.clone(),
        kind: match table.kind {
            TableKind::Table | TableKind::Unavailable(_) => 'r',
            TableKind::MaterializedView => 'm',
            TableKind::Partitioned => 'p',
            TableKind::View(_) => 'v',
        },
        is_partition: table.is_partition,
        children: table.children.clone(),
        columns: table.columns.iter().map(column).collect(),
        primary_key: key.map(|it| KeyOutline {
            oid: it.oid,
            name: it.name.clone(),
            columns: it.key.clone(),
        }),
    }
}
