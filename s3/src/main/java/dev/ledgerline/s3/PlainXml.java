package dev.ledgerline.s3;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads XML that has only elements and text, with attributes on its root alone and no escapes but those of quotation marks. Each
 * method throws {@link IllegalArgumentException} at anything else, which is then left to a real parser.
 */
final class PlainXml {
    private final String xml;
    private final Deque<String> open = new ArrayDeque<>();
    private int at;
    private boolean isEmptyElement;

    PlainXml(String xml) {
        this.xml = xml;
    }

    void enterRoot(String name) {
        String tag = nextTag();
        tag = tag.startsWith("?xml ") ? nextTag() : tag;
        require((tag.equals(name) || tag.startsWith(name + " ")) && !tag.endsWith("/"));
        open.push(name);
    }

    /** Enters the next element inside the current one and returns its name, or leaves the current one and returns null. */
    @Nullable
    String nextChild() {
        if (isEmptyElement) {
            isEmptyElement = false;
            open.pop();
            return null;
        }
        String tag = nextTag();
        if (tag.startsWith("/")) {
            require(tag.substring(1).equals(open.pop())
                    && (!open.isEmpty() || xml.substring(at).isBlank()));
            return null;
        }
        isEmptyElement = tag.endsWith("/");
        String name = isEmptyElement ? tag.substring(0, tag.length() - 1) : tag;
        for (int i = 0; i < name.length(); i++) {
            require(Character.isLetterOrDigit(name.charAt(i)));
        }
        open.push(name);
        return name;
    }

    /** Leaves the current element, and returns its text. That is empty if it holds other elements. */
    String text() {
        String text = "";
        if (!isEmptyElement && xml.startsWith("</", find('<'))) {
            text = xml.substring(at, find('<'));
            at += text.length();
        }
        while (nextChild() != null) {
            var unused = text();
        }
        String plain = text.replace("&quot;", "\"").replace("&#34;", "\"");
        require(plain.indexOf('&') < 0);
        return plain;
    }

    /** Leaves the current element, and returns the text of each that it holds. */
    Map<String, String> fields() {
        Map<String, String> fields = new HashMap<>();
        for (String name = nextChild(); name != null; name = nextChild()) {
            fields.put(name, text());
        }
        return fields;
    }

    private String nextTag() {
        int start = find('<');
        require(xml.substring(at, start).isBlank());
        at = start + 1;
        String tag = xml.substring(at, find('>'));
        at += tag.length() + 1;
        return tag;
    }

    private int find(char mark) {
        int found = xml.indexOf(mark, at);
        require(found >= 0);
        return found;
    }

    private static void require(boolean isPlain) {
        if (!isPlain) {
            throw new IllegalArgumentException("not plain XML");
        }
    }
}
