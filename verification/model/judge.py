"""Holds what the readers give against the model."""

import re
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise
from random import Random

from feeds import Feed
from key_sets import KeySet
from model import ID, PART, Column, Filter, State, Table
from programs import Site
from readers import Read, Reader

type Tally = Counter[tuple[str, ...]]

KEY_SETS = "key-sets"
QUICK_READERS = ("python", "spark", "trino")
"""These need no new process for a read."""


@dataclass
class Judge:
    site: Site
    readers: dict[str, Reader]
    feeds: dict[str, Feed]
    key_sets: list[KeySet] = field(default_factory=list)
    outcomes: Counter[tuple[str, str]] = field(default_factory=Counter)
    """How often each reader was `right` or `wrong`, or `refused` as the manual says."""

    def examine(self, table: Table, random: Random, filters: int) -> None:
        """Reads one version whole, through filters, as a count and as the changes since an earlier one."""
        versions = list(table.versions)
        tags = {version: tag for tag, version in table.tags.items()}
        version = random.choice(random.choice([versions[-1:], versions[-1:], versions, list(tags) or versions]))
        drawn = [Filter.draw(random, table.versions[version].columns) for _ in range(filters)]
        counted = random.choice([Filter(), Filter.draw(random, [PART])])
        for name in self.readers:
            reads = [Read(table, version, tags.get(version), where) for where in (Filter(), counted, *drawn)]
            if self._ask(name, reads[0]):
                for read in reads[1:]:
                    self._ask(name, read, counts=read is reads[1])
        if earlier := [before for before in versions if before < version][-8:]:
            self._follow(table, random.choice(earlier), version)
        self._plan(table, version)

    def glance(self, table: Table, columns: Sequence[Column], random: Random, filters: int) -> None:
        """Reads the newest version whole, and through filters and key sets on the columns that a step was about."""
        drawn = [Filter.draw(random, columns) for _ in range(filters)] if columns else []
        for name in (name for name in QUICK_READERS if name in self.readers):
            for where in (Filter(), *drawn):
                self._ask(name, Read(table, max(table.versions), None, where))
        if drawn:
            kept = random.sample(self.key_sets, min(len(self.key_sets), 2 * filters))
            self.key_sets = kept + [KeySet.send(self.site, table, each.terms[0].column, random) for each in drawn]
            for version in list(table.versions)[-2:]:
                self._plan(table, version)

    def look_back(self, table: Table) -> None:
        """Reads every version whole, by the readers that have another way to distant ones."""
        for name in (name for name in ("pyiceberg", "snapshots") if name in self.readers):
            for version in table.versions:
                self._ask(name, Read(table, version, None, Filter()))

    def begin_history(self, table: Table, random: Random) -> None:
        """Nothing from before a table's first version may be served, as it might be after a recovery."""
        self.key_sets = []
        first = min(table.versions)
        for gone in sorted({first - 1, random.randrange(first)}) if first else ():
            read = Read(Table(table.name, {gone: table.newest} | table.versions), gone, None, Filter())
            for name in (name for name in QUICK_READERS if name in self.readers):
                self._note(name, _unless_gone(partial(self.readers[name].rows, read)), f"{table.name} at {gone}")
            for name, feed in self.feeds.items() if gone + 1 not in table.erasures else ():
                fault = _unless_gone(partial(feed, table.name, gone, first, read.names))
                self._note(name, fault, f"{table.name} after {gone}")

    def _ask(self, name: str, read: Read, counts: bool = False) -> bool:
        """False if the reader could not be asked, or refused."""
        reader = self.readers[name]
        if not reader.can_read(read):
            return False
        try:
            fault = self._miscount(reader, read) if counts else self._misread(reader, read)
        except Exception as error:
            if reader.may_refuse(read, error):
                self.outcomes[name, "refused"] += 1
                return False
            fault = repr(error)
        self._note(name, fault, f"{read.table.name} at {read.version} where {read.where.sql('condition')}")
        return True

    def _plan(self, table: Table, version: int) -> None:
        for column in table.versions[version].columns:
            for keys in (keys for keys in self.key_sets if keys.serial == column.serial):
                subject = f"{table.name} at {version} where the {column.kind} {column.name} is in {keys.texts}"
                self._note(KEY_SETS, keys.fault(table, version, column), subject)

    def _misread(self, reader: Reader, read: Read) -> str:
        state = read.state
        unjudged = {
            repr(row[ID.serial])
            for row in state.rows
            if any(reader.has_own_rule(term, row) for term in read.where.terms)
        }
        expected = state.tally(state.cells(row for row in state.rows if read.where.holds(row, reader.orders_zeros)))
        found = state.tally(reader.rows(read))
        return _difference(*(Counter({r: n for r, n in t.items() if r[0] not in unjudged}) for t in (found, expected)))

    def _miscount(self, reader: Reader, read: Read) -> str:
        rows = read.state.rows
        unjudged = [row for row in rows if any(reader.has_own_rule(term, row) for term in read.where.terms)]
        least = sum(map(read.where.holds, rows)) - sum(map(read.where.holds, unjudged))
        count = reader.count(read)
        return "" if least <= count <= least + len(unjudged) else f"counted {count} rows, and not {least}"

    def _follow(self, table: Table, after: int, until: int) -> None:
        """The feed must give exactly the rows by which each version differs from the one before."""
        last = table.versions[until]
        expected = Counter(_changes(table, after, until))
        names = [*(column.name for column in last.columns), "_commit_version", "_change_type"]
        for name, feed in self.feeds.items():
            try:
                rows = feed(table.name, after, until, names)
                fault = _difference(Counter((str(row[-2]), row[-1], *last.texts(row[:-2])) for row in rows), expected)
            except Exception as error:
                fault = repr(error)
            self._note(name, fault, f"{table.name} after {after} until {until}")

    def _note(self, name: str, fault: str, subject: str) -> None:
        self.outcomes[name, "wrong" if fault else "right"] += 1
        if fault:
            print(f"WRONG: {name}: {subject}: {fault}")


def _changes(table: Table, after: int, until: int) -> Iterator[tuple[str, ...]]:
    last = table.versions[until]

    def by_id(state: State) -> dict[str, tuple[str, ...]]:
        return {texts[0]: texts for texts in map(last.texts, last.cells(state.rows))}

    for before, version in pairwise(v for v in table.versions if after <= v <= until):
        old, new = by_id(table.versions[before]), by_id(table.versions[version])
        for key in sorted(old.keys() | new.keys()):
            is_update = key in old and key in new and version not in table.restores
            if key in old and old[key] != new.get(key):
                yield str(version), "update_preimage" if is_update else "delete", *old[key]
            if key in new and new[key] != old.get(key):
                yield str(version), "update_postimage" if is_update else "insert", *new[key]


def _unless_gone(ask: Callable[[], Sequence[object]]) -> str:
    try:
        return f"gave {len(ask())} rows for a version that is gone"
    except Exception as error:
        return "" if re.search("older than the table|has expired", str(error)) else repr(error)


def _difference(found: Tally, expected: Tally) -> str:
    if found == expected:
        return ""
    extra, missing = list((found - expected).elements()), list((expected - found).elements())
    return f"{len(extra)} rows too many, such as {extra[:2]}; {len(missing)} missing, such as {missing[:2]}"
