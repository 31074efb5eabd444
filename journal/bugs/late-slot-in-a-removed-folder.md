# A paused sequencer's slot can land in the log of the next table, if the folder was removed

Open. Not listed before. Breaks B3 and F2.

**Found by** the independent test of the fixes to the log.

**How it showed.** The sequencer was paused amid a slot. The table was dropped, its folder removed by hand, and the name
created again. When the sequencer resumed, the new table became `corrupt`. A follower that had missed the drop also served
the old table for up to a second.

**Cause.** Fences keep a deposed sequencer out, and they went with the folder. Its slot lands far behind the new log's end,
where it looks like proof of a hole. Followers compare the log's first slot only once a second.

**Test.** `LostObjectsTest.aPausedSequencerDoesNoHarmToTheTableThatFollowsARemovedFolder`, expected to fail.

**What is left.** A slot does not say which log it belongs to, so a stray one cannot be told from one behind a lost fence. The
term of slot 0 in every slot would tell, which changes the stored format. That was not built.
