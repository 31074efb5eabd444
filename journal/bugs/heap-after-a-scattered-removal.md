# A coordinator of 256 MiB overflowed once after a huge scattered removal

Open. Seen once. Related to J29. Breaks B1.

**Found by** the author, while trying the leads on restores and `readVersion`.

**How it showed.** On 60M files with hashed paths, one commit removed every fifteenth. Eight commits with the version before as `readVersion`, and no `where`, followed at once. A quarter of a second later the coordinator ended with `OutOfMemoryError`.

**Cause.** Not established. That commit's slot has 7.5 MB, a bit for each row of the table, and `SlotObjects` reserves nothing for reading and decoding it, in each thread that wants it.

**Tried.** Four more runs on the same table held, with peaks of at most 209 MiB. One repeated the sequence, and one had 32 such commits. Their checks took turns, and the rest got `busy`.
Three restores that each brought back or removed those 4M files held too, in 24 to 41 s.

**Test.** None, since it did not repeat.
