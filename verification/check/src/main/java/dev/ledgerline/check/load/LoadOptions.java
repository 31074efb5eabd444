package dev.ledgerline.check.load;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The size of the load. */
public final class LoadOptions {
    @Option(names = "--seconds", description = "How long the load lasts (${DEFAULT-VALUE}).")
    int seconds = 120;

    @Option(names = "--writers", description = "Ingest workers (${DEFAULT-VALUE}).")
    int writers = 300;

    @Option(
            names = "--rate",
            description = "Commits a second from all of them; also small plans, at half that (${DEFAULT-VALUE}).")
    int rate = 100;

    @Option(names = "--files", description = "Files in the table at the start (${DEFAULT-VALUE}).")
    int files = 100_000;

    @Option(names = "--retention", description = "The table's retention in seconds (${DEFAULT-VALUE}).")
    int retentionSeconds = 30;

    @Option(names = "--no-merges", description = "Leave out the mergers, since an open merge hurries background work.")
    boolean noMerges;

    @Option(names = "--seed", description = "Seeds the choice of operations and faults (${DEFAULT-VALUE}).")
    long seed = 1;

    public Duration retention() {
        return Duration.ofSeconds(retentionSeconds);
    }

    /** A generous guess at the seconds that compacting and indexing the table take, beyond those between two faults. */
    public Duration timeToCompact() {
        return Duration.ofSeconds(files / 200_000);
    }

    public long seed() {
        return seed;
    }
}
