package dev.ledgerline.core.index;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import java.util.List;
import java.util.stream.Stream;

/**
 * The shapes of an index's paths and partition values. A packed text goes with a code: twice its shape's number, or for
 * a text that is stored as it is, twice its length plus one. Immutable.
 */
final class TextShapes {
    private final TextShape[] shapes;

    TextShapes(List<TextShape> shapes) {
        this.shapes = shapes.toArray(TextShape[]::new);
    }

    static int codeOfShape(int number) {
        return number << 1;
    }

    static int codeOfVerbatim(int length) {
        return length << 1 | 1;
    }

    int length(int code) {
        return (code & 1) == 0 ? shapes[code >> 1].length() : code >> 1;
    }

    int packedBytes(int code) {
        return (code & 1) == 0 ? shapes[code >> 1].packedBytes() : code >> 1;
    }

    void unpack(int code, byte[] packed, int start, byte[] text, int at) {
        if ((code & 1) == 0) {
            shapes[code >> 1].unpack(packed, start, text, at);
        } else {
            System.arraycopy(packed, start, text, at, code >> 1);
        }
    }

    long retainedBytes() {
        return Stream.of(shapes).mapToLong(TextShape::retainedBytes).sum();
    }

    void writeTo(ByteSink out) {
        out.writeVarint(shapes.length);
        Stream.of(shapes).forEach(shape -> shape.writeTo(out));
    }

    static TextShapes readFrom(ByteSource in) {
        return new TextShapes(IndexHead.readList(in, TextShape::readFrom));
    }
}
