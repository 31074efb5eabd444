"""A create of a name that no table ever has must not get conflict because a dead rename's request lands late."""

import threading
import time

from relay import relay
from rig import CONTROL, NEW, Rig, main

RECORD = "/_catalog/b/999999999999"


def creates_record(method: str, path: str) -> bool:
    """By one PUT, or by the end of an upload in parts."""
    return (method == "PUT" and path.endswith(RECORD)) or (method == "POST" and RECORD + "?uploadId=" in path)


def test(r: Rig) -> tuple[bool, str]:
    r.minio()
    r.store, minio = "s3://vault/s", r.env["AWS_ENDPOINT_URL_S3"]
    held, released = threading.Event(), threading.Event()

    def hold(method: str, path: str) -> None:
        if creates_record(method, path):
            held.set()
            released.wait()

    def let_pass(method: str, path: str) -> None:
        if creates_record(method, path) and not CONTROL:
            released.set()
            time.sleep(0.5)

    r.env["AWS_ENDPOINT_URL_S3"] = relay(minio, hold)
    first = r.start()
    r.must("create", "a", "--schema", "id long")
    rename = r.spawn(NEW, "alter", "a", "--rename-to", "b")
    assert held.wait(60)
    rename.kill()
    first.kill()
    r.env["AWS_ENDPOINT_URL_S3"] = relay(minio, let_pass)
    r.start()
    created = r.cli("create", "b", "--schema", "id long").returncode
    status, _ = r.http("GET", "b")
    assert created in (0, 4)
    return created == 4 and status == 404, f"create exits with {created}, and b answers {status}"


main(test)
