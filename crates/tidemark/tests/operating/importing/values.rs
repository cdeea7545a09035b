//! Values that their text does not bring back.

use testkit::{Cluster, Ports, psql};

use super::{PASSWORD, stock_source, with_database};

#[tokio::test]
async fn an_xml_value_keeps_its_declaration_and_its_first_newline() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    let script = r#"CREATE ROLE app; CREATE DATABASE shop OWNER app; \connect shop
        SET ROLE app; CREATE DOMAIN page AS xml; CREATE DOMAIN cover AS page;
        CREATE TABLE note (n bigint, "a b" xml, cover cover, list xml[], again xml GENERATED ALWAYS AS ("a b") STORED);
        INSERT INTO note SELECT n, x, x, array_fill(x, '{2}', '{0}') FROM unnest(ARRAY[
            E'\n<a/>', E'<?xml version="1.0" encoding="UTF-8"?>\n<a>é</a>', '', NULL]::xml[]) WITH ORDINALITY it (x, n);
        RESET ROLE; CREATE TABLE plain AS SELECT n, "a b" FROM note; CREATE MATERIALIZED VIEW kept AS TABLE plain"#;
    psql(&source, script).await;
    let (shop, copy) = (with_database(&source, "shop"), with_database(&cluster.url(), "shop"));
    cluster.tidemark(&["import", &shop]).await;
    let stored = r#"SELECT n, "a b"::text, cover::text, list::text[], again::text FROM note ORDER BY n;
        SELECT n, "a b"::text FROM (TABLE plain UNION ALL TABLE kept) it ORDER BY n"#;
    assert_eq!(psql(&copy, stored).await, psql(&shop, stored).await);
}

#[tokio::test]
async fn each_column_with_a_value_that_would_change_is_named() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    let script = r"CREATE ROLE app; CREATE ROLE auditor LOGIN PASSWORD 'p' IN ROLE pg_read_all_data;
        CREATE DATABASE shop OWNER app; \connect shop
        CREATE EXTENSION seg; CREATE EXTENSION isn; SET ROLE app;
        CREATE DOMAIN page AS xml; CREATE TYPE letter AS (n int, pages page[]); CREATE TYPE segrange AS RANGE (subtype = seg);
        CREATE TABLE odd (letters letter[], query tsquery, size seg, sizes segmultirange, book isbn);
        INSERT INTO odd VALUES (ARRAY[(1, '{<a/>,NULL}')::letter, NULL], 'a & b', '1.5', '{[1,2]}', '0-393-04002-X');
        RESET ROLE; CREATE TABLE sound AS TABLE odd;
        INSERT INTO odd VALUES (ARRAY[(1, ARRAY[E'\n<a/>'::page])::letter], 'a & (b & c)', '1.2345678', '{[1,2.3456789]}');
        ALTER DOMAIN page ADD CHECK (lo_export(1, 'it fails whoever runs it') > 0) NOT VALID";
    psql(&source, script).await;
    let shop = with_database(&source, "shop");
    let said = cluster.try_tidemark(&["import", &shop]).await.unwrap_err();
    let columns = "public.odd.letters, public.odd.query, public.odd.size, public.odd.sizes";
    assert!(said.contains(&format!("in these columns: {columns};")), "{said}");

    psql(&shop, "DELETE FROM odd WHERE book IS NULL").await;
    let as_auditor = shop.replace(&format!("postgres:{PASSWORD}"), "auditor:p");
    let said = cluster.try_tidemark(&["import", &as_auditor]).await.unwrap_err();
    assert!(said.contains("public.odd.letters may change"), "{said}");
    cluster.tidemark(&["import", &shop]).await;
}

#[tokio::test]
async fn an_heir_whose_columns_change_places_is_named_and_swaps_no_fields() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    let script = r"CREATE DATABASE shop; \connect shop
        CREATE TABLE parent (); CREATE TABLE heir (debit int) INHERITS (parent); ALTER TABLE parent ADD credit int;
        CREATE TABLE younger (debit int) INHERITS (parent);
        CREATE TABLE audit AS SELECT ARRAY[(1, 2)::heir] AS old, (1, 2)::younger AS new";
    psql(&source, script).await;
    let shop = with_database(&source, "shop");
    let said = cluster.try_tidemark(&["import", &shop]).await.unwrap_err();
    assert!(said.contains("public.audit.old holds rows of public.heir"), "{said}");

    psql(&shop, "ALTER TABLE audit DROP old").await;
    let import = cluster.command(&["import", &shop]).output().await.unwrap();
    let said = String::from_utf8_lossy(&import.stderr);
    assert!(import.status.success() && said.contains("The columns of public.heir"), "{said}");
}
