package dev.ledgerline.core.cluster.members;

/**
 * A coordinator of this store, as this process last heard of it.
 *
 * @param id new with each start
 * @param isAlive whether it answered the last greeting
 * @param report what it said last
 */
public record Member(long id, String address, boolean isAlive, Report report) {
    /** Whether it should be given traffic. */
    public boolean isReady() {
        return isAlive && report.isReady();
    }
}
