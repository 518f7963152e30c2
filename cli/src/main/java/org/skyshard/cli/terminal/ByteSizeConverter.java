package org.skyshard.cli.terminal;

import java.util.Locale;
import org.skyshard.cluster.setting.SettingType;
import picocli.CommandLine;

/** Converts an option such as {@code 512m} or {@code 4GiB} to bytes. */
public final class ByteSizeConverter implements CommandLine.ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
        try {
            return SettingType.parseBytes(text);
        } catch (IllegalArgumentException failure) {
            throw new CommandLine.TypeConversionException(failure.getMessage());
        }
    }

    public static String formatBytes(long bytes) {
        int exponent = Math.clamp((long) Math.log10((double) bytes) / 3, 1, 5);
        return String.format(Locale.ROOT, "%.1f %cB", bytes / Math.pow(1000, exponent), " kMGTP".charAt(exponent));
    }
}
