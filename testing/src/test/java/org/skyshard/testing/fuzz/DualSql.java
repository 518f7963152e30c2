package org.skyshard.testing.fuzz;

import java.time.LocalDateTime;

/** SQL text in which <code>{a@b}</code>, which may nest, means a for Skyshard and b for the reference database. */
final class DualSql {
    private DualSql() {}

    static String renderForEngine(String text) {
        return render(text, false);
    }

    static String renderForReference(String text) {
        return render(text, true);
    }

    static String createAlternatives(String engineText, String referenceText) {
        return "{" + renderForEngine(engineText) + "@" + renderForReference(referenceText) + "}";
    }

    /** Returns a call of a function that the reference defines as {@code ref_NAME}. */
    static String createCall(String function, String... arguments) {
        return "{@ref_}" + function + "(" + String.join(", ", arguments) + ")";
    }

    static String createLiteral(Object value) {
        return switch (value) {
            case String text -> "'" + text.replace("'", "''") + "'";
            case Float number -> createLiteral(number.doubleValue());
            case Double number ->
                "{" + (number < 0 ? "(" + number + ")" : number + 0.0) + "@'" + (number + 0.0) + "'::FLOAT8}";
            case LocalDateTime time ->
                "CAST('" + time + (time.getSecond() + time.getNano() == 0 ? ":00" : "") + "' AS TIMESTAMP)";
            case Number number when number.longValue() < 0 -> "(" + number + ")";
            default -> value.toString();
        };
    }

    private static String render(String text, boolean forReference) {
        StringBuilder output = new StringBuilder();
        int depth = 0;
        // The depth of the alternative being skipped, or 0.
        int skippedDepth = 0;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character == '{') {
                depth++;
                skippedDepth = skippedDepth == 0 && forReference ? depth : skippedDepth;
            } else if (character == '@') {
                skippedDepth = skippedDepth == depth ? 0 : skippedDepth == 0 ? depth : skippedDepth;
            } else if (character == '}') {
                skippedDepth = skippedDepth == depth ? 0 : skippedDepth;
                depth--;
            } else if (skippedDepth == 0) {
                output.append(character);
            }
        }
        return output.toString();
    }
}
