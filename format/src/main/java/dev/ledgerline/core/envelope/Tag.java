package dev.ledgerline.core.envelope;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The stored name of a record's component, of a sealed interface's record, or of an enum's constant. Once released, a tag
 * never changes and is never used for anything else. Java's names are free to change.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD, ElementType.METHOD, ElementType.PARAMETER})
public @interface Tag {
    String value();
}
