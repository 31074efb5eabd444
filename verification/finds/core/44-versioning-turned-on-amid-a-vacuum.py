"""If versioning is turned on during a vacuum, paths that it deleted without a version id get no hold.

A delete that lands twice then takes a new, committed file. The control leaves versioning off.
"""

import time

from corerig import CONTROL, SCHEMA, Cluster, Reply, Request, add, main, remove

ENABLED = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
PATH = "daily.parquet"


def test(cluster: Cluster) -> str | None:
    proxy = cluster.use_s3()
    node = cluster.start("a")
    node.call("PUT", "t", {"schema": SCHEMA, "retention": "PT1S"}).must()
    cluster.s3("PUT", "t/" + PATH, b"old").must()
    node.call("POST", "t/commits", [add(PATH)], key="add").must()
    node.call("POST", "t/commits", [remove(PATH)], key="remove").must()
    deletes: list[Request] = []

    def rule(request: Request) -> Reply | None:
        if "delete" not in request.path or PATH.encode() not in request.body:
            return None
        reply = request.land()
        deletes.append(request)
        if not CONTROL:
            cluster.s3("PUT", None, ENABLED, versioning="").must()
        node.call("POST", "t/commits", [add("meanwhile.parquet")], key="meanwhile").must()
        return reply

    proxy.rule = rule
    time.sleep(5)
    assert node.call("POST", "t/vacuum").must().lines[-1]["end"]["files"] == 1
    assert len(deletes) == 1, "the delete was not answered at its first attempt"

    # A process that has deleted an object without an id holds all tombstones' paths, but only in its memory.
    for i in range(2):
        time.sleep(5)
        node.kill()
        node = cluster.start("a", port=node.port)
        node.call("POST", "t/commits", [add(f"later-{i}.parquet")], key=f"later-{i}").must()

    cluster.s3("PUT", "t/" + PATH, b"new").must()
    commit = node.call("POST", "t/commits", [add(PATH)], key="again")
    print("commit:", commit)
    if commit.code == "conflict":
        return None
    commit.must()
    deletes[0].land().must()
    if PATH in node.paths("t") and cluster.s3("GET", "t/" + PATH).status == 404:
        return f"the commit got {commit} and {PATH} is live, but the store answers 404 for it"
    return None


if __name__ == "__main__":
    main(test)
