package dev.ledgerline.parquet;

import dev.ledgerline.api.schema.DataType.Primitive;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the {@code column=value/} folders in a data file's path. */
public final class HiveFolders {
    public static final String NULL_VALUE = "__HIVE_DEFAULT_PARTITION__";

    private static final Pattern WHOLE_NUMBER = Pattern.compile("0|-?[1-9]\\d{0,17}");
    private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

    /** One folder's name, decoded. */
    public record Folder(String column, @Nullable String value) {}

    private HiveFolders() {}

    /** The values that a path's folders state, by column name in any letter case. */
    public static Map<String, @Nullable String> valuesIn(String path) {
        Map<String, @Nullable String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        in(path).forEach(folder -> values.put(folder.column(), folder.value()));
        return values;
    }

    /** The folders of a path that state a value, outermost first. */
    public static List<Folder> in(String path) {
        List<Folder> folders = new ArrayList<>();
        for (String step : path.substring(0, path.lastIndexOf('/') + 1).split("/", -1)) {
            int sign = step.indexOf('=');
            if (sign > 0) {
                String value = step.substring(sign + 1);
                folders.add(new Folder(
                        unescape(step.substring(0, sign)), value.equals(NULL_VALUE) ? null : unescape(value)));
            }
        }
        return folders;
    }

    /** The type of a new column for these values. Each spells back as it is, so {@code 007} stays apart from {@code 7}. */
    public static Primitive typeOf(Collection<@Nullable String> values) {
        List<String> texts = values.stream().filter(Objects::nonNull).toList();
        if (texts.isEmpty()) {
            return Primitive.STRING;
        }
        if (texts.stream().allMatch(WHOLE_NUMBER.asMatchPredicate())) {
            return Primitive.LONG;
        }
        if (Set.of("true", "false").containsAll(texts)) {
            return Primitive.BOOLEAN;
        }
        return texts.stream().allMatch(HiveFolders::isDate) ? Primitive.DATE : Primitive.STRING;
    }

    private static boolean isDate(String text) {
        try {
            return DATE.matcher(text).matches() && LocalDate.parse(text).getYear() > 0;
        } catch (DateTimeParseException noSuchDay) {
            return false;
        }
    }

    /** Unlike in a URL, a plus is itself, and so is a percent sign that starts no escape. */
    private static String unescape(String text) {
        return text.indexOf('%') < 0
                ? text
                : URLDecoder.decode(
                        text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), StandardCharsets.UTF_8);
    }
}
