//! Who may use the catalog: the bearer of its own token, or a role that has logged in with its password.
//!
//! A role's tokens and paths only say who it is. What it may read is asked of the roles and grants as they are
//! now, for every request, so a right that is withdrawn ends with the statement that withdraws it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use node::http::Peer;
use node::lobby::Visitor;
use pgformat::relation::Oid;
use rows::Database;
use rows::catalog::Role;
use serde_json::json;
use subtle::ConstantTimeEq;
use types::SqlState;
use types::time::UNIX_EPOCH_MICROS;

use super::client::Reader;
use super::{Catalog, Refusal, Rights, Shared, forbidden, not_found};
use crate::cut::Stamp;
use crate::fresh::{Grant, Login, fingerprint};

const TOKEN_LIFETIME: Duration = Duration::from_secs(3600);

fn authorization<'a>(headers: &'a HeaderMap, scheme: &str) -> Option<&'a str> {
    let (given, rest) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    given.eq_ignore_ascii_case(scheme).then_some(rest)
}

fn unauthorized(message: &str) -> Refusal {
    Refusal(StatusCode::UNAUTHORIZED, "NotAuthorizedException", message.into())
}

pub async fn admit(
    State(catalog): Shared,
    mut request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let token = authorization(request.headers(), "Bearer").unwrap_or_default();
    if !bool::from(token.as_bytes().ct_eq(catalog.token.as_bytes())) {
        let login = catalog.bearer_of(token).await?;
        request.extensions_mut().insert(login);
    }
    request.extensions().get::<Visitor>().inspect(|visitor| visitor.admit());
    if !matches!(*request.method(), Method::GET | Method::HEAD) {
        return Err(forbidden("this catalog is read-only; write through PostgreSQL".into()));
    }
    Ok(next.run(request).await)
}

/// OAuth 2's exchange of a client's id and secret, which are a role's name and password, for a token.
pub async fn token(
    State(catalog): Shared,
    Extension(visitor): Extension<Visitor>,
    Extension(peer): Extension<Peer>,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let form: HashMap<_, _> = url::form_urlencoded::parse(&body).collect();
    let basic = authorization(&headers, "Basic").and_then(|it| BASE64.decode(it).ok());
    let basic = basic.as_deref().and_then(|it| str::from_utf8(it).ok()?.split_once(':'));
    let posted = form.get("client_id").zip(form.get("client_secret"));
    let login = match (
        posted.map(|(name, password)| (&**name, &**password)).or(basic),
        form.get("subject_token"),
    ) {
        (Some((name, password)), _) => {
            let role = catalog.host.log_in(peer, name, password).await;
            role.map(|role| catalog.login_of(&role)).map_err(|why| match why.code {
                SqlState::CANNOT_CONNECT_NOW => why.into(),
                _ => unauthorized(&why.message),
            })
        }
        // Java's client renews its token by the token.
        (None, Some(token)) => catalog.bearer_of(token).await,
        (None, None) => {
            Err(unauthorized("give a role as client_id, and its password as client_secret"))
        }
    };
    match login {
        Ok(login) => {
            visitor.admit();
            let until = Stamp(Stamp::ago(Duration::ZERO).0 + TOKEN_LIFETIME.as_millis() as u64);
            let answer = json!({
                "access_token": catalog.tokens.sign(&(login, until)),
                "token_type": "bearer",
                "expires_in": TOKEN_LIFETIME.as_secs(),
                "issued_token_type": "urn:ietf:params:oauth:token-type:access_token",
            });
            ([(header::CACHE_CONTROL, "no-store")], Json(answer)).into_response()
        }
        Err(Refusal(StatusCode::UNAUTHORIZED, _, why)) => {
            visitor.refuse(why.escape_debug());
            let error = json!({"error": "invalid_client", "error_description": why});
            (StatusCode::UNAUTHORIZED, Json(error)).into_response()
        }
        Err(refusal) => refusal.into_response(),
    }
}

impl Catalog {
    /// A verifier has a random salt, so no later role with this one's oid has the same.
    fn login_of(&self, role: &Role) -> Login {
        let mark = self.tokens.mark(&format!("the verifier {:?}", role.verifier));
        Login { role: role.oid, password: fingerprint(&mark) as u64 }
    }

    async fn bearer_of(&self, token: &str) -> Result<Login, Refusal> {
        let unknown =
            "log in as a role, or send the catalog's token, which `tidemark status --json` shows";
        let (login, until): (_, Stamp) =
            self.tokens.open(token).ok_or_else(|| unauthorized(unknown))?;
        if until < Stamp::ago(Duration::ZERO) {
            return Err(unauthorized("the token has expired; log in again"));
        }
        // The latest, so that what has just been granted counts too.
        self.check_login(login, self.host.open(None).await?.catalog())?;
        Ok(login)
    }

    fn check_login(&self, login: Login, present: &rows::Catalog) -> Result<(), Refusal> {
        let now = Stamp::ago(Duration::ZERO).0 as i64 * 1000 - UNIX_EPOCH_MICROS;
        let is_good = present.roles.get(login.role).is_some_and(|role| {
            role.can_log_in
                && role.valid_until.is_none_or(|end| now <= end)
                && self.login_of(role) == login
        });
        let why = "the role has been dropped, may not log in any more, or has another password";
        if is_good { Ok(()) } else { Err(unauthorized(why)) }
    }

    /// What it may read of a database as that was `then`. `None` stands for everything.
    pub(super) async fn rights(
        &self,
        reader: &Reader,
        then: &rows::Catalog,
        database: &Database,
    ) -> Result<Option<Box<dyn Rights>>, Refusal> {
        let Some(login) = reader.login else { return Ok(None) };
        self.rights_by(login, reader.peer, self.host.present().await?, then, database).map(Some)
    }

    /// Fails unless it may connect to the database now. Nothing is looked up or held before this.
    pub(super) async fn check_connect(
        &self,
        reader: &Reader,
        database: Oid,
    ) -> Result<(), Refusal> {
        let Some(login) = reader.login else { return Ok(()) };
        let present = self.host.present().await?;
        let gone = || not_found("NoSuchWarehouseException", "the database has been dropped".into());
        let database = present.databases.get(&database).ok_or_else(gone)?;
        self.rights_by(login, reader.peer, present.clone(), &present, database).map(drop)
    }

    fn rights_by(
        &self,
        login: Login,
        peer: Peer,
        present: Arc<rows::Catalog>,
        then: &rows::Catalog,
        database: &Database,
    ) -> Result<Box<dyn Rights>, Refusal> {
        self.check_login(login, &present)?;
        self.host
            .rights(login.role, peer, present, then, database)
            .map_err(|why| forbidden(why.message))
    }

    pub(super) async fn check_grant(&self, grant: &Grant, peer: Peer) -> Result<(), Refusal> {
        let Some(login) = grant.login else { return Ok(()) };
        let present = self.host.present().await?;
        let gone = || forbidden("the table has been dropped, and its grants with it".into());
        let database = present.databases.get(&grant.table.database).ok_or_else(gone)?;
        let table =
            present.table(grant.table).filter(|it| it.access.created_by == grant.created_by);
        let (table, member) = table.zip(database.tables.get(&grant.member)).ok_or_else(gone)?;
        let rights = self.rights_by(login, peer, present.clone(), &present, database)?;
        rights.check(table, &[member]).map_err(|why| forbidden(why.message))?;
        if grant.shows_more_than(table) && !rights.owns(member) {
            let why = "this file may have a dropped column, which is only for the table's owner; load the table again";
            return Err(forbidden(why.into()));
        }
        Ok(())
    }
}
