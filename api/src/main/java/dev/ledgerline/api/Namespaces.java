package dev.ledgerline.api;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A table's namespace is the part of its name before the last dot, or {@link #DEFAULT} if it has none. Nothing stores a
 * namespace. Engines spell one as a list of levels, in which no level at all means the default.
 */
public final class Namespaces {
    public static final String DEFAULT = "default";

    private static final String DEFAULT_PREFIX = DEFAULT + ".";

    private Namespaces() {}

    public static String of(String table) {
        int dot = table.lastIndexOf('.');
        return dot < 0 ? DEFAULT : table.substring(0, dot);
    }

    /** Nested namespaces do not count, and the default has only the names without a dot. */
    public static boolean holds(String namespace, String table) {
        return of(table).equals(namespace) && !(namespace.equals(DEFAULT) && table.contains("."));
    }

    /** False for a name that an engine cannot spell in parts, or would take for another table's. */
    public static boolean isListed(String table) {
        return !table.startsWith(DEFAULT_PREFIX) && !table.contains("..") && !table.endsWith(".");
    }

    /** What follows the last dot. */
    public static String shortName(String table) {
        return table.substring(table.lastIndexOf('.') + 1);
    }

    /** The short names of those tables that an engine lists in the namespace. */
    public static List<String> shortNames(List<String> levels, Collection<String> tables) {
        String namespace = levels.isEmpty() ? DEFAULT : String.join(".", levels);
        return listed(tables)
                .filter(table -> holds(namespace, table))
                .map(Namespaces::shortName)
                .toList();
    }

    /** The default, and those that directly hold a table, in order. */
    public static List<String> used(Collection<String> tables) {
        return Stream.concat(Stream.of(DEFAULT), listed(tables).map(Namespaces::of))
                .distinct()
                .sorted()
                .toList();
    }

    /** The namespaces one level below {@code parent} that hold a table at any depth, in order. */
    public static List<List<String>> below(List<String> parent, Collection<String> tables) {
        return used(tables).stream()
                .map(Namespaces::levelsOf)
                .filter(levels -> levels.size() > parent.size()
                        && levels.subList(0, parent.size()).equals(parent))
                .map(levels -> levels.subList(0, parent.size() + 1))
                .distinct()
                .toList();
    }

    /** Whether it is the default, or holds a table at any depth. */
    public static boolean isInUse(List<String> levels, Collection<String> tables) {
        String prefix = String.join(".", levels) + ".";
        return isDefault(levels) || listed(tables).anyMatch(table -> table.startsWith(prefix));
    }

    public static boolean isDefault(List<String> levels) {
        return levels.isEmpty() || levels.equals(List.of(DEFAULT));
    }

    public static List<String> levelsOf(String namespace) {
        return List.of(namespace.split("\\.", -1));
    }

    /** The table that an engine means. In the default namespace, a name with dots is a full name. */
    public static String fullName(List<String> levels, String name) {
        List<String> own = startsWithDefault(levels) ? levels.subList(1, levels.size()) : levels;
        return own.isEmpty() ? name : String.join(".", own) + "." + name;
    }

    /** Like {@link #fullName}, but {@code default.orders} also reaches a table of just that name, if there is no {@code orders}. */
    public static String resolve(List<String> levels, String name, Predicate<String> exists) {
        String table = fullName(levels, name);
        String twin = DEFAULT_PREFIX + table;
        if (!mayMeanTwo(levels, name) || !exists.test(twin)) {
            return table;
        } else if (exists.test(table)) {
            throw ambiguity(table);
        }
        return twin;
    }

    /** Refuses a spelling such as {@code default.orders} while a table has just that for its full name. */
    public static void requireOneMeaning(List<String> levels, String name, Predicate<String> exists) {
        String table = fullName(levels, name);
        if (mayMeanTwo(levels, name) && exists.test(DEFAULT_PREFIX + table)) {
            throw ambiguity(table);
        }
    }

    private static boolean mayMeanTwo(List<String> levels, String name) {
        return startsWithDefault(levels) && (levels.size() > 1 || !name.contains("."));
    }

    private static LedgerlineException ambiguity(String table) {
        String twin = DEFAULT_PREFIX + table;
        return LedgerlineException.badRequest(twin + " could mean the table '" + table + "' or the table '" + twin
                + "'. Rename the second, or reach it by quoting its whole name as one identifier.");
    }

    private static boolean startsWithDefault(List<String> levels) {
        return !levels.isEmpty() && levels.get(0).equals(DEFAULT);
    }

    private static Stream<String> listed(Collection<String> tables) {
        return tables.stream().filter(Namespaces::isListed);
    }
}
