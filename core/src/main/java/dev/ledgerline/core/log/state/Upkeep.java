package dev.ledgerline.core.log.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.log.AdoptedColumn;
import dev.ledgerline.core.log.Cleanup;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.run.RunId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far the background work on a table has got.
 *
 * @param checkpointVersion of the newest root
 * @param checkpointSlot of the newest root
 * @param vacuumedVersion earlier versions list files that vacuum has claimed
 * @param repairedSlot the slot of the last {@link Entry.Repaired}, or -1
 * @param damaged objects that no replay should use
 * @param pins the versions that are being copied
 * @param adopted the columns that are indexed because plans use them
 * @param divergedSlot after which this process's layout is not the log's, having avoided damage; null in every root
 * @param tags the named versions
 * @param erasedVersion that of the last {@link Entry.Erased}, or 0
 */
public record Upkeep(
        @Tag("v") long checkpointVersion,
        @Tag("s") long checkpointSlot,
        @Tag("c") Cleanup cleanup,
        @Tag("x") long vacuumedVersion,
        @Tag("r") long repairedSlot,
        @Tag("d") List<RunId> damaged,
        @Tag("p") List<Entry.Pinned> pins,
        @Tag("a") List<AdoptedColumn> adopted,
        @Tag("y") @Nullable Long divergedSlot,
        @Tag("t") Map<String, Long> tags,

        @Tag("e") @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        long erasedVersion) {
    static final Upkeep NONE =
            new Upkeep(0, 0, Cleanup.NONE, 0, -1, List.of(), List.of(), List.of(), null, Map.of(), 0);

    public Upkeep {
        adopted = Objects.requireNonNullElse(adopted, List.of());
        tags = Objects.requireNonNullElse(tags, Map.of());
    }

    /** The largest number if there is none. */
    public long oldestTaggedVersion() {
        return tags.values().stream().reduce(Long.MAX_VALUE, Math::min);
    }

    /** The ids of the pins that are holds. */
    public List<String> holds() {
        return pins.stream()
                .filter(Entry.Pinned::holdsFiles)
                .map(Entry.Pinned::id)
                .toList();
    }

    /** Whether an erasure has given up every version that lists a file of these removal records. */
    public boolean hasErased(DatedRun removals) {
        return erasedVersion > 0 && removals.newestVersion() <= erasedVersion;
    }

    public boolean hasDiverged() {
        return divergedSlot != null;
    }

    public Upkeep checkpointed(long version, long slot) {
        return slot < checkpointSlot
                ? this
                : new Upkeep(
                        version,
                        slot,
                        cleanup,
                        vacuumedVersion,
                        repairedSlot,
                        damaged,
                        pins,
                        adopted,
                        divergedSlot,
                        tags,
                        erasedVersion);
    }

    public Upkeep divergedAt(long slot) {
        return withDivergedSlot(Math.max(0, divergedSlot == null ? slot : Math.min(slot, divergedSlot)));
    }

    public Upkeep avoiding(Collection<RunId> more) {
        List<RunId> all =
                Stream.concat(damaged.stream(), more.stream()).distinct().toList();
        return new Upkeep(
                checkpointVersion,
                checkpointSlot,
                cleanup,
                vacuumedVersion,
                repairedSlot,
                all,
                pins,
                adopted,
                divergedSlot,
                tags,
                erasedVersion);
    }

    Upkeep withPins(List<Entry.Pinned> next) {
        return new Upkeep(
                checkpointVersion,
                checkpointSlot,
                cleanup,
                vacuumedVersion,
                repairedSlot,
                damaged,
                next,
                adopted,
                divergedSlot,
                tags,
                erasedVersion);
    }

    Upkeep adopting(List<AdoptedColumn> next) {
        return new Upkeep(
                checkpointVersion,
                checkpointSlot,
                cleanup,
                vacuumedVersion,
                repairedSlot,
                damaged,
                pins,
                next,
                divergedSlot,
                tags,
                erasedVersion);
    }

    Upkeep withTags(Map<String, Long> next) {
        return new Upkeep(
                checkpointVersion,
                checkpointSlot,
                cleanup,
                vacuumedVersion,
                repairedSlot,
                damaged,
                pins,
                adopted,
                divergedSlot,
                next,
                erasedVersion);
    }

    Upkeep converged() {
        return withDivergedSlot(null);
    }

    Upkeep forNewTable(long slot) {
        Cleanup unthinned = new Cleanup(cleanup.horizonSlot(), cleanup.floorSlot(), cleanup.floorVersion(), 0);
        return new Upkeep(
                0, slot, unthinned, 0, repairedSlot, damaged, pins, adopted, divergedSlot, tags, erasedVersion);
    }

    public Upkeep announced(Cleanup next) {
        return new Upkeep(
                checkpointVersion,
                checkpointSlot,
                next,
                vacuumedVersion,
                repairedSlot,
                damaged,
                pins,
                adopted,
                divergedSlot,
                tags,
                erasedVersion);
    }

    Upkeep vacuumed(long version) {
        long oldest = Math.max(vacuumedVersion, version);
        return new Upkeep(
                checkpointVersion,
                checkpointSlot,
                cleanup,
                oldest,
                repairedSlot,
                damaged,
                pins,
                adopted,
                divergedSlot,
                tags,
                erasedVersion);
    }

    Upkeep erased(long version) {
        return new Upkeep(
                checkpointVersion,
                checkpointSlot,
                cleanup,
                vacuumedVersion,
                repairedSlot,
                damaged,
                pins,
                adopted,
                divergedSlot,
                tags,
                version);
    }

    Upkeep repaired(long slot) {
        return new Upkeep(
                checkpointVersion,
                checkpointSlot,
                cleanup,
                vacuumedVersion,
                slot,
                damaged,
                pins,
                adopted,
                divergedSlot,
                tags,
                erasedVersion);
    }

    private Upkeep withDivergedSlot(@Nullable Long slot) {
        return new Upkeep(
                checkpointVersion,
                checkpointSlot,
                cleanup,
                vacuumedVersion,
                repairedSlot,
                damaged,
                pins,
                adopted,
                slot,
                tags,
                erasedVersion);
    }
}
