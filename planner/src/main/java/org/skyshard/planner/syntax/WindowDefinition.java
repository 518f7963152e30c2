package org.skyshard.planner.syntax;

import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlWindow;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.WindowCall;

/** A window, whose frame can also count peer groups. Calcite's node has only ROWS and RANGE. */
public final class WindowDefinition extends SqlWindow {
    private final WindowCall.FrameUnit frameUnit;

    WindowDefinition(
            SqlParserPos position,
            @Nullable SqlIdentifier name,
            @Nullable SqlIdentifier baseName,
            SqlNodeList partition,
            SqlNodeList order,
            WindowCall.FrameUnit frameUnit,
            @Nullable SqlNode lowerBound,
            @Nullable SqlNode upperBound,
            SqlLiteral exclusion) {
        super(
                position,
                name,
                baseName,
                partition,
                order,
                SqlLiteral.createBoolean(frameUnit != WindowCall.FrameUnit.RANGE, position),
                lowerBound,
                upperBound,
                null,
                exclusion);
        this.frameUnit = frameUnit;
    }

    public WindowCall.FrameUnit getFrameUnit() {
        return frameUnit;
    }
}
