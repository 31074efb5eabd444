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
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.PatternSyntaxException;

/** Finds a folder's data files, and passes over what Spark and Arrow do. It holds one page of names. */
final class FolderListing {
    private static final int PAGE = 1000;

    private final Store folder;
    private final List<PathMatcher> skipped;
    private String lastParent = "";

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
        ForeignTables.refuseAbove(folder.location());
        Consumer<Store.Dated> ofData = file -> {
            if (isData(file)) {
                refuseLinkIntoTable(file.name());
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

    /** A link to a folder takes in all that lies there, unlike one to a file. */
    private void refuseLinkIntoTable(String path) {
        String parent = path.substring(0, path.lastIndexOf('/') + 1);
        if (folder.isRemote() || parent.equals(lastParent)) {
            return;
        }
        lastParent = parent;
        try {
            Path real = Path.of(folder.location(), parent).toRealPath();
            if (!real.startsWith(folder.location())) {
                ForeignTables.refuseAbove(real.toString());
            }
        } catch (IOException e) {
            throw StoreException.failed("list", folder.location() + "/" + parent, e);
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
            ForeignTables.refuseMark(steps[i], folder.location(), path);
            boolean statesValue = i < steps.length - 1 && steps[i].contains("=");
            isHidden = steps[i].startsWith(".") || (steps[i].startsWith("_") && !statesValue);
        }
        // Hadoop marks folders on S3 with empty objects.
        return !isHidden && !path.endsWith(".crc") && (file.size() != 0 || path.endsWith(".parquet"));
    }
}
