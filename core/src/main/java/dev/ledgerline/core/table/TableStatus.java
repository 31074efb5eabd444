package dev.ledgerline.core.table;

/**
 * What a process last knew of a table, for monitoring.
 *
 * @param coldRows in runs whose paths this process has yet to fetch
 * @param sequencer its address, or the empty string
 * @param leading whether that is this process
 * @param takeovers by this process
 * @param maintenanceFailures of background work in this process
 * @param findingsUsed the forwarded commits for which this process went on from their receiver's look-ups
 * @param findingsLost those whose look-ups it could not finish, send or read
 */
public record TableStatus(
        String name,
        long version,
        long liveFiles,
        long lastCheckpoint,
        int checkpointInterval,
        int runs,
        long coldRows,
        int openMerges,
        String sequencer,
        boolean leading,
        long takeovers,
        long maintenanceFailures,
        long findingsUsed,
        long findingsLost) {}
