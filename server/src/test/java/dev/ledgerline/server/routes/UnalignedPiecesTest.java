package dev.ledgerline.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.server.http.Listing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class UnalignedPiecesTest {
    @Test
    void onlyTheLastPieceEndsWhereAMessageDoes() {
        Iterator<String> messages = List.of("abcd", "", "efgh", "ijkl").iterator();
        List<String> pieces = new ArrayList<>();
        try (Listing.Source source = new UnalignedPieces(new Listing.Source() {
            @Override
            public @Nullable ByteBuffer next() {
                return messages.hasNext() ? UTF_8.encode(messages.next()) : null;
            }

            @Override
            public void close() {}
        })) {
            for (ByteBuffer piece = source.next(); piece != null; piece = source.next()) {
                pieces.add(UTF_8.decode(piece).toString());
            }
        }

        assertThat(pieces).containsExactly("a", "bc", "de", "fg", "hi", "jk", "l");
    }
}
