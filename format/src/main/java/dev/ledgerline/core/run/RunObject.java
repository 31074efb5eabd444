package dev.ledgerline.core.run;

import dev.ledgerline.core.cache.CachedObject;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.MalformedException;
import dev.ledgerline.core.run.codec.Retained;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A part or a manifest, as a reader sees it: where its bytes come from and what keeps them decoded. Thread-safe. */
abstract sealed class RunObject permits InlineObject, StoredObject {
    /** The footer's number among the things kept; sections count from 0. */
    static final int FOOTER = -1;

    final RunId run;
    final int part;

    RunObject(RunId run, int part) {
        this.run = run;
        this.part = part;
    }

    abstract String name();

    /** The store that holds it, unless it is inline. */
    @Nullable
    Store place() {
        return null;
    }

    /** Points {@code into} at a range of the object, which may have been read into {@code buffer}. */
    abstract void read(long offset, int length, ByteSink buffer, ByteSource into);

    /** The same from the source of truth, after a check has failed. Drops the copies of the object. */
    abstract void readAgain(long offset, int length, ByteSink buffer, ByteSource into);

    /** Lets a slow store fetch a range in parallel, since most of it is about to be read. */
    final void prefetch(long offset, long length) {
        CachedObject cached = cached();
        if (cached != null) {
            cached.readAhead(new Span(offset, length));
        }
    }

    /** The object in its store's block cache, if the store has one. */
    @Nullable
    CachedObject cached() {
        return null;
    }

    /** Whether the local disk keeps all of it but its blocks. */
    final boolean isKept() {
        CachedObject cached = cached();
        return cached != null && cached.isKept();
    }

    /** Whether reading its filters may take requests. */
    final boolean lacksFilters() {
        CachedObject cached = cached();
        return cached != null && !cached.isKeptOrOutlined();
    }

    /** The same object, which reads every section anew and leaves the shared cache alone. */
    abstract RunObject uncached();

    /** What is kept under this number, which is loaded first if need be. */
    abstract <T extends Retained> T keep(int number, Supplier<T> load);

    /** What is kept under this number, without loading it. Only a use helps it to stay. */
    abstract @Nullable Retained kept(int number, boolean isUse);

    /** The size of the cache that keeps things, or 0 if there is none. */
    long cacheBytes() {
        return 0;
    }

    final CorruptException corrupt(String problem) {
        return Spill.unlessSpilled(place(), new CorruptException(name(), problem));
    }

    final CorruptException corrupt(MalformedException cause) {
        return Spill.unlessSpilled(place(), new CorruptException(name(), String.valueOf(cause.getMessage()), cause));
    }

    /** One of the sections that a footer lists, decoded and kept. */
    final <T extends Retained> T section(Footer footer, int number, Function<ByteSource, T> decoder) {
        return keep(number, () -> decode(footer, number, new SectionReader(0), decoder));
    }

    /** The same, straight from the store and not kept. */
    final <T> T decode(Footer footer, int number, SectionReader reader, Function<ByteSource, T> decoder) {
        Extents sections = footer.sections();
        try {
            return decoder.apply(reader.open(this, sections.offset(number), sections.length(number)));
        } catch (MalformedException e) {
            throw corrupt(e);
        }
    }

    final Footer footer(long offset, int length, int rows) {
        Footer footer = keep(FOOTER, () -> readFooter(offset, length));
        if (footer.rows() != rows) {
            throw corrupt("it holds " + footer.rows() + " rows where " + rows + " are expected");
        }
        return footer;
    }

    /** Not from memory. */
    final Footer readFooter(long offset, int length) {
        return readFooter(offset, length, false);
    }

    private Footer readFooter(long offset, int length, boolean again) {
        SectionReader reader = new SectionReader(0);
        if (again) {
            reader.fillAgain(this, offset, length);
        }
        ByteSource in = reader.openFooter(this, offset, length);
        try {
            Footer.Identity identity = Footer.Identity.readFrom(in);
            if (identity.version() > RunFormat.VERSION) {
                throw RunFormat.newerVersion(name(), identity.version());
            }
            if (!identity.run().equals(run) || identity.part() != part) {
                if (!again) {
                    return readFooter(offset, length, true);
                }
                throw corrupt("it holds the bytes of " + identity.run().partName(identity.part()));
            }
            return Footer.readFrom(in, identity.version(), part == RunFormat.MANIFEST);
        } catch (MalformedException e) {
            throw corrupt(e);
        }
    }
}
