#!/usr/bin/env python3
"""Spark commits a string that is not UTF-8, after which the commands cannot read the column.
--control saves the input in UTF-8.
"""

from clientlib import CONTROL, CannotTell, Site, main

JOB = """
spark.sql('CREATE TABLE ledger.t (value STRING)')
spark.sql("INSERT INTO ledger.t VALUES ('Basel')")
result(outcome(lambda: spark.read.text('towns.txt').writeTo('ledger.t').append()))
"""


def test(site: Site) -> list[str]:
    site.start()
    (site.dir / "towns.txt").write_text("Bern\nZürich\n", encoding="utf-8" if CONTROL else "latin-1")
    failure = site.spark(JOB)
    print("Spark's append:", failure or "done")
    if failure and (CONTROL or "UTF-8" not in failure):
        raise CannotTell(failure)
    wrong = []
    for command in (
        ("query", "SELECT * FROM t"),
        ("delete", "t", "--where", "value = 'Bern'"),
        ("optimize", "t"),
        ("verify", "t", "--data"),
    ):
        done = site.run(*command)
        if done.returncode:
            print(done.stdout, done.stderr)
            wrong.append(f"{command[0]} exits with {done.returncode}")
    return wrong


main(test)
