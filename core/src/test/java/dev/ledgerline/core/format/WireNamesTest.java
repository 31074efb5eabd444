package dev.ledgerline.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sort.Change;
import java.io.IOException;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Freezes the stored names. {@code wire-names.txt} has a line for each, with what it means in Java and its type. A new
 * field adds its line. Once released, a line's tag and type never change, and its tag is never used again.
 */
class WireNamesTest {
    private static final Path FROZEN = Path.of("src/test/resources/wire-names.txt");
    private static final Set<Class<?>> BYTE_STRINGS = Set.of(RunId.class, Change.class);

    private final Set<String> lines = new TreeSet<>();
    private final Set<Class<?>> seen = new HashSet<>();

    @Test
    void everythingThatIsStoredHasTheTagThatItHasAlwaysHad() throws IOException {
        new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .importPackages("dev.ledgerline.core")
                        .stream()
                        .filter(type -> type.getFields().stream().anyMatch(field -> field.isAnnotatedWith(Tag.class)))
                        .map(JavaClass::reflect)
                        .forEach(this::visit);
        Files.write(Path.of("target/wire-names.txt"), lines);

        assertThat(lines).as("target/wire-names.txt").containsExactlyInAnyOrderElementsOf(Files.readAllLines(FROZEN));
    }

    private String visit(Type type) {
        if (type instanceof ParameterizedType generic) {
            return visit(generic.getRawType())
                    + Stream.of(generic.getActualTypeArguments())
                            .map(this::visit)
                            .collect(Collectors.joining(",", "<", ">"));
        }
        Class<?> plain = (Class<?>) type;
        String name =
                plain.getName().substring(plain.getName().lastIndexOf('.') + 1).replace('$', '.');
        if (plain.getName().startsWith("dev.ledgerline.core") && !BYTE_STRINGS.contains(plain) && seen.add(plain)) {
            List<String> members = membersOf(plain).toList();
            assertThat(members.stream().map(member -> member.substring(0, member.indexOf(' '))))
                    .as("the tags in %s", name)
                    .doesNotHaveDuplicates();
            members.forEach(member -> lines.add(name + " " + member));
        }
        return name;
    }

    private Stream<String> membersOf(Class<?> type) {
        if (type.isRecord()) {
            return Stream.of(type.getRecordComponents()).map(this::describe);
        } else if (type.isEnum()) {
            return Stream.of(type.getFields())
                    .filter(Field::isEnumConstant)
                    .map(constant -> tagOf(constant) + " " + constant.getName());
        } else if (type.isSealed()) {
            return Stream.of(type.getPermittedSubclasses()).map(kind -> tagOf(kind) + " " + visit(kind));
        }
        return Stream.empty();
    }

    private String describe(RecordComponent component) {
        return tagOf(component.getAccessor()) + " " + component.getName() + " " + visit(component.getGenericType());
    }

    private static String tagOf(AnnotatedElement element) {
        assertThat(element.getAnnotation(Tag.class))
                .as("the @Tag of %s", element)
                .isNotNull();
        return element.getAnnotation(Tag.class).value();
    }
}
