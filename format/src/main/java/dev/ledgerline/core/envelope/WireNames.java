package dev.ledgerline.core.envelope;

import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Names things by their {@link Tag}s. What has none is not stored by this format, and goes by Java's name. */
final class WireNames extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    /** Knows the records that a sealed interface permits, so that nobody has to list them again. */
    @Override
    public List<NamedType> findSubtypes(Annotated annotated) {
        Class<?> type = annotated.getRawType();
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses()).map(NamedType::new).toList()
                : List.of();
    }

    @Override
    public @Nullable String findTypeName(AnnotatedClass type) {
        return tagOf(type);
    }

    @Override
    public @Nullable PropertyName findNameForSerialization(Annotated member) {
        String tag = tagOf(member);
        return tag == null ? super.findNameForSerialization(member) : PropertyName.construct(tag);
    }

    @Override
    public @Nullable PropertyName findNameForDeserialization(Annotated member) {
        String tag = tagOf(member);
        return tag == null ? super.findNameForDeserialization(member) : PropertyName.construct(tag);
    }

    @Override
    public String[] findEnumValues(MapperConfig<?> config, AnnotatedClass type, Enum<?>[] constants, String[] names) {
        for (AnnotatedField field : type.fields()) {
            for (int i = 0; i < constants.length; i++) {
                if (constants[i].name().equals(field.getName()) && tagOf(field) != null) {
                    names[i] = tagOf(field);
                }
            }
        }
        return names;
    }

    private static @Nullable String tagOf(Annotated annotated) {
        Tag tag = annotated.getAnnotation(Tag.class);
        return tag == null ? null : tag.value();
    }
}
