"""In a versioned bucket, a restore must get version_expired if a file that it would bring back is gone."""

import base64
import hashlib
import hmac
import http.client
import time

from held_import import UPKEEP, Delta
from rig import CONTROL, Rig, main


def keep_versions(r: Rig) -> None:
    body = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    host, now = r.env["AWS_ENDPOINT_URL_S3"].removeprefix("http://"), time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    digest = hashlib.sha256(body).hexdigest()
    headers = {"host": host, "x-amz-content-sha256": digest, "x-amz-date": now}
    names, scope = ";".join(headers), now[:8] + "/us-east-1/s3/aws4_request"
    request = "\n".join(["PUT", "/vault", "versioning=", *(f"{k}:{v}" for k, v in headers.items()), "", names, digest])
    text = "\n".join(["AWS4-HMAC-SHA256", now, scope, hashlib.sha256(request.encode()).hexdigest()])
    key = ("AWS4" + r.env["AWS_SECRET_ACCESS_KEY"]).encode()
    for step in (*scope.split("/"), text):
        key = hmac.digest(key, step.encode(), "sha256")
    user = r.env["AWS_ACCESS_KEY_ID"]
    headers["Authorization"] = (
        f"AWS4-HMAC-SHA256 Credential={user}/{scope}, SignedHeaders={names}, Signature={key.hex()}"
    )
    headers["Content-MD5"] = base64.b64encode(hashlib.md5(body).digest()).decode()
    connection = http.client.HTTPConnection(host)
    connection.request("PUT", "/vault?versioning=", body, headers)
    assert connection.getresponse().status == 200


def test(r: Rig) -> tuple[bool, str]:
    r.store = "s3://vault/store"
    delta = Delta(r)
    keep_versions(r)
    delta.run("append(1); append(2)")
    r.must(*delta.command, "--no-copies")
    r.start()
    r.must("optimize", "t")
    if not CONTROL:
        delta.run(UPKEEP)
    assert r.rows("SELECT id FROM t ORDER BY id") == ["1", "2"]
    status = r.cli("restore", "t", "--version", 1).returncode
    got = r.rows("SELECT id FROM t ORDER BY id")
    return got != ["1", "2"], f"the restore ends with {status}, and the table then gives {got}"


main(test)
