package org.skyshard.planner.binding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.calcite.sql.SqlBasicCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.junit.jupiter.api.Test;
import org.skyshard.common.schema.ReleaseSchema;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.api.SingleReleaseContext;
import org.skyshard.planner.scalar.Column;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.syntax.AdqlParser;
import org.skyshard.planner.syntax.QueryText;

class CoordinateBinderTest {
    private long operandReadCount;

    @Test
    void readsEachTermOfASumAConstantNumberOfTimes() {
        long shortSumReadCount = countOperandReads(50);

        assertThat(shortSumReadCount).isGreaterThanOrEqualTo(50);
        assertThat(countOperandReads(200)).isLessThan(5 * shortSumReadCount);
    }

    /** Returns how often the derivation of the sum's attribute reads the operands of an addition. */
    private long countOperandReads(int additionCount) {
        SqlNode sum = new SqlIdentifier("flux", SqlParserPos.ZERO);
        for (int index = 0; index < additionCount; index++) {
            List<SqlNode> operands = List.of(sum, new SqlIdentifier("flux", SqlParserPos.ZERO));
            sum = new SqlBasicCall(SqlStdOperatorTable.PLUS, operands, SqlParserPos.ZERO) {
                @Override
                public List<SqlNode> getOperandList() {
                    operandReadCount++;
                    return super.getOperandList();
                }
            };
        }
        QueryText text = new QueryText("SELECT 1");
        QueryBinder queries = new QueryBinder(
                text,
                new AdqlParser().parse(text),
                new SingleReleaseContext(new ReleaseSchema("dr1", "", 0.01, 1, List.of())));
        ExpressionBinder expressions = new ExpressionBinder(
                queries, new Scope(null, List.of(Field.create("flux", new Column(ValueType.DOUBLE)))));
        Scalar value = expressions.bind(sum);
        operandReadCount = 0;
        assertThat(new CoordinateBinder(expressions).deriveField(sum, value)).isNull();
        return operandReadCount;
    }
}
