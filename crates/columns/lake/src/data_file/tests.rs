//! Every value of every type comes back from a file as it went in.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow_array::{ArrayRef, UInt64Array};
use base::Lsn;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use proptest::prelude::{BoxedStrategy, Just, ProptestConfig, Strategy, any, prop};
use proptest::sample::select;
use proptest::strategy::ValueTree;
use proptest::{prop_assert_eq, prop_oneof, proptest};
use rand::prelude::*;
use rows::{Batch, Column, HeapAddress};
use types::time::{JULIAN_EPOCH_DAYS, MICROS_PER_DAY, UNIX_EPOCH_MICROS};
use types::{
    Array, ColumnBuilder, Dimension, EnumType, Interval, NumericShape, PgType, TimeTz, Value,
};

use super::{Coded, DecimalType, FileWriter, Forms, Meaning, WholeColumn};
use crate::{Bound, CacheLimits, Condition, DataFile, Lake, Test};

fn decimal(precision: u16, scale: i16) -> PgType {
    PgType::Numeric(Some(NumericShape { precision, scale, declared: true }))
}

fn scalar_types() -> Vec<PgType> {
    use PgType::*;
    let labels = vec![(7, "NULL".into()), (5, "a \"b\"".into()), (9, "".into())];
    let mood = Enum(Arc::new(EnumType { oid: 1, array_oid: 2, name: "mood".into(), labels }));
    let mut types =
        vec![Bool, Int2, Int4, Int8, Oid, Float4, Float8, Text, Jsonb, Bytea, Uuid, mood];
    types.extend([
        Date,
        Time(None),
        TimeTz(None),
        Timestamp(None),
        Timestamptz(None),
        Interval(None),
    ]);
    types.extend([1, 9, 10, 18, 19, 21, 38].map(|precision| decimal(precision, 1)));
    types.extend([
        Bpchar(None),
        Bpchar(Some(20)),
        PgType::builtin(types::named::MONEY, -1).unwrap(),
    ]);
    types.extend([Numeric(None), decimal(60, 30), decimal(3, -2)]);
    types
}

/// Favours the ends of the range, and the values just beside it.
fn edgy(
    range: std::ops::RangeInclusive<i64>,
    others: &[i64],
) -> impl Strategy<Value = i64> + use<> {
    prop_oneof![select([&[*range.start(), *range.end(), 0], others].concat()), range]
}

fn values(ty: &PgType) -> BoxedStrategy<Value> {
    let numeric = |text: String| Value::Numeric(text.parse().unwrap());
    let int32 = || edgy(i32::MIN.into()..=i32::MAX.into(), &[]).prop_map(|it| it as i32);
    let value = match ty {
        PgType::Bool => any::<bool>().prop_map(Value::Bool).boxed(),
        PgType::Int2 => any::<i16>().prop_map(Value::Int2).boxed(),
        PgType::Int4 => int32().prop_map(Value::Int4).boxed(),
        PgType::Int8 => edgy(i64::MIN..=i64::MAX, &[]).prop_map(Value::Int8).boxed(),
        PgType::Oid => any::<u32>().prop_map(Value::Oid).boxed(),
        PgType::Float4 => prop::num::f32::ANY.prop_map(Value::Float4).boxed(),
        PgType::Float8 => prop::num::f64::ANY.prop_map(Value::Float8).boxed(),
        PgType::Numeric(_) => match ty.decimal() {
            Some((precision, _)) => {
                let pattern =
                    format!("NaN|-?(9{{{0}}}\\.9|0[0-9]{{0,{0}}}\\.[0-9])", precision - 1);
                prop::string::string_regex(&pattern).unwrap().prop_map(numeric).boxed()
            }
            None => "NaN|-?Infinity|-?[0-9]{1,50}(\\.[0-9]{0,40}0{0,3})?|-?[0-9]{1,33}\\.[0-9]{0,7}0{0,50}".prop_map(numeric).boxed(),
        },
        PgType::Printed(_) => edgy(i64::MIN..=i64::MAX, &[])
            .prop_map(|cents| Value::Text(types::named::Money { cents }.to_string()))
            .boxed(),
        PgType::Bytea => any::<Vec<u8>>().prop_map(Value::Bytes).boxed(),
        PgType::Uuid => any::<[u8; 16]>().prop_map(Value::Uuid).boxed(),
        PgType::Enum(_) => select(vec![5, 7, 9]).prop_map(Value::Oid).boxed(),
        PgType::Date => {
            edgy(-JULIAN_EPOCH_DAYS..=2_145_031_948, &[i32::MIN.into(), i32::MAX.into()])
                .prop_map(|days| Value::Int4(days as i32))
                .boxed()
        }
        PgType::Time(_) => edgy(0..=MICROS_PER_DAY, &[-1, i64::MIN]).prop_map(Value::Int8).boxed(),
        PgType::TimeTz(_) => {
            (edgy(0..=MICROS_PER_DAY, &[-1]), prop_oneof![-57_599..=57_599, int32()])
                .prop_map(|(micros, seconds_west)| Value::TimeTz(TimeTz { micros, seconds_west }))
                .boxed()
        }
        PgType::Timestamp(_) | PgType::Timestamptz(_) => {
            let range = -JULIAN_EPOCH_DAYS * MICROS_PER_DAY..=106_751_983 * MICROS_PER_DAY - 1;
            let others = [i64::MIN, i64::MAX, i64::MAX - UNIX_EPOCH_MICROS, i64::MAX - 1];
            edgy(range, &others).prop_map(Value::Int8).boxed()
        }
        PgType::Interval(_) => (int32(), int32(), edgy(i64::MIN..=i64::MAX, &[]))
            .prop_map(|(months, days, micros)| Value::Interval(Interval { months, days, micros }))
            .boxed(),
        PgType::Array(array) => (prop::collection::vec(values(&array.element), 0..5), 0..4)
            .prop_map(|(elements, shape)| Value::Array(shaped(Array::list(elements), shape)))
            .boxed(),
        _ => "NULL|[ a{}\",\\\\é\n]{0,20}".prop_map(Value::Text).boxed(),
    };
    prop_oneof![1 => Just(Value::Null), 5 => value].boxed()
}

fn shaped(mut array: Array, shape: i32) -> Array {
    match (array.dimensions.first_mut(), shape) {
        (None, 0) => array.dimensions.push(Dimension { length: 0, lower_bound: 0 }),
        (Some(dimension), 0) => dimension.lower_bound = -3,
        (Some(_), 1) => array.dimensions.push(Dimension { length: 1, lower_bound: 1 }),
        _ => {}
    }
    array
}

fn address(row: usize) -> HeapAddress {
    HeapAddress { block: row as u32 / 100, slot: 1 + (row % 100) as u16 }
}

/// A lake with one file, which holds these arrays a thousand rows at a time.
async fn lake_with(columns: &Arc<[Column]>, arrays: Vec<ArrayRef>) -> (Arc<Lake>, DataFile) {
    let rows = arrays[0].len();
    let mut writer = FileWriter::new(
        columns.clone(),
        Forms::new(columns, |_| DecimalType { scale: 6, whole: 8 }),
    )
    .unwrap();
    for start in (0..rows).step_by(1000) {
        let part = start..rows.min(start + 1000);
        let arrays = arrays.iter().map(|array| array.slice(start, part.len())).collect();
        let addresses = UInt64Array::from_iter_values(part.map(|row| address(row).to_bits()));
        writer.write(&Batch::new(columns.clone(), arrays, addresses).unwrap()).unwrap();
    }
    let (file, contents) = writer.finish("file.parquet".into(), Lsn(1)).unwrap();
    let store = Arc::new(InMemory::new());
    store.put(&"file.parquet".into(), contents.into()).await.unwrap();
    let limits = CacheLimits { disk_bytes: 0, memory_bytes: 1 << 20 };
    (
        Lake::open(store, Default::default(), tempfile::tempdir().unwrap().path(), limits).unwrap(),
        file,
    )
}

/// The first of the wanted columns. As text, since NaN does not equal itself.
async fn read(
    (lake, file): &(Arc<Lake>, DataFile),
    wanted: &Arc<[Column]>,
    ended: &[HeapAddress],
) -> Vec<String> {
    let (reader, mut found) = (lake.open_file(file).await.unwrap(), Vec::new());
    for row_group in 0..reader.row_groups().len() {
        for values in reader.read(row_group, wanted, &[ended], 700).await.unwrap() {
            let array = &values.unwrap().arrays[0];
            let value = |row| Value::at(array, row, &wanted[0].pg_type).unwrap();
            found.extend((0..array.len()).map(|row| format!("{:?}", value(row))));
        }
    }
    found
}

#[test]
fn every_value_comes_back() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for ty in scalar_types().into_iter().flat_map(|ty| [ty.array().unwrap(), ty]) {
        let columns: Arc<[Column]> = [Column::new(1, "tidemark_address", ty.clone())].into();
        let cases = prop::collection::vec(values(&ty), 1..60);
        proptest!(ProptestConfig::with_cases(16), |(values in cases)| {
            let array = ColumnBuilder::collect(&ty, &values).unwrap();
            let found = runtime.block_on(async {
                read(&lake_with(&columns, vec![array]).await, &columns, &[]).await
            });
            prop_assert_eq!(found, Vec::from_iter(values.iter().map(|it| format!("{it:?}"))), "{}", ty);
        });
    }
}

#[tokio::test]
async fn ended_rows_are_left_out_of_every_row_group() {
    let rows = 2 * super::writer::ROW_GROUP_ROWS + 5000;
    let columns: Arc<[Column]> = [Column::new(1, "n", PgType::Int8)].into();
    let numbers = Arc::new(arrow_array::Int64Array::from_iter_values(0..rows as i64));
    let lake = lake_with(&columns, vec![numbers]).await;

    let has_ended = |row: &usize| row % 7 == 3 || *row >= rows - 10_000;
    let mut ended = Vec::from_iter((0..rows + 500).filter(has_ended).map(address));
    ended.sort();
    let live = (0..rows).filter(|row| !has_ended(row));
    let expected = Vec::from_iter(live.map(|row| format!("Int8({row})")));
    assert!(read(&lake, &columns, &ended).await == expected);

    let added: Arc<[Column]> = [Column::new(2, "added", PgType::Text)].into();
    assert!(read(&lake, &added, &ended).await == vec!["Null"; expected.len()]);
}

#[tokio::test]
async fn strays_stand_in_for_their_row_groups_with_every_wanted_row_and_value() {
    const HOUR: i64 = MICROS_PER_DAY / 24;
    let (mut runner, mut read_in_bundles) = (proptest::test_runner::TestRunner::deterministic(), 0);
    for (seed, ty) in (0..).zip(scalar_types().into_iter().flat_map(|it| [it.array().unwrap(), it]))
    {
        let random = &mut StdRng::seed_from_u64(seed);
        let rows = if ty == PgType::Text { super::ROW_GROUP_ROWS + 9000 } else { 9000 };
        let share = *[0.001, 0.05, 0.2].choose(random).unwrap();
        let time = |row: usize| match random.random_bool(share).then(|| random.random_range(0..9)) {
            None => (row % 50 != 7).then_some(row as i64 * 1000),
            Some(0) => *[None, Some(i64::MAX), Some(i64::MIN)].choose(random).unwrap(),
            Some(_) => Some(random.random_range(-50 * HOUR..50 * HOUR)),
        };
        let times = Vec::from_iter((0..rows).map(time));
        // Its strays are other rows than the times'.
        let serial = |row: usize| if row % 301 == 5 { 1 << 30 } else { row as i32 };
        let some = prop::collection::vec(values(&ty), 31).new_tree(&mut runner).unwrap().current();
        let others = Vec::from_iter(some.into_iter().cycle().take(rows));
        let columns: Arc<[Column]> = [
            Column::new(1, "n", PgType::Int4),
            Column::new(2, "at", PgType::TIMESTAMP),
            Column::new(3, "other", ty.clone()),
        ]
        .into();
        let arrays: Vec<ArrayRef> = vec![
            Arc::new(arrow_array::Int32Array::from_iter_values((0..rows).map(serial))),
            Arc::new(arrow_array::Int64Array::from(times.clone())),
            ColumnBuilder::collect(&ty, &others).unwrap(),
        ];
        let (lake, file) = lake_with(&columns, arrays.clone()).await;
        let reader = lake.open_file(&file).await.unwrap();
        let shown = |arrays: &[ArrayRef], row| {
            let each =
                arrays.iter().zip(&*columns).map(|(it, own)| Value::at(it, row, &own.pg_type));
            format!("{:?}", Vec::from_iter(each))
        };
        let ended = Vec::from_iter((0..rows).step_by(3).map(address));
        let is = |column, order, it: i64| {
            Condition::Column(column, Test::Is(order, Bound::Integer(it.into())))
        };
        for round in 0..4 {
            let low = random.random_range(-55 * HOUR..55 * HOUR);
            let high = if round == 0 { i64::MAX } else { low + 9 * HOUR };
            let within =
                Condition::All(vec![is(2, Ordering::Greater, low), is(2, Ordering::Less, high)]);
            let further = match round {
                1 => is(1, Ordering::Equal, 1 << 30),
                2 => Condition::Column(2, Test::IsNull),
                _ => is(2, Ordering::Equal, i64::MAX),
            };
            let condition = Condition::Any(vec![within, further]);
            let meets = |row: &usize| match round {
                _ if times[*row].is_some_and(|it| low < it && it < high) => true,
                1 => serial(*row) == 1 << 30,
                2 => times[*row].is_none(),
                _ => times[*row] == Some(i64::MAX),
            };
            let mut found = vec![];
            for row_group in
                (0..reader.row_groups().len()).filter(|_| file.statistics.may_meet(&condition))
            {
                for section in reader.index().sections(row_group.into(), &condition) {
                    read_in_bundles += usize::from(section.bundle.is_some());
                    let live =
                        reader.index().own_bits(section, reader.live_rows(row_group, &[&ended]));
                    for values in reader.read_selected(section, &columns, live, 700).await.unwrap()
                    {
                        let super::Values { rows, arrays } = values.unwrap();
                        found.extend((0..rows).map(|row| shown(&arrays, row)));
                    }
                }
            }
            let mut live = std::collections::HashMap::<_, (usize, usize, usize)>::new();
            for row in (0..rows).filter(|row| row % 3 != 0) {
                let (all, wanted, _) = live.entry(shown(&arrays, row)).or_default();
                (*all, *wanted) = (*all + 1, *wanted + usize::from(meets(&row)));
            }
            found.iter().for_each(|row| live.get_mut(row).expect("no such row lives").2 += 1);
            assert!(live.values().all(|(all, wanted, read)| wanted <= read && read <= all), "{ty}");
        }
    }
    assert!(read_in_bundles > 100, "{read_in_bundles}");
}

/// The column as a scan gets it, and whether without the library.
async fn whole(columns: &Arc<[Column]>, array: &ArrayRef) -> (ArrayRef, bool) {
    let (lake, file) = lake_with(columns, vec![array.clone()]).await;
    let reader = lake.open_file(&file).await.unwrap();
    let joined = |all: Vec<ArrayRef>| {
        assert!(all[..all.len() - 1].iter().all(|it| it.len() == 700));
        arrow_select::concat::concat(&Vec::from_iter(all.iter().map(|it| &**it))).unwrap()
    };
    match reader.read_column(0.into(), 0, 700).await.unwrap() {
        WholeColumn::Plain(all) => (joined(all), false),
        WholeColumn::Wide(all) => (joined(all), true),
        WholeColumn::Coded(Coded { codes, greatest, meaning }) => {
            let codes = arrow_cast::cast(&codes, &arrow_schema::DataType::UInt32).unwrap();
            let codes =
                arrow_array::cast::as_primitive_array::<arrow_array::types::UInt32Type>(&codes);
            assert!(codes.iter().flatten().all(|code| code <= greatest));
            match meaning {
                Meaning::PlaceIn(values) => {
                    (arrow_select::take::take(&values, codes, None).unwrap(), true)
                }
                Meaning::AddedTo(least, ty) => {
                    assert_eq!(ty, columns[0].pg_type.arrow());
                    (
                        integers(
                            &columns[0].pg_type,
                            codes.iter().map(|it| Some(least + i128::from(it?))),
                        ),
                        true,
                    )
                }
            }
        }
    }
}

fn integers(ty: &PgType, all: impl Iterator<Item = Option<i128>>) -> ArrayRef {
    use arrow_array::{Decimal128Array, Int16Array, Int32Array, Int64Array};
    match ty.arrow().primitive_width() {
        Some(2) => Arc::new(Int16Array::from_iter(all.map(|it| Some(it? as i16)))),
        Some(4) => Arc::new(Int32Array::from_iter(all.map(|it| Some(it? as i32)))),
        Some(8) => Arc::new(Int64Array::from_iter(all.map(|it| Some(it? as i64)))),
        _ => Arc::new(Decimal128Array::from_iter(all).with_data_type(ty.arrow())),
    }
}

#[test]
fn a_column_read_into_codes_has_every_types_values() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for ty in scalar_types().into_iter().flat_map(|ty| [ty.array().unwrap(), ty]) {
        let columns: Arc<[Column]> = [Column::new(1, "own", ty.clone())].into();
        proptest!(ProptestConfig::with_cases(16), |(values in prop::collection::vec(values(&ty), 1..6))| {
            let array = ColumnBuilder::collect(&ty, &values).unwrap();
            prop_assert_eq!(&runtime.block_on(whole(&columns, &array)).0, &array);
        });
    }
}

#[tokio::test]
async fn a_column_read_into_codes_has_its_values_in_every_encoding_and_width() {
    use PgType::*;
    let types =
        [(Int2, 16), (Int4, 32), (Int8, 64), (Date, 26), (Timestamptz(None), 57), (Time(None), 35)];
    let types = types.into_iter().chain([(decimal(9, 2), 30), (decimal(18, 2), 60), (Text, 18)]);
    let (mut quick, mut all) = (0, 0);
    for (ty, bits) in
        types.flat_map(|(ty, bits_max)| (0..=bits_max).map(move |it| (ty.clone(), it)))
    {
        let random = &mut StdRng::seed_from_u64(all);
        let rows = *[1, 33, 2049, 25_000, 45_001].choose(random).unwrap();
        let (nulls, repeats) = [(0.0, 0.0), (0.0, 0.0), (0.001, 0.9), (0.5, 0.0), (0.97, 0.5)]
            [random.random_range(0..5)];
        let (least, mut last) = (if matches!(ty, Time(_)) { 0 } else { -(1i128 << bits) / 2 }, 0);
        let numbers = (0..rows).map(|row| {
            last = if random.random_bool(repeats) {
                last
            } else {
                random.random_range(0..1i128 << bits)
            };
            // A whole page may have no value.
            (!random.random_bool(nulls) && (nulls < 0.9 || row > 21_000 || row == 0))
                .then_some(least + last)
        });
        let array: ArrayRef = match ty {
            Text => Arc::new(arrow_array::StringViewArray::from_iter(
                numbers.map(|it| Some(format!("{:é>7}", it?))),
            )),
            _ => integers(&ty, numbers),
        };
        let (found, is_quick) = whole(&[Column::new(1, "own", ty.clone())].into(), &array).await;
        assert!(*found == *array, "{ty} of {bits} bits");
        (quick, all) = (quick + u64::from(is_quick), all + 1);
    }
    assert!(quick > all * 8 / 10, "{quick} of {all}");
}
