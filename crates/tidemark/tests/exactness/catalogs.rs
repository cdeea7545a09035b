//! The catalog that is reached step by step, against the one that is read afresh.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use base::Lsn;
use bytes::Bytes;
use feed::{FeedClient, Known, ReadAt, Request};
use pageclient::PageClient;
use pgformat::boot::BootState;
use pgformat::page::PageBytes;
use pgformat::relation::{BlockNumber, Fork, PageId, RelFile};
use pgformat::state::ClusterState;
use rows::catalog::CatalogCache;
use rows::{Catalog, Cursor, Ledger, Pages, Scope, TableKind};
use testkit::still::Still;
use testkit::{Cluster, connect, patiently};
use tokio::runtime::Handle;
use types::PgType;

use crate::churn::Churn;
use crate::differences::SHARDED;
use crate::scale;

/// Is sent only what has changed, by pageservers that have read only that.
#[derive(Default)]
struct Follower {
    cursor: Cursor,
    catalog: Arc<Catalog>,
}

impl Follower {
    async fn advance(&mut self, feed: &FeedClient, to: ReadAt) -> Lsn {
        let scope = Scope { only: Some([].into()), ..Scope::default() };
        let known = Known::AtStart(self.catalog.clone());
        let request = Request { scope, known, ..Request::new(self.cursor.clone(), to) };
        let mut diff = patiently("a difference", feed.diff(request)).await.unwrap();
        while diff.next().await.unwrap().is_some() {}
        let position = diff.position;
        (self.catalog, self.cursor) = (diff.catalog.clone(), diff.into_cursor());
        position
    }

    async fn catch_up(&mut self, cluster: &Cluster) -> Arc<Catalog> {
        let (config, at) = (cluster.config(), cluster.position().await);
        self.advance(&FeedClient::new(&config), ReadAt::exactly(at)).await;
        assert_same(&self.catalog, &*read_afresh(&PageClient::new(&config), at).await, at);
        self.catalog.clone()
    }
}

struct Booted(BootState);

impl Ledger for Booted {
    fn files_reused_since(&self, _: Lsn) -> Vec<RelFile> {
        Vec::new()
    }

    fn state(&self) -> &ClusterState {
        &self.0.state
    }

    fn blocks(&self, file: RelFile) -> Option<BlockNumber> {
        self.0.relations.iter().find(|it| it.0 == file.fork(Fork::Main)).map(|it| it.1)
    }
}

struct WholeFiles<'a> {
    client: &'a PageClient,
    ledger: &'a Booted,
    files: HashMap<RelFile, Vec<Bytes>>,
}

impl Pages for WholeFiles<'_> {
    fn read(&mut self, page: PageId, at: Lsn, out: &mut PageBytes) -> Result<(), rows::Error> {
        let pages = self.files.entry(page.relation.file).or_insert_with(|| {
            let blocks = self.ledger.blocks(page.relation.file).expect("a file");
            let pages = self.client.pages(page.relation, 0, blocks, ReadAt::exactly(at));
            Handle::current().block_on(patiently("pages", pages)).unwrap()
        });
        out.copy_from_slice(&pages[page.block as usize]);
        Ok(())
    }
}

async fn read_afresh(client: &PageClient, at: Lsn) -> Arc<Catalog> {
    let (ledger, client) = (Booted(client.boot_state(at).await.unwrap()), client.clone());
    let read = move || {
        let mut pages = WholeFiles { client: &client, ledger: &ledger, files: HashMap::new() };
        CatalogCache::default().catalog(at, &ledger, &mut pages).unwrap()
    };
    tokio::task::spawn_blocking(read).await.unwrap()
}

/// By their bytes, since `==` is among the things that are tested.
fn assert_same(followed: &Catalog, afresh: &Catalog, at: Lsn) {
    assert!(afresh.databases.values().all(|database| database.failure.is_none()), "at {at}");
    if postcard::to_stdvec(followed) != postcard::to_stdvec(afresh) {
        let [followed, afresh] = [followed, afresh].map(|catalog| format!("{catalog:#?}"));
        let line = followed.lines().zip(afresh.lines()).take_while(|(a, b)| a == b).count();
        let [followed, afresh] = [&followed, &afresh]
            .map(|it| Vec::from_iter(it.lines().skip(line.saturating_sub(25)).take(35)).join("\n"));
        panic!("at {at}, step by step:\n{followed}\nand afresh:\n{afresh}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn random_definitions_give_the_catalog_that_is_read_afresh() {
    let cluster = Cluster::start_engine_alone(&SHARDED).await;
    let (feed, client) = (FeedClient::new(&cluster.config()), PageClient::new(&cluster.config()));
    let churn = Churn::start(&cluster, include_str!("catalogs.grammar"), 3).await;
    let is_done = AtomicBool::new(false);
    let follow = async {
        let (mut follower, mut at) = (Follower::default(), Lsn::ZERO);
        while !is_done.load(Ordering::Relaxed) {
            let earlier = at;
            at = follower.advance(&feed, ReadAt::at_least(at)).await;
            assert_same(&follower.catalog, &*read_afresh(&client, at).await, at);
            // A reader of an old position branches off from the steps.
            if earlier > Lsn::ZERO {
                let old = Lsn(rand::random_range(earlier.0..=at.0));
                let (_, catalog) = feed.catalog(ReadAt::exactly(old)).await.unwrap();
                assert_same(&catalog, &*read_afresh(&client, old).await, old);
            }
        }
    };
    let work = async {
        for _ in 0..scale() {
            churn.wait_for_rounds(2).await;
            cluster.failover().await;
            churn.wait_for_rounds(1).await;
        }
        churn.stop().await;
        is_done.store(true, Ordering::Relaxed);
    };
    tokio::join!(follow, work);
}

#[tokio::test(flavor = "multi_thread")]
async fn temporary_objects_change_nothing_and_a_large_object_costs_only_itself() {
    let cluster = Cluster::start_engine_alone(&SHARDED).await;
    let (mut follower, session) = (Follower::default(), connect(&cluster.url()).await);
    let run = async |sql: &str| session.batch_execute(sql).await.unwrap();
    run("CREATE TYPE mood AS ENUM ('m'); CREATE TABLE t (k int, m mood); INSERT INTO t VALUES (1);
         CREATE ROLE u LOGIN PASSWORD 'u'; CREATE ROLE other")
    .await;
    let before = follower.catch_up(&cluster).await;

    let costly = format!("'[{}0]'::jsonb", "1e131071,".repeat(2000));
    run(&format!(
        "CREATE DOMAIN pg_temp.d AS jsonb CHECK (VALUE <> {costly});
         CREATE TEMPORARY VIEW v AS SELECT {costly};
         CREATE TEMPORARY TABLE heir (own t PRIMARY KEY) INHERITS (t);
         CREATE TYPE pg_temp.e AS ENUM ('e'); CREATE CAST (pg_temp.e AS int) WITH INOUT;
         CREATE FUNCTION pg_temp.f(mood) RETURNS int RETURN 1;
         CREATE COLLATION pg_temp.c FROM \"C\"; ANALYZE t"
    ))
    .await;
    assert!(Arc::ptr_eq(&before, &follower.catch_up(&cluster).await));

    let labels = Vec::from_iter((0..2000).map(|label| format!("'{label:060}'"))).join(",");
    let columns = Vec::from_iter((0..1500).map(|column| format!("c{column} many"))).join(",");
    run(&format!(
        "CREATE DOMAIN public.d AS jsonb CHECK (VALUE <> {costly});
         CREATE VIEW public.costly AS SELECT {costly};
         CREATE VIEW public.long AS SELECT '{long}'::text;
         CREATE TYPE many AS ENUM ({labels}); CREATE TABLE wide ({columns}, last int[]);
         CREATE TABLE defaults (k int); SET default_toast_compression = lz4;
         DO $$ BEGIN FOR n IN 1..20 LOOP
             EXECUTE format('ALTER TABLE defaults ADD c%s text DEFAULT %L', n, repeat('x', 400000));
         END LOOP; END $$;
         INSERT INTO pg_db_role_setting
             VALUES (0, 'u'::regrole, ARRAY['search_path=' || repeat('x', 20000000)]);
         ALTER ROLE u LOGIN",
        long = "x".repeat(100_000),
    ))
    .await;
    let catalog = follower.catch_up(&cluster).await;
    assert!(postcard::to_stdvec(&*catalog).unwrap().len() < 10 << 20);
    let database = catalog.database("postgres").unwrap();
    let table = |name| database.table("public", name).unwrap();
    assert!(matches!(&table("long").kind, TableKind::View(view) if view.sql.is_ok()));
    let type_of = |column| &table("wide").column(column).unwrap().pg_type;
    assert!(
        matches!(type_of("c0"), PgType::Enum(_)) && matches!(type_of("last"), PgType::Array(_))
    );
    assert!(matches!(type_of("c1499"), PgType::Opaque(_)));

    let analyst = connect(&cluster.olap_url()).await;
    for refused in ["TABLE costly", "TABLE defaults", "SELECT '1'::d"] {
        let error = analyst.simple_query(refused).await.unwrap_err();
        let message = error.as_db_error().unwrap().message();
        assert!(message.contains("too large"), "{refused}: {message}");
    }
    assert_eq!(analyst.query_one("SELECT k FROM t", &[]).await.unwrap().get::<_, i32>(0), 1);
    let mut login: tokio_postgres::Config = cluster.olap_url().parse().unwrap();
    let error = login.user("u").password("u").connect(tokio_postgres::NoTls).await.err().unwrap();
    assert!(error.as_db_error().unwrap().message().contains("ALTER ROLE"), "{error:?}");
    cluster.checkpoint().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_type_is_kept_and_sent_once_however_many_objects_have_it() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    let objects = "DO $$ BEGIN
        EXECUTE format('CREATE TYPE code AS ENUM (%s)',
            (SELECT string_agg(quote_literal(n), ',') FROM generate_series(1, 2000) n));
        EXECUTE format('CREATE TYPE many AS (%s)',
            (SELECT string_agg(format('f%s int', n), ',') FROM generate_series(1, 500) n));
        FOR n IN 1..200 LOOP
            EXECUTE format('CREATE FUNCTION f%s(code) RETURNS int RETURN 1;
                CREATE FUNCTION g%1$s(many) RETURNS int RETURN 1;
                CREATE DOMAIN d%1$s AS code; CREATE VIEW v%1$s AS SELECT NULL::code AS c', n);
        END LOOP;
        CREATE TABLE t AS SELECT '7'::code AS c;
    END $$";
    cluster.psql(objects).await;
    let catalog = Follower::default().catch_up(&cluster).await;
    let bytes = postcard::to_stdvec(&*catalog).unwrap();
    assert!(bytes.len() < 500_000, "{}", bytes.len());
    let again: Catalog = postcard::from_bytes(&bytes).unwrap();
    assert!(again == *catalog);

    let labels = |catalog: &Catalog, name| {
        let table = catalog.database("postgres").unwrap().table("public", name).unwrap();
        let PgType::Enum(labels) = &table.columns[0].pg_type else { panic!("{table:?}") };
        Arc::as_ptr(labels)
    };
    assert_eq!(labels(&catalog, "t"), labels(&again, "v200"));
    cluster.checkpoint().await;
    cluster.verify().await;
}

/// Panics when it is asked about a database, so many times.
struct Buggy<'a>(&'a Still, u32, AtomicUsize);

impl Ledger for Buggy<'_> {
    fn files_reused_since(&self, _: Lsn) -> Vec<RelFile> {
        Vec::new()
    }

    fn state(&self) -> &ClusterState {
        self.0.state()
    }

    fn blocks(&self, file: RelFile) -> Option<BlockNumber> {
        let count =
            || self.2.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |it| it.checked_sub(1));
        if file.database == self.1 && count().is_ok() {
            // Any other panic ends a node.
            assert!(!rows::catalog::is_panic_contained(), "a bug");
        }
        self.0.blocks(file)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_panic_in_reading_the_catalogs_costs_no_more_than_what_was_read() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    let before = Still::take(&cluster, cluster.position().await).await;
    cluster.psql("CREATE TABLE t (n int)").await;
    let after = Still::take(&cluster, cluster.position().await).await;
    let read = |database, panics: usize| {
        let cache = CatalogCache::default();
        cache.catalog(before.at, &before, &mut &before).unwrap();
        cache.catalog(after.at, &Buggy(&after, database, panics.into()), &mut &after)
    };
    let (shared, postgres) = (0, 5);
    for database in [shared, postgres] {
        assert_same(&read(database, 1).unwrap(), &after.catalog, after.at);
    }
    assert!(read(shared, usize::MAX).is_err_and(|it| it.to_string().contains("bug")));
    let catalog = read(postgres, usize::MAX).unwrap();
    let failed = catalog.databases.values().filter(|it| it.failure.is_some());
    assert_eq!(Vec::from_iter(failed.map(|it| it.oid)), [postgres]);
    assert!(!rows::catalog::is_panic_contained());
}
