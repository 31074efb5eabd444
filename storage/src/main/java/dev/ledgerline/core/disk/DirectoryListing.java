package dev.ledgerline.core.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.ledgerline.core.store.Names;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * One page of a sorted, recursive listing. Directories come in no order and may be huge, so each is read through while
 * only its least entries are kept. A folder sorts as its name with a closing slash, as its contents do. Symbolic links
 * are left out.
 */
final class DirectoryListing {
    /** Enough that a row of empty folders seldom makes a short page read its directory again. */
    private static final int LEAST_BATCH = 16;

    private final String prefix;
    private final String startAfter;
    private final int limit;
    private final List<String> names = new ArrayList<>();

    private interface Visitor {
        void visit(Path entry, String step) throws IOException;
    }

    DirectoryListing(String prefix, String startAfter, int limit) {
        this.prefix = prefix;
        this.startAfter = startAfter;
        this.limit = limit;
    }

    static List<String> folders(Path folder) throws IOException {
        List<String> found = new ArrayList<>();
        visitEntries(folder, (entry, step) -> {
            if (Files.readAttributes(entry, BasicFileAttributes.class, NOFOLLOW_LINKS)
                    .isDirectory()) {
                found.add(step);
            }
        });
        found.sort(Names.ORDER);
        return found;
    }

    /** @param folderName the folder's name in the store: empty, or with a closing slash */
    List<String> of(Path folder, String folderName) throws IOException {
        String after = "";
        while (names.size() < limit) {
            int batchSize = Math.max(LEAST_BATCH, limit - names.size());
            NavigableSet<String> batch = new TreeSet<>(Names.ORDER);
            if (!findLeastEntries(folder, folderName, after, batchSize, batch)) {
                // What replaced the deleted entry may be missing too, and the newest of a series must never be.
                continue;
            }
            for (String name : batch) {
                if (name.endsWith("/")) {
                    of(folder.resolve(name.substring(folderName.length())), name);
                } else if (names.size() < limit) {
                    names.add(name);
                }
            }
            if (batch.size() < batchSize) {
                break;
            }
            after = batch.last();
        }
        return names;
    }

    /** Returns false if an entry that it wanted was deleted meanwhile. */
    private boolean findLeastEntries(
            Path folder, String folderName, String after, int count, NavigableSet<String> least) throws IOException {
        return visitEntries(folder, (entry, step) -> {
            String asFile = folderName + step;
            String asFolder = asFile + "/";
            // Names alone rule out most entries, which saves asking what they are.
            boolean ruledOut = !asFile.startsWith(prefix)
                    || (!follows(asFolder, startAfter) && !startAfter.startsWith(asFolder))
                    || (least.size() == count && follows(asFile, least.last()));
            if (ruledOut) {
                return;
            }
            BasicFileAttributes kind = Files.readAttributes(entry, BasicFileAttributes.class, NOFOLLOW_LINKS);
            if (kind.isDirectory() && follows(asFolder, after)) {
                least.add(asFolder);
            } else if (kind.isRegularFile() && follows(asFile, after) && follows(asFile, startAfter)) {
                least.add(asFile);
            }
            if (least.size() > count) {
                least.pollLast();
            }
        });
    }

    private static boolean follows(String name, String other) {
        return Names.ORDER.compare(name, other) > 0;
    }

    /** Returns whether every entry was still there when it was visited. */
    private static boolean visitEntries(Path folder, Visitor visitor) throws IOException {
        boolean steady = true;
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder)) {
            for (Path entry : entries) {
                steady &= visitUnlessTemporary(entry, visitor);
            }
        } catch (NoSuchFileException | NotDirectoryException noSuchFolder) {
            // It holds nothing.
        } catch (DirectoryIteratorException failure) {
            throw failure.getCause();
        }
        return steady;
    }

    private static boolean visitUnlessTemporary(Path entry, Visitor visitor) throws IOException {
        String step = entry.getFileName().toString();
        try {
            if (step.startsWith(Names.TEMPORARY)) {
                PendingFile.removeIfAbandoned(entry);
            } else {
                visitor.visit(entry, step);
            }
            return true;
        } catch (NoSuchFileException deletedMeanwhile) {
            return step.startsWith(Names.TEMPORARY);
        }
    }
}
