package org.skyshard.tap.protocol;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.TapParameters;
import org.skyshard.tap.format.ResultFormat;
import org.skyshard.tap.http.RequestParameters;

/** The validated parameters of a TAP query. */
record QueryParameters(String sql, ResultFormat format, OptionalLong rowLimit) {
    private static final List<String> OPTION_NAMES =
            List.of("REQUEST", "LANG", "RESPONSEFORMAT", "MAXREC", "RUNID", "RELEASE");
    private static final Set<String> LANGUAGES = Set.of("ADQL", "ADQL-2.0", "ADQL-2.1");
    private static final int MAX_OPTION_LENGTH = 1024;

    /** Returns the request's TAP parameters, unvalidated, by upper-case name. Unknown parameters are ignored. */
    static Map<String, String> selectParameters(RequestParameters request) {
        Map<String, String> selected = new LinkedHashMap<>();
        addOption(selected, "RESPONSEFORMAT", request.getValue("FORMAT"));
        for (String name : OPTION_NAMES) {
            addOption(selected, name, request.getValue(name));
        }
        addOption(selected, "UPLOAD", String.join(";", request.getValues("UPLOAD")));
        if (!selected.containsKey("UPLOAD")
                && !request.getValues(UploadOptions.PARAMETER_NAME).isEmpty()) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT, "UPLOAD_OPTION must be in the same request as its UPLOAD");
        }
        String sql = request.getValue("QUERY");
        if (sql != null) {
            selected.put("QUERY", sql);
        }
        return selected;
    }

    private static void addOption(Map<String, String> selected, String name, @Nullable String value) {
        if (value != null && value.length() > MAX_OPTION_LENGTH) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED, "parameter " + name + " exceeds " + MAX_OPTION_LENGTH + " characters");
        } else if (value != null && !value.isBlank()) {
            selected.put(name, value.strip());
        }
    }

    static QueryParameters parseParameters(Map<String, String> parameters) {
        String language = parameters.getOrDefault("LANG", "ADQL");
        if (!LANGUAGES.contains(language.toUpperCase(Locale.ROOT))) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "unsupported LANG '" + language + "': use ADQL");
        }
        String sql = parameters.getOrDefault("QUERY", "");
        if (sql.isBlank()) {
            throw new SkyshardException(ErrorCode.INVALID_INPUT, "parameter QUERY is missing");
        }
        return new QueryParameters(
                sql, ResultFormat.parseName(parameters.get("RESPONSEFORMAT")), TapParameters.parseRowLimit(parameters));
    }
}
