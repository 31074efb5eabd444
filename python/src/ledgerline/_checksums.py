"""The checksums between a data file's body and its footer. docs/data-files.md has the layout."""

import re
import struct
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import batched
from typing import Protocol

from ._crc32c import all_match, crc32c
from .errors import CorruptError

REMEDY = "Put the file back from a backup, or remove it with 'ledgerline commit'."

BLOCK_BYTES = 64 << 10

_BLOCKS_AT_ONCE = 32
_MARK = b"\xf5LLSUM\x01\x00"
_FIXED_BYTES = 8 + 4 + len(_MARK)
_TRAILER_BYTES = 8
_CLAIM_SEARCH_BYTES = 32 << 10
_CLAIM_KEY = "ledgerline.checksums"
_CLAIM = "crc32c:{:016x}:{:016x}"

BLANK_CLAIM = {_CLAIM_KEY: _CLAIM.format(0, 0)}


class Bytes(Protocol):
    """A file, which need not be in memory."""

    def __len__(self) -> int: ...

    def __getitem__(self, part: slice, /) -> memoryview: ...


def with_checksums(parquet: memoryview) -> bytes:
    """Takes a Parquet file whose footer's last metadata entry is BLANK_CLAIM."""
    body = parquet[: footer_start(parquet)]
    sums = _block_sums(body) + struct.pack("<q", len(body))
    added = len(sums) + 4 + len(_MARK)
    before, _, after = bytes(parquet[len(body) :]).rpartition(BLANK_CLAIM[_CLAIM_KEY].encode())
    rest = _MARK + before + _CLAIM.format(len(parquet) + added, len(body) + added).encode() + after
    return b"".join([body, sums, struct.pack("<I", crc32c(sums + rest)), rest])


@dataclass(frozen=True)
class BlockSums:
    """The sums of a file's body, from a tail that has passed its own test."""

    name: str
    body_bytes: int
    sums: bytes

    def require_match(self, stretches: Iterable[tuple[int, memoryview]]) -> None:
        """Takes whole blocks, by where they start in the file. What lies after the body is passed over."""
        blocks = (
            (data[at : min(at + BLOCK_BYTES, self.body_bytes - start)], self._sum_at(start + at))
            for start, data in stretches
            for at in range(0, min(len(data), self.body_bytes - start), BLOCK_BYTES)
        )
        # A few at a time stay in the processor's cache.
        if not all(all_match(some) for some in batched(blocks, _BLOCKS_AT_ONCE)):
            raise damaged(self.name, "its pages do not match their checksums")

    def _sum_at(self, position: int) -> int:
        return int(struct.unpack_from("<I", self.sums, position // BLOCK_BYTES * 4)[0])


def block_sums_of(file: Bytes, name: str) -> BlockSums | None:
    """Tests the file's tail. None if it never had checksums."""
    footer = footer_start(file)
    if not _is_marked(file, footer):
        if _is_claimed(file, footer):
            raise damaged(name, "its checksums are not where its footer says")
        return None
    body_bytes, tail_sum = struct.unpack("<qI", file[footer - _FIXED_BYTES : footer - len(_MARK)])
    if body_bytes >= 0 and body_bytes + _added_bytes(body_bytes) == footer:
        sums = bytes(file[body_bytes : footer - _FIXED_BYTES])
        if crc32c(b"".join([sums, struct.pack("<q", body_bytes), file[footer - len(_MARK) :]])) == tail_sum:
            return BlockSums(name, body_bytes, sums)
    raise damaged(name, "its footer does not match its checksum")


def damaged(name: str, problem: str) -> CorruptError:
    return CorruptError(f"{name} is damaged: {problem}. {REMEDY}")


def sum_of_tail(file: Bytes) -> int | None:
    """It covers the blocks' sums, and so stands for the whole file."""
    footer = footer_start(file)
    end = footer - len(_MARK)
    return int.from_bytes(file[end - 4 : end], "little") if _is_marked(file, footer) else None


def tail_start(file: Bytes) -> int:
    """No later than the start of the sums, if the file has any, and of its footer."""
    footer = footer_start(file)
    return len(file) if footer < 0 else max(0, footer - _added_bytes(footer))


def _added_bytes(body_bytes: int) -> int:
    return -(-body_bytes // BLOCK_BYTES) * 4 + _FIXED_BYTES


def _block_sums(body: memoryview) -> bytes:
    return b"".join(struct.pack("<I", crc32c(body[at : at + BLOCK_BYTES])) for at in range(0, len(body), BLOCK_BYTES))


def footer_start(file: Bytes) -> int:
    if len(file) < _TRAILER_BYTES or bytes(file[-4:]) != b"PAR1":
        return -1
    return len(file) - _TRAILER_BYTES - int.from_bytes(file[-_TRAILER_BYTES:-4], "little")


def _is_marked(file: Bytes, footer: int) -> bool:
    return footer >= _FIXED_BYTES and file[footer - len(_MARK) : footer] == _MARK


def _is_claimed(file: Bytes, footer: int) -> bool:
    """Some programs pass a file's metadata on to the files that they write. There the numbers do not fit."""
    _, key, rest = bytes(file[-_CLAIM_SEARCH_BYTES:]).rpartition(_CLAIM_KEY.encode())
    claim = re.search(rb"crc32c:([0-9a-f]{16}):([0-9a-f]{16})", rest)
    if not key or not claim or int(claim[1], 16) != len(file):
        return False
    return int(claim[2], 16) == footer or _is_marked(file, int(claim[2], 16))
