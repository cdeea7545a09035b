//! A query from its parse tree to something that DataFusion can run.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner};
use pg_query::NodeEnum as Ast;
use pg_query::protobuf::{SelectStmt, Token};
use serde_json::Value as Json;
use types::{Error, PgType, Result, Value};

use crate::bind::{Assignment, Binder, Bound, UNKNOWN_DOMAIN, check_ends, may_not_end};
use crate::error::from_planning;
use crate::functions::aggregate::is_row;
use crate::introspection::has_system_schema;
use crate::legend::Legend;
use crate::literals::{
    FunctionLiteral, Occasion, Readings, changed_meaning, changed_style, may_name_the_clock,
    may_print_by_style,
};
use crate::lower::{Lowering, OwnPlanner, SharedTable};
use crate::plan::{Collated, Named, Optimized, Rel, Scalar, bounds, totals};
use crate::prepared::LastAnalysis;
use crate::{Catalog, Scatter, Session};

/// What turning a tree into text needs, for each byte of the encoded tree. The library copies it.
const DEPARSING_BYTES_PER_BYTE: usize = 250;

#[derive(Clone, Debug)]
pub struct Query(Arc<Written>, Purpose, Option<LastAnalysis>);

#[derive(Debug)]
struct Written {
    tree: SelectStmt,
    /// `None` for a tree that was made here.
    text: Option<String>,
    /// Why it could not be described here when it was prepared.
    refusal: OnceLock<Error>,
    /// Of the statement that its literals were taken from.
    lender: Option<LastAnalysis>,
}

/// What a query's meaning depends on, apart from its text and its session.
#[derive(Clone, Debug)]
enum Purpose {
    Plain,
    /// It is being prepared with a parameter whose type is named with `pg_catalog`.
    WithSystemType,
    /// Its columns are assigned to parameters of these types.
    Arguments(Vec<PgType>),
    /// The same for the columns of a temporary table.
    Stored(Arc<Assignment>),
    /// Its columns are for what we take to be PostgreSQL's `set_config`.
    SetConfig {
        may_be_users: bool,
    },
}

/// With the oids that it may have, which outlast a renaming.
type KnownCollation = (Vec<u32>, Arc<types::Collation>);

fn is_same_collation(a: &Option<KnownCollation>, b: &Option<KnownCollation>) -> bool {
    match (a, b) {
        (Some(a), Some(b)) => a.1 == b.1 || a.0.iter().any(|oid| b.0.contains(oid)),
        _ => a == b,
    }
}

/// A column of a result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Field {
    pub name: String,
    pub ty: PgType,
    /// Of one that holds rows: the type with all that their binary form names.
    pub in_binary: Option<PgType>,
    /// Its domain and its collation, if they are known. No client is told of them.
    pub untold: Option<(Option<u32>, Option<KnownCollation>)>,
}

impl Field {
    /// A client reads the rows by the description that it was given once, so all of that must hold.
    pub fn check_same(then: &[Field], now: &[Field]) -> Result<()> {
        fn described(column: &Field) -> (&str, u32, i32) {
            (&column.name, column.ty.oid(), column.ty.modifier())
        }
        let mut untold =
            then.iter().zip(now).filter_map(|(a, b)| a.untold.as_ref().zip(b.untold.as_ref()));
        match then.iter().map(described).eq(now.iter().map(described))
            && untold.all(|(a, b)| a.0 == b.0 && is_same_collation(&a.1, &b.1))
        {
            true => Ok(()),
            false => Err(Field::changed()),
        }
    }

    pub fn changed() -> Error {
        types::SqlState::FEATURE_NOT_SUPPORTED.error("cached plan must not change result type")
    }
}

#[derive(Clone, Debug)]
pub struct Description {
    pub parameters: Vec<PgType>,
    pub columns: Vec<Field>,
}

#[derive(Debug)]
pub struct Plan {
    /// To clients these are the description's types, but a numeric's Arrow form may differ.
    pub columns: Vec<Field>,
    pub logical: LogicalPlan,
    /// How many it is expected to read from stored tables.
    pub rows: usize,
    labels: HashMap<String, String>,
    apart: Vec<Arc<SharedTable>>,
}

/// A query whose names have all been looked up. Nothing in it depends on its tables' rows yet.
pub struct Resolved {
    columns: Vec<Field>,
    rel: Rel,
    /// With its parameters.
    query: (Query, Vec<(PgType, Value)>),
}

impl Query {
    pub(crate) fn new(tree: SelectStmt) -> Query {
        Query::written(tree, None)
    }

    /// Of text that is nothing but one query.
    pub fn parse(text: &str) -> Result<Query> {
        match <[_; 1]>::try_from(crate::parse(text)?) {
            Ok([crate::Statement::Query(query)]) => Ok(query),
            _ => Err(Error::unsupported("a definition that is not one query")),
        }
    }

    pub(crate) fn written(tree: SelectStmt, text: Option<&str>) -> Query {
        let written =
            Written { tree, text: text.map(str::to_owned), refusal: OnceLock::new(), lender: None };
        Query(written.into(), Purpose::Plain, None)
    }

    /// From now on, it and all its copies are refused. Some doubts show only while its parameters have
    /// no values or no types, so a later reading would miss them.
    pub fn keep_refusal(&self, refusal: Error) {
        self.0.refusal.get_or_init(|| refusal);
    }

    /// Another tree for the same statement.
    pub(crate) fn rewritten(&self, tree: SelectStmt) -> Query {
        let (refusal, lender) = (self.0.refusal.clone(), self.0.lender.clone());
        Query(Written { tree, text: None, refusal, lender }.into(), Purpose::Plain, self.2.clone())
    }

    /// Another query with some of its literals. It is refused if one of them now means something else.
    pub(crate) fn lending_literals(&self, other: &Query) -> Query {
        let (tree, lender) = (other.tree().clone(), self.2.clone());
        let written = Written { tree, text: None, refusal: OnceLock::new(), lender };
        Query(written.into(), Purpose::Plain, None)
    }

    /// One that remembers how its literals were read, from when it is first described.
    pub fn prepared(self) -> Query {
        Query(self.0, self.1, Some(LastAnalysis::default()))
    }

    /// The arguments of an `EXECUTE`, as the types that its statement takes.
    pub fn assigned_to(self, types: Vec<PgType>) -> Query {
        Query(self.0, Purpose::Arguments(types), None)
    }

    pub(crate) fn stored_as(self, assignment: Assignment) -> Query {
        Query(self.0, Purpose::Stored(assignment.into()), self.2)
    }

    /// Whether its rows are made to fit a temporary table.
    pub fn is_stored(&self) -> bool {
        matches!(self.1, Purpose::Stored(_))
    }

    /// Those of a table that is made of it, each with whether PostgreSQL's plan may give it another modifier.
    pub fn table_columns(
        &self,
        catalog: &dyn Catalog,
        session: &Session,
        parameters: Vec<PgType>,
    ) -> Result<Vec<(crate::TableColumn, bool)>> {
        let mut binder = Binder::new(catalog, session, parameters, None);
        let bound = bounds::enforced(|| self.bind(&mut binder))?;
        bound.fields.iter().map(|field| binder.column_for(field, &bound.rel)).collect()
    }

    pub(crate) fn with_declared(self, types: &[pg_query::Node]) -> Query {
        if has_system_schema(&types) { Query(self.0, Purpose::WithSystemType, None) } else { self }
    }

    pub(crate) fn for_set_config(self, may_be_users: bool) -> Query {
        Query(self.0, Purpose::SetConfig { may_be_users }, None)
    }

    /// For another node.
    pub(crate) fn encode(&self) -> Option<Vec<u8>> {
        let is_select = matches!(self.1, Purpose::Plain | Purpose::WithSystemType);
        is_select.then(|| prost::Message::encode_to_vec(self.tree()))
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Query> {
        prost::Message::decode(bytes).map(Query::new).map_err(Error::internal)
    }

    pub(crate) fn tree(&self) -> &SelectStmt {
        &self.0.tree
    }

    /// `declared` has the oids that the client gave its parameters, with 0 for "infer it".
    pub fn describe(
        &self,
        catalog: &dyn Catalog,
        session: &Arc<Session>,
        declared: &[u32],
    ) -> Result<Description> {
        let types = declared.iter().map(|oid| match oid {
            0 => Ok(PgType::Unknown),
            _ => PgType::builtin(*oid, -1)
                .ok_or_else(|| Error::unsupported(format!("a parameter of type {oid}"))),
        });
        let types = types.collect::<Result<_>>();
        let types = types.inspect_err(|_| self.note_unbound(catalog, session, false))?;
        let mut binder = Binder::new(catalog, session, types, None);
        binder.infers_types = true;
        let mut bound = bounds::enforced(|| self.bind(&mut binder))?;
        binder.check_parameters()?;
        if binder.has_put_off_windows {
            drop(bound);
            binder = Binder::new(catalog, session, binder.parameter_types, None);
            bound = bounds::enforced(|| self.bind(&mut binder))?;
        }
        let columns = fields(&bound, &binder);
        Ok(Description { parameters: binder.parameter_types, columns })
    }

    pub fn resolve(
        &self,
        catalog: &dyn Catalog,
        session: &Arc<Session>,
        parameters: &[(PgType, Value)],
    ) -> Result<Resolved> {
        let (types, values): (Vec<_>, Vec<_>) = parameters.iter().cloned().unzip();
        if let Some(ty) = types.iter().find(|ty| matches!(ty, PgType::Opaque(_))) {
            self.note_unbound(catalog, session, true);
            return Err(Error::unsupported(format!("a parameter of type {ty}")));
        }
        bounds::enforced(|| {
            let (bound, columns) = {
                let mut binder = Binder::new(catalog, session, types, Some(&values));
                let bound = self.bind(&mut binder)?;
                let columns = fields(&bound, &binder);
                (bound, columns)
            };
            let outputs = bound.fields.into_iter().map(|field| Named::fresh(field.value)).collect();
            let rel = bound.rel.sort(bound.order).project(outputs);
            check_ends(&rel)?;
            self.check_one_style().or_else(|refusal| {
                match rel.any_scalar(&may_print_by_style) {
                    true => Err(refusal),
                    false => Ok(()),
                }
            })?;
            crate::bind::check_citext(&rel, catalog.definitions())?;
            Ok(Resolved { columns, rel, query: (self.clone(), parameters.to_vec()) })
        })
    }

    fn target(&self) -> Option<crate::Revision> {
        if let Purpose::Stored(to) = &self.1 { Some(to.target) } else { None }
    }

    /// PostgreSQL may read a statement's literals also on an occasion when the binder does not get to them.
    fn note_unbound(&self, catalog: &dyn Catalog, session: &Session, is_run: bool) {
        self.2.iter().for_each(|it| it.keep(it.next(catalog, session, self.target(), is_run)));
    }

    fn bind(&self, binder: &mut Binder) -> Result<Bound> {
        let (catalog, session, is_run) = (binder.catalog, binder.session, binder.is_for_run());
        let own = self.2.as_ref().map(|last| last.next(catalog, session, self.target(), is_run));
        let lent = self.0.lender.as_ref().filter(|_| self.is_stored()).map(|it| it.lock().clone());
        let known = lent.as_ref().or(own.as_ref());
        binder.kept.readings = known.map(|it| it.readings(session));
        binder.kept.inlined =
            is_run.then(|| known.map(|it| it.inlined.clone()).unwrap_or_default());
        let mut bound = self.bind_tree(binder);
        // PostgreSQL does not keep an analysis that has failed for a bad value.
        let has_bad_value = bound.as_ref().is_err_and(|it| it.code.as_str().starts_with("22"));
        if let (Some(last), Some(mut analysis), None, false) = (&self.2, own, lent, has_bad_value) {
            analysis.note_relations(catalog, bound.is_ok());
            bound = bound.and_then(|bound| analysis.confirm(&binder.labels).map(|()| bound));
            last.keep(analysis);
        }
        bound.and_then(|bound| binder.kept.check().map(|()| bound))
    }

    fn bind_tree(&self, binder: &mut Binder) -> Result<Bound> {
        if let Some(refusal) = self.0.refusal.get() {
            return Err(refusal.clone());
        }
        let is_qualified =
            matches!(self.1, Purpose::WithSystemType | Purpose::SetConfig { may_be_users: false });
        binder.check_system_schema().or_else(|denial| {
            if is_qualified || has_system_schema(self.tree()) { Err(denial) } else { Ok(()) }
        })?;
        match &self.1 {
            Purpose::Plain | Purpose::WithSystemType => {}
            Purpose::Arguments(types) => return binder.arguments_of_execute(self.tree(), types),
            Purpose::Stored(to) => return binder.rows_to_store(self.tree(), to),
            Purpose::SetConfig { may_be_users } => {
                binder.check_call("set_config", &[])?;
                if *may_be_users {
                    binder.check_no_rival("set_config")?;
                }
            }
        }
        let mut bound = binder.subquery(self.tree())?;
        for field in &mut bound.fields {
            let value = binder.with_domains_modifier(field.value.clone())?;
            field.value = binder.with_domain_named(binder.with_row_type(value)?);
        }
        Ok(bound)
    }

    /// As SQL that PostgreSQL reads the same way.
    pub fn text(&self) -> Option<String> {
        if self.0.text.is_some() {
            return self.0.text.clone();
        }
        let json = |query: &Query| serde_json::to_value(query.tree()).ok();
        let read = |text: &str| json(&Query::parse(text).ok()?);
        let (made, mut text) = (json(self)?, text_of(self.tree())?);
        // The library writes some trees wrongly, such as `pg_catalog.bpchar` as `char`.
        let (first, mut places) = (read(&text)?, vec![]);
        for part in misread(&made, &first) {
            // It writes `'t'::boolean` as `true`, which gives a column another name.
            part["AConst"]["val"].get("Boolval")?;
            places.push(part["AConst"]["location"].as_u64()? as usize);
        }
        places.sort_unstable();
        for &place in places.iter().rev() {
            let word = ["true", "false"].into_iter().find(|it| text[place..].starts_with(it))?;
            text.replace_range(place..place + word.len(), &format!("'{word:.1}'::boolean"));
        }
        (places.is_empty() || misread(&made, &read(&text)?).is_empty()).then_some(text)
    }

    /// The same, with these `WITH` queries before its own.
    pub fn text_after(&self, with_queries: &[String]) -> Option<String> {
        let (text, first) = (self.text()?, with_queries.join(", "));
        Some(match &self.tree().with_clause {
            _ if with_queries.is_empty() => text,
            None => format!("WITH {first} {text}"),
            Some(own) => {
                let keyword = if own.recursive { Token::Recursive } else { Token::With };
                let (start, rest) =
                    text.split_at(text.len() - crate::parser::after(&text, keyword)?.len());
                format!("{start} {first}, {rest}")
            }
        })
    }

    /// Whether that text says all that it means.
    pub fn is_as_its_text(&self) -> bool {
        !matches!(self.1, Purpose::SetConfig { may_be_users: true } | Purpose::Stored(_))
            && self.2.as_ref().is_none_or(|last| !last.lock().has_lost_labels)
    }

    /// For the row store. Occasions that differ only in the clock count as one, unless a literal may name it.
    pub fn readings(&self, session: &Session) -> Readings {
        let now = Occasion::new(session, session.transaction_start);
        let Some(last) = &self.2 else { return Readings { present: now, earlier: vec![] } };
        let all = last.lock().readings(session);
        let literals = self.strings(|part| part["Sval"]["sval"].as_str());
        if literals.iter().any(|it| may_name_the_clock(it)) {
            return all;
        }
        let mut earlier: Vec<Occasion> = vec![];
        for then in all.earlier {
            if !earlier.iter().chain([&now]).any(|it| it.has_settings_of(&then)) {
                earlier.push(then);
            }
        }
        Readings { present: now, earlier }
    }

    /// For a run that may print a constant. PostgreSQL's plan would have kept the text of an earlier one.
    pub fn check_one_style(&self) -> Result<()> {
        let has_two = self.2.as_ref().is_some_and(|last| last.lock().has_run_in_two_styles());
        if has_two { Err(changed_style()) } else { Ok(()) }
    }

    /// For a literal of a function that PostgreSQL has put into the statement's plan.
    pub fn note_inlined_literal(&self, literal: &FunctionLiteral) -> Result<()> {
        let agrees = self.2.as_ref().is_none_or(|last| last.lock().inlined.agree_with(literal));
        agrees.then_some(()).ok_or_else(changed_meaning)
    }

    /// The names that it writes as columns, without a table's.
    pub fn bare_columns(&self) -> Vec<String> {
        self.strings(|part| {
            let [only] = &part["ColumnRef"]["fields"].as_array()?[..] else { return None };
            only.get("node").unwrap_or(only)["String"]["sval"].as_str()
        })
    }

    /// To search for a name in, in lower case: its text, and its names and strings without their escapes.
    pub fn words(&self) -> String {
        let mut all = self.strings(|part| part["sval"].as_str().or(part["relname"].as_str()));
        all.extend(self.text());
        all.join("\n").to_lowercase()
    }

    /// What `pick` takes from the parts of its tree.
    fn strings(&self, pick: fn(&Json) -> Option<&str>) -> Vec<String> {
        let tree = serde_json::to_value(self.tree()).unwrap_or_default();
        let (mut parts, mut found) = (vec![&tree], vec![]);
        while let Some(part) = parts.pop() {
            found.extend(pick(part).map(str::to_owned));
            match part {
                Json::Object(all) => parts.extend(all.values().rev()),
                Json::Array(all) => parts.extend(all.iter().rev()),
                _ => {}
            }
        }
        found
    }
}

pub(crate) fn text_of(tree: &SelectStmt) -> Option<String> {
    let bytes = prost::Message::encoded_len(tree) * DEPARSING_BYTES_PER_BYTE;
    quota::foreign(bytes, || {
        Ast::SelectStmt(Box::new(tree.clone())).deparse(Default::default()).ok()
    })
}

/// The parts of `read` that differ from the tree that was made here, but for places in the text and what was left unset.
fn misread<'a>(made: &Json, read: &'a Json) -> Vec<&'a Json> {
    let is_place =
        |key: &str| ["location", "list_start", "list_end"].iter().any(|it| key.ends_with(it));
    match (made, read) {
        (Json::Object(all), Json::Object(others)) if all.keys().eq(others.keys()) => {
            let fields = all.iter().filter(|(key, _)| !is_place(key));
            fields.flat_map(|(key, it)| misread(it, &read[key])).collect()
        }
        (Json::Array(all), Json::Array(others)) if all.len() == others.len() => {
            all.iter().zip(others).flat_map(|(a, b)| misread(a, b)).collect()
        }
        _ if made == read || !read.is_null() && (*made == 0 || *made == "") => vec![],
        _ => vec![read],
    }
}

fn fields(bound: &Bound, binder: &Binder) -> Vec<Field> {
    let field = |name: &String, value @ Scalar { ty, domain, .. }: &Scalar| Field {
        name: name.clone(),
        ty: ty.clone(),
        in_binary: ty.has_part(&is_row).then(|| binder.in_binary(ty)),
        untold: match Collated::of(std::slice::from_ref(value)) {
            _ if *domain == Some(UNKNOWN_DOMAIN) => None,
            Collated::Default => Some((*domain, None)),
            Collated::By(collation) => Some((
                *domain,
                Some((crate::collation_oids(&collation, binder.catalog.definitions()), collation)),
            )),
            _ => None,
        },
    };
    bound.fields.iter().map(|it| field(&it.name, &it.value)).collect()
}

impl Resolved {
    /// Whether an error for some value may be one that PostgreSQL never comes to.
    pub fn may_fail_needlessly(&self) -> bool {
        self.rel.may_fail_needlessly()
    }

    /// Whether a condition is meant to spare a value that may fail after the first row.
    pub fn guards_too_late(&self) -> bool {
        self.rel.guards_too_late()
    }

    /// Whether it may run a recursion for long that PostgreSQL would stop at once.
    pub fn may_not_end(&self) -> bool {
        may_not_end(&self.rel)
    }

    pub fn plan(self, session: &Arc<Session>) -> Result<Plan> {
        self.plan_among(None, session)
    }

    pub fn plan_among(self, nodes: Option<Scatter>, session: &Arc<Session>) -> Result<Plan> {
        bounds::enforced(|| {
            let optimized = match nodes {
                Some(nodes) => nodes.optimize(self.rel, self.query, session)?,
                None => self.rel.optimize(session)?,
            };
            Plan::of(optimized, self.columns, session)
        })
    }

    pub(crate) fn into_rel(self) -> Rel {
        self.rel
    }
}

impl Plan {
    /// Which totals are kept differs from node to node, so they come in only here.
    pub(crate) fn of(
        mut optimized: Optimized,
        columns: Vec<Field>,
        session: &Arc<Session>,
    ) -> Result<Plan> {
        optimized.plans().for_each(|plan| totals::push(plan, session));
        optimized.plans().for_each(crate::plan::finish);
        let mut lowering = Lowering::new(session.clone());
        let logical = lowering.plan(&optimized).map_err(from_planning)?;
        let Lowering { rows, labels, apart, .. } = lowering;
        Ok(Plan { columns, logical, rows, labels, apart })
    }

    /// For the [physical](Plan::physical) plan that has been made.
    pub fn take_legend(&mut self) -> Legend {
        let shared = self.apart.iter().filter_map(|table| table.physical()).collect();
        Legend { labels: std::mem::take(&mut self.labels), shared }
    }

    /// `state` must come from [`planner`](crate::planner).
    pub async fn physical(&self, state: &SessionState) -> Result<Arc<dyn ExecutionPlan>> {
        physical(&self.logical, state).await.map_err(from_planning)
    }
}

pub(crate) async fn physical(
    logical: &LogicalPlan,
    state: &SessionState,
) -> datafusion::common::Result<Arc<dyn ExecutionPlan>> {
    let planner = DefaultPhysicalPlanner::with_extension_planners(vec![Arc::new(OwnPlanner)]);
    planner.create_physical_plan(logical, state).await
}
