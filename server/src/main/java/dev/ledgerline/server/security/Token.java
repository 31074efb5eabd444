package dev.ledgerline.server.security;

import dev.ledgerline.server.http.Access;
import java.nio.charset.StandardCharsets;

/** A secret, and what it allows. */
record Token(String text, Access access) {
    byte[] bytes() {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    boolean contradicts(Token other) {
        return text.equals(other.text) && !access.tables().equals(other.access.tables());
    }

    /** Without the secret. */
    @Override
    public String toString() {
        return "a token for " + access;
    }
}
