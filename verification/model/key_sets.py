"""A key set must plan the files that its list does, at every version that has its column."""

import json
from dataclasses import dataclass
from random import Random

from model import PART, Column, Table
from programs import Site
from values import literal


@dataclass(frozen=True)
class KeySet:
    site: Site
    serial: int
    id: str
    texts: tuple[str, ...]

    @staticmethod
    def send(site: Site, table: Table, column: Column, random: Random) -> "KeySet":
        values = [value for value in column.choices() if value is not None]
        texts = tuple(map(str, random.sample(values, 1 if column == PART else 2)))
        (made,) = site.call("POST", f"{table.name}/key-sets", "\n".join(map(json.dumps, texts)), column=column.name)
        return KeySet(site, column.serial, made["id"], texts)

    def fault(self, table: Table, version: int, column: Column) -> str:
        def planned(values: str) -> set[str]:
            where = f"{column.name} IN ({values})"
            lines = self.site.call("GET", f"{table.name}/files", version=version, where=where)
            return {line["add"]["path"] for line in lines if "add" in line}

        expected = planned(", ".join(literal("string", text, "condition") for text in self.texts))
        found = planned(f"KEY_SET('{self.id}')")
        return "" if found == expected else f"{len(found - expected)} files too many; {len(expected - found)} missing"
