package dev.ledgerline.core.simulation;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.core.table.TableFixture;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What one seed is about. Each leaves some kinds of fault out, since a run with all of them at once gets little done.
 *
 * @param askingPercent the share of coordinators to which the store is remote, so that they ask the sequencer
 * @param paths how many different paths the writers draw from
 * @param stepFaultsPerMille the share of store steps and messages that fail or stall
 * @param slotMillis how long the create of a slot takes while faults rage. If not 0, writers also come in bursts
 * @param maxSkew how far a machine's clock may be from the true time
 */
record Scenario(
        int coordinators,
        int askingPercent,
        TableDefinition table,
        int paths,
        int stepFaultsPerMille,
        int slotMillis,
        Duration maxSkew,
        Set<Fault> faults) {
    enum Fault {
        CRASH,
        POWER_LOSS,
        HANDOVER,
        FREEZE,
        STALL,
        PARTITION,
        STORE_OUTAGE,
        CLOCK_JUMP,
        LEAP,
        DAMAGE,
        COLD_CACHE
    }

    /** @param isExempt whether commits need no files. Only then would a gap in vacuum's own guards show */
    static Scenario draw(Random random, boolean hasKeys, boolean isExempt) {
        TableDefinition table = (hasKeys ? TableFixture.KEYED : TableFixture.DEFINITION)
                .withCheckpointInterval(oneOf(random, 1, 2, 3, 5, 8))
                .withRetention(Duration.ofSeconds(oneOf(random, 1, 1, 3, 8, 1800, 604_800)))
                .withProperties(isExempt ? Map.of(TableProperties.REQUIRE_FILES, "false") : Map.of())
                .withKeyRetention(Duration.ofHours(3));
        Set<Fault> faults = new TreeSet<>(List.of(Fault.COLD_CACHE));
        Stream.of(Fault.values()).filter(fault -> random.nextBoolean()).forEach(faults::add);
        return new Scenario(
                oneOf(random, 1, 2, 3, 3),
                oneOf(random, 0, 60, 100, 100),
                table,
                oneOf(random, 12, 60, 60, 1500),
                oneOf(random, 0, 3, 10, 30),
                oneOf(random, 0, 0, 0, 20, 80),
                Duration.ofSeconds(oneOf(random, 0, 0, 2, 2, 2400)),
                faults);
    }

    Scenario withThreeRemoteCoordinators() {
        return new Scenario(3, 100, table, paths, stepFaultsPerMille, slotMillis, maxSkew, faults);
    }

    static int oneOf(Random random, int... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
