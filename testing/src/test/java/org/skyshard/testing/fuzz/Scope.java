package org.skyshard.testing.fuzz;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The terms that an expression may use.
 *
 * @param uniqueKey terms that together identify a row; empty if none are known
 * @param rowCount an estimate, which keeps joins small
 * @param correlatable false after grouping, where subqueries and FILTER clauses may not refer to the terms
 */
record Scope(List<Term> terms, List<Term> uniqueKey, double rowCount, boolean correlatable) {
    /** The coordinates of one stored row. {@code cell} is its order-12 HEALPix index, or null if that is not in scope. */
    record Position(Term ra, Term dec, Term cell) {
        @Override
        public String toString() {
            return ra + ", " + dec;
        }
    }

    List<Term> findTerms(Predicate<Term> condition) {
        return terms.stream().filter(condition).toList();
    }

    List<Position> findPositions() {
        List<Position> positions = new ArrayList<>();
        for (Term ra :
                findTerms(term -> term.domain().equals("ra") && !term.origin().isEmpty())) {
            Term dec = findSibling(ra, "dec");
            if (dec != null) {
                positions.add(new Position(ra, dec, findSibling(ra, "healpix")));
            }
        }
        return positions;
    }

    Scope combine(Scope other, double combinedRowCount) {
        List<Term> key = uniqueKey.isEmpty() || other.uniqueKey.isEmpty()
                ? List.of()
                : Stream.concat(uniqueKey.stream(), other.uniqueKey.stream()).toList();
        return new Scope(
                Stream.concat(terms.stream(), other.terms.stream()).toList(),
                key,
                combinedRowCount,
                correlatable && other.correlatable);
    }

    private Term findSibling(Term term, String domain) {
        return terms.stream()
                .filter(other -> other.domain().equals(domain) && other.origin().equals(term.origin()))
                .findFirst()
                .orElse(null);
    }
}
