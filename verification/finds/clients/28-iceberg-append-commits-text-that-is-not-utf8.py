#!/usr/bin/env python3
"""An append through Iceberg commits text that is not UTF-8. The commands then fail on the table.
--control cuts the text between two characters. Refusing the append counts as right.
"""

from clientlib import CONTROL, Site, main

JOB = """
import os, pyarrow as pa, pyiceberg.catalog, pyiceberg.exceptions
catalog = pyiceberg.catalog.load_catalog("l", uri=os.environ["LEDGERLINE_COORDINATOR"] + "/iceberg")
ports = pa.array([b"Hull", "K\\u00f6ln".encode()[: 3 if control else 2], b"Oslo"]).view(pa.string())
try:
    result(catalog.load_table("default.t").append(pa.table({"id": [1, 2, 3], "port": ports})))
except pyiceberg.exceptions.BadRequestError as refusal:
    result(str(refusal))
"""
COMMANDS = [("query", "SELECT * FROM t"), ("optimize", "t"), ("delete", "t", "--where", "id = 2")]


def test(site: Site) -> list[str]:
    site.start()
    site.must("create", "t", "--schema", "id long, port string", "--property", "iceberg.appends=true")
    site.must("append", "t", site.write("rows.csv", "id,port\n0,Riga\n"))
    refusal = site.python(JOB)
    runs = [(command[0], site.run(*command)) for command in COMMANDS]
    wrong = [f"{name} fails: {done.stderr.strip()[-60:]}" for name, done in runs if done.returncode]
    return wrong + ([refusal] if refusal and CONTROL else [])


main(test)
