package dev.ledgerline.core.format4;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.SideBySide;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Ordinals;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;

/**
 * The objects that show which terms of a log nobody has set out to end. A term has a marker until then, and an end record
 * from then on. That is never deleted, since a second copy of the marker's write may bring the marker back. Thread-safe.
 */
public record TermMarkers(Store logFolder) {
    public static final String MARKERS = "terms/";
    private static final String ENDS = "ended/";
    private static final Pattern MARKER = Pattern.compile(MARKERS + "[0-9a-f]{16}");
    private static final int LISTED = 1000;
    private static final int MARKER_ATTEMPTS = 3;

    public void create(long term) {
        put(markerOf(term), term);
    }

    /** The number of a new term. It draws another if the store leaves the marker of the first in doubt. */
    public long createAny(LongSupplier random) {
        for (int attempt = 1; ; attempt++) {
            long term = random.getAsLong();
            try {
                create(term);
                return term;
            } catch (StoreException e) {
                if (attempt == MARKER_ATTEMPTS) {
                    throw e;
                }
            }
        }
    }

    /** Whether the term has its marker and no end record. Two small requests, side by side. */
    public boolean isUnended(long term, Platform platform) {
        if (!logFolder.isRemote()) {
            return hasMarker(term) && !hasEnded(term);
        }
        boolean[] holds = new boolean[2];
        SideBySide.run(platform, List.of(() -> holds[0] = hasMarker(term), () -> holds[1] = !hasEnded(term)));
        return holds[0] && holds[1];
    }

    public boolean hasMarker(long term) {
        return exists(markerOf(term));
    }

    public boolean hasEnded(long term) {
        boolean hasEnded = exists(endOf(term));
        if (hasEnded) {
            logFolder.makeDurable(endOf(term));
        }
        return hasEnded;
    }

    /** The record comes first, so that a listing of the markers has every term that lacks one. */
    public void end(long term) {
        put(endOf(term), term);
        delete(term);
    }

    /** Ends nothing, since the marker may come back. */
    public void delete(long term) {
        IoClass.LOG.run(() -> logFolder.delete(List.of(markerOf(term))));
    }

    /** Ends what crashed takeovers have left. A term that is ended too soon costs only a new one. */
    public void endAllBut(long term) {
        endIf(other -> other != term);
    }

    public void endAll() {
        endIf(term -> true);
    }

    /**
     * Comes before the catalog's record that follows this log's. Commits of release 0.4.0 rest on a marker alone, and its
     * takeover that makes one too late for this finds the object.
     *
     * @param prefix of the name's records
     * @param number of the one that names this log
     */
    public void condemn(Store root, String prefix, long number, BooleanSupplier hasSuccessor) {
        Envelope.WITNESS.create(root, prefix + "condemned-" + Ordinals.ascending(number), "");
        try {
            endAll();
        } catch (StoreException e) {
            // Once another has done all this, the log's folder may be removed.
            if (!hasSuccessor.getAsBoolean()) {
                throw e;
            }
        }
    }

    private void endIf(LongPredicate isDoomed) {
        logFolder.list(MARKERS, "", LISTED).stream()
                .filter(MARKER.asMatchPredicate())
                .mapToLong(name -> HexFormat.fromHexDigitsToLong(name.substring(MARKERS.length())))
                .filter(isDoomed)
                .forEach(this::endListed);
    }

    /** A failure does no harm once the marker has gone, as with its folder: a later listing would not have had it. */
    private void endListed(long term) {
        try {
            end(term);
        } catch (StoreException e) {
            if (hasMarker(term)) {
                throw e;
            }
        }
    }

    /** Without a condition, for which MinIO would lock a name that every successor needs. */
    private void put(String name, long term) {
        IoClass.LOG.run(() -> {
            try {
                logFolder.put(name, ByteBuffer.wrap(Envelope.MARKER.seal(term)));
            } catch (CorruptException hasOtherBytes) {
                // Its name says all.
                logFolder.makeDurable(name);
            }
        });
    }

    private boolean exists(String name) {
        return IoClass.LOG.call(() -> logFolder.read(name) != null);
    }

    private static String markerOf(long term) {
        return MARKERS + HexFormat.of().toHexDigits(term);
    }

    private static String endOf(long term) {
        return ENDS + HexFormat.of().toHexDigits(term);
    }
}
