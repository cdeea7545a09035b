"""The kit: one directory with the programs, the plan and the configuration, which every machine has at the same path."""

import json
import os
import shutil
import subprocess
from dataclasses import asdict, dataclass
from pathlib import Path

BUCKET, KEY = "lake", "dummy"
MASTER_PORT, FILER_PORT, VOLUME_PORT, S3_PORT, DELAYED_PORT = 7600, 7602, 7604, 7606, 7608


@dataclass
class Plan:
    """Which machine does what. A shard has one pageserver, and `children` are those that a split adds."""

    client: str
    primaries: list[str]
    safekeepers: list[str]
    pageservers: list[str]
    children: list[str]
    query: str
    store: str
    volumes: list[str]
    data: str
    options: list[str]

    def nodes(self, with_children: bool = True) -> dict[str, list[str]]:
        names = [(self.query, "query-1")]
        names += [(host, f"{role}-{n}") for n, host in enumerate(self.primaries, 1) for role in ("gateway", "primary")]
        names += [(host, f"safekeeper-{n}") for n, host in enumerate(self.safekeepers, 1)]
        pageservers = self.pageservers + self.children * with_children
        names += [(host, f"pageserver-{2 * n + 1}") for n, host in enumerate(pageservers)]
        return {host: [name for at, name in names if at == host] for host, _ in names}

    def s3_hosts(self, host: str) -> list[str]:
        """No one S3 gateway, or link, can pass a whole load. The first shard has no cores to spare for its own."""
        if host == self.pageservers[0]:
            return [self.store, *self.pageservers[1:]]
        return [host if host in [*self.pageservers, *self.children, self.query] else self.store]

    def environment(self, host: str) -> dict[str, str]:
        keys = {"AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": KEY, "AWS_SECRET_ACCESS_KEY": KEY}
        plain = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        return plain | keys | {"AWS_ENDPOINT": f"http://{host}:{DELAYED_PORT}", "AWS_ALLOW_HTTP": "true"}

    def home(self, host: str) -> Path:
        return Path(self.data, host)


def read_plan(kit: Path) -> Plan:
    return Plan(**json.loads((kit / "plan.json").read_text()))


def prepare(kit: Path, plan: Plan, program: Path, weed: Path, pg_config: str) -> None:
    """`before` is the deployment that is founded, and `after` the same with the children."""
    kit.mkdir(parents=True)
    (kit / "plan.json").write_text(json.dumps(asdict(plan), indent=1))
    keyed = {"name": KEY, "credentials": [{"accessKey": KEY, "secretKey": KEY}]}
    identities = [{**it, "actions": ["Admin"]} for it in (keyed, {"name": "anonymous"})]
    (kit / "s3.json").write_text(json.dumps({"identities": identities}))
    shutil.copy(program, kit / "tidemark")
    shutil.copy(weed, kit / "weed")
    here = Path(__file__).parent
    for script in [here / "run", *here.glob("*.py")]:
        shutil.copy(script, kit)
    headers = subprocess.check_output([pg_config, "--includedir-server"], text=True).strip()
    compiler = ["cc", "-O2", "-Wall", "-Werror", "-fno-strict-aliasing", "-shared", "-fPIC", "-isystem", headers]
    subprocess.run([*compiler, here / "pages.c", "-o", kit / "pages.so", "-lm"], check=True)
    for stage in ("before", "after"):
        if stage == "after":
            shutil.copytree(kit / "before", kit / stage)
        options = ["--store", f"s3://{BUCKET}/main", *plan.options]
        lines = [f"options = {json.dumps(options)}", f"data = {json.dumps(plan.data)}", "[machines]"]
        lines += [f'"{host}" = {json.dumps(names)}' for host, names in plan.nodes(stage == "after").items()]
        (kit / "layout.toml").write_text("\n".join(lines))
        command: list[str | Path] = [kit / "tidemark", "--dir", kit / stage, "deploy", "prepare", kit / "layout.toml"]
        # Each machine has an address of its own for the store.
        environment = {name: value for name, value in plan.environment("").items() if name != "AWS_ENDPOINT"}
        subprocess.run(command, env=environment, check=True, stdout=subprocess.DEVNULL)
