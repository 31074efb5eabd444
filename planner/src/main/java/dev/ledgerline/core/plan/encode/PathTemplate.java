package dev.ledgerline.core.plan.encode;

import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.codec.Hexadecimal;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.run.codec.ShortBytes;

/** What some paths of one batch share, learned by comparing each with the first. A path is given by its place in the batch's bytes. */
abstract sealed class PathTemplate {
    /** The first entry that has it. */
    final int first;

    final byte[] paths;
    final int start;
    final int length;
    int members = 1;
    int id = -1;

    private PathTemplate(EntryBatch files, int first) {
        this.first = first;
        this.paths = files.pathBytes();
        this.start = files.pathOffsets()[first];
        this.length = files.pathOffsets()[first + 1] - start;
    }

    /** Takes a path in, if it fits. */
    abstract boolean tryAdd(int itsStart, int itsLength);

    /** Writes a JSON array of text and of places for the rest. No path may be added afterwards. */
    abstract void writePieces(JsonBuffer out);

    /** Writes what a member puts in those places. */
    abstract void writeRest(int itsStart, int itsLength, JsonBuffer out);

    /** Paths of one length that differ only in hexadecimal digits, as with UUIDs, hashes and numbers. Two digits make a byte. */
    static final class Digits extends PathTemplate {
        private static final long ONES = 0x0101010101010101L;

        // For each word: the first path, the bytes in which all agree, and those in which some differ.
        private final long[] words;
        private final long[] fixed;
        private final long[] differences;

        /** The places of the digits that differ: for up to eight at a time, {@code offset << 4 | count}. */
        private int[] groups = {};

        private int groupCount;

        Digits(EntryBatch files, int first) {
            super(files, first);
            differences = new long[(length + Long.BYTES - 1) / Long.BYTES];
            words = new long[differences.length];
            fixed = new long[differences.length];
            for (int i = 0, at = 0; i < words.length; i++, at += Long.BYTES) {
                words[i] = word(paths, start + at, length - at);
                fixed[i] = firstBytes(length - at);
            }
        }

        /** The same for all paths that fit one template. */
        static long hash(byte[] paths, int start, int length) {
            long hash = length;
            for (int at = 0; at < length; at += Long.BYTES) {
                long word = word(paths, start + at, length - at);
                hash = Long.rotateLeft(hash, 23) * 0x9E3779B97F4A7C15L + (word & ~digitsIn(word));
            }
            return hash;
        }

        @Override
        boolean tryAdd(int itsStart, int itsLength) {
            if (itsLength != length) {
                return false;
            }
            long misfits = 0;
            for (int i = 0; i < words.length; i++) {
                long its = LittleEndian.getLong(paths, itsStart + i * Long.BYTES);
                misfits |= (its ^ words[i]) & fixed[i];
                if (differences[i] != 0) {
                    misfits |= differences[i] & ~digitsIn(its);
                }
            }
            if (misfits != 0 && !tryWiden(itsStart)) {
                return false;
            }
            members++;
            return true;
        }

        private boolean tryWiden(int itsStart) {
            for (int i = 0, at = 0; i < words.length; i++, at += Long.BYTES) {
                long its = word(paths, itsStart + at, length - at);
                if (((words[i] ^ its) & ~(digitsIn(words[i]) & digitsIn(its))) != 0) {
                    return false;
                }
            }
            for (int i = 0, at = 0; i < words.length; i++, at += Long.BYTES) {
                // Digits differ in at most seven bits.
                long differing = words[i] ^ word(paths, itsStart + at, length - at);
                differences[i] |= (((differing + 0x7F * ONES) >>> 7) & ONES) * 0xFF;
                fixed[i] &= ~differences[i];
            }
            return true;
        }

        @Override
        void writePieces(JsonBuffer out) {
            groups = new int[length / 2 + 1];
            for (int from = 0, to = 0; from < length; from = to) {
                while (to < length && differs(to) == differs(from)) {
                    to++;
                }
                out.raw(from == 0 ? '[' : ',');
                if (differs(from)) {
                    out.number(to - from);
                    for (int at = from; at < to; at += Long.BYTES) {
                        groups[groupCount++] = at << 4 | Math.min(Long.BYTES, to - at);
                    }
                } else {
                    out.string(paths, start + from, to - from);
                }
            }
            out.raw(']');
        }

        @Override
        void writeRest(int itsStart, int itsLength, JsonBuffer out) {
            out.makeRoom(length / 2 + 2 * Long.BYTES);
            byte[] bytes = out.array();
            int at = out.size();
            long pending = 0;
            int pendingBits = 0;
            for (int group = 0; group < groupCount; group++) {
                int bits = (groups[group] & 15) * 4;
                long digits = valueOf(LittleEndian.getLong(paths, itsStart + (groups[group] >>> 4)));
                pending = pending << bits | digits >>> (Integer.SIZE - bits);
                pendingBits += bits;
                LittleEndian.putLong(bytes, at, Long.reverseBytes(pending << -pendingBits));
                at += pendingBits >>> 3;
                pendingBits &= 7;
            }
            out.extendTo(at + pendingBits / 4);
        }

        private boolean differs(int offset) {
            return (byte) (differences[offset / Long.BYTES] >>> (offset % Long.BYTES * Byte.SIZE)) != 0;
        }

        private static long word(byte[] paths, int at, int bytesLeft) {
            return LittleEndian.getLong(paths, at) & firstBytes(bytesLeft);
        }

        private static long firstBytes(int count) {
            return count >= Long.BYTES ? -1 : ~(-1L << (count * Byte.SIZE));
        }

        /** All ones in each byte that is 0 to 9 or a to f. Each sum carries into a byte's top bit from its limit on. */
        private static long digitsIn(long word) {
            long low = word & (0x7F * ONES);
            long numerals = (low + (0x80 - '0') * ONES) & ~(low + (0x7F - '9') * ONES);
            long letters = (low + (0x80 - 'a') * ONES) & ~(low + (0x7F - 'f') * ONES);
            return ((((numerals | letters) & ~word) >>> 7) & ONES) * 0xFF;
        }

        /** Eight digits as a number. A byte that is no digit spoils only its own four bits. */
        private static long valueOf(long word) {
            return Hexadecimal.pack(Long.reverseBytes(Hexadecimal.values(word)));
        }
    }

    /** Any paths: what they all begin and end with. */
    static final class Ends extends PathTemplate {
        private int prefix;
        private int suffix;
        private int shortest;

        Ends(EntryBatch files, int first) {
            super(files, first);
            prefix = length;
            suffix = length;
            shortest = length;
        }

        @Override
        boolean tryAdd(int itsStart, int itsLength) {
            prefix = ShortBytes.sharedPrefix(paths, start, prefix, paths, itsStart, itsLength);
            shortest = Math.min(shortest, itsLength);
            int most = Math.min(suffix, itsLength);
            suffix = 0;
            while (suffix < most && paths[start + length - 1 - suffix] == paths[itsStart + itsLength - 1 - suffix]) {
                suffix++;
            }
            members++;
            return true;
        }

        @Override
        void writePieces(JsonBuffer out) {
            while (isInsideCharacter(prefix)) {
                prefix--;
            }
            suffix = Math.min(suffix, shortest - prefix);
            while (isInsideCharacter(length - suffix)) {
                suffix--;
            }
            out.raw('[').string(paths, start, prefix).raw(",null,");
            out.string(paths, start + length - suffix, suffix).raw(']');
        }

        @Override
        void writeRest(int itsStart, int itsLength, JsonBuffer out) {
            out.raw(paths, itsStart + prefix, itsLength - prefix - suffix);
        }

        private boolean isInsideCharacter(int offset) {
            return offset > 0 && offset < length && (paths[start + offset] & 0xC0) == 0x80;
        }
    }
}
