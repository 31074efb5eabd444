package dev.ledgerline.rows.source;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the rows of a CSV file that have a label such as "Total", no other words, and the sum of a column above. */
final class TotalRows {
    /** Reads alike in Java and in DuckDB. */
    static final String LABEL = "(?i:^([^,\\n]{0,40} )?((sub|grand)?total(s|t|e|es)?|totaal|sum|summa|somme|suma"
            + "|(gesamt|zwischen)?(summe|ergebnis)|(ins)?gesamt|i alt)( [^,\\n]{0,40})?:?\\z)";

    private static final Pattern LABELLED = Pattern.compile(LABEL);
    private static final Pattern ONE_WORD = Pattern.compile("(?i)((sub|grand) )?\\S+");
    private static final Pattern NUMBER = Pattern.compile("-?(\\d{1,40}\\.?|\\.\\d)\\d{0,40}");
    private static final Pattern ORNAMENT = Pattern.compile("[\\s\\p{Z}\\p{Sc}'+]");

    /** A column as it reads with one decimal mark. */
    private record Reading(int column, char mark) {}

    /** @param slack how far the sum may be off, because its terms were shown rounded */
    private record Sum(BigDecimal value, BigDecimal slack) {
        Sum plus(Sum other) {
            return new Sum(value.add(other.value), slack.add(other.slack));
        }

        boolean matches(@Nullable Sum above) {
            return above != null
                    && value.signum() != 0
                    && value.subtract(above.value).abs().compareTo(slack.add(above.slack)) <= 0;
        }
    }

    /** @param unsure those with a label such as "Dim Sum" and a number that is no sum, unless a later total omits them */
    record Lines(Set<Long> all, Set<Long> unsure) {}

    private TotalRows() {}

    /** The position of a row's label, or -1 if it has none or has other words too. */
    static int labelIn(List<@Nullable String> row) {
        int first = -1;
        for (int i = 0; i < row.size(); i++) {
            String cell = row.get(i);
            if (cell != null && !cell.isEmpty()) {
                if (first < 0) {
                    first = i;
                } else if (Character.isLetter(cell.charAt(0))) {
                    return -1;
                }
            }
        }
        return first >= 0 && isLabel(String.valueOf(row.get(first))) ? first : -1;
    }

    private static boolean isLabel(String cell) {
        // The pattern is too slow for every number and code of a large file.
        return (cell.indexOf(' ') >= 0 || !Character.isDigit(cell.charAt(cell.length() - 1)))
                && LABELLED.matcher(cell).matches();
    }

    /** The lines of all such rows below the header's. */
    static Lines linesIn(CsvReader rows, long headerLine) throws IOException {
        Lines lines = new Lines(new HashSet<>(), new HashSet<>());
        Map<Reading, Sum> ofAll = new HashMap<>();
        Map<Reading, Sum> sinceLastTotal = new HashMap<>();
        while (rows.next()) {
            Map<Reading, Sum> numbers = rows.line() > headerLine ? numbersIn(rows.cells()) : Map.of();
            int label = labelIn(rows.cells());
            if (label >= 0 && (holdsOneOf(ofAll, numbers) || holdsOneOf(sinceLastTotal, numbers))) {
                lines.all.add(rows.line());
                if (holdsOneOf(ofAll, numbers)) {
                    // This sum leaves them out, so they were totals.
                    lines.unsure.clear();
                }
                if (!ONE_WORD.matcher(String.valueOf(rows.cells().get(label))).matches()
                        && !holdsOnly(ofAll, numbers)
                        && !holdsOnly(sinceLastTotal, numbers)) {
                    lines.unsure.add(rows.line());
                }
                sinceLastTotal.clear();
            } else {
                numbers.forEach((reading, number) -> {
                    ofAll.merge(reading, number, Sum::plus);
                    sinceLastTotal.merge(reading, number, Sum::plus);
                });
            }
        }
        return lines;
    }

    private static boolean holdsOneOf(Map<Reading, Sum> sums, Map<Reading, Sum> numbers) {
        return numbers.entrySet().stream().anyMatch(number -> number.getValue().matches(sums.get(number.getKey())));
    }

    private static boolean holdsOnly(Map<Reading, Sum> sums, Map<Reading, Sum> numbers) {
        Map<Integer, Boolean> isSum = new HashMap<>();
        numbers.forEach((reading, number) -> isSum.merge(
                reading.column,
                number.matches(sums.get(reading)) || number.equals(sums.get(reading)),
                Boolean::logicalOr));
        return !isSum.containsValue(false);
    }

    private static Map<Reading, Sum> numbersIn(List<@Nullable String> row) {
        Map<Reading, Sum> numbers = new HashMap<>();
        for (int i = 0; i < row.size(); i++) {
            String bare = ORNAMENT.matcher(String.valueOf(row.get(i))).replaceAll("");
            for (char mark : new char[] {'.', ','}) {
                String text = bare.replace(mark == '.' ? "," : ".", "").replace(mark, '.');
                if (NUMBER.matcher(text).matches()) {
                    BigDecimal number = new BigDecimal(text);
                    BigDecimal slack = number.scale() > 0 ? BigDecimal.valueOf(5, number.scale() + 1) : BigDecimal.ZERO;
                    numbers.put(new Reading(i, mark), new Sum(number, slack));
                }
            }
        }
        return numbers;
    }
}
