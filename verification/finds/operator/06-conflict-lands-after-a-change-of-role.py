"""A keyed commit that got conflict must get it again after its token's role has been changed."""

import time

from rig import CONTROL, NEW, Rig, main

ADMIN, INGEST = "admin-0123456789abcdef", "ingest-0123456789abcdef"


def test(r: Rig) -> tuple[bool, str]:
    tokens = r.file("tokens", f"admin {ADMIN}\nwrite {INGEST}\n")
    r.start(NEW, "--token-file", tokens)
    r.token = ADMIN
    r.http("PUT", "t", {"schema": [{"name": "id", "type": "long"}]})
    r.token = INGEST
    assert r.commit("t", ["a"], query="?app=x&epoch=1&fingerprint=a")[0] == 200
    request = {"adds": ["b"], "query": "?app=x&epoch=1&fingerprint=b", "key": "batch-b"}
    assert r.commit("t", **request)[0] == 409
    r.token = ADMIN
    assert r.http("POST", "t/restore", {"version": 0})[0] == 200
    if not CONTROL:
        r.file("tokens", f"admin {ADMIN}\nappend {INGEST}\n")
    time.sleep(3)
    r.token = INGEST
    status, _ = r.commit("t", **request)
    files = list(r.plan("t"))
    return "b" in files, f"the commit got 409 and its copy {status}; the table lists {files}"


main(test)
