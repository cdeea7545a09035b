//! The frames of windows.

use datafusion::logical_expr::WindowFrameUnits as Units;

use super::*;
use crate::functions::{cast, compare};
use crate::plan::{Comparison, Direction, Edge, Exclusion, Frame, SortKey};

/// The bits of `WindowDef::frame_options`.
pub mod option {
    pub const NOT_DEFAULT: i32 = 0x1;
    pub const ROWS: i32 = 0x4;
    pub const GROUPS: i32 = 0x8;
    pub const START_UNBOUNDED: i32 = 0x20;
    pub const END_UNBOUNDED: i32 = 0x100;
    pub const START_PRECEDING: i32 = 0x800;
    pub const END_PRECEDING: i32 = 0x1000;
    pub const START_FOLLOWING: i32 = 0x2000;
    pub const END_FOLLOWING: i32 = 0x4000;
    pub const EXCLUDE_CURRENT: i32 = 0x8000;
    pub const EXCLUDE_GROUP: i32 = 0x10000;
    pub const EXCLUDE_TIES: i32 = 0x20000;
}

/// No partition is longer, and sums of offsets cannot overflow below it.
const ROWS_MAX: i64 = 1 << 48;

impl Binder<'_> {
    /// The frame, and the keys that it needs.
    pub(super) fn frame(
        &mut self,
        window: &pb::WindowDef,
        order: &[(Scalar, Direction)],
    ) -> Result<(Frame, Vec<Scalar>)> {
        use option::*;
        let has = |bits: i32| window.frame_options & bits != 0;
        let has_offset = window.start_offset.is_some() || window.end_offset.is_some();
        let units = match order.len() {
            _ if has(ROWS) => Units::Rows,
            1.. if has(GROUPS) => Units::Groups,
            count if !has(GROUPS) && (count == 1 || !has_offset) => Units::Range,
            _ => {
                return Err(SqlState::WINDOWING_ERROR
                    .error("this frame requires exactly one ORDER BY column"));
            }
        };
        let by_distance = units == Units::Range && has_offset;
        let (mut order, mut keys) = (order.to_vec(), vec![]);
        if by_distance {
            // A parameter takes an integer key's own type.
            for offset in [&window.start_offset, &window.end_offset].into_iter().flatten() {
                if let (Ast::ParamRef(parameter), key @ (PgType::Int2 | PgType::Int4)) =
                    (ast(offset)?, &order[0].0.ty)
                {
                    let offset = self.parameter(parameter.number)?;
                    if offset.ty == PgType::Unknown {
                        self.cast(offset, key)?;
                    }
                }
            }
            order[0].0 = measurable(repeatable(order[0].0.clone(), "a RANGE frame")?)?;
            keys.push(place(&order)?);
        }
        let sides = [
            (&window.start_offset, START_UNBOUNDED, START_PRECEDING, START_FOLLOWING),
            (&window.end_offset, END_UNBOUNDED, END_PRECEDING, END_FOLLOWING),
        ];
        let mut edges = [Edge::Unbounded; 2];
        for ((offset, unbounded, preceding, following), edge) in sides.into_iter().zip(&mut edges) {
            *edge = match () {
                _ if has(unbounded) => Edge::Unbounded,
                _ if !has(preceding | following) => Edge::Steps(0),
                _ if by_distance => {
                    let (key, direction) = order[0].clone();
                    let is_below = has(preceding) != direction.descending;
                    keys.push(place(&[(self.shifted(key, child(offset)?, is_below)?, direction)])?);
                    Edge::Key(keys.len() - 1)
                }
                _ => Edge::Steps(self.steps(child(offset)?)? * if has(preceding) { -1 } else { 1 }),
            };
        }
        let exclusion = match () {
            _ if has(EXCLUDE_CURRENT) => Exclusion::CurrentRow,
            _ if has(EXCLUDE_GROUP) => Exclusion::Group,
            _ if has(EXCLUDE_TIES) => Exclusion::Ties,
            _ => Exclusion::Nothing,
        };
        Ok((Frame { counts_rows: units == Units::Rows, edges, exclusion, keys: keys.len() }, keys))
    }

    /// `None` while a statement is only described.
    fn offset(&mut self, node: &AstNode, ty: &PgType) -> Result<Option<Value>> {
        let offset = self.expr(node)?;
        if !cast::is_implicit(&offset.ty, ty) {
            return Err(Error::unsupported(format!(
                "an offset of type {} in this frame",
                offset.ty
            )));
        }
        let offset = self.cast(offset, ty)?;
        match self.evaluate(offset, "a frame's offset")? {
            Some(Value::Null) => {
                Err(SqlState::NULL_NOT_ALLOWED.error("frame offset must not be null"))
            }
            value => Ok(value),
        }
    }

    fn steps(&mut self, node: &AstNode) -> Result<i64> {
        match self.offset(node, &PgType::Int8)?.unwrap_or(Value::Int8(0)) {
            Value::Int8(rows @ 0..) => Ok(rows.min(ROWS_MAX)),
            _ => Err(negative_offset()),
        }
    }

    /// A [`measurable`] key, less or plus an offset.
    fn shifted(&mut self, key: Scalar, offset: &AstNode, is_below: bool) -> Result<Scalar> {
        let ty = match coerce::category(&key.ty) {
            coerce::Category::Number if is_integer(&key) => PgType::Int8,
            coerce::Category::Number => key.ty.plain(),
            _ => PgType::INTERVAL,
        };
        let Some(value) = self.offset(offset, &ty)? else { return Ok(key) };
        let offset = coerce::literal(value, &ty);
        let distance = cast::convert(offset.clone(), &PgType::Float8).unwrap_or(offset.clone());
        let zero =
            self.cast(Scalar::constant(Value::Text("0".into()), PgType::Unknown), &distance.ty)?;
        let is_negative = compare::compare(Comparison::Less, vec![distance.clone(), zero])?;
        if self.evaluate(is_negative, "an offset")? == Some(Value::Bool(true)) {
            return Err(negative_offset());
        }
        let is_infinite = match self.evaluate(distance, "an offset")? {
            Some(Value::Float8(it)) => !it.is_finite(),
            Some(Value::Interval(it)) => it.infinity(self.session.zone.style.version).is_some(),
            _ => false,
        };
        if is_infinite {
            return Err(Error::unsupported("a RANGE offset that is not finite"));
        }
        let wanted = key.ty.clone();
        let operator = if is_below { "-" } else { "+" };
        let sum = self.resolve(operator, vec![key, offset], resolve::Syntax::Builtin)?.call()?;
        Ok(cast::reform(sum, &wanted))
    }
}

/// Whether a [`measurable`] key was made of an integer.
fn is_integer(key: &Scalar) -> bool {
    matches!(&key.op, Op::Call(callee) if callee.name == INTEGER_KEY)
}

const INTEGER_KEY: &str = "integer_key";

/// A key in the type in which PostgreSQL measures distances from it.
fn measurable(key: Scalar) -> Result<Scalar> {
    use PgType::*;
    match &key.ty {
        Int2 | Int4 | Int8 => {
            let kernel = crate::functions::kernel!(|call| (n: Int8) types::Numeric::from(n));
            Ok(Scalar::total(
                INTEGER_KEY,
                kernel,
                vec![cast::convert(key, &Int8)?],
                PgType::NUMERIC,
            ))
        }
        Numeric(_) => Ok(cast::reform(key, &PgType::NUMERIC)),
        Float4 | Float8 => cast::convert(key, &Float8),
        Date | Timestamp(_) => cast::convert(key, &PgType::TIMESTAMP),
        Timestamptz(_) => cast::convert(key, &PgType::TIMESTAMPTZ),
        Interval(_) => cast::convert(key, &PgType::INTERVAL),
        ty => Err(Error::unsupported(format!("a RANGE offset for a key of type {ty}"))),
    }
}

/// Bytes that say where a row with these keys comes in the window's order.
fn place(order: &[(Scalar, Direction)]) -> Result<Scalar> {
    let key = |(key, direction): &(Scalar, Direction)| {
        Ok(SortKey::new(compare::order_key(key.clone())?, *direction))
    };
    Ok(compare::combined_key(&order.iter().map(key).collect::<Result<Vec<_>>>()?))
}

fn negative_offset() -> Error {
    SqlState::INVALID_FRAME_OFFSET.error("frame offset must not be negative")
}
