"""What each script says of itself in its head. See ../README.md."""

import os
import re
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

FOLDER = Path(__file__).resolve().parent.parent
REPOSITORY = FOLDER.parent.parent
KNOWN_ISSUES = ("README.md", "docs/known-issues.md")
FIELDS = {
    "Bug": r"\w+( \w+)*",
    "State": r"open|mended",
    "CI": r"yes|no\b.*",
    "Needs": r"Spark|PostgreSQL 17|release [0-9a-f]{7,}",
    "Cases": r".+",
    "Race": r".+",
}


@dataclass(frozen=True)
class Script:
    path: Path
    bugs: list[str]
    is_open: bool
    in_ci: bool
    needs_spark: bool
    needs_17: bool
    release: str | None
    cases: list[str]
    is_race: bool

    @property
    def name(self) -> str:
        return f"{self.path.parent.name}/{self.path.stem}"

    def needs_release(self, commit: str) -> bool:
        return self.release is not None and self.release[:7] == commit[:7]

    def answers_to(self, choice: str) -> bool:
        words = [*self.bugs, self.name, self.path.stem, self.path.parent.name, "open" if self.is_open else "mended"]
        if choice.removesuffix(".sh") in words or (choice == "ci" and self.in_ci) or self.needs_release(choice):
            return True
        return Path(choice).resolve() in (self.path, self.path.parent)


def read(path: Path) -> Script:
    head: dict[str, list[str]] = {field: [] for field in FIELDS}
    for field, value in re.findall(rf"(?m)^# ({'|'.join(FIELDS)}): *(.*?) *$", path.read_text()):
        if not re.fullmatch(FIELDS[field], value):
            sys.exit(f"{path}: `# {field}: {value}` must match {FIELDS[field]}")
        if head[field] and field != "Needs":
            sys.exit(f"{path}: `# {field}:` is there twice")
        head[field].append(value)
    return Script(
        path=path,
        bugs="".join(head["Bug"]).split(),
        is_open=head["State"] == ["open"],
        in_ci=head["CI"] in ([], ["yes"]),
        needs_spark="Spark" in head["Needs"],
        needs_17="PostgreSQL 17" in head["Needs"],
        release=next((it.split()[1] for it in head["Needs"] if it.startswith("release")), None),
        cases=[case.strip() for case in "".join(head["Cases"]).split(",")],
        is_race=bool(head["Race"]),
    )


def all_scripts() -> list[Script]:
    return [read(path) for path in sorted(FOLDER.glob("*/*.sh")) if path.parent.name != "lib"]


def chosen(choices: list[str]) -> list[Script]:
    scripts = all_scripts()
    for choice in choices:
        if not any(script.answers_to(choice) for script in scripts):
            sys.exit(f"{choice} names no script")
    return [script for script in scripts if any(map(script.answers_to, choices))]


def missing_includes(path: Path) -> Iterator[str]:
    """The shell goes on without a file that it was to source, and the script may then pass without a check."""
    for base, name in re.findall(r'(\$\(dirname "\$0"\)|\$HERE)/([\w./-]+)', path.read_text()):
        if not ((FOLDER if base == "$HERE" else path.parent) / name).exists():
            yield name


def mistakes(scripts: list[Script]) -> Iterator[str]:
    known = {word for page in KNOWN_ISSUES for word in re.findall(r"\w+", (REPOSITORY / page).read_text())}
    for script in scripts:
        if not os.access(script.path, os.X_OK):
            yield f"{script.name} is not executable. A file that scripts source belongs in lib/."
        yield from (f"{script.name} uses {name}, which does not exist." for name in missing_includes(script.path))
        if "${OLD:" in script.path.read_text() and not script.release:
            yield f"{script.name} uses OLD, and has no line `# Needs: release COMMIT`."
        if script.is_open and not script.bugs:
            yield f"{script.name} is open, and has no line `# Bug: ID`."
        if not script.in_ci and any(re.fullmatch(r"[LWS]\d+", bug) for bug in script.bugs):
            yield f"{script.name} is of a loss, a wrong answer or a hole, and may not say `# CI: no`."
        for bug in script.bugs:
            if script.is_open and bug not in known:
                yield f"{script.name}: {bug} is open, but not among the known issues of {KNOWN_ISSUES[0]}."
