package org.skyshard.tap.protocol;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.ingest.reader.input.ReadOptions;

/** Parses the repeatable parameter {@code UPLOAD_OPTION=NAME,KEY=VALUE}. */
final class UploadOptions {
    static final String PARAMETER_NAME = "UPLOAD_OPTION";

    private static final Pattern SYNTAX = Pattern.compile("\\s*(\\w+)\\s*,\\s*(\\w+)\\s*=(.*)", Pattern.DOTALL);

    private UploadOptions() {}

    /** Returns the options of each of {@code uploadNames}, in a map that ignores case. */
    static Map<String, ReadOptions> parseOptions(List<String> values, Set<String> uploadNames) {
        Map<String, ReadOptions> optionsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        uploadNames.forEach(name -> optionsByName.put(name, ReadOptions.NONE));
        Set<List<String>> assignedKeys = new HashSet<>();
        for (String value : values) {
            Matcher matcher = SYNTAX.matcher(value);
            if (!matcher.matches()) {
                throw createError(value, "expected NAME,KEY=VALUE, such as targets,header=false");
            }
            String name = matcher.group(1);
            String key = matcher.group(2).toLowerCase(Locale.ROOT);
            ReadOptions options = optionsByName.get(name);
            if (options == null) {
                throw createError(value, "this request has no upload named " + name);
            } else if (!assignedKeys.add(List.of(name.toLowerCase(Locale.ROOT), key))) {
                throw createError(value, key + " is given twice");
            }
            try {
                optionsByName.put(name, options.withOption(key, matcher.group(3)));
            } catch (SkyshardException e) {
                throw createError(value, String.valueOf(e.getMessage()));
            }
        }
        return optionsByName;
    }

    private static SkyshardException createError(String value, String problem) {
        return new SkyshardException(ErrorCode.INVALID_INPUT, "upload option '" + value + "': " + problem);
    }
}
