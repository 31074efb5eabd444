package dev.ledgerline.rows.source;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a row of totals by its numbers alone, whatever its label. Chance explains one sum too often, so each number must
 * be the sum of its column, and two of them of three or more terms, or one that has five significant digits. It sees every
 * cell of every CSV file, and so reads digits in one pass.
 */
final class ColumnSums {
    private static final int LEAST_COLUMNS = 2;
    private static final int LEAST_TERMS = 3;
    private static final int LEAST_DIGITS_ALONE = 5;

    /** The rounding of many terms would otherwise excuse any number. */
    private static final double MOST_RELATIVE_ERROR = 1e-3;

    private static final double ERROR_OF_DOUBLES = 1e-12;

    private static final Pattern EXPONENT = Pattern.compile("[-+]?\\d{1,2}\"?");

    /** The value of a digit at each place after the mark. */
    private static final double[] UNITS =
            DoubleStream.iterate(1, unit -> unit / 10).limit(40).toArray();

    /** For each column, its sum with a decimal point and then with a decimal comma. */
    private final List<Sum> sums = new ArrayList<>();

    private int column;
    private int labels;
    private int longSums;
    private boolean hasPreciseSum;
    private boolean hasOtherNumber;

    private static final class Sum {
        double value;
        double slack;
        long terms;

        /** Returns how many terms above add up to this number, or -1 if they do not. */
        long add(double digits, double unit) {
            double number = digits * unit;
            slack += unit == 1 ? 0 : unit / 2;
            double allowed =
                    Math.min(slack + Math.abs(number) * ERROR_OF_DOUBLES, Math.abs(number) * MOST_RELATIVE_ERROR);
            long above = Math.abs(number - value) <= allowed ? terms : -1;
            value += number;
            terms += number == 0 ? 0 : 1;
            return above;
        }
    }

    /** Adds a row, and tells whether it sums up those before it. */
    boolean add(List<@Nullable String> row) {
        for (String cell : row) {
            addCell(cell == null ? "" : cell, 0, cell == null ? 0 : cell.length());
        }
        return endRow();
    }

    /** The same for a line as {@code query} prints it. */
    boolean addPrinted(String line) {
        int start = 0;
        boolean isQuoted = false;
        for (int i = 0; i < line.length(); i++) {
            isQuoted ^= line.charAt(i) == '"';
            if (line.charAt(i) == ',' && !isQuoted) {
                addCell(line, start, i);
                start = i + 1;
            }
        }
        addCell(line, start, line.length());
        return endRow();
    }

    private void addCell(String text, int from, int to) {
        if (sums.size() == 2 * column++) {
            sums.addAll(List.of(new Sum(), new Sum()));
        }
        double number = 0;
        double scale = 1;
        int sign = 1;
        int digits = 0;
        int point = -1;
        int comma = -1;
        for (int i = from; i < to; i++) {
            char c = text.charAt(i);
            if (Character.isDigit(c) && digits < UNITS.length - 1) {
                number = number * 10 + sign * Character.digit(c, 10);
                digits++;
            } else if (c == '.') {
                point = digits;
            } else if (c == ',') {
                comma = digits;
            } else if (c == '-' && digits == 0) {
                sign = -1;
            } else if (digits > 0
                    && (c == 'e' || c == 'E')
                    && EXPONENT.matcher(text).region(i + 1, to).matches()) {
                scale = Math.pow(10, Integer.parseInt(text.substring(i + 1, to).replace("\"", "")));
                break;
            } else if (!isOrnament(c)) {
                labels++;
                return;
            }
        }
        if (digits > 0) {
            long terms = Math.max(
                    sums.get(2 * column - 2).add(number, scale * UNITS[point < 0 ? 0 : digits - point]),
                    sums.get(2 * column - 1).add(number, scale * UNITS[comma < 0 ? 0 : digits - comma]));
            hasOtherNumber |= terms < 0;
            if (terms >= LEAST_TERMS && number != 0) {
                longSums++;
                hasPreciseSum |= significantDigits(number) >= LEAST_DIGITS_ALONE;
            }
        }
    }

    /** Zeros at the end do not count: chance explains 300.00 as well as 3. */
    private static int significantDigits(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().precision();
    }

    private static boolean isOrnament(char c) {
        return "\"'+".indexOf(c) >= 0 || Character.isSpaceChar(c) || Character.getType(c) == Character.CURRENCY_SYMBOL;
    }

    private boolean endRow() {
        boolean isTotal = (longSums >= LEAST_COLUMNS || hasPreciseSum) && labels <= 1 && !hasOtherNumber;
        column = 0;
        labels = 0;
        longSums = 0;
        hasPreciseSum = false;
        hasOtherNumber = false;
        return isTotal;
    }
}
