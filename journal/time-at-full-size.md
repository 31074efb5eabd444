# Where the main job's time goes at full size

**The question.** At 60M files, at the usual rates and at ten times those, are the coordinators busy, waiting for the store, or held up by a few late tasks?
And is the benchmark itself a limit? Only a machine that runs nothing else can tell.
