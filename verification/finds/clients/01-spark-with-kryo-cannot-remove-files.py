#!/usr/bin/env python3
"""With Spark's Kryo serializer, every statement that removes a file fails. --control keeps Java's serializer."""

from clientlib import CONTROL, CannotTell, Site, main

JOB = """
found = []
for number, (statement, wanted) in enumerate([
    ("UPDATE {} SET id = 3 WHERE id = 1", [[2, 'b'], [3, 'a']]),
    ("DELETE FROM {} WHERE id = 1", [[2, 'b']]),
    ("DELETE FROM {} WHERE p = 'a'", [[2, 'b']]),
    ("MERGE INTO {} t USING (SELECT 1 id) s ON t.id = s.id WHEN MATCHED THEN DELETE", [[2, 'b']]),
    ("INSERT OVERWRITE {} VALUES (4, 'c')", [[4, 'c']]),
    ("TRUNCATE TABLE {}", []),
]):
    table = f'ledger.t{number}'
    spark.sql(f"CREATE TABLE {table} (id INT, p STRING) PARTITIONED BY (p)")
    spark.sql(f"INSERT INTO {table} VALUES (1, 'a'), (2, 'b')")
    found.append([statement, outcome(statement.format(table)), rows(f'SELECT * FROM {table}') == wanted])
result(found)
"""


def test(site: Site) -> list[str]:
    site.start()
    found = site.spark(JOB, {} if CONTROL else {"spark.serializer": "org.apache.spark.serializer.KryoSerializer"})
    for statement, failure, _ in found:
        print(statement, "->", failure)
        if failure and "kryo" not in failure.lower():
            raise CannotTell(failure)
    return [statement.format("t") + " failed" for statement, failure, is_right in found if failure or not is_right]


main(test)
