package org.skyshard.testrunner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;

/** The test methods of one class whose position, by name, is {@code index} modulo {@code count}. */
record Shard(Path moduleDirectory, String className, int index, int count, int expectedSeconds) {
    private static final int MAX_EXPECTED_SECONDS = 400;

    /** For a class without a recorded duration. */
    private static final int DEFAULT_SECONDS = 60;

    /** Returns the shards of every source file {@code *Test.java}, longest first; {@code durations} has seconds by class name. */
    static List<Shard> listShards(Path rootDirectory, Properties durations) throws IOException {
        List<Shard> shards = new ArrayList<>();
        try (Stream<Path> directories = Files.list(rootDirectory)) {
            for (Path moduleDirectory : directories.toList()) {
                for (String className : listTestClasses(moduleDirectory.resolve("src/test/java"))) {
                    int seconds = Integer.parseInt(durations.getProperty(className, String.valueOf(DEFAULT_SECONDS)));
                    int count = Math.max(1, Math.ceilDiv(seconds, MAX_EXPECTED_SECONDS));
                    for (int index = 0; index < count; index++) {
                        shards.add(new Shard(moduleDirectory, className, index, count, seconds));
                    }
                }
            }
        }
        shards.sort(Comparator.comparingInt(Shard::expectedSeconds).reversed().thenComparing(Shard::getName));
        return shards;
    }

    String getName() {
        return count == 1 ? className : className + "-" + (index + 1) + "of" + count;
    }

    String getModuleName() {
        return moduleDirectory.getFileName().toString();
    }

    private static List<String> listTestClasses(Path sourceDirectory) throws IOException {
        if (!Files.isDirectory(sourceDirectory)) {
            return List.of();
        }
        try (Stream<Path> files = Files.walk(sourceDirectory)) {
            return files.map(file -> sourceDirectory.relativize(file).toString())
                    .filter(name -> name.endsWith("Test.java"))
                    .map(name -> name.replaceFirst("\\.java$", "").replace('/', '.'))
                    .toList();
        }
    }
}
