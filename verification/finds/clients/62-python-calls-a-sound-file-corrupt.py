#!/usr/bin/env python3
"""Python calls a sound file corrupt, and advises removing it, if one reply of S3 is cut after its status line.

--control cuts nothing.
"""

from collections.abc import Callable
from typing import Any

from clientlib import CONTROL, CannotTell, Reply, Site, main, proxy

SCAN = """
import ledgerline
try:
    result(ledgerline.connect().table('t').scan().to_table().num_rows)
except ledgerline.LedgerlineError as failure:
    result(f'{failure.code}: {failure}')
"""


def test(site: Site) -> list[str]:
    site.start_minio()
    site.start()
    site.must("append", "t", site.write("rows.csv", "id,kg\n1,5\n2,6\n"))
    due: list[str] = []

    def cut_once(request: Any, forward: Callable[[], Reply]) -> Reply | None:
        if request.command not in due:
            return forward()
        due.clear()
        request.wfile.write(b"HTTP/1.1 %d OK\r\n" % forward()[0])
        return None

    url = proxy(site.s3_port, cut_once)
    wrong = []
    for method in ("HEAD", "GET"):
        due[:] = [] if CONTROL else [method]
        found = site.python(SCAN, env={"AWS_ENDPOINT_URL": url})
        if due and method == "GET":
            raise CannotTell("the cut did not hit")
        if found != 2 and not str(found).startswith("busy"):
            wrong.append(f"after a cut {method}, {found}")
    return wrong


main(test)
