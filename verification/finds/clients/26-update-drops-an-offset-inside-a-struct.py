#!/usr/bin/env python3
"""update silently drops a time's offset if the literal stands inside a struct or a list.
--control gives the same instant in UTC. A refusal counts as right.
"""

from clientlib import CONTROL, Site, main

STOP = {"type": "struct", "fields": [{"name": "seen", "type": "timestamp_ntz"}]}
SCANS = {"type": "array", "elementType": "timestamp_ntz", "containsNull": True}
SCHEMA = [{"name": "id", "type": "long"}, {"name": "stop", "type": STOP}, {"name": "scans", "type": SCANS}]


def test(site: Site) -> list[str]:
    time = "'2026-12-01 06:00:00'" if CONTROL else "'2026-12-01 08:00:00+02'"
    site.start()
    site.call("PUT", "t", {"schema": SCHEMA})
    site.must("append", "t", site.write("rows.csv", "id\n1\n"))
    wrong = []
    for assignment, value in ((f"stop = {{'seen': {time}}}", "stop.seen"), (f"scans = [{time}]", "scans[1]")):
        if site.run("update", "t", "--set", assignment, "--where", "id = 1").returncode != 2 or CONTROL:
            stored = site.rows(f"SELECT {value} AS v FROM t")[0]["v"]
            if stored != "2026-12-01 06:00:00":
                wrong.append(f"{assignment} stores {stored}")
    return wrong


main(test)
