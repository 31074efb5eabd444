package dev.ledgerline.core.cache;

import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to get some ranges from other members, with one request to each. What a lender lacks, or is slow to send, is
 * asked of the next. For one thread, and one use.
 */
final class Borrowing {
    /** Longer than a collection, and about what the slowest of a few requests to the store would take. */
    private static final Duration PATIENCE = Duration.ofMillis(100);

    /** For a lender that may ask the store, or that puts the request behind more urgent ones. */
    private static final Duration LONG_PATIENCE = Duration.ofMillis(600);

    private static final int NANOS_PER_BYTE = 20;

    /** A range, and what became of it. */
    static final class Want {
        final CachedObject object;
        final RangeRequest.Item item;

        @Nullable
        ByteBuffer found;

        private final List<String> lendersLeft = new ArrayList<>();

        Want(CachedObject object, RangeRequest.Item item) {
            this.object = object;
            this.item = item;
        }

        private boolean canAskNext() {
            return found == null && !lendersLeft.isEmpty();
        }
    }

    private final class Call {
        final String address;
        final List<Want> wants = new ArrayList<>();
        final long sentNanos = platform.nanoTime();
        int bytes;
        byte[] request = {};
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        long dueAfterNanos = hedgeNanos;
        boolean isPassedOver;

        Call(String address) {
            this.address = address;
        }

        long dueNanos() {
            return sentNanos + dueAfterNanos;
        }
    }

    private final SharedCache cache;
    private final Platform platform;
    private final RangeRequest.Kind kind;
    private final List<Want> wants;
    private final boolean isUrgent;
    private final long roundBytes;
    private final long hedgeNanos;
    private final long patienceNanos;
    private final List<Call> awaited = new ArrayList<>();
    private final Queue<Call> ended = new ConcurrentLinkedQueue<>();
    private final Semaphore endings = new Semaphore(0);

    Borrowing(SharedCache cache, Platform platform, RangeRequest.Kind kind, List<Want> wants) {
        this.cache = cache;
        this.platform = platform;
        this.kind = kind;
        this.wants = wants;
        this.isUrgent = kind == RangeRequest.Kind.LOCAL && !IoClass.current().isBackground();
        this.roundBytes =
                wants.stream().mapToLong(want -> want.item.mostLength()).sum();
        long transferNanos = NANOS_PER_BYTE * roundBytes;
        this.patienceNanos = transferNanos + (isUrgent ? PATIENCE : LONG_PATIENCE).toNanos();
        this.hedgeNanos = isUrgent
                ? Math.min(cache.hedging.delayNanos(roundBytes), patienceNanos / 2)
                : transferNanos + LONG_PATIENCE.toNanos() / 2;
    }

    void run() {
        wants.forEach(want -> want.lendersLeft.addAll(cache.lendersOf(want.object)));
        if (isUrgent) {
            wants.forEach(want -> want.lendersLeft.removeIf(cache::isSpared));
        }
        askNext(wants);
        while (!awaited.isEmpty()) {
            long nowNanos = platform.nanoTime();
            long waitNanos = awaited.stream()
                    .mapToLong(call -> call.dueNanos() - nowNanos)
                    .min()
                    .orElseThrow();
            if (platform.acquire(endings, Duration.ofNanos(Math.max(0, waitNanos)))) {
                take(ended.remove());
            } else if (Thread.currentThread().isInterrupted()) {
                return;
            } else {
                List.copyOf(awaited).forEach(this::passOverIfLate);
            }
            awaited.removeIf(call -> call.wants.stream().allMatch(want -> want.found != null));
        }
    }

    private void askNext(List<Want> some) {
        Map<String, Call> calls = new TreeMap<>();
        for (Want want : some) {
            if (want.canAskNext()) {
                String address = want.lendersLeft.remove(0);
                Call call = calls.computeIfAbsent(address, Call::new);
                if (call.bytes + want.item.mostLength() > RangeRequest.MOST_BYTES
                        || call.wants.size() == RangeRequest.MOST_ITEMS) {
                    send(call);
                    call = new Call(address);
                    calls.put(address, call);
                }
                call.wants.add(want);
                call.bytes += want.item.mostLength();
            }
        }
        calls.values().forEach(this::send);
    }

    private void send(Call call) {
        call.request = new RangeRequest(
                        kind, call.wants.stream().map(want -> want.item).toList())
                .encode();
        call.reply = cache.owners().ask(call.address, call.request, isUrgent).exceptionally(failure -> new byte[0]);
        awaited.add(call);
        int leastBytes =
                call.wants.stream().mapToInt(want -> want.item.length()).sum();
        var unused = call.reply.thenAccept(reply -> {
            if (isUrgent && reply.length > leastBytes) {
                cache.hedging.answered(roundBytes, platform.nanoTime() - call.sentNanos);
            }
            ended.add(call);
            endings.release();
        });
    }

    private void take(Call call) {
        awaited.remove(call);
        List<ByteBuffer> found = RangeRequest.open(call.request, call.reply.join());
        for (int i = 0; found != null && i < found.size(); i++) {
            if (found.get(i).hasRemaining()) {
                call.wants.get(i).found = found.get(i);
            }
        }
        askNext(call.wants);
    }

    private void passOverIfLate(Call call) {
        if (platform.nanoTime() - call.dueNanos() < 0) {
            return;
        }
        boolean isGivenUp = call.dueAfterNanos == patienceNanos;
        if (isGivenUp) {
            awaited.remove(call);
        }
        if (!call.isPassedOver && (isGivenUp || !isUrgent || tryPayForHedge(call))) {
            call.isPassedOver = true;
            askNext(call.wants);
        }
        call.dueAfterNanos = call.isPassedOver ? patienceNanos : Math.min(patienceNanos, 2 * call.dueAfterNanos);
        if (isUrgent) {
            cache.noteLate(call.address, isGivenUp, call.reply);
            var unused = call.reply.thenAccept(reply -> {
                if (cache.owners().isCold(call.address) && lacksAll(call.request, reply)) {
                    cache.spare(call.address);
                }
            });
        }
    }

    private boolean tryPayForHedge(Call call) {
        boolean isPaid = call.wants.stream().anyMatch(Want::canAskNext)
                && cache.hedging.tryPay(call.dueAfterNanos > hedgeNanos && IoClass.current() != IoClass.BULK);
        cache.hedges.add(isPaid ? 1 : 0);
        return isPaid;
    }

    private static boolean lacksAll(byte[] request, byte[] reply) {
        List<ByteBuffer> found = RangeRequest.open(request, reply);
        return found != null && found.stream().noneMatch(ByteBuffer::hasRemaining);
    }
}
