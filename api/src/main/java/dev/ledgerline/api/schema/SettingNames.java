package dev.ledgerline.api.schema;

import dev.ledgerline.api.LedgerlineException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells a user's note from a name that promises an effect which the property would not have. */
final class SettingNames {
    /** Begins names that are notes whatever follows. */
    private static final String NOTE = "user.";

    /** The namespaces of Delta's, Iceberg's, Hudi's and the engines' settings. */
    private static final Pattern NAMESPACE = Pattern.compile(
            "(ledgerline|delta|iceberg|hoodie|hive|spark|trino|flink|parquet|option|write|read|commit|history|gc|schema)\\..*"
                    + "|(ledgerline|delta|iceberg)[_-].*");

    /** A name that has one of these anywhere is about a setting. */
    private static final Map<String, String> STEMS = Map.of(
            "retention",
            "retention",
            "expire",
            "retention",
            "vacuum",
            "retention",
            "checkpoint",
            "checkpointInterval",
            "partition",
            "partitionBy",
            "isolation",
            TableProperties.ISOLATION,
            "deletionvector",
            TableProperties.DELETION_VECTORS,
            "filesize",
            UpkeepSettings.TARGET_FILE_SIZE,
            "zorder",
            UpkeepSettings.CLUSTER_BY,
            "autocompact",
            UpkeepSettings.UPKEEP);

    /** The parts of a definition that are no properties, each with the command's option. */
    private static final Map<String, String> FIELDS = Map.of(
            "retention", "--retention",
            "keyRetention", "create --definition",
            "checkpointInterval", "create --checkpoint-interval",
            "partitionBy", "create --partition-by",
            "indexColumns", "--index-columns",
            "keyColumns", "--key-columns",
            "schema", "create --schema");

    /** What other formats call settings, without their namespaces. */
    private static final List<String> FOREIGN = List.of(
            "appendOnly",
            "readOnly",
            "primaryKey",
            "sortOrder",
            "sortedBy",
            "formatVersion",
            "compression",
            "ttl",
            "autoOptimize",
            "optimizeWrite",
            "enableChangeDataFeed",
            "columnMapping.mode",
            "dataSkippingNumIndexedCols",
            "dataSkippingStatsColumns",
            "minReaderVersion",
            "minWriterVersion");

    private static final Map<String, String> SYNONYMS =
            Map.of("targetSize", UpkeepSettings.TARGET_FILE_SIZE, "clusteringColumns", UpkeepSettings.CLUSTER_BY);

    /** One slip of the keys is forgiven for each so many letters of a setting's name. */
    private static final int LETTERS_PER_SLIP = 6;

    private SettingNames() {}

    static void requireSettingOrNote(String name) {
        if (TableProperties.SETTINGS.contains(name) || name.startsWith(NOTE)) {
            return;
        }
        remedyFor(name).ifPresent(remedy -> {
            throw LedgerlineException.badRequest(
                    "The property %s looks like a setting, but would have no effect. %s To keep it as a note, name it %s%s."
                            .formatted(name, remedy, NOTE, name));
        });
    }

    private static Optional<String> remedyFor(String name) {
        String lower = name.toLowerCase(Locale.ROOT);
        if (lower.startsWith("tag.")) {
            return Optional.of("Tag a version with 'ledgerline tag', or with \"tags\" over HTTP.");
        }
        return meaningOf(lettersOf(name))
                .or(() -> NAMESPACE.matcher(lower).matches() ? Optional.of(name) : Optional.empty())
                .map(SettingNames::howToSet);
    }

    private static Optional<String> meaningOf(String letters) {
        return Stream.of(TableProperties.SETTINGS, FIELDS.keySet(), SYNONYMS.keySet(), FOREIGN)
                .flatMap(names -> names.stream().sorted())
                .filter(known -> distance(letters, lettersOf(known)) <= known.length() / LETTERS_PER_SLIP)
                .min(Comparator.comparingInt(known -> distance(letters, lettersOf(known))))
                .map(known -> SYNONYMS.getOrDefault(known, known))
                .or(() -> STEMS.keySet().stream()
                        .sorted()
                        .filter(letters::contains)
                        .findFirst()
                        .map(STEMS::get));
    }

    private static String howToSet(String setting) {
        if (FIELDS.containsKey(setting)) {
            return "Use '%s', or over HTTP the field \"%s\" beside \"properties\"."
                    .formatted(FIELDS.get(setting), setting);
        }
        return TableProperties.SETTINGS.contains(setting)
                ? "Ledgerline's property is " + setting + "."
                : "Ledgerline has only " + String.join(", ", TableProperties.SETTINGS) + ".";
    }

    private static String lettersOf(String name) {
        return name.toLowerCase(Locale.ROOT).replaceAll("[._-]", "");
    }

    /** The edit distance, where two neighbours that have changed places count once. */
    private static int distance(String from, String to) {
        int[][] edits = new int[from.length() + 1][];
        edits[0] = IntStream.rangeClosed(0, to.length()).toArray();
        for (int i = 1; i <= from.length(); i++) {
            edits[i] = new int[to.length() + 1];
            edits[i][0] = i;
            for (int j = 1; j <= to.length(); j++) {
                int replaced = edits[i - 1][j - 1] + (from.charAt(i - 1) == to.charAt(j - 1) ? 0 : 1);
                edits[i][j] = Math.min(replaced, 1 + Math.min(edits[i - 1][j], edits[i][j - 1]));
                if (i > 1
                        && j > 1
                        && from.charAt(i - 1) == to.charAt(j - 2)
                        && from.charAt(i - 2) == to.charAt(j - 1)) {
                    edits[i][j] = Math.min(edits[i][j], edits[i - 2][j - 2] + 1);
                }
            }
        }
        return edits[from.length()][to.length()];
    }
}
