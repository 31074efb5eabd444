package dev.ledgerline.server.routes;

import dev.ledgerline.api.Json;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.memory.Loan;
import dev.ledgerline.server.http.ListingSource;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A JSON object that ends in a list. The items are taken and written as the client reads them. */
public final class JsonList implements ListingSource.Source {
    private static final int PIECE_BYTES = 64 << 10;

    private final Iterator<?> items;
    private final Loan memory;
    private final String closing;
    private final long heldBytes;
    private final JsonBuffer out = new JsonBuffer(256);
    private boolean begun;
    private boolean ended;
    private String separator = "";

    /**
     * @param fields the JSON of those that precede the list, each followed by a comma
     * @param heldBytes what {@code items} holds
     */
    JsonList(String fields, String name, Iterator<?> items, Cache cache, long heldBytes) {
        this("{" + fields + '"' + name + "\":[", items, "]}", cache, heldBytes);
    }

    /** For a list that lies deeper: {@code opening} is all the JSON before its first item, {@code closing} all after its last. */
    public JsonList(String opening, Iterator<?> items, String closing, Cache cache, long heldBytes) {
        this.items = items;
        this.closing = closing;
        this.memory = cache.newLoan();
        this.heldBytes = heldBytes;
        out.raw(opening.getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public @Nullable ByteBuffer next() {
        if (ended) {
            return null;
        }
        if (begun) {
            out.clear();
        }
        begun = true;
        while (out.size() < PIECE_BYTES && items.hasNext()) {
            out.raw(separator).raw(Json.toBytes(items.next()));
            separator = ",";
        }
        ended = !items.hasNext();
        if (ended) {
            out.raw(closing);
        }
        // The buffer of a short list is not worth a loan.
        memory.resize(ended && out.size() < PIECE_BYTES ? 0 : heldBytes + out.array().length);
        return out.view();
    }

    @Override
    public void close() {
        memory.close();
    }
}
