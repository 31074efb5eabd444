"""A merge over a key set opens again under its old id, with its old results, once its key has expired.

Two merges end: one is abandoned, one committed. Two days later (default settings), their openings and commits are
sent again. The control writes the same condition as a list.
"""

import time

from corerig import CONTROL, SCHEMA, Cluster, add, main, remove
from warp import Warp


def file(path: str, x: int) -> dict:
    return add(path, stats={"numRecords": 1, "minValues": {"x": x}, "maxValues": {"x": x}})


def test(cluster: Cluster) -> str | None:
    warp = Warp(cluster)
    node = cluster.start("a")
    node.call("PUT", "t", {"schema": SCHEMA}).must()
    node.call("POST", "t/commits", [file("kept", 1)], key="first").must()

    openings, routes = {}, {}
    results = {"abandoned": [remove("kept"), file("given-up", 1)], "committed": [file("deleted-later", 9)]}
    for x, (name, result) in enumerate(results.items(), 1):
        keys = node.call("POST", "t/key-sets", b"%d\n" % x, column="x").must().json
        openings[name] = {"where": f"x IN ({x})" if CONTROL else keys["where"], "tasks": 1}
        routes[name] = "t/merges/" + node.call("POST", "t/merges", openings[name], key=name).must().json["id"]
        node.call("PUT", routes[name] + "/tasks/0/result", result).must()
    node.call("DELETE", routes["abandoned"]).must()
    assert node.call("POST", routes["abandoned"] + "/commit").status == 404
    print("committed:", node.call("POST", routes["committed"] + "/commit").must())
    node.call("POST", "t/commits", [remove("deleted-later")], key="delete").must()

    for day in range(3):
        for i in range(110):
            node.call("POST", "t/commits", [file(f"other/{day}-{i}", 100)], key=f"{day}-{i}").must()
        time.sleep(2)
        warp.skip(15 * 3600)
        time.sleep(4)

    before, wrong = node.paths("t"), []
    for name, route in routes.items():
        again = node.call("POST", "t/merges", openings[name], key=name)
        commit = node.call("POST", route + "/commit")
        print(f"{name}: opening {again}\n  commit of the old id: {commit}")
        if again.json.get("state") == "open" and route.endswith(again.json["id"]):
            wrong.append(f"the {name} merge opened again, and its commit got {commit}")
    if changed := sorted(set(before) ^ set(node.paths("t"))):
        wrong.append(f"these paths came or went: {changed}")
    return "; ".join(wrong) or None


if __name__ == "__main__":
    main(test)
