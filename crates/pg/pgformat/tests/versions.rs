//! What `Formats` says of each version of PostgreSQL, against that version's own headers and catalogs.

use std::io::Write;
use std::process::{Command, Stdio};

use node::genesis::{self, InitOptions};
use node::postgres::Postgres;
use pgformat::Version;
use pgformat::control::at;
use pgformat::heap::Layout;

const HEADERS: &str = "postgres.h access/clog.h access/heapam_xlog.h access/nbtxlog.h access/xact.h \
    access/xlog_internal.h catalog/pg_auth_members.h catalog/pg_control.h datatype/timestamp.h utils/acl.h";

#[test]
fn sizes_and_offsets_are_those_of_the_headers() {
    for version in Version::ALL {
        let formats = version.formats();
        let control = |field: &str| format!("offsetof(ControlFileData, {field})");
        let acl_item_bytes = if formats.acl_item == Layout::new(16, b'd') { 16 } else { 12 };
        let mut facts = vec![
            ("PG_MAJORVERSION_NUM".to_owned(), version.major() as usize),
            ("XLOG_PAGE_MAGIC".into(), formats.page_magic.into()),
            ("PG_CONTROL_VERSION".into(), formats.control_version as usize),
            (control("crc"), formats.control_checksum_at),
            (control("pg_control_version"), at::VERSION),
            (control("state"), at::STATE),
            (control("time"), at::TIME),
            (control("checkPoint"), at::CHECKPOINT_START),
            (control("checkPointCopy"), at::CHECKPOINT),
            (control("unloggedLSN"), at::UNLOGGED_LSN),
            (control("wal_level"), at::WAL_LEVEL),
            (control("MaxConnections"), at::LIMITS),
            (control("blcksz"), at::PAGE_BYTES),
            (control("relseg_size"), at::BLOCKS_PER_FILE),
            (control("xlog_blcksz"), at::LOG_PAGE_BYTES),
            (control("xlog_seg_size"), at::SEGMENT_BYTES),
            (control("data_checksum_version"), at::DATA_CHECKSUMS),
            ("sizeof(CheckPoint)".into(), 88),
            ("offsetof(CheckPoint, nextXid)".into(), 24),
            ("offsetof(CheckPoint, time)".into(), 64),
            ("offsetof(xl_clog_truncate, oldestXact)".into(), formats.clog_page_number_bytes),
            ("sizeof(xl_xact_stats_item)".into(), formats.statistics_item_bytes),
            ("offsetof(xl_xact_prepare, nsubxacts)".into(), 28),
            ("offsetof(xl_xact_prepare, gidlen)".into(), 54),
            ("sizeof(xl_xact_prepare)".into(), 72),
            ("sizeof(SharedInvalidationMessage)".into(), 16),
            ("offsetof(xl_btree_delete, nupdated)".into(), 6),
            ("sizeof(AclItem)".into(), acl_item_bytes),
            ("ACL_SELECT | ACL_EXECUTE | ACL_USAGE | ACL_CONNECT".into(), 0x982),
        ];
        if formats.checkpoint_has_wal_level {
            facts.push(("offsetof(CheckPoint, wal_level)".into(), 20));
        }
        let mut source =
            String::from_iter(HEADERS.split(' ').map(|it| format!("#include \"{it}\"\n")));
        for (expression, value) in facts {
            source += &format!("_Static_assert(({expression}) == {value}, \"{expression}\");\n");
        }
        for (name, is_defined) in [
            ("XLOG_CHECKPOINT_REDO", formats.has_checkpoint_redo),
            ("XLOG_HEAP2_PRUNE_ON_ACCESS", formats.has_one_prune_record),
            ("INTERVAL_NOT_FINITE", formats.has_infinite_intervals),
            ("Anum_pg_auth_members_inherit_option", formats.inherits_by_grant),
        ] {
            source += &format!(
                "#if defined({name}) != {}\n#error {name}\n#endif\n",
                u8::from(is_defined)
            );
        }
        let mut compiler = Postgres::with_version(version).unwrap().compiler();
        output(compiler.args(["-fsyntax-only", "-xc", "-"]), &source);
    }
}

#[test]
fn the_catalogs_have_the_columns_that_are_listed() {
    for version in Version::ALL {
        let options = InitOptions { version: Some(version), ..InitOptions::default() };
        let (postgres, root) =
            (Postgres::with_version(version).unwrap(), tempfile::tempdir().unwrap());
        let genesis = genesis::create("postgres", "unused", &options).unwrap();
        assert_eq!(Version::of(genesis.cluster_id()), Ok(version));
        genesis::unpack(&genesis, root.path()).unwrap();

        let listed = version.formats().catalog_columns;
        let ask = |line: &str| {
            format!(
                "COPY (SELECT attrelid::regclass || ' ' || string_agg(concat_ws(':', attname, attlen, attalign), ' ' \
                 ORDER BY attnum) FROM pg_attribute WHERE attnum > 0 AND attrelid = '{}'::regclass \
                 GROUP BY attrelid) TO STDOUT\n",
                line.split(' ').next().unwrap()
            )
        };
        let mut server = postgres.server_command("postgres");
        server.args(["--single", "-F", "-D"]).arg(root.path()).arg("postgres");
        let printed = output(&mut server, &String::from_iter(listed.lines().map(ask)));
        let found = printed.split("backend> ").skip(1).filter(|it| it.starts_with("pg_"));
        let found = String::from_iter(found);
        assert!(found == listed, "catalog/columns/{version}.txt should be:\n{found}");
    }
}

fn output(command: &mut Command, input: &str) -> String {
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "{command:?} failed");
    String::from_utf8(output.stdout).unwrap()
}
