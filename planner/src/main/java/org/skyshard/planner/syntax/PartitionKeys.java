package org.skyshard.planner.syntax;

import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.BY;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.COMMA;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.EXISTS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.IDENTIFIER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.LPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.MINUS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.NOT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ORDER;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.PARTITION;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.PLUS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RANGE;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.ROWS;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.RPAREN;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.SELECT;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.VALUES;
import static org.apache.calcite.sql.parser.impl.SqlParserImplConstants.WITH;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.parser.impl.Token;

/** Wraps each PARTITION BY key that starts with a subquery in COALESCE, because Calcite's grammar refuses one there. */
final class PartitionKeys {
    private static final Set<Integer> PREFIXES = Set.of(LPAREN, EXISTS, NOT, PLUS, MINUS);
    private static final Set<Integer> QUERY_STARTS = Set.of(SELECT, WITH, VALUES);
    private static final Set<Integer> KEY_ENDS = Set.of(COMMA, RPAREN, ORDER, ROWS, RANGE);

    private PartitionKeys() {}

    static List<Token> wrapSubqueries(List<Token> tokens) {
        BitSet starts = new BitSet();
        BitSet ends = new BitSet();
        for (int index = 0; index < tokens.size(); index++) {
            if (tokens.get(index).kind == PARTITION && Keywords.getKind(tokens, index + 1) == BY) {
                int end = index + 1;
                do {
                    int start = end + 1;
                    end = findKeyEnd(tokens, start);
                    if (startsWithSubquery(tokens, start)) {
                        starts.set(start);
                        ends.set(end);
                    }
                } while (Keywords.getKind(tokens, end) == COMMA);
            }
        }
        if (starts.isEmpty()) {
            return tokens;
        }
        List<Token> output = new ArrayList<>();
        for (int index = 0; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            if (ends.get(index)) {
                output.add(TokenAdapter.copyToken(token, RPAREN));
            } else if (starts.get(index)) {
                Token function = TokenAdapter.copyToken(token, IDENTIFIER);
                function.image = "COALESCE";
                output.addAll(List.of(function, TokenAdapter.copyToken(token, LPAREN)));
            }
            output.add(token);
        }
        return output;
    }

    private static boolean startsWithSubquery(List<Token> tokens, int start) {
        int index = start;
        while (PREFIXES.contains(Keywords.getKind(tokens, index))) {
            index++;
        }
        return index > start && QUERY_STARTS.contains(Keywords.getKind(tokens, index));
    }

    /** Also stops at another PARTITION, so that malformed text is scanned only once at each depth. */
    private static int findKeyEnd(List<Token> tokens, int start) {
        int index = start;
        for (int depth = 0; index < tokens.size(); index++) {
            int kind = tokens.get(index).kind;
            if (depth == 0 && (KEY_ENDS.contains(kind) || kind == PARTITION)) {
                break;
            }
            depth += kind == LPAREN ? 1 : kind == RPAREN ? -1 : 0;
        }
        return index;
    }
}
