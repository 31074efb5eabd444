package dev.ledgerline.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;

/** What a store must do with {@link Store#aimAt}. */
public final class AimedDeletes {
    private static final List<String> NAMES = List.of("aimed/log/0/10", "aimed/log/0/12", "aimed/log/1/20");

    private AimedDeletes() {}

    public static void assertOnlyItsObjectsGo(Store store) {
        NAMES.forEach(name -> store.create(name, ByteBuffer.allocate(1)));
        store.create("aimed/log/0/11", ByteBuffer.allocate(1));

        try (Deletion deletion = store.aimAt(NAMES)) {
            store.delete(NAMES.subList(1, 2));
            deletion.run();
        }

        assertThat(store.list("aimed/", "", 10)).containsExactly("aimed/log/0/11");
        store.delete(List.of("aimed/log/0/11"));
    }

    public static void assertTheNextFolderIsSpared(Store store) {
        NAMES.forEach(name -> store.create(name, ByteBuffer.allocate(1)));

        try (Deletion deletion = store.aimAt(NAMES)) {
            store.delete(NAMES);
            NAMES.forEach(name -> store.create(name, ByteBuffer.allocate(2)));
            deletion.run();
        }

        List<String> left = store.list("aimed/", "", 10);
        store.delete(NAMES);
        assertThat(left).isEqualTo(NAMES);
    }
}
