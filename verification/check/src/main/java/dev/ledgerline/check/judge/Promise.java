package dev.ledgerline.check.judge;

/** The promises that are checked. */
public enum Promise {
    /** This one is the check's own. Without it, most of the first table's promises cannot be judged. */
    ALL_SEEN("The check's clients saw every version before it expired"),
    ONE_LOG("Versions have no gaps, and everyone sees the same actions in each"),
    DURABLE("A commit acknowledged as version N is version N"),
    EXACTLY_ONCE("A commit appears once, however often it is repeated; its key fits no other actions"),
    WHOLE("Every version is the whole of something that a client sent"),
    REFUSALS("A refused commit wrote nothing"),
    CONFLICTS("One commit wins a version or a removal, and a conflict has a cause"),
    EXACT_READS("A read at N gives exactly the matching files of a replay to N"),
    NEVER_BACKWARDS("No reply is older than one that ended before it began"),
    RETENTION("A version is readable for the retention period, and then expires"),
    MERGE_TASKS("A merge's tasks are disjoint and cover its plan"),
    MERGE_RESULTS("A merge commits the first whole result of each task, as one version"),
    MERGE_CONFLICTS("A merge conflicts exactly when the rules say so"),
    MERGE_SURVIVES("A merge lasts until it is committed, refused or abandoned"),
    LATE_COPIES("A late copy of any write changes nothing, and gets the first one's answer"),
    ONE_TABLE("A request that names a table reaches no other; a table lasts until its drop, and no longer"),
    MERGE_ENDS("A merge that was committed or abandoned never opens again"),
    RESTORES("A restore leaves exactly its version's files, whatever races with it"),
    EPOCHS("An epoch is skipped exactly if the table has it, also after a restore"),
    VACUUM("Vacuum deletes only files whose latest removal has expired"),
    ROWS_ONCE("A confirmed append, merge or delete of rows took effect once, and a refused one never"),
    EXACT_ROWS("A query at N gives exactly the rows of a replay to N, whatever optimize has packed"),
    ROW_FILES("A Parquet file stays in the store while a retained version needs it"),
    NAME_HOLDERS("A name has one table at a time, which only a drop or recover --replace ends, and for good"),
    KEPT_COMMITS(
            "Across drops, removed folders and recoveries, a confirmed commit is once in the table that has its file"),
    RECOVERED_ENTRIES("A recovered table has exactly the entries of the newest backup, or of the dropped table"),
    RECOVERED_FILES("A table that is served, recovered or not, has its data files, byte for byte"),
    RECOVERED_VERSIONS("A recovered table's versions go on above the old ones, which answer 410"),
    TOKENS("A commit needs a token that allows it"),
    SOUND("No reply is malformed or reports damage or a defect, and verification finds nothing"),
    MEMORY("Peak resident memory stays 3% under --memory"),
    SPILL_CAP("The local directory stays under --spill-cap"),
    NO_HANG("Every command ends, and no client waits for ten times the 3 s"),
    OUTAGE("A client that moves on from a silent coordinator is served within 3 s");

    private final String text;

    Promise(String text) {
        this.text = text;
    }

    String text() {
        return text;
    }
}
