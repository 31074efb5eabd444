package dev.ledgerline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.server.admission.BufferBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link ListingSource}. Nobody knows beforehand whether a plan is small, so each starts among the small reads and
 * is collected in memory. One that ends there goes out whole, and however slow its reader, holds only its own bytes.
 * One that outgrows the limit needs a place among the streams. If none is free it gives up all that it holds, waits
 * for one, and starts over.
 */
public final class ListingReply {
    /** Leaves room for the end line, so that a short plan is one write. */
    private static final int SLACK_BYTES = 128;

    /** A few milliseconds' worth, after which other requests get the thread. */
    private static final int PIECES_PER_TURN = 32;

    /** Whole blocks that have been sent. New ones for each reply would be most of what a busy coordinator allocates. */
    private static final BlockingDeque<ByteBuffer> SPARE_BLOCKS = new LinkedBlockingDeque<>(32);

    private final Exchange exchange;
    private final String contentType;
    private final ListingSource listing;
    private final BufferBudget.Account account;

    /** Copies, still open for writing. */
    private final List<ByteBuffer> collected = new ArrayList<>();

    private long collectedBytes;
    private boolean measures;
    private @Nullable LocalDisk spoolDisk;
    private long measuredBytes = -1;
    private @Nullable Rest rest;

    /** A source that has more to give, and the piece of it that did not fit. */
    private record Rest(ListingSource.Source source, ByteBuffer piece) {}

    private ListingReply(Exchange exchange, String contentType, ListingSource listing) {
        this.exchange = exchange;
        this.contentType = contentType;
        this.listing = listing;
        this.account = exchange.own(exchange.admission().replies().open(exchange));
        exchange.own(this::reset);
    }

    /** To be called from a step that runs in a lane. */
    public static void send(Exchange exchange, String contentType, ListingSource listing) {
        new ListingReply(exchange, contentType, listing).start();
    }

    /**
     * Like {@link #send}, for a listing that has no end line and gives the same bytes each time. Where there are no
     * chunks, a long one is produced twice, so that its length can go first.
     */
    public static void sendUnframed(Exchange exchange, String contentType, ListingSource listing) {
        ListingReply reply = new ListingReply(exchange, contentType, listing);
        reply.measures = !exchange.hasChunks();
        reply.start();
    }

    /** The same for one whose bytes differ each time. Where there are no chunks, a long one goes through {@code disk}. */
    public static void sendSpooled(Exchange exchange, String contentType, ListingSource listing, LocalDisk disk) {
        ListingReply reply = new ListingReply(exchange, contentType, listing);
        reply.spoolDisk = exchange.hasChunks() ? null : disk;
        reply.start();
    }

    private void start() {
        Steps steps = exchange.steps();
        try {
            listing.open(source ->
                    collect(source, steps.isStream() ? 0 : exchange.admission().smallReplyBytes()));
            if (rest != null) {
                exchange.countAsLarge();
                steps.requireStream();
                if (spoolDisk != null) {
                    spool(spoolDisk);
                } else if (exchange.followsDamage()) {
                    rehearse();
                }
                if (measures && rest != null) {
                    measure(rest);
                }
            }
        } catch (RuntimeException e) {
            reset();
            throw e;
        }
        sendWhatThereIs();
    }

    /** A reply that breaks off cannot say why. So its repeat is produced once unsent, and is then whole or refused. */
    private void rehearse() {
        reset();
        listing.open(source -> {
            try (source) {
                while (source.next() != null) {
                    // Only a failure matters.
                }
            }
        });
        exchange.noteDamage(false);
        listing.open(source -> collect(source, 0));
    }

    private void measure(Rest unsent) {
        measuredBytes = collectedBytes;
        for (ByteBuffer piece = unsent.piece; piece != null; piece = unsent.source.next()) {
            measuredBytes += piece.remaining();
        }
        reset();
        listing.open(source -> collect(source, 0));
    }

    private void spool(LocalDisk disk) {
        reset();
        listing.open(source -> {
            reset();
            SpooledSource whole = SpooledSource.of(source, disk);
            rest = new Rest(whole, ByteBuffer.allocate(0));
            measuredBytes = whole.bytes();
        });
    }

    private void collect(ListingSource.Source source, int limitBytes) {
        reset();
        try {
            for (ByteBuffer piece = source.next(); piece != null; piece = source.next()) {
                if (collectedBytes + piece.remaining() > limitBytes || !account.tryCharge(piece.remaining())) {
                    rest = new Rest(source, piece);
                    return;
                }
                copy(piece);
            }
        } finally {
            if (rest == null) {
                source.close();
            }
        }
    }

    private void copy(ByteBuffer piece) {
        collectedBytes += piece.remaining();
        while (piece.hasRemaining()) {
            if (collected.isEmpty() || !collected.get(collected.size() - 1).hasRemaining()) {
                collected.add(newBlock(Math.min(StallClock.STRIDE_BYTES, piece.remaining() + SLACK_BYTES)));
            }
            ByteBuffer block = collected.get(collected.size() - 1);
            int count = Math.min(block.remaining(), piece.remaining());
            block.put(piece.slice(piece.position(), count));
            piece.position(piece.position() + count);
        }
    }

    private static ByteBuffer newBlock(int bytes) {
        ByteBuffer spare = bytes == StallClock.STRIDE_BYTES ? SPARE_BLOCKS.pollFirst() : null;
        return spare == null ? ByteBuffer.allocate(bytes) : spare.clear();
    }

    /** Only after a write that succeeded, since one that failed may still be reading them. */
    private static void reuse(List<ByteBuffer> sent) {
        for (ByteBuffer block : sent) {
            if (block.capacity() == StallClock.STRIDE_BYTES) {
                SPARE_BLOCKS.offerFirst(block);
            }
        }
    }

    private void sendWhatThereIs() {
        List<ByteBuffer> content = new ArrayList<>(collected);
        content.forEach(ByteBuffer::flip);
        collected.clear();
        if (rest == null) {
            exchange.begin(200, contentType, collectedBytes);
            exchange.write(content, true, () -> {
                reuse(content);
                exchange.end();
            });
            return;
        }
        ListingSource.Source source = rest.source;
        content.add(rest.piece);
        exchange.begin(200, contentType, measuredBytes);
        exchange.write(content, false, () -> {
            account.close();
            exchange.resume(() -> sendNext(source));
        });
    }

    /**
     * Stays on this thread while the socket takes each piece at once, since waking another takes as long as a piece.
     */
    private void sendNext(ListingSource.Source source) {
        for (int turn = 0; turn < PIECES_PER_TURN; turn++) {
            ByteBuffer piece;
            try {
                piece = source.next();
            } catch (RuntimeException e) {
                breakOff(source, e);
                return;
            }
            if (piece == null) {
                reset();
                exchange.write(List.of(), true, exchange::end);
                return;
            }
            // Of the write's end and this thread's return from it, whichever is second goes on.
            AtomicBoolean oneIsDone = new AtomicBoolean();
            exchange.write(List.of(piece), false, () -> {
                if (oneIsDone.getAndSet(true)) {
                    exchange.resume(() -> sendNext(source));
                }
            });
            if (!oneIsDone.getAndSet(true)) {
                return;
            }
        }
        exchange.resume(() -> sendNext(source));
    }

    /** The transfer is left unfinished in any case, so that no client takes a part for the whole. */
    private void breakOff(ListingSource.Source source, RuntimeException failure) {
        Problem problem = Problem.of(failure);
        boolean isDamage = problem.code() == ErrorCode.CORRUPT;
        if (isDamage) {
            exchange.noteDamage(true);
        }
        source.failedMidway(failure);
        if (!isDamage || !contentType.equals(MediaTypes.JSON_LINES) || !exchange.hasChunks()) {
            throw failure;
        }
        // Clients repeat only after busy, and the repeat may fall back on other objects.
        Problem advice = Problem.of(ErrorCode.BUSY, problem.detail() + " This reply is incomplete. Ask again.");
        String line = "{\"error\":" + new String(Problem.PROBLEM_JSON.encode(advice), UTF_8) + "}\n";
        exchange.write(
                List.of(UTF_8.encode(line)),
                false,
                () -> exchange.resume(() -> {
                    throw failure;
                }));
    }

    private void reset() {
        collected.clear();
        collectedBytes = 0;
        account.close();
        if (rest != null) {
            ListingSource.Source source = rest.source;
            rest = null;
            source.close();
        }
    }
}
