"""A Spark job stages a table, collects the stage, and overwrites the table. Another writer's append is gone."""

from clientlib import Site, main

JOB = """
import os, subprocess
def through_table(name):
    spark.sql(f"CREATE TABLE ledger.{name}_stage AS SELECT * FROM ledger.{name}")
    return spark.table(f"ledger.{name}_stage")
def through_files(name):
    spark.table(f"ledger.{name}").write.parquet(os.path.abspath(name))
    return spark.read.parquet(os.path.abspath(name))
def through_variable(name):
    spark.sql("DECLARE ids ARRAY<BIGINT>")
    spark.sql(f"SET VAR ids = (SELECT collect_list(id) FROM ledger.{name})")
    return spark.sql("SELECT explode(ids) AS id")
found = {}
for stage in through_table, through_files, through_variable:
    name = stage.__name__
    spark.sql(f"CREATE TABLE ledger.{name} AS SELECT 1L AS id")
    frame = stage(name)
    if not control:
        frame = spark.createDataFrame(frame.collect())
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
