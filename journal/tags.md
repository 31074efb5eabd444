# Tags

## What a tag keeps

| Option | Why, or why not |
| --- | --- |
| Only its version | What users of Iceberg expect, and far cheaper on a busy table. But the log has one floor, vacuum ends all versions before a number, and a restore undoes the commits between. Each would need a second rule, in the code that deletes. Not built |
| Its version and all later ones | Chosen. That is what a backup's pin does, and cleanup and vacuum already order it against their announcements. The command and the manual say what it costs |

## How it is set

A pin's requests have no key, since each pin has a fresh id. Tags reuse names, so a late copy of a drop could take the next tag of that name,
and vacuum then its files. As part of an alter, a tag has that commit's key and shows in the history, at the price of a version.

Tags are in the state and not in the definition, which a backup copies into a table that lacks those versions.
