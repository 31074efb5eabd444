package dev.ledgerline.core.log.state;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.Terms;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The running digest of a log. A term writes each slot number once, so a history is settled by where its terms begin, and
 * the digest changes only there. Two logs that have the same digest at a slot mean the same up to it.
 *
 * @param links the newest, oldest first
 * @param last the stamp of the last slot, even a void one; null if it has none
 */
public record Chain(@Tag("l") List<Link> links, @Tag("s") Slot.@Nullable Stamp last) {
    /** The digest until the first fence of format 3, whichever root of an earlier format a replay starts from. */
    static final long NO_DIGEST = 0;

    private static final int KEPT_LINKS = 64;

    public static final Chain UNBEGUN = new Chain(List.of(new Link(-1, NO_DIGEST, 0, 0, null)), null);

    /** The digest, and the ordinal, id and tenure of the term, from a slot on. */
    public record Link(
            @Tag("s") long firstSlot,
            @Tag("d") long digest,
            @Tag("o") long ordinal,
            @Tag("m") long term,
            @Tag("t") @Nullable Long tenure) {}

    /** Spares {@code terms} the search for the fences that this knows of. */
    public void inform(Terms terms) {
        links.forEach(link -> terms.learn(link.ordinal(), link.term(), link.firstSlot()));
    }

    Link newest() {
        return links.get(links.size() - 1);
    }

    long digest() {
        return newest().digest();
    }

    /** Empty if too many terms have begun since. */
    OptionalLong digestAt(long slot) {
        Link link = linkAt(slot);
        return link == null ? OptionalLong.empty() : OptionalLong.of(link.digest());
    }

    boolean isOfTerm(long slot, long term) {
        Link link = linkAt(slot);
        return link != null && link.term() == term;
    }

    private @Nullable Link linkAt(long slot) {
        for (int i = links.size() - 1; i >= 0; i--) {
            if (links.get(i).firstSlot() <= slot) {
                return links.get(i);
            }
        }
        return null;
    }

    Chain endingWith(Slot.@Nullable Stamp stamp) {
        return new Chain(links, stamp);
    }

    /** The version and its time tie the first term of format 3 to the log before it, which has no digest. */
    Chain withTerm(Entry.Fence term, long firstSlot, long version, long timeMillis) {
        Link next = new Link(
                firstSlot,
                hash(digest(), firstSlot, term.term(), version, timeMillis),
                term.ordinal(),
                term.term(),
                term.tenure());
        return new Chain(
                Stream.concat(links.stream().skip(links.size() < KEPT_LINKS ? 0 : 1), Stream.of(next))
                        .toList(),
                last);
    }

    private static long hash(long... numbers) {
        ByteBuffer bytes = ByteBuffer.allocate(numbers.length * Long.BYTES);
        bytes.asLongBuffer().put(numbers);
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes.array()))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
