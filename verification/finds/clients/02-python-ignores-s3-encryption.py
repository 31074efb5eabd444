#!/usr/bin/env python3
"""Python's append ignores LEDGERLINE_S3_SSE. --control appends with the command, under the same settings.

A proxy notes the headers of each upload of a data file, and then denies it, since this MinIO has no keys.
"""

from collections.abc import Callable
from typing import Any

from clientlib import CONTROL, CannotTell, Reply, Site, main, proxy

JOB = """
import ledgerline, pyarrow as pa
try:
    result(ledgerline.connect().table('t').append(pa.table({'id': [2]})))
except ledgerline.LedgerlineError as failure:
    result(str(failure))
"""
HEADER = "x-amz-server-side-encryption"


def test(site: Site) -> list[str]:
    site.start_minio()
    site.start()
    site.must("append", "t", site.write("rows.csv", "id\n1\n"))
    asked = []

    def bucket(request: Any, forward: Callable[[], Reply]) -> Reply:
        if request.command != "PUT" and "?uploads" not in request.path:
            return forward()
        if ".parquet" not in request.path:
            return 200, [("ETag", '"0"'), (HEADER, "aws:kms")], b""
        asked.append((request.headers[HEADER], request.headers[HEADER + "-aws-kms-key-id"]))
        return 403, [], b"<Error><Code>AccessDenied</Code></Error>"

    env = {
        "AWS_ENDPOINT_URL": proxy(site.s3_port, bucket),
        "LEDGERLINE_S3_SSE": "aws:kms",
        "LEDGERLINE_S3_SSE_KMS_KEY_ID": "freight-key",
    }
    said = site.run("append", "t", "rows.csv", env=env).stderr if CONTROL else site.python(JOB, env=env)
    print("uploads asked for", asked)
    if not asked and "LEDGERLINE_S3_SSE" not in str(said):
        raise CannotTell(f"no data file was sent: {said}")
    return [f"a data file was sent with the encryption {each}" for each in asked if each != ("aws:kms", "freight-key")]


main(test)
