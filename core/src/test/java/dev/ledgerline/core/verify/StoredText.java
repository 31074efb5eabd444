package dev.ledgerline.core.verify;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.FolderLogs;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.replay.Listing;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunDump;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.write.merge.TaskResult;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All the text in an object: its name, its bytes, and what the runs in it hold, which they store compressed. */
public final class StoredText {
    private StoredText() {}

    /** The names of the objects that hold {@code text}. */
    public static List<String> holders(Store store, String text) {
        return Listing.of(store, "")
                .filter(name -> of(store, name, store.read(name)).contains(text))
                .toList();
    }

    /** Without {@code bytes} it has only a name. */
    public static String of(Store store, String name, byte @Nullable [] bytes) {
        StringBuilder text = new StringBuilder(name);
        if (bytes == null) {
            return text.toString();
        }
        text.append(new String(bytes, ISO_8859_1));
        RunDump dump = new RunDump(text::append, Integer.MAX_VALUE);
        int runs = name.lastIndexOf(RunId.FOLDER);
        try {
            if (runs > 0 && name.matches(".*\\.(\\d+|manifest)(-copy)?")) {
                dump.object(store.under(name.substring(0, runs - 1)), name.substring(runs));
            } else if (Envelope.SLOT.isIntact(bytes)
                    || Envelope.ROOT.isIntact(bytes)
                    || Envelope.TASK_RESULT.isIntact(bytes)) {
                try (TestResources resources = TestResources.inline(96 << 20)) {
                    Runs none = new Runs(new MemoryStore(), resources.resources());
                    runsIn(name, bytes).filter(RunRef::isInline).forEach(run -> dump.run(none.open(run)));
                }
            }
        } catch (LedgerlineException e) {
            // A process that is at work may have deleted it.
            if (store.size(name) >= 0) {
                throw e;
            }
        }
        return text.toString();
    }

    private static Stream<RunRef> runsIn(String name, byte[] bytes) {
        Envelope kind = Envelope.kindOf(bytes);
        if (kind == Envelope.SLOT && FolderLogs.noticeIn(bytes) == null) {
            return kind.open(name, bytes, Slot.class).commits().stream()
                    .flatMap(commit -> commit.change().runs());
        } else if (kind == Envelope.ROOT) {
            return kind.open(name, bytes, TableState.class).layout().runs();
        }
        return kind == Envelope.TASK_RESULT
                ? kind.open(name, bytes, TaskResult.class).change().runs()
                : Stream.empty();
    }
}
