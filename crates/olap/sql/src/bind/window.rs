//! Window functions.

use super::frame::option;
use super::*;
use crate::functions::{cast, compare};
use crate::plan::{Direction, Over, SortKey, WindowFunction};

pub fn is_window_function(name: &str) -> bool {
    let ranks = ["row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile"];
    ranks.contains(&name)
        || ["lag", "lead", "first_value", "last_value", "nth_value"].contains(&name)
}

/// Makes window functions of the aggregates that a call has expanded to, but not of those that
/// were already in its arguments.
pub fn aggregate_over(expansion: &mut Scalar, over: &Over) {
    expansion.replace(&mut |part| match part.op {
        Op::Aggregate(aggregator) => Some(over.apply(
            WindowFunction::Aggregate(aggregator),
            part.args.clone(),
            part.ty.clone(),
        )),
        _ => None,
    })
}

impl Binder<'_> {
    pub(super) fn window_function(
        &mut self,
        name: &str,
        arguments: Vec<Scalar>,
        call: &pb::FuncCall,
    ) -> Result<Scalar> {
        use WindowFunction::*;
        let window = call.over.as_deref().ok_or_else(|| {
            SqlState::WRONG_OBJECT_TYPE
                .error(format!("window function {name} requires an OVER clause"))
        })?;
        if call.agg_distinct || call.agg_filter.is_some() || !call.agg_order.is_empty() {
            return Err(Error::unsupported(format!("DISTINCT, FILTER or ORDER BY in {name}")));
        }
        let over = self.over(window)?;
        let arguments = arguments
            .into_iter()
            .map(|value| without_windows(value, "a window function"))
            .collect::<Result<Vec<_>>>()?;
        let passed = arguments.iter().step_by(2).filter(|value| value.ty != PgType::Unknown);
        let domain = common_domain(passed.map(|value| value.domain)).filter(|_| name != "ntile");
        let of_value = |function, value: Scalar, more: Option<i64>| {
            let ty = value.ty.clone();
            over.apply(function, [value].into_iter().chain(more.map(Scalar::int8)).collect(), ty)
        };
        let not_positive =
            |code: SqlState| code.error(format!("argument of {name} must be greater than zero"));
        let result = match (name, &arguments[..]) {
            ("row_number", []) => over.apply(RowNumber, vec![], PgType::Int8),
            ("rank", []) => over.apply(Rank, vec![], PgType::Int8),
            ("dense_rank", []) => over.apply(DenseRank, vec![], PgType::Int8),
            ("percent_rank", []) => over.apply(PercentRank, vec![], PgType::Float8),
            ("cume_dist", []) => over.apply(CumeDist, vec![], PgType::Float8),
            ("ntile", [tiles]) => match self.count(tiles, name)? {
                None => Scalar::null(PgType::Int4),
                Some(..=0) => return Err(not_positive(SqlState::INVALID_NTILE_ARGUMENT)),
                Some(tiles) => over.apply(Ntile, vec![Scalar::int8(tiles)], PgType::Int4),
            },
            ("first_value" | "last_value" | "lag" | "lead", [value])
            | ("nth_value" | "lag" | "lead", [value, _])
                if value.ty == PgType::Unknown =>
            {
                return Err(super::call::untyped_argument(name));
            }
            ("first_value", [value]) => of_value(NthValue, value.clone(), Some(1)),
            ("last_value", [value]) => of_value(LastValue, value.clone(), None),
            ("nth_value", [value, place]) => match (value.clone(), self.count(place, name)?) {
                (value, None) => Scalar::null(value.ty),
                (_, Some(..=0)) => {
                    return Err(not_positive(SqlState::INVALID_NTH_VALUE_ARGUMENT));
                }
                (value, place) => of_value(NthValue, value, place),
            },
            ("lag" | "lead", [value, rest @ ..]) if rest.len() <= 2 => {
                let offset = rest.first().map_or(Ok(Some(1)), |offset| self.count(offset, name))?;
                let given = Vec::from_iter([value].into_iter().chain(rest.get(1)).cloned());
                let untyped = given.iter().position(|it| it.ty == PgType::Unknown);
                let mut values = self.unify(given, name)?;
                if let (Some(place), Some(to)) = (untyped, domain) {
                    let entered = self.enter_domain(values[place].clone(), to)?;
                    values[place] = cast::reform(entered, &values[1 - place].ty);
                }
                let function = if (name == "lag") == (offset >= Some(0)) { Lag } else { Lead };
                let shifted = |value| of_value(function, value, offset.map(i64::abs));
                match (values.remove(0), values.pop(), offset) {
                    (value, _, None) => Scalar::null(value.ty),
                    (value, _, Some(0)) => value,
                    (value, None, _) => shifted(value),
                    (value, Some(default), _) => {
                        shifted(Scalar::bool(true)).null_test().choose(default, shifted(value))
                    }
                }
            }
            _ => {
                return Err(SqlState::UNDEFINED_FUNCTION.error(format!(
                    "function {name} does not take {} arguments",
                    arguments.len()
                )));
            }
        };
        // What is left of a call that needs no window still has its collation, and its place.
        let result = match result.has(|op| matches!(op, Op::Window(_))) {
            true => result,
            false => {
                let always = over.apply(RowNumber, vec![], PgType::Int8).null_test().negated();
                let is_text = result.is_collatable();
                let result = always.only(result);
                if is_text { result.collated_as(&arguments) } else { result }
            }
        };
        let ty = result.ty.plain();
        Ok(cast::convert(result, &ty)?.of_domain(domain))
    }

    fn count(&mut self, value: &Scalar, function: &str) -> Result<Option<i64>> {
        if !cast::is_implicit(&value.ty, &PgType::Int4) {
            return Err(SqlState::UNDEFINED_FUNCTION
                .error(format!("function {function} does not take a {}", value.ty)));
        }
        let value = self.cast(value.clone(), &PgType::Int4)?;
        Ok(match self.evaluate(value, &format!("an argument of {function}"))? {
            Some(Value::Int4(count)) => Some(count.into()),
            Some(_) => None,
            None => Some(1),
        })
    }

    pub(super) fn over(&mut self, written: &pb::WindowDef) -> Result<Over> {
        let window = match written.name.as_str() {
            "" => self.inherit(written.clone())?,
            name => self.named_window(name)?,
        };
        if !self.infers_types {
            // A call reads its window, and all that this inherits from.
            let mut name =
                if written.name.is_empty() { &written.refname } else { &written.name }.clone();
            let unread = &mut self.scope().put_off_windows;
            while let Some(place) = unread.iter().position(|it| it.name == name) {
                name = unread.remove(place).refname;
            }
            return self.window(&window);
        }
        self.has_put_off_windows = true;
        self.scope().put_off_windows.extend(written.name.is_empty().then(|| written.clone()));
        Ok(Over::whole(vec![], vec![]))
    }

    /// PostgreSQL reads a query's windows after all its clauses, and those that no call names too.
    pub(super) fn read_put_off_windows(&mut self) -> Result<()> {
        let mut orders: BTreeMap<String, Vec<(Scalar, Direction)>> = BTreeMap::new();
        for window in std::mem::take(&mut self.scope().put_off_windows) {
            // What it inherits has been read. Reading that again would double the time at each level of nesting.
            let inherited = orders.get(&window.refname).filter(|_| !window.refname.is_empty());
            let order =
                [self.window_order(&window)?, inherited.cloned().unwrap_or_default()].concat();
            self.ordered_window(&window, order.clone())?;
            orders.insert(window.name, order);
        }
        Ok(())
    }

    /// PostgreSQL computes these too, so an aggregate among them makes the query a grouped one.
    pub(super) fn keys_of_unused_windows(&mut self) -> Result<Vec<Scalar>> {
        let mut keys = vec![];
        if self.infers_types {
            return Ok(keys);
        }
        for window in std::mem::take(&mut self.scope().put_off_windows) {
            for node in &window.order_clause {
                keys.push(compare::order_key(self.window_key(query::sort_by(node)?.0)?)?);
            }
            for node in &window.partition_clause {
                keys.push(compare::equality_key(self.window_key(node)?)?);
            }
        }
        Ok(keys)
    }

    fn window(&mut self, window: &pb::WindowDef) -> Result<Over> {
        let order = self.window_order(window)?;
        self.ordered_window(window, order)
    }

    fn window_order(&mut self, window: &pb::WindowDef) -> Result<Vec<(Scalar, Direction)>> {
        let mut order = vec![];
        for node in &window.order_clause {
            let (key, direction) = query::sort_by(node)?;
            order.push((self.window_key(key)?, direction));
        }
        Ok(order)
    }

    fn ordered_window(
        &mut self,
        window: &pb::WindowDef,
        order: Vec<(Scalar, Direction)>,
    ) -> Result<Over> {
        // PostgreSQL reads `PARTITION BY` after `ORDER BY`.
        let mut partition = vec![];
        for node in &window.partition_clause {
            partition.push(compare::equality_key(self.window_key(node)?)?);
        }
        let (frame, frame_keys) = self.frame(window, &order)?;
        let order = order
            .into_iter()
            .map(|(key, direction)| Ok(SortKey::new(compare::order_key(key)?, direction)));
        let (order, inherited) = (order.collect::<Result<_>>()?, self.scope().order.clone());
        Ok(Over { partition, order, inherited, frame, frame_keys })
    }

    fn window_key(&mut self, node: &AstNode) -> Result<Scalar> {
        let key = self.expr(node)?;
        let key = without_windows(self.settle(key)?, "a window's definition")?;
        self.check_equality([&key])?;
        Ok(key)
    }

    fn named_window(&mut self, name: &str) -> Result<pb::WindowDef> {
        let found = self.scope().windows.iter().find(|window| window.name == name).cloned();
        found.ok_or_else(|| {
            SqlState::UNDEFINED_OBJECT.error(format!("window \"{name}\" does not exist"))
        })
    }

    /// A window with what it takes from the one that it names.
    pub(super) fn inherit(&mut self, mut window: pb::WindowDef) -> Result<pb::WindowDef> {
        if !window.refname.is_empty() {
            let base = self.named_window(&window.refname)?;
            let ordered_twice = !base.order_clause.is_empty() && !window.order_clause.is_empty();
            if ordered_twice
                || !window.partition_clause.is_empty()
                || base.frame_options & option::NOT_DEFAULT != 0
            {
                return Err(SqlState::WINDOWING_ERROR
                    .error(format!("cannot override window \"{}\"", base.name)));
            }
            window.partition_clause = base.partition_clause;
            window.order_clause.extend(base.order_clause);
        }
        Ok(window)
    }
}
