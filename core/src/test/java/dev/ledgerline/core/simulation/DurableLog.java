package dev.ledgerline.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotName;
import dev.ledgerline.core.store.Ordinals;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.TableFixture;
import dev.ledgerline.core.tenure.Ending;
import dev.ledgerline.core.tenure.Tenures;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The entries of the logs that one name stands for in turn, as their slots and records become durable. */
final class DurableLog {
    private final World world;
    private final String name;

    /** The slots in the log of which only the copies have been stored yet. */
    private final NavigableMap<Long, String> awaited = new TreeMap<>();

    private String folder;
    private CatalogRecord seal;
    private long nextRecord;
    private boolean isLost;
    private boolean givesWord;
    private boolean isFree;
    private long ordinal;
    private boolean isOfFormat3;
    private Long tenure;
    private boolean hasResigned;
    private long term;
    private String termsFolder;
    private long nextSlot;
    private String nextSlotName;

    DurableLog(World world, String name) {
        this.world = world;
        this.name = name;
    }

    /** Shows each entry of the next slot to {@code reader}, with the slot's number. Returns false if there is none yet. */
    boolean advance(ObjLongConsumer<Entry> reader) {
        awaited.values().removeIf(world.store::isDurable);
        if (isLost && advanceCatalog()) {
            return true;
        }
        Slot slot = nextSlotName == null ? null : nextInLog();
        if (slot == null) {
            return advanceCatalog();
        }
        isOfFormat3 = slot.stamp() != null;
        hasResigned = slot.entries().stream().anyMatch(Entry.Resigned.class::isInstance);
        if (slot.entries().get(0) instanceof Entry.Fence fence) {
            ordinal = fence.ordinal();
            if (slot.number() > 0 && tenure == null && fence.tenure() != null) {
                world.truth.count("table switched");
            }
            assertThat(slot.number() > 0 && tenure != null && fence.tenure() == null)
                    .as("a log goes back to format 4")
                    .isFalse();
            tenure = fence.tenure();
            term = fence.term();
            givesWord = fence.marked();
            termsFolder = folder;
        }
        if (slot.term() != term) {
            world.truth.count("void slot");
        } else {
            if (slot.unconfirmed() > 0 && !slot.isFence()) {
                world.truth.count("overlapping slot");
            }
            slot.entries().forEach(entry -> reader.accept(entry, nextSlot));
        }

        nextSlotName = folder + new SlotName(ordinal, term, ++nextSlot).objectName();
        if (slot.entries().get(0) instanceof Entry.Sealed sealed) {
            assertThat(slot.term())
                    .as("the term of a seal, which is never void")
                    .isEqualTo(term);
            seal = sealed.successor();
            nextSlotName = null;
        }
        return true;
    }

    /** Whether this slot and all before it have been stored. */
    boolean hasStored(long slot) {
        return awaited.headMap(slot, true).values().stream().allMatch(world.store::isDurable);
    }

    /** The log is about to be removed, so its successor may come without a seal. */
    void lose() {
        isLost = true;
    }

    /** Whether the log is sealed, and the next record is not durable yet. */
    boolean awaitsRecord() {
        return seal != null;
    }

    /** Whether the last record that has been passed frees the name. */
    boolean isFree() {
        return isFree;
    }

    /** With a closing slash. Null until the name has been given to a table. */
    String folder() {
        return folder;
    }

    private boolean advanceCatalog() {
        String object = Catalog.nameOf(name, nextRecord);
        if (!world.store.isDurable(object)) {
            return false;
        }
        CatalogRecord record = Envelope.CATALOG.read(world.store.objects(), object, CatalogRecord.class);
        if (!isLost) {
            assertThat(nextSlotName)
                    .as("the next slot of a log that has a successor")
                    .isNull();
            assertThat(seal).as("the seal before %s", record).isIn(record, null);
        }
        isLost = false;
        isFree = record.placement() == null;
        nextSlotName = null;
        nextRecord++;
        seal = null;
        if (record.placement() != null) {
            folder = record.placement().logPath() + "/";
            nextSlot = 0;
            awaited.clear();
            ordinal = 0;
            isOfFormat3 = false;
            nextSlotName = folder + TableFixture.firstTermSlot(0);
        }
        return true;
    }

    /** A slot is in the log if it or its copy is durable while no record ends its term, or if the next fence lies behind it. */
    private Slot nextInLog() {
        Slot stored = durable(nextSlotName);
        Slot slot = stored == null && tenure != null && isOfFormat3
                ? copiesOf(nextSlot).findAny().map(this::durable).orElse(null)
                : stored;
        if (!isOfFormat3) {
            return slot;
        }
        Slot fence = durable(folder + SlotName.ofFence(ordinal + 1).objectName());
        if (fence != null) {
            assertThat(hasStored(fence.number()))
                    .as("the slots before a fence are stored")
                    .isTrue();
        }
        if (fence == null) {
            if (slot == null || !isUnended()) {
                return null;
            } else if (stored == null) {
                world.truth.count("copy before its slot");
                awaited.put(nextSlot, nextSlotName);
            }
            return slot;
        }
        assertThat(fence.number()).as("the slot of a fence").isGreaterThanOrEqualTo(nextSlot);
        if (fence.number() > nextSlot) {
            world.truth.count("slot kept after its term");
            return stored;
        }
        if (slot != null || durable(folder + new SlotName(ordinal, term, nextSlot + 1).objectName()) != null) {
            world.truth.count("slot left out");
        }
        if (copiesOf(nextSlot).findAny().isPresent()
                || copiesOf(nextSlot + 1).findAny().isPresent()) {
            world.truth.count("copy left out");
        }
        if (tenure != null && !hasResigned && isUnended()) {
            world.truth.count("fence written by the sequencer");
        }
        if (fence.entries().size() > 1) {
            world.truth.count("vacant term");
        }
        return fence;
    }

    /** The slots and copies that may have been stored, and that a fence may yet leave out. */
    List<String> unsettled() {
        return nextSlotName == null
                ? List.of()
                : LongStream.range(nextSlot, nextSlot + Log.MAX_IN_FLIGHT)
                        .boxed()
                        .flatMap(slot -> Stream.concat(
                                Stream.of(folder + new SlotName(ordinal, term, slot).objectName()), copiesOf(slot)))
                        .toList();
    }

    /** The durable milestones and copies of the log. */
    Stream<String> secondRecords() {
        return world.store.objects().list(Catalog.FOLDER + name + "/0-reached", "", Integer.MAX_VALUE).stream()
                .filter(world.store::isDurable);
    }

    /** In the last term. */
    private Stream<String> copiesOf(long slot) {
        return secondRecords()
                .filter(object -> object.contains("/" + Ordinals.descending(slot) + "-")
                        && object.contains(HexFormat.of().toHexDigits(term))
                        && object.contains(TableFixture.SLOT_COPY + ordinal + "-"));
    }

    private Slot durable(String slot) {
        return world.store.isDurable(slot) ? Envelope.SLOT.read(world.store.objects(), slot, Slot.class) : null;
    }

    /** Whether reads may still take the word of the last slot's term. */
    boolean isMarked() {
        return givesWord && (isUnended() || mayBeVouchedFor());
    }

    /** Witnesses go on until one is released, which only the next fence shows. */
    private boolean mayBeVouchedFor() {
        return tenure != null
                && endings().anyMatch(ending -> !ending.witnesses().isEmpty())
                && !world.store.isDurable(
                        termsFolder + SlotName.ofFence(ordinal + 1).objectName());
    }

    private Stream<Ending> endings() {
        Store objects = world.store.objects();
        return Stream.of(Tenures.FOLDER, Tenures.MIRRORS)
                .flatMap(series ->
                        objects.list(series + HexFormat.of().toHexDigits(tenure) + "/", "", Integer.MAX_VALUE).stream())
                .map(record -> Envelope.TENURE.read(objects, record, Ending.class));
    }

    /** That of the last term, or null in format 4. */
    Long tenure() {
        return tenure;
    }

    /** A folder that is removed takes the marker and the end record of format 4 with it. */
    private boolean isUnended() {
        Store objects = world.store.objects();
        if (tenure != null) {
            return endings()
                    .noneMatch(ending -> ending.endsAll() || ending.revoked().contains(term));
        }
        String id = HexFormat.of().toHexDigits(term);
        return (!isLost || objects.size(termsFolder + "terms/" + id) >= 0)
                && objects.size(termsFolder + "ended/" + id) < 0;
    }
}
