//! Turns a function of one row's values into a loop over Arrow columns: see [`functions!`].

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, BooleanArray, Decimal128Array, FixedSizeBinaryArray,
    PrimitiveArray, StringViewArray, StringViewBuilder,
};
use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::arrow::compute::nullif;
use datafusion::arrow::datatypes::*;
use types::{ColumnBuilder, Error, Interval, Numeric, PgType, Result, TimeTz, Value};

use crate::session::Circumstances;

pub type Kernel = fn(&Call) -> Result<ArrayRef>;

/// One evaluation of a function over a batch.
pub struct Call<'a> {
    /// Each has `rows` values, or one that stands for all.
    pub arguments: &'a [ArrayRef],
    pub types: &'a [PgType],
    pub result: &'a PgType,
    pub rows: usize,
    pub session: Circumstances<'a>,
}

impl<'a> Call<'a> {
    pub fn run(&self, kernel: Kernel) -> Result<ArrayRef> {
        struct OnUnwinding;
        impl Drop for OnUnwinding {
            fn drop(&mut self) {
                if std::thread::panicking() {
                    super::forget_compiled()
                }
            }
        }
        let _guard = OnUnwinding;
        quota::checkpoint();
        kernel(self)
    }

    pub fn argument<F: Form>(&self, index: usize) -> Argument<'a, F> {
        let column = &self.arguments[index];
        let row_mask = if column.len() == self.rows { usize::MAX } else { 0 };
        Argument { column: F::open(column, &self.types[index]), row_mask }
    }

    /// The same without its last argument, which is a setting rather than a value.
    pub fn without_last(&self) -> Call<'a> {
        let count = self.arguments.len() - 1;
        Call { arguments: &self.arguments[..count], types: &self.types[..count], ..*self }
    }

    /// The rows in which some argument is null.
    pub fn nulls(&self) -> Option<NullBuffer> {
        let mut nulls = None;
        for column in self.arguments.iter().filter(|column| column.null_count() > 0) {
            if column.len() != self.rows {
                return Some(NullBuffer::new_null(self.rows));
            }
            nulls = NullBuffer::union(nulls.as_ref(), column.nulls());
        }
        nulls
    }

    /// The slow way, for functions that take nulls or any number of arguments.
    pub fn each_row(&self, mut body: impl FnMut(Vec<Value>) -> Result<Value>) -> Result<ArrayRef> {
        let arguments: Vec<_> =
            (0..self.types.len()).map(|i| self.argument::<form::Any>(i)).collect();
        let mut out = ColumnBuilder::new(self.result, self.rows);
        for row in 0..self.rows {
            out.push(&body(arguments.iter().map(|a| a.get(row)).collect::<Result<_>>()?)?)?;
        }
        Ok(out.finish())
    }
}

pub struct Argument<'a, F: Form> {
    column: F::Column<'a>,
    row_mask: usize,
}

impl<'a, F: Form> Argument<'a, F> {
    #[inline]
    pub fn get(&self, row: usize) -> Result<F::Item<'a>> {
        // What takes more than a word may be long, and a function of it slow.
        if size_of::<F::Item<'a>>() > size_of::<u64>() && !F::HAS_CHECKPOINT {
            quota::checkpoint();
        }
        F::get(&self.column, row & self.row_mask)
    }
}

/// A type as a signature names it.
#[derive(Clone, Debug, PartialEq)]
pub enum Declared {
    Exact(PgType),
    /// The same, for a built-in type that is held as its text, by its oid.
    Named(u32),
    /// Any type. All such arguments, and the elements of `AnyArray` ones, are made the same.
    Element,
    AnyArray,
    ArrayOf(&'static PgType),
    /// Like `Element`, but only an enum, an array, a record or a composite.
    Constructed,
    /// Like `Element`, but only an enum.
    Enum,
    /// Any type, whatever the other arguments are.
    Any,
    NonArray,
    Record,
}

/// A SQL type, and the Rust type that a function's body sees it as.
pub trait Form {
    const DECLARED: Declared;
    /// Whether [`Form::get`] has its own.
    const HAS_CHECKPOINT: bool = false;
    type Column<'a>;
    type Item<'a>;
    fn open<'a>(column: &'a ArrayRef, ty: &'a PgType) -> Self::Column<'a>;
    fn get<'a>(column: &Self::Column<'a>, row: usize) -> Result<Self::Item<'a>>;
}

macro_rules! forms {
    ($item:ty, $column:ty, |$array:ident, $ty:pat_param| $open:expr, |$c:pat_param, $row:ident| $get:expr;
     $($name:ident = $declared:expr),+) => {$(
        pub struct $name;
        impl Form for $name {
            const DECLARED: Declared = $declared;
            type Column<'a> = $column;
            type Item<'a> = $item;
            fn open<'a>($array: &'a ArrayRef, $ty: &'a PgType) -> $column {
                $open
            }
            #[inline]
            fn get<'a>($c: &Self::Column<'a>, $row: usize) -> Result<Self::Item<'a>> {
                $get
            }
        }
    )+};
    ($item:ty, $arrow:ty; $($name:ident = $declared:expr),+) => {
        forms!($item, &'a [$item], |array, _| array.as_primitive::<$arrow>().values(),
            |values, row| Ok(values[row]); $($name = $declared),+);
    };
}

/// The names that [`functions!`] takes for types.
pub mod form {
    use super::Declared::{ArrayOf, Exact, Named};
    use super::*;
    use crate::functions::range::bound_type;
    use PgType as T;
    use types::named;

    forms!(i16, Int16Type; Int2 = Exact(T::Int2));
    forms!(i32, Int32Type; Int4 = Exact(T::Int4), Date = Exact(T::Date));
    forms!(i64, Int64Type; Int8 = Exact(T::Int8), Time = Exact(T::TIME),
        Timestamp = Exact(T::TIMESTAMP), Timestamptz = Exact(T::TIMESTAMPTZ));
    forms!(u32, UInt32Type; Oid = Exact(T::Oid));
    forms!(f32, Float32Type; Float4 = Exact(T::Float4));
    forms!(f64, Float64Type; Float8 = Exact(T::Float8));
    forms!(bool, &'a BooleanArray, |array, _| array.as_boolean(), |array, row| Ok(array.value(row));
        Bool = Exact(T::Bool));
    forms!(&'a str, &'a StringViewArray, |array, _| array.as_string_view(),
        |array, row| Ok(array.value(row));
        Text = Exact(T::Text), Bpchar = Exact(T::Bpchar(None)), Name = Exact(T::Name),
        Json = Exact(T::Json), Jsonb = Exact(T::Jsonb), JsonPath = Named(named::JSONPATH));
    forms!(&'a [u8], &'a BinaryViewArray, |array, _| array.as_binary_view(),
        |array, row| Ok(array.value(row)); Bytea = Exact(T::Bytea));
    forms!(types::Interval, &'a [[u8; 16]],
        |array, _| array.as_fixed_size_binary().value_data().as_chunks().0,
        |values, row| Ok(types::Interval::from_bytes(values[row])); Interval = Exact(T::INTERVAL));
    forms!(types::TimeTz, &'a [[u8; 12]],
        |array, _| array.as_fixed_size_binary().value_data().as_chunks().0,
        |values, row| Ok(types::TimeTz::from_bytes(values[row])); TimeTz = Exact(T::TimeTz(None)));
    forms!([u8; 16], &'a [[u8; 16]],
        |array, _| array.as_fixed_size_binary().value_data().as_chunks().0,
        |values, row| Ok(values[row]); Uuid = Exact(T::Uuid));
    forms!(types::Numeric, Numerics<'a>, |array, _| Numerics::new(array),
        |numerics, row| Ok(numerics.get(row)); Numeric = Exact(T::NUMERIC));
    /// The same, for a function that is quick unless the number is long.
    pub struct PlainNumeric;
    impl Form for PlainNumeric {
        const DECLARED: Declared = Numeric::DECLARED;
        const HAS_CHECKPOINT: bool = true;
        type Column<'a> = Numerics<'a>;
        type Item<'a> = types::Numeric;
        fn open<'a>(array: &'a ArrayRef, _: &'a PgType) -> Numerics<'a> {
            Numerics::new(array)
        }
        #[inline]
        fn get<'a>(numerics: &Self::Column<'a>, row: usize) -> Result<Self::Item<'a>> {
            let number = numerics.get(row);
            if !matches!(number, types::Numeric::Small { scale: ..=38, .. }) {
                quota::checkpoint();
            }
            Ok(number)
        }
    }

    forms!(named::Network, &'a StringViewArray, |array, _| array.as_string_view(),
        |array, row| named::Network::parse(array.value(row), false);
        Inet = Named(named::INET), Cidr = Named(named::CIDR));
    forms!(named::Money, &'a StringViewArray, |array, _| array.as_string_view(),
        |array, row| array.value(row).parse(); Money = Named(named::MONEY));
    forms!(Option<[named::Bound; 2]>, (&'a StringViewArray, &'a PgType),
        |array, ty| (array.as_string_view(), ty),
        |(array, ty), row| Ok(named::Range::held(array.value(row), bound_type(ty)?)?.0);
        Range = Declared::Any);
    forms!(Value, (&'a ArrayRef, &'a PgType), |array, ty| (array, ty),
        |(array, ty), row| Value::at(*array, row, ty); Element = Declared::Element, Any = Declared::Any);
    forms!(types::Array, &'a BinaryViewArray, |array, _| array.as_binary_view(),
        |array, row| match Value::unpack(array.value(row))? {
            Value::Array(array) => Ok(array),
            _ => Err(Error::internal("an array column holds something else")),
        };
        AnyArray = Declared::AnyArray, TextArray = ArrayOf(&T::Text));
}

/// A column of numerics in either of their forms.
pub enum Numerics<'a> {
    Decimal { units: &'a [i128], scale: u8 },
    General(&'a BinaryViewArray),
}

impl<'a> Numerics<'a> {
    pub fn new(column: &'a ArrayRef) -> Numerics<'a> {
        match column.as_primitive_opt::<Decimal128Type>() {
            Some(array) => Self::Decimal { units: array.values(), scale: array.scale() as u8 },
            None => Self::General(column.as_binary_view()),
        }
    }

    /// Its units and scale, if they are at hand.
    #[inline(always)]
    pub fn small(&self, row: usize) -> Option<(i128, u16)> {
        match self {
            Self::Decimal { units, scale } => {
                Some((units[row], (*scale).into())).filter(|it| it.0 != types::DECIMAL_NAN)
            }
            Self::General(array) => match Numeric::from_view(array.views()[row]) {
                Some((units, scale)) => Some((units.into(), scale)),
                None => Self::long(array.value(row)),
            },
        }
    }

    #[inline(never)]
    fn long(bytes: &[u8]) -> Option<(i128, u16)> {
        const SMALL_BYTES: usize = 19;
        match (bytes.len() == SMALL_BYTES).then(|| Numeric::read(bytes))? {
            Numeric::Small { units, scale } => Some((units, scale)),
            _ => None,
        }
    }

    #[inline]
    pub fn get(&self, row: usize) -> Numeric {
        match self {
            Self::Decimal { units, scale } => Numeric::from_decimal(units[row], *scale),
            Self::General(array) => match Numeric::from_view(array.views()[row]) {
                Some((units, scale)) => Numeric::Small { units: units.into(), scale },
                None => Numeric::read(array.value(row)),
            },
        }
    }
}

/// What a function's body may evaluate to. `None` is null.
pub trait Output: Sized {
    /// Any value that may lie under a null, if [`Output::collect`] needs no builder.
    const FILLER: Option<Self> = None;

    fn push_to(self, column: &mut ColumnBuilder) -> Result<()>;

    /// The column of a call's results. `of_row` is asked only for rows in which no argument is null.
    #[inline]
    fn collect(call: &Call, of_row: impl FnMut(usize) -> Result<Self>) -> Result<ArrayRef> {
        built(call, of_row)
    }
}

#[inline]
fn built<T: Output>(call: &Call, mut of_row: impl FnMut(usize) -> Result<T>) -> Result<ArrayRef> {
    let (nulls, mut out) = (call.nulls(), ColumnBuilder::new(call.result, call.rows));
    for row in 0..call.rows {
        match nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            true => out.push_null(),
            false => of_row(row)?.push_to(&mut out)?,
        }
    }
    Ok(out.finish())
}

/// A column of texts, each of which is written to an empty string. That spares an allocation for each.
#[inline]
pub fn texts(
    call: &Call,
    mut of_row: impl FnMut(usize, &mut String) -> Result<()>,
) -> Result<ArrayRef> {
    let (nulls, mut text) = (call.nulls(), String::new());
    let mut out = StringViewBuilder::with_capacity(call.rows);
    for row in 0..call.rows {
        if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            out.append_null();
            continue;
        }
        text.clear();
        of_row(row, &mut text)?;
        out.append_value(&text);
    }
    Ok(Arc::new(out.finish()))
}

fn misfit() -> Error {
    Error::internal("a function's result is not of its declared type")
}

/// [`Output::collect`] without a builder, which would look at its type, its room and its nulls for each row.
#[inline(always)]
pub fn values<T: Clone + Default>(
    call: &Call,
    mut of_row: impl FnMut(usize) -> Result<T>,
) -> Result<(Option<NullBuffer>, Vec<T>)> {
    let (nulls, mut values) = (call.nulls(), vec![T::default(); call.rows]);
    for (row, value) in values.iter_mut().enumerate() {
        if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
            *value = of_row(row)?;
        }
    }
    Ok((nulls, values))
}

#[inline]
fn numbers<T: ArrowPrimitiveType>(
    call: &Call,
    of_row: impl FnMut(usize) -> Result<T::Native>,
) -> Result<ArrayRef> {
    if call.result.arrow() != T::DATA_TYPE {
        return Err(misfit());
    }
    let (nulls, values) = values(call, of_row)?;
    Ok(Arc::new(PrimitiveArray::<T>::new(values.into(), nulls)))
}

macro_rules! outputs {
    ($($ty:ty => $variant:ident $($arrow:ident)?),+) => {$(
        impl Output for $ty {
            #[inline]
            fn push_to(self, column: &mut ColumnBuilder) -> Result<()> {
                let ColumnBuilder::$variant(builder) = column else { return Err(misfit()) };
                builder.append_value(self);
                Ok(())
            }

            $(const FILLER: Option<Self> = Some(<$arrow as ArrowPrimitiveType>::Native::ZERO);

            #[inline]
            fn collect(call: &Call, of_row: impl FnMut(usize) -> Result<Self>) -> Result<ArrayRef> {
                numbers::<$arrow>(call, of_row)
            })?
        }
    )+};
    ($($ty:ty as $variant:path),+) => {$(
        impl Output for $ty {
            fn push_to(self, column: &mut ColumnBuilder) -> Result<()> {
                column.push(&$variant(self))
            }
        }
    )+};
}

outputs!(i16 => Int2 Int16Type, i32 => Int4 Int32Type, i64 => Int8 Int64Type, u32 => Oid UInt32Type,
    f32 => Float4 Float32Type, f64 => Float8 Float64Type, &str => Text, String => Text,
    Cow<'_, str> => Text, &[u8] => Bytes, Vec<u8> => Bytes);
outputs!(
    TimeTz as Value::TimeTz,
    [u8; 16] as Value::Uuid,
    types::Array as Value::Array,
    Value as std::convert::identity
);

impl Output for bool {
    fn push_to(self, column: &mut ColumnBuilder) -> Result<()> {
        column.push(&Value::Bool(self))
    }

    #[inline]
    fn collect(call: &Call, of_row: impl FnMut(usize) -> Result<Self>) -> Result<ArrayRef> {
        if *call.result != PgType::Bool {
            return Err(misfit());
        }
        let (nulls, all) = values(call, of_row)?;
        Ok(Arc::new(BooleanArray::new(
            BooleanBuffer::collect_bool(all.len(), |row| all[row]),
            nulls,
        )))
    }
}

impl Output for Interval {
    fn push_to(self, column: &mut ColumnBuilder) -> Result<()> {
        column.push(&Value::Interval(self))
    }

    #[inline]
    fn collect(call: &Call, mut of_row: impl FnMut(usize) -> Result<Self>) -> Result<ArrayRef> {
        let (nulls, all) = values(call, |row| Ok(of_row(row)?.to_bytes()))?;
        let array = FixedSizeBinaryArray::try_new(16, all.into_flattened().into(), nulls);
        Ok(Arc::new(array.map_err(Error::internal)?))
    }
}

impl Output for Numeric {
    const FILLER: Option<Self> = Some(Numeric::ZERO);

    #[inline]
    fn push_to(self, column: &mut ColumnBuilder) -> Result<()> {
        column.push_numeric(&self)
    }

    #[inline]
    fn collect(call: &Call, of_row: impl FnMut(usize) -> Result<Self>) -> Result<ArrayRef> {
        super::short::column(call, |_| None, of_row)
    }
}

impl<T: Output> Output for Option<T> {
    #[inline]
    fn push_to(self, column: &mut ColumnBuilder) -> Result<()> {
        match self {
            Some(value) => return value.push_to(column),
            None => column.push_null(),
        }
        Ok(())
    }

    #[inline]
    fn collect(call: &Call, mut of_row: impl FnMut(usize) -> Result<Self>) -> Result<ArrayRef> {
        if T::FILLER.is_none() {
            return built(call, of_row);
        }
        let mut are_null = vec![];
        let all = T::collect(call, |row| match of_row(row)? {
            Some(value) => Ok(value),
            None => {
                are_null.resize(call.rows, false);
                are_null[row] = true;
                T::FILLER.ok_or_else(misfit)
            }
        })?;
        if are_null.is_empty() {
            Ok(all)
        } else {
            nullif(&all, &are_null.into()).map_err(Error::internal)
        }
    }
}

/// A column of `Decimal128` in the result's type, null where any argument is.
pub fn decimals(call: &Call, units: Vec<i128>) -> ArrayRef {
    Arc::new(Decimal128Array::new(units.into(), call.nulls()).with_data_type(call.result.arrow()))
}

/// A [`Kernel`] that gives null if any argument is null, and otherwise its body's value.
/// The body may use `?`, and the name between the bars is the [`Call`].
macro_rules! kernel {
    (|$call:ident| ($($argument:ident: $form:ident),*) $body:expr) => {
        |$call: &$crate::functions::Call| {
            let mut _indexes = 0..;
            $(let $argument =
                $call.argument::<$crate::functions::form::$form>(_indexes.next().unwrap_or(0));)*
            $crate::functions::Output::collect($call, |_row| {
                $(let $argument = $argument.get(_row)?;)*
                let result = $body;
                Ok(result)
            })
        }
    };
}

/// Adds functions and operators to the table, each as a [`kernel!`] with its signature:
///
/// ```text
/// functions! { table, call;
///     "+"(a: Int4, b: Int4) -> Int4 = a.checked_add(b).ok_or_else(overflow)?;
///     #[total] "length" | "char_length"(text: Text) -> Int4 = text.chars().count() as i32;
/// }
/// ```
///
/// The attributes are methods of [`super::Function`].
macro_rules! functions {
    ($table:ident, $call:ident; $(
        $(#[$attribute:ident $(($($setting:expr),*))?])*
        $($name:literal)|+ ($($argument:ident: $form:ident),*) -> $result:ident = $body:expr;
    )*) => {$(
        $table.add(
            &[$($name),+],
            $crate::functions::Function::new(
                vec![$(<$crate::functions::form::$form as $crate::functions::Form>::DECLARED),*],
                <$crate::functions::form::$result as $crate::functions::Form>::DECLARED,
                $crate::functions::kernel!(|$call| ($($argument: $form),*) $body),
            ).strict()$(.$attribute($($($setting),*)?))*,
        );
    )*};
}

pub(crate) use {functions, kernel};
