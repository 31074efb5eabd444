"""A Spark job's log of its runs counts as a copy of its target: right jobs are refused, and old copies missed."""

from clientlib import Site, main

JOB = """
import os, subprocess
def other(*args): subprocess.run([os.environ["LEDGERLINE"], *args], check=True)
def frame(*ids): return spark.createDataFrame([(i,) for i in ids], "id long")
def mark(t): return rows(f"SELECT max(id) FROM ledger.{t}")
def log(t):
    if not control: frame(0).writeTo(f"ledger.{t}_log").append()
def last_run(t): return rows(f"SELECT max(id) FROM ledger.{t}_log")
def appends(t):
    def run(i): last_run(t); mark(t); frame(i).writeTo(f"ledger.{t}").append(); log(t)
    run(5); other("merge", t, "--source", "more.csv", "--on=id")
    return outcome(lambda: run(6))
def retries(t):
    def run(): last_run(t); mark(t); frame(7).write.mode("overwrite").insertInto(f"ledger.{t}"); log(t)
    run(); other("append", t, "more.csv"); outcome(run); outcome(run)
    return outcome(run)
def reloads(t):
    source = spark.read.csv("more.csv", "id long", header=True)
    def run(): mark(t); source.write.mode("overwrite").insertInto(f"ledger.{t}"); log(t)
    run(); other("append", t, "more.csv")
    return outcome(run) if outcome(run) else "a read that was repeated before any refusal no longer counted"
def loses(t):
    import pyarrow.parquet as pq
    spark.table(f"ledger.{t}").write.parquet(os.path.abspath("copy"))
    other("append", t, "more.csv")
    if not control: mark(t)
    frame(*pq.read_table("copy")["id"].to_pylist()).write.parquet(os.path.abspath("stage"))
    outcome(lambda: spark.read.parquet(os.path.abspath("stage")).write.mode("overwrite").insertInto(f"ledger.{t}"))
    return None if [2] in rows(f"SELECT id FROM ledger.{t}") else "the confirmed row 2 is gone"
def fails(t):
    spark.table(f"ledger.{t}_log").collect()
    def stream(value):
        def stage(batch, n):
            log(t)
            batch.selectExpr(value + " AS id").write.mode("append").parquet(os.path.abspath("sunk"))
        writer = spark.readStream.table(f"ledger.{t}").writeStream.option("checkpointLocation", "ck")
        writer.trigger(availableNow=True).foreachBatch(stage).start().awaitTermination()
    stream("id"); other("append", t, "more.csv")
    if not control: outcome(lambda: stream("id div (id - 2)"))
    outcome(f"INSERT OVERWRITE ledger.{t} SELECT * FROM parquet.`{os.path.abspath('sunk')}`")
    return None if [2] in rows(f"SELECT id FROM ledger.{t}") else "the confirmed row 2 is gone"
found = {}
for job in appends, retries, reloads, loses, fails:
    t = job.__name__
    spark.sql(f"CREATE TABLE ledger.{t} AS SELECT 1L AS id")
    spark.sql(f"CREATE TABLE ledger.{t}_log (id BIGINT)")
    found[t] = job(t)
result(found)
"""


def test(site: Site) -> list[str]:
    site.start()
    site.write("more.csv", "id\n2\n")
    return [f"{name}: {said[:200]}" for name, said in site.spark(JOB).items() if said]


main(test)
