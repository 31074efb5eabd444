package dev.ledgerline.core.cluster.members;

import java.util.Comparator;
import java.util.List;

/** Highest-random-weight hashing: a key's order of addresses changes only by those that come or go. */
public final class Rendezvous {
    private Rendezvous() {}

    /** Goes by addresses, so a coordinator that restarts gets its keys back. */
    public static List<Member> order(List<Member> members, String key) {
        long hash = hash(key);
        return members.stream()
                .sorted(Comparator.comparingLong((Member member) -> weight(hash, hash(member.address())))
                        .reversed())
                .toList();
    }

    static long hash(String text) {
        long hash = text.length();
        for (int i = 0; i < text.length(); i++) {
            hash = mix(hash + text.charAt(i));
        }
        return hash;
    }

    static long weight(long key, long address) {
        return mix(mix(key) + address);
    }

    /** The finalizer of SplitMix64. */
    private static long mix(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
