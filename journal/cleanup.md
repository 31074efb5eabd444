# Cleanup without reading a week of log

## The problem

An object may be deleted when no retained version needs it and no paused job can still enter it in the log. A week is 3
to 30 million slots, so "no retained version needs it" cannot be answered by reading them. These options were weighed
on paper.

| option | verdict |
| --- | --- |
| Delete what is unreachable and older than some age | rests on clocks: a job that is paused for longer commits files that are gone |
| Mark from every retained root and slot | reads the whole log on each pass |
| A horizon alone: refuse jobs older than it, delete unnamed objects older than the horizon that the floor's root records | safe and cheap, but it ties two things together, see below |
| **The horizon for orphans, and the log's own record of what each rewrite released for the rest** | chosen |

## Why two rules

With the horizon alone, garbage lives for the retention period plus the horizon's lag. A short lag refuses a long upload
for ever on a table with short retention. A long lag leaves an hour of compaction inputs on a table that retains five
minutes. But almost all garbage is such inputs, and the slots that released them are about to be deleted anyway. Reading
each slot once before deleting it names them, and also tells which slots are fences, which removed a list of fences
from the table's state. The horizon can then be a lazy hour.

## What nearly went wrong

- A repair names runs that compaction had released, which breaks "released means never needed again". So the floor may
  not stop between a release and the repair, and a repair that branched off below the floor is refused.
- Thinning roots by "keep one every so often" lets a deposed cleaner delete the root that its successor has just chosen
  as the floor. Thinning is now announced in the log, by a rule that depends only on the version.
- A second vacuum that finished and released a crashed vacuum's claim would be wrong if the first was only paused. A
  shared claim is never released.

## The details as built

### The floor

The sequencer deletes only under `_ledgerline/`, in this order.

1. It picks the newest readable root that is older than every retained version and every open merge's read version, and
   that has two readable roots after it, but none at a void slot. The log must record it, or a later one, before the oldest
   retained version, so that a backup of any time since has it. It syncs that root, whose writer may have crashed before doing so,
   and reads back the runs and bitmaps that the root names and the present floor does not. Damage starts a repair.
2. It **announces** that root as the new floor in the log, with a **horizon**: the slot that the log had reached an hour
   or more ago, or the slot of the oldest open merge if that is earlier.
3. It creates the floor object. The newest floor object is never deleted, and a listing that sees one vanish starts
   again.
4. It deletes older roots, unneeded objects, and the slots below the floor other than fences.

Every run's name carries the slot at which its job began. From the announcement on, the sequencer refuses any commit,
merge, checkpoint or compaction whose objects are older than the horizon. An object is deleted only if the floor's root
does not name it, and

- a slot below the floor released it, or
- it is older than the horizon *recorded in that root*.

In the first case no later state holds it. In the second it could not have entered the log after the root, and had it
entered before and still been in use, the root would name it. So a cleaner that is paused and deposed deletes only what
the log has given up. The price is that one upload, import or compaction must finish within an hour to be sure of being
accepted, and that an orphaned object stays for the retention period plus up to two hours.

A request that misses an object looks at the log again. If the floor has moved meanwhile, it starts over, and so ends in
an answer or `version_expired`.

A bucket that is set back to an earlier time has that time's floor, without what cleanup has deleted since. So when a slot is
missing, the next root counts as the floor if the version after it has expired, or if only fences are left before it.
In the second case, the loss counts as damage, and cleanup keeps its floor, until the lost versions have expired.

Every root from the floor on is kept. Release 0.1 announced that nine in ten of the older roots could go, and such a root
is never chosen as a floor.

### Repair

A coordinator that meets a damaged run replays from the newest root that does not name it, passing over the
compactions that led to it. It then takes the table over, logs its whole layout for the others to adopt, and writes a
checkpoint. Such a layout can name objects that had been released, so it is refused if it branched off below the
announced floor, and the floor next rises only to a root after the repair.
