//! The schemas and transactions under `bench/`, and how each is checked.

use anyhow::Result;

use crate::script::Script;

macro_rules! text {
    ($name:literal) => {
        include_str!(concat!("../../../../../../bench/", $name))
    };
}

pub struct Workload {
    pub name: &'static str,
    pub schema: &'static str,
    pub mix: Vec<Share>,
    /// One snapshot is held during each run.
    pub holds_a_snapshot: bool,
    /// Gives a number that grows by one with each transaction that [is counted](Share::is_counted).
    pub counter: &'static str,
    /// Gives no row.
    pub audit: &'static str,
}

pub struct Share {
    pub weight: u32,
    pub is_counted: bool,
    pub script: Script,
}

fn mix(counted: &[(u32, &'static str)], others: &[(u32, &'static str)]) -> Result<Vec<Share>> {
    let share = |(at, &(weight, text))| {
        Ok(Share { weight, is_counted: at < counted.len(), script: Script::parse(text)? })
    };
    counted.iter().chain(others).enumerate().map(share).collect()
}

pub fn kestrel() -> Result<Workload> {
    let queries = text!("kestrel/queries.sql");
    Ok(Workload {
        name: "kestrel",
        schema: concat!(
            text!("kestrel/schema.sql"),
            "ALTER TABLE booking ADD FOREIGN KEY (sailing_id) REFERENCES sailing,
                                 ADD FOREIGN KEY (customer_id) REFERENCES customer"
        ),
        mix: mix(
            &[(35, text!("kestrel/book.pgbench")), (15, text!("kestrel/book_stepwise.pgbench"))],
            &[
                (35, text!("kestrel/reprice.pgbench")),
                (5, text!("kestrel/reprice_hot.pgbench")),
                (10, text!("kestrel/cancel.pgbench")),
                (20, text!("kestrel/lookup.pgbench")),
            ],
        )?,
        holds_a_snapshot: true,
        counter: "SELECT count(*) FROM booking",
        audit: &queries[queries.find("-- audit").expect("the job has an audit")..],
    })
}

pub fn long() -> Result<Workload> {
    let mut workload = Workload { name: "long", holds_a_snapshot: false, ..kestrel()? };
    workload.mix.iter_mut().for_each(|share| share.weight *= 4);
    workload.mix.extend(mix(&[], &[(1, text!("long/report.pgbench"))])?);
    Ok(workload)
}

pub fn parents() -> Result<Workload> {
    Ok(Workload {
        name: "parents",
        schema: text!("parents/schema.sql"),
        mix: mix(
            &[(40, text!("parents/post.pgbench")), (40, text!("parents/note.pgbench"))],
            &[(20, text!("parents/balance.pgbench"))],
        )?,
        holds_a_snapshot: false,
        counter: "SELECT count(*) FROM entry",
        audit: text!("parents/audit.sql"),
    })
}

pub fn tpcc() -> Result<Workload> {
    Ok(Workload {
        name: "tpcc",
        schema: text!("tpcc/schema.sql"),
        mix: mix(
            &[(43, text!("tpcc/payment.pgbench"))],
            &[
                (45, text!("tpcc/new_order.pgbench")),
                (4, text!("tpcc/order_status.pgbench")),
                (4, text!("tpcc/delivery.pgbench")),
                (4, text!("tpcc/stock_level.pgbench")),
            ],
        )?,
        holds_a_snapshot: false,
        counter: "SELECT count(*) FROM history",
        audit: text!("tpcc/audit.sql"),
    })
}

pub fn hot_row() -> Result<Workload> {
    Ok(Workload {
        name: "hot_row",
        schema: text!("hot_row/schema.sql"),
        mix: mix(&[(1, text!("hot_row/bump.pgbench"))], &[])?,
        holds_a_snapshot: false,
        counter: "SELECT n FROM counter",
        audit: "SELECT FROM counter HAVING count(*) <> 1",
    })
}

#[test]
fn every_script_is_understood() {
    for workload in [kestrel, parents, tpcc, hot_row] {
        workload().unwrap();
    }
}
