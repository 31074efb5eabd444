#!/usr/bin/env python3
"""In a versioned bucket, each Python append leaves its note and a delete marker, which vacuum does not take.
--control appends with the command. Needs curl.
"""

import re

from clientlib import CONTROL, CannotTell, Site, main

ENABLE = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
APPEND = "import ledgerline, pyarrow as pa\nresult(ledgerline.connect().table('t').append(pa.table({'id': [1]})))"


def bucket(site: Site, query: str, *options: str) -> str:
    signed = ("--aws-sigv4", "aws:amz:us-east-1:s3", "-u", "tester:tester-secret")
    url = f"{site.env['AWS_ENDPOINT_URL']}/freight?{query}"
    done = site.execute("curl", "-sSf", *signed, "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *options, url)
    if done.returncode:
        raise CannotTell(done.stderr)
    return done.stdout


def test(site: Site) -> list[str]:
    site.start_minio()
    bucket(site, "versioning=", "-X", "PUT", "--data", ENABLE)
    site.start()
    site.must("create", "t", "--schema", "id long")
    for _ in range(3):
        site.must("append", "t", site.write("rows.csv", "id\n1\n")) if CONTROL else site.python(APPEND)
    site.must("vacuum", "t")
    left = re.findall("<Key>", bucket(site, "prefix=store%2Ft%2F_staging%2Fwrite-&versions="))
    return [f"3 appends leave {len(left)} versions of notes"] if left else []


main(test)
