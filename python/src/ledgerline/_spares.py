"""Names the folder in which a table keeps a link to each imported file, or a copy of it."""

import re

_FOLDER = "_ledgerline/imported"
_S3 = "s3://"
_SPARE = re.compile(f".*/{_FOLDER}(-s3)?/(.*)", re.DOTALL)


def original_root(root: str | None) -> str | None:
    """The read-only root for which a planned file's `root` stands."""
    if root and (spare := _SPARE.fullmatch(root)):
        return (_S3 if spare[1] else "/") + spare[2]
    return root


def folders_of(root: str | None, location: str) -> list[str]:
    """Where to look for a planned file, in order. Delta may have deleted an imported one since the plan."""
    if root is None:
        return [location]
    if root != original_root(root):
        return [root]
    suffix = "-s3/" + root.removeprefix(_S3) if root.startswith(_S3) else root
    return [root, f"{location}/{_FOLDER}{suffix}"]
