//! The everyday aggregates, each as an expression over a few [`Aggregator`]s.

use types::{Array, Error, PgType, Result, SqlState, Value, named};

use super::folds::{self, AnyFold, Fold};
use super::{Body, Call, Declared, Function, Table, cast, collation, compare, decimal, kernel};
use crate::plan::{Collated, Direction, Op, Scalar, SortKey};

/// DataFusion's own are used only where they are exact.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Aggregator {
    Count,
    /// Of 32-bit integers held in 64 bits.
    Sum,
    Min,
    Max,
    Fold(AnyFold),

    // The last rewrite makes the others of these.
    CountDistinct,
    /// Of a value, its key and constant fractions: an array of the values at and around the fractions.
    Percentiles(Direction),
    /// Of a value and its key.
    Mode(Direction),
}

impl Aggregator {
    pub fn depends_on_order(self) -> bool {
        matches!(self, Aggregator::Fold(fold) if fold.depends_on_order)
            || matches!(self, Aggregator::Percentiles(_) | Aggregator::Mode(_))
    }

    /// The one that makes its result for some rows from its results for parts of them.
    pub fn of_parts(self) -> Option<Aggregator> {
        let sums = [folds::DecimalSum::NAME, folds::NumericSum::NAME];
        match self {
            Aggregator::Count => Some(Aggregator::Sum),
            Aggregator::Sum | Aggregator::Min | Aggregator::Max => Some(self),
            Aggregator::Fold(fold) if sums.contains(&fold.name) => Some(self),
            _ => None,
        }
    }

    pub fn of(self, args: Vec<Scalar>, ty: PgType) -> Scalar {
        Scalar::new(Op::Aggregate(self), args, ty)
    }
}

/// A call of an aggregate function.
#[derive(Clone, Default)]
pub struct Input {
    pub arguments: Vec<Scalar>,
    /// Which rows count: `FILTER`, and `DISTINCT`.
    pub filter: Option<Scalar>,
    pub order: Vec<SortKey>,
}

impl Input {
    pub fn of(value: Scalar) -> Input {
        Input { arguments: vec![value], ..Input::default() }
    }

    /// Null in the rows that do not count, where it is not even computed.
    pub fn masked(&self, value: Scalar) -> Scalar {
        match &self.filter {
            Some(filter) => filter.clone().only(value),
            None => value,
        }
    }

    /// The same call over the rows in which `condition` holds too.
    pub fn narrowed(&self, condition: Scalar) -> Input {
        let filter = Some(self.masked(condition));
        Input { filter, ..self.clone() }
    }

    /// The same call over the rows in which `value` is not null.
    pub fn skipping_nulls(&self, value: &Scalar) -> Result<Input> {
        if value.is_volatile() {
            return Err(Error::unsupported("a volatile argument of this aggregate"));
        }
        Ok(self.narrowed(value.clone().null_test().negated()))
    }

    pub fn native(&self, aggregator: Aggregator, value: Scalar, ty: PgType) -> Scalar {
        aggregator.of(vec![self.masked(value)], ty)
    }

    pub fn fold<F: Fold>(&self, args: Vec<Scalar>, ty: PgType) -> Scalar {
        let args = args.into_iter().map(|arg| self.masked(arg)).collect();
        Aggregator::Fold(AnyFold::of::<F>()).of(args, ty)
    }

    pub fn count(&self, value: Scalar) -> Scalar {
        self.native(Aggregator::Count, value, PgType::Int8)
    }

    pub fn count_rows(&self) -> Scalar {
        self.count(Scalar::int8(1))
    }

    pub fn first(&self, value: Scalar) -> Scalar {
        let ty = value.ty.clone();
        match &self.order[..] {
            [] => self.fold::<folds::First>(vec![value], ty),
            order => self.fold::<folds::Least>(vec![compare::combined_key(order), value], ty),
        }
    }

    /// An array of `value` in every row, nulls too, in the call's order. Null if there is no row.
    pub fn collect(&self, value: Scalar) -> Scalar {
        let ty = cast::internal_array(&value.ty);
        self.fold::<folds::Collect>(vec![compare::combined_key(&self.order), value], ty)
    }

    pub fn sum(&self, value: Scalar) -> Result<Scalar> {
        let ty = value.ty.plain();
        Ok(match (&value.ty, value.ty.decimal()) {
            (PgType::Int2 | PgType::Int4, _) => {
                self.native(Aggregator::Sum, cast::convert(value, &PgType::Int8)?, PgType::Int8)
            }
            (PgType::Int8, _) => self.sum(cast::convert(value, &PgType::NUMERIC)?)?,
            (PgType::Float4, _) => self.fold::<folds::Float4Sum>(vec![value], ty),
            (PgType::Float8, _) => self.fold::<folds::Float8Sum>(vec![value], ty),
            (PgType::Interval(_), _) => self.fold::<folds::IntervalSum>(vec![value], ty),
            (_, Some((precision, scale))) if precision <= folds::DecimalSum::INPUT_DIGITS_MAX => {
                let digits = (precision + folds::DecimalSum::CARRIED_DIGITS).min(38);
                let ty = decimal::shaped(digits.into(), scale.into());
                self.fold::<folds::DecimalSum>(vec![value], ty)
            }
            _ => self.fold::<folds::NumericSum>(vec![value], ty),
        })
    }

    pub fn value(&self) -> Scalar {
        self.arguments[0].clone()
    }
}

pub type Definition = fn(&Input, &PgType) -> Result<Scalar>;

pub fn aggregate(parameters: &[PgType], result: &PgType, definition: Definition) -> Function {
    let parameters = parameters.iter().cloned().map(Declared::Exact).collect();
    Function::with_body(parameters, Declared::Exact(result.clone()), Body::Aggregate(definition))
}

pub fn generic(parameters: &[Declared], result: Declared, definition: Definition) -> Function {
    Function::with_body(parameters.to_vec(), result, Body::Aggregate(definition))
}

pub fn register(table: &mut Table) {
    use PgType::*;
    const NUMERIC: PgType = PgType::NUMERIC;
    const INTERVAL: PgType = PgType::INTERVAL;

    table.add(&["count"], aggregate(&[], &Int8, |input, _| Ok(input.count_rows())));
    table.add(
        &["count"],
        generic(&[Declared::Any], Declared::Exact(Int8), |input, _| Ok(input.count(input.value()))),
    );
    for (argument, sum, average) in [
        (Int2, Int8, NUMERIC),
        (Int4, Int8, NUMERIC),
        (Int8, NUMERIC, NUMERIC),
        (NUMERIC, NUMERIC, NUMERIC),
        (Float4, Float4, Float8),
        (Float8, Float8, Float8),
        (INTERVAL, INTERVAL, INTERVAL),
    ] {
        let parameters = [argument];
        table.add(&["sum"], aggregate(&parameters, &sum, |input, _| input.sum(input.value())));
        table.add(&["avg"], aggregate(&parameters, &average, avg));
    }

    let numbers = [Int2, Int4, Int8, Oid, NUMERIC, Float4, Float8];
    let others = [
        Text,
        Bpchar(None),
        Date,
        PgType::TIME,
        TimeTz(None),
        PgType::TIMESTAMP,
        PgType::TIMESTAMPTZ,
        INTERVAL,
    ];
    let more = [Declared::Named(named::INET), Declared::Named(named::MONEY), Declared::Constructed];
    for ty in numbers.into_iter().chain(others).map(Declared::Exact).chain(more) {
        let parameters = [ty.clone()];
        table
            .add(&["min"], generic(&parameters, ty.clone(), |input, ty| extreme(input, ty, false)));
        table.add(&["max"], generic(&parameters, ty, |input, ty| extreme(input, ty, true)));
    }
    table.add(
        &["bool_and", "every"],
        aggregate(&[Bool], &Bool, |input, ty| extreme(input, ty, false)),
    );
    table.add(&["bool_or"], aggregate(&[Bool], &Bool, |input, ty| extreme(input, ty, true)));
    for ty in [[Int2], [Int4], [Int8]] {
        table.add(&["bit_and"], aggregate(&ty, &ty[0], bitwise::<folds::BitAnd>));
        table.add(&["bit_or"], aggregate(&ty, &ty[0], bitwise::<folds::BitOr>));
        table.add(&["bit_xor"], aggregate(&ty, &ty[0], bitwise::<folds::BitXor>));
    }

    table.add(
        &["array_agg"],
        generic(&[Declared::Any], Declared::Exact(Unknown), |input, _| array_agg(input)),
    );
    table.add(&["string_agg"], aggregate(&[Text, Text], &Text, |input, _| string_agg(input)));
}

fn avg(input: &Input, ty: &PgType) -> Result<Scalar> {
    let value = input.value();
    if *ty == PgType::Float8 {
        return super::statistics::of_floats(
            input,
            "avg",
            kernel!(|call| (m: AnyArray) {
                let moments = folds::Moments::from_array(&m);
                moments.x / moments.count
            }),
        );
    }
    let (sum, count) = (input.sum(value.clone())?, input.count(value));
    if *ty == PgType::INTERVAL {
        let kernel = kernel!(|call| (sum: Interval, count: Int8) super::interval::divide(call, sum, count as f64)?);
        return Ok(Scalar::call("avg", kernel, vec![sum, count], ty.clone()));
    }
    let kernel = kernel!(|call| (sum: PlainNumeric, count: Int8) sum.divide(&count.into())?);
    Ok(Scalar::total("avg", kernel, vec![cast::convert(sum, ty)?, count], ty.clone()).strict())
}

fn extreme(input: &Input, ty: &PgType, greatest: bool) -> Result<Scalar> {
    let value = input.value();
    let (key, held) = (compare::order_key(value.clone())?, value.ty.clone());
    let collated = Collated::of(&input.arguments);
    let result = match held {
        PgType::Record(_) | PgType::Printed(_) if is_row(&held) => {
            return Err(
                SqlState::UNDEFINED_FUNCTION.error(format!("there is no min or max of {held}"))
            );
        }
        // DataFusion has no quick way for groups of booleans.
        PgType::Bool => {
            let number =
                Input { arguments: vec![cast::convert(value, &PgType::Int4)?], ..input.clone() };
            extreme(&number, &PgType::Int4, greatest)?
        }
        _ if compare::is_own_key(&held) && collated.is_deterministic() => {
            let found =
                input.native(if greatest { Aggregator::Max } else { Aggregator::Min }, key, held);
            if value.is_collatable() { collation::without_key(found, &collated)? } else { found }
        }
        PgType::Numeric(_) if greatest => input.fold::<folds::NumericMax>(vec![value], held),
        PgType::Numeric(_) => input.fold::<folds::NumericMin>(vec![value], held),
        PgType::Float4 | PgType::Float8 => {
            let wide = vec![cast::convert(value, &PgType::Float8)?];
            let fold = if greatest {
                Input::fold::<folds::FloatMax>
            } else {
                Input::fold::<folds::FloatMin>
            };
            fold(input, wide, PgType::Float8)
        }
        _ => {
            let direction = Direction { descending: greatest, nulls_first: false };
            let key = compare::combined_key(&[SortKey::new(key, direction)]);
            input.skipping_nulls(&value)?.fold::<folds::Least>(vec![key, value], held)
        }
    };
    cast::convert(result, ty)
}

fn bitwise<F: Fold>(input: &Input, ty: &PgType) -> Result<Scalar> {
    cast::convert(
        input.fold::<F>(vec![cast::convert(input.value(), &PgType::Int8)?], PgType::Int8),
        ty,
    )
}

pub fn array_agg(input: &Input) -> Result<Scalar> {
    let value = input.value();
    if value.ty.element().is_none() {
        let ty = cast::array_of(&value.ty)?;
        return Ok(input.collect(value).relabel(ty));
    }
    let ty = value.ty.plain();
    let kernel = kernel!(|call| (arrays: AnyArray) {
        if arrays.elements.iter().any(Value::is_null) {
            return Err(SqlState::NULL_NOT_ALLOWED.error("cannot accumulate null arrays"));
        }
        if arrays.elements[0] == Value::Array(Array::default()) {
            return Err(SqlState::ARRAY_SUBSCRIPT_ERROR.error("cannot accumulate empty arrays"));
        }
        super::array::stack(arrays.elements)?
    });
    Ok(Scalar::call("array_agg", kernel, vec![input.collect(value)], ty))
}

/// For an array of which only the first element is read. If `array_agg` makes it, that then keeps no others.
pub fn keep_only_first(array: &mut Scalar) {
    match &mut array.op {
        Op::Relabel | Op::Collate { .. } => keep_only_first(&mut array.args[0]),
        Op::Aggregate(Aggregator::Fold(fold)) if fold.name == folds::Collect::NAME => {
            *fold = AnyFold::of::<folds::CollectFirst>()
        }
        _ => {}
    }
}

/// `ROW(...)`.
pub fn record(fields: Vec<(String, Scalar)>) -> Scalar {
    let ty = PgType::Record(
        fields.iter().map(|(name, value)| (name.clone(), value.ty.clone())).collect(),
    );
    crate::plan::bounds::check_type(&ty);
    let kernel = |call: &Call| call.each_row(|values| Ok(Value::Record(values)));
    Scalar::total("row", kernel, fields.into_iter().map(|(_, value)| value).collect(), ty)
}

pub fn is_row(ty: &PgType) -> bool {
    matches!((ty, ty.kind()), (PgType::Record(_), _) | (_, named::Kind::Composite { .. }))
}

pub fn field_of(record: Scalar, place: usize) -> Scalar {
    let PgType::Record(fields) = record.ty.clone() else { return record };
    let kernel = kernel!(|call| (record: Any, place: Int8) match record {
        Value::Record(fields) => fields.into_iter().nth(place as usize),
        _ => None,
    });
    let arguments = vec![record, Scalar::int8(place as i64)];
    Scalar::total("field", kernel, arguments, fields[place].1.clone())
}

fn string_agg(input: &Input) -> Result<Scalar> {
    if let [text, separator] = &input.arguments[..]
        && matches!(separator.value(), Some(Value::Text(_)))
    {
        let kernel = kernel!(|call| (all: AnyArray, separator: Text) {
            let texts: Vec<_> = all.elements.iter().filter_map(super::text::text_or_null).collect();
            (!texts.is_empty()).then(|| texts.join(separator))
        });
        let arguments = vec![input.collect(text.clone()), separator.clone()];
        return Ok(Scalar::total("join", kernel, arguments, PgType::Text));
    }
    let pair = record(input.arguments.iter().map(|value| (String::new(), value.clone())).collect());
    let kernel = kernel!(|call| (pairs: AnyArray) {
        let mut joined: Option<String> = None;
        for pair in &pairs.elements {
            if let Value::Record(pair) = pair
                && let [Value::Text(text), separator] = &pair[..]
            {
                if let (Some(joined), Value::Text(separator)) = (&mut joined, separator) {
                    joined.push_str(separator);
                }
                joined.get_or_insert_default().push_str(text);
            }
        }
        joined
    });
    let joined = Scalar::total("string_agg", kernel, vec![input.collect(pair)], PgType::Text);
    Ok(joined.collated_as(&input.arguments))
}
