#!/usr/bin/env python3
"""Spark cannot filter by a column whose heading has a line break. --control has a space in its place."""

from clientlib import CONTROL, CannotTell, Site, main

NAME = "Weight (kg)" if CONTROL else "Weight\n(kg)"


def test(site: Site) -> list[str]:
    site.start()
    site.must("append", "t", site.write("rows.csv", f'id,"{NAME}"\n1,5\n2,6\n'))
    statements = [f"SELECT id FROM ledger.t WHERE `{NAME}` = 5", f"DELETE FROM ledger.t WHERE `{NAME}` = 5"]
    found = site.spark(f"result([outcome(each) for each in {statements!r}])")
    print(found)
    if found == [[[1]], []] and site.rows("SELECT id FROM t") == [{"id": 2}]:
        return []
    if "FAILED" in str(found) and "not valid SQL" not in str(found):
        raise CannotTell("Spark failed for another reason")
    return ["Spark's SELECT or DELETE did not find the row"]


main(test)
