package dev.ledgerline.check.process;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Harms to a table's tenure and last slot that the product must get over. The names are those of docs/log-format.md. */
record LogHarms(LocalCluster cluster, String table) {
    private static final long LARGEST = 999_999_999_999L;
    private static final Pattern COPY =
            Pattern.compile("(\\d{12})-\\d+-([0-9a-f]{16})-.*-copy-t(\\d+)-([0-9a-f]{16})-after-.*");

    /** The copy of the log's last slot, as its name tells of it. */
    private record Copy(String log, long slot, String term, long ordinal, String tenure) {}

    /** Stores a damaged record, so that the sequencer can prove none of its terms, in any table. Returns false if none has begun. */
    boolean spoilTenure() throws IOException {
        Optional<Copy> last = lastCopy();
        if (last.isEmpty()) {
            return false;
        }
        String folder = "_catalog/_tenures/" + last.get().tenure;
        long next = namesIn(folder).stream()
                        .filter(name -> name.matches("\\d{12}"))
                        .mapToLong(Long::parseLong)
                        .min()
                        .orElse(LARGEST + 1)
                - 1;
        try (Shelf shelf = cluster.openShelf()) {
            return shelf.create(placeOf(folder + "/" + digits(next)), "damaged".getBytes(StandardCharsets.UTF_8));
        }
    }

    /** While no coordinator runs: deletes the last slot, unless it has no copy or something follows it. Returns whether it did. */
    boolean loseLastSlot() throws IOException {
        Optional<Copy> last = lastCopy();
        if (last.isEmpty()) {
            return false;
        }
        Copy copy = last.get();
        boolean isFollowed = Stream.of(slotName(copy, copy.slot + 1), copy.log + "t" + digits(copy.ordinal + 1))
                .anyMatch(name -> pathOf(name).toFile().exists());
        if (isFollowed || !pathOf(slotName(copy, copy.slot)).toFile().exists()) {
            return false;
        }
        try (Shelf shelf = cluster.openShelf()) {
            shelf.delete(placeOf(slotName(copy, copy.slot)));
        }
        return true;
    }

    private static String slotName(Copy copy, long slot) {
        String range = digits(slot / 4096);
        String folder = copy.ordinal == 0 ? range : "t" + digits(copy.ordinal) + "_" + range + "_" + copy.term;
        return copy.log + folder + "/" + digits(slot);
    }

    private Optional<Copy> lastCopy() {
        String catalog = "_catalog/" + table + "/";
        return namesIn(catalog).stream()
                .filter(name -> name.startsWith("0-reached-"))
                .flatMap(folder -> namesIn(catalog + folder).stream()
                        .map(COPY::matcher)
                        .filter(Matcher::matches)
                        .map(name -> new Copy(
                                table + "/_ledgerline/" + folder.substring("0-reached-".length()) + "/log/",
                                LARGEST - Long.parseLong(name.group(1)),
                                name.group(2),
                                Long.parseLong(name.group(3)),
                                name.group(4))))
                .findFirst();
    }

    private List<String> namesIn(String folder) {
        File found = pathOf(folder).toFile();
        return Stream.of(Objects.requireNonNullElse(found.list(), new String[0]))
                .sorted()
                .toList();
    }

    private Path pathOf(String name) {
        return cluster.folderOf(name);
    }

    private String placeOf(String name) {
        return cluster.location() + "/" + name;
    }

    private static String digits(long number) {
        return String.format(Locale.ROOT, "%012d", number);
    }
}
