package dev.ledgerline.parquet;

import java.util.regex.Pattern;

/** An import's copies lie in the table's folder, and their names end in a UUID of version 3. */
public final class ImportedCopies {
    private static final Pattern NAME =
            Pattern.compile("\\.\\p{XDigit}{8}-\\p{XDigit}{4}-3[-\\p{XDigit}]{21}\\.parquet$");

    private ImportedCopies() {}

    public static boolean isOne(String path) {
        return NAME.matcher(path).find();
    }
}
