"""The checksums between a data file's body and its footer. docs/data-files.md has the layout."""

import re
import struct

from ._crc32c import crc32c
from .errors import CorruptError

REMEDY = "Put the file back from a backup, or remove it with 'ledgerline commit'."

_BLOCK_BYTES = 64 << 10
_MARK = b"\xf5LLSUM\x01\x00"
_FIXED_BYTES = 8 + 4 + len(_MARK)
_TRAILER_BYTES = 8
_CLAIM_SEARCH_BYTES = 32 << 10
_CLAIM_KEY = "ledgerline.checksums"
_CLAIM = "crc32c:{:016x}:{:016x}"

BLANK_CLAIM = {_CLAIM_KEY: _CLAIM.format(0, 0)}


def with_checksums(parquet: memoryview) -> bytes:
    """Takes a Parquet file whose footer's last metadata entry is BLANK_CLAIM."""
    body = parquet[: _footer_start(parquet)]
    sums = _block_sums(body) + struct.pack("<q", len(body))
    added = len(sums) + 4 + len(_MARK)
    before, _, after = bytes(parquet[len(body) :]).rpartition(BLANK_CLAIM[_CLAIM_KEY].encode())
    rest = _MARK + before + _CLAIM.format(len(parquet) + added, len(body) + added).encode() + after
    return b"".join([body, sums, struct.pack("<I", crc32c(sums + rest)), rest])


def require_sound(file: memoryview, name: str) -> None:
    """A file that never had checksums passes."""
    if problem := _damage(file):
        raise CorruptError(f"{name} is damaged: {problem}. {REMEDY}")


def sum_of_tail(file: memoryview) -> int | None:
    """It covers the blocks' sums, and so stands for the whole file."""
    footer = _footer_start(file)
    return struct.unpack_from("<qI", file, footer - _FIXED_BYTES)[1] if _is_marked(file, footer) else None


def _damage(file: memoryview) -> str | None:
    footer = _footer_start(file)
    if not _is_marked(file, footer):
        return "its checksums are not where its footer says" if _is_claimed(file, footer) else None
    body_bytes, tail_sum = struct.unpack_from("<qI", file, footer - _FIXED_BYTES)
    sums = bytes(file[body_bytes : footer - _FIXED_BYTES])
    if crc32c(b"".join([sums, struct.pack("<q", body_bytes), file[footer - len(_MARK) :]])) != tail_sum:
        return "its footer does not match its checksum"
    return None if _block_sums(file[:body_bytes]) == sums else "its pages do not match their checksums"


def _block_sums(body: memoryview) -> bytes:
    return b"".join(struct.pack("<I", crc32c(body[at : at + _BLOCK_BYTES])) for at in range(0, len(body), _BLOCK_BYTES))


def _footer_start(file: memoryview) -> int:
    if len(file) < _TRAILER_BYTES or bytes(file[-4:]) != b"PAR1":
        return -1
    return len(file) - _TRAILER_BYTES - int.from_bytes(file[-_TRAILER_BYTES:-4], "little")


def _is_marked(file: memoryview, footer: int) -> bool:
    return footer >= _FIXED_BYTES and file[footer - len(_MARK) : footer] == _MARK


def _is_claimed(file: memoryview, footer: int) -> bool:
    """Some programs pass a file's metadata on to the files that they write. There the numbers do not fit."""
    _, key, rest = bytes(file[-_CLAIM_SEARCH_BYTES:]).rpartition(_CLAIM_KEY.encode())
    claim = re.search(rb"crc32c:([0-9a-f]{16}):([0-9a-f]{16})", rest)
    if not key or not claim or int(claim[1], 16) != len(file):
        return False
    return int(claim[2], 16) == footer or _is_marked(file, int(claim[2], 16))
