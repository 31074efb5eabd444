#!/usr/bin/env python3
"""DELETE from a view of one partition deletes the other partitions too. --control filters in the DELETE itself."""

from clientlib import Site, main

JOB = """
found = []
for number, way in enumerate(['SQL view', 'view of a frame', 'view, with a WHERE', 'WITH']):
    table = f'ledger.t{number}'
    spark.sql(f"CREATE TABLE {table} (id INT, depot STRING, year INT) PARTITIONED BY (depot, year)")
    spark.sql(f"INSERT INTO {table} VALUES (1, 'test', 2025), (2, 'Basel', 2025), (3, 'Bern', 2026)")
    some = f"SELECT * FROM {table} WHERE depot = 'test'"
    statement = 'DELETE FROM trials' + (' WHERE year = 2025' if 'WHERE' in way else '')
    if way == 'WITH':
        statement = f'WITH chosen AS ({some}) DELETE FROM chosen'
    elif 'frame' in way:
        spark.table(table).where("depot = 'test'").createOrReplaceTempView('trials')
    else:
        spark.sql(f'CREATE OR REPLACE TEMP VIEW trials AS {some}')
    found.append([way, outcome(f"DELETE FROM {table} WHERE depot = 'test'" if control else statement)])
result(found)
"""


def test(site: Site) -> list[str]:
    site.start()
    wrong = []
    for number, (way, failure) in enumerate(site.spark(JOB)):
        left = [row["id"] for row in site.rows(f"SELECT id FROM t{number} ORDER BY id")]
        print(way, "->", failure or "done", "; left:", left)
        if left != ([1, 2, 3] if failure else [2, 3]):
            wrong.append(f"{way}: only row 1 was in the view, and the table is left with {left}")
    return wrong


main(test)
