#!/bin/bash
# Bug: W123
# State: mended
# W123. docs/iceberg.md lists answers that are an engine's own rule. Each engine gives them on a table that it has written itself, with no cluster.
# If this fails, an engine has changed, and the page is out of date.
. "$(dirname "$0")/../lib.sh"
"$PY" - "$DIR" <<'PYTHON'
import sys
import duckdb, pyarrow
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.partitioning import UNPARTITIONED_PARTITION_SPEC
from pyiceberg.schema import Schema
from pyiceberg.table import CommitTableResponse, Table
from pyiceberg.table.metadata import new_table_metadata
from pyiceberg.table.sorting import UNSORTED_SORT_ORDER
from pyiceberg.table.update import update_table_metadata
from pyiceberg.types import DoubleType, LongType, NestedField

class InMemory(NoopCatalog):
    def commit_table(self, table: Table, requirements: tuple, updates: tuple) -> CommitTableResponse:
        return CommitTableResponse(metadata=update_table_metadata(table.metadata, updates), metadata_location="")

metadata = new_table_metadata(Schema(NestedField(1, "weight", DoubleType())), UNPARTITIONED_PARTITION_SPEC, UNSORTED_SORT_ORDER, f"file://{sys.argv[1]}/item", {})
item = Table(("item",), metadata, "", PyArrowFileIO(), InMemory("own"))
item.append(pyarrow.table({"weight": [float("nan")]}))
item.update_schema().add_column("kind", LongType()).commit()
item.append(pyarrow.table({"weight": [9.0], "kind": [1]}))
counts = [item.scan(row_filter=each).to_arrow().num_rows for each in ["weight > 5", "kind != 2", "kind NOT IN (2, 3)"]]
both = duckdb.sql("SELECT count(*) FROM (VALUES ('ab'::char(4)), ('ab  '::char(4))) it (queue) WHERE queue = 'ab' AND queue = 'ab  '").fetchall()
print(f"pyiceberg counts {counts}, where PostgreSQL has [2, 1, 1]. DuckDB counts {both}, where it has 2")
sys.exit(0 if (counts, both) == ([1, 2, 2], [(0,)]) else 10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
