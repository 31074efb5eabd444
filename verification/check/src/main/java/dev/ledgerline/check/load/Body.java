package dev.ledgerline.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.ledgerline.check.history.DataFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A reply's lines, taken one at a time. Of an action it keeps little, since a reply may have millions. */
final class Body implements Consumer<JsonNode> {
    private final boolean withStatistics;
    private final List<Section> sections = new ArrayList<>(List.of(new Section(MissingNode.getInstance())));
    private Optional<String> damage = Optional.empty();

    /** A line that is no action, and the actions that follow it. */
    record Section(JsonNode heading, List<DataFile> adds, List<String> removes) {
        Section(JsonNode heading) {
            this(heading, new ArrayList<>(), new ArrayList<>());
        }
    }

    Body(boolean withStatistics) {
        this.withStatistics = withStatistics;
    }

    @Override
    public void accept(JsonNode line) {
        if (line.has("add")) {
            lastSection().adds().add(Wire.file(line.path("add")));
            if (damage.isEmpty() && !Wire.isIntact(line.path("add"), withStatistics)) {
                damage = Optional.of("not what was committed: " + line);
            }
        } else if (line.has("remove")) {
            lastSection().removes().add(line.path("remove").path("path").asText());
        } else {
            sections.add(new Section(line));
        }
    }

    List<Section> sections() {
        return sections;
    }

    /** The last line, unless it is an action. */
    JsonNode last() {
        Section last = lastSection();
        return last.adds().isEmpty() && last.removes().isEmpty() ? last.heading() : MissingNode.getInstance();
    }

    List<DataFile> files() {
        return sections.stream().flatMap(section -> section.adds().stream()).toList();
    }

    List<String> removes() {
        return sections.stream().flatMap(section -> section.removes().stream()).toList();
    }

    /** The first entry that differs from what was committed. */
    Optional<String> damage() {
        return damage;
    }

    private Section lastSection() {
        return sections.get(sections.size() - 1);
    }
}
