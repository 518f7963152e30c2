package org.skyshard.testing.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.sun.source.tree.BinaryTree;
import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.tree.ExpressionTree;
import com.sun.source.tree.MethodInvocationTree;
import com.sun.source.tree.Tree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.SourcePositions;
import com.sun.source.util.TreeScanner;
import com.sun.source.util.Trees;
import java.io.File;
import java.io.IOException;
import java.io.StringWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;

/** Compiles the product's classes that use some thresholds again, with other values and with a {@link ThresholdProbe} at each comparison. */
final class ThresholdBuild {
    private static final List<String> MODULES =
            List.of("storage", "executor", "planner", "exchange", "ingest", "worker", "coordinator");
    private static final Set<Tree.Kind> COMPARISONS = EnumSet.range(Tree.Kind.LESS_THAN, Tree.Kind.NOT_EQUAL_TO);
    private static final Set<String> BOUNDING_METHODS = Set.of("Math.min", "Math.max", "Math.clamp");

    private record Edit(int start, int end, String text) {}

    private final JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    private final List<Threshold> thresholds;
    private final Path classDirectory;
    private final Path outcomeDirectory;
    private final Set<Threshold> declaredThresholds = new HashSet<>();
    private final List<Threshold> thresholdsBySite = new ArrayList<>();

    ThresholdBuild(List<Threshold> thresholds, Path directory) throws IOException {
        this.thresholds = thresholds;
        classDirectory = Files.createDirectory(directory.resolve("classes"));
        outcomeDirectory = Files.createDirectory(directory.resolve("outcomes"));
        List<JavaFileObject> sources = new ArrayList<>();
        for (String module : MODULES) {
            try (Stream<Path> files = Files.walk(Path.of("..", module, "src", "main", "java"))) {
                for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                    sources.addAll(rewriteSource(file));
                }
            }
        }
        assertThat(thresholds)
                .as("thresholds that the product declares")
                .filteredOn(threshold -> !threshold.isEvent())
                .isSubsetOf(declaredThresholds);
        StringWriter messages = new StringWriter();
        List<String> options = List.of(
                "-proc:none",
                "--add-modules=jdk.incubator.vector",
                "-cp",
                System.getProperty("java.class.path"),
                "-d",
                classDirectory.toString());
        assertThat(compiler.getTask(messages, null, null, options, null, sources)
                        .call())
                .as(messages::toString)
                .isTrue();
    }

    /** Starts a JVM with the rebuilt classes, which its clusters use too, and copies its output. It gets this JVM's options and fuzz properties. */
    Process startProcess(Class<?> mainClass, String... arguments) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        System.getProperties().stringPropertyNames().stream()
                .filter(name -> name.startsWith("fuzz."))
                .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
        String classPath = classDirectory + File.pathSeparator + System.getProperty("java.class.path");
        command.addAll(List.of("-ea", "-cp", classPath, mainClass.getName()));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        Thread.ofPlatform().start(() -> process.inputReader().lines().forEach(System.out::println));
        return process;
    }

    /** Describes the thresholds of {@code workload} of which no comparison has had both outcomes so far. */
    List<String> listUncrossed(String workload) {
        return thresholds.stream()
                .filter(threshold -> threshold.workloads().contains(workload)
                        && listOutcomes(threshold).stream().noneMatch(outcomes -> outcomes.size() == 2))
                .map(threshold -> threshold.getName() + " " + listOutcomes(threshold))
                .toList();
    }

    /** Returns the outcomes of each comparison with {@code threshold}. */
    private List<List<Boolean>> listOutcomes(Threshold threshold) {
        return IntStream.range(0, thresholdsBySite.size())
                .filter(site -> thresholdsBySite.get(site).equals(threshold))
                .mapToObj(site -> ThresholdProbe.listOutcomes(outcomeDirectory, site))
                .toList();
    }

    /** Returns nothing if {@code file} uses no threshold. Every user is compiled, because the compiler inlines constants. */
    private List<JavaFileObject> rewriteSource(Path file) throws IOException {
        String text = Files.readString(file);
        List<Threshold> usedThresholds = thresholds.stream()
                .filter(threshold -> file.endsWith(threshold.className() + ".java")
                        ? text.contains(threshold.constantName())
                        : text.contains(threshold.getName()))
                .toList();
        List<Edit> edits = createProbeStatements(file, text);
        if (usedThresholds.isEmpty() && edits.isEmpty()) {
            return List.of();
        }
        JavacTask task = (JavacTask) compiler.getTask(
                null, null, null, null, null, List.of(SimpleJavaFileObject.forSource(file.toUri(), text)));
        CompilationUnitTree unit = Iterables.getOnlyElement(task.parse());
        for (Threshold threshold : usedThresholds) {
            boolean isDeclaringFile = file.endsWith(threshold.className() + ".java");
            new EditCollector(
                            threshold,
                            isDeclaringFile,
                            unit,
                            Trees.instance(task).getSourcePositions(),
                            edits)
                    .scan(unit, null);
        }
        StringBuilder rewritten = new StringBuilder(text);
        edits.sort(Comparator.comparingInt(Edit::start).reversed());
        edits.forEach(edit -> rewritten.replace(edit.start(), edit.end(), edit.text()));
        return List.of(SimpleJavaFileObject.forSource(file.toUri(), rewritten.toString()));
    }

    private List<Edit> createProbeStatements(Path file, String text) {
        List<Edit> edits = new ArrayList<>();
        for (Threshold threshold : thresholds) {
            if (threshold.probe() instanceof Threshold.Probe(var className, var anchor, var statement)
                    && file.endsWith(className + ".java")) {
                assertThat(text).as("the source of %s", className).containsOnlyOnce(anchor);
                int start = text.indexOf(anchor);
                edits.add(new Edit(start, start, statement.replace("$probe(", addSite(threshold, "recordOutcome"))));
            }
        }
        return edits;
    }

    /** Returns the start of a call of {@link ThresholdProbe} for a new site. */
    private String addSite(Threshold threshold, String methodName) {
        thresholdsBySite.add(threshold);
        return "%s.%s(\"%s\", %d, "
                .formatted(ThresholdProbe.class.getName(), methodName, outcomeDirectory, thresholdsBySite.size() - 1);
    }

    private final class EditCollector extends TreeScanner<Void, Void> {
        private final Threshold threshold;
        private final boolean isDeclaringFile;
        private final CompilationUnitTree unit;
        private final SourcePositions positions;
        private final List<Edit> edits;
        private final Pattern reference;

        EditCollector(
                Threshold threshold,
                boolean isDeclaringFile,
                CompilationUnitTree unit,
                SourcePositions positions,
                List<Edit> edits) {
            this.threshold = threshold;
            this.isDeclaringFile = isDeclaringFile;
            this.unit = unit;
            this.positions = positions;
            this.edits = edits;
            reference = Pattern.compile("(?<![\\w.])"
                    + Pattern.quote(isDeclaringFile ? threshold.comparedName() : threshold.getName()) + "\\b");
        }

        @Override
        public Void visitVariable(VariableTree variable, Void unused) {
            if (!isDeclaringFile || !variable.getName().contentEquals(threshold.constantName())) {
                return super.visitVariable(variable, null);
            }
            declaredThresholds.add(threshold);
            if (!threshold.value().equals(Threshold.UNCHANGED)) {
                Tree initializer = variable.getInitializer();
                edits.add(new Edit(getStart(initializer), getEnd(initializer), threshold.value()));
            }
            return null;
        }

        @Override
        public Void visitBinary(BinaryTree binary, Void unused) {
            if (!COMPARISONS.contains(binary.getKind()) || !refersToThreshold(binary)) {
                return super.visitBinary(binary, null);
            }
            addProbe(binary, "recordOutcome", "");
            return null;
        }

        @Override
        public Void visitMethodInvocation(MethodInvocationTree call, Void unused) {
            int siteCount = thresholdsBySite.size();
            super.visitMethodInvocation(call, null);
            if (siteCount == thresholdsBySite.size()
                    && BOUNDING_METHODS.contains(call.getMethodSelect().toString())) {
                for (ExpressionTree argument : call.getArguments()) {
                    if (refersToThreshold(argument)) {
                        addProbe(call, "recordBound", argument + ", ");
                    }
                }
            }
            return null;
        }

        private boolean refersToThreshold(Tree tree) {
            return threshold.probe() == null
                    && reference.matcher(tree.toString()).find();
        }

        private void addProbe(Tree tree, String methodName, String arguments) {
            edits.add(new Edit(getStart(tree), getStart(tree), addSite(threshold, methodName) + arguments));
            edits.add(new Edit(getEnd(tree), getEnd(tree), ")"));
        }

        private int getStart(Tree tree) {
            return (int) positions.getStartPosition(unit, tree);
        }

        private int getEnd(Tree tree) {
            return (int) positions.getEndPosition(unit, tree);
        }
    }
}
