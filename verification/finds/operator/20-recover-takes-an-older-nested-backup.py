"""If two folders of backups fit --from, recover must name them or take the one that it was given."""

from rig import CONTROL, Rig, main


def test(r: Rig) -> tuple[bool, str]:
    r.start()
    r.must("append", "t", r.file("rows.csv", "id\n1\n"))
    r.must("backup", "t", "--to", r.vault if CONTROL else r.vault + "/t")
    r.must("append", "t", r.file("rows.csv", "id\n2\n"))
    assert f"backed up in {r.vault}/t:" in r.must("backup", "t", "--to", r.vault).stdout
    done = r.cli("recover", "t", "--from", r.vault + "/t", "--replace")
    got = r.rows("SELECT id FROM t ORDER BY id")
    assert got is not None
    return got != ["1", "2"], f"recover exits with {done.returncode}, and t holds {got}"


main(test)
