package org.skyshard.planner.syntax;

import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.EOF;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.QUOTED_IDENTIFIER;

import java.util.regex.Pattern;
import org.apache.calcite.sql.parser.impl.Token;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.SchemaNames;
import org.skyshard.planner.api.TableChange;

/** Parses {@code CREATE TABLE mydb.NAME AS query} and {@code DROP TABLE [IF EXISTS] mydb.NAME}. */
public final class TableStatement {
    private static final Pattern VALID_NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_]{0,63}");

    private final QueryText text;
    private int tokenNumber = 1;

    private TableStatement(QueryText text) {
        this.text = text;
    }

    /** Returns the statement's change and reduces {@code text} to the query that the statement runs. Returns null for a query. */
    public static @Nullable TableChange extractChange(QueryText text) {
        TableStatement statement = new TableStatement(text);
        if (statement.acceptWord("CREATE")) {
            return statement.parseCreate();
        }
        return statement.acceptWord("DROP") ? statement.parseDrop() : null;
    }

    /** Returns true if {@code mydb} qualifies a name, and is not also a name by itself, as a table alias would be. */
    public static boolean namesPersonalTable(QueryText text) {
        boolean qualifiesName = false;
        for (TableStatement statement = new TableStatement(text); statement.getToken().kind != EOF; ) {
            boolean isSchemaName = statement.getIdentifier().equalsIgnoreCase(SchemaNames.MYDB);
            statement.tokenNumber++;
            if (isSchemaName && !statement.acceptWord(".")) {
                return false;
            }
            qualifiesName |= isSchemaName;
        }
        return qualifiesName;
    }

    private TableChange parseCreate() {
        expectWord("TABLE");
        String name = parseTableName();
        expectWord("AS");
        if (getToken().image.equalsIgnoreCase("EXPLAIN")) {
            throw createSyntaxError();
        }
        text.replacePrefix(tokenNumber - 1, "");
        return new TableChange(TableChange.Kind.CREATE, name);
    }

    private TableChange parseDrop() {
        expectWord("TABLE");
        boolean isConditional = acceptWord("IF");
        if (isConditional) {
            expectWord("EXISTS");
        }
        String name = parseTableName();
        if (getToken().kind != EOF) {
            throw createSyntaxError();
        }
        text.replacePrefix(
                tokenNumber - 1,
                "SELECT * FROM (VALUES ('" + SchemaNames.MYDB + "." + name + "')) AS dropped (table_name)");
        return new TableChange(isConditional ? TableChange.Kind.DROP_IF_EXISTS : TableChange.Kind.DROP, name);
    }

    private String parseTableName() {
        if (!getIdentifier().equalsIgnoreCase(SchemaNames.MYDB)) {
            throw createSyntaxError();
        }
        tokenNumber++;
        expectWord(".");
        String name = getIdentifier();
        if (!VALID_NAME.matcher(name).matches()) {
            throw SqlErrors.create(
                    tokenNumber, "a table name is a letter and at most 63 further letters, digits or underscores");
        }
        tokenNumber++;
        return name;
    }

    private Token getToken() {
        return text.getToken(tokenNumber);
    }

    private String getIdentifier() {
        String image = getToken().image;
        return getToken().kind == QUOTED_IDENTIFIER ? image.substring(1, image.length() - 1) : image;
    }

    private boolean acceptWord(String word) {
        boolean matches = getToken().image.equalsIgnoreCase(word);
        tokenNumber += matches ? 1 : 0;
        return matches;
    }

    private void expectWord(String word) {
        if (!acceptWord(word)) {
            throw createSyntaxError();
        }
    }

    private SqlErrors.TokenException createSyntaxError() {
        return SqlErrors.create(
                tokenNumber,
                SqlErrors.describeUnexpected(getToken())
                        + "; expected CREATE TABLE mydb.NAME AS SELECT ... or DROP TABLE [IF EXISTS] mydb.NAME");
    }
}
