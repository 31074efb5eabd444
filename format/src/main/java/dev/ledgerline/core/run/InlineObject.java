package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.Retained;
import dev.ledgerline.core.run.codec.RunFormat;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The only part of an inline run. It keeps what it decodes on itself, since every commit and plan comes back. */
final class InlineObject extends RunObject {
    /** Bounds are many times their stored size, so only those of the first columns that are asked for are kept. */
    private static final int LEAST_BYTES_FOR_BOUNDS = 8 << 10;

    /** Partition values can decode to a hundred times their stored size, which is all that their owners count. */
    private static final int LEAST_BYTES_FOR_THE_REST = 2 << 10;

    private final byte[] bytes;
    /** Copied on write. A lost race only means decoding again. */
    private volatile @Nullable Retained[] kept = {};

    private volatile Derived[] derived = {};
    private volatile long boundsBytes;
    private volatile long restBytes;

    private record Derived(int hash, Object key, Object value) {}

    InlineObject(RunId run, byte[] bytes) {
        super(run, 0);
        this.bytes = bytes;
    }

    @Override
    String name() {
        return run.objectName("inline");
    }

    @Override
    void read(long offset, int length, ByteSink buffer, ByteSource into) {
        if (offset > bytes.length - length) {
            throw corrupt("a section lies past its end");
        }
        int end = (int) offset + length;
        if (end - RunFormat.CHECKSUM_BYTES <= bytes.length - ByteSource.SLACK_BYTES) {
            into.wrap(bytes, (int) offset, end);
        } else {
            into.wrap(Arrays.copyOfRange(bytes, (int) offset, end + ByteSource.SLACK_BYTES), 0, length);
        }
    }

    @SuppressWarnings("unchecked")
    <T> T derived(Object key, Supplier<T> derive, ToLongFunction<T> size) {
        Derived[] known = derived;
        for (Derived each : known) {
            if (each.hash == key.hashCode() && each.key.equals(key)) {
                return (T) each.value;
            }
        }
        T value = derive.get();
        long withThis = boundsBytes + size.applyAsLong(value);
        if (withThis <= Math.max(LEAST_BYTES_FOR_BOUNDS, bytes.length)) {
            boundsBytes = withThis;
            known = Arrays.copyOf(known, known.length + 1);
            known[known.length - 1] = new Derived(key.hashCode(), key, value);
            derived = known;
        }
        return value;
    }

    @Override
    void readAgain(long offset, int length, ByteSink buffer, ByteSource into) {
        read(offset, length, buffer, into);
    }

    @Override
    RunObject uncached() {
        return new InlineObject(run, bytes);
    }

    @Override
    @Nullable
    Retained kept(int number, boolean isUse) {
        @Nullable Retained[] known = kept;
        return number - FOOTER < known.length ? known[number - FOOTER] : null;
    }

    @Override
    @SuppressWarnings("unchecked")
    <T extends Retained> T keep(int number, Supplier<T> load) {
        Retained value = kept(number, true);
        if (value == null) {
            value = load.get();
            if (value instanceof Bounds) {
                long withThese = boundsBytes + value.retainedBytes();
                if (withThese > Math.max(LEAST_BYTES_FOR_BOUNDS, bytes.length)) {
                    return (T) value;
                }
                boundsBytes = withThese;
            } else if (number != FOOTER) {
                long withThis = restBytes + value.retainedBytes();
                if (withThis > Math.max(LEAST_BYTES_FOR_THE_REST, bytes.length)) {
                    return (T) value;
                }
                restBytes = withThis;
            }
            @Nullable Retained[] known = kept;
            known = Arrays.copyOf(known, Math.max(known.length, number - FOOTER + 1));
            known[number - FOOTER] = value;
            kept = known;
        }
        return (T) value;
    }
}
