package dev.ledgerline.spark.transaction;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.spark.LedgerlineCatalog;
import dev.ledgerline.spark.LedgerlineTable;
import dev.ledgerline.spark.TableRef;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.CollectionConverters;

/**
 * What a statement's commit is checked against. A write's options come first, then the session's settings, since Spark
 * gives MERGE, UPDATE and DELETE no options. Neither can weaken the table's property.
 *
 * @param isSerializable whether appends conflict too
 * @param readVersion the version that the program says it has read
 * @param followsEarlierReads false if the program has stated a version, or that its rows rest on none
 */
record Isolation(boolean isSerializable, @Nullable Long readVersion, boolean followsEarlierReads) {
    private static final String LEVEL = "isolation";
    private static final String READ_VERSION = "readVersion";

    private static final String SETTINGS = "spark.ledgerline.";
    private static final String CATALOGS = "spark.sql.catalog.";
    private static final String NONE = "none";

    static Isolation of(LedgerlineTable table, CaseInsensitiveStringMap options) {
        Map<String, String> settings = settingsFor(table.ref());
        Optional<String> version = Optional.ofNullable(options.getOrDefault(READ_VERSION, settings.get(READ_VERSION)));
        boolean isSerializable = isSerializable(options.getOrDefault(LEVEL, settings.getOrDefault(LEVEL, "default")))
                || isSerializable(table);
        return version.filter(stated -> !stated.equalsIgnoreCase(NONE))
                .map(stated -> new Isolation(true, versionOf(table.ref(), stated), false))
                .orElseGet(() -> new Isolation(isSerializable, null, version.isEmpty()));
    }

    /** Whether the table's own property asks for it. */
    static boolean isSerializable(LedgerlineTable table) {
        return isSerializable(table.definition().properties().getOrDefault(TableProperties.ISOLATION, "default"));
    }

    private static boolean isSerializable(String level) {
        return switch (level.toLowerCase(Locale.ROOT)) {
            case "serializable" -> true;
            case "default" -> false;
            default ->
                throw LedgerlineException.badRequest("The isolation is serializable or default, not '" + level + "'.");
        };
    }

    /** How a program states a version, or none, in the words of an error. */
    static String howToState(String value, TableRef table) {
        String setting = SETTINGS + READ_VERSION + "." + table.name();
        return "give the write option " + READ_VERSION + " = " + value + ", or SET "
                + (setting.contains("-") ? LedgerlineTable.quoted(setting) : setting) + " = " + value;
    }

    /** Refuses a misspelt one, with which a job would run unprotected. */
    private static Map<String, String> settingsFor(TableRef table) {
        Map<String, String> all = CollectionConverters.asJava(SQLConf.get().getAllConfs());
        String versionOf = SETTINGS + READ_VERSION + ".";
        Map<String, String> found = new HashMap<>();
        all.forEach((key, value) -> {
            if (key.equals(SETTINGS + LEVEL)) {
                found.put(LEVEL, value);
            } else if (key.startsWith(versionOf)) {
                if (names(key.substring(versionOf.length()), table, all)) {
                    found.put(READ_VERSION, value);
                }
            } else if (key.toLowerCase(Locale.ROOT).startsWith(SETTINGS)) {
                throw LedgerlineException.badRequest("Ledgerline has no setting " + key + ", so nothing was written."
                        + " It has " + SETTINGS + LEVEL + " and " + versionOf + "TABLE. RESET the other.");
            }
        });
        return found;
    }

    /** With or without a catalog before it. Another catalog may have another table of the same name. */
    private static boolean names(String name, TableRef table, Map<String, String> settings) {
        if (name.equals(table.name())) {
            return true;
        }
        int dot = name.indexOf('.');
        String bare = name.substring(dot + 1);
        List<LedgerlineCatalog> catalogs = catalogsIn(settings, dot < 0 ? null : name.substring(0, dot));
        if (bare.equals(table.name()) && catalogs.stream().anyMatch(catalog -> catalog.serves(table))) {
            return true;
        }
        if (catalogs.stream().noneMatch(catalog -> catalog.lists(bare))
                && catalogsIn(settings, null).stream().noneMatch(catalog -> catalog.lists(name))) {
            throw LedgerlineException.badRequest(
                    "The setting " + SETTINGS + READ_VERSION + "." + name
                            + " names no table, so nothing was written. RESET it, and spell the name as `ledgerline tables` does.");
        }
        return false;
    }

    /** Ledgerline's, or only the one of this name. */
    private static List<LedgerlineCatalog> catalogsIn(Map<String, String> settings, @Nullable String name) {
        return settings.entrySet().stream()
                .filter(setting -> setting.getKey().startsWith(CATALOGS)
                        && setting.getValue().equals(LedgerlineCatalog.class.getName()))
                .map(setting -> setting.getKey().substring(CATALOGS.length()))
                .filter(catalog -> name == null || catalog.equals(name))
                .map(SparkSession.active().sessionState().catalogManager()::catalog)
                .map(LedgerlineCatalog.class::cast)
                .toList();
    }

    private static long versionOf(TableRef table, String stated) {
        if (!stated.matches("[0-9]{1,18}")) {
            throw LedgerlineException.badRequest(
                    READ_VERSION + " is a version's number or " + NONE + ", not '" + stated + "'.");
        }
        long version = Long.parseLong(stated);
        if (version > table.version() && version > table.client().describe().version()) {
            throw LedgerlineException.badRequest(
                    READ_VERSION + " is " + version + ", but " + table.name() + " has no such version yet.");
        }
        return version;
    }
}
