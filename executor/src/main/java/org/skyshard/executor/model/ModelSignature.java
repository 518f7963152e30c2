package org.skyshard.executor.model;

import com.google.common.base.Splitter;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.skyshard.common.DataType;

/**
 * What the planner needs to know about a model. Its text is stored with the model's file.
 *
 * @param hash the file's SHA-256, in hexadecimal
 * @param resultType that of PREDICT: DOUBLE, or BIGINT or VARCHAR for a label
 * @param nanosPerRow an estimate
 */
public record ModelSignature(String hash, int inputCount, int outputCount, DataType resultType, long nanosPerRow) {
    public static ModelSignature parseText(String text) {
        Map<String, String> fields = Splitter.on(' ').withKeyValueSeparator('=').split(text);
        UnaryOperator<String> getField = name -> Objects.requireNonNull(fields.get(name), name);
        return new ModelSignature(
                getField.apply("sha256"),
                Integer.parseInt(getField.apply("inputs")),
                Integer.parseInt(getField.apply("outputs")),
                DataType.valueOf(getField.apply("type")),
                Long.parseLong(getField.apply("nanos")));
    }

    public String formatText() {
        return "sha256=" + hash + " inputs=" + inputCount + " outputs=" + outputCount + " type=" + resultType
                + " nanos=" + nanosPerRow;
    }
}
