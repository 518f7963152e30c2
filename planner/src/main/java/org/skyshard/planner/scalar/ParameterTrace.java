package org.skyshard.planner.scalar;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.jspecify.annotations.Nullable;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.syntax.QueryText;

/**
 * Records how one run of the planner depends on the numbers and strings in its statement, so that its plan can be proved valid for others.
 *
 * <p>A <em>parameter</em> is a {@link Constant} object that comes from such a literal. The planner can learn about it in three ways:
 *
 * <ul>
 * <li>{@link Constant#value} <em>fixes</em> the value: the plan is valid only while that literal is unchanged. Code that does not
 *     know this class therefore makes a plan less reusable, but never wrong.
 * <li>Equality and hashing. Equal parameters must stay equal, and different ones must differ from each other and from all other constants.
 * <li>{@link #deriveConstant} and {@link #evaluateGuarded}, whose functions run again for the new literals.
 * </ul>
 *
 * <p>The static methods record nothing outside {@link #runTraced}. After that call, a trace is immutable and thread-safe.
 */
public final class ParameterTrace {
    private static final ScopedValue<ParameterTrace> CURRENT = ScopedValue.newInstance();

    /** {@code tokenNumbers} are the literals of the statement from which the parameter derives. */
    private record Parameter(ValueType type, Object value, BitSet tokenNumbers, Function<Binding, Scalar> formula) {}

    private enum Mode {
        RECORDING,
        ENCODING,
        SUSPENDED
    }

    private final IdentityHashMap<Constant, Integer> parameterIndexes = new IdentityHashMap<>();
    private final List<Parameter> parameters = new ArrayList<>();
    private final Set<Object> fixedValues = new HashSet<>();
    private final List<Predicate<Binding>> guards = new ArrayList<>();
    private Mode mode = Mode.RECORDING;

    public <T> T runTraced(Supplier<T> planning) {
        return ScopedValue.where(CURRENT, this).call(planning::get);
    }

    private static @Nullable ParameterTrace findActiveTrace() {
        return CURRENT.isBound() && CURRENT.get().mode != Mode.SUSPENDED ? CURRENT.get() : null;
    }

    static void recordRead(Constant constant, Object value) {
        ParameterTrace trace = findActiveTrace();
        if (trace != null && (trace.mode == Mode.RECORDING || !trace.parameterIndexes.containsKey(constant))) {
            // A plan encodes a DECIMAL as a string, which must not be replaced together with an equal text.
            trace.fixedValues.add(value instanceof BigInteger ? value.toString() : value);
        }
    }

    static void recordComparison(Constant constant, Object value) {
        ParameterTrace trace = findActiveTrace();
        if (trace != null && !trace.parameterIndexes.containsKey(constant)) {
            trace.fixedValues.add(value);
        }
    }

    /** For code that reads the values in a result of {@link #deriveReplaceable}. */
    public static void fixAllParameters() {
        ParameterTrace trace = findActiveTrace();
        if (trace != null) {
            trace.parameters.forEach(parameter -> trace.fixedValues.add(parameter.value()));
        }
    }

    /** Converts a numeric literal to a parameter. */
    public static Scalar bindNumber(
            QueryText text, SqlNumericLiteral literal, Function<BigDecimal, Constant> conversion) {
        ParameterTrace trace = findActiveTrace();
        int tokenNumber = QueryText.getTokenNumber(literal);
        if (trace != null && tokenNumber != 0) {
            Constant constant = conversion.apply(text.peekNumber(tokenNumber));
            BitSet tokenNumbers = new BitSet();
            tokenNumbers.set(Math.abs(tokenNumber));
            if (trace.tryAddParameter(
                    constant, tokenNumbers, binding -> conversion.apply(binding.parseNumber(tokenNumber)))) {
                return constant;
            }
        }
        return conversion.apply(text.getNumber(literal));
    }

    /** Converts a string literal to a constant, which is a parameter if the string may be a lookup's key. */
    public static Scalar bindString(QueryText text, SqlLiteral literal) {
        Constant constant = Constant.of(literal.getValueAs(String.class));
        ParameterTrace trace = findActiveTrace();
        int tokenNumber = trace == null ? 0 : text.findKeyTokenNumber(literal);
        if (trace != null && tokenNumber != 0) {
            BitSet tokenNumbers = new BitSet();
            tokenNumbers.set(tokenNumber);
            trace.tryAddParameter(
                    constant,
                    tokenNumbers,
                    binding -> Constant.of(QueryText.unquoteString(binding.images.apply(tokenNumber))));
        }
        return constant;
    }

    /** Applies a pure function, whose result is a parameter if it is a number or string and {@code source} has parameters. A BOOLEAN result is guarded. */
    public static Scalar deriveConstant(Scalar source, UnaryOperator<Scalar> function) {
        ParameterTrace trace = findActiveTrace();
        BitSet tokenNumbers = trace == null ? null : trace.findTokenNumbers(source);
        if (trace != null && tokenNumbers != null) {
            Scalar result = trace.runInMode(Mode.SUSPENDED, () -> function.apply(source));
            if (result instanceof Constant && result.type() == ValueType.BOOLEAN) {
                trace.guards.add(binding -> result.equals(function.apply(binding.substituteParameters(source))));
                return result;
            }
            if (trace.tryAddParameter(
                    result, tokenNumbers, binding -> function.apply(binding.substituteParameters(source)))) {
                return result;
            }
        }
        return function.apply(source);
    }

    /**
     * Applies a pure function that depends on parameters only through {@code source}.
     *
     * @param isEquivalent receives this result and that for other numbers, and returns true if the plan is still valid
     */
    public static <T> T evaluateGuarded(Scalar source, Function<Scalar, T> function, BiPredicate<T, T> isEquivalent) {
        return addGuard(source, function, _ -> isEquivalent);
    }

    /** As {@link #evaluateGuarded}, for parts of the plan that are replaced for other numbers. The planner may depend only on their {@code kind}. */
    public static <T> List<T> deriveReplaceable(
            Scalar source, Function<Scalar, List<T>> function, Function<T, Object> kind) {
        ParameterTrace trace = findActiveTrace();
        List<T> parts = addGuard(source, function, binding -> (oldParts, newParts) -> {
            boolean isValid = oldParts.size() == newParts.size();
            for (int index = 0; isValid && index < oldParts.size(); index++) {
                isValid = kind.apply(oldParts.get(index)).equals(kind.apply(newParts.get(index)))
                        && binding.tryReplace(oldParts.get(index), newParts.get(index));
            }
            return isValid;
        });
        if (trace != null && trace.findTokenNumbers(source) == null) {
            trace.fixedValues.addAll(parts);
        }
        return parts;
    }

    private static <T> T addGuard(
            Scalar source, Function<Scalar, T> function, Function<Binding, BiPredicate<T, T>> check) {
        ParameterTrace trace = findActiveTrace();
        if (trace == null || trace.findTokenNumbers(source) == null) {
            return function.apply(source);
        }
        T result = trace.runInMode(Mode.SUSPENDED, () -> function.apply(source));
        trace.guards.add(
                binding -> check.apply(binding).test(result, function.apply(binding.substituteParameters(source))));
        return result;
    }

    /** Runs code that only copies constants into literals of the plan. */
    static <T> T runEncoding(Supplier<T> encoding) {
        ParameterTrace trace = findActiveTrace();
        return trace == null ? encoding.get() : trace.runInMode(Mode.ENCODING, encoding);
    }

    private <T> T runInMode(Mode innerMode, Supplier<T> action) {
        Mode outerMode = mode;
        mode = innerMode;
        try {
            return action.get();
        } finally {
            mode = outerMode;
        }
    }

    private boolean tryAddParameter(Scalar scalar, BitSet tokenNumbers, Function<Binding, Scalar> formula) {
        if (!(scalar instanceof Constant constant) || parameterIndexes.containsKey(constant)) {
            return false;
        }
        Object value = constant.peekValue();
        if (!(value instanceof Long || value instanceof Double || value instanceof String)) {
            return false;
        }
        parameterIndexes.put(constant, parameters.size());
        parameters.add(new Parameter(constant.type(), value, tokenNumbers, formula));
        return true;
    }

    /** Returns null if the expression has no parameter. */
    private @Nullable BitSet findTokenNumbers(Scalar scalar) {
        BitSet tokenNumbers = new BitSet();
        collectTokenNumbers(scalar, tokenNumbers);
        return tokenNumbers.isEmpty() ? null : tokenNumbers;
    }

    private void collectTokenNumbers(Scalar scalar, BitSet tokenNumbers) {
        if (scalar instanceof Call call) {
            call.arguments().forEach(argument -> collectTokenNumbers(argument, tokenNumbers));
        } else if (scalar instanceof Constant constant && parameterIndexes.containsKey(constant)) {
            tokenNumbers.or(parameters.get(parameterIndexes.get(constant)).tokenNumbers());
        }
    }

    public BitSet getBoundTokenNumbers() {
        BitSet tokenNumbers = new BitSet();
        parameters.forEach(parameter -> tokenNumbers.or(parameter.tokenNumbers()));
        return tokenNumbers;
    }

    public BitSet getFixedTokenNumbers() {
        BitSet tokenNumbers = new BitSet();
        parameters.stream()
                .filter(parameter -> fixedValues.contains(parameter.value()))
                .forEach(parameter -> tokenNumbers.or(parameter.tokenNumbers()));
        return tokenNumbers;
    }

    /**
     * Returns the replacement of each literal value and replaceable part that is not fixed, or null if the plan may be invalid.
     *
     * @param images returns the new text of the literal with a token number
     */
    public @Nullable Map<Object, Object> findReplacements(IntFunction<String> images) {
        Binding binding = new Binding(images);
        for (Parameter parameter : parameters) {
            if (!(parameter.formula().apply(binding) instanceof Constant constant)
                    || constant.type() != parameter.type()
                    || !binding.tryReplace(parameter.value(), constant.peekValue())) {
                return null;
            }
            binding.constants.add(constant);
        }
        for (Predicate<Binding> guard : guards) {
            if (!guard.test(binding)) {
                return null;
            }
        }
        return binding.replacements;
    }

    private final class Binding {
        final IntFunction<String> images;
        final List<Constant> constants = new ArrayList<>(parameters.size());
        final Map<Object, Object> replacements = new HashMap<>();
        private final Set<Object> newValues = new HashSet<>();

        Binding(IntFunction<String> images) {
            this.images = images;
        }

        /** Replaces {@link QueryText#getNumber(int)}. */
        BigDecimal parseNumber(int tokenNumber) {
            BigDecimal number = new BigDecimal(images.apply(Math.abs(tokenNumber)));
            return tokenNumber < 0 ? number.negate() : number;
        }

        /** Returns false unless the replacements stay one-to-one and keep all fixed values. */
        boolean tryReplace(Object oldValue, @Nullable Object newValue) {
            if (newValue == null || fixedValues.contains(oldValue) || fixedValues.contains(newValue)) {
                return oldValue.equals(newValue);
            }
            Object earlier = replacements.put(oldValue, newValue);
            return earlier == null ? newValues.add(newValue) : earlier.equals(newValue);
        }

        Scalar substituteParameters(Scalar scalar) {
            if (scalar instanceof Call call) {
                return call.mapArguments(this::substituteParameters);
            }
            Integer index = scalar instanceof Constant constant ? parameterIndexes.get(constant) : null;
            return index == null ? scalar : constants.get(index);
        }
    }
}
