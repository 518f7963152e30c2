package org.skyshard.ingest.reader.csv;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.regex.Pattern;
import org.skyshard.common.SkyshardException;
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
            "a Starlink TST table",
            Pattern.compile("(?m)^(\\[EOD]$|# This TST file)"));

    /** The first lines of these formats are no header of a table. */
    private static final ImmutableMap<String, Pattern> FIRST_LINES = ImmutableMap.of(
            "a list of keys and values",
            Pattern.compile(
                    "(\\[[\\w .]++]\\n\\s*+[\\w.-]++ *+=|([\\w.-]++( *+= *+|: ++)[^\\s,;|][^\\n\\t]*+\\n)++\\s*+(END\\s*+)?\\z)"),
            "JSON or a Python literal",
            Pattern.compile("[\\[{]\\s*+('|\\{'|\\('|-?[\\d.]++, *+\\n)"),
            "BibTeX or ARFF",
            Pattern.compile("(?i)(?:\\s|%.*+)*+@([a-z]++\\{|relation )"),
            "a table with drawn borders",
            Pattern.compile("(.*+\\n)?[┌╭╔┏][─═━]"),
            "the output of psql",
            Pattern.compile(" .*+\\n-[-+]++\\n( .*+\\n)*+\\(\\d++ rows?\\)\\n"),
            "a document with markup",
            Pattern.compile(
                    "(?i)```|%PDF-|%!PS|\\.TS\\n|\\[table]\\n|\\|_\\. |(.*+\\n){1,9}<(table|html)[ >].*+\\n\\s*+<"),
            "a Yanny parameter file",
            Pattern.compile("typedef (struct|enum)"),
            "SQL",
            Pattern.compile("(?i)(?:\\s|--.*+)*+(BEGIN( TRANSACTION)?;|(SET|PRAGMA) \\w++ ?=.*;\\n)"),
            "a QDP table",
            Pattern.compile("(!.*+\\n)*+READ [ST]ERR |(!.*+\\n)*!\\S.*+\\n[-\\d]"),
            "a Git LFS pointer",
            Pattern.compile("version https://git-lfs"));

    /** A command, tag, directive or brace. No header has this form, so it identifies formats that have no signature here. */
    private static final Pattern MARKUP_LINE = Pattern.compile(
            "([\\\\@:.]\\p{L}|[{}]|<[/!?]|\\.\\. |\\(\\w+ |=+ \\p{L}).*|<.*>|\\[/?[a-z]+].*\\[/[a-z]+]|\\[/?[a-z]{4,}]|.* \\{|.*\\);");

    private UnsupportedTextFormats() {}

    /** @param text the first lines of {@code file}, without leading comments */
    static void checkSupported(TableFile file, String text) {
        SIGNATURES.forEach((format, signature) -> {
            if (signature.matcher(text).find()) {
                throw createFormatError(file, format);
            }
        });
        FIRST_LINES.forEach((format, signature) -> {
            if (signature.matcher(text).lookingAt()) {
                throw createFormatError(file, format);
            }
        });
        List<String> lines = text.lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty())
                .limit(CsvSample.MAXIMUM_ROW_COUNT)
                .toList();
        long markupCount = lines.stream().filter(MARKUP_LINE.asMatchPredicate()).count();
        if (markupCount > 1 && MARKUP_LINE.matcher(lines.getFirst()).matches()) {
            throw createFormatError(file, "markup or source code, unless the option format declares it a table");
        }
    }

    private static SkyshardException createFormatError(TableFile file, String format) {
        return file.createError("the file is " + format + "; save it as CSV, ECSV, FITS, VOTable or Parquet");
    }
}
