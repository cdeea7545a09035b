//! A session on each endpoint, of one role, that are given the same statements.

use testkit::{Cluster, PATIENCE, connect};
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::answer;
use crate::statements::Sent;

pub struct Twins {
    pub admin: Client,
    pub rows: Client,
    pub columns: Client,
}

type Outcome = Result<Vec<String>, (String, String)>;

/// The URL with another role's name, whose password is `x`.
pub fn as_role(url: &str, role: &str) -> String {
    match url.split_once('@').unwrap() {
        _ if role == "postgres" => url.to_owned(),
        (_, server) => format!("postgresql://{role}:x@{server}"),
    }
}

impl Twins {
    pub async fn of(cluster: &Cluster, role: &str) -> Twins {
        let columns = match role {
            "postgres" => cluster.connect_olap().await,
            _ => crate::access::session_of(cluster, &format!("{role}:x")).await,
        };
        answer(&columns, &format!("SET tidemark.max_wait = '{}s'", PATIENCE.as_secs())).await;
        let (admin, rows) =
            (cluster.connect().await, connect(&as_role(&cluster.url(), role)).await);
        Twins { admin, rows, columns }
    }

    /// A statement is a line, with the indented ones that follow. One that begins with `!` is the
    /// superuser's, on the primary. One that ends in `-- ` and an SQLSTATE must fail so on the analytic endpoint.
    pub async fn play(&self, script: &str) {
        let (script, mut differences) = (script.replace("\n ", " "), vec![]);
        for sql in script.lines().filter(|it| !it.is_empty() && !it.starts_with("--")) {
            match sql.strip_prefix('!') {
                Some(sql) => drop(answer(&self.admin, sql).await),
                None => differences.extend(self.difference(sql).await),
            }
        }
        assert!(differences.is_empty(), "{}", differences.join("\n"));
    }

    /// A query is asked in both protocols, as text and in binary.
    pub async fn difference(&self, sql: &str) -> Option<String> {
        let unlike = |expected: Outcome, actual: Outcome| {
            let [one, other] = [&expected, &actual].map(|it| it.as_ref().map_err(|(code, _)| code));
            let [expected, actual] = [&expected, &actual].map(|it| format!("{it:?}"));
            (one != other)
                .then(|| format!("{sql}\n  expected {expected:.600}\n  but got  {actual:.600}"))
        };
        if let Some((_, code)) = sql.rsplit_once(" -- ") {
            return unlike(Err((code.into(), String::new())), as_text(&self.columns, sql).await);
        }
        let found = unlike(as_text(&self.rows, sql).await, as_text(&self.columns, sql).await);
        let is_query = ["SELECT", "TABLE", "WITH"].iter().any(|verb| sql.starts_with(verb));
        if found.is_some() || !is_query || sql.contains(" INTO ") {
            return found;
        }
        unlike(in_binary(&self.rows, sql).await, in_binary(&self.columns, sql).await)
    }
}

async fn as_text(client: &Client, sql: &str) -> Outcome {
    let line = |message| match message {
        SimpleQueryMessage::Row(row) => {
            format!("{:?}", Vec::from_iter((0..row.len()).map(|at| row.get(at))))
        }
        other => format!("{other:?}"),
    };
    let messages = testkit::patiently(sql, client.simple_query(sql)).await.map_err(described)?;
    Ok(in_order(sql, messages.into_iter().map(line).collect()))
}

async fn in_binary(client: &Client, sql: &str) -> Outcome {
    let statement = client.prepare(sql).await.map_err(described)?;
    let rows = testkit::patiently(sql, client.query(&statement, &[])).await.map_err(described)?;
    let line = |row: &tokio_postgres::Row| {
        format!("{:?}", Vec::from_iter((0..row.len()).map(|at| row.get::<_, Option<Sent>>(at))))
    };
    let types =
        statement.columns().iter().map(|it| format!("{}({})", it.type_(), it.type_modifier()));
    Ok(types.chain(in_order(sql, rows.iter().map(line).collect())).collect())
}

fn in_order(sql: &str, mut lines: Vec<String>) -> Vec<String> {
    if !sql.contains("ORDER BY") {
        lines.sort();
    }
    lines
}

fn described(error: tokio_postgres::Error) -> (String, String) {
    let error = error.as_db_error().unwrap_or_else(|| panic!("{error:?}"));
    (error.code().code().to_owned(), error.message().to_owned())
}
