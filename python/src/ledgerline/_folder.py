"""A folder of data files: a directory, or a prefix on S3."""

import functools
import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Protocol

import pyarrow as pa
from pyarrow import fs

from .errors import BadRequestError, BusyError, ForbiddenError, LedgerlineError, NotFoundError

_ATTEMPTS = 3
_MARK_BYTES = 16
_IN_PARTS_FROM_BYTES = 5 << 20
"""S3's least size of a part. pyarrow sends anything smaller in one request, whose status is its outcome."""


class Folder(Protocol):
    """Raises OSError. `store_errors` gives that a code."""

    def read(self, path: str) -> pa.Buffer: ...

    def create(self, path: str, content: bytes) -> None:
        """The file is whole and durable on return, and never visible in part."""

    def exists(self, path: str) -> bool: ...

    def delete(self, path: str) -> None: ...


def open_folder(location: str) -> Folder:
    if location.startswith("s3://"):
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


class _Directory:
    def __init__(self, root: Path) -> None:
        self._root = root

    def read(self, path: str) -> pa.Buffer:
        return pa.py_buffer((self._root / path).read_bytes())

    def create(self, path: str, content: bytes) -> None:
        # From the table's folder down, which is never made anew here.
        folders = [self._root / each for each in reversed(Path(path).parents)]
        for folder in folders[1:]:
            folder.mkdir(exist_ok=True)
        # Coordinators know this prefix, and remove what a dead writer leaves.
        temporary = folders[-1] / f".ledgerline-tmp-{secrets.token_hex(8)}"
        try:
            with temporary.open("xb") as file:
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


class _S3Folder:
    """pyarrow takes a reply that breaks off after its status line for a whole one, with no headers and no body."""

    def __init__(self, prefix: str) -> None:
        endpoint = os.environ.get("AWS_ENDPOINT_URL_S3") or os.environ.get("AWS_ENDPOINT_URL")
        region = os.environ.get("AWS_REGION") or os.environ.get("AWS_DEFAULT_REGION")
        self._s3 = _s3_client(endpoint, region or ("us-east-1" if endpoint else None), os.getpid())
        self._prefix = prefix

    def read(self, path: str) -> pa.Buffer:
        for _ in range(_ATTEMPTS):
            with self._s3.open_input_file(f"{self._prefix}/{path}") as file:
                content = pa.allocate_buffer(file.size())
                # A reply without a body counts as all the bytes that were asked for, but overwrites none.
                mark = secrets.token_bytes(min(content.size, _MARK_BYTES))
                end = memoryview(content).cast("B")[content.size - len(mark) :]
                end[:] = mark
                if file.readinto(content) == content.size and (end != mark if mark else file.metadata().get("ETag")):
                    return content
        raise OSError(f"S3's replies for {path} were cut off.")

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


@functools.cache
def _s3_client(endpoint: str | None, region: str | None, process_id: int) -> fs.S3FileSystem:
    """One for each process, since a forked one must not share connections."""
    return fs.S3FileSystem(endpoint_override=endpoint, region=region, allow_delayed_open=True)
