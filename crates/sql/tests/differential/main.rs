//! This crate against stock PostgreSQL, with the same tables in both.

mod engine;
mod functions;

use node::genesis::{self, InitOptions};
use testkit::differential::{self, run_script};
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
        for (index, script) in differential::scripts().iter().enumerate() {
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
