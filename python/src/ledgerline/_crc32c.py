"""CRC32C, which neither Python nor Arrow offers.

A sum does not change when a multiple of its polynomial is added to the message. So sparse multiples fold a long message
into a short one with a few shifts of one big integer, and only the last 27 bytes go through the usual table.
"""

_ONES = 0xFFFFFFFF

# The exponents of two multiples. Doubling all exponents of a multiple gives another.
_HALVING = (8491, 4158, 1796, 0)
_SHORT = (209, 144, 54, 39, 14, 0)


def _table_entry(byte: int) -> int:
    for _ in range(8):
        byte = (byte >> 1) ^ (0x82F63B78 if byte & 1 else 0)
    return byte


_TABLE = [_table_entry(byte) for byte in range(256)]


def crc32c(data: bytes | memoryview) -> int:
    if len(data) < 4:
        return _bytewise(data, _ONES) ^ _ONES
    message, bits = int.from_bytes(data, "little") ^ _ONES, 8 * len(data)
    for degree, *exponents in (_HALVING, _SHORT):
        while bits > degree:
            scale = 1 << (((bits - 1) // degree).bit_length() - 1)
            folded = min(bits - degree * scale, (degree - exponents[0]) * scale)
            head = message & ((1 << folded) - 1)
            message >>= folded
            bits -= folded
            for exponent in exponents:
                message ^= head << ((degree - exponent) * scale - folded)
    return _bytewise((message << (-bits % 8)).to_bytes((bits + 7) // 8, "little"), 0) ^ _ONES


def _bytewise(data: bytes | memoryview, state: int) -> int:
    for byte in data:
        state = _TABLE[(state ^ byte) & 0xFF] ^ (state >> 8)
    return state
