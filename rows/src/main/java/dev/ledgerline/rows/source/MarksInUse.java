package dev.ledgerline.rows.source;

import java.util.EnumSet;
import java.util.Set;
import java.util.function.Predicate;

/** Finds the decimal marks that a file uses beyond doubt. They can get a number refused, but never change its value. */
final class MarksInUse implements Cells {
    private static final int NUMBERS = 0;
    private static final int OTHER = 1;

    private final Predicate<String> holdsNumbers;
    private final Set<DecimalMark> marks = EnumSet.noneOf(DecimalMark.class);

    private MarksInUse(Predicate<String> holdsNumbers) {
        this.holdsNumbers = holdsNumbers;
    }

    /** The point may be assumed, except in files with semicolons, which spreadsheets write where the comma is taken. */
    static Set<DecimalMark> of(TextFile file, Predicate<String> holdsNumbers) {
        MarksInUse found = new MarksInUse(holdsNumbers);
        if (file.separator() != ',' && !file.options.decimalComma() && !file.options.decimalPoint()) {
            file.read(found);
        }
        return found.marks.isEmpty() && file.separator() != ';' ? Set.of(DecimalMark.POINT) : found.marks;
    }

    @Override
    public int column(String name) {
        return holdsNumbers.test(name) ? NUMBERS : OTHER;
    }

    @Override
    public void value(int column, Object value) {
        if (column == NUMBERS) {
            for (DecimalMark mark : DecimalMark.values()) {
                if (!marks.contains(mark) && mark.isShownBy(value.toString().strip())) {
                    marks.add(mark);
                }
            }
        }
    }

    @Override
    public void endRow() {}
}
