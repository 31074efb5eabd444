"""Holds what the readers give against the model."""

from collections import Counter
from dataclasses import dataclass, field
from random import Random

from feeds import Feed
from model import ID, PART, Filter, Table
from readers import Read, Reader

type Tally = Counter[tuple[str, ...]]


@dataclass
class Judge:
    readers: dict[str, Reader]
    feeds: dict[str, Feed]
    outcomes: Counter[tuple[str, str]] = field(default_factory=Counter)
    """How often each reader was `right` or `wrong`, or `refused` as the manual says."""

    def examine(self, table: Table, random: Random, filters: int) -> None:
        """Reads one version whole, through filters, as a count and as the changes since an earlier one."""
        versions = list(table.versions)
        tags = {version: tag for tag, version in table.tags.items()}
        version = random.choice(random.choice([versions[-1:], versions[-1:], versions, list(tags) or versions]))
        drawn = [Filter.draw(random, table.versions[version].columns) for _ in range(filters)]
        counted = random.choice([Filter(), Filter.draw(random, [PART])])
        for name, reader in self.readers.items():
            asked = [(where, False) for where in drawn if all(map(reader.can_ask, where.terms))]
            for where, counts in [(Filter(), False), (counted, True), *asked]:
                read = Read(table, version, tags.get(version), where)
                try:
                    fault = self._miscount(reader, read) if counts else self._misread(reader, read)
                except Exception as error:
                    if reader.may_refuse(read, error):
                        self.outcomes[name, "refused"] += 1
                        break
                    fault = repr(error)
                self._note(name, fault, f"{table.name} at {version} where {where.sql('condition')}")
        if earlier := [before for before in versions if before < version][-8:]:
            self._follow(table, random.choice(earlier), version)

    def _misread(self, reader: Reader, read: Read) -> str:
        state = read.state
        unjudged = {
            repr(row[ID.serial])
            for row in state.rows
            if any(reader.has_own_rule(term, row) for term in read.where.terms)
        }
        expected = state.tally(state.cells(filter(read.where.holds, state.rows)))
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
        tallies = [last.tally(last.cells(state.rows)) for v, state in table.versions.items() if after <= v <= until]
        steps = list(zip(tallies, tallies[1:], strict=False))
        came: Tally = sum((new - old for old, new in steps), Counter())
        went: Tally = sum((old - new for old, new in steps), Counter())
        for name, feed in self.feeds.items():
            try:
                rows = feed(table.name, after, until, [*(column.name for column in last.columns), "_change_type"])
                new = last.tally(row[:-1] for row in rows if row[-1] in ("insert", "update_postimage"))
                old = last.tally(row[:-1] for row in rows if row[-1] in ("delete", "update_preimage"))
                fault = _difference(new, came) or _difference(old, went)
            except Exception as error:
                fault = repr(error)
            self._note(name, fault, f"{table.name} after {after} until {until}")

    def _note(self, name: str, fault: str, subject: str) -> None:
        self.outcomes[name, "wrong" if fault else "right"] += 1
        if fault:
            print(f"WRONG: {name}: {subject}: {fault}")


def _difference(found: Tally, expected: Tally) -> str:
    if found == expected:
        return ""
    extra, missing = list((found - expected).elements()), list((expected - found).elements())
    return f"{len(extra)} rows too many, such as {extra[:2]}; {len(missing)} missing, such as {missing[:2]}"
