#!/usr/bin/env python3
"""Spark commits a map with a key twice, as from_json makes it. A query with LIMIT then fails, and one without does not.
--control has two different keys. Refusing the insert counts as right.
"""

from clientlib import CONTROL, Site, main

JOB = """
spark.sql("CREATE TABLE ledger.t (id BIGINT, tags MAP<STRING, INT>) PARTITIONED BY (id)")
text = '{"a":1,"%s":2}' % ("b" if control else "a")
result(outcome(f"INSERT INTO ledger.t SELECT id, from_json('{text}', 'map<string,int>') FROM range(10)"))
"""


def test(site: Site) -> list[str]:
    site.start()
    refusal = site.spark(JOB)
    site.must("query", "SELECT * FROM t")
    done = site.run("query", "SELECT * FROM t LIMIT 20")
    return [f"LIMIT fails: {done.stderr.strip()}"] if done.returncode else [refusal] if refusal and CONTROL else []


main(test)
