package org.skyshard.ingest.reader.csv;

import com.google.common.collect.ImmutableMap;
import java.util.regex.Pattern;
import org.skyshard.ingest.reader.input.TableFile;

/** Text formats whose markup would load as rows if they were read as delimited text. */
final class UnsupportedTextFormats {
    /** Most signatures match only the start of the text, so that a CSV field can hold markup. */
    private static final ImmutableMap<String, Pattern> SIGNATURES = ImmutableMap.of(
            "a LaTeX table",
            Pattern.compile(
                    "\\A(?:\\s|%.*+)*+(\\\\(begin\\{|documentclass|startlongtable|hline)|[^&\\n]*+&.*\\\\\\\\ *+\\n)"),
            "JSON",
            Pattern.compile("\\A\\s*+(\\[\\s*+[\\[{\"]|\\{\\s*+\")"),
            "YAML or a bulleted list",
            Pattern.compile(
                    "\\A(%YAML.*+\\n)?(---\\n)?(([\\w ]++: *+\\n *+)?[-*] \\S.*+\\n( *+[-*] | ++[\\w ]++:|\\z)|[\\w ]++: *+\\n ++[\\w ]++:[ \\n])"),
            "a wiki or RTF document",
            Pattern.compile("\\A\\s*+(\\{\\||\\{\\\\rtf|\\|\\|[^|\\n]++\\|\\||\\|===)"),
            "SQL",
            Pattern.compile("(?i)\\A(?:\\s|--.*+)*+(CREATE|DROP|INSERT) (TABLE|INTO) "),
            "a DS9 region file",
            Pattern.compile("(?i)\\A(global .*+\\n)?(fk[45]|icrs|galactic|image|physical)[;\\n] *+[a-z]++\\("),
            "a reStructuredText table",
            Pattern.compile("\\A(=[= ]*+)\\n.++\\n\\1\\n(?s:.*)\\n\\1\\n"),
            "a table with drawn borders",
            Pattern.compile("\\A(.*+\\n)?\\+-[-+]++\\n\\|"),
            "a Starlink TST table",
            Pattern.compile("(?m)^(\\[EOD]$|# This TST file)"));

    private UnsupportedTextFormats() {}

    /** @param text the first lines of {@code file}, without leading comments */
    static void checkSupported(TableFile file, String text) {
        SIGNATURES.forEach((format, signature) -> {
            if (signature.matcher(text).find()) {
                throw file.createError("the file is " + format + "; save it as CSV, ECSV, FITS, VOTable or Parquet");
            }
        });
    }
}
