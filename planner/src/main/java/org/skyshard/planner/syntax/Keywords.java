package org.skyshard.planner.syntax;

import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ALL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.AND;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ANY;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.APPROX_NUMERIC_LITERAL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ARRAY;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.AS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ASC;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ASYMMETRIC;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.BETWEEN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.BOTH;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.BY;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.CASE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.CAST;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.COLON;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.COMMA;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.CROSS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.CUBE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.CURRENT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.DATE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.DESC;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.DISTINCT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.DOT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ELSE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.END;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.EOF;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ESCAPE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.EXCEPT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.EXCLUDE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.EXISTS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FALSE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FETCH;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FILTER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FIRST;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FOLLOWING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FOR;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FROM;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.FULL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.GROUP;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.GROUPING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.GROUPS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.HAVING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.IDENTIFIER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.IGNORE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ILIKE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.IN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.INNER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.INTERSECT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.INTERVAL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.IS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.JOIN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LAST;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LATERAL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LEADING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LEFT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LIKE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LIMIT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.NATURAL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.NEXT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.NO;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.NOT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.NULL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.NULLS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.OFFSET;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ON;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ONLY;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.OR;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ORDER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ORDINALITY;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.OTHERS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.OUTER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.OVER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.PARTITION;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.POSITION;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.PRECEDING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.PRECISION;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.QUALIFY;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.QUOTED_IDENTIFIER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.QUOTED_STRING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RANGE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RECURSIVE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RESPECT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RIGHT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ROLLUP;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ROW;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ROWS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.SELECT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.SETS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.SOME;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.SUBSTRING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.SYMMETRIC;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.THEN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.TIES;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.TIMESTAMP;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.TRAILING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.TRIM;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.TRUE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.UNBOUNDED;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.UNION;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.UNKNOWN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.UNNEST;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.UNSIGNED_INTEGER_LITERAL;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.USING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.VALUES;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.VARYING;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.WHEN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.WHERE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.WINDOW;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.WITH;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.WITHIN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.tokenImage;

import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.parser.impl.Token;

/**
 * Decides which of Calcite's keywords are keywords in ADQL. Calcite reserves about 400 words, among them {@code dec},
 * {@code period}, {@code value} and {@code rank}; here a word is a keyword only where the supported grammar needs it.
 */
final class Keywords {
    private static final Set<Integer> RESERVED_KEYWORDS = Set.of(
            SELECT,
            FROM,
            WHERE,
            GROUP,
            BY,
            HAVING,
            ORDER,
            AS,
            ON,
            JOIN,
            INNER,
            LEFT,
            RIGHT,
            FULL,
            OUTER,
            CROSS,
            NATURAL,
            USING,
            UNION,
            INTERSECT,
            EXCEPT,
            ALL,
            DISTINCT,
            AND,
            OR,
            NOT,
            IN,
            IS,
            NULL,
            TRUE,
            FALSE,
            LIKE,
            ILIKE,
            ESCAPE,
            BETWEEN,
            SYMMETRIC,
            ASYMMETRIC,
            CASE,
            WHEN,
            THEN,
            ELSE,
            END,
            EXISTS,
            WITH,
            VALUES,
            LIMIT,
            OFFSET,
            FETCH,
            ASC,
            DESC,
            OVER,
            LATERAL,
            QUALIFY,
            RECURSIVE);
    /** The grammar accepts these as identifiers too. */
    static final Set<Integer> UNRESERVED_KEYWORDS =
            Set.of(NULLS, FIRST, LAST, SETS, UNBOUNDED, PRECEDING, FOLLOWING, EXCLUDE, OTHERS, TIES, IGNORE, RESPECT);

    private Keywords() {}

    static boolean isReserved(String upperCaseWord) {
        String image = '"' + upperCaseWord + '"';
        return RESERVED_KEYWORDS.stream().anyMatch(kind -> tokenImage[kind].equals(image));
    }

    static boolean isWord(Token token) {
        return token.kind != EOF && token.kind < UNSIGNED_INTEGER_LITERAL;
    }

    /**
     * Returns true if the word at the index is a keyword.
     *
     * @param owner the kind of the token before the innermost open parenthesis, or EOF outside parentheses
     */
    static boolean isKeyword(List<Token> tokens, int index, int owner) {
        int kind = getKind(tokens, index);
        int previous = getKind(tokens, index - 1);
        int next = getKind(tokens, index + 1);
        if (owner == CAST && (previous == AS || getKind(tokens, index - 2) == AS)) {
            return true;
        }
        if (previous == COLON || (getKind(tokens, index - 2) == COLON && (kind == PRECISION || kind == VARYING))) {
            return true;
        }
        if (previous == DOT || (previous == AS && owner != CAST)) {
            return false;
        }
        return switch (kind) {
            case CAST, SUBSTRING, TRIM, POSITION, ROLLUP, CUBE, ANY, SOME -> next == LPAREN;
            case FILTER -> previous == RPAREN && next == LPAREN;
            case GROUPING -> next == SETS;
            case ARRAY -> tokens.get(index).image.equals(ArraySyntax.TYPE_SUFFIX);
            case UNNEST ->
                next == LPAREN && (previous == FROM || previous == JOIN || previous == LATERAL || previous == COMMA);
            case ORDINALITY -> previous == WITH && getKind(tokens, index - 2) == RPAREN;
            case LEFT, RIGHT -> next != LPAREN;
            case OFFSET -> next == UNSIGNED_INTEGER_LITERAL || next == APPROX_NUMERIC_LITERAL;
            case WITHIN -> next == GROUP;
            case PARTITION -> next == BY;
            case WINDOW -> getKind(tokens, index + 2) == AS;
            case ROW -> next == LPAREN || previous == CURRENT || isRowCountUnit(tokens, index);
            case ROWS -> isFrameUnit(previous, next, owner) || isRowCountUnit(tokens, index);
            case RANGE, GROUPS -> isFrameUnit(previous, next, owner);
            case CURRENT -> next == ROW;
            case NO -> next == OTHERS;
            case NEXT -> previous == FETCH;
            case ONLY -> previous == ROW || previous == ROWS;
            case BOTH, LEADING, TRAILING -> owner == TRIM && previous == LPAREN;
            case FOR -> owner == SUBSTRING;
            case TIMESTAMP, DATE -> next == QUOTED_STRING;
            case UNKNOWN -> previous == IS || (previous == NOT && getKind(tokens, index - 2) == IS);
            default -> RESERVED_KEYWORDS.contains(kind) || UNRESERVED_KEYWORDS.contains(kind);
        };
    }

    static int getKind(List<Token> tokens, int index) {
        return index >= 0 && index < tokens.size() ? tokens.get(index).kind : EOF;
    }

    private static boolean isFrameUnit(int previous, int next, int owner) {
        boolean startsBound = next == LPAREN
                || next == BETWEEN
                || next == UNBOUNDED
                || next == CURRENT
                || next == INTERVAL
                || next == UNSIGNED_INTEGER_LITERAL
                || next == APPROX_NUMERIC_LITERAL;
        boolean followsSpecification = switch (previous) {
            case LPAREN,
                    RPAREN,
                    IDENTIFIER,
                    QUOTED_IDENTIFIER,
                    ASC,
                    DESC,
                    FIRST,
                    LAST,
                    END,
                    NULL,
                    TRUE,
                    FALSE,
                    QUOTED_STRING,
                    UNSIGNED_INTEGER_LITERAL,
                    APPROX_NUMERIC_LITERAL -> true;
            default -> false;
        };
        return (owner == OVER || owner == AS) && startsBound && followsSpecification;
    }

    private static boolean isRowCountUnit(List<Token> tokens, int index) {
        int previous = getKind(tokens, index - 1);
        int clause = previous == UNSIGNED_INTEGER_LITERAL ? getKind(tokens, index - 2) : previous;
        return clause == OFFSET || clause == FIRST || clause == NEXT;
    }
}
