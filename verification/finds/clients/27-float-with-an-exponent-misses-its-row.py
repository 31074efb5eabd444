#!/usr/bin/env python3
"""A float that query prints with an exponent does not equal that text, and spoils the other numbers of an IN list.
--control spells it without the exponent.
"""

from clientlib import CONTROL, Site, main


def test(site: Site) -> list[str]:
    site.start()
    site.must("create", "t", "--schema", "id long, share float")
    site.must("append", "t", site.write("rows.jsonl", '{"id":1,"share":0.00001}\n{"id":2,"share":0.1}\n'))
    printed = site.must("query", "--format", "csv", "SELECT share FROM t WHERE id = 1").split()[1]
    small = "0.00001" if CONTROL else printed
    site.must("delete", "t", "--where", f"share NOT IN ({small}, 0.1)")
    left = [row["id"] for row in site.rows("SELECT id FROM t ORDER BY id")]
    return [] if left == [1, 2] else [f"deleting share NOT IN ({small}, 0.1) leaves {left}"]


main(test)
