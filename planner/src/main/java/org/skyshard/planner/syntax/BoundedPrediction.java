package org.skyshard.planner.syntax;

import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.dfa.DFA;
import org.antlr.v4.runtime.dfa.DFAState;
import org.jspecify.annotations.Nullable;
import org.skyshard.planner.grammar.SqlParser;

/**
 * Ends each of the parser's decisions after three tokens, with the first alternative that is still viable. ANTLR's own prediction
 * reads on while two alternatives are viable, which takes quadratic time for a list of {@code DATE '...'} (a literal, or a column
 * with an alias), and lets users' queries grow the automaton that all parsers share.
 */
final class BoundedPrediction extends ParserATNSimulator {
    private static final int LOOKAHEAD_TOKEN_COUNT = 3;

    BoundedPrediction(SqlParser parser) {
        super(
                parser,
                parser.getATN(),
                parser.getInterpreter().decisionToDFA,
                parser.getInterpreter().getSharedContextCache());
        setPredictionMode(PredictionMode.SLL);
    }

    @Override
    protected @Nullable DFAState getExistingTargetState(DFAState previous, int tokenType) {
        DFAState state = super.getExistingTargetState(previous, tokenType);
        return state == null ? null : applyBound(state);
    }

    @Override
    protected DFAState computeTargetState(DFA automaton, DFAState previous, int tokenType) {
        return applyBound(super.computeTargetState(automaton, previous, tokenType));
    }

    private DFAState applyBound(DFAState state) {
        if (state.isAcceptState || state == ERROR || _input.index() - _startIndex + 1 < LOOKAHEAD_TOKEN_COUNT) {
            return state;
        }
        DFAState decision = new DFAState(state.configs);
        decision.isAcceptState = true;
        decision.prediction = state.configs.getAlts().nextSetBit(0);
        return decision;
    }
}
