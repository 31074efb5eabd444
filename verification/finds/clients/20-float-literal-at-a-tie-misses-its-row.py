#!/usr/bin/env python3
"""A float's usual spelling, 232176.12, is not taken for that float, so a delete takes the row that it should keep.
--control uses 232176.38, whose tie rounds up.
"""

from clientlib import CONTROL, Site, main


def test(site: Site) -> list[str]:
    kg = "232176.38" if CONTROL else "232176.12"
    site.start()
    site.must("create", "t", "--schema", "id long, kg float")
    site.must("append", "t", site.write("rows.jsonl", f'{{"id":1,"kg":{kg}}}\n{{"id":2,"kg":300000}}\n'))
    wrong = [] if site.rows(f"SELECT id FROM t WHERE kg = {kg}") else [f"kg = {kg} finds no row"]
    site.must("delete", "t", "--where", f"kg > {kg}")
    left = site.rows("SELECT id FROM t")
    return wrong + ([] if left == [{"id": 1}] else [f"deleting kg > {kg} leaves {left}"])


main(test)
