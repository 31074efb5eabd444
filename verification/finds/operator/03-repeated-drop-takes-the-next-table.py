"""A keyed drop that got not_found must get it again, and not drop a table that was created since."""

from rig import CONTROL, Rig, main


def test(r: Rig) -> tuple[bool, str]:
    r.start()
    definition, key = {"schema": [{"name": "id", "type": "long"}]}, {"Idempotency-Key": "drop-if-exists"}
    if CONTROL:
        r.http("PUT", "t", definition)
    first, _ = r.http("DELETE", "t", headers=key)
    assert first == (204 if CONTROL else 404)
    assert r.http("PUT", "t", definition)[0] == 201
    assert r.commit("t", ["a"])[0] == 200
    second, _ = r.http("DELETE", "t", headers=key)
    left, _ = r.http("GET", "t")
    return second != first or left != 200, f"the drop got {first} and its repeat {second}; the new table answers {left}"


main(test)
