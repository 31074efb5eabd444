package dev.ledgerline.core.run.merge;

import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.codec.ByteSink;
import java.util.List;

/**
 * The live entries of several runs in path order, through a tree of losers. Each input has an {@link OffsetCode}
 * against the path that last beat it, so a match nearly always compares two numbers and touches neither path. Equal
 * paths come out in the order of the inputs. It reads no statistics. Not thread-safe.
 */
public final class KeyMerge {
    /** What a stored input holds besides what it reads ahead: a page, and its part's footer, index and dead rows. */
    public static final int INPUT_BYTES = 24 << 10;

    private static final int MOST_READ_AHEAD_BYTES = 128 << 10;

    private final LiveCursor[] inputs;
    private final long[] codes;
    /** Node 0 holds the winner. Input i is the leaf {@code inputs.length + i}, and the parent of node n is n / 2. */
    private final int[] tree;

    private final ByteSink previousPath = new ByteSink(0);
    private boolean hasStarted;

    /** @param allowanceBytes what the caller has reserved for this; inputs read ahead as far as it allows */
    public KeyMerge(List<MaskedRun> runs, long allowanceBytes) {
        long stored =
                runs.stream().filter(input -> !input.run().ref().isInline()).count();
        // A buffer may be twice as long as what it holds.
        long spare = (allowanceBytes / Math.max(1, stored) - INPUT_BYTES) / 2;
        int readAheadBytes = (int) Math.max(0, Math.min(MOST_READ_AHEAD_BYTES, spare));
        inputs = runs.stream().map(run -> new LiveCursor(run, readAheadBytes)).toArray(LiveCursor[]::new);
        codes = new long[inputs.length];
        tree = new int[inputs.length];
    }

    /** Moves to the next entry, if there is one. */
    public boolean advance() {
        if (inputs.length == 0) {
            return false;
        }
        if (!hasStarted) {
            hasStarted = true;
            tree[0] = play(1);
        } else if (codes[source()] != OffsetCode.EXHAUSTED) {
            previousPath.size = 0;
            previousPath.write(cursor().pathBytes(), 0, cursor().pathLength());
            replay(source());
        }
        return codes[source()] != OffsetCode.EXHAUSTED;
    }

    /** The position in the list of the input that the entry comes from. */
    public int source() {
        return tree[0];
    }

    /** On the entry. The merge moves it; the caller must not. */
    public EntryCursor cursor() {
        return inputs[tree[0]].entries;
    }

    /** Whether the entry before had the same path. */
    public boolean sameAsPrevious() {
        return codes[source()] == OffsetCode.SAME;
    }

    /** Fills the subtree under a node with losers, and returns its winner. */
    private int play(int node) {
        if (node >= inputs.length) {
            int input = node - inputs.length;
            LiveCursor first = inputs[input];
            codes[input] = first.advance() ? OffsetCode.first(first.entries) : OffsetCode.EXHAUSTED;
            return input;
        }
        int left = play(2 * node);
        int right = play(2 * node + 1);
        boolean leftWins = codes[left] == codes[right] ? winsTie(left, right) : codes[left] < codes[right];
        tree[node] = leftWins ? right : left;
        return leftWins ? left : right;
    }

    /** Every loser on the way to the root lost to the path that has just left, so all their codes are against it. */
    private void replay(int input) {
        LiveCursor moved = inputs[input];
        long code = moved.advance()
                ? OffsetCode.after(previousPath.bytes, previousPath.size, moved.entries)
                : OffsetCode.EXHAUSTED;
        codes[input] = code;
        int winner = input;
        for (int node = (inputs.length + input) >>> 1; node > 0; node >>>= 1) {
            int rival = tree[node];
            long rivalCode = codes[rival];
            if (rivalCode < code || (rivalCode == code && winsTie(rival, winner))) {
                tree[node] = winner;
                winner = rival;
                code = rivalCode;
            }
        }
        tree[0] = winner;
    }

    /** Decides between equal codes by the paths, and gives the loser its code against the winner. */
    private boolean winsTie(int one, int other) {
        if (codes[one] == OffsetCode.EXHAUSTED) {
            return false;
        }
        EntryCursor that = inputs[other].entries;
        int order = inputs[one].entries.comparePath(that.pathBytes(), 0, that.pathLength());
        boolean wins = order < 0 || (order == 0 && one < other);
        EntryCursor winner = inputs[wins ? one : other].entries;
        int loser = wins ? other : one;
        codes[loser] = OffsetCode.after(winner.pathBytes(), winner.pathLength(), inputs[loser].entries);
        return wins;
    }
}
