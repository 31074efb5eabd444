"""A backup that says "Version N is backed up" must be recoverable, also if another backup overtook it."""

import signal
import time
from pathlib import Path

from rig import CONTROL, NEW, Rig, main


def test(r: Rig) -> tuple[bool, str]:
    r.start()
    r.must("create", "t", "--schema", "id long")
    paths = [f"f{i}" for i in range(3000)]
    for path in paths:
        Path(r.store, "t", path).write_text("x")
    r.commit("t", paths)
    first = r.spawn(NEW, "backup", "t", "--to", r.vault)
    if CONTROL:
        first.wait(120)
    else:
        # A short pause stands for a slower machine or link. It stays far below the pin's minute.
        while not Path(r.vault, "t", "data").exists() and first.poll() is None:
            time.sleep(0.001)
        first.send_signal(signal.SIGSTOP)
        assert not Path(r.vault, "t", "manifests").exists(), "the first backup was too quick"
    r.commit("t", removes=paths[1:])
    r.must("backup", "t", "--to", r.vault)
    first.send_signal(signal.SIGCONT)
    status, said = first.wait(120), first.log.read_text().strip()
    print("the first backup ->", status, said)
    if status != 0 or "Version 1 of t is backed up" not in said:
        return False, "the first backup does not claim to hold version 1"
    done = r.cli("recover", "u", "--from", r.vault + "/t", "--version", 1)
    whole = done.returncode == 0 and set(r.plan("u")) == set(paths)
    return not whole, f"version 1 was confirmed as backed up, and its recovery exits with {done.returncode}"


main(test)
