#!/usr/bin/env python3
"""C8: a handle whose actions are few enough to travel inside it serves any number of times."""

import subprocess
from pathlib import Path

from corerig import CONTROL, SCHEMA, Cluster, main, remove

HANDLE = {"Content-Type": "application/vnd.ledgerline.change"}
# What Spark's tasks do, with the release's own jars.
WRITER = """
import dev.ledgerline.client.*; import dev.ledgerline.core.run.Runs; import dev.ledgerline.core.sort.*;
import dev.ledgerline.core.cache.Stores; import dev.ledgerline.core.disk.Resources;
import java.nio.file.*; import java.util.*;
public class Writer {
    public static void main(String[] args) throws Exception {
        try (var client = LedgerlineClient.connect(args[0]); var room = Resources.temporary(256L << 20, 1L << 30)) {
            var now = client.table("t").describe();
            var runs = new Runs(Stores.open(now.logLocation()), room);
            try (var builder = new ChangeBuilder(now.definition(), runs, now.slot(), room)) {
                for (int i = 0; i < Integer.parseInt(args[2]); i++) {
                    builder.add(i == 0 ? "a" : UUID.randomUUID().toString(), 1, 0, Map.of(), null, true);
                }
                Files.write(Path.of(args[1]), builder.finish().toBytes());
            }
        }
    }
}"""


def test(c: Cluster) -> str | None:
    a = c.start("a")
    a.call("PUT", "t", {"schema": SCHEMA}).must()
    words = Path(f"/proc/{a.process.pid}/cmdline").read_text().split("\0")
    source, handle = Path(c.work, "Writer.java"), Path(c.work, "handle")
    source.write_text(WRITER)
    java = [words[0], "-cp", words[words.index("-cp") + 1], source, f"http://127.0.0.1:{a.port}", handle]
    subprocess.run([*java, "30000" if CONTROL else "100"], env=c.env, check=True, timeout=120)
    a.call("POST", "t/commits", handle.read_bytes(), "first", HANDLE).must()
    a.call("POST", "t/commits", [remove("a")], "remove").must()
    again = a.call("POST", "t/commits", handle.read_bytes(), "second", HANDLE)
    print("second use:", again)
    assert again.code in ("ok", "bad_request")
    return "the handle served twice, and brought a removed file back" if "a" in a.paths("t") else None


main(test)
