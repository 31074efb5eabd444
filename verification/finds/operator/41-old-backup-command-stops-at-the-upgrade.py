"""Commands may be upgraded after the coordinators. The changelog must name each one that fails meanwhile."""

import os
from pathlib import Path

from rig import CONTROL, NEW, Rig, main, stop

OLD = os.environ["LEDGERLINE_FORMAT_3"]


def test(r: Rig) -> tuple[bool, str]:
    coordinator = r.start(OLD)
    rows = r.file("a.csv", "id,v\n1,a\n2,b\n")
    r.must("append", "t", rows, exe=OLD)
    r.must("backup", "t", "--to", r.vault, exe=OLD)
    stop(coordinator)
    r.start(OLD if CONTROL else NEW)
    r.must("append", "t", rows, exe=OLD)
    commands = [
        ("backup", "t", "--to", r.vault),
        ("recover", "u", "--from", r.vault + "/t"),
        ("export", "t", "--store", r.store, "--to-delta", r.dir / "out"),
    ]
    failed = [command[0] for command in commands if r.cli(*command, exe=OLD).returncode]
    changelog = (Path(NEW).resolve().parents[1] / "CHANGELOG.md").read_text()
    order = changelog.split("### Upgrade steps")[1].split("####")[0]
    unnamed = [command for command in failed if f"`{command}`" not in order]
    return bool(unnamed), f"these fail, and the order of the upgrade does not name them: {unnamed}"


main(test)
