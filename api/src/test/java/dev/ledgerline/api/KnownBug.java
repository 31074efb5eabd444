package dev.ledgerline.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * Marks a test of a promise that an open bug breaks. The test is reported as skipped while an assertion fails as stated,
 * and fails once they all hold. Anything else is a failure as usual, so a broken test cannot pass for the bug.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.ExpectFailure.class)
public @interface KnownBug {
    /** The name of the bug's file in {@code journal/bugs}. */
    String value();

    /** A part of the message of the assertion that the bug breaks. */
    String failsWith();

    /** Turns the outcome of a marked test around. */
    final class ExpectFailure implements InvocationInterceptor {
        @Override
        public void interceptTestMethod(
                Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
                throws Throwable {
            KnownBug bug = call.getExecutable().getAnnotation(KnownBug.class);
            expectFailure(test, bug.value(), bug.failsWith());
        }

        @Override
        public void interceptTestTemplateMethod(
                Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
                throws Throwable {
            interceptTestMethod(test, call, context);
        }

        static void expectFailure(Invocation<Void> test, String bug, String failsWith) throws Throwable {
            try {
                test.proceed();
            } catch (AssertionError expected) {
                if (!String.valueOf(expected.getMessage()).contains(failsWith)) {
                    throw expected;
                }
                throw new TestAbortedException("Failed as expected, for the known bug " + bug, expected);
            }
            throw new AssertionError("The known bug " + bug + " no longer shows. Remove the mark and the known issue.");
        }
    }
}
