package dev.ledgerline.core.store;

import dev.ledgerline.api.LedgerlineException;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Small {@linkplain Ballast ballasts} for what a read must store before it may answer, such as the end of a dead sequencer's
 * term. There is one for each table, since a writer may take what a read leaves of it. Thread-safe.
 */
public record RoomForReads(Store root) {
    private static final String FOLDER = ".ledgerline-room/";

    /** Holds a fence and two records, with their folders. */
    private static final int PIECE_BYTES = 32 << 10;

    private static final int FEWEST_PIECES = 16;
    private static final int MOST_PIECES = 1024;
    private static final int MOST_FOR_ONE_READ = 8;

    /** How many pieces to keep for so many tables. It seldom changes. */
    public static int piecesFor(long tables) {
        return (int) Math.min(MOST_PIECES, (tables / FEWEST_PIECES + 1) * FEWEST_PIECES);
    }

    /** Writes those that are lacking, as far as there is room that nobody has made in order to free the store. */
    public void restore(int pieces) {
        if (root.canFill() && Ballast.isRoomSpare(root)) {
            Set<String> stored = Set.copyOf(list());
            var unused = IntStream.range(0, pieces)
                    .mapToObj(number -> FOLDER + number)
                    .allMatch(name -> stored.contains(name) || new Ballast(root, name, PIECE_BYTES).restore(0));
        }
    }

    /** Runs {@code write}, which must be safe to repeat, and gives a piece up whenever it finds the store full. */
    public <T> T spendOn(Supplier<T> write) {
        for (int spent = 0; ; spent++) {
            try {
                return write.get();
            } catch (LedgerlineException failure) {
                if (!StoreException.tellsOfFullStore(failure) || spent == MOST_FOR_ONE_READ || !release(failure)) {
                    throw failure;
                }
            }
        }
    }

    /** Reads that fail together name different objects, and so seldom take the same piece. */
    private boolean release(LedgerlineException failure) {
        List<String> stored = list();
        if (stored.isEmpty()) {
            return false;
        }
        root.delete(List.of(stored.get(Math.floorMod(failure.detail().hashCode(), stored.size()))));
        return true;
    }

    private List<String> list() {
        return root.list(FOLDER, "", MOST_PIECES);
    }
}
