"""Python's append ends the whole process with SIGABRT if no row of a file has an inner list of maps."""

from clientlib import CannotTell, Site, main

JOB = """
import resource, ledgerline, pyarrow as pa
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
schema = pa.schema([("id", pa.int64()), ("legs", pa.list_(pa.list_(pa.map_(pa.string(), pa.int64()))))])
client = ledgerline.connect()
client.create_table("t", schema)
client.table("t").append(pa.table({"id": [1], "legs": [[[[("kg", 7)]]] if control else []]}, schema))
result(client.table("t").scan().to_table().num_rows)
"""


def test(site: Site) -> list[str]:
    site.start()
    try:
        count = site.python(JOB)
    except CannotTell:
        if site.last.returncode >= 0:
            raise
        print(site.last.stderr[-600:])
        return [f"the append ended its process with the signal {-site.last.returncode}"]
    return [] if count == 1 else [f"the table has {count} rows"]


main(test)
