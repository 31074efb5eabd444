package dev.ledgerline.cli;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitKind;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.ActionSink;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.DataFileCheck;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.function.Consumer;

/**
 * Looks for the files that only older versions list. A bucket that was set back has forgotten what vacuum took, so
 * nothing but their absence shows that such a version cannot be read.
 */
abstract class OlderFiles {
    private static final int AT_ONCE = 1_000;

    private final DataFileCheck check =
            ServiceLoader.load(DataFileCheck.class).findFirst().orElseThrow();

    abstract TableInfo describe(long version);

    abstract List<CommitInfo> history(long before);

    abstract void forEachRemoved(long version, Consumer<String> reader);

    static OlderFiles of(TableClient table) {
        return new OlderFiles() {
            @Override
            TableInfo describe(long version) {
                return table.describe(At.version(version));
            }

            @Override
            List<CommitInfo> history(long before) {
                return table.history(before, AT_ONCE);
            }

            @Override
            void forEachRemoved(long version, Consumer<String> reader) {
                table.withDeletionVectors().actions(version, new ActionSink() {
                    @Override
                    public void add(DataFile file) {}

                    @Override
                    public void remove(String path, boolean dataChange) {
                        reader.accept(path);
                    }
                });
            }
        };
    }

    static OlderFiles of(Table table) {
        return new OlderFiles() {
            @Override
            TableInfo describe(long version) {
                return table.describe(At.version(version));
            }

            @Override
            List<CommitInfo> history(long before) {
                return table.history(before, AT_ONCE);
            }

            @Override
            void forEachRemoved(long version, Consumer<String> reader) {
                for (Run run : table.commitAt(version).removes()) {
                    for (EntryCursor entry = run.entries(); entry.advance(); ) {
                        reader.accept(entry.path());
                    }
                }
            }
        };
    }

    /** Tells of the newest retained version before {@code version} that lacks a file, or whose files are out of reach. */
    final Optional<String> lossBefore(long version) {
        try {
            TableInfo info = describe(version);
            List<CommitInfo> page = history(version + 1);
            for (; !page.isEmpty(); page = history(page.get(page.size() - 1).version())) {
                Optional<String> loss = page.stream()
                        .filter(commit -> commit.removed() > 0 && !isFirstImport(commit))
                        .flatMap(commit -> lossAt(info, commit).stream())
                        .findFirst();
                if (loss.isPresent()) {
                    return loss;
                }
            }
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.VERSION_EXPIRED) {
                throw e;
            }
        }
        return Optional.empty();
    }

    /** Its removals are Delta's records of files that no version here has listed. */
    private boolean isFirstImport(CommitInfo commit) {
        return commit.kind() == CommitKind.IMPORT
                && describe(commit.version() - 1).liveFiles() == 0;
    }

    private Optional<String> lossAt(TableInfo info, CommitInfo commit) {
        List<String> batch = new ArrayList<>();
        List<String> missing = new ArrayList<>();
        List<String> failures = new ArrayList<>();
        Runnable look = () -> {
            try {
                if (missing.isEmpty() && failures.isEmpty()) {
                    missing.addAll(check.missingAmong(info, batch));
                }
            } catch (LedgerlineException e) {
                // An imported table's root may have been retired, which harms neither the log nor the newest version.
                failures.add(e.detail());
            }
            batch.clear();
        };
        forEachRemoved(commit.version(), path -> {
            batch.add(path);
            if (batch.size() == AT_ONCE) {
                look.run();
            }
        });
        look.run();
        // Describing it throws if it has expired, before or during the search.
        if (!failures.isEmpty()) {
            return Optional.of("Version %s is still offered, but its files could not be looked for. %s"
                    .formatted(describe(commit.version() - 1).version(), failures.get(0)));
        }
        return missing.stream()
                .findFirst()
                .map(path ->
                        ("Version %s is still offered, but its file %s is missing. Older versions may lack files too."
                                        + " Put them back, or let those versions expire: abandon the open merges, and shorten the"
                                        + " retention to less than the time since %s. It can then be lengthened again.")
                                .formatted(describe(commit.version() - 1).version(), path, commit.time()));
    }
}
