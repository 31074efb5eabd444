package dev.ledgerline.rows.source;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipException;

/** Reads Hadoop's {@code .deflate} files, also joined ones. The libraries' readers stop silently after the first member. */
final class ZlibMembers extends InflaterInputStream {
    ZlibMembers(InputStream members) {
        super(members);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        int count = super.read(into, offset, length);
        while (count < 0 && startNextMember()) {
            count = super.read(into, offset, length);
        }
        return count;
    }

    private boolean startNextMember() throws IOException {
        if (!inf.finished()) {
            throw new ZipException("It was compressed with a dictionary. Unpack it.");
        }
        int unused = inf.getRemaining();
        if (unused == 0) {
            len = in.read(buf);
            unused = len;
        }
        if (unused < 0) {
            return false;
        }
        inf.reset();
        inf.setInput(buf, len - unused, unused);
        return true;
    }
}
