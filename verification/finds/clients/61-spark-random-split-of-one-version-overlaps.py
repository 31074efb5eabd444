#!/usr/bin/env python3
"""The halves of a randomSplit of one version overlap, and miss rows, if a checkpoint is made between their reads.

--control makes no checkpoint.
"""

from clientlib import Site, main

JOB = """
import ledgerline, os, subprocess, pyarrow as pa
client = ledgerline.connect()
client.create_table('t', pa.schema([('id', pa.int64())]))
for start in range(0, 6000, 100):
    version = client.table('t').append(pa.table({'id': range(start, start + 100)}))
train, test = spark.read.option('versionAsOf', version).table('ledger.t').randomSplit([0.5, 0.5], 7)
first = {row.id for row in train.collect()}
if not control:
    subprocess.run([os.environ['LEDGERLINE'], 'checkpoint', 't'], check=True)
second = {row.id for row in test.collect()}
result([len(first & second), 6000 - len(first | second)])
"""


def test(site: Site) -> list[str]:
    site.start()
    both, neither = site.spark(JOB)
    return [f"of 6000 rows, {both} are in both halves and {neither} in neither"] if both or neither else []


main(test)
