//! Any value as bytes whose order is PostgreSQL's order of the values.
//!
//! No value's bytes are a prefix of another's, so they can be strung together or inverted.

use std::io::Write;

use locale::Case;
use types::named::{Kind, Money, Network, Range, composite_fields};
use types::{Error, Numeric, PgType, Result, Value};

use super::Call;
use super::collator::Collator;
use super::compare::float_key;

const END: u8 = 0;
const PRESENT: u8 = 1;
const NULL: u8 = 2;

/// The collations to go by. Without them text sorts by its bytes, which is enough to tell what is equal.
#[derive(Clone, Default)]
pub struct Order {
    own: Option<Collator>,
    /// The database's, for `jsonb` and for the cases of `citext`.
    default: Option<Collator>,
}

/// For a value that holds no text, or is only tested for equality. Nulls come last.
pub fn sortable(value: &Value, ty: &PgType) -> Result<Vec<u8>> {
    Order::default().key(value, ty)
}

impl Order {
    /// By the collation that is the call's last argument.
    pub fn of_call(call: &Call) -> Result<Order> {
        if !call.types[0].has_part(&may_hold_text) {
            return Ok(Order::default());
        }
        let default = Collator::new(call.session.collation, call.session)?;
        Ok(Order { own: Some(Collator::of_call(call)?), default: Some(default) })
    }

    pub fn key(&self, value: &Value, ty: &PgType) -> Result<Vec<u8>> {
        let mut bytes = vec![];
        self.write(value, ty, &mut bytes)?;
        Ok(bytes)
    }

    pub fn write(&self, value: &Value, ty: &PgType, out: &mut Vec<u8>) -> Result<()> {
        out.push(if value.is_null() { NULL } else { PRESENT });
        match (value, ty) {
            (Value::Null, _) => {}
            (Value::Bool(value), _) => out.push((*value).into()),
            (Value::Int2(number), _) => write_integer((*number).into(), out),
            (Value::Int4(number), _) => write_integer((*number).into(), out),
            (Value::Int8(number), _) => write_integer(*number, out),
            (Value::Oid(oid), PgType::Enum(labels)) => {
                write_integer(labels.rank(*oid).unwrap_or(0) as i64, out)
            }
            (Value::Oid(oid), _) => write_integer((*oid).into(), out),
            (Value::Float4(number), _) => write_integer(float_key((*number).into()), out),
            (Value::Float8(number), _) => write_integer(float_key(*number), out),
            (Value::Numeric(number), _) => write_numeric(number, out),
            (Value::Text(text), PgType::Bpchar(_)) => {
                write_text(&self.own, text.trim_end_matches(' '), out)?
            }
            // A byte beyond ASCII is held as an escape of four characters.
            (Value::Text(text), PgType::Char) => {
                write_bytes(&[&[text.len() as u8], text.as_bytes()].concat(), out)
            }
            (Value::Text(json), PgType::Jsonb) => super::json::write_sortable(
                json,
                &|text, out| write_text(&self.default, text, out),
                out,
            )?,
            (Value::Text(held), PgType::Printed(_)) => self.write_named(held, ty, out)?,
            (Value::Text(text), _) => write_text(&self.own, text, out)?,
            (Value::Bytes(bytes), _) => write_bytes(bytes, out),
            (Value::Uuid(bytes), _) => out.extend(bytes),
            (Value::Interval(interval), _) => {
                out.extend((interval.span() ^ i128::MIN).to_be_bytes())
            }
            (Value::TimeTz(time), _) => {
                let seconds_west = i64::from(time.seconds_west);
                write_integer(time.micros.saturating_add(seconds_west * 1_000_000), out);
                write_integer(seconds_west, out);
            }
            (Value::Array(array), PgType::Array(ty)) => {
                array.elements.iter().try_for_each(|one| self.write(one, &ty.element, out))?;
                out.extend([END, array.dimensions.len() as u8]);
                let lengths = array.dimensions.iter().map(|dimension| dimension.length);
                let bounds = array.dimensions.iter().map(|dimension| dimension.lower_bound);
                lengths.chain(bounds).for_each(|number| write_integer(number.into(), out));
            }
            (Value::Record(values), PgType::Record(fields)) => {
                self.write_fields(values, fields, out)?
            }
            _ => return Err(Error::internal(format!("{value:?} is not of type {ty}"))),
        }
        Ok(())
    }

    fn write_fields(
        &self,
        values: &[Value],
        fields: &[(String, PgType)],
        out: &mut Vec<u8>,
    ) -> Result<()> {
        values.iter().zip(fields).try_for_each(|(value, (_, ty))| self.write(value, ty, out))
    }

    fn write_named(&self, held: &str, ty: &PgType, out: &mut Vec<u8>) -> Result<()> {
        match (ty.kind(), &self.default) {
            (Kind::Inet | Kind::Cidr, _) => {
                // The network's part decides first, and a shorter one comes before those in it.
                let network = Network::parse(held, false)?;
                out.push(network.width());
                out.extend(network.first().bits().to_be_bytes());
                out.push(network.mask_bits);
                out.extend(network.bits().to_be_bytes());
            }
            (Kind::MacAddress, _) => write_bytes(held.as_bytes(), out),
            (Kind::Money, _) => write_integer(held.parse::<Money>()?.cents, out),
            (Kind::CaseInsensitive, Some(default)) => {
                let mut lower = String::new();
                default.change_case(held, Case::Lower, &mut lower);
                write_text(&self.own, &lower, out)?
            }
            (Kind::Range(bound), _) => {
                for one in Range::held(held, bound)?.0.iter().flatten() {
                    let side = (one.side() as i8 + 2) as u8;
                    out.push(if one.value.is_null() { side } else { 2 });
                    self.write(&one.value, bound, out)?;
                    out.push(side);
                }
                out.push(END);
            }
            (Kind::Composite { fields, .. }, _) => {
                self.write_fields(&composite_fields(held, fields)?, fields, out)?
            }
            _ => {
                return Err(Error::unsupported(format!(
                    "comparing values of type {ty} in this way"
                )));
            }
        }
        Ok(())
    }
}

fn may_hold_text(ty: &PgType) -> bool {
    use PgType::*;
    matches!(ty, Text | Varchar(_) | Bpchar(_) | Name | Jsonb)
        || *ty.kind() == Kind::CaseInsensitive
}

fn write_text(collator: &Option<Collator>, text: &str, out: &mut Vec<u8>) -> Result<()> {
    let key = collator.as_ref().map(|collator| collator.key(text)).transpose()?;
    write_bytes(key.as_deref().unwrap_or(text).as_bytes(), out);
    Ok(())
}

fn write_integer(number: i64, out: &mut Vec<u8>) {
    out.extend((number ^ i64::MIN).to_be_bytes());
}

fn write_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    for byte in bytes {
        out.push(*byte);
        out.extend((*byte == END).then_some(PRESENT));
    }
    out.extend([END, END]);
}

pub fn write_numeric(number: &Numeric, out: &mut Vec<u8>) {
    let rank = match number {
        Numeric::NegativeInfinity => 0,
        Numeric::Infinity => 4,
        Numeric::NaN => 5,
        _ if number.is_zero() => 2,
        _ if number.is_negative() => 1,
        _ => 3,
    };
    out.push(rank);
    let Some(scale) = number.scale().filter(|_| !number.is_zero()) else { return };
    let (start, first_digit) = (out.len(), out.len() + size_of::<i32>());
    out.resize(first_digit, 0);
    let written = match number {
        Numeric::Small { units, .. } => write!(out, "{}", units.unsigned_abs()),
        _ => number.parts().map_or(Ok(()), |(units, _)| write!(out, "{}", units.magnitude())),
    };
    written.expect("writing into memory");
    let whole_digits = (out.len() - first_digit) as i32 - i32::from(scale);
    out[start..first_digit].copy_from_slice(&(whole_digits ^ i32::MIN).to_be_bytes());
    // The first digit is no zero.
    while out.pop_if(|digit| *digit == b'0').is_some() {}
    out.push(END);
    if number.is_negative() {
        invert(&mut out[start..]);
    }
}

pub fn invert(bytes: &mut [u8]) {
    bytes.iter_mut().for_each(|byte| *byte = !*byte);
}
