//! Values that their text does not bring back.

use testkit::{Cluster, Ports, psql};

use super::{PASSWORD, dump, stock_source, with_database};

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
    assert!(said.contains("public.odd.book may change"), "{said}");
    cluster.tidemark(&["import", &shop]).await;

    psql(&shop, "ALTER TABLE odd DROP book").await;
    cluster.psql("CREATE DATABASE again").await;
    let said =
        cluster.try_tidemark(&["import", &as_auditor, "--database=again"]).await.unwrap_err();
    assert!(said.contains("public.odd.letters may change"), "{said}");
}

#[tokio::test]
async fn an_heir_keeps_the_order_of_its_columns() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    let script = r#"CREATE ROLE app; CREATE DATABASE shop OWNER app; \connect shop
        SET ROLE app; CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE parent (); CREATE TABLE other (m mood);
        CREATE TABLE heir (debit int NOT NULL, gone int, twice int GENERATED ALWAYS AS (2 * debit) STORED) INHERITS (parent, other);
        CREATE UNLOGGED TABLE "grand child" (s varchar(3) COLLATE "C" DEFAULT 'a') INHERITS (heir) WITH (fillfactor = 50);
        ALTER TABLE parent ADD credit int DEFAULT 7 CHECK (credit > 0), ADD note text, ADD half int GENERATED ALWAYS AS (credit / 2) STORED;
        ALTER TABLE parent ALTER note SET STORAGE EXTERNAL; ALTER TABLE heir DROP gone;
        CREATE TABLE adopted (n serial, m mood); ALTER TABLE adopted INHERIT other;
        INSERT INTO "grand child" VALUES ('glad', 100); INSERT INTO adopted VALUES (1, 'glad');
        CREATE TABLE audit AS SELECT ARRAY[heir] AS old FROM heir; CREATE VIEW second AS SELECT b FROM heir it (a, b)"#;
    psql(&source, script).await;
    let (shop, copy) = (with_database(&source, "shop"), with_database(&cluster.url(), "shop"));
    cluster.tidemark(&["import", &shop]).await;
    assert_eq!(dump(&copy).await, dump(&shop).await);
    let all = r#"TABLE heir; TABLE "grand child"; TABLE adopted; SELECT (old[1]).debit FROM audit; TABLE second"#;
    assert_eq!(psql(&copy, all).await, psql(&shop, all).await);
}

#[tokio::test]
async fn a_constant_that_holds_a_value_which_would_change_is_named() {
    let (cluster, ports) = (Cluster::start().await, Ports::reserve());
    let (_server, source) = stock_source(&ports).await;
    let script = r#"CREATE DATABASE shop; \connect shop
        CREATE EXTENSION seg; CREATE TYPE mood AS ENUM ('glad'); CREATE TYPE search AS (mood mood, query tsquery);
        CREATE VIEW sound AS SELECT '{"a & b"}'::tsquery[], '{1.5}'::seg[], '{"(glad,a&b)"}'::search[], '{<a/>}'::xml[];
        CREATE VIEW queries AS SELECT '{"a & (b & c)"}'::tsquery[]; CREATE VIEW sizes AS SELECT '{1.2345678}'::seg[];
        CREATE VIEW searches AS SELECT '(glad,"a & (b & c)")'::search"#;
    psql(&source, script).await;
    let shop = with_database(&source, "shop");
    let said = cluster.try_tidemark(&["import", &shop]).await.unwrap_err();
    let is_named = |view| said.contains(&format!("view public.{view}"));
    assert_eq!(
        ["queries", "sizes", "searches", "sound"].map(is_named),
        [true, true, true, false],
        "{said}"
    );
    psql(&shop, "DROP VIEW queries, sizes, searches").await;
    cluster.tidemark(&["import", &shop]).await;
}
