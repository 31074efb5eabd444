package dev.ledgerline.check.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.ledgerline.check.history.Event.Call;
import dev.ledgerline.check.history.Event.Setup;
import dev.ledgerline.check.history.Question.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A recorded run, read back. */
public final class History {
    private final Map<Class<?>, List<Event>> events = new HashMap<>();
    private final Map<Kind, List<Call>> calls = new EnumMap<>(Kind.class);

    public History(List<? extends Event> all) {
        all.forEach(event -> events.computeIfAbsent(event.getClass(), type -> new ArrayList<>())
                .add(event));
        all(Call.class).forEach(call -> calls.computeIfAbsent(call.question().kind(), kind -> new ArrayList<>())
                .add(call));
        if (all(Setup.class).size() != 1) {
            throw new IllegalArgumentException("A history has one Setup line. Give the files of exactly one run.");
        }
    }

    /** Reads the clients' record, and any other files of events, such as a list of faults. */
    public static History read(List<Path> files) throws IOException {
        List<Event> all = new ArrayList<>();
        for (Path file : files) {
            try (MappingIterator<Event> lines =
                    new ObjectMapper().readerFor(Event.class).readValues(file.toFile())) {
                lines.readAll(all);
            }
        }
        return new History(all);
    }

    public <T extends Event> List<T> all(Class<T> type) {
        return events.getOrDefault(type, List.of()).stream().map(type::cast).toList();
    }

    public List<Call> calls(Kind... kinds) {
        return Stream.of(kinds)
                .flatMap(kind -> calls.getOrDefault(kind, List.of()).stream())
                .toList();
    }

    public Map<String, List<Call>> callsBySubject(Kind... kinds) {
        return calls(kinds).stream()
                .collect(Collectors.groupingBy(call -> call.question().subject()));
    }

    public Setup setup() {
        return all(Setup.class).get(0);
    }
}
