package dev.ledgerline.spark.rules;

import dev.ledgerline.spark.Trees;
import java.util.List;
import org.apache.spark.sql.catalyst.FunctionIdentifier;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.parser.ParameterContext;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.catalyst.parser.ParserInterface;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructType;
import scala.collection.immutable.Seq;

/**
 * A session's own parser, but for the empty name. {@code spark.catalog.listTables} prints namespaces and parses them
 * again, and Spark's parser fails on the empty one that Ledgerline's tables are in.
 */
public record EmptyNamespaceParser(ParserInterface parser) implements ParserInterface {
    private static final String LISTING = org.apache.spark.sql.classic.Catalog.class.getName();

    @Override
    public Seq<String> parseMultipartIdentifier(String text) throws ParseException {
        return text.isEmpty() && isListing() ? Trees.seq(List.of()) : parser.parseMultipartIdentifier(text);
    }

    /** Anywhere else the empty name is a user's mistake. */
    private static boolean isListing() {
        return StackWalker.getInstance()
                .walk(calls -> calls.anyMatch(call -> call.getClassName().equals(LISTING)
                        && call.getMethodName().matches("list(Tables|Functions)")));
    }

    @Override
    public LogicalPlan parsePlan(String text) throws ParseException {
        return parser.parsePlan(text);
    }

    @Override
    public LogicalPlan parsePlanWithParameters(String text, ParameterContext parameters) throws ParseException {
        return parser.parsePlanWithParameters(text, parameters);
    }

    @Override
    public LogicalPlan parseQuery(String text) throws ParseException {
        return parser.parseQuery(text);
    }

    @Override
    public Expression parseExpression(String text) throws ParseException {
        return parser.parseExpression(text);
    }

    @Override
    public TableIdentifier parseTableIdentifier(String text) throws ParseException {
        return parser.parseTableIdentifier(text);
    }

    @Override
    public FunctionIdentifier parseFunctionIdentifier(String text) throws ParseException {
        return parser.parseFunctionIdentifier(text);
    }

    @Override
    public StructType parseRoutineParam(String text) throws ParseException {
        return parser.parseRoutineParam(text);
    }

    @Override
    public StructType parseTableSchema(String text) throws ParseException {
        return parser.parseTableSchema(text);
    }

    @Override
    public DataType parseDataType(String text) throws ParseException {
        return parser.parseDataType(text);
    }
}
