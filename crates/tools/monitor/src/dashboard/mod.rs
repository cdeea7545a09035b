//! A read-only web page of the cluster. It loads nothing from anywhere else.
//!
//! The page holds no data. It asks for that with the token in its URL's fragment, which a browser
//! sends to nobody by itself. However many pages are open, the nodes are asked once a second.

mod plots;
mod statements;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State as Shared;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use futures::future::join_all;
use node::lobby::Visitor;
use node::{ClusterConfig, Member, Role, Secret, State};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::{Instant, MissedTickBehavior};

use crate::Survey;
use plots::Plots;

const PATH: &str = "/dashboard";
const INTERVAL: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_millis(450);
/// Listing the tables and statements costs a query node something, so it is done only for a page that is open.
const VIEWER_GONE_AFTER: Duration = Duration::from_secs(10);

const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src data:; frame-ancestors 'none'";

struct Board {
    token: Secret,
    newest: Mutex<Value>,
    last_viewed: Mutex<Option<Instant>>,
}

/// Starts watching the cluster, and gives the page's routes, which check their own token.
pub fn start(cluster: &ClusterConfig) -> Router {
    let board =
        Board { token: token(cluster), newest: Mutex::default(), last_viewed: Mutex::default() };
    let board = Arc::new(board);
    tokio::spawn(watch(cluster.clone(), board.clone()));
    let file = |kind: &'static str, text: &'static str| {
        let headers = [(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, POLICY)];
        get(move || async move { (headers, text) })
    };
    Router::new()
        .route(PATH, file("text/html; charset=utf-8", include_str!("page.html")))
        .route(&format!("{PATH}/page.css"), file("text/css", include_str!("page.css")))
        .route(&format!("{PATH}/page.js"), file("text/javascript", include_str!("page.js")))
        .route(&format!("{PATH}/state"), get(state))
        .with_state(board)
}

/// Where a member that has called [`start`] serves the page.
pub fn url(cluster: &ClusterConfig, member: &Member) -> String {
    let page = node::http::url(&cluster.tls, &member.admin_address, PATH);
    format!("{page}#{}", token(cluster).reveal())
}

fn token(cluster: &ClusterConfig) -> Secret {
    cluster.secret.derive("the dashboard's token")
}

async fn state(
    Shared(board): Shared<Arc<Board>>,
    Extension(visitor): Extension<Visitor>,
    headers: HeaderMap,
) -> Response {
    if !node::admin::bears(&headers, &board.token) {
        return StatusCode::UNAUTHORIZED.into_response();
    }
    visitor.admit();
    *board.last_viewed.lock() = Some(Instant::now());
    ([(header::CACHE_CONTROL, "no-store")], Json(board.newest.lock().clone())).into_response()
}

async fn watch(cluster: ClusterConfig, board: Arc<Board>) {
    let fetch = async |name: &str, path| {
        let request = node::admin::request(&cluster, cluster.member(name).ok()?, Method::GET, path);
        let response = request.timeout(ANSWER_WITHIN).send().await.ok()?;
        response.error_for_status().ok()?.text().await.ok()
    };
    let safekeepers = logclient::Directory::of(&cluster);
    let (mut plots, mut ticks) = (Plots::default(), tokio::time::interval(INTERVAL));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        let survey = Survey::take(&cluster, &safekeepers, ANSWER_WITHIN).await;
        let running = |role| {
            let nodes = survey.nodes.iter().filter(move |node| node.role == role);
            nodes.filter(|node| node.status.state != State::Down).map(|node| node.name.as_str())
        };
        let measured = running(Role::Primary).chain(running(Role::Query));
        let metrics = measured.map(async |name| Some((name, fetch(name, "/metrics").await?)));
        let is_viewed = board.last_viewed.lock().is_some_and(|at| at.elapsed() < VIEWER_GONE_AFTER);
        let listers = || running(Role::Query).filter(|_| is_viewed);
        let costs = join_all(listers().map(|name| fetch(name, "/statements")));
        let tables = async {
            let tables = fetch(listers().next()?, "/tables").await?;
            serde_json::from_str::<Value>(&tables).ok()
        };
        let (metrics, tables, costs) = tokio::join!(join_all(metrics), tables, costs);
        plots.add(&survey, metrics.into_iter().flatten());
        *board.newest.lock() = json!({
            "cluster": survey,
            "leader": survey.leader().map(|node| &node.name),
            "nodes": survey.nodes,
            "points": plots.points(),
            "tables": tables,
            "statements": statements::costliest(costs.into_iter().flatten()),
        });
    }
}
