package org.skyshard.ingest.reader.csv;

import org.jspecify.annotations.Nullable;

/**
 * What separates the fields of a text file.
 *
 * @param options the read options that select it
 * @param columns the character offsets of a fixed-width table's columns, or null
 * @param fieldCount with {@link Kind#WHITESPACE}, a row keeps its empty fields if single spaces give this many, as pandas writes a NULL;
 *     for other kinds, see {@link #hasPaddedNulls}
 * @param alignment with {@link Kind#WHITESPACE}, fixed-width columns that give the same first rows, or null
 */
record Delimiter(
        Kind kind,
        char character,
        String options,
        @Nullable AlignedColumns columns,
        boolean hasBackslashQuotes,
        int fieldCount,
        @Nullable AlignedColumns alignment) {
    enum Kind {
        /** One character, so that two of them enclose an empty field. */
        CHARACTER,
        /** As {@link #CHARACTER}, with a further one at both ends of a line, as in Markdown. */
        BORDERED,
        /** Any run of spaces and tabs. */
        WHITESPACE,
        /** Any run of spaces, as in ECSV, where a tab is part of a value. */
        SPACES,
        FIXED_WIDTH
    }

    static final Delimiter COMMA = new Delimiter(Kind.CHARACTER, ',', "delimiter=comma");
    static final Delimiter TAB = new Delimiter(Kind.CHARACTER, '\t', "delimiter=tab");
    static final Delimiter SEMICOLON = new Delimiter(Kind.CHARACTER, ';', "delimiter=semicolon");
    static final Delimiter PIPE = new Delimiter(Kind.CHARACTER, '|', "format=csv delimiter=pipe");
    static final Delimiter WHITESPACE = new Delimiter(Kind.WHITESPACE, ' ', "delimiter=space");
    static final Delimiter SINGLE_SPACE = new Delimiter(Kind.CHARACTER, ' ', "format=csv delimiter=space");
    static final Delimiter SPACES = new Delimiter(Kind.SPACES, ' ', "format=ecsv");

    private Delimiter(Kind kind, char character, String options) {
        this(kind, character, options, null, false, 0, null);
    }

    Delimiter withBackslashQuotes() {
        return new Delimiter(kind, character, options, columns, true, fieldCount, alignment);
    }

    Delimiter withFieldCount(int count) {
        return new Delimiter(kind, character, options, columns, hasBackslashQuotes, count, alignment);
    }

    Delimiter withAlignment(@Nullable AlignedColumns newAlignment) {
        return new Delimiter(kind, character, options, columns, hasBackslashQuotes, fieldCount, newAlignment);
    }

    static Delimiter createBordered(AlignedColumns columns) {
        return new Delimiter(Kind.BORDERED, '|', "delimiter=pipe", columns, false, 0, null);
    }

    static Delimiter createFixedWidth(AlignedColumns columns) {
        return new Delimiter(Kind.FIXED_WIDTH, ' ', "format=fixed_width", columns, false, 0, null);
    }

    /** Returns whether a line of spaces is a row, as astropy and VizieR write a NULL in one underlined column. */
    boolean hasPaddedNulls() {
        return fieldCount == 1 && kind != Kind.WHITESPACE;
    }

    boolean isSpace() {
        return character == ' ';
    }
}
