"""A recovery that succeeds must hold the files of its source, whatever a refused attempt has left."""

import os
import subprocess
from pathlib import Path

from rig import CONTROL, Rig, main

WRITE = """
import sys, pyarrow, pyarrow.parquet
for path, ids in (sys.argv[1], [1, 1234567, 9999999]), (sys.argv[2], [2]):
    pyarrow.parquet.write_table(pyarrow.table({"id": ids}), path, compression="none")
"""


def test(r: Rig) -> tuple[bool, str]:
    r.start()
    r.must("create", "t", "--schema", "id long")
    a, b = Path(r.store, "t", "a.parquet"), Path(r.store, "t", "b.parquet")
    subprocess.run([os.environ["ARROW_PYTHON"], "-c", WRITE, a, b], check=True)
    r.must("append", "t", "--register", a, b)
    sound = {file: file.read_bytes() for file in (a, b)}
    a.write_bytes(sound[a].replace((1234567).to_bytes(8, "little"), (1234566).to_bytes(8, "little")))
    b.unlink()
    recover = "recover", "t", "--from", r.store, "--replace"
    if not CONTROL:
        assert r.cli(*recover).returncode == 1
    for file, content in sound.items():
        file.write_bytes(content)
    wanted = r.rows("SELECT id FROM t ORDER BY id")
    assert wanted == ["1", "2", "1234567", "9999999"]
    r.must(*recover)
    r.cli("verify", "t", "--data")
    got = r.rows("SELECT id FROM t ORDER BY id")
    return got != wanted, f"the source held {wanted}, and the recovered table holds {got}"


main(test)
