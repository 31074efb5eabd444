"""Sends requests to whichever coordinator answers, and tells a refusal from an unknown outcome."""

import contextlib
import http.client
import itertools
import json
import os
import random
import re
import ssl
import time
import urllib.parse
import uuid
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

from . import errors
from ._members import AVOID_HEADER, DIGEST_HEADER, ID_HEADER, Coordinator, others_in

# A coordinator that is silent for so long is left for the next. Each round doubles it, for work that is rightly slow.
_SILENCE_SECONDS = 5.0
_GATEWAY_STATUSES = (429, 502, 503, 504)
_WAITED_HEADER = "Ledgerline-Waited-Ms"


@dataclass(frozen=True)
class Request:
    method: str
    target: str
    body: bytes | None = None
    headers: dict[str, str] = field(default_factory=dict)
    is_write: bool = False
    wait_seconds: float = 0
    is_whole: Callable[[bytes], bool] = lambda body: True
    before_attempt: Callable[[], None] = lambda: None
    most_bytes: int | None = None
    """No more than this of a successful reply is read."""
    conflict_lasts: bool = False
    """Whether a conflict also holds for the copies whose replies were lost."""
    is_declined: Callable[["Reply"], bool] = lambda reply: False
    """Such a reply counts only if no other coordinator has a better one."""


@dataclass(frozen=True)
class Reply:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def json(self) -> Any:
        return json.loads(self.body)


class _Setback(Exception):
    """An attempt that is worth repeating."""

    def __init__(self, reason: str, *, may_have_landed: bool, pause_seconds: float = 0) -> None:
        super().__init__(reason)
        self.may_have_landed = may_have_landed
        self.pause_seconds = pause_seconds


class Transport:
    """Each attempt has a connection of its own, so threads and forked processes may share this."""

    def __init__(self, urls: Sequence[str], token: str | None, ca_cert: str | None, retry_seconds: float) -> None:
        self._arguments = (list(urls), token, ca_cert, retry_seconds)
        token = (token or os.environ.get("LEDGERLINE_TOKEN", "")).strip()
        ca_cert = ca_cert or os.environ.get("LEDGERLINE_CA_CERT") or None
        if not urls:
            raise errors.BadRequestError("Give the URL of at least one coordinator, such as http://127.0.0.1:7420.")
        if token and not re.fullmatch(r"[!-~]+", token):
            raise errors.BadRequestError("The token may hold only printable ASCII, without spaces.")
        self._given = [Coordinator(_coordinator(url)) for url in urls]
        self._coordinators = self._given
        self._digest: str | None = None
        self._credentials = {"Authorization": f"Bearer {token}"} if token else {}
        uses_tls = any(each.url.scheme == "https" for each in self._given)
        self._tls = ssl.create_default_context(cafile=ca_cert) if uses_tls else None
        self._retry_seconds = retry_seconds
        self._home = random.randrange(len(self._given))

    def __reduce__(self) -> tuple[Any, ...]:
        """A token from the environment stays out of the pickle."""
        return Transport, self._arguments

    def send(self, request: Request) -> Reply:
        """Every copy of a write has the same key. Once one may have landed, only success settles it."""
        headers = self._credentials | request.headers
        if request.is_write:
            headers["Idempotency-Key"] = str(uuid.uuid4())
        setbacks: list[_Setback] = []
        try:
            return self._repeat(request, headers, setbacks)
        except errors.LedgerlineError as failure:
            unsure = isinstance(failure, errors.InternalError) or any(each.may_have_landed for each in setbacks)
            is_settled = request.conflict_lasts and isinstance(failure, errors.ConflictError)
            if request.is_write and unsure and not is_settled:
                raise errors.OutcomeUnknownError(
                    f"The write may have landed. Look at the table's history before you repeat it. {failure}"
                ) from failure
            raise

    def _repeat(self, request: Request, headers: dict[str, str], setbacks: list[_Setback]) -> Reply:
        start = time.monotonic()
        deadline, declined = None, None
        coordinators = self._coordinators
        count = len(coordinators)
        silence_seconds = _SILENCE_SECONDS
        for attempt, index in enumerate(itertools.count(self._home), 1):
            request.before_attempt()
            coordinator = coordinators[index % count]
            url = coordinator.url
            if setbacks:
                headers = headers | {_WAITED_HEADER: str(int(1000 * (time.monotonic() - start)))}
            try:
                reply = self._ask(coordinator, request, headers, silence_seconds + request.wait_seconds)
                self._learn(coordinator, reply.headers.get(DIGEST_HEADER))
                if not request.is_declined(reply):
                    self._home = (index % count) + (AVOID_HEADER in reply.headers)
                    return reply
                declined = reply
            except _Setback as setback:
                setbacks.append(setback)
                deadline = deadline or time.monotonic() + self._retry_seconds
            if attempt % count == 0:
                if declined:
                    return declined
                if deadline and time.monotonic() >= deadline:
                    break
                silence_seconds = min(2 * silence_seconds, 600)
                time.sleep(setbacks[-1].pause_seconds + random.uniform(0, min(0.8, 0.1 * attempt / count)))
        raise errors.BusyError(f"No coordinator served the request. The last was {url.netloc}: {setbacks[-1]}")

    def _learn(self, source: Coordinator, digest: str | None) -> None:
        """The caller's request has succeeded, so nothing here may fail it."""
        if digest is not None and digest != self._digest:
            self._digest = digest
            with contextlib.suppress(_Setback, errors.LedgerlineError, ValueError, LookupError, TypeError):
                listing = self._ask(source, Request("GET", "/v1/members"), self._credentials, _SILENCE_SECONDS)
                self._coordinators = self._given + others_in(listing.json(), source, self._given)

    def _ask(self, coordinator: Coordinator, request: Request, headers: dict[str, str], seconds: float) -> Reply:
        """A learned address gets the token only once it has named itself as that member."""
        url, member = coordinator
        if member is None:
            return self._attempt(url, request, headers, seconds)
        try:
            found = self._attempt(url, Request("GET", "/health"), {}, _SILENCE_SECONDS).headers.get(ID_HEADER)
        except (_Setback, errors.LedgerlineError) as failure:
            raise _Setback(str(failure), may_have_landed=False) from failure
        if found != member:
            raise _Setback("another process has its address.", may_have_landed=False)
        try:
            return self._attempt(url, request, headers | {ID_HEADER: member}, seconds)
        except (errors.UnauthorizedError, errors.ForbiddenError) as refusal:
            raise _Setback(str(refusal), may_have_landed=False) from refusal

    def _attempt(
        self, url: urllib.parse.SplitResult, request: Request, headers: dict[str, str], timeout_seconds: float
    ) -> Reply:
        connection = (
            http.client.HTTPSConnection(url.netloc, timeout=_SILENCE_SECONDS, context=self._tls)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=_SILENCE_SECONDS)
        )
        connected = False
        try:
            connection.connect()
            connected = True
            connection.sock.settimeout(timeout_seconds)
            connection.request(request.method, url.path + request.target, request.body, headers)
            response = connection.getresponse()
            with response:
                body = response.read(request.most_bytes if response.status < 300 else None)
            if response.length and len(body) != request.most_bytes:
                raise http.client.IncompleteRead(body)
            reply = Reply(response.status, response.headers, body)
        except ssl.SSLCertVerificationError as refused:
            raise errors.UnauthorizedError(
                f"The certificate of {url.netloc} was refused: {refused.verify_message}. Set LEDGERLINE_CA_CERT."
            ) from refused
        except http.client.IncompleteRead as broken:
            raise _Setback("its reply was cut off.", may_have_landed=True) from broken
        except (OSError, http.client.HTTPException) as broken:
            raise _Setback(str(broken), may_have_landed=connected) from broken
        finally:
            connection.close()
        if reply.status >= 300:
            raise _failure(reply)
        if not request.is_whole(reply.body):
            raise _Setback("its reply was cut off.", may_have_landed=True)
        return reply


def is_json(body: bytes) -> bool:
    try:
        return isinstance(json.loads(body), dict)
    except ValueError:
        return False


def _failure(reply: Reply) -> Exception:
    problem = reply.json() if is_json(reply.body) else {}
    kind = errors.BY_CODE.get(str(problem.get("code")))
    if kind is None:
        # A proxy may have passed the request on, whatever it says.
        reason = f"The status {reply.status} came without any of Ledgerline's codes. Check the URL and any proxy."
        if reply.status in _GATEWAY_STATUSES:
            return _Setback(reason, may_have_landed=True)
        return errors.InternalError(reason)
    detail = problem.get("detail", kind.code)
    if kind in (errors.BusyError, errors.OutcomeUnknownError) and "position" not in problem:
        pause = reply.headers.get("Retry-After", "")
        return _Setback(
            detail,
            may_have_landed=kind is errors.OutcomeUnknownError,
            pause_seconds=min(int(pause), 10) if pause.isdecimal() else 0,
        )
    return kind(detail)


def _coordinator(text: str) -> urllib.parse.SplitResult:
    try:
        url = urllib.parse.urlsplit(text.strip().rstrip("/"))
        if url.scheme in ("http", "https") and url.hostname and url.port != 0 and "@" not in url.netloc:
            return url
    except ValueError:
        pass
    raise errors.BadRequestError("A coordinator's URL must look like http://127.0.0.1:7420, with no user or password.")
