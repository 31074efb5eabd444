package dev.ledgerline.core.store;

/** A kind of store that lives outside the core, found through {@link java.util.ServiceLoader}. */
public interface StoreProvider {
    /** What comes before {@code ://} in its locations. */
    String scheme();

    Store open(String location);
}
