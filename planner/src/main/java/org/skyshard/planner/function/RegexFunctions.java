package org.skyshard.planner.function;

import java.util.List;
import org.skyshard.common.SkyshardException;
import org.skyshard.executor.kernel.text.RegexKernel;
import org.skyshard.plan.Function;
import org.skyshard.plan.ValueType;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.typing.Coercions;
import org.skyshard.planner.typing.InvalidCallException;
import org.skyshard.planner.typing.Literals;

/** Binds REGEXP_LIKE. The pattern is validated here, so the call cannot fail for any row. */
public final class RegexFunctions {
    private RegexFunctions() {}

    public static Scalar bindMatch(String name, List<Scalar> arguments) {
        String flags = arguments.size() == 3 ? Literals.requireText("the flag of " + name, arguments.get(2)) : "c";
        if (!flags.equals("c") && !flags.equals("i")) {
            throw new InvalidCallException(
                    "the flag of " + name + " must be 'i' (ignore case) or 'c', not '" + flags + "'");
        }
        String pattern =
                (flags.equals("i") ? "(?i)" : "") + Literals.requireText("the pattern of " + name, arguments.get(1));
        try {
            RegexKernel.createOperation(pattern);
        } catch (SkyshardException e) {
            throw new InvalidCallException(String.valueOf(e.getMessage()));
        }
        return Scalars.createPredicate(
                Function.REGEXP_LIKE,
                Coercions.requireType(name, arguments.getFirst(), ValueType.VARCHAR),
                Constant.of(pattern));
    }
}
