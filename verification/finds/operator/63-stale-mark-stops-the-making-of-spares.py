"""A write of `import --no-copies` lands twice. A later run without that option must still make the copies."""

import http.client
import http.server
import threading

from held_import import UPKEEP, Delta
from rig import CONTROL, Rig, free_port, main


def send(minio: str, request: tuple) -> tuple[http.client.HTTPResponse, bytes]:
    connection = http.client.HTTPConnection(minio.removeprefix("http://"))
    connection.request(*request)
    reply = connection.getresponse()
    return reply, reply.read()


def recorder(minio: str, requests: list[tuple]) -> str:
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def forward(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            request = self.command, self.path, body, {k: v for k, v in self.headers.items() if k != "Expect"}
            requests.append(request)
            reply, content = send(minio, request)
            self.send_response_only(reply.status)
            for name, value in reply.getheaders():
                if name not in ("Transfer-Encoding", "Content-Length"):
                    self.send_header(name, value)
            self.send_header("Content-Length", reply.getheader("Content-Length", str(len(content))))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward

    server = http.server.ThreadingHTTPServer(("127.0.0.1", free_port()), Handler)
    server.socket.listen(256)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def test(r: Rig) -> tuple[bool, str]:
    r.store = "s3://vault/store"
    delta, requests = Delta(r), []
    delta.run("append(1); append(2)")
    r.env["AWS_ENDPOINT_URL_S3"] = recorder(delta.minio, requests)
    r.must(*delta.command, "--no-copies")
    r.env["AWS_ENDPOINT_URL_S3"] = delta.minio
    for request in requests:
        if not CONTROL and request[0] == "PUT" and "/_ledgerline/imports-" in request[1]:
            print("again:", *request[:2], send(delta.minio, request)[0].status)
    r.must(*delta.command)
    delta.run(UPKEEP)
    r.start()
    got = r.rows("SELECT id FROM t ORDER BY id")
    return got != ["1", "2"], f"after an import with copies and Delta's upkeep, the table gives {got}"


main(test)
