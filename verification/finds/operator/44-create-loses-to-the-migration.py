"""A name that format 2 had dropped is free, also just after the upgrade."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Rig, main, stop

NAMES = [f"staging{number}" for number in range(40)]
DEFINITION = {"schema": [{"name": "id", "type": "long"}]}


def upgrade_and_create(r: Rig) -> list[str]:
    """Returns the free names that were refused."""

    def create(name: str, quiet: bool = True) -> int:
        return r.http("PUT", name, DEFINITION, {"Idempotency-Key": "again"}, quiet)[0]

    old = r.start(os.environ["LEDGERLINE_FORMAT_2"])
    for name in NAMES:
        assert r.http("PUT", name, DEFINITION, quiet=True)[0] == 201
        assert r.http("DELETE", name, quiet=True)[0] in (200, 204)
    stop(old)
    new = r.start()
    if CONTROL:
        time.sleep(20)
    with ThreadPoolExecutor(len(NAMES)) as pool:
        answers = dict(zip(NAMES, pool.map(create, NAMES), strict=True))
    assert set(answers.values()) <= {201, 409, 503}, answers
    refused = [name for name in NAMES if answers[name] == 409]
    free = [name for name in refused if create(name, quiet=False) == 409 and r.http("GET", name)[0] == 404]
    stop(new)
    return free


def test(r: Rig) -> tuple[bool, str]:
    r.minio()
    for attempt in range(6):
        r.store = f"s3://vault/tables{attempt}"
        if free := upgrade_and_create(r):
            return True, f"the only create of these free names got a lasting conflict: {free}"
    return False, "every create succeeded"


main(test)
