//! What becomes of a query that the engine has refused.

use datafusion::arrow::array::AsArray;
use sql::{Description, Field, Introspection, Query, TableColumn};
use types::{Error, PgType, Result, SqlState};

use super::Session;
use super::portal::Parameters;
use super::queries::{Context, oids};
use super::rows::{Rows, text_column};
use crate::engine::work::apart;
use crate::rights::Rights;
use crate::row_store::{Reach, Request, blames_query};

/// A query that the row store is to answer.
pub struct Referral {
    pub description: Description,
    pub why: String,
    /// To be tried in turn.
    pub requests: Vec<Request>,
}

impl Session {
    /// A query that could not be planned may be one for the system catalogs. If the error says that the
    /// query is wrong, PostgreSQL has the last word on that. What is only unsupported falls back.
    pub(super) async fn refer(
        &mut self,
        query: &Query,
        types: &[u32],
        mut refusal: Error,
        context: &Context,
    ) -> Result<Referral> {
        if query.is_stored() {
            return Err(refusal);
        }
        let catalogs = self.request(query, context, Reach::Catalogs);
        let mut requests = self.fallback(query, context);
        let work = (query.clone(), context.clone(), refusal.clone());
        match apart(&context.memory, move || Ok(work.1.introspection(&work.0, &work.2))).await? {
            Some(introspection) => {
                context.tables.check_introspection(&introspection)?;
                requests.insert(0, catalogs);
            }
            None => {
                if blames_query(&refusal) {
                    refusal = catalogs.review(types, refusal).await;
                }
                let is_denial = refusal.code == SqlState::INSUFFICIENT_PRIVILEGE;
                if is_denial && !requests.is_empty() && context.may_use_system_grant(query) {
                    refusal = Error::unsupported("a grant on a system column");
                }
                requests.retain(|_| refusal.code == SqlState::FEATURE_NOT_SUPPORTED);
            }
        }
        while let Some(request) = requests.first() {
            match request.describe(types).await {
                Ok(description) => {
                    return Ok(Referral { description, why: refusal.message, requests });
                }
                Err(error) if error.code == SqlState::FEATURE_NOT_SUPPORTED => refusal = error,
                // Only the engine has that function.
                Err(error) if error.message.contains("tidemark_position()") => break,
                Err(error) => return Err(error),
            }
            requests.remove(0);
        }
        Err(refusal)
    }

    /// One, or none if the session or the query does not allow it.
    pub(super) fn fallback(&self, query: &Query, context: &Context) -> Vec<Request> {
        let is_allowed = self.settings.falls_back() && query.is_as_its_text();
        Vec::from_iter(is_allowed.then(|| self.request(query, context, Reach::Everything)))
    }

    /// For a temporary table. A description tells of neither domains nor collations, so a query must.
    pub(super) async fn columns_by_row_store(
        &mut self,
        query: &Query,
        parameters: &Parameters,
        refusal: Error,
        context: &Context,
    ) -> Result<Vec<TableColumn>> {
        let mut referral = self.refer(query, &oids(parameters), refusal, context).await?;
        let (mut names, mut tests, mut columns) = (vec![], String::new(), vec![]);
        for (place, Field { name, ty, .. }) in referral.description.columns.into_iter().enumerate()
        {
            let own = names.push_mut(format!("c{place}"));
            tests += &format!(" AND pg_catalog.pg_typeof({own})::oid = {}", ty.oid());
            let collation = match ty.element().unwrap_or(&ty) {
                PgType::Text | PgType::Varchar(_) | PgType::Bpchar(_) => Some("default"),
                PgType::Name => Some("C"),
                _ => None,
            };
            tests.extend(collation.map(|it| format!(" AND COLLATION FOR ({own}) = '\"{it}\"'")));
            columns.push(TableColumn::plain(&name, ty));
        }
        let (names, text) = (names.join(", "), query.text().unwrap_or_default());
        let check = Query::parse(&format!(
            "SELECT FROM (SELECT) one LEFT JOIN ({text}\n) own ({names}) ON false WHERE true{tests}"
        ));
        let refusal =
            || Error::unsupported("keeping a domain or a collation that the row store gives");
        let check = check.map_err(|_| refusal())?;
        referral.requests.iter_mut().for_each(|request| request.query = check.clone());
        let mut rows = Rows::refused(vec![], String::new()).or_else(referral.requests, parameters);
        if rows.skip(None, &mut self.output).await? == 1 { Ok(columns) } else { Err(refusal()) }
    }

    /// Gives a new table's columns the modifiers of PostgreSQL's plan. `doubted` names one that may differ.
    pub(super) async fn take_planned_modifiers(
        &mut self,
        columns: &mut [TableColumn],
        doubted: &str,
        (query, parameters): (&Query, &Parameters),
        context: &Context,
    ) -> Result<()> {
        let unknown = || {
            SqlState::INDETERMINATE_DATATYPE.error(format!(
                "could not determine the length or scale of \"{doubted}\" without the row store: cast it to a type that has one"
            ))
        };
        let request = self.fallback(query, context).pop().ok_or_else(unknown)?;
        let modifiers = match request.modifiers(parameters).await {
            Ok(modifiers) if modifiers.len() == columns.len() => modifiers,
            Err(error)
                if error.code != SqlState::FEATURE_NOT_SUPPORTED && !blames_query(&error) =>
            {
                return Err(error);
            }
            _ => return Err(unknown()),
        };
        for (column, modifier) in columns.iter_mut().zip(modifiers) {
            // A domain has none of its own, and here goes by that of its base type.
            if column.domain.is_none() && column.ty.modifier() != modifier {
                column.ty = column.ty.with_modifier(modifier);
            }
        }
        Ok(())
    }

    /// Their names. The catalog that is kept with each cut does not say which they are.
    pub(super) async fn generated_columns(
        &mut self,
        table: u32,
        context: &Context,
    ) -> Result<Vec<String>> {
        let query = Query::parse(&format!(
            "SELECT attname FROM pg_catalog.pg_attribute WHERE NOT attisdropped
            AND attrelid OPERATOR(pg_catalog.=) '{table}' AND attgenerated OPERATOR(pg_catalog.<>) ''"
        ))?;
        let column = Field { ty: PgType::Name, ..text_column("attname") };
        let mut request = self.request(&query, context, Reach::Catalogs);
        request.tables.is_for_node = true;
        let mut rows = Rows::refused(vec![column], String::new()).or_else(vec![request], &[]);
        let mut names = vec![];
        while let Some((columns, _)) = rows.values(u64::MAX, &mut self.output).await? {
            names.extend(columns[0].as_string_view().iter().flatten().map(str::to_owned));
        }
        Ok(names)
    }

    /// Refuses a change of a table that these functions read, if one is volatile and so would see each row as it is written.
    pub(super) async fn check_is_unwatched(
        &mut self,
        table: &str,
        functions: Vec<u32>,
    ) -> Result<()> {
        if functions.is_empty() {
            return Ok(());
        }
        let query = Query::parse(&format!(
            "SELECT FROM pg_catalog.pg_proc WHERE oid OPERATOR(pg_catalog.=) ANY ('{{{}}}') AND provolatile OPERATOR(pg_catalog.=) 'v'",
            itertools::join(functions, ",")
        ))?;
        let mut context = self.context_to_describe().await?;
        (context.tables.temporaries, context.tables.is_for_node) = (Default::default(), true);
        let request = self.request(&query, &context, Reach::Catalogs);
        match Rows::refused(vec![], String::new())
            .or_else(vec![request], &[])
            .skip(None, &mut self.output)
            .await?
        {
            0 => Ok(()),
            _ => Err(Error::unsupported(format!(
                "changing \"{table}\" while a volatile function reads it"
            ))),
        }
    }

    fn request(&self, query: &Query, context: &Context, reach: Reach) -> Request {
        Request {
            store: self.server.row_store.clone(),
            query: query.clone(),
            tables: context.tables.clone(),
            session: context.session.clone(),
            memory: context.memory.clone(),
            defaulted: self.settings.defaulted.clone(),
            stored: self.settings.stored.clone(),
            reach,
            is_review: false,
            eviction: Default::default(),
            time_max: self.settings.fallback_timeout(),
        }
    }
}

impl Context {
    /// The engine lets a query name a table only if it may count its rows.
    fn may_use_system_grant(&self, query: &Query) -> bool {
        let Rights { role, catalog, database, .. } = self.tables.readers_rights();
        let text = query.words();
        sql::SYSTEM_COLUMNS.iter().any(|it| text.contains(it))
            && database
                .tables
                .values()
                .any(|it| catalog.roles.has_system_column(role, &database, it))
    }

    /// A query that was refused, if it is one for the system catalogs.
    fn introspection(&self, query: &Query, refusal: &Error) -> Option<Introspection> {
        let unknown = [
            SqlState::FEATURE_NOT_SUPPORTED,
            SqlState::UNDEFINED_FUNCTION,
            SqlState::UNDEFINED_OBJECT,
        ];
        let is_table = |name: &String| {
            self.table("", name).is_some() || self.tables.temporaries.get(name).is_some()
        };
        let query = unknown.contains(&refusal.code).then(|| query.as_introspection())??;
        (!query.unqualified.iter().any(is_table)).then_some(query)
    }
}
