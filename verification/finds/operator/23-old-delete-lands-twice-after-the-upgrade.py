"""A delete of format 3's vacuum that lands again after the upgrade must not take a live file."""

import http.client
import http.server
import os
import subprocess
import threading
import time

from rig import CONTROL, NEW, Rig, free_port, main, stop

STORE_FILE = """
import os, sys, pyarrow, pyarrow.fs, pyarrow.parquet
s3 = pyarrow.fs.S3FileSystem(endpoint_override=sys.argv[1], scheme="http", region="us-east-1")
pyarrow.parquet.write_table(pyarrow.table({"id": [int(sys.argv[2])]}), "vault/s/t/day.parquet", filesystem=s3)
os._exit(0)
"""


def test(r: Rig) -> tuple[bool, str]:
    r.minio()
    minio, deletes = r.env["AWS_ENDPOINT_URL_S3"].removeprefix("http://"), []

    def send(*request: object) -> http.client.HTTPResponse:
        connection = http.client.HTTPConnection(minio)
        connection.request(*request)
        return connection.getresponse()

    class Relay(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def relay(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            request = self.command, self.path, body, {k: v for k, v in self.headers.items() if k != "Expect"}
            if "?delete" in self.path and b"day.parquet" in body:
                deletes.append(request)
            reply = send(*request)
            content = reply.read()
            self.send_response_only(reply.status)
            for name, value in reply.getheaders():
                if name not in ("Transfer-Encoding", "Content-Length"):
                    self.send_header(name, value)
            self.send_header("Content-Length", reply.getheader("Content-Length", str(len(content))))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay

    relay = http.server.ThreadingHTTPServer(("127.0.0.1", free_port()), Relay)
    relay.socket.listen(256)
    relay.handle_error = lambda *_: None
    threading.Thread(target=relay.serve_forever, daemon=True).start()
    r.store, r.env["AWS_ENDPOINT_URL_S3"] = "s3://vault/s", f"http://127.0.0.1:{relay.server_port}"

    def register(row: int, exe: str) -> int:
        subprocess.run([os.environ["ARROW_PYTHON"], "-c", STORE_FILE, minio, str(row)], env=r.env, check=True)
        return r.cli("append", "t", "--register", r.store + "/t/day.parquet", exe=exe).returncode

    exe = NEW if CONTROL else os.environ["LEDGERLINE_FORMAT_3"]
    old = r.start(exe)
    r.must("create", "t", "--schema", "id long", "--retention", "1s", exe=exe)
    assert register(1, exe) == 0
    assert r.commit("t", removes=["day.parquet"])[0] == 200
    time.sleep(5)
    r.must("vacuum", "t", exe=exe)
    assert deletes
    stop(old)
    r.start()
    status = register(2, NEW)
    assert status in (0, 4)
    assert send(*deletes[0]).status == 200
    rows = r.rows("SELECT id FROM t")
    return status == 0 and rows != ["2"], f"the new file's append exits with {status}; a query then gives {rows}"


main(test)
