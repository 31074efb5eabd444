package dev.ledgerline.api;

import java.nio.ByteBuffer;

/** ZeroMQ's text form of bytes, five letters for every four, in which Delta Lake's log holds deletion vectors. */
public final class Z85 {
    private static final String LETTERS =
            "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#";
    private static final int WORD_LETTERS = 5;

    private Z85() {}

    /** Pads the bytes with zeros to a whole word. */
    public static String encode(byte[] bytes) {
        int words = (bytes.length + Integer.BYTES - 1) / Integer.BYTES;
        ByteBuffer in = ByteBuffer.allocate(words * Integer.BYTES).put(0, bytes);
        char[] text = new char[words * WORD_LETTERS];
        for (int start = 0; start < text.length; start += WORD_LETTERS) {
            long word = Integer.toUnsignedLong(in.getInt());
            for (int i = WORD_LETTERS - 1; i >= 0; i--, word /= LETTERS.length()) {
                text[start + i] = LETTERS.charAt((int) (word % LETTERS.length()));
            }
        }
        return new String(text);
    }

    /** Throws {@link IllegalArgumentException} for other text. */
    public static byte[] decode(String text) {
        ByteBuffer bytes = ByteBuffer.allocate(text.length() / WORD_LETTERS * Integer.BYTES);
        long word = 0;
        for (int i = 0; i < text.length(); i++) {
            int digit = LETTERS.indexOf(text.charAt(i));
            word = word * LETTERS.length() + digit;
            if (digit < 0 || word >>> Integer.SIZE != 0 || !bytes.hasRemaining()) {
                throw new IllegalArgumentException("it is not Z85 text");
            }
            if (i % WORD_LETTERS == WORD_LETTERS - 1) {
                bytes.putInt((int) word);
                word = 0;
            }
        }
        return bytes.array();
    }
}
