package org.skyshard.planner.syntax;

import java.util.Map;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlNode;

/**
 * A parsed CREATE FUNCTION. Its nodes serve one call, whose expansion modifies them.
 *
 * @param parameterTypes by lower-case name, in the order of the arguments
 */
public record UserFunction(String name, Map<String, SqlDataTypeSpec> parameterTypes, SqlNode body) {}
