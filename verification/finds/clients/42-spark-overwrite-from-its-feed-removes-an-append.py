"""One Spark statement rebuilds a table from its own feed of changes. An append that lands meanwhile is gone."""

import threading
from collections.abc import Callable
from typing import Any

from clientlib import CONTROL, CannotTell, Reply, Site, main, proxy

JOB = """
spark.sql("CREATE TABLE ledger.t AS SELECT explode(array(1L, 9L)) AS id")
spark.sql("DELETE FROM ledger.t WHERE id = 9")
open("armed", "w").close()
said = outcome(
    "INSERT OVERWRITE ledger.t SELECT id FROM ledger.t WITH (readChangeFeed = true, startingVersion = 1)"
    " WHERE _change_type = 'insert'"
)
result([said, rows("SELECT id FROM ledger.t")])
"""


def test(site: Site) -> list[str]:
    site.start()
    appended = []
    first = threading.Lock()

    def hook(request: Any, forward: Callable[[], Reply]) -> Reply:
        """Only delays one request: the statement's first, or the one that follows its choice of the feed's end."""
        is_due = request.path.startswith("/v1/tables/t") and (CONTROL or "version=0" in request.path)
        if is_due and (site.dir / "armed").exists() and first.acquire(blocking=False):
            appended.append(site.must("append", "t", site.write("more.csv", "id\n2\n")))
        return forward()

    said, rows = site.spark(JOB, {"spark.sql.catalog.ledger.coordinator": proxy(site.port, hook)})
    print(appended, said, rows)
    if not appended:
        raise CannotTell("nothing was appended")
    return [] if [2] in rows else [f"the confirmed row 2 is gone: {rows}"]


main(test)
