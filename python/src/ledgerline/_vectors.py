"""Decodes deletion vectors: Z85 text of a header and a Roaring bitmap in its portable format."""

import struct

import pyarrow as pa

_Z85 = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"
_DIGITS = {letter: digit for digit, letter in enumerate(_Z85)}
_HEADER_BYTES = 16
_COOKIE_WITH_RUNS = 12347
_FEWEST_WITH_OFFSETS = 4
_MOST_IN_ARRAY = 4096
_CONTAINER_BYTES = 8192


def deleted_mask(vector: str | None, rows: int) -> pa.BooleanArray:
    """Whether each of a file's rows is deleted."""
    bits = bytearray((rows // (8 * _CONTAINER_BYTES) + 1) * _CONTAINER_BYTES)
    for key, container in _containers(_from_z85(vector)[_HEADER_BYTES:]).items() if vector else ():
        bits[key * _CONTAINER_BYTES : (key + 1) * _CONTAINER_BYTES] = container
    return pa.Array.from_buffers(pa.bool_(), rows, [None, pa.py_buffer(bits)])


def _from_z85(text: str) -> bytes:
    words = bytearray()
    for start in range(0, len(text), 5):
        word = 0
        for letter in text[start : start + 5]:
            word = word * len(_Z85) + _DIGITS[letter]
        words += word.to_bytes(4, "big")
    return bytes(words)


def _containers(data: bytes) -> dict[int, bytes]:
    """The bits of each 65,536 positions, by the positions' high half."""
    cookie, last = struct.unpack_from("<HH", data)
    if cookie == _COOKIE_WITH_RUNS:
        count, at = last + 1, 4 + last // 8 + 1
        with_runs = int.from_bytes(data[4:at], "little")
    else:
        count, at, with_runs = struct.unpack_from("<I", data, 4)[0], 8, 0
    heads = struct.iter_unpack("<HH", data[at : at + 4 * count])
    at += (4 if cookie == _COOKIE_WITH_RUNS and count < _FEWEST_WITH_OFFSETS else 8) * count
    found = {}
    for number, (key, more) in enumerate(heads):
        if with_runs >> number & 1:
            end = at + 2 + 4 * struct.unpack_from("<H", data, at)[0]
            runs = struct.iter_unpack("<HH", data[at + 2 : end])
            bits = sum(((2 << further) - 1) << first for first, further in runs)
        elif more < _MOST_IN_ARRAY:
            end = at + 2 * (more + 1)
            bits = sum(1 << position for (position,) in struct.iter_unpack("<H", data[at:end]))
        else:
            end = at + _CONTAINER_BYTES
            bits = int.from_bytes(data[at:end], "little")
        found[key], at = bits.to_bytes(_CONTAINER_BYTES, "little"), end
    return found
