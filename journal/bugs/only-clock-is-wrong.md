# With one clock, a step of it ended retention early

Fixed under a running process. A clock that is already wrong when a process starts is outside the fault model.

**How it showed.** A directory on the coordinator's own machine, whose clock is set ahead by more than the retention. Vacuum deleted the files of versions
that were replaced a moment ago. A commit made meanwhile was dated a month ahead, and since dates never go back, so was every later one for that month.

**Fix.** `SteadyClock` reads the machine's clock once, when the process starts, and counts on monotonically. On Linux both clocks are slewed together, so
they part only by steps. Steps that add up to half a second are followed. `RetentionClock` treats the store's clock alike: a reading that fits neither the
last one nor the steady clock is passed over, and a first reading that shows the machine's own step is taken for the same clock. A step that brings one clock to
the other's time is a correction, and is followed. A file date in the future, which a slot gets during the step, no longer holds its version back.

**Options.**

| | Why not |
| --- | --- |
| Date commits by the machine's clock, and only expire by the steady one | One commit in the future dates all later ones there. Letting dates go back would end the search by time |
| Move towards the new time slowly | At 0.1%, a week's retention ends ten minutes early |
| Count only time that processes have seen pass, also across restarts | Nothing would expire while coordinators are down, or for commands that open the store |
| Monotonic time alone | It stands still while a laptop sleeps, so commits would be dated hours back. `/proc/uptime` tells a suspension from a step |

**What is left.** A process that starts with its only clock a month ahead sees what it would see after a month's rest. A virtual machine that is paused
without its kernel's knowledge, and then has its clock set, dates commits too early until the coordinator is restarted; the log warns of it.

**Test.** `OnlyClockTest`, and `WrongClockTest` for two clocks.
