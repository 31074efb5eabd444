"""`verify --data` must not report damage in a sound table because vacuum overtook it."""

import signal
import time
from pathlib import Path

from rig import CONTROL, NEW, Rig, main


def test(r: Rig) -> tuple[bool, str]:
    r.start()
    rows = r.file("rows.csv", "id,day\n" + "".join(f"{i},{i % 100}\n" for i in range(200)))
    for _ in range(2):
        r.must("append", "t", rows, "--partition-by", "day")
    r.must("alter", "t", "--retention", "1s")
    verify = r.spawn(NEW, "verify", "t", "--data")
    # It loads its engine once it has its plan. The pause stands for the time that a large table takes.
    while "libduckdb" not in Path(f"/proc/{verify.pid}/maps").read_text():
        assert verify.poll() is None, "verify was too quick"
        time.sleep(0.001)
    verify.send_signal(signal.SIGSTOP)
    r.must("optimize", "t")
    time.sleep(4)
    if not CONTROL:
        r.must("vacuum", "t")
    verify.send_signal(signal.SIGCONT)
    status = verify.wait(200)
    print(verify.log.read_text()[:500])
    r.must("verify", "t", "--data")
    return status == 1, f"the check of a sound table exits with {status}"


main(test)
