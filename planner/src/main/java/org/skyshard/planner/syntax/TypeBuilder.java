package org.skyshard.planner.syntax;

import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlCollectionTypeNameSpec;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlTypeNameSpec;
import org.apache.calcite.sql.SqlUserDefinedTypeNameSpec;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;
import org.skyshard.planner.grammar.SqlParser.TypeContext;

/** Builds type names. A precision or scale is a token number, as is the value of each numeric literal. */
final class TypeBuilder {
    private TypeBuilder() {}

    /** @param isArray true if the keyword ARRAY follows the type */
    static SqlDataTypeSpec buildType(TypeContext context, boolean isArray) {
        SqlParserPos position = Nodes.getPosition(context);
        SqlTypeNameSpec type = buildScalarType(context, position);
        int dimensionCount = context.LEFT_BRACKET().size() + (isArray ? 1 : 0);
        QueryLimits.NESTING.check(dimensionCount);
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            type = new SqlCollectionTypeNameSpec(type, SqlTypeName.ARRAY, position);
        }
        return new SqlDataTypeSpec(type, position);
    }

    private static SqlTypeNameSpec buildScalarType(TypeContext context, SqlParserPos position) {
        String name = Nodes.unquoteText(context.start);
        TerminalNode secondWord = context.PRECISION() != null ? context.PRECISION() : context.VARYING();
        List<TerminalNode> numbers = context.INTEGER_NUMBER();
        SqlTypeName standardName =
                switch ((secondWord == null ? name : name + " " + secondWord).toUpperCase(Locale.ROOT)) {
                    case "INT" -> SqlTypeName.INTEGER;
                    case "DOUBLE PRECISION" -> SqlTypeName.DOUBLE;
                    case "DECIMAL", "DEC" -> SqlTypeName.DECIMAL;
                    // Without a precision, NUMERIC is no DECIMAL here, so the binder must see its name.
                    case "NUMERIC" -> numbers.isEmpty() ? null : SqlTypeName.DECIMAL;
                    case "CHAR", "CHARACTER" -> SqlTypeName.CHAR;
                    case "VARCHAR", "CHAR VARYING", "CHARACTER VARYING" -> SqlTypeName.VARCHAR;
                    case "TIMESTAMP" -> SqlTypeName.TIMESTAMP;
                    default -> null;
                };
        int maximumNumberCount =
                standardName == null || !standardName.allowsPrec() ? 0 : standardName.allowsScale() ? 2 : 1;
        if (standardName == null && secondWord != null) {
            throw SqlErrors.createUnexpected(secondWord.getSymbol());
        } else if (numbers.size() > maximumNumberCount) {
            throw SqlErrors.create(
                    numbers.get(maximumNumberCount).getSymbol(),
                    "syntax error: the type " + name + " takes no "
                            + (maximumNumberCount == 0 ? "precision" : "scale"));
        }
        return standardName == null
                ? new SqlUserDefinedTypeNameSpec(name, position)
                : new SqlBasicTypeNameSpec(
                        standardName,
                        numbers.isEmpty()
                                ? -1
                                : Nodes.getTokenNumber(numbers.getFirst().getSymbol()),
                        numbers.size() < 2
                                ? Integer.MIN_VALUE
                                : Nodes.getTokenNumber(numbers.getLast().getSymbol()),
                        position);
    }
}
