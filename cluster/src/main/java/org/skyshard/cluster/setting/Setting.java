package org.skyshard.cluster.setting;

import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * The definition of one {@code --set} option.
 *
 * @param nodes the roles that read it
 * @param defaultValue a value, or a description of the default where the reader computes it or has none
 */
public record Setting<T>(String name, SettingType<T> type, String nodes, String defaultValue, String description) {
    T parseValue(String text) {
        try {
            return type.parser().apply(text.strip());
        } catch (IllegalArgumentException failure) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "setting " + name + " must be " + type.expectedForm() + ", but is '"
                            + text.replaceFirst("//.*@", "//...@") + "'",
                    failure);
        }
    }
}
