"""`recover` must bring back a few hundred files of 1 MiB from S3 at the least memory that it accepts."""

from pathlib import Path

from rig import CONTROL, Rig, main

SIZE = 1 << (18 if CONTROL else 20)
VAULT = "s3://vault/ledgerline"


def test(r: Rig) -> tuple[bool, str]:
    r.minio()
    r.start()
    r.must("create", "t", "--schema", "id long")
    adds = [{"path": f"f{i}", "size": SIZE} for i in range(400)]
    for add in adds:
        with Path(r.store, "t", add["path"]).open("wb") as file:
            file.truncate(SIZE)
    r.commit("t", adds)
    r.must("backup", "t", "--to", VAULT)
    for name in ("u1", "u2", "u3"):
        done = r.cli("recover", name, "--from", VAULT + "/t", "--memory", "256MiB")
        if "OutOfMemoryError" in done.stdout + done.stderr:
            return True, f"recover runs out of memory, and exits with {done.returncode}"
        assert done.returncode == 0 and len(r.plan(name)) == len(adds)
        for copy in Path(r.get(name)["location"]).glob("f*"):
            copy.unlink()
    return False, "three recoveries succeeded"


main(test)
