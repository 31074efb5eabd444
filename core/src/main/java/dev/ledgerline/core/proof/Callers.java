package dev.ledgerline.core.proof;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.store.CorruptException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** The coordinators that have reached one sequencer, as noted in the store. Only timing depends on it. */
public final class Callers {
    private static final String FOLDER = "witnesses/";
    private static final int MOST_ASKED = 3;

    private Callers() {}

    public static void join(Storage storage, Entry.Fence sequencer, String address) {
        Envelope.WITNESS.create(storage.store(), prefix(sequencer) + Integer.toHexString(address.hashCode()), address);
    }

    /** The addresses of a few of them. */
    public static List<String> of(Storage storage, Entry.Fence sequencer) {
        List<String> addresses = new ArrayList<>();
        for (String name : storage.store().list(prefix(sequencer), "", MOST_ASKED)) {
            try {
                Optional.ofNullable(Envelope.WITNESS.read(storage.store(), name, String.class))
                        .ifPresent(addresses::add);
            } catch (CorruptException e) {
                storage.store().delete(List.of(name));
            }
        }
        return addresses;
    }

    /** The name of the {@linkplain StoreProof proof} that one process leaves for a term's sequencer. */
    static String proofOf(long term, long process) {
        return stem(term) + "." + HexFormat.of().toHexDigits(process);
    }

    /** Writes and reads an object that means nothing, and goes when the notes of the term's callers do. */
    public static void probe(Storage storage, long term, long process) {
        String name = proofOf(term, process) + ".probe";
        storage.store().put(name, ByteBuffer.wrap(Envelope.WITNESS.seal("")));
        storage.store().size(name);
    }

    public static void keepOnly(Storage storage, Entry.Fence sequencer) {
        List<String> names = storage.store().list(FOLDER, "", 1000).stream()
                .filter(name -> !name.startsWith(stem(sequencer.term())))
                .toList();
        if (!names.isEmpty()) {
            storage.store().delete(names);
        }
    }

    private static String prefix(Entry.Fence sequencer) {
        return stem(sequencer.term()) + "-";
    }

    private static String stem(long term) {
        return FOLDER + HexFormat.of().toHexDigits(term);
    }
}
