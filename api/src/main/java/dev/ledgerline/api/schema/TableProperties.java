package dev.ledgerline.api.schema;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.api.Periods;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A table's named texts. Ledgerline gives a meaning to those named here, and keeps others as notes. */
public final class TableProperties {
    /** {@code serializable}, or {@code default}: the least isolation of every write that changes rows after a read. */
    public static final String ISOLATION = "isolation";

    /** {@code true} lets Iceberg's own writers append through the catalog. */
    public static final String ICEBERG_APPENDS = "iceberg.appends";

    /** How far behind a load through Iceberg's real manifests may be, as an ISO 8601 period. Without it, none is. */
    public static final String ICEBERG_LAG = "iceberg.lag";

    /** {@code true} lets writers mark rows as deleted. Once set it stays, as {@code false}, since files may still have vectors. */
    public static final String DELETION_VECTORS = "deletionVectors";

    /** Whether a commit needs the files that it adds. If unset, it does once most live entries have theirs. */
    public static final String REQUIRE_FILES = "requireFiles";

    /** All that have a meaning. A new one must be listed here. */
    static final List<String> SETTINGS = List.of(
            ISOLATION,
            ICEBERG_APPENDS,
            ICEBERG_LAG,
            DELETION_VECTORS,
            REQUIRE_FILES,
            CharPadding.PROPERTY,
            UpkeepSettings.UPKEEP,
            UpkeepSettings.CLUSTER_BY,
            UpkeepSettings.TARGET_FILE_SIZE);

    /** Earlier releases kept any text under these names, so only a new value is held to them. */
    private static final Map<String, List<String>> CHOICES =
            Map.of(REQUIRE_FILES, List.of("true", "false"), CharPadding.PROPERTY, List.of(CharPadding.REMOVED));

    public static final int MAX_COUNT = 100;
    public static final int MAX_VALUE_LENGTH = 1024;

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_.-]{1,128}");

    private TableProperties() {}

    /**
     * Refuses changes that would not do what they seem to. A stored table may hold the outcome of such a one, and must
     * still open and take other changes.
     *
     * @param changes those to set, and with a null value those to remove
     */
    public static void requireEffective(Map<String, String> present, Map<String, ? extends @Nullable String> changes) {
        changes.forEach((name, value) -> {
            if (NAME.matcher(name).matches() && (value != null || !present.containsKey(name))) {
                SettingNames.requireSettingOrNote(name);
            }
            if (value != null
                    && name.equals(ICEBERG_LAG)
                    && icebergLag(Map.of(name, value)).isZero()) {
                throw LedgerlineException.badRequest(
                        "Give " + ICEBERG_LAG + " as an ISO 8601 period from PT1S to P1D, such as PT10M.");
            }
            List<String> choices = CHOICES.get(name);
            if (value != null && choices != null && !choices.contains(value)) {
                throw LedgerlineException.badRequest(
                        "The property " + name + " can only be " + String.join(" or ", choices) + ".");
            }
        });
        Map<String, String> next = changed(present, changes);
        if ((changes.containsKey(ISOLATION) || changes.containsKey(ICEBERG_APPENDS))
                && isSerializable(next)
                && Boolean.parseBoolean(next.get(ICEBERG_APPENDS))) {
            throw LedgerlineException.badRequest("A table cannot have both isolation=serializable and"
                    + " iceberg.appends=true, since Iceberg's appends do not tell what their writers have read."
                    + " Unset one of them.");
        }
    }

    /** Zero if none is stated. */
    public static Duration icebergLag(Map<String, String> properties) {
        try {
            Duration lag = Periods.parse(properties.getOrDefault(ICEBERG_LAG, "PT0S"));
            return lag.toSeconds() >= 1 && lag.compareTo(Duration.ofDays(1)) <= 0 ? lag : Duration.ZERO;
        } catch (DateTimeParseException e) {
            return Duration.ZERO;
        }
    }

    public static boolean isSerializable(Map<String, String> properties) {
        return MergeRequest.SERIALIZABLE.equals(properties.get(ISOLATION));
    }

    /** An immutable copy in the order of the names, so that equal properties have the same JSON. */
    static Map<String, String> checked(Map<String, String> properties) {
        if (properties.size() > MAX_COUNT) {
            throw LedgerlineException.tooLarge("A table has at most " + MAX_COUNT + " properties.");
        }
        properties.forEach(TableProperties::check);
        return properties.isEmpty() ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(properties));
    }

    static Map<String, String> changed(
            Map<String, String> properties, Map<String, ? extends @Nullable String> changes) {
        Map<String, String> next = new TreeMap<>(properties);
        changes.forEach((name, value) -> {
            if (value == null && name.equals(DELETION_VECTORS)) {
                next.replace(name, "false");
            } else if (value == null) {
                next.remove(name);
            } else {
                next.put(name, value);
            }
        });
        return next;
    }

    private static void check(String name, @Nullable String value) {
        if (!NAME.matcher(name).matches()) {
            throw LedgerlineException.badRequest(
                    "A property's name must have 1 to 128 ASCII letters, digits, dots, dashes and underscores.");
        }
        if (value == null
                || value.length() > MAX_VALUE_LENGTH
                || !StandardCharsets.UTF_8.newEncoder().canEncode(value)) {
            throw LedgerlineException.badRequest(
                    "The property " + name + " needs a text of at most " + MAX_VALUE_LENGTH + " whole characters.");
        }
        for (String flag : List.of(ICEBERG_APPENDS, DELETION_VECTORS)) {
            if (name.equalsIgnoreCase(flag)
                    && !(name.equals(flag) && (value.equals("true") || value.equals("false")))) {
                throw LedgerlineException.badRequest("Give it as %1$s=true or %1$s=false, in %2$s."
                        .formatted(flag, flag.equals(ICEBERG_APPENDS) ? "lower case" : "just these letters"));
            }
        }

        if (name.equalsIgnoreCase(ISOLATION)
                && !(name.equals(ISOLATION) && (value.equals(MergeRequest.SERIALIZABLE) || value.equals("default")))) {
            throw LedgerlineException.badRequest(
                    "Give the isolation as isolation=serializable or isolation=default, in lower case.");
        }
    }
}
