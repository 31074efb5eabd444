"""A lazy pyarrow dataset over rows that are read a file at a time.

Arrow's own Parquet dataset would skip the checksums, know no physical names, and prune row groups wrongly beside a NaN.
So each data file appears to Arrow as an IPC file of its finished rows.
"""

import threading
from collections.abc import Callable

import pyarrow as pa
import pyarrow.dataset as ds
from pyarrow import fs

_HELD_FILES = 8


def lazy_dataset(schema: pa.Schema, count: int, read: Callable[[int], pa.Table]) -> ds.Dataset:
    names = [str(index) for index in range(count)]
    files = fs.PyFileSystem(_Files(read))
    return ds.FileSystemDataset.from_paths(names, schema=schema, format=ds.IpcFileFormat(), filesystem=files)


class _Files:
    """As much of a file system as a scan uses."""

    def __init__(self, read: Callable[[int], pa.Table]) -> None:
        self._read = read
        self._lock = threading.Lock()
        # A scan opens each file twice: for its schema, and then for its rows.
        self._opened_once: dict[str, pa.Buffer] = {}

    def get_type_name(self) -> str:
        return "ledgerline"

    def normalize_path(self, path: str) -> str:
        return path

    def open_input_file(self, path: str) -> pa.NativeFile:
        with self._lock:
            content = self._opened_once.pop(path, None)
        if content is None:
            rows, sink = self._read(int(path)), pa.BufferOutputStream()
            with pa.ipc.new_file(sink, rows.schema) as writer:
                writer.write_table(rows)
            content = sink.getvalue()
            with self._lock:
                self._opened_once[path] = content
                if len(self._opened_once) > _HELD_FILES:
                    del self._opened_once[next(iter(self._opened_once))]
        return pa.BufferReader(content)


fs.FileSystemHandler.register(_Files)
