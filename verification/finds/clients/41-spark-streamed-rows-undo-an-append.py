"""A Spark job streams a table into the driver, and overwrites the table. Another writer's append is gone."""

from clientlib import Site, main

JOB = """
import os, subprocess
def drain(name, sink):
    writer = spark.readStream.table(f"ledger.{name}").writeStream.trigger(availableNow=True)
    sink(writer.option("checkpointLocation", os.path.abspath(name + "-checkpoint"))).start().awaitTermination()
def collected_batches(name):
    kept = []
    drain(name, lambda writer: writer.foreachBatch(lambda batch, number: kept.extend(batch.collect())))
    return spark.createDataFrame(kept)
def memory_sink(name):
    drain(name, lambda writer: writer.format("memory").queryName("kept"))
    return spark.table("kept")
def file_sink(name):
    drain(name, lambda writer: writer.format("parquet").option("path", os.path.abspath(name)))
    return spark.read.parquet(os.path.abspath(name))
found = {}
for stream in [file_sink] if control else [collected_batches, memory_sink]:
    name = stream.__name__
    spark.sql(f"CREATE TABLE ledger.{name} AS SELECT 1L AS id")
    frame = stream(name)
    subprocess.run([os.environ["LEDGERLINE"], "append", name, "more.csv"], check=True)
    said = outcome(lambda: frame.write.mode("overwrite").saveAsTable(f"ledger.{name}"))
    found[name] = [said, rows(f"SELECT id FROM ledger.{name}")]
result(found)
"""


def test(site: Site) -> list[str]:
    site.start()
    site.write("more.csv", "id\n2\n")
    found = site.spark(JOB)
    for name, (said, rows) in found.items():
        print(name, rows, (said or "the overwrite succeeded")[:200])
    return [f"{name}: the confirmed row 2 is gone" for name, (_, rows) in found.items() if [2] not in rows]


main(test)
