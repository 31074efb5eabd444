"""A Spark upsert from the job's own copy of a table brings back a row that another writer has deleted."""

from clientlib import Site, main

JOB = """
import os, subprocess
def staged(frame, name):
    frame.write.parquet(os.path.abspath(name))
    return spark.read.parquet(os.path.abspath(name))
def plain_copy(name):
    return staged(spark.table(f"ledger.{name}"), name)
def streamed_copy(name):
    writer = spark.readStream.table(f"ledger.{name}").writeStream.trigger(availableNow=True)
    writer.option("checkpointLocation", os.path.abspath(name)).toTable("ledger.stage").awaitTermination()
    return spark.table("ledger.stage")
def copy_of_collected_rows(name):
    return staged(spark.createDataFrame(spark.table(f"ledger.{name}").collect()), name)
def copy_through_an_rdd(name):
    return plain_copy(name).rdd.map(lambda row: row).toDF()
found = {}
for copy in [plain_copy] if control else [streamed_copy, copy_of_collected_rows, copy_through_an_rdd]:
    name = copy.__name__
    spark.sql(f"CREATE TABLE ledger.{name} AS SELECT explode(array(1L, 2L)) AS id")
    copy(name).createOrReplaceTempView("s")
    subprocess.run([os.environ["LEDGERLINE"], "delete", name, "--where", "id = 2"], check=True)
    said = outcome(
        f"MERGE INTO ledger.{name} t USING s ON s.id = t.id"
        " WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"
    )
    found[name] = [said, rows(f"SELECT id FROM ledger.{name}")]
result(found)
"""


def test(site: Site) -> list[str]:
    site.start()
    found = site.spark(JOB)
    for name, (said, rows) in found.items():
        print(name, rows, (said or "the merge succeeded")[:200])
    return [f"{name}: the deleted row 2 is back" for name, (_, rows) in found.items() if [2] in rows]


main(test)
