package dev.ledgerline.spark;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * What this Spark application has seen of one table, and has committed to it.
 *
 * <p>Untraced rows may rest on any {@link Look} that came before their frame, unless the program had read the same again
 * by then.
 */
final class TableMemory {
    private static final int MOST_KEPT = 1000;

    /** A look, and what has become of it. */
    static final class Held {
        private volatile Look look;

        /** The version of the look that took its place. */
        private long replacedAt = Long.MAX_VALUE;

        private boolean isUsed;
        private boolean isRefused;

        /** Up to these versions, other writers are known to have changed none of its rows, and to have added none. */
        volatile long unchangedUntil;

        volatile long completeUntil;

        private Held(Look look) {
            this.look = look;
            this.unchangedUntil = look.version();
            this.completeUntil = look.version();
        }

        Look look() {
            return look;
        }

        private boolean yieldsTo(Look later) {
            return later.version() > look.version()
                    && ((isRefused && later.way() == look.way())
                            || (later.showsAsMuchAs(look) && (isUsed || later.hasTheRowsOf(look))));
        }
    }

    private final List<Held> looks = new ArrayList<>();

    /** The newest version that had been scanned, by the expression id that was due then. */
    private final NavigableMap<Long, Long> scanned = new TreeMap<>();

    private final Roaring64NavigableMap ownVersions = new Roaring64NavigableMap();
    private long lastOwn;
    private long lastOwnRemoval;

    synchronized void scanning(long version) {
        if (scanned.isEmpty() || version > scanned.lastEntry().getValue()) {
            scanned.put(NamedExpression.newExprId().id(), version);
        }
        if (scanned.size() > MOST_KEPT) {
            Map.Entry<Long, Long> first = scanned.pollFirstEntry();
            scanned.put(first.getKey(), scanned.pollFirstEntry().getValue());
        }
    }

    synchronized boolean isScanned() {
        return !scanned.isEmpty();
    }

    synchronized void add(Look look) {
        for (Held held : looks) {
            if (held.yieldsTo(look)) {
                held.replacedAt = Math.min(held.replacedAt, look.version());
            }
        }
        if (looks.stream().noneMatch(held -> held.look.equals(look))) {
            looks.add(new Held(look));
        }
        if (looks.size() > MOST_KEPT) {
            makeRoom();
        }
    }

    /** Gives up a look that was replaced, or else lets an older one stand for the newest. */
    private void makeRoom() {
        for (Held held : looks) {
            if (held.replacedAt != Long.MAX_VALUE) {
                looks.remove(held);
                return;
            }
        }
        Look newest = looks.get(looks.size() - 1).look;
        for (Held held : looks.subList(0, looks.size() - 1)) {
            if (held.look.way() == newest.way() && held.look.version() <= newest.version()) {
                held.look = held.look.ofAllFiles();
                held.unchangedUntil = Math.min(held.unchangedUntil, newest.version());
                held.completeUntil = Math.min(held.completeUntil, newest.version());
                looks.remove(looks.size() - 1);
                return;
            }
        }
    }

    /** The looks that these rows may have been made from. From now on, a read of other rows can replace them. */
    synchronized List<Held> use(Collection<Source.Untraced> rows) {
        List<Held> used = looks.stream()
                .filter(held -> rows.stream().anyMatch(some -> mayRestOn(some, held)))
                .toList();
        used.forEach(held -> held.isUsed = true);
        return used;
    }

    private boolean mayRestOn(Source.Untraced rows, Held held) {
        Map.Entry<Long, Long> newest = scanned.floorEntry(rows.madeAt());
        return rows.way() == held.look.way()
                && newest != null
                && held.look.version() <= newest.getValue()
                && newest.getValue() < held.replacedAt;
    }

    /** The program is being told that its looks are out of date, so any new one will replace them. */
    synchronized void refuse() {
        looks.forEach(held -> held.isRefused = true);
    }

    synchronized void forgetRefused() {
        looks.removeIf(held -> held.isRefused);
    }

    synchronized void committed(long version, boolean removes) {
        ownVersions.addLong(version);
        lastOwn = Math.max(lastOwn, version);
        if (removes) {
            lastOwnRemoval = Math.max(lastOwnRemoval, version);
        }
    }

    synchronized boolean isOwn(long version) {
        return ownVersions.contains(version);
    }

    synchronized long lastOwn() {
        return lastOwn;
    }

    synchronized long lastOwnRemoval() {
        return lastOwnRemoval;
    }
}
