"""CRC32C, which neither Python nor Arrow offers.

A sum does not change when a multiple of its polynomial is added to the message. So sparse multiples fold a long message
into a short one: first with Arrow's XOR of whole arrays, then with a few shifts of one big integer. Only the last 27
bytes go through the usual table.
"""

from collections.abc import Iterable

import pyarrow as pa
import pyarrow.compute as pc

_ONES = 0xFFFFFFFF

# The exponents of two multiples. Doubling all exponents of a multiple gives another.
_HALVING = (8491, 4158, 1796, 0)
_SHORT = (209, 144, 54, 39, 14, 0)
_FEWEST_FOLDED_WORDS = 1024
_XOR = pc.get_function("bit_wise_xor")


def _table_entry(byte: int) -> int:
    for _ in range(8):
        byte = (byte >> 1) ^ (0x82F63B78 if byte & 1 else 0)
    return byte


_TABLE = [_table_entry(byte) for byte in range(256)]


def crc32c(data: bytes | memoryview) -> int:
    if len(data) < 4:
        return _bytewise(data, _ONES) ^ _ONES
    message = bytearray(data)
    _invert_word(message, 0)
    return _remainder(message) ^ _ONES


def all_match(summed: Iterable[tuple[bytes | memoryview, int]]) -> bool:
    """Whether each message has the sum beside it. With its sum it is a multiple of the polynomial, and so are many."""
    joined = bytearray()
    for data, expected in summed:
        start = len(joined)
        joined += data
        joined += (expected ^ _ONES).to_bytes(4, "little")
        _invert_word(joined, start)
    return _remainder(joined) == 0


def _invert_word(message: bytearray, at: int) -> None:
    message[at : at + 4] = (int.from_bytes(message[at : at + 4], "little") ^ _ONES).to_bytes(4, "little")


def _folded(message: bytearray) -> bytearray:
    """Works in place, on words of 64 bits. The last bytes, which fill no word, stay as they are."""
    whole_words = len(message) // 8 * 8
    words = memoryview(message)[:whole_words].cast("Q")
    degree, *exponents = _HALVING
    while len(words) > degree + _FEWEST_FOLDED_WORDS:
        scale = 1 << (((len(words) - 1) // degree).bit_length() - 1)
        folded = min(len(words) - degree * scale, (degree - exponents[0]) * scale)
        head = _as_array(words[:folded])
        for exponent in exponents:
            into = words[(degree - exponent) * scale :][:folded]
            into[:] = memoryview(_XOR.call([head, _as_array(into)]).buffers()[1]).cast("Q")[:folded]
        words = words[folded:]
    return message[whole_words - words.nbytes :]


def _as_array(words: memoryview) -> pa.Array:
    return pa.Array.from_buffers(pa.uint64(), len(words), [None, pa.py_buffer(words)])


def _remainder(whole: bytearray) -> int:
    data = _folded(whole)
    message, bits = int.from_bytes(data, "little"), 8 * len(data)
    for degree, *exponents in (_HALVING, _SHORT):
        while bits > degree:
            scale = 1 << (((bits - 1) // degree).bit_length() - 1)
            folded = min(bits - degree * scale, (degree - exponents[0]) * scale)
            head = message & ((1 << folded) - 1)
            message >>= folded
            bits -= folded
            for exponent in exponents:
                message ^= head << ((degree - exponent) * scale - folded)
    return _bytewise((message << (-bits % 8)).to_bytes((bits + 7) // 8, "little"), 0)


def _bytewise(data: bytes | memoryview, state: int) -> int:
    for byte in data:
        state = _TABLE[(state ^ byte) & 0xFF] ^ (state >> 8)
    return state
