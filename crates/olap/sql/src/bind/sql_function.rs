//! Calls of users' functions in SQL, which become their bodies: an expression, a subquery, or in `FROM`
//! a lateral query. A function is taken to be as volatile as its body is, whatever it declares.

use types::definitions::{Routine, SqlBody};
use types::named::Kind;

use super::from::Item;
use super::resolve::{Syntax, choose};
use super::scope::{Field, Source};
use super::*;
use crate::Query;
use crate::functions::aggregate::is_row;
use crate::functions::{Table, cast};
use crate::plan::subquery::has_subquery;
use crate::plan::{Collated, Column, Inlined, Node, Rel};

/// Of a call, once each argument has been copied to all its uses.
const PARTS_MAX: usize = 5000;

/// What a body's names and `$1` stand for.
#[derive(Clone, Default)]
pub struct Arguments {
    function: String,
    names: Vec<String>,
    pub values: Vec<Scalar>,
}

impl Arguments {
    pub fn named(&self, path: &[&str]) -> Option<Scalar> {
        let name = match path {
            [name] => name,
            [function, name] if *function == self.function => name,
            _ => return None,
        };
        self.values.get(self.names.iter().position(|own| own == name)?).cloned()
    }
}

#[derive(Clone, Copy)]
pub struct SqlFunction<'a>(&'a Routine, &'a SqlBody);

impl SqlFunction<'_> {
    fn refusal(self, what: &str) -> Error {
        Error::unsupported(format!("function {}, {what},", self.0.name))
    }

    /// What must hold for the body to be run at all.
    fn guards(self, arguments: &[Scalar]) -> Vec<Scalar> {
        let tested = arguments.iter().filter(|_| self.1.is_strict);
        tested.map(|value| value.clone().null_test().negated()).collect()
    }

    fn guarded(self, arguments: &[Scalar], value: Scalar) -> Scalar {
        match self.guards(arguments) {
            guards if guards.is_empty() => value,
            guards => Scalar::and(guards).only(value),
        }
    }
}

impl<'a> Binder<'a> {
    /// The function that PostgreSQL would surely choose for a call, if that has a body.
    pub(super) fn sql_function(
        &self,
        call: &pb::FuncCall,
        given: &[Scalar],
    ) -> Result<Option<SqlFunction<'a>>> {
        let (name, rivals, builtins) = match names(&call.funcname)[..] {
            [name] => {
                let builtins = Table::of(self.session.zone.style.version).named(name);
                (name, self.rivals(name, Syntax::Function), builtins.unwrap_or_default().1)
            }
            [schema, name] if schema != "pg_catalog" => {
                if !self.is_in_view {
                    self.catalog.check_usage(schema)?;
                }
                (name, self.signatures(name, |routine| routine.schema == schema), &[][..])
            }
            _ => return Ok(None),
        };
        if rivals.iter().all(|(_, routine)| routine.body.is_none()) || call.func_variadic {
            return Ok(None);
        }
        let types = Vec::from_iter(given.iter().map(|value| &value.ty));
        let candidates = rivals.iter().map(|(it, _)| it).chain(builtins);
        let [chosen] = choose(candidates, &types, Syntax::Function)[..] else { return Ok(None) };
        if self.may_pass_over(&rivals, &[chosen], &types) {
            return Ok(None);
        }
        let Some((_, routine)) = rivals.iter().find(|(it, _)| std::ptr::eq(it, chosen)) else {
            return Ok(None);
        };
        let Some(body) = routine.body.as_deref() else { return Ok(None) };
        let pairs = types.iter().zip(routine.parameters.iter().flatten());
        for (ty, _) in pairs.filter(|(ty, wanted)| !cast::same_type(ty, wanted)) {
            // PostgreSQL may prefer a function of its own that we lack, or take the call for a cast.
            let is_type = |schema: &str| {
                let users = self.definitions.user_type(schema, name);
                system_names::is_type(schema, name) || users.is_some_and(|it| !is_row(&it.ty))
            };
            let has_any = |it: &&Routine| it.is_variadic || it.parameters.contains(&None);
            let is_doubtful = body.has_builtin_namesake || rivals.iter().any(|it| has_any(&it.1));
            let mut schemas = self.schemas("").into_iter().chain([&*routine.schema]);
            if self.is_in_view || is_doubtful || schemas.any(is_type) {
                return Ok(None);
            }
            self.check_no_casts(name, ty, &types)?;
        }
        call::check_is_plain(name, call).map(|()| Some(SqlFunction(routine, body)))
    }

    pub(super) fn inline(&mut self, function: SqlFunction, given: Vec<Scalar>) -> Result<Scalar> {
        let SqlFunction(routine, body) = function;
        if body.returns_set || is_row(&body.result) {
            return Err(function.refusal("which returns rows"));
        }
        let (query, arguments) = (Query::parse(&body.sql)?, self.completed(function, given)?);
        let parameters = Vec::from_iter(arguments.iter().map(|it| Column::fresh(it.ty.clone())));
        let stand_ins = Vec::from_iter(parameters.iter().map(Column::scalar));
        let mut plain = None;
        if let Some(node) = only_expression(query.tree()) {
            let value = self.in_body(function, &arguments, stand_ins.clone(), |inside| {
                let value = inside.expr(node)?;
                inside.assigned(value, &body.result)
            })?;
            plain = Some(value).filter(is_of_one_row);
        }
        let call = match plain {
            Some(value) if value.is_volatile() => return Err(function.refusal("which is volatile")),
            Some(value) => Inlined::call(
                routine.oid,
                parameters,
                function.guarded(&stand_ins, value),
                arguments,
            ),
            None => self.known_call(routine.oid, arguments, |binder, arguments| {
                binder.as_subquery(function, &query, parameters, arguments)
            })?,
        };
        if call.size() > PARTS_MAX { Err(function.refusal("which is too large")) } else { Ok(call) }
    }

    /// The first row counts, and null stands for none.
    fn as_subquery(
        &mut self,
        function: SqlFunction,
        query: &Query,
        mut parameters: Vec<Column>,
        mut arguments: Vec<Scalar>,
    ) -> Result<Scalar> {
        let SqlFunction(routine, body) = function;
        // A constant goes right in, where it can skip files.
        let passed = arguments.iter().zip(&parameters).map(|(value, parameter)| {
            if is_constant(value) { value.clone() } else { parameter.scalar() }
        });
        let mut value = self.in_body(function, &arguments, passed.collect(), |inside| {
            let Bound { mut rel, fields, order } = inside.subquery(query.tree())?;
            let [Field { value, .. }] = &fields[..] else {
                return Err(function.refusal("whose query has not just one column"));
            };
            inside.check_constants(function, &rel)?;
            if !sublink::is_one_row(&rel) {
                branch_order::check_known(&order)?;
                rel = rel.sort(order);
                rel.cut_short();
                rel = Node::Limit { skip: 0, fetch: Some(1) }.over([rel]);
            }
            let value = match rel.leave_out(value, &parameters) {
                Some((part, result)) => {
                    // The body's `WHERE` may be what keeps it from failing.
                    let mut result = part.scalar().null_test().negated().only(result);
                    result.substitute(&[(part.id, sublink::only_value(rel, part.scalar()))].into());
                    result
                }
                None => sublink::only_value(rel, value.clone()),
            };
            inside.assigned(value, &body.result)
        })?;
        value.substitute(&parameters.iter().map(|it| it.id).zip(arguments.clone()).collect());
        let is_late =
            arguments.iter().any(|it| it.has(|op| matches!(op, Op::Unnest | Op::Window(_))));
        if value.is_volatile() || is_late || body.result.has_part(&|ty| *ty == PgType::Name) {
            return Err(function.refusal("as it is called here"));
        }
        // The arguments stay in the call, since one that the body does not read may be an aggregate.
        let result = parameters.push_mut(Column::fresh(value.ty.clone())).scalar();
        arguments.push(without_collation(function.guarded(&arguments, value)));
        Ok(Inlined::call(routine.oid, parameters, result, arguments))
    }

    /// `None` unless the item calls such a function, whose result has columns of its own.
    pub(super) fn sql_function_in_from(
        &mut self,
        item: &pb::RangeFunction,
    ) -> Result<Option<Item>> {
        let has_columns =
            |it: &SqlBody| it.returns_set || it.result_name.is_some() || it.has_builtin_namesake;
        for entry in &item.functions {
            let Ast::FuncCall(call) = ast(list(entry)?.first().ok_or_else(incomplete)?)? else {
                continue;
            };
            let mut namesakes =
                self.definitions.routines(names(&call.funcname).pop().unwrap_or_default());
            if !namesakes.any(|it| it.body.as_deref().is_some_and(has_columns)) {
                continue;
            }
            let given = self.exprs(&call.args)?;
            let Some(function) = self.sql_function(call, &given)?.filter(|it| has_columns(it.1))
            else {
                continue;
            };
            let is_alone = !item.is_rowsfrom && !item.ordinality && item.coldeflist.is_empty();
            if !is_alone || !function.1.returns_set || !given.iter().all(is_of_one_row) {
                return Err(function.refusal("as it is called here"));
            }
            return self.as_query(function, given, item.alias.as_ref()).map(Some);
        }
        Ok(None)
    }

    fn as_query(
        &mut self,
        function: SqlFunction,
        given: Vec<Scalar>,
        alias: Option<&pb::Alias>,
    ) -> Result<Item> {
        let SqlFunction(routine, body) = function;
        let mut source = Source { name: Some(routine.name.clone()), ..Source::default() };
        let columns = match (&body.result, body.result.kind()) {
            (PgType::Record(columns), _) => columns.to_vec(),
            (
                PgType::Printed(own),
                Kind::Composite { fields, is_collated: false, has_domains: false, .. },
            ) => {
                source.row_type = Some((**own).clone());
                fields.to_vec()
            }
            (_, Kind::Composite { .. }) => return Err(function.refusal("with such columns")),
            (ty, _) => {
                source.is_scalar = true;
                let name = body.result_name.as_ref().or(alias.map(|it| &it.aliasname));
                vec![(name.unwrap_or(&routine.name).clone(), ty.clone())]
            }
        };
        let (query, arguments) = (Query::parse(&body.sql)?, self.completed(function, given)?);
        // As any call's result, an only column has the arguments' collation. Several have their types'.
        let is_passed_on = source.is_scalar && arguments.iter().any(Scalar::is_collatable);
        let collated = |value: Scalar| match is_passed_on && value.is_collatable() {
            true => value.collate(Collated::of(&arguments), false),
            false => without_collation(value),
        };
        let mut bound = self.in_body(function, &arguments, arguments.clone(), |inside| {
            let mut bound = inside.subquery(query.tree())?;
            inside.check_constants(function, &bound.rel)?;
            let fits = |(given, (_, ty)): (&Field, &(String, PgType))| {
                !is_row(&given.value.ty) && (ty.modifier() < 0 || given.value.ty == *ty)
            };
            if bound.fields.len() != columns.len() || !bound.fields.iter().zip(&columns).all(fits) {
                return Err(function.refusal("with such columns"));
            }
            for (field, (name, ty)) in bound.fields.iter_mut().zip(columns) {
                *field =
                    Field { name, value: collated(inside.assigned(field.value.clone(), &ty)?) };
            }
            Ok(bound)
        })?;
        bound.rel = bound.rel.filter(function.guards(&arguments));
        bound = bound.projected();
        if bound.rel.any_scalar(&Scalar::is_volatile) {
            return Err(function.refusal("which is volatile"));
        }
        Item::new(bound, source, alias)
    }

    /// A constant argument must not fail in a part of the body that no row reaches.
    fn check_constants(&self, function: SqlFunction, body: &Rel) -> Result<()> {
        match body.any_scalar(&|it| fold(&mut it.clone(), self.session).is_err()) {
            true => Err(function.refusal("with these constants")),
            false => Ok(()),
        }
    }

    /// With the defaults, and as the parameters' types.
    fn completed(&mut self, function: SqlFunction, mut given: Vec<Scalar>) -> Result<Vec<Scalar>> {
        let SqlFunction(routine, body) = function;
        let written = given.len();
        if let missing @ 1.. = routine.parameters.len() - written {
            let list = Query::parse(&format!("SELECT {}", body.defaults))?;
            let all = &list.tree().target_list;
            for target in &all[all.len().checked_sub(missing).ok_or_else(incomplete)?..] {
                let Ast::ResTarget(target) = ast(target)? else { return Err(incomplete()) };
                given.push(self.for_stored_sql(self.catalog).expr(child(&target.val)?)?);
            }
        }
        let mut arguments = vec![];
        for (value, ty) in given.into_iter().zip(&routine.parameters) {
            match ty {
                Some(ty) if !value.is_volatile() => arguments.push(self.cast(value, ty)?),
                _ => return Err(function.refusal("as it is called here")),
            }
        }
        // PostgreSQL has chosen the call's collation before it adds the defaults.
        match Collated::of(&arguments[written..]) {
            Collated::Default => Ok(arguments),
            _ => Err(function.refusal("whose default has a collation")),
        }
    }

    /// Binds with the caller's own rights, and `values` standing for the arguments.
    fn in_body<T>(
        &self,
        function: SqlFunction,
        arguments: &[Scalar],
        values: Vec<Scalar>,
        bind: impl FnOnce(&mut Binder) -> Result<T>,
    ) -> Result<T> {
        let SqlFunction(routine, body) = function;
        let collated = Collated::checked(arguments)?;
        // Where the caller's own expression fails could tell of rows that only the owner may see.
        let may_probe = body.returns_set
            || arguments.iter().any(|it| it.may_fail() && !is_constant(it) || has_subquery(it));
        if self.callers.contains(&routine.oid)
            || body.definer.is_some() && may_probe
            || !matches!(collated, Collated::Default | Collated::By(_))
            || self.check_system_schema().is_err()
        {
            return Err(function.refusal("as it is called here"));
        }
        let passed = |value: Scalar| match body.is_resolved || !value.is_collatable() {
            true => without_collation(value),
            false => value.collate(collated.clone(), false),
        };
        let own = self.catalog.inside_function(routine)?;
        let catalog = own.as_deref().unwrap_or(self.catalog);
        let path = body
            .search_path
            .as_ref()
            .or(body.definer.and(self.session.settings.get("search_path")));
        let session = path.map(|path| catalog.session_with_path(self.session.clone(), path));
        let mut inside = self.for_stored_sql(catalog);
        inside.session = session.as_ref().unwrap_or(self.session);
        inside.has_own_session |= session.is_some();
        inside.is_in_view = body.is_resolved;
        inside.callers.push(routine.oid);
        inside.arguments = Arguments {
            function: routine.name.clone(),
            names: body.parameter_names.clone(),
            values: values.into_iter().map(passed).collect(),
        };
        bind(&mut inside)
    }
}

/// With that of its type.
fn without_collation(value: Scalar) -> Scalar {
    let own = Collated::of(&[Scalar::null(value.ty.clone())]);
    if value.is_collatable() { value.collate(own, false) } else { value }
}

/// Of a `SELECT` that has nothing else, and no subquery right there.
fn only_expression(select: &pb::SelectStmt) -> Option<&AstNode> {
    let bare =
        pb::SelectStmt { op: select.op, limit_option: select.limit_option, ..Default::default() };
    let [AstNode { node: Some(Ast::ResTarget(target)) }] = &select.target_list[..] else {
        return None;
    };
    let is_bare = pb::SelectStmt { target_list: vec![], ..select.clone() } == bare;
    target.val.as_deref().filter(|it| is_bare && !matches!(it.node, Some(Ast::SubLink(_))))
}

fn is_constant(value: &Scalar) -> bool {
    value.columns().is_empty() && is_of_one_row(value)
}

/// Whether a built-in call gives something else in a function that has a role or a search path of its own.
pub fn reads_own_session(name: &str, arguments: &[Scalar]) -> bool {
    let is_made_up = |part: &Scalar| match &part.op {
        Op::Constant(Value::Text(name)) => name.contains('.'),
        op => matches!(op, Op::Collate { .. } | Op::Relabel),
    };
    match (name, arguments.first()) {
        ("current_setting", Some(setting)) => setting.any(&mut |part| !is_made_up(part)),
        _ => ["current_role", "current_schema", "current_schemas", "current_user", "user"]
            .contains(&name),
    }
}

/// Whether it is computed from one row's values alone.
fn is_of_one_row(value: &Scalar) -> bool {
    !has_subquery(value) && only_plain(value.clone(), "").is_ok()
}
