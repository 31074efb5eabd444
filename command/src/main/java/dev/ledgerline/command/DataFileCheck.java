package dev.ledgerline.command;

import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.DataFile;
import java.util.List;
import java.util.ServiceLoader;
import java.util.function.Consumer;

/**
 * Compares data files with their entries. The command line finds the implementation with {@link ServiceLoader}, so that
 * it needs no Parquet reader of its own.
 */
public interface DataFileCheck {
    /**
     * Reads the files, which were planned with their statistics, and says what is wrong with each that has a fault.
     *
     * @param notices told of each sound file that some other engine would misread
     */
    List<String> problemsOf(TableInfo table, List<DataFile> files, Consumer<String> notices);

    /** Those of {@code paths} that lie neither in the table's folder nor under its root. */
    List<String> missingAmong(TableInfo table, List<String> paths);
}
