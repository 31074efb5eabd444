package dev.ledgerline.core.action;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.StreamId;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The leaves whose statistics a plan lists. Any choice but {@link #NONE} also has {@code numRecords}. Immutable. */
public final class StatsColumns {
    public static final StatsColumns NONE = new StatsColumns(new BitSet(), true, false);
    public static final StatsColumns ALL = new StatsColumns(null, false, false);

    private final @Nullable BitSet ordinals;
    private final boolean isNone;
    private final boolean hasChecksums;

    private StatsColumns(@Nullable BitSet ordinals, boolean isNone, boolean hasChecksums) {
        this.ordinals = ordinals;
        this.isNone = isNone;
        this.hasChecksums = hasChecksums;
    }

    public static StatsColumns of(boolean all) {
        return all ? ALL : NONE;
    }

    /** A name is a column or a dotted field, in any letter case. A struct stands for all its leaves. */
    public static StatsColumns named(List<String> names, TableDefinition table) {
        if (names.stream().anyMatch(Objects::isNull)) {
            throw LedgerlineException.badRequest("statsColumns must hold only names of columns, not null.");
        }
        Set<String> wanted = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        wanted.addAll(names);
        Set<String> found = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        BitSet ordinals = new BitSet();
        for (Leaf leaf : table.leaves()) {
            for (int steps = 1; steps <= leaf.path().size(); steps++) {
                String name = String.join(".", leaf.path().subList(0, steps));
                if (wanted.contains(name)) {
                    found.add(name);
                    ordinals.set(leaf.ordinal());
                }
            }
        }
        for (String name : names) {
            if (!found.contains(name)) {
                throw LedgerlineException.badRequest(
                        "statsColumns names '" + name
                                + "', which is no column of this version. Spell it as the schema does, and a struct's field as STRUCT.FIELD.");
            }
        }
        return new StatsColumns(ordinals, false, false);
    }

    /** The same, for a plan that also lists the checksums of entries. */
    public StatsColumns withChecksums() {
        return new StatsColumns(ordinals, isNone, true);
    }

    public boolean hasChecksums() {
        return hasChecksums;
    }

    public boolean isNone() {
        return isNone;
    }

    boolean hasLeaf(int ordinal) {
        return ordinals == null || ordinals.get(ordinal);
    }

    boolean has(StreamId stream) {
        return stream.role().isOfLeaf() ? hasLeaf(stream.column()) : stream.equals(StreamId.NUM_RECORDS);
    }
}
