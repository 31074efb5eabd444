"""What a table's log holds."""

from dataclasses import dataclass, field
from datetime import datetime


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
