package dev.ledgerline.rows.source;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.duck.Types;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Set;

/** The decimal marks that a file uses beyond doubt. They can get a number refused, but never change its value. */
final class MarksInUse implements Cells {
    private static final int NO_NUMBERS = Integer.MAX_VALUE;

    private final TableDefinition table;
    private final Set<DecimalMark> marks = EnumSet.noneOf(DecimalMark.class);
    private final BitSet withComma = new BitSet();

    private MarksInUse(TableDefinition table) {
        this.table = table;
    }

    /** The point is assumed, except in files with semicolons, which spreadsheets write where the comma is taken. */
    static MarksInUse of(TextFile file, TableDefinition table) {
        MarksInUse found = new MarksInUse(table);
        if (file.separator() != ',' && !file.options.decimalComma() && !file.options.decimalPoint()) {
            file.read(found);
        }
        if (found.marks.isEmpty() && file.separator() != ';') {
            found.marks.add(DecimalMark.POINT);
        }
        return found;
    }

    /** A decimal comma casts doubt on the points of every column, but vouches only for the commas of its own. */
    Set<DecimalMark> in(int column) {
        return withComma.isEmpty() || withComma.get(column) ? marks : Set.of();
    }

    @Override
    public int column(String name) {
        return Source.find(table, name)
                .filter(column -> Types.isNumber(column.type()))
                .map(table.schema()::indexOf)
                .orElse(NO_NUMBERS);
    }

    @Override
    public void value(int column, Object value) {
        if (column == NO_NUMBERS) {
            return;
        }
        String text = value.toString().strip();
        if (!marks.contains(DecimalMark.POINT) && DecimalMark.POINT.isShownBy(text)) {
            marks.add(DecimalMark.POINT);
        } else if (!withComma.get(column) && DecimalMark.COMMA.isShownBy(text)) {
            marks.add(DecimalMark.COMMA);
            withComma.set(column);
        }
    }

    @Override
    public void endRow() {}
}
