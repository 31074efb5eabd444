"""After a recovery, the very repeat of a merge's opening must not be called another request that needs a new key."""

import json

from rig import CONTROL, Rig, main


def test(r: Rig) -> tuple[bool, str]:
    r.start()
    r.must("append", "t", r.file("rows.csv", "id\n1\n"))
    opening = "POST", "t/merges", {"tasks": 1}, {"Idempotency-Key": "nightly-7"}
    merge = "t/merges/" + json.loads(r.http(*opening)[1])["id"]
    r.http("PUT", merge + "/tasks/0/result", [{"remove": {"path": path}} for path in r.plan("t")])
    assert r.http("POST", merge + "/commit")[0] == 200
    if not CONTROL:
        r.must("backup", "t", "--to", r.vault)
        r.must("recover", "t", "--from", r.vault, "--replace")
    status, text = r.http(*opening)
    return status == 400 and "another request" in text, f"the repeat gets {status}"


main(test)
