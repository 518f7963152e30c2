package org.skyshard.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.skyshard.cluster.ClusterRuntime;

/** Checks the package structure of all modules. */
class ArchitectureTest {
    private static final long MAX_CLASSES_PER_PACKAGE = 40;
    private static final String GENERATED_PACKAGES = ".*\\.(plan|proto)|.*\\.(coordinator|exchange)\\.protocol";
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.skyshard");

    @Test
    void packagesHaveNoCycles() {
        slices().matching("org.skyshard.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void packagesStayWithinTheClassLimit() {
        Map<String, Long> classCounts = CLASSES.stream()
                .filter(type -> type.isTopLevelClass() && !type.getPackageName().matches(GENERATED_PACKAGES))
                .collect(groupingBy(JavaClass::getPackageName, counting()));
        assertThat(classCounts)
                .containsKey("org.skyshard.executor.aggregate")
                .allSatisfy((packageName, classCount) ->
                        assertThat(classCount).as(packageName).isLessThanOrEqualTo(MAX_CLASSES_PER_PACKAGE));
    }

    @Test
    void onlyNodeAssemblyUsesClusterRuntime() {
        noClasses()
                .that()
                .haveNameNotMatching(
                        ".*\\.(ClusterRuntime|CoordinatorNode|WorkerNode|TapServer|NodeCommand|SampleCluster)(\\$.*)?")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(ClusterRuntime.class)
                .check(CLASSES);
    }

    @Test
    void cachesUseCaffeine() {
        noClasses()
                .should()
                .dependOnClassesThat()
                .resideInAPackage("com.google.common.cache")
                .check(CLASSES);
    }

    @Test
    void workersDoNotUseThePlanner() {
        noClasses()
                .that()
                .resideInAPackage("org.skyshard.worker..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.skyshard.planner..")
                .check(CLASSES);
    }
}
