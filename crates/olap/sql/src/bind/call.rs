//! Calls of functions, aggregates and set-returning functions.

use super::resolve::{Resolved, Syntax, concrete};
use super::*;
use crate::functions::aggregate::{Aggregator, Definition, Input, is_row};
use crate::functions::{Body, TABLE, cast, compare, statistics};
use crate::plan::{Direction, Named, SortKey};

/// The parameters' names of the functions that are commonly called with them.
const PARAMETER_NAMES: [(&str, &[&str]); 1] =
    [("make_interval", &["years", "months", "weeks", "days", "hours", "mins", "secs"])];

/// They change the database, so a standby refuses them too.
const WRITING: [&str; 14] = [
    "lo_creat",
    "lo_create",
    "lo_from_bytea",
    "lo_import",
    "lo_put",
    "lo_truncate",
    "lo_truncate64",
    "lo_unlink",
    "lowrite",
    "nextval",
    "pg_current_xact_id",
    "pg_notify",
    "setval",
    "txid_current",
];

impl Binder<'_> {
    pub(super) fn call(&mut self, call: &pb::FuncCall) -> Result<Scalar> {
        let name = match builtin_name(&call.funcname) {
            Ok(name) => name,
            Err(refusal) => {
                let arguments = self.exprs(&call.args)?;
                return self
                    .inline(self.sql_function(call, &arguments)?.ok_or(refusal)?, arguments);
            }
        };
        if WRITING.contains(&name) {
            return Err(read_only(&format!("{name}()")));
        }
        if !name.contains(char::is_alphabetic) {
            return Err(Error::unsupported(format!("function \"{name}\"")));
        }
        if call.func_variadic {
            return Err(Error::unsupported("VARIADIC"));
        }
        let mut arguments = self.arguments(name, &call.args)?;
        if PARAMETER_NAMES.iter().all(|it| it.0 != name)
            && let Some(function) = self.sql_function(call, &arguments)?
        {
            return self.inline(function, arguments);
        }
        self.check_call(name, &arguments)?;
        let syntax = if call.funcname.len() > 1 { Syntax::Builtin } else { Syntax::Function };
        if syntax == Syntax::Function {
            self.check_is_no_users_cast(name, &arguments)?;
            // Its arguments have been filled in by now, so they cannot choose among its namesakes.
            if PARAMETER_NAMES.iter().any(|it| it.0 == name) {
                self.check_no_rival(name)?;
            }
        }
        let is_only_builtin = self.rivals(name, syntax).is_empty();
        if window::is_window_function(name) && !call.agg_within_group && is_only_builtin {
            return self.window_function(name, arguments, call);
        }
        let is_hypothetical = statistics::HYPOTHETICAL.contains(&name) && is_only_builtin;
        if call.agg_within_group != (statistics::ORDERED_SET.contains(&name) || is_hypothetical) {
            return Err(Error::unsupported(format!("{name} with or without WITHIN GROUP as here")));
        }
        if let (None, Some(ty), [_], true) =
            (TABLE.named(name), PgType::builtin_named(name), &arguments[..], is_only_builtin)
        {
            check_is_plain(name, call)?;
            if is_row(&arguments[0].ty) {
                let message = format!("function {name}({}) does not exist", arguments[0].ty);
                return Err(SqlState::UNDEFINED_FUNCTION.error(message));
            }
            return self.cast(arguments.remove(0), &ty);
        }
        // PostgreSQL reads `WITHIN GROUP` and `FILTER` before it chooses the function, and `ORDER BY` after.
        let within = call.agg_order.iter().filter(|_| call.agg_within_group);
        let within = within.map(|node| self.aggregate_key(node)).collect::<Result<Vec<_>>>()?;
        let filter = call.agg_filter.as_deref().map(|filter| self.condition(filter, "FILTER"));
        let filter = filter.transpose()?;
        filter.iter().try_for_each(|it| self.check_spared_constants(it, &arguments))?;
        let mut order = vec![];
        for (key, direction) in within {
            if key.ty == PgType::Unknown && matches!(name, "mode" | "percentile_disc") {
                return Err(untyped_argument(name));
            }
            order.push((self.settle(key)?, direction));
        }
        if is_hypothetical {
            return self.hypothetical(name, call, arguments, order);
        }
        let written = if call.agg_distinct { arguments.clone() } else { vec![] };
        arguments.extend(order.iter().map(|(key, _)| key.clone()));
        let mut resolved = self.resolve(name, arguments, syntax)?;
        for node in call.agg_order.iter().filter(|_| !call.agg_within_group) {
            let (key, direction) = self.aggregate_key(node)?;
            // PostgreSQL looks for it among the arguments, most of which have a type by now.
            if call.agg_distinct && key.ty == PgType::Unknown {
                return Err(Error::unsupported("DISTINCT with an ORDER BY key that has no type"));
            }
            order.push((self.settle(key)?, direction));
        }
        let is_argument = |key: &Scalar| {
            let is_settled = |it: &Scalar| it.op == key.op && it.args.is_empty();
            written.iter().any(|it| it == key || it.ty == PgType::Unknown && is_settled(it))
        };
        if call.agg_distinct && !order.iter().all(|(key, _)| is_argument(key)) {
            return Err(key_is_no_argument());
        }
        let domain = resolved.domain;
        if let Body::Aggregate(definition) = resolved.function.body {
            let is_single = |it: &Scalar| it.ty.element().is_none();
            let gathers = match (name, &resolved.arguments[..]) {
                ("array_agg", [value]) => value.domain.filter(|_| is_single(value)),
                ("percentile_disc", [fractions, _]) => domain.filter(|_| !is_single(fractions)),
                _ => None,
            };
            let value = self.aggregate(call, resolved, definition, filter, order)?;
            let value = self.array_of_domain(value, gathers)?;
            return Ok(value.of_domain(domain.filter(|_| gathers.is_none())));
        }
        check_is_plain(name, call)?;
        if name == "pg_typeof" {
            return self.type_of(resolved.arguments.remove(0));
        }
        let columns = resolved.function.set_columns.map_or(0, <[_]>::len);
        let value = returning_set(resolved)?;
        if columns > 1 {
            self.note_row(&value.ty, vec![None; columns]);
        }
        Ok(value.of_domain(domain))
    }

    /// PostgreSQL computes an aggregate's constants whatever its filter, but only if they are immutable and its plan keeps
    /// the aggregate. Without the row store to tell, rows do less harm than an error.
    fn check_spared_constants(&self, filter: &Scalar, arguments: &[Scalar]) -> Result<()> {
        let folded = |it: &Scalar| {
            let mut own = it.clone();
            fold(&mut own, self.session).map(|()| own)
        };
        let is_spared = self.session.falls_back
            && folded(filter).is_ok_and(|it| crate::plan::filters::is_never_true(&it))
            && arguments.iter().any(|it| folded(it).is_err());
        match is_spared {
            true => {
                Err(Error::unsupported("a constant that fails, under a FILTER that no row passes,"))
            }
            false => Ok(()),
        }
    }

    fn aggregate_key(&mut self, node: &AstNode) -> Result<(Scalar, Direction)> {
        let (key, direction) = query::sort_by(node)?;
        let key = self.expr(key)?;
        self.check_comparable([&key]).map(|()| (key, direction))
    }

    fn arguments(&mut self, function: &str, nodes: &[AstNode]) -> Result<Vec<Scalar>> {
        let Some((_, known)) = PARAMETER_NAMES.iter().find(|(name, _)| *name == function) else {
            return self.exprs(nodes);
        };
        let mut arguments =
            vec![Scalar::constant(Value::Int4(0), PgType::Int4); known.len().max(nodes.len())];
        let (mut given, mut has_named) = (vec![], false);
        for (place, node) in nodes.iter().enumerate() {
            let is_named = matches!(ast(node)?, Ast::NamedArgExpr(_));
            let (place, node) = match ast(node)? {
                Ast::NamedArgExpr(named) => {
                    (known.iter().position(|name| *name == named.name), child(&named.arg)?)
                }
                _ => (Some(place), node),
            };
            let place = place.ok_or_else(|| {
                SqlState::UNDEFINED_FUNCTION.error(format!("{function} has no such parameter"))
            })?;
            if given.contains(&place) || has_named && !is_named {
                return Err(Error::unsupported(format!(
                    "an argument of {function} that is repeated, or has no name after one that has,"
                )));
            }
            given.push(place);
            has_named |= is_named;
            arguments[place] = self.expr(node)?;
        }
        Ok(arguments)
    }

    /// The rank that a row with these values would have.
    fn hypothetical(
        &mut self,
        name: &str,
        call: &pb::FuncCall,
        values: Vec<Scalar>,
        order: Vec<(Scalar, Direction)>,
    ) -> Result<Scalar> {
        if values.len() != order.len() || call.over.is_some() || call.agg_filter.is_some() {
            return Err(Error::unsupported(format!("this form of {name} WITHIN GROUP")));
        }
        let mut places = [vec![], vec![]];
        for (value, (key, direction)) in values.into_iter().zip(order) {
            let pair = self.unify(vec![key, value], "WITHIN GROUP")?;
            if !pair[1].columns().is_empty() {
                return Err(Error::unsupported("a hypothetical row that is not constant"));
            }
            self.check_equality(pair.first().filter(|_| name == "dense_rank"))?;
            for (place, side) in places.iter_mut().zip(&pair) {
                let side = repeatable(only_plain(side.clone(), "WITHIN GROUP")?, "WITHIN GROUP")?;
                place.push(SortKey::new(compare::order_key(side.collated_as(&pair))?, direction));
            }
        }
        let [row, hypothetical] = places.map(|keys| compare::combined_key(&keys));
        Ok(statistics::hypothetical(name, row, hypothetical))
    }

    fn aggregate(
        &mut self,
        call: &pb::FuncCall,
        resolved: Resolved,
        definition: Definition,
        filter: Option<Scalar>,
        mut order: Vec<(Scalar, Direction)>,
    ) -> Result<Scalar> {
        let Resolved { name, arguments, result, .. } = resolved;
        if arguments.is_empty() && !call.agg_star {
            return Err(SqlState::WRONG_OBJECT_TYPE
                .error("count(*) must be used to call a parameterless aggregate function"));
        }
        let filter = filter.map(|filter| repeatable(filter, "FILTER")).transpose()?;
        for part in arguments.iter().chain(&filter).chain(order.iter().map(|(key, _)| key)) {
            let check = if call.over.is_some() { without_windows } else { only_plain };
            check(part.clone(), "the arguments of an aggregate")?;
        }
        if !order.is_empty()
            && !call.agg_within_group
            && matches!(result, PgType::Float4 | PgType::Float8)
        {
            return Err(Error::unsupported(format!("ORDER BY in {name} of floats")));
        }
        let parts: Vec<_> = arguments
            .iter()
            .chain(&filter)
            .chain(order.iter().map(|(key, _)| key))
            .cloned()
            .collect();
        let owner = self.owner_of(&parts).filter(|_| !call.agg_within_group && call.over.is_none());
        let mut input = Input { arguments, filter, order: vec![] };
        if call.agg_distinct {
            if call.over.is_some() {
                return Err(Error::unsupported("DISTINCT in a window function"));
            }
            self.check_comparable(&input.arguments)?;
            // PostgreSQL converts an argument beneath its `COLLATE`, and then it is no longer the key.
            let is_converted = |key: &Scalar| {
                let has_domain = key.domain.is_some_and(|it| it != domain::UNKNOWN_DOMAIN);
                matches!(key.op, Op::Collate { explicit: true, .. })
                    && matches!(name, "string_agg" | "min" | "max")
                    && (has_domain || input.arguments.iter().all(|it| it.ty.oid() != key.ty.oid()))
            };
            if order.iter().any(|(key, _)| is_converted(key)) {
                return Err(key_is_no_argument());
            }
            // PostgreSQL asks for no right to compare single values here.
            self.check_equality(input.arguments.iter().filter(|_| input.arguments.len() > 1))?;
            let keys = input.arguments.iter().map(|value| compare::equality_key(value.clone()));
            let mut keys = keys.collect::<Result<Vec<_>>>()?;
            if name == "count" {
                let row = Some(&input.arguments[0]).filter(|it| row::is_made_here(it));
                let key = row.and_then(|row| compare::key_of_fields(&row.args));
                let key = key.unwrap_or_else(|| keys.remove(0));
                return Ok(self.lend(input.native(Aggregator::CountDistinct, key, result), owner));
            }
            order.extend(input.arguments.iter().map(|value| (value.clone(), Direction::default())));
            let keys = keys.into_iter().map(|key| repeatable(input.masked(key), "DISTINCT"));
            let keys = keys.chain(input.filter.clone().map(Ok)).collect::<Result<_>>()?;
            input = input.narrowed(Scalar::new(Op::FirstOccurrence, keys, PgType::Bool));
        }
        for (key, direction) in order {
            input.order.push(SortKey::new(compare::order_key(key)?, direction));
        }
        let Some(window) = call.over.as_deref() else {
            let scope = match owner {
                Some(owner) => &self.scopes[owner],
                None => self.scope(),
            };
            input.order.extend(scope.order.clone());
            let value = definition(&input, &result)?;
            if input.order.first().is_some_and(|first| value.reads_any(&first.key.columns())) {
                branch_order::check_known(&input.order)?;
            }
            return Ok(self.lend(value, owner));
        };
        if !input.order.is_empty() {
            return Err(Error::unsupported("an aggregate's ORDER BY in a window function"));
        }
        let over = self.over(window)?;
        let mut value = definition(&input, &result)?;
        window::aggregate_over(&mut value, &over);
        Ok(value)
    }

    /// Leaves an aggregate to the outer query that it belongs to, if it does.
    fn lend(&mut self, aggregate: Scalar, owner: Option<usize>) -> Scalar {
        match owner {
            Some(owner) => self.scopes[owner].lent.push_mut(Named::fresh(aggregate)).reference(),
            None => aggregate,
        }
    }
}

/// Of a function whose result has its argument's type.
pub fn untyped_argument(name: &str) -> Error {
    SqlState::DATATYPE_MISMATCH.error(format!("the argument of {name} has no type: cast it to one"))
}

fn key_is_no_argument() -> Error {
    SqlState::INVALID_COLUMN_REFERENCE
        .error("in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list")
}

pub fn check_is_plain(name: &str, call: &pb::FuncCall) -> Result<()> {
    if call.agg_star
        || call.agg_distinct
        || call.agg_filter.is_some()
        || call.over.is_some()
        || !call.agg_order.is_empty()
    {
        return Err(SqlState::WRONG_OBJECT_TYPE
            .error(format!("{name} is not an aggregate or window function")));
    }
    Ok(())
}

/// A call, which for a set-returning function is an `Unnest` of its array.
fn returning_set(mut resolved: Resolved) -> Result<Scalar> {
    let Some(columns) = resolved.function.set_columns else { return resolved.call() };
    let fields =
        columns.iter().map(|(name, ty)| Ok(((*name).to_owned(), concrete(ty, &resolved.element)?)));
    let ty = match &fields.collect::<Result<Vec<_>>>()?[..] {
        [] => resolved.result.clone(),
        [(_, only)] => only.clone(),
        several => PgType::Record(several.into()),
    };
    resolved.result = cast::internal_array(&ty);
    Ok(Scalar::new(Op::Unnest, vec![resolved.call()?], ty))
}
