"""A folder of data files: a directory, or a prefix on S3."""

import io
import os
import secrets
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Protocol

import pyarrow as pa
from pyarrow import fs

from .errors import BadRequestError, BusyError, ForbiddenError, LedgerlineError, NotFoundError

_ATTEMPTS = 3
_MARK_BYTES = 16
_MOST_FOLDER_RACES = 100
_S3_CLIENTS = 4
"""Each has 25 connections."""
_IN_PARTS_FROM_BYTES = 5 << 20
"""S3's least size of a part. pyarrow sends anything smaller in one request, whose status is its outcome."""

_clients: dict[tuple[object, ...], fs.S3FileSystem] = {}
_making_client: dict[int, threading.Lock] = {}


class OpenFile(Protocol):
    """Threads may share it."""

    size: int

    def read(self, wanted: range) -> memoryview | None:
        """Exactly those bytes, or None if the store's reply was cut off."""


class Folder(Protocol):
    """Raises OSError. `store_errors` gives that a code."""

    def open(self, path: str) -> OpenFile | None:
        """None if the store's reply was cut off."""

    def create(self, path: str, content: bytes) -> None:
        """The file is whole and durable on return, and never visible in part."""

    def exists(self, path: str) -> bool: ...

    def delete(self, path: str) -> None: ...


def is_remote(location: str) -> bool:
    return location.startswith("s3://")


def s3_settings() -> tuple[str | None, str | None, int]:
    """What a connection depends on. A forked process must not share any."""
    endpoint = os.environ.get("AWS_ENDPOINT_URL_S3") or os.environ.get("AWS_ENDPOINT_URL")
    region = os.environ.get("AWS_REGION") or os.environ.get("AWS_DEFAULT_REGION")
    return endpoint, region or ("us-east-1" if endpoint else None), os.getpid()


def open_folder(location: str) -> Folder:
    if is_remote(location):
        return _S3Folder(location.removeprefix("s3://").rstrip("/"))
    if not os.path.isdir(location):
        raise NotFoundError(
            f"The folder {location} is not on this machine. Mount the store at the same path as the coordinator has it."
        )
    return _Directory(Path(location))


@contextmanager
def store_errors(location: str) -> Iterator[None]:
    try:
        yield
    except OSError as failure:
        is_denied = isinstance(failure, PermissionError) or "ACCESS_DENIED" in str(failure)
        kind: type[LedgerlineError] = ForbiddenError if is_denied else BusyError
        raise kind(f"The store failed at {location}: {failure}") from failure


class _LocalFile:
    def __init__(self, path: str) -> None:
        self._file = pa.OSFile(path)
        self.size: int = self._file.size()

    def read(self, wanted: range) -> memoryview:
        found = memoryview(self._file.read_at(len(wanted), wanted.start))
        if len(found) < len(wanted):
            raise OSError("The file was cut short while it was read.")
        return found


def _create_in(folders: list[Path], path: Path) -> io.BufferedWriter:
    """Another process may remove one of the folders, being empty, between its making and the file's."""
    races = 0
    while True:
        try:
            for folder in folders:
                folder.mkdir(exist_ok=True)
            return path.open("xb")
        except FileNotFoundError:
            races += 1
            if races == _MOST_FOLDER_RACES:
                raise


class _Directory:
    def __init__(self, root: Path) -> None:
        self._root = root

    def open(self, path: str) -> OpenFile:
        return _LocalFile(os.path.join(self._root, path))

    def create(self, path: str, content: bytes) -> None:
        # From the table's folder down, which is never made anew here.
        folders = [self._root / each for each in reversed(Path(path).parents)]
        # Coordinators know this prefix, and remove what a dead writer leaves.
        temporary = folders[-1] / f".ledgerline-tmp-{secrets.token_hex(8)}"
        try:
            with _create_in(folders[1:], temporary) as file:
                file.write(content)
                file.flush()
                os.fsync(file.fileno())
            temporary.rename(self._root / path)
        finally:
            temporary.unlink(missing_ok=True)
        for folder in folders:
            descriptor = os.open(folder, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)

    def exists(self, path: str) -> bool:
        return (self._root / path).is_file()

    def delete(self, path: str) -> None:
        (self._root / path).unlink()


class _S3File:
    def __init__(self, file: pa.NativeFile) -> None:
        self._file = file
        self.size: int = file.size()

    def read(self, wanted: range) -> memoryview | None:
        content = memoryview(pa.allocate_buffer(len(wanted))).cast("B")
        # A reply without a body counts as all the bytes that were asked for, but overwrites none.
        mark = secrets.token_bytes(min(len(wanted), _MARK_BYTES))
        end = content[len(wanted) - len(mark) :]
        end[:] = mark
        count = self._file.get_stream(wanted.start, len(wanted)).readinto(content)
        return content if count == len(wanted) and (end != mark or not mark) else None


class _S3Folder:
    """pyarrow takes a reply that breaks off after its status line for a whole one, with no headers and no body."""

    def __init__(self, prefix: str) -> None:
        self._settings = s3_settings()
        self._s3 = _s3_client(*self._settings, 0)
        self._prefix = prefix

    def open(self, path: str) -> OpenFile | None:
        file = _s3_client(*self._settings, hash(path) % _S3_CLIENTS).open_input_file(f"{self._prefix}/{path}")
        return _S3File(file) if file.size() or file.metadata().get("ETag") else None

    def create(self, path: str, content: bytes) -> None:
        for variable in ("LEDGERLINE_S3_SSE", "LEDGERLINE_S3_SSE_KMS_KEY_ID"):
            if os.environ.get(variable, "").strip():
                raise BadRequestError(
                    f"{variable} is set, but pyarrow cannot ask S3 for encryption. Make it the bucket's default"
                    " and unset the variable here, or write with 'ledgerline append'."
                )
        name = f"{self._prefix}/{path}"
        for _ in range(_ATTEMPTS):
            with self._s3.open_output_stream(name, compression=None) as file:
                file.write(content)
            # S3 sends the status that ends an upload in parts before it knows the outcome.
            if len(content) < _IN_PARTS_FROM_BYTES or self._s3.get_file_info(name).size == len(content):
                return
        raise OSError(f"S3 did not keep the upload of {path}.")

    def exists(self, path: str) -> bool:
        return bool(self._s3.get_file_info(f"{self._prefix}/{path}").is_file)

    def delete(self, path: str) -> None:
        self._s3.delete_file(f"{self._prefix}/{path}")


def _s3_client(endpoint: str | None, region: str | None, process_id: int, number: int) -> fs.S3FileSystem:
    key = endpoint, region, process_id, number
    if key not in _clients:
        # Many threads come at once, and each client looks for credentials.
        with _making_client.setdefault(process_id, threading.Lock()):
            if key not in _clients:
                _clients[key] = fs.S3FileSystem(endpoint_override=endpoint, region=region, allow_delayed_open=True)
    return _clients[key]
