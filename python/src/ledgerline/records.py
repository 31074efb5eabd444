"""What a table's log holds, and what writes return."""

from dataclasses import dataclass, field
from datetime import datetime
from typing import Self


class Appended(int):
    """A version. If the append was skipped for its epoch, it is the table's newest."""

    skipped: bool

    def __new__(cls, version: int, skipped: bool = False) -> Self:
        appended = super().__new__(cls, version)
        appended.skipped = skipped
        return appended


@dataclass(frozen=True)
class Changed:
    """What a merge, overwrite, update or delete did. If it made no version, `version` is the one that it saw."""

    version: int
    inserted: int = 0
    updated: int = 0
    deleted: int = 0
    skipped: bool = False
    """Whether its epoch had been committed before."""


@dataclass(frozen=True)
class DataFile:
    """`path` lies under `root` if the file was imported, and otherwise under the table's location."""

    path: str
    size: int
    partition_values: dict[str, str | None]
    root: str | None = None
    stats: str | None = None
    """JSON text, so that every number stays exact. Only `Table.files` fills it in."""
    deletion_vector: str | None = None
    """The rows that a reader must skip, as the Z85 text of Delta Lake's inline vectors."""
    modification_time: int = field(default=0, compare=False)
    """Milliseconds since 1970, or 0 if unknown."""
    crc32c: int | None = field(default=None, compare=False)
    """Of the whole file, if its entry states one."""


@dataclass(frozen=True)
class Commit:
    """One version. `data_change` is false if it only rearranged rows."""

    version: int
    time: datetime
    operation: str
    author: str | None
    added: int
    removed: int
    data_change: bool
    replaced: int = 0
    """How many of its adds were of live paths."""
    merge_key: tuple[str, ...] | None = None


@dataclass(frozen=True)
class Change:
    """A version, with the files that it added and the paths that it removed."""

    commit: Commit
    adds: list[DataFile]
    removes: list[str]
