package dev.ledgerline.core.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** A rule applied to one section, of which it has so far seen only the parts' bounds. For one thread. */
interface Probe {
    Probe NOTHING = new AnyOf(List.of());

    /** About the most rows that can pass, which orders the probes. May read an index's upper pages. */
    long mostRows();

    /** The candidates that pass. The result may be {@code candidates} itself, which is left unchanged. */
    RoaringBitmap keep(RoaringBitmap candidates);

    record AllOf(List<Probe> probes) implements Probe {
        @Override
        public long mostRows() {
            return probes.stream().mapToLong(Probe::mostRows).min().orElse(Integer.MAX_VALUE);
        }

        /** The most selective goes first, so that the others read only the blocks in which it left something. */
        @Override
        public RoaringBitmap keep(RoaringBitmap candidates) {
            List<Probe> ordered = new ArrayList<>(probes);
            ordered.sort(Comparator.comparingLong(Probe::mostRows));
            RoaringBitmap kept = candidates;
            for (int i = 0; i < ordered.size() && !kept.isEmpty(); i++) {
                kept = ordered.get(i).keep(kept);
            }
            return kept;
        }
    }

    record AnyOf(List<Probe> probes) implements Probe {
        @Override
        public long mostRows() {
            return probes.stream().mapToLong(Probe::mostRows).sum();
        }

        @Override
        public RoaringBitmap keep(RoaringBitmap candidates) {
            RoaringBitmap kept = new RoaringBitmap();
            RoaringBitmap undecided = candidates.clone();
            for (int i = 0; i < probes.size() && !undecided.isEmpty(); i++) {
                RoaringBitmap passed = probes.get(i).keep(undecided).clone();
                kept.or(passed);
                undecided.andNot(passed);
            }
            return kept;
        }
    }
}
