"""A data file's keys, in the compact form of docs/actions.md. Arrow hashes all of a column's values at once."""

import base64
from collections.abc import Iterator, Sequence

import pyarrow as pa
import pyarrow.compute as pc

from ._schema import Column

MAX_FILE_KEYS = 10_000_000
_SLICE_ROWS = 1 << 16
_HASH_BYTES = 5
_HASHES_PER_STRING = 1 << 16


def keys(rows: pa.Table, columns: Sequence[Column]) -> dict[str, dict[str, list[str]]]:
    return {column.name: {"hashes": _strings(_hashes(rows[column.physical_name]))} for column in columns}


def _strings(hashes: pa.Array) -> list[str]:
    words = hashes.buffers()[1].to_pybytes()[: 8 * len(hashes)]
    packed = bytearray(_HASH_BYTES * len(hashes))
    for byte in range(_HASH_BYTES):
        packed[byte::_HASH_BYTES] = words[byte::8]
    step = _HASH_BYTES * _HASHES_PER_STRING
    return [base64.b64encode(packed[start : start + step]).decode() for start in range(0, len(packed), step)]


def _hashes(column: pa.ChunkedArray) -> pa.Array:
    values = _thinned(column)
    if pa.types.is_integer(values.type):
        states = values.cast(pa.int64()).view(pa.uint64())
    else:
        states = pa.chunked_array(_absorb(values.cast(pa.binary())), pa.uint64()).combine_chunks()
    return pc.shift_right(_mix(states), _word(64 - 8 * _HASH_BYTES))


def _thinned(column: pa.ChunkedArray) -> pa.Array:
    """Without nulls and most repeats. A slice's values fit the processor's cache, which is ten times as fast."""
    starts = range(0, len(column), _SLICE_ROWS)
    values = pa.concat_arrays([pc.unique(column[start : start + _SLICE_ROWS]) for start in starts]).drop_null()
    return pc.unique(values) if len(values) < 0.9 * len(column) else values


def _absorb(values: pa.Array) -> Iterator[pa.Array]:
    """Mixes each value into its length, a word at a time. The shortest come out first."""
    lengths = pc.binary_length(values)
    states = _mix(lengths.cast(pa.uint64()))
    padded = pc.binary_join_element_wise(values, bytes(7), b"")
    start = 0
    while len(states):
        ended = pc.less_equal(lengths, start)
        if ended.true_count:
            yield states.filter(ended)
            lengths, states, padded = (each.filter(pc.invert(ended)) for each in (lengths, states, padded))
        words = pc.binary_slice(padded, start, start + 8).cast(pa.binary(8)).view(pa.uint64())
        states = _mix(pc.bit_wise_xor(states, words))
        start += 8


def _mix(words: pa.Array) -> pa.Array:
    """One step of SplitMix64."""
    words = pc.add(words, _word(0x9E3779B97F4A7C15))
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)):
        words = pc.multiply(pc.bit_wise_xor(words, pc.shift_right(words, _word(shift))), _word(factor))
    return words


def _word(number: int) -> pa.Scalar:
    return pa.scalar(number, pa.uint64())
