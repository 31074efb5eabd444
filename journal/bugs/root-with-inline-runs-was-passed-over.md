# A root that carried its unfolded runs was passed over in a fall-back

Fixed. It came with the roots that are written for checkpoints under way at a takeover. Breaks K3.

**Found by** the simulation, at seed 99.

**How it showed.** With a later run damaged, a retained version was `corrupt`, although the floor's root and the log
were whole.

**Cause.** Once it has met damage, a replay looks for every run of a root in the store before it trusts that root. Such
a root holds inline runs, which are not in the store.

**Fix.** Inline runs are not looked for. The same mistake made such a replay pass over the layout of a `Repaired` entry, and keep a
right but private one, which called for another repair.

**Test.** `SimulationTest`, whose seed 99 fails without the fix, and `RepairEntryTest`.

**Cost.** None.
