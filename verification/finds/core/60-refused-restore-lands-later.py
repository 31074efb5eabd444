"""A keyed restore or alteration gets `not_found` or `bad_request`, and a late copy lands once the cause has passed.

The control has the restore refused with `conflict`, which lasts.
"""

from corerig import CONTROL, SCHEMA, Cluster, add, main


def test(cluster: Cluster) -> str | None:
    node = cluster.start("a")
    node.call("PUT", "t", {"schema": SCHEMA}).must()
    seen = node.call("POST", "t/commits", [add("a")], key="a").must().headers
    headers = {name: seen[name] for name in ("Ledgerline-Table-Id", "Ledgerline-Position")}
    writes = {
        "restore": ("POST", "t/restore", {"tag": "good"}),
        "untag": ("PATCH", "t", {"tags": {"good": None}}),
        "drop-column": ("PATCH", "t", {"changeColumns": {"drop": ["y"]}}),
    }
    if CONTROL:
        writes = {"restore": ("POST", "t/restore?version=4", {"version": 1})}

    first = {key: node.call(*write, key=key, headers=headers).code for key, write in writes.items()}
    assert set(first.values()) <= {"not_found", "bad_request", "conflict"}, first
    node.call("PATCH", "t", {"tags": {"good": 1}, "addColumns": [{"name": "y", "type": "long"}]}).must()
    node.call("POST", "t/commits", [add("b")], key="b").must()

    copies = {key: node.call(*write, key=key, headers=headers).code for key, write in writes.items()}
    if copies != first:
        return f"the writes got {first} and their copies {copies}; of a and b, the table has {node.paths('t')}"
    return None


if __name__ == "__main__":
    main(test)
