"""What `--snapshots` adds: other engines that read several tables at one position, fresh or at a cut."""

import contextlib
from collections.abc import Iterator
from typing import Any

import duckdb
from clients import BASE, OUTSIDE, OUTSIDE_COLUMNS, Client, attach, open_catalog, position
from cluster import History, now

WAYS = [("duckdb", "postgres"), ("duckdb", "postgres@now"), ("pyiceberg", "postgres@now"), ("duckdb", "postgres@cut")]


class Engine:
    """A DuckDB that is attached to `postgres` stays so, with whatever it has cached. Other warehouses are opened anew."""

    def __init__(self, plan: dict[str, Any], history: History, engine: str, warehouse: str, catalog: str) -> None:
        self.plan, self.history, self.engine, self.warehouse, self.catalog = plan, history, engine, warehouse, catalog
        self.duck: Any = None

    @contextlib.contextmanager
    def request(self, parts: list[str]) -> Iterator[dict[str, Any]]:
        mode = "cut" if self.warehouse.endswith("@cut") else "latest"
        event = {"via": f"{self.engine} {self.warehouse}", "mode": mode, "parts": parts, "promise": 270, "t0": now()}
        try:
            yield event
        except Exception as error:  # noqa: BLE001 (the engines share no class of errors)
            event.update(error="outside", message=f"{type(error).__name__}: {error}"[:400])
        self.history.add("read", **event)
        if self.duck and ("error" in event or self.warehouse != "postgres"):
            self.duck.close()
            self.duck = None

    def read(self, parts: list[str], as_block: bool) -> dict[str, Any]:
        selects = [f"SELECT '{part}', {OUTSIDE[part]}" for part in parts]
        with self.request(parts) as event:
            if not self.duck:
                self.duck = duckdb.connect(config={"threads": 2})
                if self.engine == "duckdb":
                    attach(self.duck, self.plan, self.catalog, self.warehouse)
            if self.engine == "pyiceberg":
                lake = open_catalog(self.plan, self.catalog, self.warehouse)
                tables = {part: lake.load_table(f"public.{part}") for part in parts}
                for part, table in tables.items():
                    self.duck.register(part, table.scan(selected_fields=OUTSIDE_COLUMNS.get(part, ("*",))).to_arrow())
                event["named"] = sorted({position(it.current_snapshot().summary["tidemark.lsn"]) for it in tables.values()})
            statements = ["BEGIN", *selects, "COMMIT"] if as_block else [" UNION ALL ".join(selects)]
            answers = [self.duck.execute(statement).fetchall() for statement in statements]
            event["rows"] = [row for rows in (answers[1:-1] if as_block else answers) for row in rows]
        return event


def snapshot_readers(plan: dict[str, Any]) -> tuple[int, list[Any]]:
    def reader(engine: str, warehouse: str, catalog: str) -> Any:
        def read(client: Client) -> None:
            if not hasattr(client, "engine"):
                client.engine = Engine(plan, client.history, engine, warehouse, catalog)
            parts = client.random.choice([["lane", "queue"], ["lane", "slot"], ["lane", "shape"], ["lane", "bulk"], BASE])
            client.engine.read(client.random.sample(parts, len(parts)), client.random.random() < 0.3)

        return read

    catalogs = plan["catalogs"]
    return 420, [(reader(*way, catalogs[i % len(catalogs)]), plan["queries"][0], 1) for i, way in enumerate(WAYS)]


def read_in_every_way(run: Any) -> None:
    """Under faults an engine may get errors. After them it may not."""
    for way in WAYS:
        event = Engine(run.plan, run.history, *way, run.plan["catalogs"][0]).read([*BASE, "shape", "bulk"], False)
        run.history.probe(270, f"the error of {event['via']}, with no fault", event.get("message"), None)
