package dev.ledgerline.check.judge;

import dev.ledgerline.check.history.Column;
import dev.ledgerline.check.history.Condition;
import dev.ledgerline.check.history.Condition.Term;
import dev.ledgerline.check.history.DataFile;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** All entries that ever lived, filed by their bounds, so that judging a narrow plan does not take a pass over them. */
final class Lives {
    private final List<Replay.Life> all;
    private final Map<Integer, List<Replay.Life>> byDay;
    private final Map<Column, NavigableMap<Long, List<Replay.Life>>> byMinimum = new EnumMap<>(Column.class);

    /** Entries with no bounds or with wide ones are filed here, and every term meets them. */
    private static final long UNUSUAL = -1;

    Lives(List<Replay.Life> all) {
        this.all = all;
        byDay = all.stream().collect(Collectors.groupingBy(life -> life.file.day()));
        for (Column column : Column.values()) {
            byMinimum.put(
                    column,
                    all.stream()
                            .collect(Collectors.groupingBy(
                                    life -> shelf(column, life.file), TreeMap::new, Collectors.toList())));
        }
    }

    List<DataFile> plan(long version, Condition condition) {
        return candidates(condition)
                .filter(life -> life.liveAt(version) && condition.mayMatch(life.file))
                .map(life -> life.file)
                .toList();
    }

    private Stream<Replay.Life> candidates(Condition condition) {
        if (!condition.narrow()) {
            return (condition.day() == Condition.ANY_DAY ? all : byDay.getOrDefault(condition.day(), List.of()))
                    .stream();
        }
        return condition.any()
                ? condition.terms().stream().flatMap(this::near).distinct()
                : near(condition.terms().get(0));
    }

    private Stream<Replay.Life> near(Term term) {
        NavigableMap<Long, List<Replay.Life>> shelves = Objects.requireNonNull(byMinimum.get(term.column()));
        long first = Math.max(0, term.first() / Column.USUAL_SPAN - 1);
        return Stream.concat(
                shelves.getOrDefault(UNUSUAL, List.of()).stream(),
                shelves.subMap(first, true, term.last() / Column.USUAL_SPAN, true).values().stream()
                        .flatMap(List::stream));
    }

    private static long shelf(Column column, DataFile file) {
        long minimum = column.minimum(file);
        boolean usual = file.hasStatistics() && column.maximum(file) - minimum <= Column.USUAL_SPAN;
        return usual ? minimum / Column.USUAL_SPAN : UNUSUAL;
    }
}
