package dev.ledgerline.parquet;

import dev.ledgerline.core.store.Upload;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/** Copies a Parquet file with other names for some of its fields. Only the footer holds names, so no page is decoded. */
public final class RenamedCopy {
    private static final int STEP_BYTES = 1 << 20;

    private RenamedCopy() {}

    /**
     * Writes the copy, which has the same bytes if no name changes, and leaves the upload unfinished.
     *
     * @param names the new ones, by the fields' whole paths in the file
     * @return its length
     */
    public static long write(FileBytes file, Map<List<String>, String> names, Upload copy) {
        byte[] stored = Trailer.footerOf(file);
        long bodyBytes = file.size() - Trailer.BYTES - stored.length;
        ByteArrayOutputStream footer = new ByteArrayOutputStream();
        try {
            if (names.isEmpty()) {
                footer.write(stored);
            } else {
                Util.writeFileMetaData(renamed(Util.readFileMetaData(new ByteArrayInputStream(stored)), names), footer);
            }
        } catch (IOException e) {
            throw ParquetFile.unreadable(file.name(), e);
        }
        for (long position = 0; position < bodyBytes; position += STEP_BYTES) {
            copy.write(ByteBuffer.wrap(file.read(position, (int) Math.min(STEP_BYTES, bodyBytes - position))));
        }
        copy.write(ByteBuffer.wrap(footer.toByteArray()));
        copy.write(ByteBuffer.wrap(Trailer.of(footer.size())));
        return bodyBytes + footer.size() + Trailer.BYTES;
    }

    private static FileMetaData renamed(FileMetaData footer, Map<List<String>, String> names) {
        List<List<String>> leafPaths = new ArrayList<>();
        rename(FileColumn.of(footer.getSchema()), List.of(), List.of(), names, leafPaths);
        for (RowGroup group : footer.getRow_groups()) {
            for (int leaf = 0; leaf < group.getColumnsSize(); leaf++) {
                group.getColumns().get(leaf).getMeta_data().setPath_in_schema(leafPaths.get(leaf));
            }
        }
        if (footer.isSetKey_value_metadata()) {
            // The others include the writers' own schemas, from which some readers would take the old names.
            footer.getKey_value_metadata().removeIf(entry -> !Origin.KEYS.contains(entry.getKey()));
        }
        return footer;
    }

    private static void rename(
            FileColumn parent,
            List<String> oldPath,
            List<String> newPath,
            Map<List<String>, String> names,
            List<List<String>> leafPaths) {
        for (FileColumn field : parent.children()) {
            List<String> before = field.pathBelow(oldPath);
            field.element().setName(names.getOrDefault(before, field.name()));
            if (field.children().isEmpty()) {
                leafPaths.add(field.pathBelow(newPath));
            }
            rename(field, before, field.pathBelow(newPath), names, leafPaths);
        }
    }
}
