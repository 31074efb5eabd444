#!/usr/bin/env python3
"""DELETE from a view applies its condition to the table's column of that name, not to the view's.
--control gives the view the table's own column.
"""

from clientlib import Site, main

JOB = """
spark.sql("CREATE TABLE ledger.t (id INT, due DATE, day DATE) PARTITIONED BY (day)")
spark.sql("INSERT INTO ledger.t VALUES (1, DATE '2026-12-05', DATE '2026-12-01'),"
          " (2, DATE '2026-12-09', DATE '2026-12-05')")
spark.sql(f"CREATE TEMP VIEW deliveries AS SELECT id, {'day' if control else 'due AS day'} FROM ledger.t")
some = "FROM deliveries WHERE day = DATE '2026-12-05'"
result([rows('SELECT id ' + some), outcome('DELETE ' + some)])
"""


def test(site: Site) -> list[str]:
    site.start()
    meant, failure = site.spark(JOB)
    left = [row["id"] for row in site.rows("SELECT id FROM t ORDER BY id")]
    print("SELECT gives", meant, "; DELETE:", failure or "done", "; left:", left)
    wanted = [each for each in (1, 2) if failure or [each] not in meant]
    return [] if left == wanted else [f"the table is left with {left}, not {wanted}"]


main(test)
