"""The UUID in a data file's name, which ties the file to its writer's entry. docs/data-files.md has the layout."""

import re
import struct
import uuid

from ._checksums import Bytes, damaged, sum_of_tail
from ._crc32c import crc32c

_NAME = re.compile(r"part-([0-9a-f]{8}-[0-9a-f]{4}-8[0-9a-f]{3}-[0-9a-f]{4}-[0-9a-f]{12})\.parquet\Z")


def identity(file: memoryview, modification_time: int) -> uuid.UUID:
    random = uuid.uuid4().int >> 64 & ~0xF000 | 0x8000
    return uuid.UUID(bytes=struct.pack(">QII", random, _seal(random, len(file), modification_time), sum_of_tail(file)))


def require_identity(file: Bytes, name: str, modification_time: int) -> None:
    """Takes a file of the committed size."""
    if named := _NAME.search(name):
        random, seal, tail_sum = struct.unpack(">QII", uuid.UUID(named[1]).bytes)
        if seal == _seal(random, len(file), modification_time) and tail_sum != sum_of_tail(file):
            raise damaged(name, "it is not the file that was committed")


def _seal(random: int, size: int, modification_time: int) -> int:
    return 0x8000_0000 | crc32c(struct.pack(">Qqq", random, size, modification_time)) >> 2
