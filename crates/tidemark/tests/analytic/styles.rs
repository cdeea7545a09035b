//! Every type in binary, and as text under every setting that changes how it is written.

use bytes::Bytes;
use futures::TryStreamExt;
use testkit::Cluster;
use tokio_postgres::Client;

use crate::{answer, attempt};

const STYLES: [&str; 6] = [
    "",
    "SET DateStyle = 'ISO, DMY'; SET IntervalStyle = sql_standard; SET TimeZone = 'Asia/Kolkata'",
    "SET DateStyle = German; SET IntervalStyle = iso_8601; SET extra_float_digits = 0",
    "SET DateStyle = SQL, YMD; SET IntervalStyle = postgres_verbose; SET TimeZone = 'America/New_York'",
    "SET DateStyle = Postgres, European; SET extra_float_digits = -13; SET TimeZone = -3.5",
    "SET DateStyle = 'Postgres'; SET bytea_output = escape; SET client_encoding = 'latin1'",
];

const EXPRESSIONS: &str = r"
    SELECT current_setting('DateStyle'), current_setting('IntervalStyle'), current_setting('client_encoding')
    SELECT date '01/02/03', date '2020-01-02', timestamp '04.05.27 10:00'::text
    SELECT date 'January 8, 1999', date '8-Jan-1999'
    SELECT interval '-1 2:03:04', interval '-1-2', interval '-1 day +2 hours', interval '-1 year 2 days ago'
    SELECT i, -i, i::text, to_json(i) FROM unnest('{0,1 sec,-1.5 sec,1 mon,1 day,1 mon -1 sec,25:01:00,13 mons 1 day}'::interval[]) i
    SELECT json_build_array(date '2020-01-02', timestamptz '2020-01-02 03:04+00', 1 / 3::float8, '\x00ff'::bytea)
    SELECT concat(date '2020-01-02', 1e15::float8, 123456.7::real), format('%s', '\x5c41'::bytea), 0.1::float8::text
    SELECT rolvaliduntil, rolvaliduntil::text, 1 / 3::real FROM pg_roles WHERE rolname = 'dated'";

const ENCODINGS: &str = "LATIN1 LATIN2 LATIN3 LATIN4 LATIN5 LATIN6 LATIN7 LATIN8 LATIN9 LATIN10 \
    ISO_8859_5 ISO_8859_6 ISO_8859_7 ISO_8859_8 KOI8R WIN866 WIN874 WIN1250 WIN1251 WIN1252 WIN1253 \
    WIN1254 WIN1256 WIN1257 WIN1258";

/// `COPY` is this driver's one way to the bytes as they are sent.
async fn copied(client: &Client, query: &str, options: &str) -> Result<Vec<u8>, String> {
    let copy = format!("COPY ({query}) TO STDOUT ({options})");
    let lines = async { client.copy_out(&copy).await?.try_collect::<Vec<Bytes>>().await };
    let code = |error: tokio_postgres::Error| error.code().unwrap().code().to_owned();
    lines.await.map(|lines| lines.concat()).map_err(code)
}

#[tokio::test]
async fn every_value_is_sent_as_postgresql_sends_it() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    cluster.psql(include_str!("../exactness/values.sql")).await;
    cluster.psql("CREATE ROLE dated VALID UNTIL '2030-01-02 03:04+00'").await;
    let (oracle, reader) = (cluster.connect().await, cluster.connect_olap().await);
    let tables =
        r"SELECT 'TABLE ' || relname FROM pg_class WHERE relname LIKE 'of\_%' AND relkind = 'r'";
    let (tables, mut differences) = (answer(&oracle, tables).await, Vec::new());
    for style in STYLES {
        let reset = format!("RESET ALL; SET tidemark.max_wait = '2min'; {style}");
        tokio::join!(answer(&oracle, &reset), answer(&reader, &reset));
        let values = tables.lines().flat_map(|table| [(table, "text"), (table, "binary")]);
        // In binary, an array of a domain names the domain's base type as that of its elements.
        let values =
            values.filter(|(table, format)| *format == "text" || !table.contains("of_price"));
        for (query, format) in values.chain(EXPRESSIONS.trim().lines().map(|it| (it, "text"))) {
            let options = format!("FORMAT {format}");
            let (ours, theirs) =
                tokio::join!(copied(&reader, query, &options), copied(&oracle, query, &options));
            // PostgreSQL would name the encoding inside the document.
            let may_refuse =
                query.contains("xml") && format == "binary" && style.contains("encoding");
            if ours != theirs && !(may_refuse && ours == Err("0A000".into())) {
                let shown = |it: Result<Vec<u8>, _>| {
                    it.map(|it| format!("{:.300}", it.escape_ascii().to_string()))
                };
                differences.push(format!(
                    "{style}; {query}, {format}:\n{:?}\n{:?}",
                    shown(ours),
                    shown(theirs)
                ));
            }
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[tokio::test]
async fn every_character_of_an_encoding_is_postgresqls() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    let (oracle, reader) = (cluster.connect().await, cluster.connect_olap().await);
    let convert =
        "CREATE FUNCTION letter(byte int, encoding name) RETURNS text LANGUAGE plpgsql AS $$
        BEGIN RETURN convert_from(set_byte('?', 0, byte), encoding);
        EXCEPTION WHEN untranslatable_character THEN RETURN NULL; END $$";
    answer(&oracle, convert).await;
    for name in ENCODINGS.split(' ') {
        let encoding = types::text::Encoding::named(name).unwrap();
        let letters = format!("SELECT letter(byte, '{name}') FROM generate_series(128, 255) byte");
        for (byte, row) in (128..=255).zip(oracle.query(&letters, &[]).await.unwrap()) {
            let (letter, mut written) = (row.get::<_, Option<&str>>(0), Vec::new());
            assert_eq!(encoding.read(&[byte]).ok().as_deref(), letter, "{byte} in {name}");
            encoding.write(letter.unwrap_or_default(), &mut written).unwrap();
            assert_eq!(written, Vec::from_iter(letter.map(|_| byte)), "{byte} in {name}");
        }
    }
    let query = "SELECT 'é€' AS \"ü\"";
    assert_eq!(
        copied(&reader, query, "HEADER, ENCODING 'win1252'").await.unwrap(),
        b"\xfc\n\xe9\x80\n"
    );
    assert_eq!(copied(&reader, query, "ENCODING 'latin1'").await.unwrap_err(), "22P05");
    assert_eq!(attempt(&reader, "SET client_encoding = SJIS").await.unwrap_err().0, "0A000");
}
