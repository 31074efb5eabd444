package dev.ledgerline.server.http;

import java.util.Locale;

/** What a token allows. Each role includes those before it. */
public enum Role {
    ANYONE,
    READ,
    APPEND,
    WRITE,
    ADMIN;

    public boolean includes(Role other) {
        return compareTo(other) >= 0;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
