"""Times loads of one table with real manifests, one after another. Run `bench drive` beside it for a busy table."""

import argparse
import json
import time
import urllib.error
import urllib.request


def load(url: str) -> tuple[float, str]:
    """The seconds until a load succeeded, and the number of files that it showed."""
    start = time.monotonic()
    while True:
        try:
            with urllib.request.urlopen(url) as reply:
                snapshot = json.load(reply)["metadata"]["snapshots"][-1]
            return time.monotonic() - start, snapshot["summary"]["total-data-files"]
        except urllib.error.HTTPError as refusal:
            if refusal.code != 503:
                raise SystemExit(refusal.read().decode()) from refusal
            time.sleep(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("coordinator")
    parser.add_argument("table")
    parser.add_argument("--seconds", type=float, default=30, help="how long to go on after the first load")
    parser.add_argument("--pause", type=float, default=1, help="seconds between two loads")
    chosen = parser.parse_args()
    url = f"{chosen.coordinator}/iceberg/v1/manifests/namespaces/default/tables/{chosen.table}"
    first, files = load(url)
    print(f"First load: {first * 1000:.0f} ms, {files} files")
    times = []
    end = time.monotonic() + chosen.seconds
    while time.monotonic() < end:
        time.sleep(chosen.pause)
        seconds, files = load(url)
        times.append(seconds * 1000)
    if times:
        times.sort()
        median, ninth, worst = (times[int(share * (len(times) - 1))] for share in (0.5, 0.9, 1))
        print(f"{len(times)} more: p50 {median:.0f} ms, p90 {ninth:.0f}, slowest {worst:.0f}; {files} files at the end")


if __name__ == "__main__":
    main()
