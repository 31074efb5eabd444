"""Real coordinators and MinIO on loopback, and a proxy that damages replies. LEDGERLINE names the launcher."""

import contextlib
import http.client
import http.server
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
import urllib.request
import uuid
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from typing import IO, Any, ClassVar
from unittest import mock

import pyarrow as pa

import ledgerline

LAUNCHER = os.environ["LEDGERLINE"]
TOKENS = {role: f"{role}-{uuid.uuid4().hex}" for role in ("admin", "write", "read")}
TEAM_TOKEN = f"team-{uuid.uuid4().hex}"

for _name in [name for name in os.environ if name.startswith(("AWS_", "MINIO_", "LEDGERLINE_"))]:
    del os.environ[_name]
os.environ.update(AWS_EC2_METADATA_DISABLED="true", LEDGERLINE_TOKEN=TOKENS["admin"], no_proxy="127.0.0.1")


def silence(seconds: float) -> Any:
    """A context in which clients wait so long for a coordinator."""
    return mock.patch("ledgerline._transport._SILENCE_SECONDS", seconds)


def eventually(holds: Callable[[], object], seconds: float = 120) -> None:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            raise AssertionError(f"It did not hold within {seconds} s")
        time.sleep(0.02)


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


class Cluster(unittest.TestCase):
    """Each class has a store and a coordinator of its own."""

    on_s3 = False
    folder: ClassVar[Path]
    store: ClassVar[str]
    url: ClassVar[str]
    client: ClassVar[ledgerline.Client]

    @classmethod
    def setUpClass(cls) -> None:
        # Tests count attempts, and a slow machine must add none.
        cls.enterClassContext(silence(300))
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        lines = [f"{role} {token}\n" for role, token in TOKENS.items()]
        (cls.folder / "tokens").write_text("".join([*lines, f"write {TEAM_TOKEN} name=team tables=team.*\n"]))
        cls.store = cls._start_minio() if cls.on_s3 else str(cls.folder / "store")
        _, cls.url = cls.start_coordinator()
        cls.client = ledgerline.connect(cls.url)

    @classmethod
    def _start(cls, *command: str, errors: IO[str] | None = None, **environment: str) -> subprocess.Popen[str]:
        process = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=errors, text=True, env=os.environ | environment
        )
        cls.enterClassContext(process)
        cls.addClassCleanup(process.kill)
        return process

    @classmethod
    def _start_minio(cls) -> str:
        if not shutil.which("minio"):
            raise unittest.SkipTest("minio is not on the PATH")
        address, secret = f"127.0.0.1:{free_port()}", uuid.uuid4().hex
        (cls.folder / "minio/bucket").mkdir(parents=True)
        settings = {"MINIO_BROWSER": "off", "MINIO_UPDATE": "off", "MINIO_CALLHOME_ENABLE": "off"}
        command = f"minio server --quiet --address={address} --certs-dir={cls.folder}/certs {cls.folder}/minio"
        process = cls._start(*command.split(), MINIO_ROOT_USER="tester", MINIO_ROOT_PASSWORD=secret, **settings)
        os.environ.update(
            AWS_ENDPOINT_URL=f"http://{address}", AWS_ACCESS_KEY_ID="tester", AWS_SECRET_ACCESS_KEY=secret
        )
        while process.poll() is None:
            try:
                urllib.request.urlopen(f"http://{address}/minio/health/cluster").close()
                return "s3://bucket/a store"
            except OSError:
                time.sleep(0.1)
        raise AssertionError("MinIO did not start")

    @classmethod
    def start_coordinator(cls) -> tuple[subprocess.Popen[str], str]:
        local = tempfile.mkdtemp(dir=cls.folder)
        options = f"--local-dir={local} --listen=127.0.0.1:{free_port()} --token-file={cls.folder}/tokens"
        process = cls._start(LAUNCHER, "coordinator", "--store", cls.store, "--memory=384m", *options.split())
        assert process.stdout
        return process, next(line for line in process.stdout if "Serving at" in line).split()[-1]

    @classmethod
    def start_worker(cls, urls: str | None = None) -> subprocess.Popen[str]:
        """Returns once it has started. It may take a moment more to be heard of."""
        local = Path(tempfile.mkdtemp(dir=cls.folder))
        command = (LAUNCHER, "worker", "--coordinator", urls or cls.url, f"--local-dir={local}/disk")
        log = cls.enterClassContext((local / "log").open("w"))
        process = cls._start(*command, errors=log, LEDGERLINE_TOKEN=TOKENS["write"])
        cls.addClassCleanup(lambda: sys.stderr.write((local / "log").read_text()))
        eventually(lambda: "Taking tasks" in (local / "log").read_text())
        return process

    def command(self, *arguments: str) -> str:
        done = subprocess.run([LAUNCHER, *arguments, "--coordinator", self.url], capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        return done.stdout

    def http(self, method: str, route: str, *lines: object) -> Any:
        content = "\n".join(map(json.dumps, lines)).encode() or None
        headers = {"Authorization": f"Bearer {TOKENS['admin']}"}
        request = urllib.request.Request(f"{self.url}/v1/tables/{route}", content, headers, method=method)
        with urllib.request.urlopen(request) as reply:
            return json.loads((reply.read().splitlines() or [b"null"])[-1])

    def new_table(self, schema: pa.Schema | list[dict[str, Any]], *partition_by: str) -> ledgerline.Table:
        name = f"t{uuid.uuid4().hex}"
        if isinstance(schema, pa.Schema):
            return self.client.create_table(name, schema, partition_by)
        self.http("PUT", name, {"schema": schema, "partitionBy": partition_by})
        return self.client.table(name)

    def location(self, table: ledgerline.Table) -> Path:
        return Path(self.http("GET", table.name)["location"])

    def proxy(self, upstream: str, route: str, damage: Callable[[bytes], bytes | None]) -> str:
        """Passes requests on. Replies to `route` go through `damage`, and are lost if that gives None."""

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                connection = http.client.HTTPConnection(upstream.removeprefix("http://"))
                headers = {name: value for name, value in self.headers.items() if name != "Host"}
                try:
                    content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                    connection.request(self.command, self.path, content or None, headers)
                    reply = connection.getresponse()
                    body = damage(reply.read()) if route in self.path else reply.read()
                except OSError:
                    return
                finally:
                    connection.close()
                if body is not None:
                    self.send_response_only(reply.status)
                    for name, value in reply.getheaders():
                        if name.lower().startswith("ledgerline-"):
                            self.send_header(name, value)
                    self.end_headers()
                    self.wfile.write(body)

            do_POST = do_PUT = do_DELETE = do_GET

        return self.serve(Handler)

    def cut_s3_replies(self, is_cut: Callable[[str, str], bool]) -> None:
        """From now on, this process's requests whose method and path are chosen get only a status line."""
        upstream = os.environ["AWS_ENDPOINT_URL"].removeprefix("http://")

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self) -> None:
                self.close_connection = True
                content = bytearray(self.rfile.read(int(self.headers.get("Content-Length", 0))))
                while self.headers["Transfer-Encoding"] == "chunked" and not content.endswith(b"\r\n0\r\n\r\n"):
                    content += self.rfile.readline()
                if is_cut(self.command, self.path):
                    self.wfile.write(b"HTTP/1.1 200 OK\r\n")
                    return
                with contextlib.closing(http.client.HTTPConnection(upstream)) as connection:
                    connection.request(self.command, self.path, content or None, dict(self.headers))
                    reply = connection.getresponse()
                    self.send_response_only(reply.status)
                    for name, value in [*reply.getheaders(), ("Connection", "close")]:
                        if name != "Transfer-Encoding":
                            self.send_header(name, value)
                    self.end_headers()
                    self.wfile.write(reply.read())

            do_HEAD = do_PUT = do_POST = do_DELETE = do_GET

        self.enterContext(mock.patch.dict("os.environ", AWS_ENDPOINT_URL=self.serve(Handler)))

    def serve(self, handler: type[BaseHTTPRequestHandler]) -> str:
        server = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler))
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"
