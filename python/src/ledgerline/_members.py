"""Which coordinators a client may use beside those that it was given."""

import urllib.parse
from typing import Any, NamedTuple

DIGEST_HEADER = "Ledgerline-Members"
AVOID_HEADER = "Ledgerline-Avoid"
ID_HEADER = "Ledgerline-Member"


class Coordinator(NamedTuple):
    url: urllib.parse.SplitResult
    # The id of the process that is expected there, unless the user gave the URL.
    member: str | None = None


def others_in(listing: Any, source: Coordinator, given: list[Coordinator]) -> list[Coordinator]:
    """None unless the source is listed by the URL that reached it, since a client must not go around a proxy."""
    urls = {member["id"]: urllib.parse.urlsplit(member["url"]) for member in listing["members"]}
    if urls[listing["self"]] != source.url:
        return []
    return [
        Coordinator(url, member)
        for member, url in urls.items()
        if url.scheme == source.url.scheme and Coordinator(url) not in given
    ]
