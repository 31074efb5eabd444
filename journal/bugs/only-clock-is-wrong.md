# With one clock, a wrong time ended retention early

Fixed, for a step under a running process and for a clock that is wrong at the start. Broke K6, R5 and K7.

**Found by** the author; an independent model tester showed the second case.

**How it showed.** A directory on the coordinator's own machine, whose clock is a month ahead. Vacuum deleted the files of versions that were replaced a moment ago.

**Cause.** A clock cannot tell its own step from time that has passed.

**Fix, under a running process.** `SteadyClock` reads the machine's clock once, and counts on monotonically. Steps that add up to half a second are followed.
`RetentionClock` treats the store's clock alike. A step that brings one clock to the other's time is a correction, and is followed.

**Fix, across starts.** On a directory a period must also have been measured. The measure is the machine's uptime, which goes on between processes. Coordinators
every ten minutes, and each vacuum, store the stretch of dates that it has covered. A process goes on with a stretch if its date less its uptime is the same, and else
begins one. `MeasuredTime` leaves out what lies between stretches, for versions, keys and writers' notes. That also covers a paused virtual machine whose clock is then set.
It leaves out what lies before the first too, except for notes: one that is taken early only has its writer's commit refused, and the fault check backdates notes to show that.
A [slow clock](slow-clock-at-one-start.md) took one more rule.

| Option | Why not |
| --- | --- |
| Date commits by the machine's clock, and only expire by the steady one | One commit in the future dates all later ones there |
| Move towards the new time slowly | At 0.1%, a week's retention ends ten minutes early |
| Count only while a process runs | Nothing would expire for a coordinator that is started only for a nightly vacuum |
| Ask the operator after a long rest | Cleanup and automatic vacuum have nobody to ask |
| Monotonic time alone | It stands still while a laptop sleeps. `/proc/uptime` tells a suspension from a step |

A [step between two starts](clock-set-between-two-starts.md) took a note of its own.

**Test.** `OnlyClockTest`, and `WrongClockTest` for two clocks.

**Cost.** On a directory, each restart of the machine lengthens periods by the time from its last coordinator's end to the next one's start, and by up to ten minutes more.
Earlier releases measured nothing, so periods that were under way begin again at the upgrade.
