#!/usr/bin/env python3
"""A MERGE whose analysis takes over 25 s rewrites newer files with its old columns, and erases a column that was
added meanwhile. --control leaves the analysis quick.
"""

import json

from clientlib import CannotTell, Site, main

JOB = """
import os, time
from pyspark.sql.functions import AnalyzeResult, udtf
from pyspark.sql.types import StructType

spark.sql("CREATE TABLE ledger.t (id INT, kg INT, note STRING) TBLPROPERTIES (upkeep = 'auto')")
spark.sql("ALTER TABLE ledger.t DROP COLUMN note")
once, url, package = os.path.abspath('once'), os.environ['LEDGERLINE_COORDINATOR'], os.environ['PYTHONPATH']

@udtf
class Fixes:
    '''Stands for a source whose schema takes long to infer, during which another writer works.'''
    @staticmethod
    def analyze():
        if not os.path.exists(once):
            os.mkdir(once)
            import sys, urllib.request
            sys.path.append(package)
            import ledgerline, pyarrow
            change = b'{"addColumns":[{"name":"note","type":"string"}]}'
            urllib.request.urlopen(urllib.request.Request(
                url + '/v1/tables/t', change, {'Content-Type': 'application/json'}, method='PATCH'))
            ledgerline.connect(url).table('t').append(pyarrow.table({'id': [1, 2], 'note': ['fragile', 'frozen']}))
            time.sleep(0 if control else 28)
        return AnalyzeResult(StructType().add('id', 'integer'))
    def eval(self):
        yield (1,)

spark.udtf.register('fixes', Fixes.asDeterministic())
result(outcome('MERGE INTO ledger.t t USING (SELECT * FROM fixes()) s ON t.id = s.id'
               ' WHEN MATCHED THEN UPDATE SET kg = 5'))
"""


def test(site: Site) -> list[str]:
    site.start()
    failure = site.spark(JOB)
    rows = site.rows("SELECT * FROM t ORDER BY id")
    print("MERGE:", failure or "done", "\nrows:", json.dumps(rows))
    if len(rows) != 2 or (failure and "dev.ledgerline" not in failure):
        raise CannotTell(f"the job did not run as meant: {failure}")
    notes = [row["note"] for row in rows]
    return [] if notes == ["fragile", "frozen"] else [f"the confirmed notes have become {notes}"]


main(test)
