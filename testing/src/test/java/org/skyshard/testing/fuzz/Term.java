package org.skyshard.testing.fuzz;

import java.util.regex.Pattern;

/**
 * A generated expression.
 *
 * @param sql {@link DualSql} text
 * @param magnitude a bound on a number's absolute value, which keeps integers from overflowing and scales tolerances
 * @param exact false if two right engines may differ in the last bits. Such a value is never a key, and is compared
 *     only with constants that it is unlikely to be near
 * @param domain the name of the stored column whose values it takes, or empty
 * @param origin equal for the columns of one stored row
 */
record Term(Kind kind, String sql, double magnitude, boolean exact, String domain, String origin) {
    private static final Pattern COLUMN_REFERENCE = Pattern.compile("\\bt\\d+\\.");

    enum Kind {
        INTEGER("BIGINT"),
        DOUBLE("DOUBLE PRECISION"),
        STRING("VARCHAR"),
        BOOLEAN("BOOLEAN"),
        TIMESTAMP("TIMESTAMP");

        final String typeName;

        Kind(String typeName) {
            this.typeName = typeName;
        }
    }

    Term(Kind kind, String sql, double magnitude, boolean exact) {
        this(kind, sql, magnitude, exact, "", "");
    }

    Term(Kind kind, String sql) {
        this(kind, sql, 0, true);
    }

    Term withSql(String newSql) {
        return new Term(kind, newSql, magnitude, exact, domain, origin);
    }

    Term withOrigin(String newOrigin) {
        return new Term(kind, sql, magnitude, exact, domain, newOrigin);
    }

    /** Returns a term that takes the values of this one or the other. */
    Term unite(Term other, String newSql) {
        return new Term(
                kind,
                newSql,
                Math.max(magnitude, other.magnitude),
                exact && other.exact,
                domain.equals(other.domain) ? domain : "",
                "");
    }

    boolean isConstant() {
        return !COLUMN_REFERENCE.matcher(sql).find();
    }

    boolean isNumeric() {
        return kind == Kind.INTEGER || kind == Kind.DOUBLE;
    }

    @Override
    public String toString() {
        return sql;
    }
}
