package org.skyshard.ingest.reader;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvReader;
import java.io.Reader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A record of a delimited text file. Unquoted fields have no surrounding white space; lines count from 1. */
record CsvRow(long lineNumber, List<String> fields, BitSet quoted) {
    /** A lenient reader accepts stray quotes, which reading with the wrong delimiter produces. */
    static CsvReader<CsvRow> createReader(Reader text, char delimiter, boolean isLenient) {
        return CsvReader.builder()
                .fieldSeparator(delimiter)
                .allowExtraFields(true)
                .allowMissingFields(true)
                .allowExtraCharsAfterClosingQuote(isLenient)
                .build(new Handler(), text);
    }

    int getPopulatedCount() {
        return (int) fields.stream().filter(field -> !field.isEmpty()).count();
    }

    boolean isComment() {
        return !quoted.get(0) && fields.getFirst().startsWith("#");
    }

    /** Returns whether the row has too many numbers to be a header or a title. */
    boolean isData() {
        long numberCount = fields.stream().filter(TextValues::isNumber).count();
        return numberCount > 0 && 2 * numberCount >= getPopulatedCount();
    }

    private static final class Handler extends AbstractBaseCsvCallbackHandler<CsvRow> {
        private List<String> fields = new ArrayList<>();
        private BitSet quotedFields = new BitSet();

        @Override
        protected void handleBegin(long lineNumber) {
            fields = new ArrayList<>(fields.size());
            quotedFields = new BitSet();
        }

        @Override
        protected void handleField(int index, char[] buffer, int offset, int length, boolean quoted) {
            String field = new String(buffer, offset, length);
            if (quoted) {
                quotedFields.set(index);
            }
            fields.add(quoted ? field : field.strip());
        }

        @Override
        protected void handleEmpty() {
            fields.add("");
        }

        @Override
        protected CsvRow buildRecord() {
            return new CsvRow(getStartingLineNumber(), fields, quotedFields);
        }
    }
}
