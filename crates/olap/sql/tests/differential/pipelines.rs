//! Short pipelines of plain operators over three integer columns, with the order of the result
//! compared too. Few values, many nulls and constants invite a planner to believe too much.
//!
//! Each step gives the same rows whatever the order of its input: where ties would matter, all
//! three columns are keys.

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use testkit::differential::generate::seeds;
use testkit::differential::{Endpoint, difference};

use crate::engine::Engine;
use crate::{reference, run};

const TABLES: &str = "
    CREATE TABLE few AS SELECT nullif(i % 4, 3) a, nullif(i * 5 % 7, 6) b, nullif(i % 3, 2) c
        FROM generate_series(1, 9) i;
    CREATE TABLE more AS SELECT nullif(i * 7 % 11, 9) a, nullif(i % 5, 4) b, nullif(i * i % 13, 3) c
        FROM generate_series(1, 60) i;
    CREATE TABLE keyed (a int PRIMARY KEY, b int, c int);
    INSERT INTO keyed SELECT i * 17 % 41, nullif(i % 6, 2), i / 9 FROM generate_series(1, 40) i;
    ANALYZE few, more, keyed";

struct Draw(StdRng);

impl Draw {
    fn one(&mut self, of: &[&str]) -> String {
        of.choose(&mut self.0).unwrap().to_string()
    }

    fn below(&mut self, end: usize) -> usize {
        self.0.random_range(0..end)
    }

    fn columns(&mut self) -> [&'static str; 3] {
        let mut columns = ["a", "b", "c"];
        columns.shuffle(&mut self.0);
        columns
    }

    fn value(&mut self) -> String {
        self.one(&["a", "b", "c", "a", "b", "c", "0", "1", "NULL::int", "-a", "b + c", "c / 2"])
    }

    fn order(&mut self, columns: &[&str]) -> String {
        let directions = ["", "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"];
        let keys = columns.iter().map(|column| format!("{column}{}", self.one(&directions)));
        format!("ORDER BY {}", keys.collect::<Vec<_>>().join(", "))
    }

    fn total_order(&mut self) -> String {
        let columns = self.columns();
        self.order(&columns)
    }

    fn limit(&mut self) -> String {
        let (fetch, skip) = (1 + self.below(12), self.below(8));
        self.one(&[
            &format!("LIMIT {fetch}"),
            &format!("LIMIT {fetch} OFFSET {skip}"),
            &format!("OFFSET {skip}"),
        ])
    }

    fn table(&mut self) -> String {
        self.one(&["few", "more", "keyed"])
    }

    fn join(&mut self) -> String {
        self.one(&["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
    }

    fn test(&mut self) -> String {
        self.one(&["true", "a < 3", "b = 1", "c IS NULL", "a > 1 AND c > 0", "a = 2 OR b = 0"])
    }

    fn filtered(&mut self) -> String {
        format!("(SELECT * FROM {} WHERE {})", self.one(&["few", "keyed"]), self.test())
    }

    /// The three values in any order, under the usual names.
    fn list(&mut self, mut values: [&str; 3]) -> String {
        values.shuffle(&mut self.0);
        format!("({})::int a, ({})::int b, ({})::int c", values[0], values[1], values[2])
    }

    fn any_list(&mut self) -> String {
        let values = [self.value(), self.value(), self.value()];
        self.list(values.each_ref().map(String::as_str))
    }

    fn aggregate(&mut self) -> String {
        format!("{}({})", self.one(&["count", "sum", "min", "max"]), self.one(&["a", "b", "c"]))
    }

    fn window(&mut self) -> String {
        let [x, y, _] = self.columns();
        let partition =
            self.one(&["", "", &format!("PARTITION BY {x}"), &format!("PARTITION BY {y}, {x}")]);
        let (some, all, aggregate) = (self.order(&[y]), self.total_order(), self.aggregate());
        let frame = self.one(&[
            "2 PRECEDING",
            "BETWEEN 1 PRECEDING AND 1 FOLLOWING",
            "BETWEEN CURRENT ROW AND 2 FOLLOWING",
            "BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING",
            "BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING",
        ]);
        self.one(&[
            &format!("rank() OVER ({partition} {some})"),
            &format!("row_number() OVER ({partition} {all})"),
            &format!("lead({x}) OVER ({partition} {all})"),
            &format!("{aggregate} OVER ({partition})"),
            &format!("{aggregate} OVER ({partition} {some})"),
            &format!("{aggregate} OVER ({partition} {all} ROWS {frame})"),
            &format!("{aggregate} OVER ({partition} {all} ROWS {frame})"),
        ])
    }

    /// A query of three columns, which reads `@`.
    fn step(&mut self) -> String {
        let ([x, y, z], n) = (self.columns(), self.below(4));
        match self.below(19) {
            0 => {
                let test = self.one(&[&format!("= {n}"), &format!("> {n}"), "= b", "IS NULL"]);
                format!("SELECT * FROM @ WHERE {x} {test}")
            }
            1 => format!("SELECT {} FROM @", self.any_list()),
            2 | 3 => format!("SELECT * FROM @ {} {}", self.total_order(), self.limit()),
            4 => {
                let (order, limit) = (self.order(&[x]), self.limit());
                format!(
                    "SELECT {} FROM @ s {} {limit}",
                    self.list([x, x, "1"]),
                    order.replace("BY ", "BY s.")
                )
            }
            5 | 6 => {
                let window = self.window();
                format!("SELECT {} FROM @", self.list([x, y, &window]))
            }
            7 => {
                let (keys, aggregate) = (self.one(&["", "ROLLUP "]), self.aggregate());
                let second = self.one(&[y, &format!("grouping({x}, {y})")]);
                let list = self.list([x, &second, &aggregate]);
                format!("SELECT {list} FROM @ s GROUP BY {keys}(s.{x}, s.{y})")
            }
            8 => {
                let (first, group) = match self.0.random_bool(0.5) {
                    true => (x, format!("GROUP BY s.{x}")),
                    false => ("1", String::new()),
                };
                let second = self.one(&["count(*)", "2"]);
                let list = self.list([first, &second, &format!("count(DISTINCT {y})")]);
                format!("SELECT {list} FROM @ s {group}")
            }
            9 | 10 => {
                let operation = self.one(&[
                    "UNION ALL",
                    "UNION ALL",
                    "UNION ALL",
                    "UNION",
                    "INTERSECT ALL",
                    "EXCEPT ALL",
                ]);
                let (own, other) = (self.list([x, y, "1"]), self.any_list());
                format!("SELECT {own} FROM @ {operation} SELECT {other} FROM {}", self.table())
            }
            11 => {
                let join = self.join();
                let other = format!("SELECT {} FROM few", self.any_list());
                let list = self.list([&format!("s.{x}"), &format!("s.{y}"), "o.b"]);
                format!("SELECT {list} FROM @ s {join} ({other}) o ON s.{z} = o.a")
            }
            12 => self.one(&[
                &format!("SELECT DISTINCT ON ({x}) * FROM @ ORDER BY {x}, {y} DESC, {z}"),
                &format!("SELECT * FROM @ WHERE {x} IN (SELECT {y} FROM few)"),
                &format!("SELECT * FROM @ s WHERE NOT EXISTS (SELECT FROM few WHERE a > s.{x})"),
            ]),
            13 | 14 => {
                let [first, second] = [0; 2].map(|_| self.join());
                let [left, right] = [0; 2].map(|_| self.filtered());
                let key = self.one(&["s.a", "o.b", "o.c", "coalesce(o.b, 1)"]);
                let more = self.one(&[
                    "",
                    "AND p.b = s.b",
                    "AND p.c <> o.c",
                    "AND p.b = coalesce(p.c, s.a)",
                ]);
                let test = self.one(&[
                    "true",
                    "o.b > 0",
                    "p.c IS NULL",
                    "coalesce(p.c, s.a) = 1",
                    "s.a = 1",
                    "s.b = p.b OR o.c = 1",
                    "NOT (o.b = 1 AND s.a = 1)",
                    "EXISTS (SELECT FROM few WHERE b = o.b)",
                    "p.b NOT IN (SELECT b FROM keyed WHERE b > 3)",
                ]);
                format!(
                    "SELECT {} FROM @ s {first} {left} o ON s.{z} = o.a
                     {second} {right} p ON p.a = {key} {more} WHERE {test}",
                    self.list([&format!("s.{x}"), "o.b", "p.c"])
                )
            }
            15 => {
                let (aggregate, other) = (self.aggregate(), self.filtered());
                let more = self.one(&["", "AND b = s.b", "AND c < s.c", "AND s.a = 1"]);
                let value = format!("(SELECT {aggregate} FROM {other} o WHERE a = s.{z} {more})");
                format!("SELECT {} FROM @", self.list([x, y, &value]))
            }
            16 | 17 => {
                let (aggregate, join) = (self.aggregate(), self.join());
                let [first, second] = [0; 2].map(|_| self.test());
                format!(
                    "WITH w AS (SELECT {} FROM @ s GROUP BY s.{x}, s.{y}) SELECT p.a, q.b, q.c
                     FROM (SELECT * FROM w WHERE {first}) p
                     {join} (SELECT * FROM w WHERE {second}) q ON p.b = q.a",
                    self.list([x, y, &aggregate])
                )
            }
            _ => format!(
                "WITH RECURSIVE r AS (SELECT * FROM @ UNION SELECT {} FROM r) SELECT * FROM r",
                self.list([x, y, &format!("{z} / 2")])
            ),
        }
    }

    /// For us and for PostgreSQL, whose own planner errs on a `ROLLUP` over constants unless each
    /// step is materialized.
    fn pipeline(&mut self) -> [String; 2] {
        let table = self.table();
        let (mut nested, mut steps) = (format!("TABLE {table}"), format!("s0 AS (TABLE {table})"));
        let count = 1 + self.below(4);
        for number in 0..count {
            let step = self.step();
            let step = if step.contains("@ s ") { step } else { step.replace('@', "@ s") };
            nested = step.replace('@', &format!("({nested})"));
            steps += &format!(
                ", s{} AS MATERIALIZED ({})",
                number + 1,
                step.replace('@', &format!("s{number}"))
            );
        }
        let columns = self.columns();
        let shown = &columns[..3 - self.below(2) * self.below(3)];
        let limit = if self.0.random_bool(0.5) { self.limit() } else { String::new() };
        let last = format!("SELECT {} FROM @ s {} {limit}", shown.join(", "), self.order(shown));
        [
            last.replace('@', &format!("({nested})")),
            format!("WITH {steps} {}", last.replace('@', &format!("s{count}"))),
        ]
    }
}

#[test]
fn pipelines_get_postgresqls_rows_in_its_order() {
    run(async || {
        let server = reference().await;
        let admin = server.connect("postgres").await.unwrap();
        admin.batch_execute("CREATE DATABASE pipelines TEMPLATE template0").await.unwrap();
        let mut database = &server.connect("pipelines").await.unwrap();
        database.batch_execute(TABLES).await.unwrap();
        let mut engines = [
            Engine::with_threads(1, false),
            Engine::with_threads(3, false),
            Engine::with_threads(1, true),
            Engine::with_threads(4, true),
        ];
        for engine in &mut engines {
            engine.catch_up(database).await;
        }
        let mut differences = vec![];
        for seed in seeds(2000) {
            let [ours, theirs] = Draw(StdRng::seed_from_u64(seed)).pipeline();
            let engine = &mut engines[seed as usize % 4];
            let (expected, mut actual) =
                tokio::join!(database.ask(&theirs), testkit::patiently(&ours, engine.ask(&ours)));
            // The refusal of memory may come in a merge, which cannot spill again.
            if actual.code() == Some("53200") {
                actual = testkit::patiently(&ours, engines[1].ask(&ours)).await;
            }
            assert_eq!(expected.code(), None, "{theirs}: {expected:?}");
            differences.extend(difference(&format!("{ours} -- seed {seed}"), &expected, &actual));
        }
        let (count, first) = (differences.len(), &differences[..differences.len().min(10)]);
        assert!(count == 0, "{count} differences:\n{}", first.join("\n"));
        let spills = engines.each_ref().map(Engine::spills);
        println!("files spilled by each engine: {spills:?}");
        assert!(!spills[2..].contains(&0), "nothing was spilled");
    })
}
