//! Window functions and their frames.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{WindowFrame, WindowFrameBound as Bound, WindowFrameUnits as Units};
use types::time::MICROS_PER_DAY;

use super::*;
use crate::functions::{cast, compare};
use crate::plan::{Over, SortKey, WindowFunction};

/// The bits of `WindowDef::frame_options`.
mod option {
    pub const NOT_DEFAULT: i32 = 0x1;
    pub const ROWS: i32 = 0x4;
    pub const GROUPS: i32 = 0x8;
    pub const START_UNBOUNDED: i32 = 0x20;
    pub const END_UNBOUNDED: i32 = 0x100;
    pub const START_PRECEDING: i32 = 0x800;
    pub const END_PRECEDING: i32 = 0x1000;
    pub const START_FOLLOWING: i32 = 0x2000;
    pub const END_FOLLOWING: i32 = 0x4000;
    pub const EXCLUSION: i32 = 0x8000 | 0x10000 | 0x20000;
}

/// No partition is longer, and DataFusion's sums of offsets cannot overflow below it.
const ROWS_MAX: i64 = 1 << 48;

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
            ("first_value", [value]) => of_value(NthValue, self.settle(value.clone())?, Some(1)),
            ("last_value", [value]) => of_value(LastValue, self.settle(value.clone())?, None),
            ("nth_value", [value, place]) => {
                match (self.settle(value.clone())?, self.count(place, name)?) {
                    (value, None) => Scalar::null(value.ty),
                    (_, Some(..=0)) => {
                        return Err(not_positive(SqlState::INVALID_NTH_VALUE_ARGUMENT));
                    }
                    (value, place) => of_value(NthValue, value, place),
                }
            }
            ("lag" | "lead", [value, rest @ ..]) if rest.len() <= 2 => {
                let offset = rest.first().map_or(Ok(Some(1)), |offset| self.count(offset, name))?;
                let mut values =
                    self.unify([value].into_iter().chain(rest.get(1)).cloned().collect(), name)?;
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
        let ty = result.ty.plain();
        cast::convert(result, &ty)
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
        let window = &match written.name.as_str() {
            "" => self.inherit(written.clone())?,
            name => self.named_window(name)?,
        };
        let mut partition = vec![];
        for node in &window.partition_clause {
            partition.push(compare::equality_key(self.window_key(node)?)?);
        }
        let mut order = vec![];
        for node in &window.order_clause {
            let (key, direction) = query::sort_by(node)?;
            order.push((self.window_key(key)?, direction));
        }
        let frame = self.frame(window, &mut order)?;
        let order = order
            .into_iter()
            .map(|(key, direction)| Ok(SortKey { key: compare::order_key(key)?, direction }));
        let mut order: Vec<SortKey> = order.collect::<Result<_>>()?;
        let inherits_order = order.is_empty() && partition.is_empty();
        if inherits_order {
            order = self.scope().order.clone();
        }
        Ok(Over { partition, order, inherits_order, frame })
    }

    fn window_key(&mut self, node: &AstNode) -> Result<Scalar> {
        let key = self.expr(node)?;
        without_windows(self.settle(key)?, "a window's definition")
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

    fn frame<D>(
        &mut self,
        window: &pb::WindowDef,
        order: &mut [(Scalar, D)],
    ) -> Result<WindowFrame> {
        let has = |bits: i32| window.frame_options & bits != 0;
        if has(option::EXCLUSION) {
            return Err(Error::unsupported("EXCLUDE in a window's frame"));
        }
        let has_offset = window.start_offset.is_some() || window.end_offset.is_some();
        let units = match order.len() {
            _ if has(option::ROWS) => Units::Rows,
            1.. if has(option::GROUPS) => Units::Groups,
            0 if !has(option::GROUPS) && !has_offset => return Ok(WindowFrame::new(None)),
            count if count == 1 || count > 1 && !has_offset => Units::Range,
            _ => {
                return Err(SqlState::WINDOWING_ERROR
                    .error("this frame requires exactly one ORDER BY column"));
            }
        };
        let mut offset = |node| match units {
            Units::Range => self
                .range_offset(child(node)?, &order[0].0.ty)
                .map(|n| ScalarValue::Decimal128(Some(n), 38, 0)),
            _ => self.row_offset(child(node)?).map(ScalarValue::from),
        };
        let unbounded = ScalarValue::UInt64(None);
        let start = match () {
            _ if has(option::START_UNBOUNDED) => Bound::Preceding(unbounded.clone()),
            _ if has(option::START_PRECEDING) => Bound::Preceding(offset(&window.start_offset)?),
            _ if has(option::START_FOLLOWING) => Bound::Following(offset(&window.start_offset)?),
            _ => Bound::CurrentRow,
        };
        let end = match () {
            _ if has(option::END_UNBOUNDED) => Bound::Following(unbounded),
            _ if has(option::END_PRECEDING) => Bound::Preceding(offset(&window.end_offset)?),
            _ if has(option::END_FOLLOWING) => Bound::Following(offset(&window.end_offset)?),
            _ => Bound::CurrentRow,
        };
        if matches!((&start, &end), (Bound::Preceding(near), Bound::Preceding(far)) | (Bound::Following(far), Bound::Following(near)) if !near.is_null() && !far.is_null() && near < far)
        {
            return Err(Error::unsupported("a frame that ends before it starts"));
        }
        if units == Units::Range && has_offset {
            order[0].0 = range_key(order[0].0.clone());
            if has(option::END_PRECEDING | option::START_FOLLOWING) {
                order[0].0 = only_finite(order[0].0.clone());
            }
        }
        Ok(WindowFrame::new_bounds(units, start, end))
    }

    fn offset(&mut self, node: &AstNode, ty: &PgType) -> Result<Value> {
        let offset = self.expr(node)?;
        let offset = self.coerce(offset, ty, "a window's frame")?;
        match self.evaluate(offset, "a frame's offset")? {
            Some(Value::Null) => {
                Err(SqlState::NULL_NOT_ALLOWED.error("frame offset must not be null"))
            }
            value => Ok(value.unwrap_or(Value::Int8(0))),
        }
    }

    fn row_offset(&mut self, node: &AstNode) -> Result<u64> {
        match self.offset(node, &PgType::Int8)? {
            Value::Int8(rows @ 0..) => Ok(rows.min(ROWS_MAX).cast_unsigned()),
            _ => Err(negative_offset()),
        }
    }

    /// The distance between values of [`range_key`].
    fn range_offset(&mut self, node: &AstNode, key: &PgType) -> Result<i128> {
        let unsupported =
            || Error::unsupported(format!("this RANGE offset for a key of type {key}"));
        let ty = match key {
            PgType::Int2 | PgType::Int4 | PgType::Int8 => PgType::Int8,
            PgType::Date | PgType::Timestamp(_) | PgType::Timestamptz(_) => PgType::INTERVAL,
            _ if key.decimal().is_some_and(|(precision, _)| precision < 36) => PgType::NUMERIC,
            _ => return Err(unsupported()),
        };
        let days_vary =
            matches!(key, PgType::Timestamptz(_)) && self.session.zone.fixed_offset().is_none();
        let distance = match self.offset(node, &ty)? {
            Value::Int8(distance) => distance.into(),
            Value::Numeric(distance) => {
                let units = key.decimal().and_then(|(_, scale)| distance.to_decimal(scale));
                units.filter(|units| *units < 10i128.pow(36)).ok_or_else(unsupported)?
            }
            Value::Interval(span) if span.months == 0 && !(days_vary && span.days != 0) => {
                span.span()
            }
            _ => return Err(unsupported()),
        };
        if distance < 0 { Err(negative_offset()) } else { Ok(distance) }
    }
}

fn negative_offset() -> Error {
    SqlState::INVALID_FRAME_OFFSET.error("frame offset must not be negative")
}

const FAR: i128 = 10i128.pow(37);

/// The key as a whole number to which any offset can be added. Infinities and NaN lie out of reach.
fn range_key(key: Scalar) -> Scalar {
    let kernel = crate::functions::kernel!(|call| (value: Any) {
        let is_moment = coerce::category(&call.types[0]) == coerce::Category::Moment;
        let units = match value {
            Value::Int4(i32::MAX) | Value::Int8(i64::MAX) if is_moment => FAR,
            Value::Int4(i32::MIN) | Value::Int8(i64::MIN) if is_moment => -FAR,
            Value::Int4(days) if is_moment => i128::from(days) * i128::from(MICROS_PER_DAY),
            Value::Int2(number) => number.into(),
            Value::Int4(number) => number.into(),
            Value::Int8(number) => number.into(),
            Value::Numeric(types::Numeric::Small { units, .. }) => units,
            _ => FAR,
        };
        types::Numeric::Small { units, scale: 0 }
    });
    Scalar::total("range_key", kernel, vec![key], crate::functions::decimal::shaped(38, 0))
}

/// No offset moves a null or an infinity, so PostgreSQL keeps its peers even in a frame that
/// leaves out the current row. DataFusion would not.
fn only_finite(key: Scalar) -> Scalar {
    let kernel = |call: &crate::functions::Call| {
        call.each_row(|mut key| match key[0] {
            Value::Numeric(types::Numeric::Small { units, .. }) if units.abs() < FAR => {
                Ok(key.remove(0))
            }
            _ => Err(Error::unsupported(
                "a null or infinite key in a RANGE frame without the current row",
            )),
        })
    };
    let ty = key.ty.clone();
    Scalar::call("only_finite", kernel, vec![key], ty)
}
