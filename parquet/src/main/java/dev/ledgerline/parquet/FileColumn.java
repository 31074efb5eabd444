package dev.ledgerline.parquet;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** A node of a Parquet file's schema. The root stands for the whole row. */
public record FileColumn(SchemaElement element, List<FileColumn> children) {
    /** The root of a schema that is stored depth first. */
    public static FileColumn of(List<SchemaElement> schema) {
        return of(schema.iterator());
    }

    /** Takes one node and all below it. */
    private static FileColumn of(Iterator<SchemaElement> schema) {
        SchemaElement element = schema.next();
        List<FileColumn> children = new ArrayList<>();
        while (children.size() < element.getNum_children()) {
            children.add(of(schema));
        }
        return new FileColumn(element, children);
    }

    public String name() {
        return element.getName();
    }

    @Nullable
    public Integer id() {
        return element.isSetField_id() ? element.getField_id() : null;
    }

    /** The path of this node, if its parent has that one. */
    public List<String> pathBelow(List<String> parent) {
        return Stream.concat(parent.stream(), Stream.of(name())).toList();
    }

    /** Everything below this node, depth first. */
    Stream<FileColumn> descendants() {
        return children.stream().flatMap(child -> Stream.concat(Stream.of(child), child.descendants()));
    }

    public boolean hasIds() {
        return descendants().anyMatch(column -> column.id() != null);
    }

    /** A list's element. Older writers leave out the level between, which Parquet's rules tell by these signs. */
    public List<FileColumn> listMembers() {
        if (children.size() != 1) {
            return List.of();
        }
        FileColumn repeated = children.get(0);
        boolean isElement = repeated.children.size() != 1
                || repeated.name().equals("array")
                || repeated.name().equals(name() + "_tuple");
        return isElement ? children : repeated.children;
    }

    /** A map's key and value. */
    public List<FileColumn> mapMembers() {
        return children.size() == 1 ? children.get(0).children : List.of();
    }
}
