#!/usr/bin/env python3
"""An overwrite that spreads its rows at random loses and doubles some, if an executor dies after a checkpoint.

The repeated tasks read their files in another order. --control kills the executor too, but makes no checkpoint.
--many uses 10,500 files, for which tasks list their own files without the option filesPerTask.
"""

import sys

from clientlib import CannotTell, Site, main

FILL = """
import ledgerline, pyarrow as pa
client = ledgerline.connect()
client.create_table('t', pa.schema([('id', pa.int64()), ('p', pa.int64())]), partition_by=['p'] if many else [])
for start in range(0, 10500, 175):
    client.table('t').append(pa.table({'id': range(start, start + 175), 'p': range(175)}))
result(None)
"""

JOB = """
import os, pathlib, subprocess, threading, time
from pyspark import TaskContext
from pyspark.sql import functions as F
waiting, go = pathlib.Path('waiting').resolve(), pathlib.Path('go').resolve()

def slow(value):
    while TaskContext.get().partitionId() >= 2 and not go.exists():
        if not waiting.exists():
            waiting.write_text(str(os.getppid()))
        time.sleep(0.1)
    return value

def fault():
    while not waiting.exists():
        time.sleep(0.1)
    time.sleep(1)
    if not control:
        subprocess.run([os.environ['LEDGERLINE'], 'checkpoint', 't'], check=True)
    os.kill(int(waiting.read_text()), 9)  # This job's own executor.
    go.touch()

threading.Thread(target=fault, daemon=True).start()
reader = spark.read if many else spark.read.option('filesPerTask', 20)
spread = reader.table('ledger.t').repartition(4, F.rand(7))
slowed = spread.withColumn('id', F.udf(slow, 'long').asNondeterministic()('id'))
target = 'ledger.copy' if many else 'ledger.t'
result([outcome(lambda: slowed.write.mode('overwrite').saveAsTable(target)), go.exists()])
"""


def test(site: Site) -> list[str]:
    many = "--many" in sys.argv
    site.start()
    site.python(f"many = {many}" + FILL)
    settings = {"spark.master": "local-cluster[1,1,1024]", "spark.python.use.daemon": "false"}
    found = site.spark(f"many = {many}" + JOB, settings, {"SPARK_SCALA_VERSION": "2.13"})
    if found != [None, True]:
        raise CannotTell(f"the job did not outlast its fault: {found}")
    counts = site.rows(f"SELECT count(id) AS n, count(DISTINCT id) AS ids FROM {'copy' if many else 't'}")[0]
    return [] if counts == {"n": 10500, "ids": 10500} else [f"10500 distinct rows became {counts}"]


main(test)
