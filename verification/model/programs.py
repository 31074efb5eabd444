"""The processes of a run: a coordinator, a worker, commands, and the engines' shells."""

import json
import os
import re
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.parse import urlencode
from urllib.request import Request, urlopen

PATIENCE_SECONDS = 180


class FailedError(Exception):
    """A program gave an error in place of an answer."""


class Site(ExitStack):
    """A coordinator on loopback, with its store in a folder. Closing it ends all that it has started."""

    def __init__(self, launcher: str, folder: Path) -> None:
        super().__init__()
        self.launcher = launcher
        self.folder = folder
        self.store = folder / "store"
        self.url = ""

    def start_coordinator(self) -> None:
        log = self.folder / "coordinator.log"
        output = self.enter_context(log.open("w"))
        options = [f"--store={self.store}", f"--local-dir={self.folder / 'local'}", "--listen=127.0.0.1:0"]
        process = self.start([self.launcher, "coordinator", "--memory=400MiB", *options], stdout=output, stderr=output)
        self.url = _await_match(process, log, r"(http://127\.0\.0\.1:\d+)\D")[1]

    def start_worker(self) -> None:
        log = self.folder / "worker.log"
        output = self.enter_context(log.open("w"))
        command = [self.launcher, "worker", f"--local-dir={self.folder / 'worker'}"]
        _await_match(self.start(command, stdout=output, stderr=output), log, "Taking tasks")

    def start(self, command: list[str], **streams: Any) -> subprocess.Popen[str]:
        process = subprocess.Popen(command, text=True, env=self._environment(), **streams)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def run(self, *arguments: object) -> str:
        command = [self.launcher, *map(str, arguments)]
        done = subprocess.run(
            command, capture_output=True, text=True, env=self._environment(), timeout=PATIENCE_SECONDS
        )
        if done.returncode:
            raise FailedError(f"{command[1:]} ended with {done.returncode}: {done.stderr}")
        return done.stdout

    def records(self, *arguments: object) -> list[dict[str, Any]]:
        return [json.loads(line, parse_float=str) for line in self.run(*arguments).split("\n") if line]

    def call(self, method: str, path: str, body: str = "", **options: object) -> list[dict[str, Any]]:
        """The path begins with a table's name."""
        request = Request(f"{self.url}/v1/tables/{path}?{urlencode(options)}", body.encode() or None, method=method)
        request.add_header("Ledgerline-Features", "deletion-vectors")
        try:
            with urlopen(request, timeout=PATIENCE_SECONDS) as reply:
                return [json.loads(line) for line in reply]
        except HTTPError as refusal:
            raise FailedError(refusal.read().decode()) from None

    def describe(self, table: str) -> dict[str, Any]:
        return self.call("GET", table)[0]

    def _environment(self) -> dict[str, str]:
        return os.environ | ({"LEDGERLINE_COORDINATOR": self.url} if self.url else {})


def _await_match(process: subprocess.Popen[str], log: Path, pattern: str) -> re.Match[str]:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (match := re.search(pattern, log.read_text())):
        if process.poll() is not None or time.monotonic() > deadline:
            raise FailedError(log.read_text())
        time.sleep(0.1)
    return match


class Shell:
    """A program that answers each line `["try", ...]` with `answer: VALUE` or `failure: TEXT`."""

    def __init__(self, site: Site, name: str, command: list[str]) -> None:
        self.log = site.folder / f"{name}.log"
        errors = site.enter_context(self.log.open("w"))
        self.process = site.start(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors)

    def ask(self, *request: object) -> str:
        print(json.dumps(["try", *request]), file=self.process.stdin, flush=True)
        for line in self.process.stdout or ():
            kind, _, text = line.partition(": ")
            if kind == "answer":
                return text
            if kind == "failure":
                raise FailedError(text)
        raise EOFError(self.log.read_text()[-4000:])
