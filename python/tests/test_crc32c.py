import random
import unittest

from ledgerline._crc32c import all_match, crc32c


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
        for length in [*range(120), 1061, 1062, 2123, 40_001, 65_536, 76_129, 300_003]:
            for data in (draw.randbytes(length), bytes(length)):
                self.assertEqual(crc32c(data), bit_by_bit(data), length)

    def test_messages_match_together_only_if_each_has_its_own_sum(self) -> None:
        draw = random.Random(2)
        messages = [draw.randbytes(length) for length in (65_536, 65_536, 0, 1, 65_536, 999)]
        sums = [crc32c(message) for message in messages]
        self.assertTrue(all_match(zip(messages, sums, strict=True)))
        self.assertFalse(all_match(zip([messages[1], messages[0], *messages[2:]], sums, strict=True)))
        for at in range(len(sums)):
            self.assertFalse(all_match(zip(messages, [*sums[:at], sums[at] ^ 1, *sums[at + 1 :]], strict=True)))
