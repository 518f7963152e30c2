package org.skyshard.cli;

import org.skyshard.cluster.Settings;
import picocli.CommandLine;

/** Converts an option such as {@code 512m} or {@code 4GiB} to bytes. */
public final class ByteSizeConverter implements CommandLine.ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
        try {
            return Settings.parseBytes(text);
        } catch (IllegalArgumentException failure) {
            throw new CommandLine.TypeConversionException(failure.getMessage());
        }
    }
}
