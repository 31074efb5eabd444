package dev.ledgerline.server.routes;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.keyset.KeySetBuilder;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.admission.Lane;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.MediaTypes;
import dev.ledgerline.server.http.RequestBody;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.eclipse.jetty.http.HttpHeader;
import org.jspecify.annotations.Nullable;

/**
 * Turns a request's body into a {@link Change}. A small body is received whole before any work starts. A large one is
 * parsed a slice at a time, with no thread between slices. Either way nothing is finished before the last byte is in.
 */
record ChangeReceiver(Tables tables, Cores cores, Admission lanes) {
    private static final int MAX_HANDLE_BYTES = 4 << 20;
    private static final int SMALL_BODY_BYTES = 512 << 10;
    private static final int SLICE_BYTES = 1 << 20;

    /** What must arrive of any other body before it may queue, so that clients that send nothing take no place. */
    private static final int EARNEST_BYTES = 64 << 10;

    /** Takes a body's slices, in a lane. {@code last} takes the last one, and answers. */
    record Slices(Consumer<RequestBody> each, Consumer<RequestBody> last) {
        static Slices of(Consumer<RequestBody> all, Runnable then) {
            return new Slices(all, all.andThen(slice -> then.run()));
        }
    }

    /**
     * @param handleLane where {@code withHandle} runs
     * @param withHandle takes a handle instead of {@code reader}, and answers
     * @param whole takes a small body instead of {@code reader}, and answers
     */
    void receive(
            Exchange exchange,
            Lane handleLane,
            BiConsumer<Table, byte[]> withHandle,
            Function<Table, Slices> reader,
            @Nullable BiConsumer<Table, RequestBody> whole) {
        RequestBody body = exchange.body();
        if (exchange.headerNames(HttpHeader.CONTENT_TYPE, MediaTypes.CHANGE_HANDLE)) {
            body.readAll(
                    MAX_HANDLE_BYTES,
                    handle -> exchange.runIn(handleLane, () -> withHandle.accept(tables.open(exchange), handle)));
            return;
        }
        Runnable parse = () -> feed(exchange, reader.apply(tables.open(exchange)));
        Runnable small = whole == null ? parse : () -> whole.accept(tables.open(exchange), body);
        collect(exchange, small, inSlices(exchange, parse));
    }

    /** Takes a key set's values in the same way, and answers. */
    void receiveKeySet(Exchange exchange) {
        String column = exchange.query().optionalText("column");
        if (column == null) {
            throw LedgerlineException.badRequest("Name the 'column' whose values these are.");
        }
        Runnable parse = () -> {
            KeySetBuilder builder = exchange.own(tables.open(exchange).newKeySet(column));
            feed(
                    exchange,
                    Slices.of(
                            slice -> builder.feed(slice.bytes(), 0, slice.length()),
                            () -> exchange.sendJson(201, builder.finish())));
        };
        collect(exchange, parse, inSlices(exchange, parse));
    }

    private static Runnable inSlices(Exchange exchange, Runnable parse) {
        return () -> {
            exchange.body().widen(SLICE_BYTES);
            parse.run();
        };
    }

    /** In a burst, a body that waits in its socket costs nothing, and one that is read could only be refused. */
    private void collect(Exchange exchange, Runnable small, Runnable large) {
        RequestBody body = exchange.body();
        long announced = body.announcedBytes();
        int wanted = announced >= 0 && announced <= SMALL_BODY_BYTES ? SMALL_BODY_BYTES + 1 : EARNEST_BYTES;
        Runnable again = () -> collect(exchange, small, large);
        if (!lanes.bodies().isCrowded() || !body.tryPostpone()) {
            body.take(wanted, () -> queue(exchange, small, large), again);
        } else if (announced > EARNEST_BYTES) {
            queue(exchange, small, large);
        } else {
            // A closed connection shows only behind the body.
            Runnable unlessAbandoned = () -> {
                exchange.steps().dropIfAbandoned(lanes.commits());
                small.run();
            };
            // If it has not all arrived by its turn, it gives the place back rather than wait in it.
            exchange.runIn(lanes.commits(), () -> body.take(wanted, unlessAbandoned, again));
        }
    }

    private void queue(Exchange exchange, Runnable small, Runnable large) {
        if (exchange.body().isComplete()) {
            exchange.runIn(lanes.commits(), small);
        } else {
            exchange.countAsLarge();
            exchange.moveTo(lanes.uploads(), large);
        }
    }

    private void feed(Exchange exchange, Slices slices) {
        RequestBody body = exchange.body();
        if (body.isComplete()) {
            slices.last.accept(body);
        } else {
            slices.each.accept(body);
            cores.yieldToUrgent();
            body.clear();
            body.fill(
                    SLICE_BYTES,
                    () -> exchange.resume(() -> {
                        exchange.steps().dropIfAbandoned(lanes.uploads());
                        feed(exchange, slices);
                    }));
        }
    }
}
