//! This crate against stock PostgreSQL, with the same tables in both.

mod engine;
mod files;
mod functions;
mod pipelines;
mod spilling;
mod wire;

use node::genesis::{self, InitOptions};
use testkit::differential::generate::{self, LANES, Tally, seeds};
use testkit::differential::{self, Endpoint, run_script, tpch};
use testkit::stock::StockServer;

use engine::Engine;

/// A server whose new databases have the tables of `data.sql`.
async fn reference() -> StockServer {
    let mut server = StockServer::new("postgres").unwrap();
    let genesis = genesis::create("postgres", "unused", &InitOptions::default()).unwrap();
    genesis::unpack(&genesis, &server.data()).unwrap();
    let settings = "timezone = 'UTC'\njit = off\nmax_parallel_workers_per_gather = 0";
    server.start(settings, "SELECT true").await.unwrap();
    server.connect("template1").await.unwrap().batch_execute(&differential::data()).await.unwrap();
    server
}

async fn new_database(server: &StockServer, name: &str) -> tokio_postgres::Client {
    let admin = server.connect("postgres").await.unwrap();
    admin.batch_execute(&format!("CREATE DATABASE {name}")).await.unwrap();
    server.connect(name).await.unwrap()
}

/// Runs a test on threads with the stack that the crate asks for.
fn run(test: impl AsyncFnOnce() + Send + 'static) {
    let thread = std::thread::Builder::new().stack_size(sql::STACK_BYTES).spawn(|| {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime.worker_threads(4).thread_stack_size(sql::STACK_BYTES).enable_all();
        runtime.build().unwrap().block_on(test())
    });
    thread.unwrap().join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

#[test]
fn scripts_get_postgresqls_answers() {
    run(async || {
        let server = reference().await;
        let mut differences = vec![];
        let mut scripts = differential::scripts();
        scripts.retain(|path| !path.file_name().unwrap().to_string_lossy().starts_with("catalog_"));
        for (index, script) in scripts.iter().enumerate() {
            let database = new_database(&server, &format!("script_{index}")).await;
            differences.extend(run_script(script, &database, &mut Engine::new()).await);
        }
        assert!(
            differences.is_empty(),
            "{} differences:\n{}",
            differences.len(),
            differences.join("\n")
        );
    })
}

#[test]
fn generated_queries_get_postgresqls_answers() {
    run(async || {
        let server = reference().await;
        let lane = async |lane| {
            let admin = server.connect("postgres").await.unwrap();
            admin.batch_execute(&generate::create_database(lane)).await.unwrap();
            let database = server.connect(&format!("lane_{lane}")).await.unwrap();
            generate::run_lane(lane, seeds(3000), &database, &mut Engine::new(), async || {}).await
        };
        Tally::conclude(futures::future::join_all((0..LANES).map(lane)).await);
    })
}

#[test]
fn tpch_gets_postgresqls_answers() {
    run(async || {
        let server = reference().await;
        let database = server.connect("postgres").await.unwrap();
        tpch::load(&database).await;
        let differences = tpch::compare(&database, &mut Engine::new()).await;
        assert!(differences.is_empty(), "{}", differences.join("\n"));
    })
}

#[test]
fn deep_statements_end_in_an_answer_or_an_error() {
    run(async || {
        let mut engine = Engine::new();
        let shapes = [
            ("select random()", " + 1", ""),
            ("select ", "(select ", ")"),
            ("select ", "- ", ""),
            ("select ", "coalesce(", ", 2)"),
            ("select ", "case when random() > 0 then ", " end"),
            ("select ", "1 union all select ", ""),
            ("select ", "* from (select ", ") s"),
            ("select ", "x from generate_series(1, 2) x where x in (select ", ")"),
            ("select ", "1 > random() or ", ""),
        ];
        for (start, open, close) in shapes {
            for depth in [10, 60, 490, 1400, 20_000] {
                let middle = if open.ends_with('1') { "" } else { "1" };
                let sql = format!("{start}{}{middle}{}", open.repeat(depth), close.repeat(depth));
                let answer = engine.ask(&sql).await;
                assert_ne!(answer.code(), Some("XX000"), "{open} {depth} times: {answer:?}");
                assert!(
                    depth > 10 || open.ends_with("or ") || answer.code().is_none(),
                    "{open}: {answer:?}"
                );
            }
        }
    })
}

/// PostgreSQL stops each of these after a few rounds. Their condition never fails.
#[test]
fn a_recursion_that_only_its_reader_ends_is_answered_or_refused() {
    run(async || {
        let with = "with recursive r (n) as (select 1::int8 union all select n + 1 from r where n > 0),
            u (n) as (select 1::int8 union select n + 1 from u), k as (select generate_series(1, 3) k)";
        let ask = async |(query, answer): (&str, &str)| {
            let (query, answer) = (format!("{with} {query}"), format!("select {answer}"));
            let outcome = tokio::spawn(async move {
                let rows = |answer| match answer {
                    differential::Answer::Rows { rows, .. } => Ok(rows),
                    other => Err(other.code().map(str::to_owned)),
                };
                let mut engine = Engine::new();
                let outcome = rows(engine.ask(&query).await);
                let expected = [rows(engine.ask(&answer).await), Err(Some("0A000".to_owned()))];
                assert!(expected.contains(&outcome), "{query}: {outcome:?}");
            });
            testkit::patiently("an answer", outcome).await.unwrap()
        };
        let queries = [
            (
                "select n from r where n not in (select g from generate_series(2, 150000) g) limit 1",
                "1",
            ),
            ("select n from u limit (select 1)", "1"),
            ("select n from r join k on k = n where n < 2 limit 1", "1"),
            ("select (select n from r where n > k limit 1) from k where k = 1", "2"),
            ("select (select count(*) from k where k > n) from u limit 1", "2"),
            ("select exists (select from r where n = k) from k where k = 1", "true"),
            ("select n from u order by 1 + 1 limit (select 1)", "1"),
            ("select n from u where n = 5 order by n limit 1", "5"),
            ("select 5 < any (select n from u)", "true"),
        ];
        futures::future::join_all(queries.map(ask)).await;

        let counted =
            "with recursive r (n) as (select 1 union all select n + 1 from r where n < 1500)
            select count(*) from r limit 1";
        assert_eq!(Engine::new().ask(counted).await.code(), None);
    })
}

/// The count only makes each round slow, so that a walk passes its time as well as its rounds.
#[test]
fn a_long_walk_through_a_table_is_answered_and_one_in_a_circle_is_refused() {
    run(async || {
        let ask = async |(id, link): (&str, &str)| {
            let query = format!(
                "with recursive r (id, depth) as (select 1, 1 union all select {id}, depth + 1
                    from r join generate_series(1, 2500) g on g = {link}
                    where (select count(*) from generate_series(1, 100000) n where n % 7 > 0) > 0)
                select 1 / count(*) from generate_series(2500, 2600) n where n in (select id from r)"
            );
            let answer = tokio::spawn(async move { Engine::new().ask(&query).await });
            testkit::patiently("an answer", answer).await.unwrap().code().map(str::to_owned)
        };
        let walks = [("g", "id + 1"), ("id + 1", "id + 1"), ("g", "id % 10 + 1")];
        let codes = futures::future::join_all(walks.map(ask)).await;
        assert_eq!(codes, [None, None, Some("0A000".to_owned())]);
    })
}

/// A report with a count of each of hundreds of tables.
#[test]
fn hundreds_of_subqueries_side_by_side_are_answered() {
    run(async || {
        let counts = (0..400).map(|n| format!("(select count(*) from generate_series(1, {n}))"));
        let sql = format!("select array[{}]", counts.collect::<Vec<_>>().join(", "));
        assert_eq!(testkit::patiently("an answer", Engine::new().ask(&sql)).await.code(), None);
    })
}

/// Comparing every pair would take hours.
#[test]
fn not_in_of_several_columns_is_answered_for_many_rows() {
    run(async || {
        let sql = "select count(*) from generate_series(1, 400000) i
            where (nullif(i, 1), i % 7) not in (select j, j % 7 from generate_series(3, 399999) j)";
        let answer = testkit::patiently("an answer", Engine::new().ask(sql)).await;
        let differential::Answer::Rows { rows, .. } = answer else { panic!("{answer:?}") };
        assert_eq!(rows, [[Some("2".to_owned())]]);
    })
}
