package dev.ledgerline.core.action;

import dev.ledgerline.core.action.ActionSchema.Column;
import dev.ledgerline.core.action.ActionSchema.Group;
import dev.ledgerline.core.action.ActionSchema.Section;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints a row's statistics, leaving out each missing one and each object that would be empty. Not thread-safe. */
final class StatsWriter {
    private static final byte[] NUM_RECORDS = JsonBuffer.literal("\"numRecords\":");
    private static final Section[] SECTIONS = {Section.MIN, Section.MAX, Section.NULL_COUNT};
    private static final Vector NO_VALUES = new LongVector();

    private final ActionSchema schema;
    private final Vector[] bySlot;
    private final List<Printed> columns;
    private @Nullable RowBatch boundBatch;
    private int boundStreams;

    /** A column that has something to print. Only a struct has members. */
    private record Printed(Column column, List<Printed> members) {}

    StatsWriter(ActionSchema schema, StatsColumns chosen) {
        this.schema = schema;
        bySlot = new Vector[schema.streams.size()];
        columns = printed(schema.columns, chosen);
    }

    private List<Printed> printed(Group group, StatsColumns chosen) {
        List<Printed> all = new ArrayList<>();
        for (Column column : group.columns) {
            List<Printed> members = column.members == null ? List.of() : printed(column.members, chosen);
            if (column.members == null ? chosen.has(schema.streams.get(column.slot)) : !members.isEmpty()) {
                all.add(new Printed(column, members));
            }
        }
        return all;
    }

    boolean write(RowBatch rows, int row, JsonBuffer out) {
        bind(rows);
        int start = out.size();
        out.raw('{');
        Vector numRecords = bySlot[ActionSchema.NUM_RECORDS_SLOT];
        if (numRecords.isPresent(row)) {
            out.raw(NUM_RECORDS).number(((LongVector) numRecords).get(row)).raw(',');
        }
        for (Section section : SECTIONS) {
            writeGroup(section.key, columns, section, row, out);
        }
        return endObject(start, start + 1, out);
    }

    /** A batch only ever gains vectors, so their count tells whether the look-ups are stale. */
    private void bind(RowBatch rows) {
        if (rows != boundBatch || rows.streams().size() != boundStreams) {
            boundBatch = rows;
            boundStreams = rows.streams().size();
            Arrays.setAll(bySlot, slot -> {
                Vector vector = rows.existingVector(schema.streams.get(slot));
                return vector == null ? NO_VALUES : vector;
            });
        }
    }

    private void writeGroup(byte[] key, List<Printed> group, Section section, int row, JsonBuffer out) {
        int start = out.size();
        int firstMember = out.raw(key).raw('{').size();
        for (int i = 0; i < group.size(); i++) {
            Column column = group.get(i).column;
            if (column.members != null) {
                writeGroup(column.key, group.get(i).members, section, row, out);
            } else {
                writeLeaf(column, section, row, out);
            }
        }
        if (endObject(start, firstMember, out)) {
            out.raw(',');
        }
    }

    private void writeLeaf(Column leaf, Section section, int row, JsonBuffer out) {
        if (section == Section.NULL_COUNT) {
            LongVector counts = (LongVector) bySlot[section.slot(leaf)];
            if (counts.isPresent(row)) {
                out.raw(leaf.key).number(counts.get(row)).raw(',');
            }
        } else if (leaf.codec != null && bySlot[section.slot(leaf)].isPresent(row)) {
            leaf.codec.write(bySlot[section.slot(leaf)], row, out.raw(leaf.key));
            out.raw(',');
        }
    }

    /** Turns the last member's comma into a brace, or takes the object back if it has no members. */
    private static boolean endObject(int start, int firstMember, JsonBuffer out) {
        boolean hasMembers = out.size() > firstMember;
        out.truncate(hasMembers ? out.size() - 1 : start);
        if (hasMembers) {
            out.raw('}');
        }
        return hasMembers;
    }
}
