package org.skyshard.ingest.reader.csv;

/** What separates the fields of a text file. */
enum Delimiter {
    COMMA(','),
    TAB('\t'),
    SEMICOLON(';'),
    PIPE('|'),
    /** As {@link #PIPE}, with a further one at both ends of a line, as in Markdown. */
    BORDERED_PIPE('|'),
    /** Any run of spaces and tabs. */
    WHITESPACE(' '),
    /** Exactly one space, so that two spaces enclose an empty field, as pandas writes it. */
    SINGLE_SPACE(' '),
    /** Any run of spaces, as in ECSV, where a tab is part of a value. */
    SPACES(' ');

    private final char character;

    Delimiter(char character) {
        this.character = character;
    }

    char getCharacter() {
        return character;
    }

    boolean isSpace() {
        return character == ' ';
    }
}
