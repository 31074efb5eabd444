import random
import unittest

from ledgerline._crc32c import crc32c


def bit_by_bit(data: bytes) -> int:
    state = 0xFFFFFFFF
    for byte in data:
        state ^= byte
        for _ in range(8):
            state = (state >> 1) ^ (0x82F63B78 if state & 1 else 0)
    return state ^ 0xFFFFFFFF


class Crc32cTest(unittest.TestCase):
    def test_folding_gives_the_sum_of_the_definition(self) -> None:
        self.assertEqual(crc32c(b"123456789"), 0xE3069283)
        draw = random.Random(1)
        for length in [*range(120), 1061, 1062, 2123, 40_001, 65_536]:
            for data in (draw.randbytes(length), bytes(length)):
                self.assertEqual(crc32c(data), bit_by_bit(data), length)
