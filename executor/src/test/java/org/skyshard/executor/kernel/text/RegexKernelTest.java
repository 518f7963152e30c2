package org.skyshard.executor.kernel.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.skyshard.common.DataType;
import org.skyshard.common.vector.ColumnBuilder;
import org.skyshard.common.vector.ColumnVector;
import org.skyshard.executor.kernel.BufferPool;
import org.skyshard.executor.kernel.VectorBuffer;

/** Batches of 64 rows or more use a DFA where they can, and must give the answers of RE2/J. */
class RegexKernelTest {
    private static final List<String> TOKENS = List.of(
            ("a a a b b A B k s 1 _ ab . . | | | * * + ? *? {2} {1,3} {0,} {0} { } ( ( ) ) (?: ^ $ \\b \\B \\A \\z \\d \\D \\w \\W \\s \\S \\n \\. \\- "
                            + "[ab] [^a] [a-k] [Aa] [^\\s\\S] [[:upper:]] [[:^alpha:]] [\\d_] [ ] - \\ .{7} (?i) (?s) (?m) (?<n> \\pL é")
                    .split(" "));
    private static final List<String> CHARACTERS = List.of("a", "a", "b", "b", "A", "B", "K", "1", " ", "\n", ".");

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void matchesRandomPatternsInSmallAndLargeBatches() {
        int patternCount = 0;
        while (patternCount < Integer.getInteger("fuzz.queries", 5_000)) {
            String pattern = (random.nextInt(4) == 0 ? "(?i)" : "") + joinRandomElements(TOKENS, 10);
            Pattern reference;
            try {
                reference = Pattern.compile(pattern);
            } catch (PatternSyntaxException _) {
                continue;
            }
            verifyPattern(pattern, reference, patternCount++ % 8 == 0 ? 10 : 100);
        }
    }

    @Test
    void matchesAPatternWithTooManyStates() {
        verifyPattern("[ab].{9}$", Pattern.compile("[ab].{9}$"), 4_000);
    }

    private void verifyPattern(String pattern, Pattern reference, int rowCount) {
        ColumnBuilder builder = ColumnBuilder.create(DataType.VARCHAR);
        List<@Nullable String> texts = new ArrayList<>();
        for (int row = 0; row < rowCount; row++) {
            String text = joinRandomElements(CHARACTERS, row % 2 == 0 ? 4 : 20) + (row % 16 == 1 ? "\u212A" : "");
            texts.add(row == 3 ? null : text);
            builder.appendObject(texts.getLast());
        }

        ColumnVector matches = RegexKernel.createOperation(pattern)
                .kernel()
                .apply(new ColumnVector[] {builder.build()}, rowCount, new VectorBuffer(new BufferPool()));

        for (int row = 0; row < rowCount; row++) {
            String text = texts.get(row);
            assertThat(matches.getObject(row))
                    .as("'%s' in '%s'", pattern, text)
                    .isEqualTo(text == null ? null : reference.matcher(text).find());
        }
    }

    private String joinRandomElements(List<String> elements, int maximumCount) {
        StringBuilder text = new StringBuilder();
        for (int count = random.nextInt(maximumCount + 1); count > 0; count--) {
            text.append(elements.get(random.nextInt(elements.size())));
        }
        return text.toString();
    }
}
