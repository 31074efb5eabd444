package dev.ledgerline.delta.folder;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/** Finds a folder's data files, and passes over what Spark and Arrow do. It holds one page of names. */
final class FolderListing {
    private static final int PAGE = 1000;

    /** Such a table's folder also holds files whose rows were deleted, replaced or never committed. */
    private static final Map<String, String> LOGS = Map.of(
            "_delta_log", "a Delta table. Use --from-delta",
            ".hoodie", "a Hudi table. Copy its rows with Spark",
            "_ledgerline", "a Ledgerline table. Use backup and recover",
            "_spark_metadata", "a Spark stream's output. Copy its rows with Spark");

    private final Store folder;
    private final List<PathMatcher> skipped;

    /** @param skipped globs of paths under the folder */
    FolderListing(Store folder, List<String> skipped) {
        this.folder = folder;
        this.skipped = skipped.stream().map(FolderListing::matcherOf).toList();
    }

    private static PathMatcher matcherOf(String glob) {
        try {
            return FileSystems.getDefault().getPathMatcher("glob:" + glob);
        } catch (PatternSyntaxException e) {
            throw LedgerlineException.badRequest("--skip '" + glob + "' is no pattern: " + e.getDescription() + ".");
        }
    }

    void forEach(Consumer<Store.Dated> action) {
        Consumer<Store.Dated> ofData = file -> {
            if (isData(file)) {
                action.accept(file);
            }
        };
        if (!folder.isRemote()) {
            walk(Path.of(folder.location()), ofData);
            return;
        }
        List<Store.Dated> page = List.of(Store.Dated.named(""));
        do {
            page = Objects.requireNonNull(
                    folder.listDated("", page.get(page.size() - 1).name(), PAGE));
            page.forEach(ofData);
        } while (page.size() == PAGE);
    }

    /** A store's listing of a directory would start over for each page, and follows no symbolic link. */
    private static void walk(Path root, Consumer<Store.Dated> action) {
        if (!Files.isDirectory(root)) {
            throw LedgerlineException.badRequest(root + " is not a folder.");
        }
        try {
            Files.walkFileTree(
                    root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
                        @Override
                        public FileVisitResult visitFile(Path file, BasicFileAttributes found) {
                            action.accept(new Store.Dated(
                                    root.relativize(file).toString(),
                                    OptionalLong.of(found.lastModifiedTime().toMillis()),
                                    null,
                                    found.isRegularFile() ? found.size() : 0));
                            return FileVisitResult.CONTINUE;
                        }
                    });
        } catch (IOException e) {
            throw StoreException.failed("list", root.toString(), e);
        }
    }

    private boolean isData(Store.Dated file) {
        String path = file.name();
        if (skipped.stream().anyMatch(glob -> glob.matches(Path.of(path)))) {
            return false;
        }
        String[] steps = path.split("/", -1);
        boolean isHidden = false;
        for (int i = 0; i < steps.length && !isHidden; i++) {
            refuseTable(LOGS.get(steps[i]), path);
            boolean statesValue = i < steps.length - 1 && steps[i].contains("=");
            isHidden = steps[i].startsWith(".") || (steps[i].startsWith("_") && !statesValue);
        }
        if (!isHidden && path.matches("(?s).*\\.metadata\\.json(\\.gz)?")) {
            refuseTable("an Iceberg table. Use --from-iceberg", path);
        }
        // Hadoop marks folders on S3 with empty objects.
        return !isHidden && !path.endsWith(".crc") && (file.size() != 0 || path.endsWith(".parquet"));
    }

    private void refuseTable(@Nullable String what, String path) {
        if (what != null) {
            throw LedgerlineException.badRequest("%s holds %s, so not all of its files may be live. It is %s."
                    .formatted(folder.location(), path, what));
        }
    }
}
