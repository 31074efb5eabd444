package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.lookup.KeyBatch;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A list of runs that every commit searches and lengthens. Once it has been searched, it hands on what it knows to the
 * lists that are made from it, so that a small commit's work does not grow with the unfolded commits before it. Immutable.
 */
public final class RunList<T> extends AbstractList<T> implements RandomAccess {
    private final Object[] items;
    private final Function<T, RunRef> refOf;
    private final Refs refs = new Refs();
    private volatile @Nullable Split split;

    /** @param others the same object for as long as only small inline runs come */
    record Split(List<RunRef> others, InlinePaths inline, int inlineRuns) {
        List<RunRef> inlineThatMayHold(KeyBatch keys) {
            return inline.thatMayHold(inlineRuns, keys);
        }

        private @Nullable Split plus(RunRef next) {
            return InlinePaths.takes(next) ? new Split(others, inline.plus(inlineRuns, next), inlineRuns + 1) : null;
        }
    }

    /** The references, in the list's order. */
    final class Refs extends AbstractList<RunRef> implements RandomAccess {
        @Override
        public RunRef get(int index) {
            return refOf.apply(RunList.this.get(index));
        }

        @Override
        public int size() {
            return items.length;
        }

        Split split() {
            Split known = split;
            if (known == null) {
                List<RunRef> inline = new ArrayList<>();
                List<RunRef> others = new ArrayList<>();
                forEach(run -> (InlinePaths.takes(run) ? inline : others).add(run));
                known = new Split(List.copyOf(others), new InlinePaths(inline), inline.size());
                split = known;
            }
            return known;
        }
    }

    private RunList(Object[] items, Function<T, RunRef> refOf, @Nullable Split split) {
        this.items = items;
        this.refOf = refOf;
        this.split = split;
    }

    public static <T> RunList<T> of(List<T> runs, Function<T, RunRef> refOf) {
        return runs instanceof RunList<T> same ? same : new RunList<>(runs.toArray(), refOf, null);
    }

    public List<RunRef> refs() {
        return refs;
    }

    public RunList<T> plus(List<T> added) {
        return plus(added, Map.of());
    }

    /** @param restated by position, each with the same run as the item that it replaces */
    RunList<T> plus(List<T> added, Map<Integer, T> restated) {
        if (added.isEmpty() && restated.isEmpty()) {
            return this;
        }
        Object[] next = Arrays.copyOf(items, items.length + added.size());
        restated.forEach((index, item) -> next[index] = item);
        Split known = split;
        for (int i = 0; i < added.size(); i++) {
            next[items.length + i] = added.get(i);
            known = known == null ? null : known.plus(refOf.apply(added.get(i)));
        }
        return new RunList<>(next, refOf, known);
    }

    @Override
    @SuppressWarnings("unchecked")
    public T get(int index) {
        return (T) items[index];
    }

    @Override
    public int size() {
        return items.length;
    }
}
