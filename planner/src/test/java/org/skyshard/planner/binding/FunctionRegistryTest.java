package org.skyshard.planner.binding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.skyshard.plan.Function;
import org.skyshard.plan.FunctionDefinition;
import org.skyshard.plan.FunctionRegistry;
import org.skyshard.planner.scalar.Constant;
import org.skyshard.planner.scalar.Scalar;
import org.skyshard.planner.scalar.Scalars;
import org.skyshard.planner.scalar.Simplifier;

class FunctionRegistryTest {
    @Test
    void definesEveryFunction() {
        assertThat(FunctionRegistry.getDefinitions())
                .extracting(FunctionDefinition::function)
                .containsExactlyElementsOf(
                        EnumSet.complementOf(EnumSet.of(Function.FUNCTION_UNSPECIFIED, Function.UNRECOGNIZED)));
    }

    static Stream<FunctionDefinition> findDefinitionsWithSignature() {
        return FunctionRegistry.getDefinitions().stream()
                .filter(definition -> definition.signature().isPresent());
    }

    /** Constant folding runs the executor's kernel. */
    @ParameterizedTest
    @MethodSource("findDefinitionsWithSignature")
    void bindsEachNameToAKernelWithTheDeclaredProperties(FunctionDefinition definition) {
        FunctionDefinition.Signature signature = definition.signature().orElseThrow();
        for (String name : signature.sqlNames()) {
            for (long value : new long[] {-1000, -1, 0, 1, 2, 1000}) {
                List<Scalar> arguments = new ArrayList<>();
                signature
                        .parameterTypes()
                        .forEach(type -> arguments.add(Scalars.cast(Constant.of(value + arguments.size()), type)));
                Scalar result = Simplifier.simplify(ScalarFunctions.bindCall(name, arguments));
                assertThat(result).isInstanceOf(Constant.class);
                assertThat(result.type()).isEqualTo(signature.resultType());
                if (!Double.isNaN(Constant.getNumber(result))) {
                    assertThat(Constant.getNumber(result)).isBetween(definition.minimum(), definition.maximum());
                }
            }
        }
    }
}
