"""A client learns the other coordinators, unless a proxy is in front."""

import json
import time
import urllib.request

import pyarrow as pa
import rig

import ledgerline


class MembersTest(rig.Cluster):
    def await_members(self, url: str, count: int) -> None:
        request = urllib.request.Request(f"{url}/v1/members", headers={"Authorization": f"Bearer {rig.TOKENS['read']}"})
        for _ in range(600):
            with urllib.request.urlopen(request, timeout=60) as reply:
                if len(json.load(reply)["members"]) == count:
                    return
            time.sleep(0.1)
        self.fail("The coordinators did not find each other.")

    def test_only_a_direct_client_outlives_the_coordinator_that_it_was_given(self) -> None:
        name = self.new_table(pa.schema([("id", pa.int64())])).name
        process, url = self.start_coordinator()
        self.await_members(url, 2)
        direct = ledgerline.connect(url).table(name)
        proxied = ledgerline.connect(self.proxy(url, "", lambda body: body), retry_seconds=0).table(name)

        process.kill()
        process.wait(60)

        self.assertEqual(direct.append(pa.table({"id": [1]})), 1)
        self.assertRaises(ledgerline.BusyError, lambda: proxied.scan().to_table())
