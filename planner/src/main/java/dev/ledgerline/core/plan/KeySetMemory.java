package dev.ledgerline.core.plan;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.memory.Cache;

/**
 * What all uses of key sets in a process share. The cache lends it.
 *
 * @param joins for joining a set with some sections of runs
 * @param results for the rows that plans keep afterwards. What finds no room here is spilled
 * @param rowsPerJoin how many files to join at once, so that several joins have room
 */
public record KeySetMemory(Allowance joins, Allowance results, long rowsPerJoin) {
    static KeySetMemory of(Resources resources) {
        Cache cache = resources.cache();
        long bytes = cache.capacityBytes();
        return new KeySetMemory(
                new Allowance("joining key sets", bytes / 2, resources.platform(), cache.newLoan()::resize),
                new Allowance("plans by key sets", bytes / 6, resources.platform(), cache.newLoan()::resize),
                bytes / 32 * Byte.SIZE);
    }
}
