package dev.ledgerline.core.run;

/** A run and the rows of it that no longer count. */
public record MaskedRun(Run run, RowMask dead) {
    public static MaskedRun whole(Run run) {
        return new MaskedRun(run, RowMask.NONE);
    }

    public int liveRows() {
        return run.rows() - dead.count();
    }
}
