package dev.ledgerline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.regex.Pattern;

/** Passes a plan's bytes on, and throws in place of ending if they stop anywhere but at the plan's own end. */
final class WholePlanStream extends InputStream {
    private static final Pattern END_LINE = Pattern.compile("(^|\n)\\{\"end\":\\{[^\n]*}}\\s*$");
    private static final byte[] ARROW_END = {-1, -1, -1, -1, 0, 0, 0, 0};

    private final InputStream in;
    private final PlanFormat format;
    private final byte[] tail = new byte[256];
    private int tailLength;

    WholePlanStream(InputStream in, PlanFormat format) {
        this.in = in;
        this.format = format;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int at, int length) throws IOException {
        int count = in.read(into, at, length);
        if (count >= 0) {
            remember(into, at + count, Math.min(count, tail.length));
        } else if (!endedProperly()) {
            throw new EOFException("The plan was cut off before its end");
        }
        return count;
    }

    private void remember(byte[] bytes, int end, int count) {
        System.arraycopy(tail, count, tail, 0, tail.length - count);
        System.arraycopy(bytes, end - count, tail, tail.length - count, count);
        tailLength = Math.min(tail.length, tailLength + count);
    }

    private boolean endedProperly() {
        return switch (format) {
            case JSON_LINES ->
                END_LINE.matcher(new String(tail, tail.length - tailLength, tailLength, UTF_8))
                        .find();
            case ARROW, COMPACT_ARROW ->
                Arrays.equals(tail, tail.length - ARROW_END.length, tail.length, ARROW_END, 0, ARROW_END.length);
        };
    }

    @Override
    public void close() throws IOException {
        in.close();
    }
}
