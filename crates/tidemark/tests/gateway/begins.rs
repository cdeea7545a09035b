//! While others wait, the gateway answers a `BEGIN` that it knows. The transaction is as if the backend had.

use testkit::{Cluster, connect, wait_for};
use tokio_postgres::Client;

use crate::raw::{Raw, encode};
use crate::together::{Pilot, encode_all};
use crate::{TIGHT, gauge, log_in};

struct Scene {
    cluster: Cluster,
    pilot: Pilot,
    admin: Client,
    session: Raw,
}

impl Scene {
    async fn start() -> Scene {
        let cluster = Cluster::start_with(&[&TIGHT[..], &["--query-nodes", "0"]].concat()).await;
        let admin = connect(&cluster.url_of(&cluster.leader().await.name)).await;
        admin.batch_execute("CREATE TABLE t (n int)").await.unwrap();
        let session = log_in(&cluster, "gateway-1").await;
        Scene { pilot: Pilot::new(&cluster).await, cluster, admin, session }
    }

    /// The request finds the only turn taken.
    async fn ask_in_a_queue(&mut self, request: &str) -> Vec<String> {
        self.pilot.lead(async || self.session.send(&encode_all(request)).await).await;
        self.pilot.await_own_reply().await;
        self.session.until(b'Z', 1).await
    }

    /// Returns the backend's own answer.
    async fn teach(&mut self, begin: &str) -> Vec<String> {
        let mut said = Vec::new();
        for _ in 0..2 {
            self.session.send(&encode_all(begin)).await;
            said = self.session.until(b'Z', 1).await;
            self.session.query("ROLLBACK").await;
        }
        said
    }

    /// Returns in a transaction that the gateway has begun.
    async fn begin(&mut self, begin: &str) {
        let expected = self.teach(begin).await;
        let before = gauge(&self.cluster, "answered_begins_total").await;
        assert_eq!(self.ask_in_a_queue(begin).await, expected);
        assert_eq!(gauge(&self.cluster, "answered_begins_total").await, before + 1, "{begin}");
    }

    async fn clock(&self) -> String {
        self.admin.query_one("SELECT clock_timestamp()::text", &[]).await.unwrap().get(0)
    }
}

#[tokio::test]
async fn the_transaction_has_its_modes_and_its_time_and_can_be_rolled_back() {
    const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ";
    let mut scene = Scene::start().await;
    scene.session.send(&encode_all(&format!("P s {BEGIN} | S"))).await;
    scene.session.until(b'Z', 1).await;
    let ways = [format!("Q {BEGIN}"), "B s | E | S".into(), format!("P _ {BEGIN} | B _ | E | S")];
    for (begin, is_followed_at_once) in ways.iter().flat_map(|it| [(it, true), (it, false)]) {
        let (expected, earliest) = (scene.teach(begin).await, scene.clock().await);
        let before = gauge(&scene.cluster, "answered_begins_total").await;
        assert_eq!(scene.ask_in_a_queue(begin).await, expected);
        let latest = scene.clock().await;
        if !is_followed_at_once {
            let open = "SELECT FROM pg_stat_activity WHERE state = 'idle in transaction' AND xact_start < $1::text::timestamptz";
            let look = async || scene.admin.query_opt(open, &[&latest]).await.unwrap();
            wait_for("the views to show it", look).await;
        }
        let check = format!(
            "INSERT INTO t VALUES (1) RETURNING concat(now() BETWEEN '{earliest}' AND '{latest}', current_setting('transaction_isolation'))"
        );
        let said = scene.session.query(&check).await;
        assert!(said.len() == 4 && said[1].ends_with("trepeatable read"), "{begin}: {said:?}");
        assert_eq!(said[3], "Z T");
        scene.session.query("ROLLBACK").await;
        assert!(gauge(&scene.cluster, "answered_begins_total").await > before, "{begin}");
    }
    assert_eq!(scene.cluster.psql("SELECT count(*) FROM t").await, "0");
}

#[tokio::test]
async fn a_name_that_has_been_given_to_another_statement_is_no_begin() {
    let mut scene = Scene::start().await;
    scene.session.send(&encode_all("P s BEGIN | S")).await;
    scene.session.until(b'Z', 1).await;
    scene.begin("B s | E | S").await;
    scene.session.query("DEALLOCATE s; PREPARE s AS INSERT INTO t VALUES (1); COMMIT").await;
    assert_eq!(scene.ask_in_a_queue("B s | E | S").await[1..], [r"C INSERT 0 1\x00", "Z I"]);
}

#[tokio::test]
async fn signals_and_timeouts_find_a_session_that_is_idle_in_its_transaction() {
    let mut scene = Scene::start().await;
    let address = scene.cluster.config().member("gateway-1").unwrap().address.clone();
    scene.begin("Q BEGIN").await;
    scene.session.cancel(&address).await;
    assert_eq!(scene.session.query("SELECT pg_sleep(0.1)").await.last().unwrap(), "Z T");
    scene.session.query("ROLLBACK").await;

    scene.begin("Q BEGIN").await;
    scene.session.send(&encode("Q SELECT pg_sleep(1000)")).await;
    while scene.session.has_heard_nothing() {
        scene.session.cancel(&address).await;
    }
    let said = scene.session.until(b'Z', 1).await;
    assert!(
        said.iter().any(|it| it.contains("57014")) && said.last().unwrap() == "Z E",
        "{said:?}"
    );
    scene.session.query("ROLLBACK").await;

    scene.session.query("SET idle_in_transaction_session_timeout = '5s'").await;
    scene.begin("Q BEGIN").await;
    assert!(scene.session.until(b'E', 1).await[0].contains("25P03"));
}
